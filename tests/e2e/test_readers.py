"""Readers that ask for too much at once, or stop reading, against a node with little memory."""

import hashlib
import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
import tomllib
from harness import PATIENCE_SECONDS, wait_for
from machine import SANITIZED
from tallyfold import Client
from tallyfold.v1 import ledger_pb2 as pb
from tallyfold.v1 import status_pb2

MIB = 1 << 20
BOUND = 256 * MIB
VERSIONS = 12
SERVICE = "/tallyfold.v1.Ledger/"
# The client takes no more of a stream than its program has read.
SMALL_WINDOW = ("grpc.http2.bdp_probe", 0)


def value_at(version):
    return random.Random(version).randbytes(4 * MIB)


def account_beside(record):
    """An account whose proof of absence holds the record."""
    prefix = hashlib.sha256(f"r/{record}".encode()).digest()[:2]
    names = map(str, itertools.count())
    return next(n for n in names if hashlib.sha256(f"a/{n}".encode()).digest()[:2] == prefix)


class Connection:
    """A plain gRPC client, of v0 by default, which never retries."""

    def __init__(self, cluster, *options, address=None, entry=None):
        self.cluster = cluster
        genesis = tomllib.loads((cluster.directory / "genesis.toml").read_text())
        entry = entry or genesis["validator"][0]
        keys = [(cluster.directory / "client" / n).read_bytes() for n in ("tls.key", "tls.crt")]
        self.channel = grpc.secure_channel(
            address or entry["address"],
            grpc.ssl_channel_credentials(entry["certificate"].encode(), *keys),
            [
                ("grpc.ssl_target_name_override", "tallyfold"),
                ("grpc.enable_http_proxy", 0),
                ("grpc.max_receive_message_length", -1),
                ("grpc.use_local_subchannel_pool", 1),
                *options,
            ],
        )

    def start(self, method, **fields):
        reply = status_pb2.NodeStatus if method == "GetStatus" else getattr(pb, f"{method}Reply")
        request = getattr(pb, f"{method}Request")(**fields).SerializeToString()
        send = self.channel.unary_unary(SERVICE + method, response_deserializer=reply.FromString)
        return send.future(request, timeout=PATIENCE_SECONDS)

    def call(self, method, **fields):
        return self.start(method, **fields).result()

    def stream(self, method, reply, **fields):
        """On the wire a single reply is a stream of one, so any call can be left unread."""
        request = getattr(pb, f"{method}Request")(**fields).SerializeToString()
        send = self.channel.unary_stream(SERVICE + method, response_deserializer=reply.FromString)
        return send(request)

    def subscribe(self, **fields):
        return self.stream("Subscribe", pb.VersionPart, **fields)

    def put(self, key, value):
        return self.call(
            "Submit", transactions=[{"write": {"puts": [{"key": key, "value": value}]}}]
        )

    def check_peak(self):
        process = self.call("GetStatus").process
        print("peak", process.peak_resident_bytes >> 20, "MiB")
        assert SANITIZED or process.peak_resident_bytes <= process.memory_limit_bytes


def is_overloaded(error):
    return error.code() == grpc.StatusCode.RESOURCE_EXHAUSTED and "overloaded: " in error.details()


def insist(attempt):
    """Retries what is refused as overloaded, as the manual says."""

    def answer():
        try:
            return attempt()
        except grpc.RpcError as error:
            assert is_overloaded(error), error
            return None

    return wait_for(answer, "the node to have room")


def transactions_in(parts):
    """Each transaction with its version, joined again if it came in pieces."""
    pieces = b""
    for part in parts:
        for executed in part.transactions:
            pieces += executed.piece.bytes
            if not executed.HasField("piece"):
                yield part.version, executed
            elif executed.piece.last:
                yield part.version, pb.ExecutedTransaction.FromString(pieces)
                pieces = b""


def check_whole_stream(parts, pause_seconds=0):
    versions = []
    for version, executed in transactions_in(parts):
        assert executed.transaction.write.puts[0].value == value_at(version)
        versions.append(version)
        time.sleep(pause_seconds if version == 1 else 0)
    assert versions == list(range(1, VERSIONS + 1))
    return True


@pytest.fixture
def node(make_cluster):
    """Each version sets the record `big` to another 4 MiB."""
    cluster = make_cluster("--memory", BOUND, validators=1)
    writer = Connection(cluster)
    for version in range(1, VERSIONS + 1):
        assert writer.put("big", value_at(version)).version == version
    # The peak starts again, so that it is the readers' alone.
    cluster.stop("v0")
    cluster.start("v0")
    cluster.converge()
    return Connection(cluster)


@pytest.mark.parametrize(
    ("method", "fields"),
    [
        ("GetRecord", {"key": "big", "prove": True}),
        ("GetAccount", {"account": account_beside("big"), "prove": True}),
        ("GetBatch", {"keys": [{"record": "big"}] * 3}),
        ("GetStatement", {"key": {"record": "big"}}),
        ("GetTransaction", {"version": 2, "prove": True}),
    ],
)
def test_a_crowd_of_large_reads_stays_within_the_bound(node, method, fields):
    alone = node.call(method, **fields)
    assert alone.ByteSize() > 4 * MIB
    for call in [node.start(method, **fields) for _ in range(60)]:
        assert is_overloaded(call.exception()) if call.exception() else call.result() == alone
    node.check_peak()


