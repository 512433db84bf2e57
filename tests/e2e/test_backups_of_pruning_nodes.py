"""Backups and restores of nodes that have a retention window."""

import itertools
import shutil

import pytest
from harness import MISMATCH, open_account, tallyfold, wait_for
from saved_data import unpack

CORRUPT = 10
NAMES = map(str, itertools.count())


def commit(cluster):
    return int(cluster.submit([[open_account(next(NAMES), 1)]])[0]["version"])


def prune_past(cluster, version, node):
    def has_pruned():
        commit(cluster)
        asked = ("--node", node, "--version", version, "account", "x")
        return "pruned" in cluster.run("get", *asked, code=None).stderr

    wait_for(has_pruned, f"version {version} to be pruned")


def test_a_restored_node_has_its_configured_segment_size(make_cluster, tmp_path):
    cluster = make_cluster("--retain", 20, "--segment-size", "64KiB", validators=1)
    commit(cluster)
    cluster.run("backup", "create", "--to", tmp_path / "backups", "--since", 0)
    cluster.down()

    def segment_sizes():
        logs = (cluster.directory / "v0/data/events").glob("*.log")
        return {log.stem.rpartition("-")[2] for log in logs}

    configured = segment_sizes()
    cluster.run("restore", "--from", tmp_path / "backups", "--node", "v0", "--yes")
    assert configured and segment_sizes() == configured


def go_back(cluster, backups, version):
    cluster.down()
    going_back = ("--version", version, "--go-back", "--yes", "--last-copy")
    cluster.run("restore", "--from", backups, "--node", "v0", *going_back)
    cluster.manage("permit")
    cluster.up()
    for _ in range(3):
        commit(cluster)


@pytest.fixture
def gone_back(make_cluster, tmp_path):
    """A ledger, its two backups, and the version of the second, which it has given up."""
    cluster, backups = make_cluster("--retain", 4, validators=1), tmp_path / "backups"
    kept = commit(cluster)
    cluster.run("backup", "create", "--to", backups)
    given_up = commit(cluster)
    cluster.run("backup", "create", "--to", backups)
    go_back(cluster, backups, kept)
    return cluster, backups, given_up


def test_a_history_that_was_given_up_is_not_joined_across_a_gap(gone_back):
    cluster, backups, given_up = gone_back
    prune_past(cluster, given_up + 1, "v0")

    cluster.run("backup", "create", "--to", backups, code=MISMATCH)
    cluster.down()
    data = cluster.directory / "v0/data"
    tallyfold("backup", "create", "--data", data, "--to", backups, code=MISMATCH)

    # Nothing shows that the version which was kept is this backup's, and not another of its number.
    shutil.rmtree(max(backups.glob("backup-*")))
    created = tallyfold("backup", "create", "--data", data, "--to", backups, code=MISMATCH)
    assert "may hold a history that was given up" in created.stderr


def test_a_damaged_proof_of_version_0_is_found_and_fetched_again(make_cluster):
    cluster = make_cluster("--retain", 4, validators=1, followers=1)
    commit(cluster)
    cluster.converge()
    prune_past(cluster, 0, "f0")
    cluster.converge()
    cluster.stop("f0")
    data = cluster.directory / "f0/data"
    proof = data / "opening-proof"
    damaged = bytearray(proof.read_bytes())
    damaged[-1] ^= 4
    proof.write_bytes(damaged)
    assert "opening-proof" in tallyfold("verify", "--data", data, code=CORRUPT).stderr

    cluster.start("f0")
    wait_for(lambda: proof.read_bytes() != damaged, "the proof to be fetched")
    cluster.stop("f0")
    tallyfold("verify", "--data", data)


def test_a_history_that_was_given_up_is_not_joined_after_further_permits(gone_back, tmp_path):
    cluster, backups, given_up = gone_back
    prune_past(cluster, given_up + 1, "v0")
    newest = commit(cluster)
    cluster.run("backup", "create", "--to", tmp_path / "new")
    go_back(cluster, tmp_path / "new", newest)
    cluster.run("backup", "create", "--to", backups, code=MISMATCH)


def test_a_fence_at_a_backups_version_does_not_show_that_it_was_kept(make_cluster, tmp_path):
    cluster, backups = make_cluster("--retain", 4, validators=1), tmp_path / "backups"
    kept = commit(cluster)
    cluster.run("backup", "create", "--to", tmp_path / "early")
    for _ in range(3):
        given_up = commit(cluster)
    cluster.run("backup", "create", "--to", backups)
    go_back(cluster, tmp_path / "early", kept)
    cluster.run("backup", "create", "--to", tmp_path / "new")
    go_back(cluster, tmp_path / "new", given_up)
    prune_past(cluster, given_up + 1, "v0")
    cluster.run("backup", "create", "--to", backups, code=MISMATCH)


def test_a_gap_since_the_last_permits_is_joined(make_cluster, tmp_path):
    cluster, backups = make_cluster("--retain", 4, validators=1), tmp_path / "backups"
    kept = commit(cluster)
    cluster.run("backup", "create", "--to", backups)
    go_back(cluster, backups, kept)
    cluster.run("backup", "create", "--to", backups)
    prune_past(cluster, commit(cluster), "v0")
    cluster.down()
    create = ("backup", "create", "--data", cluster.directory / "v0/data", "--to", backups)
    assert "are not backed up" in tallyfold(*create, code=None).stderr


