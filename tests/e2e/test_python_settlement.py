"""Settlement rules 1 through the Python client, and statements by time."""

import pickle
import re
import subprocess
import sys
from contextlib import closing, suppress
from dataclasses import asdict, replace
from datetime import UTC, datetime

import pytest
import tallyfold as tf
from client_clock import PATIENT
from covers import sha256
from google.protobuf.json_format import ParseDict
from harness import INVALID, MISMATCH, ROOT, json_lines, open_account, tallyfold, wait_for
from relay import Refusal, Relay, failing, honest, in_place_of_follower
from tallyfold import Group, Hold, Post, SetOwner, Transfer, Void
from tallyfold._coding import transaction_leaf
from tallyfold._messages import from_executed
from tallyfold.v1 import ledger_pb2 as pb
from test_python_going_back import go_back  # noqa: F401
from test_readers import Connection
from test_settlement import NEVER, banks, keys  # noqa: F401

KEY = {label: tf.SigningKey(sha256(label.encode())) for label in "ABER"}
PAY = Transfer("A/eur", "B/eur", 1)
HOLD = ("h", "A/eur", "B/eur")


@pytest.fixture
def ledger(banks):  # noqa: F811
    return banks


@pytest.fixture
def bank(make_cluster):
    """What `go_back` acts on."""
    cluster = make_cluster("--rules", 1, validators=1, followers=1)
    cluster.submit([[open_account("a", 1)]], "--node", "v0")
    return cluster


@pytest.fixture
def relay(ledger, cleanup):
    network = tf.Network.load(ledger.directory)
    return cleanup.enter_context(closing(Relay(network.endpoints[0], network.identity)))


@pytest.fixture
def connect(ledger, cleanup):
    def connect(name=None, labels="", through=None, **options):
        network = tf.Network.load(ledger.directory)
        if through:
            network = replace(network, endpoints=[through.endpoint])
        options = PATIENT | options
        signers = [KEY[label] for label in labels]
        return cleanup.enter_context(tf.Client(network, name=name, signers=signers, **options))

    return connect


class Cosigner:
    """B's key, which first calls `before` with each batch and how many it has been shown."""

    public_key = KEY["B"].public_key

    def __init__(self, before):
        self.before, self.asked = before, 0

    def sign(self, batch):
        self.asked += 1
        self.before(batch, self.asked)
        return KEY["B"].sign(tf.Batch.from_bytes(batch.to_bytes()))


def pass_time(client, time):
    wait_for(lambda: client.put("k", b"") and client.time().value >= time, "the ledger's time")


def settle(ending):
    def settled():
        with suppress(tf.UnsettledError):
            return ending.settle()

    return wait_for(settled, "the signed batch to run")


def test_the_vectors_give_the_same_leaves_messages_and_signatures():
    files = [ROOT / "conformance" / name for name in ("vectors.jsonl", "payment_vectors.jsonl")]
    lines = [line for file in files for line in json_lines(file.read_text()) if "leaf" in line]
    executed = [ParseDict(line["executed"], pb.ExecutedTransaction()) for line in lines]
    assert [transaction_leaf(each).hex() for each in executed] == [line["leaf"] for line in lines]
    read = [from_executed(0, 0, each) for each in executed]
    covers = [at for at, line in enumerate(lines) if "message" in line]
    assert len(covers) >= 10
    by_key = {key.public_key: key for key in KEY.values()}
    for at in covers:
        cover, first = read[at].operation, read[at + 1]
        operations = tuple(each.operation for each in read[at + 1 :][: cover.count])
        terms = first.client, first.sequence, operations, cover.expires, cover.keys
        batch = tf.Batch(sha256(b"tallyfold-dev"), *terms)
        assert batch.message().hex() == lines[at]["message"]
        assert tuple(by_key[key].sign(batch) for key in cover.keys) == cover.signatures
        assert tf.Batch.from_bytes(batch.to_bytes()) == batch


