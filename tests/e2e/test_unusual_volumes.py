"""File systems and drives that are not as most are: subvolumes, no direct I/O and large sectors."""

import contextlib
import os
import re

import pytest
from harness import DENIED, block_lines, open_account, tallyfold
from machine import mount_until
from test_volumes import add_below, fill, system

BLOCK = block_lines([[open_account("alice", 100)]])
WARNING = "does not do all I/O directly"


@pytest.fixture
def stack():
    with contextlib.ExitStack() as opened:
        yield opened


def new_image(tmp_path, megabytes):
    image, volume = tmp_path / "image", tmp_path / "volume"
    volume.mkdir()
    image.touch()
    os.truncate(image, megabytes << 20)
    return image, volume


def test_a_validator_may_start_to_free_a_full_volume_that_has_its_data_in_a_subvolume(
    stack, make_cluster, tmp_path
):
    image, volume = new_image(tmp_path, 130)
    assert system("/sbin/mkfs.btrfs", "-q", image).returncode == 0
    mount_until(stack, "-t", "btrfs", "-o", "loop", image, volume)
    stack.callback(image.unlink)
    cluster = make_cluster(validators=1)
    cluster.down()
    assert system("btrfs", "subvolume", "create", volume / "data").returncode == 0
    assert (volume / "data").stat().st_dev != volume.stat().st_dev
    config = cluster.directory / "v0/on-btrfs.toml"
    text = config.with_name("node.toml").read_text()
    config.write_text(re.sub("^data_dir = .*", f'data_dir = "{volume}/data"', text, flags=re.M))
    add_below(config, r"\[keys]", f'pin = "{volume}/v0.pin"')
    # Small files lie among the metadata, so that must run out too.
    for _ in range(2):
        assert system("sync", "--file-system", volume).returncode == 0
        fill(volume)
    with pytest.raises(OSError, match="No space"):
        for number in range(1_000_000):
            (volume / str(number)).write_bytes(bytes(2000))

    tallyfold("config", "check", config)


@pytest.mark.parametrize("kind", ["ramfs", "journalled", "ext4", "tmpfs"])
def test_a_file_system_with_no_direct_io_is_named_once(stack, tmp_path, kind):
    image, volume = new_image(tmp_path, 200)
    if kind in ("ramfs", "tmpfs"):
        mount_until(stack, "-t", kind, "none", volume)
    else:
        assert system("/sbin/mkfs.ext4", "-q", image).returncode == 0
        options = "loop,data=journal" if kind == "journalled" else "loop"
        mount_until(stack, "-o", options, image, volume)
    stack.callback(image.unlink)
    for command in (("replay", "-"), ("verify",)):
        notes = tallyfold(*command, "--data", volume / "data", input=BLOCK).stderr
        assert notes.count(WARNING) == (kind in ("ramfs", "journalled"))


def test_a_drive_with_sectors_above_4_kib_is_refused_before_anything_is_written(stack, tmp_path):
    image, volume = new_image(tmp_path, 320)
    stack.callback(image.unlink)
    attached = system("/sbin/losetup", "--find", "--show", "--sector-size", 16384, image)
    if attached.returncode != 0:
        pytest.skip(f"this user or this kernel cannot have such a drive: {attached.stderr}")
    device = attached.stdout.strip()
    stack.callback(system, "/sbin/losetup", "--detach", device)
    made = system("/sbin/mkfs.xfs", "-q", "-b", "size=16384", "-s", "size=16384", device)
    assert made.returncode == 0, made.stderr
    mount_until(stack, device, volume)
    refusal = tallyfold("replay", "--data", volume / "data", "-", input=BLOCK, code=DENIED)
    assert "sectors of 16384 bytes" in refusal.stderr
    assert not [path for path in volume.rglob("*") if path.is_file()]
