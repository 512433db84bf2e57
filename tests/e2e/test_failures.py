"""Real processes that die, pause, lose their peers or go wrong, under load."""

import json
import random
import time

import harness
import pytest
from harness import finish_load, open_account, spawn, tallyfold, transfer, wait_for

ACCOUNTS = 50
MEMBERS = ["v0", "v1", "v2", "v3", "f0", "stub0", "stub1"]


@pytest.fixture
def busy(make_cluster, cleanup):
    """A cluster under load. Afterwards nothing may be lost, doubled, forked or damaged."""
    cluster = make_cluster("--allow-faults", "--accounts", ACCOUNTS, followers=1)
    load = cleanup.enter_context(cluster.start_load("--rate", 2000, "--clients", 8))
    cleanup.callback(load.kill)
    await_commits(cluster)

    def settle():
        assert finish_load(load)["failed"] == 0
        version = cluster.converge()["version"]
        names = (f"n{number:010}" for number in range(ACCOUNTS))
        assert (
            sum(cluster.balance(name, "--version", version) for name in names) == ACCOUNTS * 10**12
        )
        cluster.down()
        for node in cluster.nodes().values():
            tallyfold("verify", "--data", node["data_dir"])

    cluster.settle = settle
    return cluster


def newest_version(cluster):
    return max(node["version"] or 0 for node in cluster.nodes().values())


def await_commits(cluster):
    target = newest_version(cluster) + 20
    wait_for(lambda: newest_version(cluster) >= target, "more commits")


@pytest.mark.parametrize("seed", range(3))
def test_random_kills_lose_and_double_nothing(busy, seed):
    chance = random.Random(seed)
    for count in (1, 2, len(MEMBERS), 1, 3, 1, len(MEMBERS), 2):
        victims = chance.sample(MEMBERS, count)
        busy.kill(*victims)
        time.sleep(chance.random() / 2)
        for name in victims:
            busy.start(name)
        if chance.random() < 0.6:
            await_commits(busy)
    await_commits(busy)
    busy.settle()


def test_each_line_is_one_version_whatever_dies(cluster, tmp_path, cleanup):
    # The lines are alike, so neither a repeat nor a gap can hide behind their contents.
    lines = 600
    file = tmp_path / "blocks.jsonl"
    opening = [open_account("a", lines), open_account("b", 0)]
    file.write_text(harness.block_lines([opening] + [[transfer("a", "b", 1)]] * lines))
    options = ("--as-blocks", "--timeout", f"{harness.PATIENCE_SECONDS}s")
    submit = cleanup.enter_context(spawn("submit", "--cluster", cluster.directory, *options, file))
    cleanup.callback(submit.kill)
    versions = []
    for victims in (["v0"], ["stub0"], ["v1", "stub1"], MEMBERS, ["v0", "v2"], MEMBERS):
        versions += [json.loads(submit.stdout.readline())["version"] for _ in range(50)]
        cluster.kill(*victims)
        cluster.up()
    versions += [json.loads(line)["version"] for line in submit.stdout]
    assert submit.wait() == 0, submit.stderr.read()
    assert versions == [1, *range(1, lines + 2)]
    assert cluster.get("account", "b") == {"version": lines + 1, "found": True, "balance": lines}


def test_everything_loses_power_at_once(busy):
    for _ in range(2):
        for name in busy.nodes():
            busy.fault(name, "power-cut")
        busy.kill(*MEMBERS)
        busy.up()
        await_commits(busy)
    busy.settle()


@pytest.mark.parametrize("fault", ["kill", "pause", "partition"])
def test_the_standby_stub_takes_over(busy, fault):
    stub = busy.ordering_stub()
    strike, undo = {
        "kill": (busy.kill, busy.start),
        "pause": (busy.pause, busy.resume),
        "partition": (lambda name: busy.fault(name, "partition"), lambda n: busy.fault(n, "heal")),
    }[fault]
    strike(stub)
    await_commits(busy)
    undo(stub)
    await_commits(busy)
    busy.settle()


@pytest.mark.parametrize("direction", ["both", "in", "out"])
def test_a_node_that_is_cut_off_gives_no_fresh_read(busy, direction):
    busy.fault("v1", f"partition direction={direction}")
    await_commits(busy)
    fresh = ("get", "account", "a", "--node", "v1", "--timeout", "1s")
    assert busy.run(*fresh, code=None).returncode in (harness.UNAVAILABLE, harness.NOT_READY)
    busy.fault("v1", "heal")
    busy.settle()


def test_without_a_quorum_nothing_is_acknowledged(cluster):
    cluster.submit([[open_account("a", 5), open_account("b", 0)]])
    cluster.converge()
    for name in ("v2", "v3"):
        cluster.fault(name, "partition")
    payment = [[transfer("a", "b", 1)]]
    lines = harness.block_lines(payment)
    result = cluster.run("submit", "-", "--timeout", "2s", input=lines, code=harness.UNAVAILABLE)
    assert result.stdout == "" and newest_version(cluster) == 1
    for name in ("v2", "v3"):
        cluster.fault(name, "heal")
    assert cluster.submit(payment)[0]["outcome"] == "ok"
    assert cluster.balance("b") == 1


def test_a_node_rides_out_a_full_disk_and_failed_writes(busy):
    pid = busy.pid("v1")
    for command in ("fail op=sync store=state_03", "fail op=write store=events error=full"):
        busy.fault("v1", command)
        await_commits(busy)
        busy.wait_for_state("v1", "serving")
    busy.fault("v1", "fail error=full times=forever")
    busy.wait_for_state("v1", "disk_full")
    await_commits(busy)
    busy.fault("v1", "clear")
    busy.wait_for_state("v1", "serving")
    assert busy.pid("v1") == pid
    busy.fault("v1", "explode", code=harness.INVALID)
    busy.fault("v1", "partition peers=nobody", code=harness.NOT_FOUND)
    busy.settle()


@pytest.mark.parametrize("remedy", [("halt", "clear"), ("resync",)], ids=["clear", "resync"])
@pytest.mark.parametrize("running", [True, False], ids=["running", "stopped"])
def test_a_node_that_executes_wrongly_halts_until_its_operator_acts(busy, remedy, running):
    def halt():
        return json.loads(busy.run("halt", "show", "--node", "v2", "--json").stdout)

    assert halt()["halted"] is False
    busy.fault("v2", "execute-wrongly")
    busy.wait_for_state("v2", "halted")
    busy.run("get", "account", "a", "--node", "v2", "--version", 0, code=harness.HALTED)
    evidence = halt()
    assert evidence["own"]["state_root"] != evidence["others"]["state_root"]
    assert "v2" not in evidence["signers"]

    busy.stop("v2")
    assert halt() == evidence
    if running:
        busy.start("v2")
        busy.wait_for_state("v2", "halted")
    refused = busy.run(*remedy, "--node", "v2", code=harness.CANCELLED)
    assert "deletes" in refused.stderr and halt() == evidence
    busy.run(*remedy, "--node", "v2", "--yes")
    busy.start("v2")
    busy.wait_for_state("v2", "serving")
    busy.settle()
