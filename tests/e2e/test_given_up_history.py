"""Versions that were given up are not served, do not return, and stop nobody that went on."""

import json

import pytest
from harness import DENIED, HALTED, open_account, tallyfold, wait_for
from revival import STUBS, empty, open_one, permit, restore, start, wait_for_reason

WENT_ON = ("v0", "v1", "v2")
GIVEN_UP = 70  # More versions than a node keeps in memory.


@pytest.fixture
def backups(tmp_path):
    return tmp_path / "backups"


@pytest.fixture
def stopped(make_cluster, backups):
    """Four validators and a follower, which hold many versions after the backup of version 1."""
    cluster = make_cluster(followers=1)
    open_one(cluster, "kept")
    cluster.run("backup", "create", "--to", backups, "--since", 0)
    cluster.submit([[open_account(f"old{i}", 1)] for i in range(GIVEN_UP)], "--as-blocks")
    cluster.converge()
    cluster.down()
    return cluster


def revive_without_v3_and_f0(cluster, backups):
    empty(cluster, *WENT_ON)
    restore(cluster, backups, "v0")
    cluster.manage("permit", "--without", "v3,f0")
    start(cluster, *WENT_ON, *STUBS)
    assert open_one(cluster, "new") == 2


def expect_to_halt(cluster, name):
    wait_for(lambda: cluster.nodes()[name]["state"] in ("serving", "halted"), f"{name} to settle")
    assert "given up" in cluster.run("get", "--node", name, "account", "new", code=HALTED).stderr


def backed_up_version(cluster, backups):
    return json.loads(cluster.run("backup", "create", "--to", backups, "--json").stdout)["version"]


def restart_each_and_commit(cluster):
    for name in WENT_ON:
        cluster.stop(name)
        cluster.start(name)
        cluster.wait_for_state(name, "serving")
        open_one(cluster, f"after-{name}")


def test_a_returning_follower_is_neither_read_nor_backed_up(stopped, backups):
    revive_without_v3_and_f0(stopped, backups)
    stopped.start("f0")
    expect_to_halt(stopped, "f0")
    assert "to 2" in stopped.run("backup", "create", "--to", backups).stdout


def test_a_follower_that_waits_with_later_versions_is_not_backed_up(stopped, backups):
    empty(stopped, *WENT_ON, "v3")
    restore(stopped, backups, "v0")
    stopped.manage("permit", "--without", "f0")
    start(stopped, *WENT_ON, "v3", *STUBS)
    for name in (*WENT_ON, "v3"):
        stopped.wait_for_state(name, "serving")
    stopped.start("f0")
    wait_for_reason(stopped, "f0", "holds later versions")
    assert backed_up_version(stopped, backups) == 1
    assert open_one(stopped, "new") == 2
    assert backed_up_version(stopped, backups) == 2


def test_a_follower_that_is_cut_off_from_going_back_is_not_backed_up(
    make_cluster, backups, tmp_path
):
    cluster, validators = make_cluster("--allow-faults", followers=1), (*WENT_ON, "v3")
    open_one(cluster, "kept")
    cluster.run("backup", "create", "--to", backups)
    cluster.submit([[open_account(f"old{i}", 1)] for i in range(5)], "--as-blocks")
    cluster.converge()
    cluster.fault("f0", "partition peers=all")
    for name in (*validators, *STUBS):
        cluster.stop(name)
    for name in validators:
        restore(cluster, backups, name, "--go-back", "--last-copy")
    cluster.manage("permit", "--without", "f0")
    start(cluster, *validators, *STUBS)
    assert open_one(cluster, "new", "--node", "v0") == 2
    assert backed_up_version(cluster, tmp_path / "fresh") == 2


def test_a_returning_validator_halts_alone_and_rejoins_after_a_resync(stopped, backups):
    revive_without_v3_and_f0(stopped, backups)
    stopped.start("v3")
    expect_to_halt(stopped, "v3")
    restart_each_and_commit(stopped)
    stopped.run("resync", "--node", "v3", "--last-copy", "--yes")
    stopped.wait_for_state("v3", "serving")
    stopped.stop("v0")
    open_one(stopped, "needs-v3")
    assert stopped.balance("new", "--node", "v3") == 1


@pytest.mark.parametrize("survivor", ["follower", "backup"])
def test_the_old_history_does_not_return_after_a_second_loss(stopped, backups, tmp_path, survivor):
    go_back_without_v3(stopped, backups)
    start(stopped, *STUBS, "f0", *WENT_ON)
    open_one(stopped, "new")
    wait_for(lambda: stopped.nodes()["f0"]["version"] == 2, "the follower to commit")
    stopped.run("backup", "create", "--to", tmp_path / "later")
    stopped.down()
    empty(stopped, *WENT_ON)
    if survivor == "backup":
        empty(stopped, "f0")
        restore(stopped, tmp_path / "later", "v0")

    start(stopped, "v3", *STUBS, "f0", *WENT_ON)
    wait_for_reason(stopped, "v1", "blank disks")
    assert "holds version 2" in stopped.manage("permit").stdout
    assert open_one(stopped, "newer") == 3
    assert (stopped.balance("new"), stopped.balance("old0")) == (1, None)


