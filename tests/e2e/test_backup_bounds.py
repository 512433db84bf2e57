"""What backups and restores prove and how much memory they take, and a resync on a full disk."""

import base64
import contextlib
import itertools
import os
import re
import shutil
import subprocess
import sys
from hashlib import sha256

import harness
import pytest
from harness import INVALID, MISMATCH, open_account, tallyfold, wait_for
from machine import SANITIZED, mount_until

CORRUPT = 10


@pytest.fixture
def pruned(make_cluster, tmp_path):
    """A stopped ledger that has pruned version 0, and a genesis with other opening balances."""
    cluster = make_cluster("--accounts", 10, "--retain", 4, validators=1)

    def has_pruned():
        cluster.submit([[open_account(os.urandom(8).hex(), 1)]])
        return cluster.run("get", "--version", 0, "account", "x", code=None).returncode != 0

    wait_for(has_pruned, "version 0 to be pruned")
    cluster.down()
    text = (cluster.directory / "genesis.toml").read_text()
    other = tmp_path / "other.toml"
    other.write_text(text.replace("generated_balance = 1", "generated_balance = 2"))
    assert other.read_text() != text
    return cluster.directory / "v0/data", other


def test_a_pruned_nodes_backup_is_refused_for_other_opening_balances(pruned, tmp_path):
    (data, other), backups = pruned, tmp_path / "backups"
    tallyfold("backup", "create", "--data", data, "--to", backups)
    tallyfold("backup", "verify", backups, "--genesis", other, code=MISMATCH)
    restore = ("restore", "--from", backups, "--data", tmp_path / "new", "--yes")
    tallyfold(*restore, "--genesis", other, code=MISMATCH)


def test_a_backup_with_no_proof_is_refused_for_other_opening_balances(pruned, tmp_path):
    (data, other), backups = pruned, tmp_path / "backups"
    (data / "opening-proof").unlink()
    tallyfold("backup", "create", "--data", data, "--to", backups)
    restore = ("restore", "--from", backups, "--data", tmp_path / "new")
    for command in (("backup", "verify", backups), restore):
        refused = tallyfold(*command, "--genesis", other, code=MISMATCH)
        assert "--accept-unproved-opening" in refused.stderr
    assert not (tmp_path / "new").exists()


def large_writes(keys):
    puts = ({"key": key, "value": base64.b64encode(os.urandom(4_000_000)).decode()} for key in keys)
    return [{"write": {"puts": [put]}} for put in puts]


@pytest.fixture
def dear(make_cluster, tmp_path):
    """A network of 256 MiB, backed up at version 0, whose version 1 has 24 MB of values."""
    cluster = make_cluster("--memory", "256MiB", validators=1)
    cluster.run("backup", "create", "--to", tmp_path / "backups")
    cluster.submit([large_writes("012345")], "--as-blocks")
    return cluster


def peak_mib_of(*arguments, code=0):
    """A small process starts it, since a child's peak counts from its parent's size."""
    if SANITIZED:
        pytest.skip("a sanitizer takes memory of its own")
    launcher = (
        "import resource, subprocess, sys; print(subprocess.run(sys.argv[1:]).returncode); "
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"
    )
    command = [sys.executable, "-c", launcher, harness.BINARY, *arguments]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    *_, exit_code, peak_kib = result.stdout.splitlines()
    assert code is None or int(exit_code) == code, result.stderr
    return int(peak_kib) / 1024


def test_a_snapshot_at_a_dear_version_fits_the_networks_memory(dear, tmp_path):
    create = ("backup", "create", "--cluster", dear.directory, "--to", tmp_path / "snapshot")
    assert peak_mib_of(*create, "--memory", "256MiB") <= 256


@pytest.mark.parametrize("stopped", [False, True])
def test_a_backup_that_cannot_hold_a_version_names_the_memory_for_it(dear, tmp_path, stopped):
    if stopped:
        dear.down()
    source = ("--data", dear.directory / "v0/data") if stopped else ("--cluster", dear.directory)
    create = ("backup", "create", *source, "--to", tmp_path / "snapshot", "--memory")
    refusal = tallyfold(*create, "64MiB", code=INVALID).stderr
    assert peak_mib_of(*create, "64MiB", code=INVALID) <= 64
    needed_mib = int(re.search(r"--memory (\d+)MiB", refusal)[1])
    assert needed_mib <= 256
    assert peak_mib_of(*create, f"{needed_mib}MiB") <= needed_mib


