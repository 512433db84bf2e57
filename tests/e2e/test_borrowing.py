"""A validator whose cache has borrowed all that it can stays within its control group.

It takes minutes, and several GB of a real disk, so it runs only if it is given a size:

    TALLYFOLD_BORROWING_ACCOUNTS=14000000 pytest -s tests/e2e/test_borrowing.py
"""

import contextlib
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from control_group import memory_group
from harness import wait_for
from tallyfold.v1 import ledger_pb2 as pb
from test_access import edit
from test_block_limit import account_name, largest_values, tiny_puts
from test_readers import (
    MIB,
    SMALL_WINDOW,
    Connection,
    has_answered,
    insist,
    is_overloaded,
    value_at,
)

ACCOUNTS = int(os.environ.get("TALLYFOLD_BORROWING_ACCOUNTS", "0"))
BOUND = 1024 * MIB
# Without a loan it stays well under this.
BORROWING_MIB = 820


def memory_mib(pid, field):
    with open(f"/proc/{pid}/status") as status:
        return int(status.read().split(f"{field}:")[1].split()[0]) >> 10


def answered_or_overloaded(calls):
    errors = [call.exception() for call in calls]
    assert None in errors and all(is_overloaded(error) for error in errors if error)


def serve_a_sync(cluster):
    cluster.start("f0")
    version = Connection(cluster).put("before", b"the sync").version
    wait_for(lambda: (cluster.nodes()["f0"].get("version") or 0) >= version, "f0 to catch up")
    cluster.stop("f0")


def commit(cluster, block):
    node = Connection(cluster)
    insist(lambda: node.call("Submit", transactions=block, as_block=True))


def commit_the_most_transfers(cluster):
    rng = random.Random(1)
    names = [account_name(rng.randrange(ACCOUNTS), 64) for _ in range(200_000)]
    pairs = zip(names[::2], names[1::2], strict=True)
    commit(cluster, [{"transfer": {"from": a, "to": b, "amount": 1}} for a, b in pairs])


def answer_large_reads(cluster):
    node, idle = Connection(cluster), Connection(cluster, SMALL_WINDOW)
    calls = [node.start("GetBatch", keys=[{"record": "big"}] * 15) for _ in range(4)]
    calls += [node.start("GetRecord", key="big", prove=True) for _ in range(60)]
    answered_or_overloaded(calls)
    insist(lambda: node.call("GetBatch", keys=[{"record": "big"}] * 15))
    unread = [idle.stream("GetRecord", pb.GetRecordReply, key="big") for _ in range(60)]
    assert all(map(has_answered, unread))
    for call in unread:
        call.cancel()


def take_a_crowd_of_submissions(cluster):
    """None of them is large enough to recall the loan."""
    block = [pb.Transaction(write={"puts": [{"key": "big", "value": value_at(1)}]})]
    nodes = [Connection(cluster) for _ in range(200)]
    with ThreadPoolExecutor(16) as threads:
        answered_or_overloaded(
            list(threads.map(lambda node: node.start("Submit", transactions=block), nodes))
        )


WORK = {
    "large reads": answer_large_reads,
    "a crowd of submissions": take_a_crowd_of_submissions,
    "100,000 transfers": commit_the_most_transfers,
    "64 MiB of values": lambda cluster: commit(cluster, largest_values("v")),
    "1,600,000 puts": lambda cluster: commit(cluster, tiny_puts(1_600_000)),
    "a sync": serve_a_sync,
}


@contextlib.contextmanager
def under_load(cluster, *options):
    load = cluster.start_load("--node", "v0", *options)
    try:
        yield
    finally:
        load.kill()
        load.communicate()


@pytest.mark.quiet
@pytest.mark.skipif(ACCOUNTS == 0, reason="TALLYFOLD_BORROWING_ACCOUNTS is not set")
def test_large_work_meets_a_cache_that_has_borrowed_all_it_can(make_cluster, cleanup):
    state = ("--accounts", ACCOUNTS, "--name-digits", 64, "--retain", 200, "--replay-limit", 100)
    cluster = make_cluster("--memory", BOUND, *state, validators=1, followers=1)
    cluster.stop("f0")
    edit(cluster.directory / "v0/node.toml", "threads = 2", "threads = 16")
    group = cleanup.enter_context(memory_group(BOUND))
    cleanup.callback(cluster.manage, "stop", "v0", code=None)
    Connection(cluster).put("big", value_at(1))

    for name, work in WORK.items():
        # After a recall it would be a minute or two before it borrowed again.
        cluster.stop("v0")
        group.run("cluster", "start", "--dir", cluster.directory, "v0")
        cluster.wait_for_state("v0", "serving")
        pid = cluster.pid("v0")
        with under_load(cluster):
            wait_for(
                lambda pid=pid: memory_mib(pid, "VmRSS") > BORROWING_MIB, "the cache to borrow"
            )
            time.sleep(3)
        with under_load(cluster, "--rate", 4000):
            before = memory_mib(pid, "VmRSS")
            work(cluster)
        assert cluster.pid("v0") == pid
        print(
            f"{name}: {before} MiB before, and {memory_mib(pid, 'VmHWM')} at the peak", flush=True
        )
