"""Crowds at a node's two ports, and what else may befall its process."""

import contextlib
import fcntl
import os
import resource
import signal
import socket
import ssl
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

import grpc
import harness
import pytest
import raw_http2
from harness import BINARY, PATIENCE_SECONDS, open_account, wait_for
from test_access import call, connect, entry_of, refusal
from test_monitoring import fetch
from test_readers import BOUND, MIB, Connection

HEALTH = "/grpc.health.v1.Health/"
SERVING, NOT_SERVING = b"\x08\x01", b"\x08\x02"
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])


@pytest.fixture
def node(make_cluster):
    return Connection(make_cluster("--memory", BOUND, validators=1))


@pytest.fixture
def dial(cleanup):
    """Opens a TCP connection that lasts until the test ends."""
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    if hard < 8_000:
        pytest.skip("too few files may be open")
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))

    def dial(address):
        host, _, port = address.rpartition(":")
        return cleanup.enter_context(socket.create_connection((host, int(port)), PATIENCE_SECONDS))

    return dial


def open_files(cluster):
    return [int(name) for name in os.listdir(f"/proc/{cluster.pid('v0')}/fd")]


def anonymous_tls():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["h2"])
    return context


def client_hello():
    outgoing = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        anonymous_tls().wrap_bio(ssl.MemoryBIO(), outgoing).do_handshake()
    return outgoing.read()


@pytest.mark.parametrize(("stage", "count"), [("silent", 6_400), ("hello", 1_500), ("idle", 1_500)])
def test_a_crowd_of_strangers_keeps_nobody_out(node, dial, cleanup, stage, count):
    cluster, context, hello = node.cluster, anonymous_tls(), client_hello()
    node.put("before", b"")
    for _ in range(count):
        stranger = dial(entry_of(cluster)["address"])
        if stage == "hello":
            stranger.sendall(hello)
        elif stage == "idle":
            cleanup.enter_context(context.wrap_socket(stranger)).sendall(HTTP2_PREFACE)

    # The stubs' new links and a new client get in past the crowd.
    for stub in ("stub0", "stub1"):
        cluster.stop(stub)
        cluster.start(stub)
    cluster.submit([[open_account("a", 1)]])
    assert len(open_files(cluster)) < (1_300 if stage == "silent" else 600)
    node.check_peak()


@pytest.mark.parametrize("method", ["Ledger/Submit", "Ledger/GetHeader", HEALTH + "Check"])
def test_a_request_of_240_mib_is_refused_by_its_length(node, method):
    error = refusal(node.channel, method, bytes(240 * MIB))
    assert error.details().startswith("invalid: the request is larger than")
    node.check_peak()


def test_the_port_accepts_again_after_a_shortage_of_files(node, dial):
    cluster = node.cluster
    wait_for(lambda: node.put("before", b""), "a first commit")
    pid = cluster.pid("v0")
    usual = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, usual[1]))
    for _ in range(10):
        dial(entry_of(cluster)["address"])
    cluster.run("get", "account", "a", "--node", "v0", "--timeout", "1s", code=harness.UNAVAILABLE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, usual)
    assert Connection(cluster).call("GetRecord", key="before").entry.found


@pytest.mark.quiet
def test_idle_connections_do_not_hold_up_the_status_port(node, dial):
    v0 = node.cluster.nodes()["v0"]
    crowd = [dial(v0["monitor"]) for _ in range(1_000)]
    for half_spoken in crowd[::2]:
        half_spoken.sendall(b"GET /metrics HTTP/1.1\r\n")
    assert [fetch(v0, path)[0] for path in ("/livez", "/metrics", "/nothing")] == [200, 200, 404]
    # They were not waited out.
    crowd[-1].sendall(b"GET /livez?from=test HTTP/1.1\r\n\r\n")
    assert crowd[-1].recv(100).startswith(b"HTTP/1.1 200 OK")


def test_hundreds_of_health_watchers_hear_of_a_change(make_cluster):
    cluster = make_cluster("--allow-faults", "--accounts", 2)
    with connect(cluster) as channel:
        watch = channel.unary_stream(HEALTH + "Watch")
        watchers = [watch(b"", timeout=PATIENCE_SECONDS) for _ in range(300)]
        assert [next(watcher) for watcher in watchers] == [SERVING] * 300
        cluster.fault("v0", "execute-wrongly")
        cluster.submit([[harness.transfer("n0000000000", "n0000000001", 5)]])
        assert [next(watcher) for watcher in watchers] == [NOT_SERVING] * 300


