"""Records that a member sends out of order, begins and never finishes, or takes slowly."""

import contextlib
import re
import select
import socket
import ssl
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import tomllib
from test_large_work import documents
from test_readers import BOUND, MIB, Connection, value_at

HELLO, PIECE = 0, 4
MESSAGE, REQUEST, REPLY = 0, 1, 2
VOTES, CALLS = 0, 2
PIECE_BYTES = 32 << 10
RECORDS_OF_VERSION_1 = bytes([0x45, 1, 1])


def frame(kind, body):
    return struct.pack(">BI", kind, len(body)) + body


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def open_strand(cluster, sender, link_id, lane):
    """Connects to v0, as a member that the test has stopped."""
    directory = cluster.directory
    listen = tomllib.loads((directory / "v0/node.toml").read_text())["listen"]["grpc"]
    host, port = listen.rsplit(":", 1)
    tls = ssl.create_default_context(cafile=directory / "v0/tls.crt")
    tls.load_cert_chain(directory / sender / "tls.crt", directory / sender / "tls.key")
    tls.set_alpn_protocols(["tallyfold-links/2"])
    end = tls.wrap_socket(socket.create_connection((host, port), 60), server_hostname="tallyfold")
    end.sendall(frame(HELLO, struct.pack(">QB", link_id, lane)))
    end.recv(5)
    return end


def begin_record(cluster, sender, link_id, kind, size):
    """Sends v0 all but the last piece of a record."""
    end = open_strand(cluster, sender, link_id, VOTES)
    end.sendall(frame(PIECE, b"\0\0" + struct.pack(">BQII", kind, link_id, 60_000, size)))
    for number in range(1, size // PIECE_BYTES):
        end.sendall(frame(PIECE, varint(number) + b"\0" + b"x" * PIECE_BYTES))
    return end


def peak_bytes(cluster):
    status = Path(f"/proc/{cluster.pid('v0')}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) << 10


def test_a_stub_that_falls_silent_in_a_large_block_keeps_no_other_out(make_cluster):
    cluster = make_cluster("--memory", "256MiB", validators=1)
    silent = "stub1" if cluster.ordering_stub() == "stub0" else "stub0"
    cluster.stop(silent)
    with begin_record(cluster, silent, 1, MESSAGE, 33 * MIB):
        block = [{"write": {"puts": [{"key": key, "value": bytes(3 * MIB)}]}} for key in "ab"]
        reply = Connection(cluster).call("Submit", transactions=block, as_block=True)
    assert len(reply.receipts) == 2


@pytest.mark.parametrize("kind", [MESSAGE, REQUEST, REPLY])
def test_a_followers_huge_records_take_no_memory_at_a_validator(make_cluster, kind):
    cluster = make_cluster("--memory", "256MiB", validators=1, followers=1)
    cluster.stop("f0")
    at_rest = peak_bytes(cluster)
    with contextlib.ExitStack() as links:
        for link_id in (1, 2):
            links.enter_context(begin_record(cluster, "f0", link_id, kind, 64 * MIB))
        assert peak_bytes(cluster) < at_rest + 24 * MIB


def test_a_link_waits_for_a_connection_that_is_far_behind_another(make_cluster):
    cluster = make_cluster(validators=1, followers=1)
    cluster.stop("f0")
    small, large = 2_000, 24 * MIB // PIECE_BYTES
    contents = [struct.pack(">BQII", REPLY, 1, 0, small + large * PIECE_BYTES)]
    contents += [b"x"] * small + [b"x" * PIECE_BYTES] * large
    contents.append(struct.pack(">BQII", REQUEST, 7, 60_000, 0))
    pieces = [frame(PIECE, varint(number) + b"\0" + each) for number, each in enumerate(contents)]
    with (
        open_strand(cluster, "f0", 1, VOTES),
        open_strand(cluster, "f0", 1, CALLS) as behind,
        open_strand(cluster, "f0", 1, CALLS) as ahead,
        ThreadPoolExecutor(1) as thread,
    ):
        sent = thread.submit(ahead.sendall, b"".join(pieces[small + 1 :]))
        for piece in pieces[: small + 1]:
            behind.sendall(piece)
            time.sleep(0.001)
        sent.result()
        (answering, *_), _, _ = select.select([behind, ahead], [], [], 60)
        assert struct.pack(">Q", 7) in answering.recv(1024)


@pytest.mark.quiet
def test_replies_that_a_follower_takes_slowly_do_not_pile_up(make_cluster):
    cluster = make_cluster("--memory", BOUND, validators=1, followers=1)
    cluster.stop("f0")
    node = Connection(cluster)
    node.call("Submit", transactions=documents(6, value_at(1)))
    taken = 0
    with (
        open_strand(cluster, "f0", 1, VOTES) as votes,
        open_strand(cluster, "f0", 1, CALLS) as calls,
    ):
        for number in range(6):
            votes.sendall(frame(PIECE, varint(number) + b"\0"))  # As every member answers.
            header = struct.pack(">BQII", REQUEST, number + 1, 600_000, len(RECORDS_OF_VERSION_1))
            calls.sendall(frame(PIECE, varint(number) + b"\0" + header + RECORDS_OF_VERSION_1))
            # Longer than a read waits for the links.
            until = time.monotonic() + 5.5
            while time.monotonic() < until:
                taken += len(calls.recv(1 << 14))
                time.sleep(0.03)
        node.check_peak()
    assert taken > MIB
    cluster.start("f0")
    assert cluster.converge()["version"] == 1
