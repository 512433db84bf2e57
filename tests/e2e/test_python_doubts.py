"""Each caller of the Python client hears of its own submission, whatever interrupts it."""

import itertools
import os
import pickle
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace

import pytest
from harness import PATIENCE_SECONDS, wait_for
from relay import Refusal, Relay, failing, honest
from tallyfold import (
    Client,
    DidNotRun,
    Header,
    InDoubt,
    InvalidError,
    Network,
    Open,
    Ran,
    SequenceError,
    TallyfoldError,
    Transfer,
    UnsettledError,
    Write,
)
from test_readers import Connection

LOST = ConnectionError("lost")


@pytest.fixture
def relay(bank, cleanup):
    """With `cluster`, and `client(**options)` for a client that knows no other node."""
    network = Network.load(bank.directory)
    relay = cleanup.enter_context(closing(Relay(network.endpoints[0], network.identity)))
    relay.cluster = bank
    relay.client = lambda **options: cleanup.enter_context(
        Client(replace(network, endpoints=[relay.endpoint]), **options)
    )
    return relay


def pay(payee, amount=10):
    return Transfer("alice", payee, amount)


def settled(settle):
    def attempt():
        try:
            return (settle(),)
        except UnsettledError:
            return None

    return wait_for(attempt, "the outcome")[0]


def hold_back(relay):
    """Loses each submission before it reaches the node, and gives the list of them."""
    held = []

    def hold(method, request):
        if method == "Submit":
            held.append(request)
            raise LOST

    relay.rewrite = hold
    return held


def pass_on(relay, request):
    Connection(relay.cluster).call("Submit", transactions=request.transactions)


def test_a_thread_is_never_given_another_threads_receipt(relay):
    client = relay.client(timeout_seconds=3)
    with ThreadPoolExecutor(1) as owner, ThreadPoolExecutor(1) as other:
        relay.tamper = failing("Submit", LOST)
        doubt = owner.submit(client.send, [pay("bob")]).result()
        assert isinstance(doubt, InDoubt)
        relay.tamper = honest

        refused = other.submit(client.submit, [pay("carol")]).exception()
        assert isinstance(refused, TallyfoldError) and not isinstance(refused, UnsettledError)
        assert isinstance(other.submit(client.send, [pay("carol")]).result(), DidNotRun)
        assert type(other.submit(client.settle).exception()) is type(refused)

        # A thread with no payment of its own may finish it, and takes nothing from the owner.
        (receipt,) = settled(client.settle)
        assert receipt.ok
        assert other.submit(client.settle).result() == []
        assert owner.submit(client.settle).result() == [receipt]
        assert owner.submit(client.settle).result() == []
        assert doubt.settle() == refused.settle() == [receipt]
    assert (relay.cluster.balance("bob"), relay.cluster.balance("carol")) == (10, 0)


def test_settle_waits_for_a_submission_that_another_thread_has_under_way(relay):
    client, held = relay.client(timeout_seconds=3), hold_back(relay)
    with ThreadPoolExecutor(1) as owner:
        owner.submit(client.send, [pay("bob")])
        wait_for(lambda: held, "the first attempt")
        with pytest.raises(TallyfoldError):
            client.settle()


def test_settle_tells_the_truth_wherever_a_submission_is_interrupted(relay):
    client, reader = relay.client(), relay.client()
    paid = int(client.submit([pay("bob", 1)])[0].ok)
    files = ("client.py", "_submitter.py", "_submission.py", "_turns.py", "endings.py")
    for place in itertools.count():
        places = itertools.count()

        # Python looks for signals as a function begins, and after a call of a built-in.
        def interrupt(frame, event, _, place=place, places=places):
            if event in ("call", "c_return") and frame.f_code.co_filename.endswith(files):
                if next(places) == place:
                    raise KeyboardInterrupt

        try:
            sys.setprofile(interrupt)
            receipts = client.submit([pay("bob", 1)])
        except KeyboardInterrupt:
            receipts = client.settle()
        finally:
            sys.setprofile(None)
        paid += len(receipts)
        assert reader.balance("bob").value == paid, place
        if next(places) <= place:
            break
    assert place > 10


def test_a_batch_that_may_have_run_is_in_doubt_while_it_cannot_be_looked_up(relay):
    (receipt,) = relay.client(name="payroll").submit([pay("bob")], first_sequence=1)
    for method in ("GetBatch", "Submit"):
        client = relay.client(name="payroll")
        relay.rewrite = failing(method, Refusal("denied"))
        assert isinstance(client.send([pay("bob")], first_sequence=1), InDoubt)
        relay.rewrite = honest
        assert client.settle() == [receipt]


def test_settle_runs_none_of_a_batch_whose_number_was_taken_meanwhile(relay):
    client, held = relay.client(name="payroll", timeout_seconds=3), hold_back(relay)
    assert isinstance(client.send([pay("bob")] * 3, first_sequence=1), InDoubt)
    relay.rewrite = honest
    relay.client(name="payroll").submit([Open("dave")], first_sequence=1)
    with pytest.raises(SequenceError) as refused:
        settled(client.settle)
    assert refused.value.receipts == [None] * 3
    pass_on(relay, held[0])
    assert relay.cluster.balance("bob") == 0