def test_the_largest_batch_is_answered_and_a_larger_one_refused(node):
    reply = node.call("GetBatch", keys=[{"record": "big"}] * 15)
    assert [entry.value for entry in reply.entries] == [value_at(VERSIONS)] * 15
    refused = node.start("GetBatch", keys=[{"record": "big"}] * 100).exception()
    assert refused.code() == grpc.StatusCode.INVALID_ARGUMENT
    node.check_peak()


@pytest.mark.parametrize("prove", [False, True])
def test_batches_stay_within_the_bound_when_small_records_were_once_large(node, prove):
    names = ["big", *(f"small {n}" for n in range(40)), "big", "absent", "big"]
    puts = [{"key": name, "value": name.encode() * 20} for name in names[:41]]
    node.call("Submit", transactions=[{"write": {"puts": puts}}])
    ask = {"keys": [{"record": name} for name in names], "prove": prove}

    newest = node.call("GetBatch", **ask)
    values = [b"" if name == "absent" else name.encode() * 20 for name in names]
    assert [entry.value for entry in newest.entries] == values

    ask = {"keys": [{"record": "big"}] * 7, "prove": prove, "version": VERSIONS}
    for call in [node.start("GetBatch", **ask) for _ in range(30)]:
        if call.exception():
            assert is_overloaded(call.exception())
        else:
            assert [entry.value for entry in call.result().entries] == [value_at(VERSIONS)] * 7
    node.check_peak()


def test_unread_streams_stay_within_the_bound_and_starve_nobody(node):
    idle = Connection(node.cluster, SMALL_WINDOW)
    unread = [idle.subscribe(from_version=1) for _ in range(60)]
    assert all(map(has_answered, unread))
    assert node.call("GetRecord", key="big").entry.value == value_at(VERSIONS)
    node.put("small", b"still served")
    insist(lambda: check_whole_stream(node.subscribe(from_version=1, to_version=VERSIONS)))
    node.check_peak()


def has_answered(call):
    return call.initial_metadata() is not None


def test_unread_replies_stay_within_the_bound_and_starve_nobody(node):
    idle = Connection(node.cluster, SMALL_WINDOW)
    unread = [idle.stream("GetRecord", pb.GetRecordReply, key="big", prove=True) for _ in range(60)]
    assert all(map(has_answered, unread))
    assert not node.call("GetRecord", key="small").entry.found
    reply = insist(lambda: node.call("GetRecord", key="big", prove=True))
    assert reply.entry.value == value_at(VERSIONS)
    node.check_peak()


def test_unread_streams_give_up_their_places_to_a_new_one(node):
    for _ in range(8):
        last = node.put("small", bytes(20 << 10)).version
    idle = Connection(node.cluster, SMALL_WINDOW)
    unread = [idle.subscribe(from_version=VERSIONS + 1) for _ in range(64)]
    assert all(map(has_answered, unread))
    assert insist(lambda: next(node.subscribe(from_version=last))).version == last


def test_a_reader_that_pauses_keeps_its_stream_while_nobody_needs_its_room(node):
    slow = Connection(node.cluster, SMALL_WINDOW)
    check_whole_stream(slow.subscribe(from_version=1, to_version=VERSIONS), pause_seconds=9)


def test_the_python_client_gets_every_version_in_a_crowd(node):
    def follow(_):
        with Client(node.cluster.directory, timeout_seconds=PATIENCE_SECONDS) as client:
            return [block.header.version for block in client.blocks(1, VERSIONS)]

    with ThreadPoolExecutor(12) as threads:
        assert list(threads.map(follow, range(12))) == [list(range(1, VERSIONS + 1))] * 12
    node.check_peak()


def test_a_records_statement_has_whole_pages_though_it_is_read_in_lots(node):
    changes = [(node.put("small", b"%d" % n).version, b"%d" % n) for n in range(40)][::-1]
    first = node.call("GetStatement", key={"record": "small"})
    rest = node.call("GetStatement", key={"record": "small"}, version=first.next_version)
    pages = [[(it.version, it.entry.value) for it in page.changes] for page in (first, rest)]
    assert pages == [changes[:32], changes[32:]]
    assert not rest.HasField("next_version")


def test_the_largest_requests_succeed_on_a_node_too_small_for_them(make_cluster):
    cluster = make_cluster("--memory", "256MiB", validators=1)
    puts = [{"key": key, "value": value_at(1)} for key in "abc"]
    Connection(cluster).call("Submit", transactions=[{"write": {"puts": puts}}] * 2)
    cluster.stop("v0")
    for file in (cluster.directory / "genesis.toml", cluster.directory / "v0/node.toml"):
        file.write_text(file.read_text().replace('memory = "256MiB"', 'memory = "64MiB"'))
    cluster.start("v0")
    cluster.converge()
    node = Connection(cluster)
    assert node.call("GetStatus").process.memory_limit_bytes == 64 * MIB
    # One value is the largest submission that so little memory allows.
    assert node.put("d", value_at(2)).version == 2
    assert len(node.call("GetBatch", keys=[{"record": "a"}] * 7, prove=True).entries) == 7
    whole = list(node.subscribe(from_version=1, to_version=1, whole_transactions=True))
    assert [part.last for part in whole] == [False, True]
    in_pieces = node.subscribe(from_version=1, to_version=1)
    assert list(transactions_in(in_pieces)) == list(transactions_in(whole))
