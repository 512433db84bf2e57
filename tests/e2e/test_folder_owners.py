"""Which directory a store's folder belongs to, and whether its volume is there."""

import contextlib
import os
import re
import shutil
import subprocess

import pytest
from harness import BINARY, LOCKED, NOT_FOUND, block_lines, open_account, tallyfold, wait_for
from machine import mount_until


def with_outside_store(make_cluster, tmp_path):
    """A stopped follower with its events in `volume`, and a backup."""
    cluster = make_cluster(validators=1, followers=1)
    cluster.stop("f0")
    config, volume = cluster.directory / "f0/node.toml", tmp_path / "volume"
    volume.mkdir()
    (cluster.directory / "f0/data/events").rename(volume / "events")
    placed = f'[storage.paths]\nevents = "{volume}"'
    config.write_text(config.read_text().replace("[storage.paths]", placed))
    cluster.start("f0")
    cluster.submit([[open_account("alice", 100)]])
    cluster.converge()
    cluster.run("backup", "create", "--to", tmp_path / "backups")
    cluster.stop("f0")
    return cluster


def adopt_as_told(cluster, name="f0"):
    """Runs the command that the refusal of that node names, and returns what that said."""
    refused = tallyfold("node", "--config", cluster.directory / name / "node.toml", code=LOCKED)
    command = refused.stderr.split("run: tallyfold ")[1].split()
    assert command[0] == "adopt"
    asked = tallyfold(*command, code=None)
    assert asked.returncode != 0
    tallyfold("config", "check", cluster.directory / name / "node.toml", code=LOCKED)
    tallyfold(*command, "--yes")
    return asked.stdout + asked.stderr


def lose_stamp(folder):
    for name in ("stamp.0", "stamp.1"):
        (folder / name).unlink()


def one_block(tmp_path):
    blocks = tmp_path / "blocks.jsonl"
    blocks.write_text(block_lines([[open_account("alice", 100)]]))
    return blocks


def test_a_directory_that_is_set_aside_keeps_its_store(make_cluster, tmp_path):
    cluster = with_outside_store(make_cluster, tmp_path)
    data = cluster.directory / "f0/data"
    data.rename(tmp_path / "aside")
    data.mkdir()
    for command in (("restore", "--from", tmp_path / "backups"), ("resync",)):
        cluster.run(*command, "--node", "f0", "--yes", "--last-copy", code=LOCKED)
    tallyfold("node", "--config", cluster.directory / "f0/node.toml", code=LOCKED)
    tallyfold("verify", "--data", tmp_path / "aside")

    # A copy that is put in its place is the same node.
    shutil.copytree(tmp_path / "aside", data, dirs_exist_ok=True)
    cluster.start("f0")
    cluster.converge()


def test_a_volume_that_is_set_aside_keeps_its_store(make_cluster, tmp_path):
    cluster = with_outside_store(make_cluster, tmp_path)
    data = cluster.directory / "f0/data"
    data.rename(tmp_path / "contents")
    data.mkdir()

    @contextlib.contextmanager
    def new_volume(image):
        image.touch()
        os.truncate(image, 300 << 20)
        subprocess.run(["/sbin/mkfs.xfs", "-q", image], check=True)
        with contextlib.ExitStack() as stack:
            stack.callback(image.unlink)
            mount_until(stack, "-o", "loop", image, data)
            yield

    with new_volume(tmp_path / "old"):
        shutil.copytree(tmp_path / "contents", data, dirs_exist_ok=True)
        cluster.start("f0")
        cluster.converge()
        cluster.stop("f0")
    with new_volume(tmp_path / "new"):
        restore = ("restore", "--from", tmp_path / "backups", "--node", "f0")
        for command in (restore, ("resync", "--node", "f0")):
            cluster.run(*command, "--yes", "--last-copy", code=LOCKED)
        lose_stamp(tmp_path / "volume/events")
        cluster.run(*restore, "--yes", "--last-copy", code=LOCKED)


