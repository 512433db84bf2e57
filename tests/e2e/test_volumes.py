"""Where a node's data is: links, mounts, lost volumes, and files that are not its own."""

import contextlib
import json
import os
import re
import shutil
import subprocess

import harness
import pytest
from harness import block_lines, open_account, tallyfold, wait_for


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

        def mount(*arguments):
            if not shutil.which("mount") or system("mount", *arguments).returncode != 0:
                pytest.skip("this user or this kernel cannot make that mount")
            stack.callback(system, "umount", "--lazy", arguments[-1])

        yield mount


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
        if not shutil.which("setpriv") or system(*check[:3], "true").returncode != 0:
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


def test_a_full_disk_does_not_block_recovery_after_a_copy_by_reflinks(mount, tmp_path):
    image, volume = tmp_path / "image", tmp_path / "volume"
    volume.mkdir()
    image.touch()
    os.truncate(image, 300 << 20)
    if not shutil.which("mkfs.xfs") or system("mkfs.xfs", "-q", image).returncode != 0:
        pytest.skip("there is no mkfs.xfs")
    mount("-o", "loop", image, volume)
    data, blocks = volume / "data", tmp_path / "blocks.jsonl"
    blocks.write_text(block_lines([[open_account("alice", 100)]]))
    tallyfold("replay", "--data", data, blocks)
    assert system("cp", "-a", "--reflink=always", data, volume / "copy").returncode == 0
    with open(volume / "filler", "wb") as filler:
        for step in (1 << 20, 4096):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, step)

    # It has to recover before it can check the block that it holds.
    tallyfold("replay", "--data", data, blocks)
    image.unlink()
