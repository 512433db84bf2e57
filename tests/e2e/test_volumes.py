"""Where a node's data is: links, mounts, lost volumes, and files that are not its own."""

import contextlib
import functools
import json
import os
import re
import shutil
import subprocess

import harness
import pytest
from harness import block_lines, open_account, tallyfold, wait_for
from machine import mount_until
from saved_data import checksum


def system(*command):
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)


def add_below(config, line, setting):
    text, count = re.subn(f"^{line}.*", rf"\g<0>\n{setting}", config.read_text(), flags=re.M)
    assert count == 1
    config.write_text(text)


@pytest.fixture
def mount(tmp_path):
    """Mounts under the test's own folder. A test names it before any cluster, which stops first."""
    with contextlib.ExitStack() as stack:
        yield functools.partial(mount_until, stack)


def test_a_first_start_keeps_what_is_in_archive(tmp_path):
    kept = [tmp_path / "one/archive/2025/payments.csv", tmp_path / "disk/backups/last-year"]
    for path in kept:
        path.parent.mkdir(parents=True)
        path.write_text("mine")
    (tmp_path / "two").mkdir()
    (tmp_path / "two/archive").symlink_to(tmp_path / "disk")
    blocks = tmp_path / "blocks.jsonl"
    blocks.write_text(block_lines([[open_account("alice", 100)]]))
    for data in ("one", "two"):
        tallyfold("replay", "--data", tmp_path / data, blocks)
    assert all(path.exists() for path in kept)


@pytest.mark.parametrize("way", ["link", "mount"])
def test_a_resync_leaves_a_store_where_it_was_put(mount, make_cluster, tmp_path, way):
    cluster = make_cluster()
    cluster.submit([[open_account("alice", 100)]])
    cluster.stop("v3")
    folder, volume = cluster.directory / "v3/data/events", tmp_path / "volume"
    folder.rename(volume)
    (volume / "backup").write_text("mine")
    if way == "link":
        folder.symlink_to(volume)
    else:
        folder.mkdir()
        mount("--bind", volume, folder)
    cluster.run("resync", "--node", "v3", "--yes")
    cluster.start("v3")
    cluster.converge()
    assert cluster.balance("alice", "--node", "v3") == 100
    assert (volume / "backup").exists()
    assert list(volume.glob("*.log"))
    cluster.down()
    if way == "mount":
        system("umount", folder)


def test_every_command_gives_one_answer_for_a_lost_volume(make_cluster, tmp_path):
    cluster = make_cluster()
    cluster.submit([[open_account("alice", 100)]])
    cluster.run("backup", "create", "--to", tmp_path / "backups")
    cluster.stop("v3")
    volume, data = tmp_path / "volume", cluster.directory / "v3/data"
    volume.mkdir()
    (data / "events").rename(volume / "events")
    config = cluster.directory / "v3/node.toml"
    add_below(config, r"\[storage.paths]", f'events = "{volume}"')
    cluster.start("v3")
    cluster.converge()
    cluster.stop("v3")

    def answers():
        commands = [
            ("node", "--config", config),
            ("config", "check", config),
            ("halt", "show", "--config", config),
            ("resync", "--config", config, "--yes"),
            ("restore", "--from", tmp_path / "backups", "--config", config),
        ]
        errors = [tallyfold(*command, code=harness.NOT_FOUND).stderr for command in commands]
        (answer,) = {error.splitlines()[-1] for error in errors}
        return answer

    shutil.rmtree(volume / "events")
    assert f"{volume / 'events'} is missing" in answers()
    assert not list(volume.iterdir())

    (volume / "events").mkdir()
    cluster.start("v3")
    cluster.converge()
    status = json.loads(cluster.run("status", "--node", "v3", "--json").stdout)
    assert int(status["counters"]["repairs"]) == 1
    cluster.stop("v3")
    tallyfold("verify", "--data", data)

    add_below(config, "data_dir = ", f'volume = "{data}"')
    assert "is that volume mounted" in answers()