def test_an_older_copy_leaves_the_store_of_the_directory_that_was_set_aside(make_cluster, tmp_path):
    cluster = with_outside_store(make_cluster, tmp_path)
    data = cluster.directory / "f0/data"
    shutil.copytree(data, tmp_path / "cold")
    shutil.copytree(tmp_path / "volume/events", tmp_path / "cold/events")
    cluster.start("f0")
    cluster.submit([[open_account("bob", 100)]])
    cluster.converge()
    cluster.down()
    data.rename(tmp_path / "aside")
    tallyfold("verify", "--data", tmp_path / "aside")
    shutil.copytree(tmp_path / "cold", data)
    cluster.manage("start", "f0", code=None)
    wait_for(lambda: not cluster.pid("f0") or cluster.nodes()["f0"]["version"], "f0 to recover")
    cluster.down()
    shutil.rmtree(data)
    (tmp_path / "aside").rename(data)
    tallyfold("verify", "--data", data)


def test_an_image_of_a_running_node_needs_the_operators_word_to_catch_up(make_cluster, tmp_path):
    cluster = with_outside_store(make_cluster, tmp_path)
    data = cluster.directory / "f0/data"
    cluster.start("f0")
    cluster.converge()
    cluster.pause("f0")
    shutil.copytree(data, tmp_path / "image")
    cluster.resume("f0")
    cluster.submit([[open_account("bob", 100)]])
    cluster.converge()
    cluster.stop("f0")
    shutil.copytree(tmp_path / "image", data, dirs_exist_ok=True)
    for command in (("restore", "--from", tmp_path / "backups"), ("resync",)):
        cluster.run(*command, "--node", "f0", "--yes", "--last-copy", code=LOCKED)
    assert "versions 2 to 2" in adopt_as_told(cluster)
    cluster.start("f0")
    cluster.converge()
    assert cluster.balance("bob", "--node", "f0") == 100


def test_a_copy_from_before_a_restore_leaves_the_restored_store(make_cluster, tmp_path):
    cluster = with_outside_store(make_cluster, tmp_path)
    data = cluster.directory / "f0/data"
    cluster.start("f0")
    cluster.submit([[open_account("bob", 100)]])
    cluster.converge()
    cluster.stop("f0")
    shutil.copytree(data, tmp_path / "copy")
    cluster.run("restore", "--from", tmp_path / "backups", "--node", "f0", "--yes", "--last-copy")
    data.rename(tmp_path / "aside")
    (tmp_path / "copy").rename(data)
    cluster.run("resync", "--node", "f0", "--yes", "--last-copy", code=LOCKED)
    shutil.rmtree(data)
    tallyfold("verify", "--data", tmp_path / "aside")


def test_a_store_with_no_stamp_must_end_at_the_marker(make_cluster, tmp_path):
    cluster = with_outside_store(make_cluster, tmp_path)
    lose_stamp(tmp_path / "volume/events")
    commit_and_stop(cluster, "bob")
    lose_stamp(tmp_path / "volume/events")
    leave_unfinished_write(tmp_path)
    assert "any later version" in adopt_as_told(cluster)
    commit_and_stop(cluster, "carol")


def test_a_directory_without_markers_resyncs_with_all_its_stores_outside(make_cluster, tmp_path):
    cluster = make_cluster(validators=1, followers=1)
    cluster.converge()
    cluster.stop("f0")
    data, volume = cluster.directory / "f0/data", tmp_path / "volume"
    volume.mkdir()
    stores = ["transactions", "events", "write_sets", "accumulator", "metadata", "merkle"]
    stores += [path.name for path in data.glob("state_*")]
    for store in stores:
        (data / store).rename(volume / store)
    config = cluster.directory / "f0/node.toml"
    placed = "[storage.paths]" + "".join(f'\n{store} = "{volume}"' for store in stores)
    config.write_text(config.read_text().replace("[storage.paths]", placed))
    # The folders have no stamp yet.
    for path in data.glob("marker.*"):
        path.unlink()
    resync = ("resync", "--node", "f0", "--yes", "--last-copy")
    data.rename(tmp_path / "aside")
    data.mkdir()
    cluster.run(*resync, code=LOCKED)
    (tmp_path / "aside").rename(data)
    cluster.run(*resync, code=LOCKED)
    adopt_as_told(cluster)
    cluster.run(*resync)
    cluster.start("f0")
    cluster.converge()