@pytest.mark.parametrize("verify", [True, False])
def test_every_new_operation_is_sent_read_and_streamed(connect, verify):
    client = connect("A/c", "A", verify=verify)
    swap = Group((PAY, Transfer("B/usd", "A/usd", 2)), reference="fx")
    sent = [swap, Hold(*HOLD, 9, NEVER), Void(*HOLD), Transfer("A/eur", "A/usd", 1)]
    first = client.submit(sent)
    assert [(each.outcome.name, each.step) for each in first] == [
        *(("UNAUTHORIZED", 1), ("OK", None), ("UNAUTHORIZED", None), ("WRONG_ASSET", None))
    ]
    assert client.receipt(1) == first[0]
    assert client.held(*HOLD).value == tf.Held(9, NEVER)
    sent += [Post(*HOLD, 7), swap]
    again = client.submit(sent, first_sequence=1, cosigners=[KEY["B"]])
    assert again[:4] == first and [each.replayed for each in again] == [True] * 4 + [False] * 2
    assert client.held(*HOLD).value is None
    assert client.account("B/eur").value == tf.Account(8, "E/EUR")
    assert client.owner("A").value == tf.Owner(1, (KEY["A"].public_key,))
    assert client.owner("Z").value is None
    assert client.rules().value == tf.Rules(1, tf.Owner(1, (KEY["R"].public_key,)))

    # The wanted ones fill several parts of the stream.
    large = [Transfer("B/u" + "x" * 4000, "y", 1), PAY, PAY] * 400
    last = client.submit(large)[-1].version
    everything = [each for block in client.blocks(0, last) for each in block.transactions]
    ran = [each for each in everything if each.client == "A/c" and each.outcome.uses_sequence]
    assert [each.operation for each in ran] == sent + large
    filtered = [
        t for block in client.blocks(1, last, account_prefix="B/u") for t in block.transactions
    ]
    assert filtered == [
        each for each in everything if re.search("^Tick|'B/u", repr(each.operation))
    ]


def test_bad_arguments_and_missing_signatures_use_no_number(connect):
    client = connect("A/c", "A")
    groups = Group([]), Group([PAY] * 257), Group([Group([PAY])]), Group([PAY], reference="r" * 129)
    for bad in [*groups, tf.Tick(1), SetOwner("A", 1, [b"short"]), Hold(*HOLD, 1, -1)]:
        assert type(client.send([bad]).cause) is tf.InvalidError
    for cosigners in ([KEY["A"]], KEY["B"], ["B"]):
        assert type(client.send([PAY], cosigners=cosigners).cause) is tf.InvalidError
    for ending in [
        connect("A/c").send([PAY]),
        connect("A/c", "B").send([PAY]),
        connect("unowned", "A").send([PAY]),
        client.send([PAY], cosigners=[Cosigner(lambda *_: 1 / 0)]),
    ]:
        assert isinstance(ending, tf.DidNotRun)
        assert isinstance(pickle.loads(pickle.dumps(ending)).cause, tf.DeniedError)
    assert client.last_sequence() == client.last_sequence("unowned") == 0
    # An earlier process may have signed a replay.
    assert isinstance(connect("A/c").send([PAY], first_sequence=1), tf.InDoubt)
    declined = client.send([PAY], first_sequence=1, cosigners=[Cosigner(lambda *_: 1 / 0)])
    assert isinstance(declined, tf.DidNotRun) and client.last_sequence() == 1
    assert client.submit([PAY])[0].ok and client.balance("B/eur").value == 1


def test_a_node_that_strips_the_cover_leaves_a_doubt(connect, relay, ledger):
    client, kept = connect("A/c", "A", relay), []

    def strip(method, request):
        if method == "Submit":
            kept.append(pb.SubmitRequest.FromString(request.SerializeToString()))
            del request.transactions[0]

    def pad(method, reply):
        if method == "Submit":
            reply.receipts.insert(0, pb.Receipt(outcome=pb.OUTCOME_EXPIRED))

    relay.rewrite, relay.tamper = strip, pad
    ending = client.send([PAY])
    assert isinstance(ending, tf.InDoubt)
    signed = kept[0]
    Connection(ledger).call(
        "Submit", transactions=signed.transactions, request_id=signed.request_id
    )
    relay.rewrite = relay.tamper = honest
    assert ending.settle()[0].ok and client.balance("B/eur").value == 1


def test_an_expired_cover_is_signed_again(connect):
    other = connect()
    slow = Cosigner(lambda batch, asked: asked > 1 or pass_time(other, batch.expires))
    ending = connect("A/c", "A", cover_seconds=4).send([PAY], cosigners=[slow])
    # On a slow machine, the later covers may expire too.
    assert (settle(ending) if isinstance(ending, tf.InDoubt) else ending.receipts)[0].ok
    assert slow.asked >= 2 and other.balance("B/eur").value == 1


