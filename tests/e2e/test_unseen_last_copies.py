"""A validator's removal is refused for last copies that its peers do not hear of."""

import pytest
from harness import DENIED, PRUNED, UNAVAILABLE, open_account, wait_for
from revival import open_one, restore, start
from test_cold_tier import ColdNode
from test_history import edit, lose_landmarks
from test_members import members
from test_mending import segments
from test_read_back import spoil_in_place
from test_sync import open_accounts, pay_bob


def stop_and_drop_window(cluster, name):
    cluster.stop(name)
    edit(cluster.directory / name / "node.toml", r"^retain_versions", "# retain_versions")


def pass_the_windows(cluster):
    def has_pruned(name):
        read = "get", "account", "early", "--version", 20, "--node", name
        return cluster.run(*read, code=None).returncode == PRUNED

    cluster.submit([[open_account(f"a{n}", 1)] for n in range(100)], "--as-blocks", "--node", "v1")
    wait_for(lambda: all(map(has_pruned, ("v1", "v2", "v3"))), "the others to prune")


def test_no_change_is_submitted_while_nobody_who_stays_answers(make_cluster, tmp_path):
    cluster, change = make_cluster(validators=2), tmp_path / "change.toml"
    open_one(cluster, "early")
    cluster.stop("v1")
    members(cluster, "v0", "propose", "--remove", "v0", change)
    assert "last copy" in members(cluster, "v0", "submit", change, code=UNAVAILABLE).stderr


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_follower_with_the_last_copy_stays(make_cluster, is_stopped):
    cluster = make_cluster("--retain", 5, followers=1)
    open_one(cluster, "early")
    stop_and_drop_window(cluster, "f0")
    cluster.start("f0")
    cluster.converge()
    pass_the_windows(cluster)
    if is_stopped:
        cluster.stop("f0")
    assert "last copy" in cluster.manage("remove", "f0", code=DENIED).stderr
    cluster.manage("remove", "f0", "--last-copy")


def test_a_node_says_that_an_absent_volume_may_hold_more(make_cluster, tmp_path):
    node = ColdNode(make_cluster("--accounts", 100, validators=1), tmp_path / "cold")
    assert node.connection.call("GetStatus").gauges["history_withheld"] == 0
    node.cold.rename(tmp_path / "away")
    node.restart()
    assert node.connection.call("GetStatus").gauges["history_withheld"] == 1


def test_what_a_leaver_has_set_aside_counts(make_cluster, tmp_path):
    cluster, backups = make_cluster("--retain", 5), tmp_path / "backups"
    open_one(cluster, "early")
    cluster.converge()
    stop_and_drop_window(cluster, "v0")
    pass_the_windows(cluster)
    lose_landmarks(cluster, "v1", "v2", "v3")
    cluster.run("backup", "create", "--to", backups)
    restore(cluster, backups, "v0", "--last-copy")
    stop_and_drop_window(cluster, "v1")
    start(cluster, "v0", "v1")
    cluster.converge()

    proposal = "--remove", "v0", tmp_path / "change.toml"
    refusal = members(cluster, "v1", "propose", *proposal, code=DENIED)
    assert "last copy of version 1" in refusal.stderr


def test_the_only_member_left_with_a_copy_reads_it_back(make_cluster, tmp_path):
    cluster = make_cluster("--allow-faults", "--segment-size", "64KiB", validators=2)
    config, change = cluster.directory / "v1/node.toml", tmp_path / "change.toml"
    cluster.stop("v1")
    edit(config, r"^scrub_per_second.*", 'scrub_per_second = "0"')
    edit(config, r"^(data_dir.*)", r'\1\nseal_interval = "1h"')
    cluster.start("v1")
    open_accounts(cluster)
    pay_bob(cluster, 80)
    cluster.converge()
    members(cluster, "v0", "propose", "--remove", "v0", change)
    for name in ("v0", "v1"):
        members(cluster, name, "sign", "--yes", change)

    spoil_in_place(segments(cluster, "v1", "transactions")[0])
    assert "last copy" in members(cluster, "v0", "submit", change, code=DENIED).stderr


@pytest.mark.parametrize("fault", ["fail error=full times=forever", "partition peers=all"])
def test_a_keeper_that_is_stuck_vouches_for_no_later_version(make_cluster, tmp_path, fault):
    cluster = make_cluster("--retain", 5, "--allow-faults", followers=1)
    for name in ("v0", "f0"):
        stop_and_drop_window(cluster, name)
        cluster.start(name)
    open_one(cluster, "early")
    cluster.converge()
    cluster.fault("f0", fault)
    pass_the_windows(cluster)
    members(cluster, "v1", "propose", "--remove", "v0", tmp_path / "change.toml", code=DENIED)
