"""Clients that send too much at once, or stop half way, against a node with little memory."""

import contextlib
import math
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from harness import PATIENCE_SECONDS, wait_for
from tallyfold.v1 import ledger_pb2 as pb
from test_access import call, connect, entry_of, refusal
from test_readers import BOUND, MIB, SERVICE, Connection, insist, is_overloaded, value_at

Code = grpc.StatusCode


@pytest.fixture
def node(make_cluster):
    return Connection(make_cluster("--memory", BOUND, validators=1))


def submission(mib, name="k"):
    puts = [{"key": f"{name}{n}", "value": value_at(1)} for n in range(mib // 4)]
    return pb.SubmitRequest(transactions=[{"write": {"puts": [put]}} for put in puts])


def numbered(request, client):
    for sequence, transaction in enumerate(request.transactions, 1):
        transaction.client, transaction.sequence = client, sequence
    return request


def send_at_once(channels, method, requests):
    """Gives each request's error, or None."""

    def send(channel, request):
        try:
            call(channel, method, request)
        except grpc.RpcError as error:
            return error
        return None

    with ThreadPoolExecutor(len(channels)) as threads:
        return list(threads.map(send, channels, requests))


def crowd(node, clients, connections):
    """Gives a channel for each client. They are connected already, and so can start together."""
    opened = [Connection(node.cluster) for _ in range(connections)]
    for connection in opened:
        connection.call("GetHeader")
    return [opened[n % connections].channel for n in range(clients)]


@pytest.mark.parametrize("connections", [1, 200])
def test_a_crowd_of_submissions_stays_within_the_bound(node, connections):
    requests = [submission(4, f"{n}-").SerializeToString() for n in range(200)]
    errors = send_at_once(crowd(node, 200, connections), "Ledger/Submit", requests)
    node.check_peak()
    assert None in errors and all(map(is_overloaded, filter(None, errors)))
    # What was refused did not commit.
    found = [node.call("GetRecord", key=f"{n}-0").entry.found for n in range(200)]
    assert found == [error is None for error in errors]


@pytest.mark.parametrize("method", ["Ledger/Submit", "Admin/Export", "Peer/Call"])
def test_strangers_are_refused_before_their_requests_are_read(node, method):
    with connect(node.cluster) as channel:
        errors = send_at_once([channel] * 20, method, [submission(60).SerializeToString()] * 20)
    assert all(e.code() == Code.PERMISSION_DENIED and "denied: " in e.details() for e in errors)
    node.check_peak()


@pytest.mark.parametrize(
    "method", ["Ledger/GetAccount", "Ledger/Subscribe", "/grpc.health.v1.Health/Check"]
)
def test_a_crowd_of_oversized_reads_stays_within_the_bound(node, method):
    request = pb.GetAccountRequest(account="a" * 60 * MIB).SerializeToString()
    errors = send_at_once(crowd(node, 20, 20), method, [request] * 20)
    assert all(is_overloaded(e) or e.code() == Code.INVALID_ARGUMENT for e in errors)
    assert refusal(node.channel, method, request * 5).details().startswith("invalid: ")
    node.check_peak()


def test_an_oversized_read_is_ended_though_it_shares_its_connection(node):
    request = pb.GetBatchRequest(keys=[{"account": "a" * 4090}] * 256).SerializeToString()
    send = node.channel.unary_unary(SERVICE + "GetBatch")
    oversized = send.future(request * 500, timeout=PATIENCE_SECONDS)
    company = [send.future(request, timeout=PATIENCE_SECONDS) for _ in range(30)]
    assert oversized.exception().details().startswith("invalid: the request is larger")
    assert all(is_overloaded(error) for one in company if (error := one.exception()))
    node.check_peak()


def test_far_too_many_items_are_refused_before_they_are_parsed(node):
    for method, one in [
        ("Ledger/GetBatch", pb.GetBatchRequest(keys=[{"account": "a"}])),
        ("Ledger/Submit", pb.SubmitRequest(transactions=[{"open": {"account": "a"}}])),
    ]:
        error = refusal(node.channel, method, one.SerializeToString() * 3_000_000)
        assert error.details().startswith("invalid: a request holds at most")
        error = refusal(node.channel, method, one.SerializeToString() * 5_000_000)
        reason = "the request is larger" if method == "Ledger/Submit" else "a request holds at most"
        assert error.details().startswith(f"invalid: {reason}")
    node.check_peak()


@pytest.mark.parametrize("connections", [1, 4])
@pytest.mark.parametrize(("bound", "largest_mib"), [(BOUND, 24), (2 * BOUND, 60)])
def test_every_one_of_the_largest_requests_gets_its_turn(
    make_cluster, connections, bound, largest_mib
):
    node = Connection(make_cluster("--memory", bound, validators=1))
    batch = pb.GetBatchRequest(keys=[{"account": "a" * 4096}] * 10_000).SerializeToString()

    def send(client, channel):
        insist(lambda: call(channel, "Ledger/GetBatch", batch))
        # Such blocks can outlast the stub's patience, so they are made safe to send again.
        request = numbered(submission(largest_mib), client)
        reply = insist(lambda: call(channel, "Ledger/Submit", request))
        return pb.SubmitReply.FromString(reply).receipts[-1].version

    with ThreadPoolExecutor(4) as threads:
        assert len(set(threads.map(send, "abcd", crowd(node, 4, connections)))) == 4
    node.check_peak()


class Bottleneck:
    """Passes one connection on to the node, and holds the client's bytes back after `allowed`."""

    def __init__(self, node, allowed=math.inf, bytes_per_second=None):
        self._bytes_per_second = bytes_per_second
        self.holding, self.released = threading.Event(), threading.Event()
        listener = socket.create_server(("127.0.0.1", 0))
        host, _, port = entry_of(node.cluster)["address"].rpartition(":")
        far = socket.create_connection((host, int(port)))
        threading.Thread(target=self._serve, args=(listener, far, allowed), daemon=True).start()
        self.client = Connection(node.cluster, address=f"127.0.0.1:{listener.getsockname()[1]}")

    def _serve(self, listener, far, allowed):
        with listener, far, listener.accept()[0] as near:
            threading.Thread(target=self._copy, args=(far, near, math.inf), daemon=True).start()
            self._copy(near, far, allowed)

    def _copy(self, source, target, allowed):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                target.sendall(data)
                if self._bytes_per_second:
                    time.sleep(len(data) / self._bytes_per_second)
                allowed -= len(data)
                if allowed <= 0:
                    self.holding.set()
                    self.released.wait(PATIENCE_SECONDS)

    def stall(self, request):
        submit = self.client.channel.unary_unary(SERVICE + "Submit")
        started = submit.future(request.SerializeToString(), timeout=PATIENCE_SECONDS)
        assert self.holding.wait(PATIENCE_SECONDS)
        return started


@pytest.mark.quiet
def test_the_largest_batches_take_turns_on_one_slow_connection(node):
    channel = Bottleneck(node, bytes_per_second=32 * MIB).client.channel
    batch = pb.GetBatchRequest(keys=[{"account": "a" * 4096}] * 10_000).SerializeToString()

    def read(_):
        reply = insist(lambda: call(channel, "Ledger/GetBatch", batch))
        return len(pb.GetBatchReply.FromString(reply).entries)

    with ThreadPoolExecutor(3) as threads:
        assert list(threads.map(read, range(3))) == [10_000] * 3


def test_a_large_submission_gets_in_while_others_are_under_way(node):
    def pending():
        return node.call("GetStatus").gauges["pending_submissions"]

    stubs = ("stub0", "stub1")
    for stub in stubs:
        node.cluster.stop(stub)
    small = {"open": {"account": "a"}, "client": "small", "sequence": 1}
    calls = [node.start("Submit", transactions=[small])]
    wait_for(lambda: pending() == 1, "the small one to wait")
    calls.append(node.start("Submit", transactions=numbered(submission(20), "large").transactions))
    wait_for(lambda: calls[1].done() or pending() == 2, "both")
    for stub in stubs:
        node.cluster.start(stub)
    assert [len(call.result().receipts) for call in calls] == [1, 5]


@pytest.mark.quiet
def test_a_sender_that_pauses_holds_up_nobody_and_loses_nothing(node):
    link = Bottleneck(node, allowed=20 * MIB)
    paused = link.stall(submission(24))
    assert node.put("other", value_at(2)).version == 1
    assert node.call("GetRecord", key="other").entry.found
    link.released.set()
    assert pb.SubmitReply.FromString(paused.result()).version == 2


def test_a_stalled_sender_gives_up_its_room_to_another_large_request(node):
    first, second = (Bottleneck(node, allowed=23 * MIB) for _ in range(2))
    stalled = first.stall(submission(24))
    time.sleep(6)  # Twice what counts as a stall.
    later = second.stall(submission(24))
    assert is_overloaded(stalled.exception()) and "stalled" in stalled.details()
    first.released.set()
    second.released.set()
    assert pb.SubmitReply.FromString(later.result()).version == 1


@pytest.mark.parametrize("method", ["Submit", "GetAccount"])
def test_calls_that_never_send_their_request_keep_nobody_out(node, cleanup, method):
    ended = threading.Event()
    cleanup.callback(ended.set)

    def nothing():
        ended.wait()
        yield from ()

    send = Connection(node.cluster).channel.stream_unary(SERVICE + method)
    silent = [send.future(nothing()) for _ in range(600)]
    node.put("other", value_at(2))
    assert node.call("GetRecord", key="other").entry.found
    assert not any(call.done() for call in silent)
    node.cluster.stop("v0")
    assert "stopped cleanly" in node.cluster.log("v0")