def interrupt_last(backups):
    """Leaves the newest backup as a kill before its last step does."""
    last = max(backups.glob("backup-*"))
    (last / "manifest").rename(last / "plan")
    return last


def contents(backups):
    return {path: path.read_bytes() for path in backups.glob("*/*")}


@pytest.mark.parametrize("versions_since", [0, 10])
def test_an_interrupted_backup_does_not_block_a_revived_ledgers(
    make_cluster, tmp_path, versions_since
):
    cluster, backups = make_cluster(validators=1), tmp_path / "backups"
    kept = commit(cluster)
    cluster.run("backup", "create", "--to", backups)
    cluster.submit([[open_account(next(NAMES), 1)] for _ in range(8)], "--as-blocks")
    cluster.run("backup", "create", "--to", backups)
    lost = interrupt_last(backups)
    go_back(cluster, backups, kept)
    for _ in range(versions_since):
        commit(cluster)

    assert "was moved to" in cluster.run("backup", "create", "--to", backups).stderr
    assert list((backups / f"given-up-{lost.name}").glob("history-*"))
    tallyfold("backup", "verify", backups)


@pytest.mark.parametrize("pruned", [False, True])
def test_a_given_up_node_leaves_the_live_ledgers_interrupted_backup(make_cluster, tmp_path, pruned):
    cluster = make_cluster("--retain", 4 if pruned else 100, validators=1)
    backups, given_up = tmp_path / "backups", tmp_path / "given-up"
    kept = commit(cluster)
    cluster.run("backup", "create", "--to", backups)
    cluster.submit([[open_account(next(NAMES), 1)] for _ in range(8)], "--as-blocks")
    if pruned:
        prune_past(cluster, kept + 4, "v0")
    cluster.down()
    shutil.copytree(cluster.directory / "v0/data", given_up)
    go_back(cluster, backups, kept)
    cluster.run("backup", "create", "--to", backups)
    interrupt_last(backups)

    before = contents(backups)
    tallyfold("backup", "create", "--data", given_up, "--to", backups, code=MISMATCH)
    assert contents(backups) == before
    cluster.run("backup", "create", "--to", backups)
    tallyfold("backup", "verify", backups)


@pytest.mark.parametrize("rounds", [1, 2])
@pytest.mark.parametrize("alone", [False, True])
def test_a_given_up_backup_is_never_finished(gone_back, tmp_path, rounds, alone):
    cluster, backups, given_up = gone_back
    if alone:
        # With a snapshot of its own, it restores without the one before.
        old = tmp_path / "old"
        tallyfold("restore", "--from", backups, "--data", old)
        shutil.rmtree(backups)
        tallyfold("backup", "create", "--data", old, "--to", backups)
    lost = interrupt_last(backups)
    prune_past(cluster, given_up + 1, "v0")
    if rounds == 2:
        newest = commit(cluster)
        cluster.run("backup", "create", "--to", tmp_path / "new")
        go_back(cluster, tmp_path / "new", newest)

    before = contents(backups)
    if alone:
        cluster.run("backup", "create", "--to", backups)
        assert (backups / f"given-up-{lost.name}/plan").exists()
        tallyfold("backup", "verify", backups)
    else:
        cluster.run("backup", "create", "--to", backups, code=MISMATCH)
        assert contents(backups) == before


def test_an_interrupted_backup_that_permits_kept_is_finished(make_cluster, tmp_path):
    cluster, backups = make_cluster(validators=1), tmp_path / "backups"
    kept = commit(cluster)
    for directory in (backups, tmp_path / "other"):
        cluster.run("backup", "create", "--to", directory)
    interrupt_last(backups)
    go_back(cluster, tmp_path / "other", kept)
    cluster.run("backup", "create", "--to", backups)
    tallyfold("restore", "--from", backups, "--data", tmp_path / "restored", "--version", kept)


@pytest.mark.parametrize("name", ["given-up", "kept"])
def test_what_follows_a_gap_after_a_backup_by_0_3_0_is_saved_apart(tmp_path, name):
    """Release 0.3.0 took `data` back from version 3 to 1, and later pruned it past version 8.

    It made both directories of backups, which end at version 3: `given-up` before that, and `kept`
    after. Nothing tells them apart.
    """
    saved = unpack("gone-back-by-0.3.0", tmp_path / "saved")
    backups, before = saved / name, contents(saved / name)
    create = ("backup", "create", "--data", saved / "data", "--to", backups)
    assert "were saved in" in tallyfold(*create, code=MISMATCH).stderr

    def restore(source, *options, code=0):
        data = ("--data", tmp_path / next(NAMES), "--accept-unproved-opening")
        tallyfold("restore", "--from", source, *data, *options, code=code)

    restore(backups, code=MISMATCH)
    apart = (backups / "after-gap").rename(tmp_path / "apart")
    assert contents(backups) == before
    restore(apart)
    restore(backups)

    # Releases up to 0.3.2 put both in one directory.
    shutil.copytree(apart, backups, dirs_exist_ok=True)
    restore(backups, "--version", 3, code=MISMATCH)
    restore(backups, "--version", 3, "--accept-unproved-gap")
    restore(backups)
