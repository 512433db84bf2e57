"""The checker's rules hold with names of 64 digits, and beside members that are merely slow."""

import time

import pytest
from harness import wait_for
from test_chaos import SHAPE, check, finish, record, start  # noqa: F401


@pytest.mark.quiet
def test_the_promises_hold_with_long_names_beside_slow_members(make_cluster, record, cleanup):  # noqa: F811
    cluster = make_cluster(*SHAPE, "--name-digits", 64, followers=1)
    run = start("observe", cluster, record)
    cleanup.callback(run.kill)
    wait_for(lambda: (cluster.nodes()["v0"]["version"] or 0) > 10, "some commits")
    # Each runs for a tenth of the time, and is never silent for long enough to count as gone.
    for name in ("v1", "f0", "stub0"):
        for _ in range(8):
            cluster.pause(name)
            time.sleep(0.27)
            cluster.resume(name)
            time.sleep(0.03)
    finish(run)
    cluster.run("chaos", "collect", "--record", record)
    made = check(record)["checks"]
    assert not [name for name in ("one-root", "reads", "proofs", "fresh") if made[name] == 0]
