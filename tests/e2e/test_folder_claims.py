"""What a claim on an outside store can tell of a directory that has run without that store."""

import shutil

import pytest
from harness import LOCKED, tallyfold, wait_for
from known_issues import known_issue, promised
from test_folder_owners import commit_and_stop, lose_markers, stand_in, with_outside_store


def start_an_older_copy_often(cluster, tmp_path, *, retired=False):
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
        for start in range(5):
            if retired and start == 4:
                (folder / "claim").unlink()
            cluster.start("f0")
            wait_for(lambda: cluster.nodes()["f0"].get("version"), "f0 to recover")
            cluster.stop("f0")
    return ("--config", cluster.directory / "f0/node.toml")


@pytest.mark.parametrize("retired", [False, True])
def test_an_older_copy_gains_no_right_to_a_store_by_starting_often(make_cluster, tmp_path, retired):
    cluster = with_outside_store(make_cluster, tmp_path)
    config = start_an_older_copy_often(cluster, tmp_path, retired=retired)
    tallyfold("config", "check", *config, code=LOCKED)
    tallyfold("node", *config, code=LOCKED)
    shutil.rmtree(cluster.directory / "f0/data")
    tallyfold("verify", "--data", tmp_path / "aside")


@known_issue("An older copy that has often started can cut a damaged store")
def test_nor_does_it_if_the_store_has_a_flipped_bit(make_cluster, tmp_path):
    config = start_an_older_copy_often(with_outside_store(make_cluster, tmp_path), tmp_path)
    log = max((tmp_path / "volume/events").glob("*.log"))
    stored = bytearray(log.read_bytes())
    stored[len(stored.rstrip(b"\0")) - 1] ^= 1
    log.write_bytes(stored)
    found = tallyfold("config", "check", *config, code=None)
    assert found.returncode in (0, LOCKED)
    with promised():
        assert found.returncode == LOCKED


@known_issue("An earlier release's interrupted restore can lock a directory out of its store")
def test_a_restore_by_an_earlier_release_has_yet_to_empty_the_store(make_cluster, tmp_path):
    cluster = with_outside_store(make_cluster, tmp_path)
    data = cluster.directory / "f0/data"
    commit_and_stop(cluster, "bob")
    tokens = {path: path.read_bytes() for path in data.glob("claim.*")}
    assert tokens
    with stand_in(tmp_path):
        restore = ("restore", "--from", tmp_path / "backups", "--node", "f0")
        cluster.run(*restore, "--yes", "--last-copy")
    # That release retires no token.
    for path in data.glob("claim.*"):
        path.unlink()
    for path, token in tokens.items():
        path.write_bytes(token)
    found = tallyfold("config", "check", "--config", cluster.directory / "f0/node.toml", code=None)
    with promised():
        assert found.returncode != LOCKED


@known_issue("An older copy with no markers and no ledger store can pass for the owner")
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
    cluster.run(*restore, "--yes", "--last-copy", code=None)
    shutil.rmtree(data)
    with promised():
        tallyfold("verify", "--data", tmp_path / "aside")


@known_issue("A volume that was away while its directory was emptied is refused")
def test_a_volume_comes_back_to_a_directory_that_was_emptied(make_cluster, tmp_path):
    cluster = with_outside_store(make_cluster, tmp_path)
    data = cluster.directory / "f0/data"
    with stand_in(tmp_path):
        shutil.rmtree(data)
        data.mkdir()
        commit_and_stop(cluster, "bob")
    check = ("config", "check", "--config", cluster.directory / "f0/node.toml")
    found = tallyfold(*check, code=None)

    (tmp_path / "volume/events/owner").unlink()
    commit_and_stop(cluster, "carol")
    tallyfold("verify", "--data", data)
    with promised():
        assert found.returncode != LOCKED
