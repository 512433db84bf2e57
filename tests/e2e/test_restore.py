"""Restores and backups claim only what they have checked, on real processes."""

import json
import shutil

import pytest
from harness import (
    CANCELLED,
    DENIED,
    INVALID,
    MISMATCH,
    NOT_FOUND,
    NOT_READY,
    UNAVAILABLE,
    block_lines,
    open_account,
    tallyfold,
    wait_for,
)

CORRUPT = 10
VALIDATORS = ("v0", "v1", "v2", "v3")


def back_up(cluster, backups, *options, **checks):
    return cluster.run("backup", "create", "--to", backups, "--json", *options, **checks)


def empty(cluster, name):
    shutil.rmtree(cluster.directory / name / "data")
    (cluster.directory / name / "data").mkdir()


@pytest.fixture
def backups(tmp_path):
    return tmp_path / "backups"


@pytest.fixture
def lost(make_cluster, backups):
    """A stopped network. Version N opens account N, and versions 1, 2, 4 and 5 end a backup."""
    cluster = make_cluster()
    for version in range(1, 6):
        cluster.submit([[open_account(str(version), version)]])
        if version != 3:
            back_up(cluster, backups)
    cluster.down()
    return cluster


def restore(cluster, backups, name, *options, **checks):
    return cluster.run("restore", "--from", backups, "--node", name, *options, **checks)


def open_another(cluster):
    return cluster.submit([[open_account("another", 1)]])[0]["version"]


def test_a_half_restored_node_does_not_start_until_its_restore_is_finished(lost, backups):
    [last] = backups.glob("*5/history-*")
    whole = last.read_bytes()
    last.write_bytes(bytes(len(whole)))
    for name in VALIDATORS:
        empty(lost, name)
        restore(lost, backups, name, code=CORRUPT)
    data = lost.directory / "v0/data"
    assert json.loads(tallyfold("inspect", "--data", data, "--json").stdout)["version"] is None
    tallyfold("verify", "--data", data, code=NOT_READY)
    refused = tallyfold("node", "--config", lost.directory / "v0/node.toml", code=NOT_READY)
    assert "unfinished restore of version 5" in refused.stderr
    assert lost.manage("permit", code=None).returncode != 0

    last.write_bytes(whole)
    for name in VALIDATORS:
        restore(lost, backups, name)
    lost.manage("permit")
    lost.up()
    assert lost.balance("5") == 5


def test_nodes_restored_to_earlier_versions_wait_for_the_newest(lost, backups):
    versions = dict(zip(VALIDATORS, (5, 2, 3, 4), strict=True))
    permits = {}
    for name in VALIDATORS:
        empty(lost, name)
    for name, version in versions.items():
        tallyfold("permit", "--config", lost.directory / name / "node.toml", "--version", version)
        permits[name] = (lost.directory / name / "data/permit").read_bytes()
    for name, version in versions.items():
        warning = restore(lost, backups, name, "--version", version).stderr
        assert ("the ledger reached version 5" in warning) == (version < 5)
        permit = ("permit", "--config", lost.directory / name / "node.toml", "--version", version)
        tallyfold(*permit, code=DENIED if version < 5 else 0)
        # Not even a permit for the node's own version lets it go on from there.
        (lost.directory / name / "data/permit").write_bytes(permits[name])
    for name in ("v1", "v2", "v3", "stub0"):
        lost.start(name)

    def waits(name):
        status = json.loads(lost.run("status", "--node", name, "--json", code=None).stdout or "{}")
        return status.get("state") in ("starting", "catching_up") and "5" in status["reason"]

    wait_for(lambda: all(map(waits, VALIDATORS[1:])), "the nodes to say what they wait for")
    lost.up()
    assert lost.balance("5") == 5
    assert open_another(lost) == 6


def test_one_restored_validator_brings_back_the_rest(lost, backups):
    for name in VALIDATORS:
        empty(lost, name)
    restore(lost, backups, "v2")
    lost.manage("permit")
    lost.up()
    assert lost.balance("5", "--node", "v0") == 5
    assert open_another(lost) == 6


def test_going_back_is_asked_for_and_says_what_it_gives_up(lost, backups):
    go_back = ("--go-back", "--version")
    assert "such as 2 or 4" in restore(lost, backups, "v0", *go_back, 3, code=INVALID).stderr
    assert "versions 3 to 5" in restore(lost, backups, "v0", *go_back, 2, code=CANCELLED).stderr
    for name in VALIDATORS:
        restore(lost, backups, name, *go_back, 2, "--yes")
    lost.manage("permit")
    lost.up()
    assert (lost.balance("2"), lost.balance("3")) == (2, None)
    assert open_another(lost) == 3
    assert back_up(lost, backups, code=None).returncode != 0


def test_a_lost_manifest_does_not_let_the_ledger_go_back_unasked(lost, backups):
    [manifest] = backups.glob("*5/manifest")
    manifest.write_bytes(b"lost")
    for name in VALIDATORS:
        empty(lost, name)
    assert "reached version 5" in restore(lost, backups, "v2", "--version", 4).stderr
    assert "--go-back" in lost.manage("permit", code=DENIED).stderr
    assert not list(lost.directory.glob("v*/data/permit"))
    config = lost.directory / "v2/node.toml"
    tallyfold("permit", "--config", config, "--version", 4, code=DENIED)

    restore(lost, backups, "v2", "--version", 4, "--go-back", "--yes")
    lost.manage("permit")
    lost.up()
    assert open_another(lost) == 5