def test_a_batch_whose_key_was_replaced_is_in_doubt_until_it_expires(connect):
    registrar = connect("/c", "R")

    def appoint(label):
        assert registrar.submit([SetOwner("A", 1, [KEY[label].public_key])])[0].ok

    ending = connect("A/c", "A", cover_seconds=3600).send(
        [PAY], cosigners=[Cosigner(lambda *_: appoint("E"))]
    )
    assert isinstance(ending, tf.InDoubt)
    appoint("A")
    # For a while the stub answers the same bytes with their first outcome.
    assert settle(ending)[0].ok

    late = Cosigner(lambda batch, _: (appoint("E"), pass_time(registrar, batch.expires)))
    client = connect("A/c", "A", cover_seconds=0.1)
    assert isinstance(client.send([PAY], cosigners=[late]), tf.DidNotRun)
    assert client.last_sequence() == 1


def test_a_refused_batch_is_given_up_and_a_rival_is_noticed(connect, relay):
    client = connect("A/c", "A", relay)
    relay.rewrite = failing("Submit", Refusal("invalid"))
    ending = client.send([PAY, PAY], cosigners=[KEY["B"]])
    assert isinstance(ending, tf.Refused)
    relay.rewrite = honest
    with pytest.raises(tf.InvalidError):
        ending.settle()
    assert client.last_sequence() == 2

    rival = Cosigner(lambda *_: connect("A/c", "A").submit([PAY]))
    rivals, unused = client.send([PAY, PAY], cosigners=[rival]).receipts
    assert rivals.contested and unused is None
    assert client.submit([PAY])[0].ok and client.balance("B/eur").value == 2


def test_a_refused_batch_whose_key_was_replaced_is_given_up_once_it_expires(connect, relay):
    client, registrar, expiries = (
        connect("A/c", "A", relay, cover_seconds=3),
        connect("/c", "R"),
        [],
    )
    relay.rewrite = failing("Submit", Refusal("invalid"))
    ending = client.send([PAY], cosigners=[Cosigner(lambda b, _: expiries.append(b.expires))])
    relay.rewrite = honest
    assert registrar.submit([SetOwner("A", 1, [KEY["E"].public_key])])[0].ok
    pytest.raises((tf.UnsettledError, tf.InvalidError), ending.settle)
    pass_time(registrar, expiries[0])
    pytest.raises(tf.InvalidError, ending.settle)
    assert client.last_sequence() == 0


def test_false_steps_times_and_gaps_are_caught(connect, relay, ledger):
    client, node = connect("A/c", "A", relay), Connection(ledger)
    now = client.time().value
    pass_time(client, now + 1)
    lies = {}
    relay.tamper = lambda method, reply: lies.get(method, id)(reply)
    for time in (0, NEVER):
        lies["FindVersion"] = lambda reply, time=time: reply.CopyFrom(
            node.call("FindVersion", time=time, prove=True)
        )
        pytest.raises(tf.VerificationError, client.version_at, now)
    relay.rewrite = lambda method, request: method == "Subscribe" and setattr(
        request, "account_prefix", "Z"
    )
    pytest.raises(tf.VerificationError, client.block, 2)
    lies["Subscribe"] = lambda part: setattr(part.transactions[-1].skipped, "count", 1)
    pytest.raises(tf.VerificationError, list, client.blocks(2, 2, account_prefix="Z"))
    lies["Submit"] = lambda reply: setattr(reply.receipts[1], "step", 0)
    assert isinstance(client.send([Group([PAY, Void(*HOLD)])]), tf.InDoubt)
    lies.clear()
    assert client.settle()[0].step == 1