@pytest.mark.parametrize("command", ["verify", "restore"])
def test_a_command_that_cannot_prove_a_version_names_the_memory_for_it(dear, tmp_path, command):
    def arguments(backups):
        if command == "verify":
            return ("backup", "verify", tmp_path / backups, "--memory")
        return ("restore", "--from", tmp_path / backups, "--data", tmp_path / "new", "--memory")

    for backups in ("backups", "snapshot"):
        dear.run("backup", "create", "--to", tmp_path / backups)
        assert peak_mib_of(*arguments(backups), "64MiB", code=INVALID) <= 64
    assert not (tmp_path / "new").exists()
    refusal = tallyfold(*arguments("snapshot"), "64MiB", code=INVALID).stderr
    needed_mib = int(re.search(r"--memory (\d+)MiB", refusal)[1])
    assert needed_mib <= 256
    assert peak_mib_of(*arguments("snapshot"), f"{needed_mib}MiB") <= needed_mib


def test_a_large_file_is_checked_for_damage_in_any_memory(dear, tmp_path):
    snapshot = tmp_path / "snapshot"
    create = ("backup", "create", "--cluster", dear.directory, "--to", snapshot)
    tallyfold(*create)
    dear.submit([[open_account("alice", 1)]])
    assert peak_mib_of(*create, "--memory", "64MiB", code=INVALID) <= 64
    assert peak_mib_of(*create, "--memory", "256MiB") <= 256
    dear.submit([[open_account("bob", 1)]])
    assert peak_mib_of(*create, "--memory", "64MiB", "--quick") <= 64

    (records,) = snapshot.glob("*/records")
    with open(records, "r+b") as file:
        file.seek(40_000_000)
        file.write(bytes(16))
    assert peak_mib_of("backup", "verify", snapshot, "--memory", "64MiB", code=CORRUPT) <= 64


def test_a_backup_of_a_version_that_crowds_one_shard_fits_any_memory(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    cluster.submit([[open_account("alice", 1)]])
    cluster.run("backup", "create", "--to", tmp_path / "early")
    names = (str(n) for n in itertools.count() if sha256(b"r/%d" % n).digest()[0] < 16)
    cluster.submit([large_writes(itertools.islice(names, 12))], "--as-blocks")
    cluster.down()
    # This is as if the node had been killed before the shard's first checkpoint.
    for checkpoint in cluster.directory.glob("v0/data/merkle/tree_00_*"):
        checkpoint.unlink()
    create = ("backup", "create", "--data", cluster.directory / "v0/data", "--to", tmp_path / "to")
    assert peak_mib_of(*create, "--memory", "64MiB", code=INVALID) <= 64
    assert peak_mib_of(*create, "--memory", "512MiB") <= 512
    over = (
        "restore",
        "--from",
        tmp_path / "early",
        "--data",
        cluster.directory / "v0/data",
        "--yes",
    )
    assert peak_mib_of(*over, "--memory", "64MiB", code=INVALID) <= 64
    assert "needs more memory" in tallyfold(*over, "--memory", "64MiB", code=INVALID).stderr


def test_a_restore_stops_at_a_block_that_its_memory_cannot_hold(dear, tmp_path):
    dear.run("backup", "create", "--to", tmp_path / "backups")
    restore = ("restore", "--from", tmp_path / "backups", "--data", tmp_path / "new")
    assert "version 1 needs more" in tallyfold(*restore, "--memory", "128MiB", code=INVALID).stderr
    tallyfold(*restore, "--memory", "256MiB")


def test_a_resync_gets_a_validator_off_a_disk_with_no_byte_free(cleanup, make_cluster, tmp_path):
    cluster = make_cluster("--accounts", 20000)
    cluster.submit([[open_account("alice", 100)]])
    cluster.converge()
    cluster.stop("v3")
    volume, config = tmp_path / "volume", cluster.directory / "v3/node.toml"
    volume.mkdir()
    mount_until(cleanup, "-t", "tmpfs", "-o", "size=64m", "none", volume)
    data = cluster.directory / "v3/data"
    shutil.copytree(data, volume / "data")
    config.write_text(
        config.read_text().replace('data_dir = "data"', f'data_dir = "{volume}/data"')
    )
    (volume / "data/reserve").unlink()
    with open(volume / "filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
        while True:
            filler.write(bytes(1 << 20))

    cluster.run("resync", "--node", "v3", "--yes")
    cluster.start("v3")
    wait_for(lambda: "discarding the stores" in cluster.log("v3"), "the discard to begin")
    wait_for(lambda: "with no commit point" in cluster.log("v3").split("discarding")[-1], "its end")
    (volume / "filler").unlink()
    cluster.converge()
    assert cluster.balance("alice", "--node", "v3") == 100