def commit_and_stop(cluster, account):
    cluster.start("f0")
    cluster.submit([[open_account(account, 100)]])
    cluster.converge()
    cluster.stop("f0")


def lose_markers(data, and_stores=False):
    for path in (*data.glob("marker.*"), *(data.glob("*/*.log") if and_stores else ())):
        path.unlink()


@pytest.mark.parametrize("and_stores", [False, True])
def test_an_older_copy_without_markers_leaves_the_newer_store(make_cluster, tmp_path, and_stores):
    cluster = with_outside_store(make_cluster, tmp_path)
    data = cluster.directory / "f0/data"
    shutil.copytree(data, tmp_path / "copy")
    lose_markers(tmp_path / "copy", and_stores)
    commit_and_stop(cluster, "bob")
    data.rename(tmp_path / "aside")
    (tmp_path / "copy").rename(data)
    for command in (("restore", "--from", tmp_path / "backups"), ("resync",)):
        cluster.run(*command, "--node", "f0", "--yes", "--last-copy", code=LOCKED)
    tallyfold("verify", "--data", tmp_path / "aside")

    tallyfold("adopt", tmp_path / "volume/events", "--yes")
    cluster.run("resync", "--node", "f0", "--yes", "--last-copy")
    commit_and_stop(cluster, "carol")


@pytest.mark.parametrize("command", ["resync", "restore"])
def test_a_directory_that_lost_its_markers_must_adopt_its_store(make_cluster, tmp_path, command):
    cluster = with_outside_store(make_cluster, tmp_path)
    lose_markers(cluster.directory / "f0/data")
    source = ("--from", tmp_path / "backups") if command == "restore" else ()
    discard = (command, *source, "--node", "f0", "--yes", "--last-copy")
    cluster.run(*discard, code=LOCKED)
    assert "every version" in adopt_as_told(cluster)
    cluster.run(*discard)
    commit_and_stop(cluster, "carol")


@contextlib.contextmanager
def stand_in(tmp_path):
    folder = tmp_path / "volume/events"
    folder.rename(tmp_path / "first")
    folder.mkdir()
    yield
    shutil.rmtree(folder)
    (tmp_path / "first").rename(folder)


def restore_backup(cluster, tmp_path):
    cluster.run("restore", "--from", tmp_path / "backups", "--node", "f0", "--yes", "--last-copy")


@pytest.mark.parametrize("restored", [False, True])
def test_a_stores_volume_comes_back_after_a_stand_in(make_cluster, tmp_path, restored):
    cluster = with_outside_store(make_cluster, tmp_path)
    commit_and_stop(cluster, "bob")
    with stand_in(tmp_path):
        commit_and_stop(cluster, "carol")
        if restored:
            restore_backup(cluster, tmp_path)
    adopt_as_told(cluster)
    commit_and_stop(cluster, "dave")
    tallyfold("verify", "--data", cluster.directory / "f0/data")


def test_an_older_copy_gains_no_right_to_a_store_by_running_on_a_stand_in(make_cluster, tmp_path):
    cluster = with_outside_store(make_cluster, tmp_path)
    data = cluster.directory / "f0/data"
    shutil.copytree(data, tmp_path / "copy")
    commit_and_stop(cluster, "bob")
    data.rename(tmp_path / "aside")
    (tmp_path / "copy").rename(data)
    with stand_in(tmp_path):
        commit_and_stop(cluster, "carol")
        restore_backup(cluster, tmp_path)
    cluster.run("resync", "--node", "f0", "--yes", "--last-copy", code=LOCKED)
    shutil.rmtree(data)
    tallyfold("verify", "--data", tmp_path / "aside")


def leave_unfinished_write(tmp_path):
    with max((tmp_path / "volume/events").glob("*.log")).open("ab") as segment:
        segment.write(b"x" * 4096)


