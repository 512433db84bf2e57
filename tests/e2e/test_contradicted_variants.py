"""The runbook for `contradicted` ends in a ledger that commits."""

import time

import pytest
from harness import block_lines, open_account, tallyfold
from revival import STUBS, empty, open_one, start


def commits(cluster, seconds):
    lines = block_lines([[open_account("last", 1)]])
    return (
        cluster.run("submit", "-", "--timeout", f"{seconds}s", input=lines, code=None).returncode
        == 0
    )


def begin_again(cluster, fresh):
    empty(cluster, *fresh)
    for name in fresh:
        cluster.remove_pin(name)
        if name[0] == "v":
            folder = cluster.directory / name
            places = "--dir", folder / "unused", "--data-dir", folder / "data"
            tallyfold("init", *places, "--name", name, "--new-ledger")
    start(cluster, *fresh, *STUBS)
    for number in range(10):
        open_one(cluster, f"r{number}", "--node", fresh[0])


def contradict(make_cluster, *odd, followers=0):
    """The odd ones keep a trial of 20 versions, and the rest have a ledger of 10."""
    cluster = make_cluster("--allow-faults", followers=followers)
    cluster.submit([[open_account(f"t{n}", 1)] for n in range(20)], "--as-blocks")
    cluster.converge()
    fresh = [name for name in cluster.nodes() if name not in odd]
    cluster.down()
    begin_again(cluster, fresh)
    for name in fresh:
        cluster.stop(name)
    start(cluster, *odd)
    time.sleep(1)
    start(cluster, *fresh[:2])
    time.sleep(2)
    start(cluster, *fresh[2:])
    cluster.wait_for_state(odd[0], "halted")
    time.sleep(3)
    assert cluster.nodes()["v0"]["reason"] == "at version 10 of 20"
    return cluster


@pytest.mark.quiet
@pytest.mark.parametrize("discards_slowly", [False, True])
def test_the_ledger_goes_on_after_a_resync(make_cluster, discards_slowly):
    cluster = contradict(make_cluster, "v3")
    if discards_slowly:
        cluster.fault("v3", "slow delay=5s op=write path=.sealed times=1")
    cluster.run("resync", "--node", "v3", "--last-copy", "--yes")
    assert commits(cluster, 15 + (5 if discards_slowly else 0))
    cluster.wait_for_state("v3", "serving")
    assert cluster.balance("last", "--node", "v3") == 1


def test_it_goes_on_after_the_dead_run_has_halted_its_own_validators(make_cluster):
    cluster, fresh = make_cluster(), ("v0", "v1", "v2")
    cluster.submit([[open_account(f"t{n}", 1)] for n in range(10)], "--as-blocks")
    cluster.converge()
    cluster.submit([[open_account("ahead", 1)]], "--node", "v3")
    cluster.pause("v3")
    cluster.kill(*fresh, *STUBS)
    begin_again(cluster, fresh)
    # The next term needs v3, which brings the trial's certificate.
    cluster.kill(*STUBS)
    cluster.stop("v2")
    cluster.resume("v3")
    start(cluster, *STUBS)
    cluster.wait_for_state("v0", "halted")

    cluster.down()
    empty(cluster, "v3")
    cluster.remove_pin("v3")
    for name in fresh:
        if (cluster.directory / name / "data/halted").exists():
            cluster.run("halt", "clear", "--node", name, "--yes")
    cluster.up()
    assert open_one(cluster, "last") == 11
