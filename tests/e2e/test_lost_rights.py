"""Whoever loses a right is refused at once, is told so, and gets in nobody's way."""

import json
import shutil
import time

import harness
import pytest
import tomllib
from harness import block_lines, open_account, tallyfold, transfer, wait_for
from test_access import Code, edit, refusal
from test_cards import await_card
from test_members import members, status, submit
from test_readers import Connection
from test_reload import reload


def replace_key_of_v0(cluster, tmp_path):
    keys, change = tmp_path / "keys", tmp_path / "change.toml"
    tallyfold("keygen", "--dir", keys, "--name", "v0")
    members(cluster, "v1", "propose", "--remove", "v0", "--add", keys / "member.toml", change)
    members(cluster, "v0", "sign", "--keys", keys, "--yes", change)
    for name in ("v1", "v2", "v3"):
        members(cluster, name, "sign", "--yes", change)
    submit(cluster, "v1", change)
    return keys


def test_a_restart_with_no_stub_readmits_no_removed_validator(make_cluster):
    cluster = make_cluster(validators=5)
    cluster.manage("remove", "v4")
    as_leaver = ("status", "--node", "v0", "--identity", cluster.directory / "v4")
    wait_for(lambda: "v4 is no longer admitted" in cluster.log("v0"), "v0 to shut it out")
    for name in ("stub0", "stub1", "v0"):
        cluster.stop(name)
    before = len(cluster.log("v0"))
    cluster.start("v0")
    wait_for(lambda: status(cluster, "v0").get("state") == "serving", "v0 to serve")
    # A start gives the acknowledgement 3 s to come, and a slow one links to leavers for 3 s more.
    for _ in range(8):
        cluster.run(*as_leaver, code=harness.DENIED)
        time.sleep(1)

    def is_shut_out():
        log = cluster.log("v0")[before:]
        return log.count("v4 is admitted") == log.count("v4 is no longer admitted")

    wait_for(is_shut_out, "v0 to end any link")


def test_a_thief_who_moves_a_leaked_key_does_not_block_its_replacement(
    make_cluster, tmp_path, base_port, cleanup
):
    cluster = make_cluster()
    stolen = cluster.directory / "thief/v0"
    cluster.stop("v0")
    shutil.copytree(cluster.directory / "v0", stolen, ignore=shutil.ignore_patterns("*.pin*"))
    shutil.copytree(cluster.directory / "client", stolen.parent / "client")
    for name in ("genesis.toml", "followers.toml"):
        shutil.copy(cluster.directory / name, stolen.parent)
    config = stolen / "node.toml"
    tallyfold("move", "--config", config, "--address", f"127.0.0.1:{base_port}")
    tallyfold("renew", "--config", config)
    thief = harness.spawn("node", config)
    cleanup.callback(thief.communicate)
    cleanup.callback(thief.kill)
    await_card(cluster, "thief/v0", "v1", "v2", "v3")

    keys = replace_key_of_v0(cluster, tmp_path)
    members(cluster, "v0", "rekey", "--keys", keys)
    thief.kill()  # It has the monitor's port.
    thief.wait()
    cluster.start("v0")
    cluster.converge()
    assert status(cluster, "v0")["role"] == "validator"


def test_a_validator_with_new_keys_introduces_a_new_follower(make_cluster):
    cluster = make_cluster(followers=1)
    cluster.stop("f0")
    followers = cluster.directory / "followers.toml"
    entry = followers.read_text().replace("cards = true\n", "")
    followers.write_text("")
    reload(cluster, "v0", "v1", "v2", "v3", "stub0", "stub1")
    cluster.manage("rotate", "v0")
    cluster.converge()
    followers.write_text(entry)
    reload(cluster, "v0")
    cluster.start("f0")
    assert cluster.converge()["version"] == 1


def test_a_follower_that_the_stubs_no_longer_mark_denies_submissions(bank):
    followers = bank.directory / "followers.toml"
    marked = followers.read_text()
    edit(followers, "may_submit = true\n", "")
    reload(bank, "stub0", "stub1")
    block = [open_account("late", 1)]
    at_follower = ("submit", "-", "--node", "f0", "--as-blocks")
    refused = bank.run(*at_follower, input=block_lines([block]), code=harness.UNSETTLED)
    assert "denied" in refused.stderr and "may_submit" in refused.stderr

    followers.write_text(marked)
    reload(bank, "stub0", "stub1")
    bank.submit([[open_account("later", 1)]], "--node", "f0", "--as-blocks")
    assert (bank.balance("late"), bank.balance("later")) == (None, 1)
    assert not json.loads(bank.run("status", "--node", "f0", "--json").stdout)["stall"]


@pytest.mark.parametrize(
    ("fault", "state"),
    [("execute-wrongly", "halted"), ("fail error=full times=forever", "disk_full")],
)
def test_a_node_that_cannot_reach_a_change_denies_its_leaver(make_cluster, fault, state):
    cluster = make_cluster("--allow-faults", validators=2, followers=1)
    cluster.submit([[open_account("alice", 9), open_account("bob", 0)]])
    cluster.converge()
    cluster.fault("f0", fault)
    cluster.submit([[transfer("alice", "bob", 1)]], "--node", "v0")
    cluster.wait_for_state("f0", state)
    as_leaver = ("status", "--node", "f0", "--identity", cluster.directory / "v1")
    cluster.run(*as_leaver)
    cluster.manage("remove", "v1")
    wait_for(lambda: "v1 no longer validates" in cluster.log("f0"), "f0 to learn of the change")
    cluster.run(*as_leaver, code=harness.DENIED)


def test_a_leaver_that_keeps_its_link_has_no_stores_read_back(make_cluster, tmp_path):
    cluster = make_cluster("--allow-faults", validators=2, followers=1)
    edit(cluster.directory / "f0/node.toml", "read = []", 'read = "anyone"')
    reload(cluster, "f0")
    cluster.fault("f0", "fail error=full times=forever")
    cluster.submit([[open_account("alice", 9)]], "--node", "v0")
    cluster.wait_for_state("f0", "disk_full")
    cluster.manage("remove", "v1")
    wait_for(lambda: "v1 no longer validates" in cluster.log("f0"), "f0 to learn of the change")
    (tmp_path / "client").symlink_to(cluster.directory / "v1")
    shutil.copy(cluster.directory / "genesis.toml", tmp_path)
    (entry,) = tomllib.loads((cluster.directory / "followers.toml").read_text())["follower"]
    leaver = Connection(harness.Cluster(tmp_path), entry=entry)
    denial = refusal(leaver.channel, "Admin/ReadBack", b"\x0a\x02\x46\x00")
    assert denial.code() == Code.PERMISSION_DENIED


def test_a_paused_validator_is_not_taken_for_a_stopped_one(make_cluster, tmp_path):
    cluster = make_cluster()
    keys = replace_key_of_v0(cluster, tmp_path)
    cluster.pause("v0")
    members(cluster, "v0", "rekey", "--keys", keys, "--timeout", "1s", code=harness.LOCKED)