def test_statements_have_times_and_take_them(connect, ledger):
    client, trusting, node = connect("A/c", "AB"), connect(verify=False), Connection(ledger)
    steps = [
        tf.Write({"k": b"v"}, ["j"]),
        SetOwner("A", 1, [KEY["A"].public_key]),
        Hold(*HOLD, 9, NEVER),
    ]
    steps += [tf.OpenAsset("A/new", "E/EUR"), Transfer("A/eur", "A/new", 4), Post(*HOLD, 7)]
    for operation in (Group(steps, reference="inv-7"), PAY):
        pass_time(client, client.time().value + 2)
        assert client.submit([operation])[0].ok
    entries = list(client.entries("A/eur"))
    assert [(each.amount, each.counterparty, each.reference) for each in entries] == [
        (-1, "B/eur", ""),
        (2, "B/eur", "inv-7"),
        (-4, "A/new", "inv-7"),
        (-9, "B/eur", "inv-7"),
        (100, None, ""),
    ]
    assert all(each.time == client.time(version=each.version).value for each in entries)
    middle = entries[1].time
    assert client.version_at(middle).time == middle > client.version_at(middle - 1).time
    assert client.version_at(datetime(2001, 1, 1, tzinfo=UTC)) == tf.VersionAt(0, 0, True)
    assert not client.version_at(NEVER).final
    pytest.raises(tf.InvalidError, client.version_at, datetime(2001, 1, 1))

    for start, end in [
        (0, NEVER),
        (middle, middle),
        (middle + 1, NEVER),
        (1, middle - 1),
        (1, 2),
        (NEVER, NEVER),
    ]:
        wanted = [each for each in entries if start <= each.time <= end]
        versions = sorted({each.version for each in wanted}, reverse=True)
        span = {"from_time": start, "to_time": end}
        for reader in (client, trusting):
            assert list(reader.entries("A/eur", **span)) == wanted
            assert [each.version for each in reader.statement("A/eur", **span)] == versions
        page = node.call("GetEntries", account="A/eur", **span)
        assert [(e.time, e.balance) for e in page.entries] == [(e.time, e.balance) for e in wanted]
        command = "statement", "--json", "--from-time", start, "--to-time", end, "account", "A/eur"
        assert [line["version"] for line in json_lines(ledger.run(*command).stdout)] == versions
        lines = json_lines(ledger.run(*command, "--entries").stdout)
        unsaid = {"reference": "", "id": "", "drawn": 0}
        assert [unsaid | line for line in lines] == list(map(asdict, wanted))
    ledger.run("statement", "--from-time", 2, "--to-time", 1, "account", "A/eur", code=INVALID)


def test_a_time_is_not_looked_up_in_a_history_that_was_given_up(bank, go_back, cleanup):  # noqa: F811
    def connect(*relays):
        network = tf.Network.load(bank.directory)
        endpoints = [each.endpoint for each in relays] or network.endpoints
        return cleanup.enter_context(tf.Client(replace(network, endpoints=endpoints), **PATIENT))

    writer = connect()
    then = writer.time().value
    pass_time(writer, then + 1)
    old = Connection(bank).call("FindVersion", time=then, prove=True)
    old_head = Connection(bank).call("GetHeader")
    go_back()
    writer = connect()
    assert writer.put("late", b"x").version <= old.found.version
    bank.submit([[]] * old.version, "--as-blocks", "--node", "v0")
    old.version = writer.header().version
    with in_place_of_follower(bank) as follower:
        lies = {"FindVersion": old}
        follower.tamper = lambda method, reply: method in lies and reply.CopyFrom(lies.pop(method))
        changes = connect(follower).record_history("late", version=old.version, from_time=then + 1)
        assert [each.value for each in changes] == [b"x"] and not lies
        for end, time in (("from", then + 1), ("to", then)):
            lies["GetHeader"] = old_head
            with pytest.raises(tf.VerificationError, match="not the one that was seen"):
                list(connect(follower).record_history("late", **{f"{end}_time": time}))
        follower.tamper = lambda method, reply: method == "FindVersion" and reply.CopyFrom(old)
        options = "--node", "f0", "--version", old.version, "--from-time", then + 1
        bank.run("statement", *options, "record", "late", code=MISMATCH)


def test_the_payment_versus_payment_example(make_cluster, tmp_path):
    registrar = tallyfold(
        "keygen", "--role", "owner", "--dir", tmp_path / "r", "--name", "r"
    ).stdout
    cluster = make_cluster("--rules", 1, "--registrar", registrar.strip(), validators=1)
    example = ROOT / "examples/payment_versus_payment.py"
    command = sys.executable, example, cluster.directory, tmp_path / "r/signing.key"
    deals, euros, dollars = subprocess.check_output(command, text=True).split("\n\n")
    assert deals.splitlines() == [
        "fx-1: settled",
        "fx-2: leg 1 is short, so neither leg ran",
        "fx-3: settled",
        "fx-4: bank B did not sign, so nothing was sent",
        "fx-3: bank B did not sign, so nothing was sent",
    ]
    assert [
        [" ".join(line.split()[1:]) for line in text.splitlines()[1:]] for text in (euros, dollars)
    ] == [
        ["opening +1000 1000", "fx-1 B/eur -200 800", "fx-3 B/eur -100 700"],
        ["opening +0 0", "fx-1 B/usd +220 220", "fx-3 B/usd +110 330"],
    ]
