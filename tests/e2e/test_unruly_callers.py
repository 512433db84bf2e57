"""Callers that cancel, stall or crowd in, which must harm nobody else and see no more."""

import contextlib
import time

import grpc
import pytest
from control_group import task_group
from harness import PATIENCE_SECONDS, open_account, tallyfold
from raw_http2 import DATA, GOAWAY, RESET, RawClient, cancel, frame, message, opening
from tallyfold.v1 import ledger_pb2 as pb
from test_access import call, connect, edit, refusal
from test_certificates import reissue
from test_readers import BOUND, MIB, SANITIZED, SERVICE, Connection, insist, is_overloaded

REFLECTION = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo"
QUESTION = b"\x22\x13tallyfold.v1.Ledger"
FIRST_HEADER = pb.GetHeaderRequest(version=0).SerializeToString()


@pytest.fixture
def node(make_cluster):
    return Connection(make_cluster("--memory", BOUND, validators=1))


def test_a_payment_behind_a_thousand_cancelled_calls_is_answered_and_not_disowned(node):
    payment = pb.SubmitRequest(transactions=[open_account("a", 1)]).SerializeToString()
    with RawClient(node.cluster, node.cluster.directory / "client") as client:
        client.send(client.cancelled_calls(SERVICE + "GetAccount", 990))
        client.ping()
        # The node reads these in one piece, before it writes anything.
        more = client.cancelled_calls(SERVICE + "GetAccount", 250)
        stream, frames = client.request(SERVICE + "Submit", payment)
        client.send(more + frames)
        kind, _, body = next(it for it in client.frames() if it[0] in (GOAWAY, RESET, DATA))
    assert kind == DATA, f"stream {stream} was handled, and then came frame {kind}: {body}"
    assert pb.SubmitReply.FromString(body[5:]).version == 1


def test_a_reader_that_takes_no_replies_shuts_nobody_out(node, cleanup):
    cluster, reader = node.cluster, node.cluster.directory / "reader"
    tallyfold("keygen", "--role", "client", "--name", "reader", "--dir", reader)
    cluster.stop("v0")
    edit(cluster.directory / "v0/node.toml", "\nread = [", '\nread = ["../reader/tls.crt", ')
    cluster.start("v0")
    cluster.converge()
    for _ in range(2):
        client = cleanup.enter_context(RawClient(cluster, reader, window=0))
        for _ in range(700):
            client.ask(SERVICE + "GetStatus", b"")

    node = Connection(cluster)
    assert node.put("k", b"v").version == 1
    assert "--allow-faults" in refusal(node.channel, "Admin/InjectFault").details()
    assert insist(lambda: node.call("GetRecord", key="k")).entry.found


def test_a_stranger_that_takes_no_replies_shuts_nobody_out(node, cleanup):
    stalled = cleanup.enter_context(RawClient(node.cluster, window=0))
    for _ in range(40):
        stalled.ask(SERVICE + "GetHeader", FIRST_HEADER)
    for _ in range(10):
        stalled.ask(REFLECTION, *[QUESTION] * 30)
    with connect(node.cluster) as stranger:
        call(stranger, "Ledger/GetHeader", FIRST_HEADER)
        for channel in (stranger, node.channel):
            assert b"GetAccountRequest" in call(channel, REFLECTION, QUESTION)


@pytest.mark.quiet
def test_a_flood_of_reflection_does_not_hold_up_payments(node, cleanup):
    node.put("before", b"")
    strangers = [cleanup.enter_context(RawClient(node.cluster)) for _ in range(200)]
    for stranger in strangers:
        stranger.send(opening(1, REFLECTION) + frame(DATA, 0, 1, message(QUESTION) * 630) * 4)
    start = time.monotonic()
    for _ in range(3):
        node.put("k", b"")
    assert SANITIZED or time.monotonic() - start < 10


@pytest.mark.quiet
def test_strangers_that_call_on_without_reading_take_little_memory(node, cleanup):
    before = node.call("GetStatus").process.peak_resident_bytes
    strangers = [cleanup.enter_context(RawClient(node.cluster)) for _ in range(150)]
    for stranger in strangers:
        # Answers fill the connection. Then come calls that are refused, and given up.
        with contextlib.suppress(OSError):
            stream, frames = stranger.request(REFLECTION, *[QUESTION] * 120)
            stranger.send(frames)
            time.sleep(0.08)
            stranger.send(cancel(stream) + stranger.cancelled_calls(SERVICE + "GetAccount", 1990))
    with connect(node.cluster) as last:
        call(last, "Ledger/GetHeader", FIRST_HEADER)
    assert SANITIZED or node.call("GetStatus").process.peak_resident_bytes < before + 40 * MIB