def test_a_refused_request_that_is_in_doubt_is_given_up_for_good(relay):
    client, held = relay.client(timeout_seconds=3), hold_back(relay)
    assert isinstance(client.send([pay("bob")] * 2), InDoubt)

    def refuse_payments(method, request):
        if method == "Submit" and request.transactions[0].HasField("transfer"):
            raise Refusal("invalid")

    relay.rewrite = refuse_payments
    with pytest.raises(InvalidError):
        settled(client.settle)
    relay.rewrite = honest
    pass_on(relay, held[0])
    assert relay.cluster.balance("bob") == 0
    assert client.submit([pay("carol")])[0].ok


@pytest.mark.parametrize("name", [None, "payroll"])
def test_a_payment_that_is_disowned_after_going_back_never_runs(relay, tmp_path, name):
    cluster, data = relay.cluster, relay.cluster.directory / "v0/data"
    cluster.down()
    shutil.copytree(data, tmp_path / "image")
    cluster.up()
    client = relay.client(name=name, timeout_seconds=3)
    wait_for(lambda: isinstance(client.send([pay("bob")]), Ran) or settled(client.settle), "bob")
    first_name, held = client.name, hold_back(relay)
    assert isinstance(client.send([pay("carol")]), InDoubt)
    cluster.down()
    shutil.rmtree(data)
    shutil.copytree(tmp_path / "image", data)
    for member in ("stub0", "stub1", "v0"):
        cluster.start(member)
    cluster.submit([[]] * 20, "--as-blocks", "--node", "v0")
    relay.rewrite = honest

    if name is None:
        with pytest.raises(SequenceError, match="went back"):
            settled(client.settle)
        assert client.submit([pay("bob")])[0].ok and client.name != first_name
        pass_on(relay, held[0])
        assert cluster.balance("carol", "--node", "v0") == 0
    else:

        def is_told_of_the_gap():
            with pytest.raises(UnsettledError) as doubt:
                client.settle()
            return "went back" in str(doubt.value)

        wait_for(is_told_of_the_gap, "the node's answer")
        relay.client(name=name).submit([pay("bob")], first_sequence=1)
        assert settled(client.settle)[0].ok
        assert cluster.balance("carol", "--node", "v0") == 10


def test_malformed_input_is_refused_before_anything_is_sent(relay):
    client, held = relay.client(timeout_seconds=1), hold_back(relay)
    latin = os.fsdecode(b"caf\xe9")
    for bad in (
        pay(""),
        pay(latin),
        pay(None),
        pay("bob", None),
        Open("dave", None),
        Write({"key": None}),
        Write({"key": "text"}),
        Write({"key": bytes(4 * 2**20 + 1)}),
    ):
        ending = client.send([bad])
        assert isinstance(ending, DidNotRun) and isinstance(ending.cause, InvalidError)
    assert not held
    for call in (
        lambda: client.balance(latin),
        lambda: next(client.statement(latin)),
        lambda: client.submit([pay("bob")] * 2, first_sequence=2**64 - 1),
        lambda: Header.from_bytes(b""),
    ):
        with pytest.raises(InvalidError):
            call()


def test_closing_a_client_leaves_a_payment_under_way_in_doubt(relay):
    client = relay.client()
    client.transfer("alice", "bob", 1)
    relay.tamper = lambda method, reply: client.close()
    assert isinstance(client.send([pay("bob")]), InDoubt)
    assert [node.state for node in client.status()] == ["down"]


def test_errors_and_endings_pass_between_processes(relay):
    client = relay.client(name="payroll", timeout_seconds=3)
    relay.client(name="payroll").submit([pay("bob")] * 2)
    refused = client.send([pay("bob"), pay("carol")], first_sequence=1).cause
    copy = pickle.loads(pickle.dumps(refused))
    assert (str(copy), copy.receipts) == (str(refused), refused.receipts)
    hold_back(relay)
    with pytest.raises(UnsettledError) as doubt:
        client.submit([pay("bob")], first_sequence=3)
    assert str(pickle.loads(pickle.dumps(doubt.value))) == str(doubt.value)


def test_waiting_for_other_threads_counts_towards_the_timeout(relay):
    client = relay.client(timeout_seconds=1)
    relay.rewrite = failing("GetBatch", Refusal("not_ready"))
    began = time.monotonic()
    with ThreadPoolExecutor(20) as threads:
        endings = list(threads.map(client.send, [[pay("bob")]] * 20))
    assert all(isinstance(ending, DidNotRun) for ending in endings)
    assert time.monotonic() - began < 10


def test_a_forked_worker_waits_for_no_lock_of_its_parents(relay):
    program = """
import os, signal, sys, tallyfold
ledger = tallyfold.Client(sys.argv[1])
with ledger._lock:  # As a thread that is reading holds it.
    if os.fork() == 0:
        signal.alarm(60)
        print(ledger.balance("alice").value, flush=True)
        os._exit(0)
os.wait()
"""
    command = [sys.executable, "-c", program, relay.cluster.directory]
    assert subprocess.check_output(command, text=True, timeout=PATIENCE_SECONDS) == "1000\n"
