"""The only copy of some history stays of use after its keeper has started again from a snapshot."""

import shutil

import pytest
from harness import PRUNED, json_lines, tallyfold, transfer, wait_for
from test_history import lose_landmarks
from test_keeping_history import set_aside
from test_permits import set_option
from test_sync import data_of, floor_of, open_accounts, pay_bob
from test_volumes import add_below


def configure(cluster, name, line):
    add_below(cluster.directory / name / "node.toml", "data_dir =", line)


def leave_behind(cluster):
    """Stops f0, and has v0 prune all that f0 holds."""
    last = cluster.converge()["version"]
    cluster.stop("f0")
    cluster.stop("v0")
    configure(cluster, "v0", "retain_versions = 10")
    cluster.start("v0")
    prune_past(cluster, last)
    return last


def prune_past(cluster, last):
    pay(cluster, 40, 1)
    wait_for(lambda: floor_of(cluster, "v0") > last + 5, "v0 to prune")
    cluster.down()  # A stub would still have the blocks.
    for member in ("stub0", "v0"):
        cluster.start(member)


def pay(cluster, times, amount):
    cluster.submit([[transfer("alice", "bob", amount)]] * times, "--as-blocks", "--node", "v0")


def read_bob(cluster, version):
    words = ("get", "account", "bob", "--node", "f0", "--version", version, "--timeout", "1s")
    return cluster.run(*words, code=None)


def await_served(cluster, version):
    wait_for(lambda: read_bob(cluster, version).returncode == 0, f"f0 to serve version {version}")


def bring_back(cluster):
    set_option(cluster, "f0", "takeover", "300ms")  # It is stranded for 30 of these.
    cluster.manage("start", "f0", code=None)
    cluster.converge()


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(validators=1, followers=1)
    open_accounts(cluster)
    pay_bob(cluster, 20)
    return cluster


def restore_set_aside(cluster, last, tmp_path, run):
    backups, restored = tmp_path / f"backups{last}", tmp_path / f"restored{last}"
    source = ("--data", data_of(cluster, "f0"), "--set-aside", last)
    tallyfold("backup", "create", *source, "--since", 0, "--to", backups)
    run("restore", "--from", backups, "--data", restored)
    assert f"versions 0 to {last}" in tallyfold("verify", "--data", restored).stdout


@pytest.mark.parametrize("setting", ["", 'retain_size = "1GiB"'])
def test_a_keeper_that_fell_behind_every_window_serves_what_it_held(cluster, setting, tmp_path):
    last = leave_behind(cluster)
    configure(cluster, "f0", setting)
    for _ in range(2):
        bring_back(cluster)
        await_served(cluster, 5)
        for version in (1, 5, last):
            options = ("--node", "f0", "--version", version, "--prove")
            assert cluster.balance("bob", *options) == version - 1
            cluster.run("transaction", version, 0, "--prove", "--node", "f0")
        listed = cluster.run(
            "statement", "--json", "--version", last, "--node", "f0", "account", "bob"
        )
        assert [line["version"] for line in json_lines(listed.stdout)] == [*range(last, 0, -1)]
        cluster.stop("f0")
        assert set_aside(data_of(cluster, "f0")) == []
    restore_set_aside(cluster, last, tmp_path, cluster.run)


def leave_a_gap(cluster):
    """Gives the last version below the gap in f0's history, which nobody can fill."""
    last = leave_behind(cluster)
    bring_back(cluster)
    await_served(cluster, 5)
    return last


def test_a_backup_of_a_stopped_node_calls_its_gap_pruned(cluster, tmp_path):
    last = leave_a_gap(cluster)
    newest = cluster.converge()["version"]
    cluster.stop("f0")
    backups = tmp_path / "backups"
    source = ("--data", data_of(cluster, "f0"), "--since", 0)
    made = tallyfold("backup", "create", *source, "--to", backups, code=PRUNED)
    assert f"versions {last + 1} to" in made.stderr
    for version in (last, newest):
        drill = ("--data", tmp_path / f"drill{version}", "--version", version)
        tallyfold("restore", "--from", backups, *drill, "--accept-unproved-gap")