def test_a_store_moves_in_and_out_again_while_another_moves_out(make_cluster, tmp_path):
    cluster = with_outside_store(make_cluster, tmp_path)
    data, config = cluster.directory / "f0/data", cluster.directory / "f0/node.toml"
    for inward, outward in (("events", "metadata"), ("metadata", "events")):
        (tmp_path / "volume" / inward).rename(data / inward)
        (data / outward).rename(tmp_path / "volume" / outward)
        config.write_text(config.read_text().replace(f"\n{inward} = ", f"\n{outward} = "))
        commit_and_stop(cluster, outward)
        assert not list((data / inward).glob("stamp.*"))
    tallyfold("verify", "--data", data)


def test_a_volume_that_was_full_at_the_start_is_stamped_later(make_cluster, tmp_path):
    cluster = with_outside_store(make_cluster, tmp_path)
    data, volume = cluster.directory / "f0/data", tmp_path / "volume"
    lose_stamp(volume / "events")
    (volume / "events").rename(tmp_path / "events")
    with contextlib.ExitStack() as stack:
        mount_until(stack, "-t", "tmpfs", "-o", "size=64m", "none", volume)
        shutil.copytree(tmp_path / "events", volume / "events")
        with pytest.raises(OSError, match="No space"):
            (volume / "other").write_bytes(bytes(64 << 20))
        cluster.start("f0")
        cluster.converge()
        assert cluster.balance("alice", "--node", "f0") == 100
        cluster.pause("f0")
        shutil.copytree(data, tmp_path / "image")
        cluster.resume("f0")
        (volume / "other").unlink()
        cluster.submit([[open_account("bob", 100)]])
        cluster.converge()
        cluster.stop("f0")
        shutil.copytree(tmp_path / "image", data, dirs_exist_ok=True)
        cluster.run("resync", "--node", "f0", "--yes", "--last-copy", code=LOCKED)


def test_a_self_contained_copy_does_not_give_its_originals_store_away(make_cluster, tmp_path):
    cluster = with_outside_store(make_cluster, tmp_path)
    data, config = cluster.directory / "f0/data", cluster.directory / "f0/node.toml"
    placed = config.read_text()
    data.rename(tmp_path / "aside")
    shutil.copytree(tmp_path / "aside", data)
    shutil.copytree(tmp_path / "volume/events", data / "events")
    config.write_text(placed.replace(f'events = "{tmp_path / "volume"}"', ""))
    commit_and_stop(cluster, "bob")

    (tmp_path / "third").mkdir()
    config.write_text(re.sub(r"(?m)^data_dir *=.*", f'data_dir = "{tmp_path / "third"}"', placed))
    restore = ("restore", "--from", tmp_path / "backups", "--config", config)
    tallyfold(*restore, "--yes", "--last-copy", code=LOCKED)
    tallyfold("verify", "--data", tmp_path / "aside")


def test_a_relative_path_does_not_make_a_copy_the_owner(tmp_path):
    for folder in ("original/data", "volume"):
        (tmp_path / folder).mkdir(parents=True)
    (tmp_path / "original/data/events").symlink_to(tmp_path / "volume")
    replay = [BINARY, "replay", "--data", "data", one_block(tmp_path)]
    subprocess.run(replay, cwd=tmp_path / "original", check=True)
    shutil.copytree(tmp_path / "original", tmp_path / "copy", symlinks=True)
    assert subprocess.run(replay, cwd=tmp_path / "copy", check=False).returncode == LOCKED


def test_a_sandboxs_bind_mount_does_not_pass_for_a_stores_volume(tmp_path):
    data, volume, point = tmp_path / "data", tmp_path / "volume", tmp_path / "point"
    for folder in (data, volume, point):
        folder.mkdir()
    (data / "metadata").symlink_to(point)
    replay = ("replay", "--data", data, one_block(tmp_path))
    with contextlib.ExitStack() as stack:
        mount_until(stack, "--bind", volume, point)
        tallyfold(*replay)
        lose_stamp(volume)
        tallyfold(*replay)
    with contextlib.ExitStack() as stack:
        mount_until(stack, "--bind", point, point)
        tallyfold(*replay, code=NOT_FOUND)
        assert not list(point.iterdir())
        (data / "metadata.mounted").unlink()
        tallyfold(*replay)