def test_a_sandboxs_bind_mounts_neither_hide_a_volume_nor_pass_for_one(mount, tmp_path, base_port):
    cluster = harness.Cluster(tmp_path / "cluster")
    cluster.up("--validators", 1, "--base-port", base_port, "--threads", 2)
    cluster.down()
    volume = tmp_path / "my volume"
    (volume / "data").mkdir(parents=True)
    config = cluster.directory / "v0/node.toml"
    place = f'data_dir = "{volume}/data"\nvolume = "{volume}"'
    config.write_text(re.sub(r"^data_dir = .*", place, config.read_text(), flags=re.M))

    # This is what systemd makes of ReadWritePaths.
    mount("--bind", volume, volume)
    tallyfold("config", "check", config, code=harness.NOT_FOUND)
    mount("-t", "tmpfs", "none", volume)
    (volume / "data").mkdir()
    mount("--bind", volume / "data", volume / "data")
    tallyfold("config", "check", config)


def test_config_check_refuses_data_that_its_user_cannot_write(make_cluster):
    cluster = make_cluster(validators=1)
    cluster.down()
    check = [harness.BINARY, "config", "check", cluster.directory / "v0/node.toml"]
    if os.geteuid() == 0:
        # Root owns the files, and obeys their modes once it has lost this capability.
        check = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override", *check]
        if system(*check[:3], "true").returncode != 0:
            pytest.skip("root cannot give up its capability here")
    assert system(*check).returncode == 0
    data = cluster.directory / "v0/data"
    for path in (data, data / "merkle", *data.glob("events/*.log"), *data.glob("votes/*")):
        mode = path.stat().st_mode
        path.chmod(0o555)
        result = system(*check)
        path.chmod(mode)
        assert result.returncode == harness.DENIED, path
        assert str(path) in result.stderr


def test_a_validator_whose_files_are_deleted_votes_only_from_new_ones(make_cluster):
    cluster = make_cluster()
    cluster.submit([[open_account("alice", 100)]])
    cluster.converge()
    data = cluster.directory / "v3/data"
    # A paused node sees all of it go at once, however slow the removal.
    cluster.pause("v3")
    for path in data.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    cluster.resume("v3")
    wait_for((data / "marker.0").exists, "the idle node to notice")
    cluster.submit([[open_account("bob", 5)]])
    cluster.converge()
    cluster.stop("v2")
    cluster.submit([[open_account("carol", 7)]])
    assert list(data.glob("votes/*/*.log"))
    assert cluster.balance("alice", "--node", "v3") == 100


def fill(volume):
    with open(volume / "filler", "ab") as filler:
        for step in (1 << 20, 4096):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)


def test_a_full_btrfs_volume_recovers_from_a_crash_between_the_markers_copies(mount, tmp_path):
    image, volume = tmp_path / "image", tmp_path / "volume"
    volume.mkdir()
    image.touch()
    os.truncate(image, 130 << 20)
    assert system("/sbin/mkfs.btrfs", "-q", image).returncode == 0
    mount("-t", "btrfs", "-o", "loop", image, volume)
    data, blocks = volume / "data", tmp_path / "blocks.jsonl"
    blocks.write_text(block_lines([[open_account("alice", 100)]]))
    tallyfold("replay", "--data", data, blocks)
    older = (data / "marker.1").read_bytes()
    blocks.write_text(block_lines([[open_account("alice", 100)], [open_account("bob", 1)]]))
    tallyfold("replay", "--data", data, blocks)
    (data / "marker.1").write_bytes(older)
    (data / "reserve").unlink()
    for _ in range(2):  # Freed space comes back only with a sync.
        assert system("sync", "--file-system", volume).returncode == 0
        fill(volume)

    # It holds both blocks, so it has none to commit.
    assert tallyfold("replay", "--data", data, blocks).stdout == ""
    assert (data / "marker.1").read_bytes() != older
    image.unlink()


