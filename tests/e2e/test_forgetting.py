"""Validators that lose their disks, one after another or too many at once."""

import json
import shutil

import harness
import pytest
from harness import open_account, tallyfold, transfer, wait_for

VALIDATORS = ("v0", "v1", "v2", "v3")
STUBS = ("stub0", "stub1")


def data_of(cluster, name):
    return cluster.directory / name / "data"


def empty(cluster, name):
    shutil.rmtree(data_of(cluster, name))
    data_of(cluster, name).mkdir()


def status_of(cluster, name):
    return json.loads(cluster.run("status", "--node", name, "--json").stdout)


def wait_for_reason(cluster, name, reason):
    wait_for(lambda: reason in cluster.nodes()[name]["reason"], f"{name} to say: {reason}")


@pytest.mark.parametrize("loss", ["empty disk", "old image"])
def test_disks_lost_in_turn_keep_a_version_that_only_a_follower_committed(cluster, tmp_path, loss):
    cluster.submit([[open_account(name, 100) for name in ("alice", "bob", "carol")]])
    cluster.converge()
    cluster.down()
    for name in VALIDATORS:
        shutil.copytree(data_of(cluster, name), tmp_path / name)
    cluster.up()

    # All four vote for version 2, but none can write its marker.
    for name in VALIDATORS:
        cluster.fault(name, "hold path=/data/marker op=write")
    (tmp_path / "payment").write_text(harness.block_lines([[transfer("alice", "bob", 100)]]))
    target = ("--cluster", cluster.directory, "--node", "v0")
    patience = ("--timeout", f"{harness.PATIENCE_SECONDS}s")
    with harness.spawn("submit", tmp_path / "payment", *target, *patience) as payer:
        try:
            wait_for(lambda: cluster.nodes()["f0"]["version"] == 2, "the follower to commit")
        finally:
            payer.kill()
    root = cluster.nodes()["f0"]["state_root"]
    cluster.kill(*STUBS, *VALIDATORS, "f0")
    for name in VALIDATORS:
        cluster.start(name)

    for name in VALIDATORS:
        for other in VALIDATORS:
            cluster.wait_for_state(other, "serving")
        assert cluster.nodes()[name]["version"] == 1
        cluster.kill(name)
        empty(cluster, name)
        if loss == "old image":
            shutil.copytree(tmp_path / name, data_of(cluster, name), dirs_exist_ok=True)
        cluster.start(name)
    cluster.wait_for_state("v3", "serving")

    for name in STUBS:
        cluster.start(name)
    [receipt] = cluster.submit([[transfer("alice", "carol", 100)]])
    assert receipt["outcome"] == "short"
    assert cluster.get("account", "bob", "--prove", "--version", 2)["state_root"] == root
    cluster.start("f0")
    cluster.converge()


def test_empty_disks_wait_for_permits_and_go_on_from_a_restored_one(make_cluster, tmp_path):
    cluster = make_cluster()
    cluster.submit([[open_account("alice", 100)]])
    cluster.run("backup", "create", "--to", tmp_path / "backups")
    cluster.down()
    for name in VALIDATORS:
        empty(cluster, name)
    cluster.manage("permit", code=harness.NOT_FOUND)
    config = cluster.directory / "v0/node.toml"
    tallyfold("restore", "--from", tmp_path / "backups", "--config", config)

    for name in ("v1", "v2", "v3", *STUBS):
        cluster.start(name)
    wait_for_reason(cluster, "v1", "3 of the 3 validators heard have blank disks")
    wait_for(lambda: "blank disks" in cluster.log("stub0"), "the stub to say why it waits")
    assert int(status_of(cluster, "v1")["gauges"]["blank"]) == 1
    cluster.manage("permit")
    wait_for_reason(cluster, "v1", "its permit needs version 1")

    cluster.start("v0")
    cluster.wait_until_serving()
    assert cluster.balance("alice", "--node", "v1") == 100
    assert cluster.submit([[open_account("bob", 1)]])[0]["version"] == 2
    wait_for(lambda: not list(cluster.directory.glob("*/data/permit")), "the permits to go")


def test_no_permit_gives_up_a_version_that_a_running_member_holds(make_cluster):
    cluster = make_cluster(validators=1, followers=1)
    cluster.submit([[open_account("alice", 100)]])
    cluster.converge()
    cluster.stop("v0")
    empty(cluster, "v0")
    wait_for(lambda: status_of(cluster, "f0").get("stall"), "the follower to see the stall")
    permit = ("permit", "--config", cluster.directory / "v0/node.toml", "--version")
    assert "f0 holds version 1" in tallyfold(*permit, 0, code=harness.DENIED).stderr
    tallyfold(*permit, 1)
    cluster.up()
    assert cluster.balance("alice", "--node", "v0") == 100


def test_an_operators_validator_starts_a_ledger_only_when_told_to(make_cluster):
    cluster = make_cluster(validators=1)
    cluster.stop("v0")
    empty(cluster, "v0")
    cluster.start("v0")
    wait_for_reason(cluster, "v0", "tallyfold permit")
    stub, validator = (cluster.directory / name / "node.toml" for name in ("stub0", "v0"))
    tallyfold("permit", "--config", stub, "--version", 0, code=harness.INVALID)
    tallyfold("permit", "--config", validator, "--version", 0)
    cluster.wait_until_serving()

    again = ("--dir", cluster.directory / "again", "--name", "again", "--new-ledger")
    tallyfold("init", *again, "--data-dir", data_of(cluster, "v0"), code=harness.EXISTS)