def go_back_without_v3(cluster, backups):
    for name in (*WENT_ON, "f0"):
        restore(cluster, backups, name, "--go-back", "--version", 1)
    for name in WENT_ON:
        permit(cluster, name, 1)


def test_a_forgotten_validator_does_not_undo_going_back(stopped, backups):
    go_back_without_v3(stopped, backups)
    start(stopped, "v3", *STUBS, "f0", *WENT_ON)
    expect_to_halt(stopped, "v3")
    assert open_one(stopped, "new") == 2
    stopped.wait_for_state("f0", "serving")
    assert stopped.balance("old0", "--node", "f0") is None


def test_a_vote_log_that_outlived_going_back_stalls_nobody(stopped, backups):
    # As a killed restore or a resync leaves it: the stores are gone, and the vote log is not.
    restore(stopped, backups, "v3", "--last-copy")
    go_back_without_v3(stopped, backups)
    start(stopped, "v3", *STUBS, *WENT_ON)
    assert open_one(stopped, "new") == 2
    stopped.wait_for_state("v3", "serving")
    restart_each_and_commit(stopped)


def test_a_shorter_given_up_history_misleads_no_blank_validator(stopped, backups, tmp_path):
    go_back_without_v3(stopped, backups)
    start(stopped, *STUBS, *WENT_ON)
    stopped.submit([[open_account(f"new{i}", 1)] for i in range(GIVEN_UP + 5)], "--as-blocks")
    stopped.run("backup", "create", "--to", tmp_path / "later")
    stopped.down()
    empty(stopped, *WENT_ON)
    restore(stopped, tmp_path / "later", "v0")
    stopped.manage("permit")

    start(stopped, "v3", "v1", "v2", *STUBS)
    for name in ("v1", "v2"):
        wait_for_reason(stopped, name, "3 validators heard")
    stopped.start("v0")
    assert open_one(stopped, "newest") == GIVEN_UP + 7
    assert stopped.balance("new0", "--node", "v1") == 1
    assert stopped.balance("old0", "--node", "v1") is None


@pytest.mark.parametrize("extra", [-3, 5], ids=["longer", "shorter"])
def test_blank_validators_take_no_snapshot_of_a_given_up_history(stopped, backups, extra):
    go_back_without_v3(stopped, backups)
    start(stopped, *STUBS, "f0", *WENT_ON)
    stopped.submit([[open_account(f"new{i}", 1)] for i in range(GIVEN_UP + extra)], "--as-blocks")
    last = 1 + GIVEN_UP + extra
    wait_for(lambda: stopped.nodes()["f0"]["version"] == last, "the follower to commit")
    stopped.down()
    empty(stopped, *WENT_ON)

    start(stopped, "v3", *STUBS, "f0", *WENT_ON)
    wait_for_reason(stopped, "v1", "blank disks")
    stopped.manage("permit")
    assert open_one(stopped, "newest") == last + 1
    for name in WENT_ON:
        assert f"a snapshot of version {1 + GIVEN_UP}" not in stopped.log(name)
        stopped.wait_for_state(name, "serving")
        assert stopped.balance("old0", "--node", name) is None


def test_going_back_as_the_manual_says_leaves_a_copy_of_every_version(
    make_cluster, backups, tmp_path
):
    cluster = make_cluster(followers=1)
    open_one(cluster, "early")
    open_one(cluster, "kept")
    cluster.run("backup", "create", "--to", backups)
    open_one(cluster, "lost")
    cluster.converge()
    cluster.down()

    saved = tmp_path / "saved"
    data = cluster.directory / "v0/data"
    tallyfold("backup", "create", "--data", data, "--to", saved, "--since", 0)
    for name in ("v0", "v1", "v2", "v3", "f0"):
        going_back = ("restore", "--from", backups, "--node", name, "--version", 2, "--go-back")
        cluster.run(*going_back, "--yes", code=DENIED)
        cluster.run(*going_back, "--yes", "--last-copy")
    cluster.manage("permit")
    cluster.up()
    open_one(cluster, "new")
    assert cluster.converge()["version"] == 3

    for version in (1, 3):
        scratch = tmp_path / f"at{version}"
        tallyfold("restore", "--from", saved, "--data", scratch, "--version", version)
