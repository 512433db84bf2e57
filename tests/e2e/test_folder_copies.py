"""Copies and directories that have run without their outside store."""

import shutil

from harness import LOCKED, block_lines, open_account, tallyfold, wait_for
from test_folder_owners import (
    adopt_as_told,
    commit_and_stop,
    lose_markers,
    stand_in,
    with_outside_store,
)


def start_an_older_copy_often(cluster, tmp_path):
    """Leaves the copy in the directory's place, and the real store in its own."""
    data, folder = cluster.directory / "f0/data", tmp_path / "volume/events"
    shutil.copytree(data, tmp_path / "copy")
    shutil.copytree(folder, tmp_path / "copied events")
    commit_and_stop(cluster, "bob")
    cluster.down()
    data.rename(tmp_path / "aside")
    (tmp_path / "copy").rename(data)
    with stand_in(tmp_path):
        shutil.copytree(tmp_path / "copied events", folder, dirs_exist_ok=True)
        for _ in range(5):
            cluster.start("f0")
            wait_for(lambda: cluster.nodes()["f0"].get("version"), "f0 to recover")
            cluster.stop("f0")
    return ("--config", cluster.directory / "f0/node.toml")


def test_an_older_copy_gains_no_right_to_a_store_by_starting_often(make_cluster, tmp_path):
    cluster = with_outside_store(make_cluster, tmp_path)
    config = start_an_older_copy_often(cluster, tmp_path)
    tallyfold("config", "check", *config, code=LOCKED)
    tallyfold("node", *config, code=LOCKED)
    shutil.rmtree(cluster.directory / "f0/data")
    tallyfold("verify", "--data", tmp_path / "aside")


def test_nor_does_it_if_the_store_has_a_flipped_bit(make_cluster, tmp_path):
    config = start_an_older_copy_often(with_outside_store(make_cluster, tmp_path), tmp_path)
    log = max((tmp_path / "volume/events").glob("*.log"))
    stored = bytearray(log.read_bytes())
    stored[len(stored.rstrip(b"\0")) - 1] ^= 1
    log.write_bytes(stored)
    tallyfold("config", "check", *config, code=LOCKED)


def test_a_bare_older_copy_in_the_owners_directory_leaves_the_store(make_cluster, tmp_path):
    cluster = with_outside_store(make_cluster, tmp_path)
    data = cluster.directory / "f0/data"
    shutil.copytree(data, tmp_path / "copy")
    lose_markers(tmp_path / "copy", and_stores=True)
    commit_and_stop(cluster, "bob")
    (tmp_path / "aside").mkdir()
    for path in list(data.iterdir()):
        path.rename(tmp_path / "aside" / path.name)
    shutil.copytree(tmp_path / "copy", data, dirs_exist_ok=True)
    tallyfold("verify", "--data", tmp_path / "aside")
    restore = ("restore", "--from", tmp_path / "backups", "--node", "f0")
    cluster.run(*restore, "--yes", "--last-copy", code=LOCKED)
    shutil.rmtree(data)
    tallyfold("verify", "--data", tmp_path / "aside")


def test_a_volume_comes_back_to_a_directory_that_was_emptied(make_cluster, tmp_path):
    cluster = with_outside_store(make_cluster, tmp_path)
    data = cluster.directory / "f0/data"
    with stand_in(tmp_path):
        shutil.rmtree(data)
        data.mkdir()
        commit_and_stop(cluster, "bob")
    adopt_as_told(cluster)
    commit_and_stop(cluster, "carol")
    tallyfold("verify", "--data", data)


def test_a_directory_leaves_its_own_folder_to_a_copy_that_has_committed_to_it(tmp_path):
    old, new = tmp_path / "old", tmp_path / "new"
    blocks = [[open_account(name, 1)] for name in ("alice", "bob")]
    tallyfold("replay", "--data", old, "-", input=block_lines(blocks[:1]))
    shutil.copytree(old, new, ignore=shutil.ignore_patterns("events"))
    (new / "events").symlink_to(old / "events")
    tallyfold("replay", "--data", new, "-", input=block_lines(blocks))
    tallyfold("replay", "--data", old, "-", input=block_lines(blocks[:1]), code=LOCKED)
    tallyfold("verify", "--data", new)
