"""How many disk reads old history costs, and that they stop when the caller leaves."""

import random
import re
import time

import pytest
from harness import transfer, wait_for
from tallyfold import Client
from tallyfold.v1 import ledger_pb2 as pb
from test_readers import SERVICE, Connection
from test_sealing import seal_all
from test_volumes import add_below

ACCOUNTS = 20_000
VERSIONS = 600
BLOCK = 10


def account(number):
    return f"n{number:010}"


@pytest.fixture(params=["logs", "sealed"])
def node(make_cluster, request):
    """Small blocks of one busy client, on a node that has restarted and so caches none of them."""
    cluster = make_cluster("--accounts", ACCOUNTS, "--allow-faults", validators=1)
    # No sealing may add its own reads to those that a test counts.
    config = cluster.directory / "v0/node.toml"
    cluster.stop("v0")
    add_below(config, "data_dir =", 'seal_interval = "1h"')
    cluster.start("v0")
    cluster.converge()
    writer, dice = Connection(cluster), random.Random(1)
    for first in range(1, VERSIONS * BLOCK, BLOCK):
        block = [
            transfer(*map(account, dice.sample(range(ACCOUNTS), 2)), 1)
            | {"client": "busy", "sequence": sequence}
            for sequence in range(first, first + BLOCK)
        ]
        writer.call("Submit", transactions=block)
    cluster.stop("v0")
    if request.param == "sealed":
        seal_all(cluster, "v0")
    config.write_text(re.sub("scrub_per_second = .*", "scrub_per_second = 0", config.read_text()))
    cluster.start("v0")
    cluster.converge()
    return Connection(cluster)


# Sealed files give these statements in too few reads for a slow disk to hold them up.
from_logs = pytest.mark.parametrize("node", ["logs"], indirect=True)


def disk_reads(node):
    return node.call("GetStatus").counters["disk_reads"]


def reads_of(node, work):
    before = disk_reads(node)
    work()
    return disk_reads(node) - before


def test_old_history_is_cheap_and_its_reads_stop_with_their_caller(node):
    def find_receipts():
        for version in range(10, VERSIONS, 20):
            reply = node.call("GetReceipt", client="busy", sequence=version * BLOCK)
            assert (reply.receipt.version, reply.receipt.index) == (version, BLOCK - 1)

    def follow():
        with Client(node.cluster.directory) as client:
            assert len(list(client.blocks(0, VERSIONS))) == VERSIONS + 1

    assert reads_of(node, find_receipts) < 100 * (VERSIONS // 20)
    assert reads_of(node, follow) < 2 * VERSIONS

    def old_proofs(count):
        keys = [{"account": account(number)} for number in range(count)]
        return node.start("GetBatch", keys=keys, prove=True, version=1)

    tenth = reads_of(node, lambda: old_proofs(1000).result())
    # The disk is slow until the caller has left, so the read cannot get far before that.
    node.cluster.fault("v0", "slow delay=20ms op=read")
    before = disk_reads(node)
    call = old_proofs(10_000)
    wait_for(lambda: disk_reads(node) > before, "the read to begin")
    call.cancel()
    node.cluster.fault("v0", "clear")
    wait_for(lambda: reads_of(node, lambda: time.sleep(0.5)) == 0, "the reads to stop")
    assert disk_reads(node) - before < 3 * tenth


def test_the_old_values_of_a_batch_share_the_reads_that_check_them(node):
    def old_values(count):
        keys = [{"account": account(number)} for number in range(count)]
        return node.call("GetBatch", keys=keys, version=VERSIONS // 2).entries

    assert old_values(1000)[:32] == old_values(32)[:32]
    assert reads_of(node, lambda: old_values(2000)) < 8 * reads_of(node, lambda: old_values(100))


@from_logs
@pytest.mark.alone
def test_a_statement_from_a_slow_disk_ends_its_page_before_the_callers_deadline(node):
    request = pb.GetStatementRequest(key={"client": "busy"}, limit=10_000).SerializeToString()
    send = node.channel.unary_unary(SERVICE + "GetStatement")
    # The reads of a hundred changes would take longer than the call has.
    node.cluster.fault("v0", "slow delay=30ms op=read")
    page = pb.GetStatementReply.FromString(send(request, timeout=10))
    versions = [change.version for change in page.changes]
    assert versions and versions == list(range(VERSIONS, page.next_version, -1))
    assert page.first_version == page.next_version + 1

    # Under 2 s nothing but the deadline can end a page.
    node.cluster.fault("v0", "clear")
    node.cluster.fault("v0", "slow delay=3ms op=read")
    began = time.monotonic()
    page = pb.GetStatementReply.FromString(send(request, timeout=1.9))
    # Nor may it end before it has had its share of the time. A slow machine only adds to that.
    assert time.monotonic() - began > 1.9 / 4
    versions = [change.version for change in page.changes]
    assert page.HasField("next_version")
    assert versions and versions == list(range(VERSIONS, page.next_version, -1))

    node.cluster.fault("v0", "clear")
    rest = node.call("GetStatement", key={"client": "busy"}, version=page.next_version, limit=128)
    assert [change.version for change in rest.changes] == [
        page.next_version - n for n in range(128)
    ]


@from_logs
def test_a_crowd_of_statements_is_refused_before_its_reads_and_not_after(node):
    def ask():
        return node.start("GetStatement", key={"client": "busy"}, limit=40)

    ask().result()
    one_page = reads_of(node, lambda: ask().result())
    # Far more is then asked than the node can begin in the 5 s that a read waits for its turn.
    node.cluster.fault("v0", "slow delay=5ms op=read")
    before, pages = disk_reads(node), []
    for call in [ask() for _ in range(200)]:
        if refusal := call.exception():
            assert refusal.details().startswith("overloaded: ")
        else:
            pages.append(len(call.result().changes) / 40)
    assert 0 < len(pages) < 200
    assert disk_reads(node) - before < 1.5 * sum(pages) * one_page


@from_logs
def test_long_statements_make_way_for_a_proof(node):
    # Each would keep its turn for longer than the proof waits, and there are four turns.
    node.cluster.fault("v0", "slow delay=5ms op=read")
    before = disk_reads(node)
    calls = [node.start("GetStatement", key={"client": "busy"}, limit=128) for _ in range(6)]
    wait_for(lambda: disk_reads(node) > before + 50, "the statements to begin")
    node.call("GetBatch", keys=[{"account": account(1)}], prove=True)
    node.cluster.fault("v0", "clear")
    for page in (call.result() for call in calls):
        versions = [change.version for change in page.changes]
        assert versions and versions == list(range(VERSIONS, page.next_version, -1))
