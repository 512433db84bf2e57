"""The Python client against nodes that die, stall, lose replies or lie."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import replace

import pytest
from harness import PATIENCE_SECONDS, wait_for
from relay import Relay
from tallyfold import (
    BlockedError,
    Client,
    Network,
    Open,
    Transfer,
    UnavailableError,
    UnsettledError,
    VerificationError,
    Write,
)
from tallyfold.v1 import ledger_pb2 as pb


@pytest.fixture
def network(cluster):
    return Network.load(cluster.directory)


@pytest.fixture
def relay(network):
    with closing(Relay(network.endpoints[0], network.identity)) as relay:
        yield relay


def through(relay, network, **options):
    return Client(replace(network, endpoints=[relay.endpoint]), **options)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_payments_and_the_stream_carry_on_as_each_node_fails(cluster, network, fault):
    payments = 0
    with Client(network, attempt_seconds=1, timeout_seconds=PATIENCE_SECONDS) as client:
        opened = client.submit([Open("a", 10**9), Open("b")])[1]

        def follow():
            seen = []
            for version, block in enumerate(client.blocks(opened.version + 1), opened.version + 1):
                assert block.version == version
                for transaction in block.transactions:
                    if transaction.operation == Open("end"):
                        return seen
                    if transaction.outcome.uses_sequence:
                        seen.append(transaction.operation.amount)

        with ThreadPoolExecutor() as threads:
            seen = threads.submit(follow)
            try:
                for node in network.endpoints:
                    getattr(cluster, fault)(node.name)
                    for _ in range(5):
                        batch = [Transfer("a", "b", payments + i) for i in range(1, 21)]
                        assert all(receipt.ok for receipt in client.submit(batch))
                        payments += len(batch)
                        assert client.balance("b").value == sum(range(payments + 1))
                    (cluster.start if fault == "kill" else cluster.resume)(node.name)
                    cluster.wait_until_serving()
                client.open("end")
                assert seen.result(timeout=PATIENCE_SECONDS) == list(range(1, payments + 1))
            finally:
                client.close()  # Ends the stream if the test has failed.


def test_a_submission_without_a_quorum_settles_later_and_once(cluster, network):
    with Client(network) as client:
        client.submit([Open("a", 10), Open("b")])
    with Client(network, name="x", attempt_seconds=1, timeout_seconds=3) as client:
        cluster.kill("v0", "v1")
        with pytest.raises(UnsettledError, match="not known"):
            client.submit([Transfer("a", "b", 3)], first_sequence=1)
        with pytest.raises(BlockedError, match="settle"):
            client.transfer("a", "b", 3)
        with pytest.raises(UnavailableError, match="no answer in 3 s"):
            client.balance("b")
        assert [node.state for node in client.status()][:2] == ["down", "down"]

        cluster.start("v0")
        cluster.start("v1")
        cluster.wait_until_serving()

        def settle():
            with suppress(UnsettledError):
                return client.settle()

        assert [receipt.ok for receipt in wait_for(settle, "the outcome")] == [True]
        assert client.settle() == []
    with Client(network) as client:
        assert client.balance("b").value == 3


def test_lost_replies_pay_nobody_twice_and_leave_no_gap(network, relay):
    counts = {"Submit": itertools.count(), "Subscribe": itertools.count()}

    def lose_some(method, reply):
        if method in counts and next(counts[method]) % 3 == 1:
            raise ConnectionError("lost")

    relay.tamper = lose_some
    # The records make a version of several parts, so the stream also resumes within one.
    operations = [Open("a", 100), Open("b"), *(Write({"k": bytes(2**20)}, ()) for _ in range(5))]
    with through(relay, network) as client:
        client.submit(operations)
        last = [client.transfer("a", "b", 1) for _ in range(6)][-1]
        assert client.balance("b").value == 6
        transactions = [t for block in client.blocks(1, last.version) for t in block.transactions]
    ran = [t.operation for t in transactions if t.outcome.uses_sequence]
    assert ran == operations + [Transfer("a", "b", 1)] * 6
    assert next(counts["Submit"]) > 7


def flip(message, name):
    data = getattr(message, name)
    setattr(message, name, data[:-1] + bytes([data[-1] ^ 1]))


def add_one(message, name):
    setattr(message, name, getattr(message, name) + 1)


def votes(reply):
    return reply.confirmation.certificate.votes


def keep_two_votes(reply):
    del votes(reply)[2:]


def balance(client):
    return client.balance("b")


def old_balance(client):
    return client.balance("b", version=1)


def transaction(client):
    return client.transaction(2, 0)


def block(client):
    return client.block(2)


def statement(client):
    return list(client.statement("b"))


# The method, how to change its reply, and a call that uses it.
LIES = {
    "proof": ("GetBatch", lambda r: flip(r.entries[0], "proof"), balance),
    "no proof": ("GetBatch", lambda r: r.entries[0].ClearField("proof"), balance),
    "no entry": ("GetBatch", lambda r: r.entries.pop(), balance),
    "version": ("GetBatch", lambda r: add_one(r, "version"), balance),
    "header": ("GetBatch", lambda r: flip(r.confirmation.header, "block"), balance),
    "old header": ("GetBatch", lambda r: flip(r.confirmation.header, "block"), old_balance),
    "path": ("GetBatch", lambda r: r.confirmation.path.pop(), old_balance),
    "no certificate": ("GetBatch", lambda r: r.confirmation.ClearField("certificate"), balance),
    "term": ("GetBatch", lambda r: add_one(r.confirmation.certificate, "term"), balance),
    "signature": ("GetBatch", lambda r: flip(votes(r)[0], "signature"), balance),
    "too few votes": ("GetBatch", keep_two_votes, balance),
    "repeated vote": ("GetBatch", lambda r: votes(r)[1].CopyFrom(votes(r)[0]), balance),
    "unknown voter": ("GetBatch", lambda r: setattr(votes(r)[0], "validator", 4), balance),
    "amount": (
        "GetTransaction",
        lambda r: add_one(r.executed.transaction.transfer, "amount"),
        transaction,
    ),
    "outcome": ("GetTransaction", lambda r: r.executed.ClearField("outcome"), transaction),
    "event": ("GetTransaction", lambda r: r.executed.events.pop(), transaction),
    "parent": ("GetTransaction", lambda r: flip(r.parent, "block"), transaction),
    "dropped": ("Subscribe", lambda r: r.transactions.pop(), block),
    "reordered": ("Subscribe", lambda r: r.transactions.reverse(), block),
    "write": ("Subscribe", lambda r: flip(r.transactions[0].write_set[0], "value"), block),
    "frontier": ("Subscribe", lambda r: r.parent_frontier.reverse(), block),
    "short frontier": ("Subscribe", lambda r: r.parent_frontier.pop(), block),
    "stream's parent": ("Subscribe", lambda r: flip(r.parent, "block"), block),
    "consistency": ("GetConsistency", lambda r: r.path.reverse(), lambda c: c.extend(c.header(0))),
    "child": (
        "GetConsistency",
        lambda r: flip(r.older.header, "block"),
        lambda c: c.extend(c.header(0)),
    ),
    "entry": ("GetStatement", lambda r: add_one(r.changes[0].entry, "balance"), statement),
    "entry order": ("GetStatement", lambda r: r.changes.reverse(), statement),
    "receipt": ("GetReceipt", lambda r: add_one(r.receipt, "index"), lambda c: c.receipt(3)),
}


def test_every_lie_is_caught_and_an_honest_node_is_asked(network, relay):
    mixed = replace(network, endpoints=[relay.endpoint, network.endpoints[1]])
    with through(relay, network, name="x") as client:
        client.submit([Open("a", 10), Open("b")])
        client.submit([Transfer("a", "b", 1), Transfer("a", "b", 2)])
        for name, (lied_about, change, call) in LIES.items():
            relay.tamper = lambda method, reply: None
            truth = call(client)
            relay.tamper = lambda method, reply, m=lied_about, f=change: method == m and f(reply)
            with pytest.raises(VerificationError):
                call(client)
                pytest.fail(f"believed: {name}")
            # Each client starts at a random node.
            for _ in range(4):
                with Client(mixed, name="x") as other:
                    assert call(other) == truth, name


def test_true_answers_to_other_questions_are_caught(network, relay):
    def set_in(method, name, value):
        return lambda asked, request: asked == method and setattr(request, name, value)

    with through(relay, network) as client:
        client.submit([Open("a", 10), Open("b")])
        client.submit([Transfer("a", "b", 1), Transfer("a", "b", 2)])
        for relay.rewrite, call in (
            (set_in("GetBatch", "version", 1), balance),
            (set_in("GetBatch", "version", 2), old_balance),
            (set_in("GetTransaction", "index", 1), transaction),
            (set_in("GetConsistency", "version", 1), lambda c: c.extend(c.header(0))),
            (lambda _, request: setattr(request.keys[0], "account", "a"), balance),
        ):
            with pytest.raises(VerificationError):
                call(client)


def test_a_false_receipt_leaves_the_submission_open(network, relay):
    def claim_success(method, reply):
        if method == "Submit":
            reply.receipts[0].outcome = pb.OUTCOME_OK

    relay.tamper = claim_success
    with through(relay, network) as client:
        with pytest.raises(UnsettledError, match="does not match"):
            client.transfer("nobody", "b", 1)
        relay.tamper = lambda method, reply: None
        assert client.settle()[0].outcome.name == "MISSING"


def test_only_the_genesis_is_trusted(network, relay):
    relay.tamper = lambda method, reply: flip(reply.confirmation.header, "state_root")
    with through(relay, network) as client, pytest.raises(VerificationError):
        client.header(0)

    foreign = replace(network, genesis=replace(network.genesis, ledger_id="another"))
    with Client(foreign) as client, pytest.raises(VerificationError, match="another genesis"):
        client.balance("a")

    first, second, *_ = network.endpoints
    impostor = replace(network, endpoints=[replace(first, address=second.address)])
    with Client(impostor, timeout_seconds=1) as client, pytest.raises(UnavailableError):
        client.balance("a")