def test_a_full_disk_does_not_block_recovery_after_a_copy_by_reflinks(mount, tmp_path):
    image, volume = tmp_path / "image", tmp_path / "volume"
    volume.mkdir()
    image.touch()
    os.truncate(image, 300 << 20)
    assert system("/sbin/mkfs.xfs", "-q", image).returncode == 0
    mount("-o", "loop", image, volume)
    data, blocks = volume / "data", tmp_path / "blocks.jsonl"
    blocks.write_text(block_lines([[open_account("alice", 100)]]))
    tallyfold("replay", "--data", data, blocks)
    assert system("cp", "-a", "--reflink=always", data, volume / "copy").returncode == 0
    fill(volume)

    # It has to recover before it can check the block that it holds.
    tallyfold("replay", "--data", data, blocks)
    image.unlink()


def files_in(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def place_events(cluster, name, volume):
    """Moves a stopped node's events to another volume, and starts it."""
    volume.mkdir()
    (cluster.directory / name / "data/events").rename(volume / "events")
    add_below(cluster.directory / name / "node.toml", r"\[storage.paths]", f'events = "{volume}"')
    cluster.start(name)
    cluster.converge()


def set_data_dir(config, data, to=None):
    text = re.sub(r"^data_dir = .*", f'data_dir = "{data}"', config.read_text(), flags=re.M)
    (to or config).write_text(text)


@pytest.mark.parametrize("owner", ["running", "stopped", "away"])
def test_a_restore_drill_spares_the_store_of_the_real_node(make_cluster, tmp_path, owner):
    cluster = make_cluster(validators=1)
    cluster.run("backup", "create", "--to", tmp_path / "backups")
    cluster.stop("v0")
    place_events(cluster, "v0", tmp_path / "volume")
    cluster.submit([[open_account("alice", 100)]])
    data, drill = cluster.directory / "v0/data", cluster.directory / "v0/drill.toml"
    (tmp_path / "drill").mkdir()
    set_data_dir(cluster.directory / "v0/node.toml", tmp_path / "drill", to=drill)
    if owner != "running":
        cluster.stop("v0")
    if owner == "away":
        data.rename(tmp_path / "unmounted")
    before = files_in(tmp_path / "volume")

    restore = ("restore", "--from", tmp_path / "backups", "--config", drill, "--yes", "--last-copy")
    tallyfold(*restore, code=harness.LOCKED)
    assert files_in(tmp_path / "volume") == before
    assert not list((tmp_path / "drill").iterdir())


def test_two_nodes_cannot_share_a_stores_folder_but_one_may_move(make_cluster, tmp_path):
    cluster = make_cluster(validators=1, followers=1)
    cluster.submit([[open_account("alice", 100)]])
    cluster.stop("v0")
    place_events(cluster, "v0", tmp_path / "volume")
    cluster.down()
    config = cluster.directory / "f0/node.toml"
    add_below(config, r"\[storage.paths]", f'events = "{tmp_path / "volume"}"')
    before = files_in(tmp_path / "volume")
    resync = ("resync", "--config", config, "--yes", "--last-copy")
    for command in (("config", "check", config), resync, ("node", "--config", config)):
        assert "v0/data" in tallyfold(*command, code=harness.LOCKED).stderr
    assert files_in(tmp_path / "volume") == before

    (cluster.directory / "v0/data").rename(tmp_path / "moved")
    set_data_dir(cluster.directory / "v0/node.toml", tmp_path / "moved")
    tallyfold("config", "check", cluster.directory / "v0/node.toml", code=harness.LOCKED)
    tallyfold("adopt", tmp_path / "volume/events", "--data", tmp_path / "moved", "--yes")
    for name in ("v0", "stub0"):
        cluster.start(name)
    cluster.wait_for_state("v0", "serving")
    assert cluster.balance("alice", "--node", "v0") == 100


def test_no_command_writes_into_another_ledgers_directory(make_cluster):
    owner = make_cluster("--ledger", "owner", validators=1)
    other = make_cluster("--ledger", "other", validators=1, followers=1)
    owner.down()
    other.down()
    data, config = owner.directory / "v0/data", other.directory / "v0/node.toml"
    set_data_dir(config, data)
    before = files_in(data)
    for command in (
        ("config", "check", config),
        ("resync", "--config", config, "--yes", "--last-copy"),
        ("halt", "clear", "--config", config, "--yes"),
        ("permit", "--config", config, "--version", 1),
    ):
        tallyfold(*command, code=harness.MISMATCH)
    assert files_in(data) == before


def test_another_ledgers_directory_is_not_blamed_on_an_outside_store(make_cluster, tmp_path):
    owner = make_cluster("--ledger", "owner", validators=1)
    other = make_cluster("--ledger", "other", validators=1)
    other.run("backup", "create", "--to", tmp_path / "backups")
    owner.down()
    other.stop("v0")
    place_events(other, "v0", tmp_path / "volume")
    other.down()
    config = other.directory / "v0/node.toml"
    set_data_dir(config, owner.directory / "v0/data")
    for command in (("node",), ("config", "check"), ("restore", "--from", tmp_path / "backups")):
        tallyfold(*command, "--config", config, code=harness.MISMATCH)


def raise_format(marker):
    saved = marker.read_bytes()
    length = int.from_bytes(saved[12:16], "big")
    newer = saved[:8] + (1000).to_bytes(4, "big") + saved[12 : length - 8]
    marker.write_bytes(newer + checksum(newer) + saved[length:])


def test_no_command_writes_into_a_directory_of_a_newer_format(make_cluster):
    cluster = make_cluster(validators=1, followers=1)
    cluster.down()
    data, config = cluster.directory / "v0/data", cluster.directory / "v0/node.toml"
    for marker in data.glob("marker.*"):
        raise_format(marker)
    before = files_in(data)
    for command in (
        ("resync", "--yes", "--last-copy"),
        ("halt", "clear", "--yes"),
        ("config", "check"),
        ("permit", "--version", 1),
        ("node",),
    ):
        tallyfold(*command, "--config", config, code=harness.NEWER_FORMAT)
    assert files_in(data) == before


@pytest.mark.parametrize("halts", ["at its start", "while running"])
def test_a_running_node_obeys_no_command_under_a_bare_mount_point(
    mount, make_cluster, tmp_path, halts
):
    cluster = make_cluster()
    cluster.submit([[open_account("alice", 100)]])
    cluster.stop("v3")
    data, volume = cluster.directory / "v3/data", tmp_path / "volume"
    data.rename(volume)
    data.mkdir()
    mount("--bind", volume, data)
    if halts == "at its start":
        add_below(cluster.directory / "v3/node.toml", "data_dir = ", f'volume = "{data}"')
        for marker in volume.glob("marker.*"):
            marker.unlink()
    cluster.start("v3")
    cluster.wait_for_state("v3", "halted" if halts == "at its start" else "serving")
    system("umount", "--lazy", data)
    cluster.submit([[open_account("bob", 5)]])
    cluster.wait_for_state("v3", "halted")

    for command in (("halt", "clear"), ("resync",)):
        cluster.run(*command, "--node", "v3", "--yes", code=harness.NOT_FOUND)
    assert not list(data.iterdir())

    mount("--bind", volume, data)
    cluster.run("resync", "--node", "v3", "--yes")
    cluster.converge()
    cluster.down()
    system("umount", data)


# Answers as a kernel before Linux 5.8 does, which knows neither mount ids nor mount roots.
OLD_STATX = """
#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int statx(int at, const char* path, int flags, unsigned mask, struct statx* facts) {
  if (syscall(SYS_statx, at, path, flags, mask, facts) != 0) return -1;
  facts->stx_mask &= ~STATX_MNT_ID;
  facts->stx_mnt_id = 0;
  facts->stx_attributes &= ~STATX_ATTR_MOUNT_ROOT;
  facts->stx_attributes_mask &= ~STATX_ATTR_MOUNT_ROOT;
  return 0;
}
"""


@pytest.mark.parametrize("kernel", ["this", "old"])
def test_a_store_is_not_rebuilt_under_its_own_mount_point(mount, tmp_path, monkeypatch, kernel):
    if kernel == "old":
        build = ["cc", "-shared", "-fPIC", "-o", tmp_path / "old.so", "-x", "c", "-"]
        subprocess.run(build, input=OLD_STATX, text=True, check=True)
        monkeypatch.setenv("LD_PRELOAD", str(tmp_path / "old.so"))
        options = os.environ.get("ASAN_OPTIONS", "")
        monkeypatch.setenv("ASAN_OPTIONS", f"{options}:verify_asan_link_order=0")
    data, volume, blocks = tmp_path / "data", tmp_path / "volume", tmp_path / "blocks.jsonl"
    blocks.write_text(block_lines([[open_account("alice", 100)]]))
    folder = data / "metadata"
    folder.mkdir(parents=True)
    volume.mkdir()
    mount("--bind", volume, folder)
    tallyfold("replay", "--data", data, blocks)
    assert system("cp", "-a", data, tmp_path / "copy").returncode == 0
    tallyfold("replay", "--data", tmp_path / "copy", blocks)

    system("umount", folder)
    refused = tallyfold("replay", "--data", data, blocks, code=harness.NOT_FOUND)
    assert not list(folder.iterdir())
    assert f"delete {data / 'metadata.mounted'}" in refused.stderr
    (data / "metadata.mounted").unlink()
    tallyfold("replay", "--data", data, blocks)
    tallyfold("verify", "--data", data)


def test_a_data_directory_from_a_containers_image_is_not_taken_for_another(
    mount, make_cluster, tmp_path
):
    cluster = make_cluster(validators=1, followers=1)
    cluster.stop("f0")
    # So many that it takes a snapshot, which begins with a rollback.
    cluster.submit([[open_account(str(number), 1)] for number in range(100)], "--as-blocks")
    for name in ("image/data", "upper", "work", "root"):
        (tmp_path / name).mkdir(parents=True)
    layers = f"lowerdir={tmp_path}/image,upperdir={tmp_path}/upper,workdir={tmp_path}/work"
    mount("-t", "overlay", "overlay", "-o", layers, tmp_path / "root")
    set_data_dir(cluster.directory / "f0/node.toml", tmp_path / "root/data")
    cluster.start("f0")
    wait_for(lambda: cluster.nodes()["f0"]["state"] in ("serving", "halted"), "f0 to settle")
    assert cluster.balance("39", "--node", "f0") == 1


def test_a_volume_may_be_mounted_on_a_read_only_image(mount, tmp_path):
    for name in ("image/data", "root", "volume"):
        (tmp_path / name).mkdir(parents=True)
    assert system("mksquashfs", tmp_path / "image", tmp_path / "image.sq").returncode == 0
    mount("-o", "loop,ro", tmp_path / "image.sq", tmp_path / "root")
    mount("--bind", tmp_path / "volume", tmp_path / "root/data")
    blocks = tmp_path / "blocks.jsonl"
    blocks.write_text(block_lines([[open_account("alice", 100)]]))
    tallyfold("replay", "--data", tmp_path / "root/data", blocks)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write as another user")
def test_what_root_restores_belongs_to_the_nodes_user(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    cluster.submit([[open_account("alice", 100)]])
    cluster.run("backup", "create", "--to", tmp_path / "backups")
    cluster.down()
    data, nobody = cluster.directory / "v0/data", 65534
    assert system("chown", "-R", f"{nobody}:{nobody}", data).returncode == 0
    cluster.run("restore", "--from", tmp_path / "backups", "--node", "v0", "--yes", "--last-copy")
    assert {(path.stat().st_uid, path.stat().st_gid) for path in data.rglob("*")} == {
        (nobody, nobody)
    }