def test_a_restore_deletes_only_what_a_peer_or_a_whole_backup_holds(make_cluster, backups):
    cluster = make_cluster(validators=1, followers=1)
    for version in range(1, 5):
        cluster.submit([[open_account(str(version), version)]])
        back_up(cluster, backups)
    open_another(cluster)
    cluster.converge()
    cluster.down()
    assert "version 5," in restore(cluster, backups, "v0", "--yes", code=DENIED).stderr
    cluster.up()
    cluster.stop("f0")
    restore(cluster, backups, "f0", "--yes")
    cluster.down()

    # f0 now holds just what the backups do, until one of their files is damaged.
    [blocks] = backups.glob("*4/history-*")
    whole = blocks.read_bytes()
    blocks.write_bytes(bytes(len(whole)))
    earlier = ("--version", 2, "--yes")
    assert "version 4," in restore(cluster, backups, "f0", *earlier, code=DENIED).stderr
    blocks.write_bytes(whole)
    restore(cluster, backups, "f0", *earlier)
    restore(cluster, backups, "v0", "--yes", "--last-copy")


def test_a_restore_keeps_another_history_and_data_that_it_cannot_read(tmp_path, backups):
    for name in ("saved", "other"):
        tallyfold(
            "replay", "--data", tmp_path / name, "-", input=block_lines([[open_account(name, 1)]])
        )
    tallyfold("backup", "create", "--data", tmp_path / "saved", "--to", backups)
    command = ("restore", "--from", backups, "--data", tmp_path / "other", "--yes")
    assert "another history" in tallyfold(*command, code=DENIED).stderr
    for marker in (tmp_path / "other").glob("*marker*"):
        marker.write_bytes(b"?" * marker.stat().st_size)
    assert "may hold every version" in tallyfold(*command, code=DENIED).stderr
    tallyfold(*command, "--last-copy")


def test_a_node_that_is_cut_off_is_not_backed_up(cluster, backups):
    cluster.fault("v3", "partition peers=all")
    cluster.run("submit", "--node", "v0", "-", input=json.dumps({"txns": [open_account("a", 1)]}))
    refused = back_up(cluster, backups, "--node", "v3", "--timeout", "1s", code=None)
    assert refused.returncode in (NOT_READY, UNAVAILABLE)
    assert not backups.exists()
    assert json.loads(back_up(cluster, backups).stdout)["version"] == 1


@pytest.mark.parametrize("version", [0, 1])
def test_a_backup_of_another_opening_state_is_refused(tmp_path, make_cluster, backups, version):
    cluster = make_cluster("--accounts", 10, validators=1)
    if version:
        open_another(cluster)
    back_up(cluster, backups)
    genesis, other = cluster.directory / "genesis.toml", tmp_path / "other.toml"
    assert "whole and certified." in cluster.run("backup", "verify", backups).stdout
    text = genesis.read_text().replace("generated_balance = 1", "generated_balance = 2")
    other.write_text(text)
    tallyfold("backup", "verify", backups, "--genesis", other, code=MISMATCH)
    data = tmp_path / "restored"
    tallyfold("restore", "--from", backups, "--data", data, "--genesis", other, code=MISMATCH)
    assert not data.exists()


def test_an_opening_state_that_was_not_compared_is_named(tmp_path, make_cluster, backups):
    cluster = make_cluster(validators=1)
    open_another(cluster)
    back_up(cluster, backups)
    data, genesis = tmp_path / "restored", ("--genesis", cluster.directory / "genesis.toml")
    assert not tallyfold("restore", "--from", backups, "--data", data, *genesis).stderr

    # The restored directory begins at version 1. Earlier releases kept no proof of version 0.
    (data / "opening-proof").unlink()
    second, unproved = tmp_path / "second", "opening state was not compared"
    accept = "--accept-unproved-opening"
    assert accept in tallyfold("backup", "create", "--data", data, "--to", second).stderr
    assert unproved in tallyfold("backup", "verify", second, *genesis, accept).stdout
    again = tallyfold("restore", "--from", second, "--data", tmp_path / "again", *genesis, accept)
    assert unproved in again.stderr


def test_a_full_backup_and_one_after_damage_stand_alone(tmp_path, make_cluster, backups):
    cluster = make_cluster(validators=1)
    back_up(cluster, backups)
    open_another(cluster)
    back_up(cluster, backups)
    assert json.loads(back_up(cluster, backups, "--full").stdout)["snapshot_version"] == 1
    *older, newest = sorted(backups.iterdir())
    for folder in older:
        shutil.rmtree(folder)

    (newest / "records").unlink()
    [listed] = json.loads(tallyfold("backup", "list", backups, "--json").stdout)["backups"]
    assert listed["oldest_version"] is None and "records is missing" in listed["damage"]
    cluster.submit([[open_account("last", 1)]])
    back_up(cluster, backups)
    restored = tallyfold("restore", "--from", backups, "--data", tmp_path / "new", "--json")
    assert json.loads(restored.stdout)["version"] == 2


def test_an_empty_directory_is_not_whole(tmp_path):
    assert "holds no ledger" in tallyfold("verify", "--data", tmp_path, code=NOT_FOUND).stderr