def test_a_stranger_sees_version_0_and_nothing_newer(node):
    node.put("k", b"v")
    with connect(node.cluster) as stranger:
        reply = pb.GetHeaderReply.FromString(call(stranger, "Ledger/GetHeader", FIRST_HEADER))
    header = node.call("GetHeader", version=0).confirmation.header
    assert reply == pb.GetHeaderReply(confirmation={"header": header})


@pytest.mark.quiet
def test_a_stream_ends_when_its_readers_certificate_expires(node):
    cluster, seconds = node.cluster, 15
    node.put("early", b"")
    cluster.stop("v0")
    reissue(cluster, "client", days_left=seconds / 86_400)
    expiry = time.monotonic() + seconds
    cluster.start("v0")
    cluster.converge()
    subscribe = Connection(cluster).channel.unary_stream(SERVICE + "Subscribe")
    stream = subscribe(pb.SubscribeRequest(from_version=1).SerializeToString(), timeout=3 * seconds)
    assert pb.VersionPart.FromString(next(stream)).version == 1
    assert stream.code() == grpc.StatusCode.PERMISSION_DENIED and "expired" in stream.details()
    assert time.monotonic() > expiry - 2


@pytest.mark.parametrize("size", [10, 100_000])
@pytest.mark.parametrize("method", ["Ledger/Submit", "Ledger/GetBatch"])
def test_a_request_that_cannot_be_parsed_is_invalid(node, method, size):
    error = refusal(node.channel, method, b"\x0a\xff\xff\x7f" + bytes(size))
    assert error.code() == grpc.StatusCode.INVALID_ARGUMENT
    assert error.details() == "invalid: the request cannot be parsed"


def test_idle_streams_under_a_limit_on_tasks_shut_out_no_reads(make_cluster, cleanup):
    cluster = make_cluster("--memory", BOUND, validators=1)
    cluster.stop("v0")
    group = cleanup.enter_context(task_group(256))
    cleanup.callback(cluster.manage, "stop", "v0", code=None)
    group.run("cluster", "start", "--dir", cluster.directory, "v0")
    cluster.converge()
    node = Connection(cluster)
    node.put("k", b"v")

    subscribe = node.channel.unary_stream(SERVICE + "Subscribe")
    request = pb.SubscribeRequest(from_version=1).SerializeToString()
    for _ in range(64):
        stream = subscribe(request)
        cleanup.callback(stream.cancel)
        assert pb.VersionPart.FromString(next(stream)).version == 1
    assert is_overloaded(subscribe(request, timeout=PATIENCE_SECONDS).exception())
    assert node.call("GetRecord", key="k").entry.found
    assert node.call("GetStatus").process.peak_resident_bytes > 0
    assert node.put("k", b"w").version == 2


@pytest.mark.parametrize("lowered_later", [False, True])
def test_a_burst_of_calls_under_a_limit_on_tasks_is_refused_in_part(
    make_cluster, cleanup, lowered_later
):
    cluster = make_cluster("--memory", BOUND, "--block-interval", "200ms", validators=1)
    cluster.stop("v0")
    group = cleanup.enter_context(task_group(10_000 if lowered_later else 128))
    cleanup.callback(cluster.manage, "stop", "v0", code=None)
    group.run("cluster", "start", "--dir", cluster.directory, "v0")
    cluster.converge()
    node, pid = Connection(cluster), cluster.pid("v0")
    node.put("before", b"")
    (group.directory / "pids.max").write_text("128")

    submit = node.channel.unary_unary(SERVICE + "Submit")
    request = pb.SubmitRequest(transactions=[open_account("a", 1)]).SerializeToString()
    calls = [submit.future(request, timeout=PATIENCE_SECONDS) for _ in range(500)]
    errors = [one.exception() for one in calls]
    assert None in errors and all(map(is_overloaded, filter(None, errors)))
    assert insist(lambda: node.call("GetAccount", account="a")).entry.found
    assert cluster.pid("v0") == pid