def test_so_does_one_of_a_running_node(cluster, tmp_path):
    last = leave_a_gap(cluster)
    # The harness would give up long before this timeout.
    options = ("--since", 0, "--to", tmp_path / "backups", "--timeout", "3600s")
    made = cluster.run("backup", "create", *options, code=PRUNED)
    assert f"versions {last + 1} to" in made.stderr


def test_versions_that_an_old_image_replaced_are_not_served(cluster, tmp_path):
    cluster.down()
    shutil.copytree(cluster.directory / "v0", tmp_path / "image")
    cluster.up()
    pay(cluster, 2, 1000)
    last = cluster.converge()["version"]
    cluster.down()
    shutil.rmtree(cluster.directory / "v0")
    shutil.copytree(tmp_path / "image", cluster.directory / "v0")
    configure(cluster, "v0", "retain_versions = 10")
    for member in ("stub0", "v0"):
        cluster.start(member)
    prune_past(cluster, last)
    bring_back(cluster)
    await_served(cluster, 5)
    assert cluster.balance("bob", "--node", "f0", "--version", last - 2, "--prove") == 20
    for replaced in (last - 1, last):
        assert read_bob(cluster, replaced).returncode == PRUNED


@pytest.mark.parametrize("lost", ["markers", "a shard"])
def test_a_resync_of_stores_that_cannot_open_keeps_their_logs(cluster, lost, tmp_path):
    last, data = leave_behind(cluster), data_of(cluster, "f0")
    lose_landmarks(cluster, "v0")
    if lost == "markers":
        for marker in data.glob("marker.*"):
            marker.unlink()
    else:
        shutil.rmtree(data / "state_03")
    cluster.run("resync", "--node", "f0", "--yes", "--last-copy")
    cluster.start("f0")
    cluster.converge()
    wait_for(lambda: len(list(data.glob("state_03/*.sealed"))) > 1, "a table and its start")
    cluster.stop("f0")
    assert set_aside(data) == [(0, last)]
    assert not list(data.glob("unproved-*"))
    restore_set_aside(cluster, last, tmp_path, tallyfold if lost == "markers" else cluster.run)


def test_records_that_a_resync_cannot_prove_go_only_when_dropped(cluster):
    last, data = cluster.converge()["version"], data_of(cluster, "f0")
    cluster.stop("f0")
    for store in ("merkle", "state_03"):
        shutil.rmtree(data / store)
    cluster.run("resync", "--node", "f0", "--yes", "--last-copy")
    cluster.start("f0")
    wait_for(lambda: floor_of(cluster, "f0") == 0, "f0 to hold every version")
    cluster.run("history", "drop", "--node", "f0", "--yes", code=None)
    assert len(list(data.glob(f"unproved-*-{last}-*"))) == 3
    dropped = cluster.run("history", "drop", "--node", "f0", "--yes", "--last-copy")
    assert "the unproved records of version" in dropped.stdout
    assert not list(data.glob("unproved-*"))


def test_history_that_was_filled_in_is_set_aside_with_a_certificate(cluster, tmp_path):
    cluster.stop("f0")
    shutil.rmtree(data_of(cluster, "f0"))
    data_of(cluster, "f0").mkdir()
    cluster.run("backup", "create", "--to", tmp_path / "newest")
    cluster.run("restore", "--from", tmp_path / "newest", "--node", "f0", "--yes")
    cluster.start("f0")
    wait_for(lambda: floor_of(cluster, "f0") == 0, "f0 to fill in")
    pay_bob(cluster, 5)
    leave_behind(cluster)
    lose_landmarks(cluster, "v0")
    cluster.run("resync", "--node", "f0", "--yes", "--last-copy")
    cluster.start("f0")
    cluster.converge()
    cluster.stop("f0")
    assert set_aside(data_of(cluster, "f0")) == [(0, 21), (21, 26)]
    restore_set_aside(cluster, 21, tmp_path, cluster.run)
    restore_set_aside(cluster, 10, tmp_path, tallyfold)
