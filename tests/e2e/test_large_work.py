"""Legal work that takes far more memory than its request or its reply, against a small node."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import PATIENCE_SECONDS, transfer
from tallyfold.v1 import ledger_pb2 as pb
from test_readers import (
    BOUND,
    MIB,
    SANITIZED,
    SERVICE,
    SMALL_WINDOW,
    Connection,
    has_answered,
    insist,
    is_overloaded,
    value_at,
)


def documents(count, value):
    return [{"write": {"puts": [{"key": f"doc{n}", "value": value}]}} for n in range(count)]


def restart(cluster):
    """The peak starts again."""
    cluster.stop("v0")
    cluster.start("v0")
    cluster.converge()
    return Connection(cluster)


def ask_at_once(node, callers, method, **fields):
    """Gives the replies, of which there is one at least. The other calls were overloaded."""
    request = getattr(pb, f"{method}Request")(**fields).SerializeToString()
    send = node.channel.unary_unary(SERVICE + method)
    calls = [send.future(request, timeout=PATIENCE_SECONDS) for _ in range(callers)]
    assert all(is_overloaded(error) for call in calls if (error := call.exception()))
    replies = [call.result() for call in calls if not call.exception()]
    assert replies
    return map(getattr(pb, f"{method}Reply").FromString, replies)


@pytest.fixture
def warm(make_cluster):
    """A node whose cache ordinary payments have filled."""
    cluster = make_cluster("--memory", BOUND, "--accounts", 2_000_000, validators=1)
    Connection(cluster).put("big", value_at(1))
    node = restart(cluster)
    cluster.run("load", "--seconds", 5, "--skew", "uniform", "--quiet")
    return node


@pytest.mark.quiet
def test_a_crowd_of_small_batches_stays_within_the_bound(warm):
    keys = [{"account": f"n{n:010}"} for n in random.Random(1).sample(range(2_000_000), 4_000)]
    for _ in range(5):
        for reply in ask_at_once(warm, 250, "GetBatch", keys=keys):
            assert len(reply.entries) == 4_000
    warm.check_peak()


@pytest.mark.quiet
def test_the_cache_gives_way_to_the_largest_replies(warm):
    for reply in ask_at_once(warm, 8, "GetBatch", keys=[{"record": "big"}] * 15):
        assert reply.entries[14].value == value_at(1)
    warm.check_peak()


@pytest.mark.quiet
def test_small_answers_from_a_large_version_stay_within_the_bound(make_cluster):
    cluster = make_cluster("--memory", BOUND, "--accounts", 2, validators=1)
    payment = transfer("n0000000000", "n0000000001", 1) | {"client": "bank", "sequence": 1}
    block = [payment, *documents(100, value_at(1)[: MIB // 4])]
    Connection(cluster).call("Submit", transactions=block)
    node = restart(cluster)
    for _ in range(3):
        with ThreadPoolExecutor() as threads:
            asked = {"client": "bank", "sequence": 1}
            receipts = threads.submit(ask_at_once, node, 8, "GetReceipt", **asked)
            leaves = threads.submit(ask_at_once, node, 8, "GetLeaves", version=1, count=101)
            assert {reply.receipt.version for reply in receipts.result()} == {1}
            assert all(reply.leaves for reply in leaves.result())
    # Two such reads at once would pass this.
    assert SANITIZED or node.call("GetStatus").process.peak_resident_bytes < BOUND * 0.6


@pytest.mark.quiet
def test_proofs_at_an_earlier_version_stay_within_the_bound(make_cluster):
    node = Connection(make_cluster("--memory", BOUND, "--accounts", 1_000, validators=1))
    for value in (b"a" * 1_000, b"b" * 1_000):
        for first in range(0, 40_000, 1_000):
            puts = [{"key": f"doc{n}", "value": value} for n in range(first, first + 1_000)]
            node.call("Submit", transactions=[{"write": {"puts": puts}}])
    keys = [{"account": f"n{n:010}"} for n in range(32)]
    for reply in ask_at_once(node, 16, "GetBatch", keys=keys, prove=True, version=40):
        assert all(entry.found and entry.proof for entry in reply.entries)
    node.check_peak()


@pytest.mark.quiet
def test_a_dear_block_does_not_wait_long_for_a_reader_that_takes_nothing(make_cluster):
    node = Connection(make_cluster("--memory", BOUND, validators=1))
    node.put("big", value_at(1))
    idle = Connection(node.cluster, SMALL_WINDOW)
    unread = idle.stream("GetBatch", pb.GetBatchReply, keys=[{"record": "big"}] * 15)
    assert has_answered(unread)
    # Such a reply is overdue only after 33 s.
    start = time.monotonic()
    insist(lambda: node.call("Submit", transactions=documents(6, value_at(2))))
    assert SANITIZED or time.monotonic() - start < 25
    node.check_peak()
