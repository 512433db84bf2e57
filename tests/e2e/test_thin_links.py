"""Clients that take a large version or reply slowly, beside other work that needs the memory."""

import grpc
import pytest
from harness import transfer
from tallyfold.v1 import ledger_pb2 as pb
from test_large_work import documents
from test_readers import (
    BOUND,
    SMALL_WINDOW,
    Connection,
    has_answered,
    insist,
    transactions_in,
    value_at,
)


def payment(sequence):
    return transfer("n0000000000", "n0000000001", 1) | {"client": "bank", "sequence": sequence}


def unread_reply(node, values):
    """It is overdue only after 3 s, and 2 s more for each value."""
    node.put("big", value_at(1))
    idle = Connection(node.cluster, SMALL_WINDOW)
    unread = idle.stream("GetBatch", pb.GetBatchReply, keys=[{"record": "big"}] * values)
    assert has_answered(unread)
    return unread


def values_in(reply):
    try:
        return [entry.value for entry in next(reply).entries]
    except grpc.RpcError as error:
        return error.code()


@pytest.mark.quiet
def test_a_subscriber_in_a_large_version_gives_way_and_goes_on(make_cluster, tmp_path):
    cluster = make_cluster("--memory", BOUND, "--accounts", 2, validators=1)
    node = Connection(cluster)
    block = [payment(1), *documents(6, value_at(1))]
    node.call("Submit", transactions=block)
    expected = list(node.subscribe(from_version=1, to_version=1))
    slow = Connection(cluster, SMALL_WINDOW).subscribe(from_version=1, to_version=1)

    def take(count):
        return [next(slow) for _ in range(count)]

    parts = take(2)
    assert node.call("Submit", transactions=[payment(1)]).receipts[0].version == 1
    parts += take(15)
    assert insist(lambda: node.call("GetReceipt", client="bank", sequence=1)).receipt.version == 1
    parts += take(15)
    backup = tmp_path / "backup"
    cluster.run("backup", "create", "--to", backup, "--since", 0)
    parts += slow
    assert len(list(transactions_in(parts))) == len(block)
    assert parts == expected
    node.check_peak()


@pytest.mark.quiet
def test_small_answers_do_not_wait_behind_a_large_reply(make_cluster):
    node = Connection(make_cluster("--memory", BOUND, "--accounts", 2, validators=1))
    node.call("Submit", transactions=[payment(n + 1) for n in range(1_000)])
    unread = unread_reply(node, 15)
    assert node.call("GetReceipt", client="bank", sequence=5).receipt.index == 4
    assert node.call("GetTransaction", version=1, index=5, prove=True).leaf
    assert len(node.call("GetLeaves", version=1, first_index=5, count=1).leaves) == 1
    assert values_in(unread) == [value_at(1)] * 15


@pytest.mark.quiet
def test_a_large_reply_outlasts_a_dear_block_that_fits_beside_it(make_cluster):
    node = Connection(make_cluster("--memory", BOUND, validators=1))
    unread = unread_reply(node, 15)
    node.call("Submit", transactions=documents(4, value_at(2)))
    assert values_in(unread) == [value_at(1)] * 15
    node.check_peak()


@pytest.mark.quiet
def test_a_large_reply_outlasts_a_block_near_the_limit(make_cluster):
    node = Connection(make_cluster("--memory", BOUND, validators=1))
    unread = unread_reply(node, 15)
    insist(lambda: node.call("Submit", transactions=documents(6, value_at(2))))
    assert values_in(unread) == [value_at(1)] * 15
    node.check_peak()