def test_calls_that_wait_are_bounded_and_the_oldest_make_way(node, dial, cleanup):
    def frame(kind, flags, stream, body):
        return struct.pack(">IBI", len(body) << 8 | kind, flags, stream) + body

    path = (HEALTH + "Check").encode()
    # POST, https, the path, an authority and the content type, with no request to follow.
    headers = b"\x83\x87\x04" + bytes([len(path)]) + path + b"\x01\x01x" + raw_http2.GRPC_TYPE
    calls = b"".join(frame(1, 4, 2 * n + 1, headers) for n in range(1_000))
    with connect(node.cluster) as channel:
        oldest = channel.unary_stream(HEALTH + "Watch")(b"", timeout=PATIENCE_SECONDS)
        assert next(oldest) == SERVING
        for _ in range(5):
            raw = anonymous_tls().wrap_socket(dial(entry_of(node.cluster)["address"]))
            cleanup.enter_context(raw).sendall(HTTP2_PREFACE + calls)
        assert oldest.code() == grpc.StatusCode.CANCELLED
        assert call(channel, HEALTH + "Check") == SERVING
    node.put("k", b"")


def test_a_request_that_is_not_grpc_gets_an_http_error(node):
    get, post, path = b"\x82", b"\x83", (HEALTH + "Check").encode()

    def reply_to(method, content_type=b""):
        """The reply's fields. The first is its status, which is 0x88 for 200."""
        fields = method + b"\x87\x01\x01t\x04%c%s" % (len(path), path)
        if content_type:
            fields += b"\x0f\x10%c%s" % (len(content_type), content_type)
        with raw_http2.RawClient(node.cluster) as client:
            flags = raw_http2.END_HEADERS | raw_http2.END_STREAM
            client.send(raw_http2.frame(raw_http2.HEADERS, flags, 1, fields))
            return next(body for _, stream, body in client.frames() if stream == 1)

    for request in [(get,), (post,), (post, b"text/plain"), (post, b"application/grpc-web")]:
        assert reply_to(*request)[2:5] == b"415"
    assert reply_to(get, b"application/grpc")[2:5] == b"405"
    assert reply_to(post, b"application/grpc+proto")[0] == 0x88


def test_a_service_is_described_by_reflection(node):
    symbol = b"tallyfold.v1.Ledger"
    path = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo"
    questions = [b"\x22" + bytes([len(name)]) + name for name in (symbol, b"nothing")]
    with connect(node.cluster) as channel:
        found, absent = channel.stream_stream(path)(iter(questions), timeout=PATIENCE_SECONDS)
    assert b"tallyfold/v1/confirmation.proto" in found and b"GetAccountRequest" in found
    assert b"no such file" in absent


def test_a_log_that_nobody_reads_costs_lines_and_not_commits(node, cleanup):
    cluster = node.cluster
    cluster.stop("v0")
    reading, writing = os.pipe()
    log = cleanup.enter_context(open(reading, "rb"))
    os.write(writing, b"\n" * fcntl.fcntl(writing, fcntl.F_SETPIPE_SZ, 4096))
    command = [BINARY, "node", "--config", cluster.directory / "v0/node.toml"]
    process = cleanup.enter_context(subprocess.Popen(command, stderr=writing))
    cleanup.callback(process.kill)
    os.close(writing)

    cluster.wait_for_state("v0", "serving")
    cluster.submit([[open_account("a", 1)]])
    process.terminate()
    assert process.wait(PATIENCE_SECONDS) == 0
    assert not log.read().strip()


def test_sighup_is_logged_and_stops_nothing(node):
    os.kill(node.cluster.pid("v0"), signal.SIGHUP)
    wait_for(lambda: "reloaded its files" in node.cluster.log("v0"), "the signal to be noted")
    assert node.put("k", b"").version == 1


def test_a_member_of_the_release_before_links_is_refused_by_name(make_cluster):
    cluster = make_cluster(validators=1)
    cluster.stop("stub1")
    with connect(cluster, cluster.directory / "stub1") as channel:
        assert "a release before 0.3.0" in refusal(channel, "Peer/Link").details()
    assert "refusing stub1: it runs a release before 0.3.0" in cluster.log("v0")

    # That release answers a dial with a plain gRPC server.
    cluster.stop("v0")
    keys = [tuple((cluster.directory / "v0" / n).read_bytes() for n in ("tls.key", "tls.crt"))]
    older = grpc.server(ThreadPoolExecutor(1))
    older.add_secure_port(entry_of(cluster)["address"], grpc.ssl_server_credentials(keys))
    older.start()
    cluster.start("stub1")
    wait_for(
        lambda: "it runs a release before 0.3.0" in cluster.log("stub1"), "the stub to name it"
    )
    older.stop(None)
