"""Archives in format 4, which nothing can write any more. They must open whole.

All are of one ledger with a single validator, whose throwaway key is saved with them. Version 1
opens alice and bob, and each later one up to 420 pays bob 1. The followers synced at version 420.

    validator   the validator, which has pruned all but the last few versions
    sealed      a follower whose archive has every version, in sealed files
    pruned      a follower whose archive has what the validator does
    nested      the same, with the rest in a second archive inside the first
    unfinished  a follower that was killed while it built its archive
"""

import base64
import contextlib
import json
import random
import re
import shutil

import pytest
from harness import DENIED, LOCKED, NOT_FOUND, PRUNED, UNAVAILABLE, json_lines, tallyfold, wait_for
from machine import mount_until
from saved_data import inspect, install, network_of, unpack
from test_permits import set_option
from test_sync import data_of, floor_of, status_of
from test_volumes import (
    add_below,
    mount,  # noqa: F401
)

AGREED = ("--node", "f0", "--yes", "--last-copy")


@pytest.fixture
def saved(tmp_path):
    return unpack("format-4-archives", tmp_path / "saved")


@pytest.fixture
def network(saved, make_cluster):
    """It is stopped, and the archive of f0 is the last copy of most versions."""
    network = network_of(saved, make_cluster, followers=1)
    install(saved / "validator", network, "v0")
    install(saved / "sealed", network, "f0")
    return network


@pytest.fixture
def archive(network):
    return data_of(network, "f0") / "archive"


@pytest.fixture
def restore(saved, tmp_path):
    tallyfold("backup", "create", "--data", saved / "validator", "--to", tmp_path / "backups")
    return ("restore", "--from", tmp_path / "backups")


@pytest.mark.parametrize("state", ["sealed", "pruned", "nested"])
def test_the_last_copy_is_imported_and_then_passed_on(saved, network, archive, state):
    first = json.loads((saved / "ledger.json").read_text())["pruned_floor"] * (state == "pruned")
    data = install(saved / state, network, "f0")
    whole = tallyfold("verify", "--data", data).stdout
    assert f"versions {first} to 420" in whole
    network.up()
    wait_for(lambda: not archive.exists(), "the import")
    for version in (first + 2, 419):
        assert network.balance("bob", "--node", "f0", "--version", version) == version - 1
        network.run("transaction", version, 0, "--prove", "--node", "f0")
    wait_for(lambda: floor_of(network, "v0") == first, "v0 to fill in")
    network.down()
    assert tallyfold("verify", "--data", data).stdout == whole


@pytest.fixture
def ballast(network, mount, tmp_path):  # noqa: F811
    """Starts the network with no room for the archive's records, until this file is removed."""
    folder = data_of(network, "f0") / "transactions"
    folder.rename(tmp_path / "transactions")
    folder.mkdir()
    mount("-t", "tmpfs", "-o", "size=16m", "tmpfs", folder)
    shutil.copytree(tmp_path / "transactions", folder, dirs_exist_ok=True)
    (folder / "other").write_bytes(bytes(shutil.disk_usage(folder).free))
    for name in ("v0", "f0"):
        set_option(network, name, "takeover", "300ms")  # They try again after 10 or 60 of these.
    for member in ("stub0", "v0", "f0"):
        network.start(member)
    wait_for(lambda: "cannot import it now" in network.log("f0"), "the import to fail")
    network.wait_for_state("f0", "serving")
    yield folder / "other"
    network.down()


def test_one_that_does_not_fit_is_refused_until_there_is_room(ballast, network, archive):
    assert network.balance("bob", "--node", "f0") == 419
    statement = ("statement", "--json", "--node", "f0", "--limit", 500, "account", "bob")
    for read in (
        ("get", "account", "bob", "--node", "f0", "--version", 2),
        ("transaction", 2, 0, "--node", "f0"),
        (*statement, "--entries", "--version", 419),
    ):
        network.run(*read, "--timeout", "1s", code=UNAVAILABLE)
    assert archive.exists()

    ballast.unlink()
    wait_for(lambda: floor_of(network, "v0") == 0, "v0 to fill in")
    assert network.balance("bob", "--node", "v0", "--version", 2) == 1
    assert network.balance("bob", "--node", "f0", "--version", 2, "--prove") == 1
    network.run("transaction", 2, 0, "--prove", "--node", "f0")
    for kind, newest in (((), 420), (("--entries",), 419), (("--entries",), 420)):
        listed = network.run(*statement, *kind, "--version", newest)
        assert [line["version"] for line in json_lines(listed.stdout)] == [*range(newest, 0, -1)]
    wait_for(lambda: not archive.exists(), "the archive to go")


def test_the_advice_on_one_that_does_not_fit_works(ballast, network, archive, tmp_path):
    said = network.run("status", "--node", "f0").stdout
    advice = re.search("`tallyfold ([^`]*)` saves it, and `tallyfold ([^`]*)` gives it up", said)
    save, drop = (command.split() for command in advice.groups())
    backups, genesis = tmp_path / "backups", network.directory / "genesis.toml"
    tallyfold(*save[:-1], backups)
    drill = ("--data", tmp_path / "drill", "--genesis", genesis, "--version", 7)
    tallyfold("restore", "--from", backups, *drill)
    network.run(*drop, *AGREED)
    assert not archive.exists()
    network.run("get", "account", "bob", "--node", "f0", "--version", 2, code=PRUNED)


def test_a_window_that_has_passed_one_deletes_it(network, archive):
    shutil.rmtree(archive / "transactions")  # So that it cannot be imported.
    add_below(network.directory / "f0/node.toml", "data_dir =", "retain_versions = 20")
    network.up()
    assert archive.exists()

    def is_gone_after_more():
        network.submit([[]] * 20, "--as-blocks")
        return not archive.exists()

    wait_for(is_gone_after_more, "the archive to go")


def large_value(version):
    return base64.b64encode(random.Random(version - 1).randbytes(200_000)).decode()


def serves_large_values(cluster):
    for version in (1, 50, 99):
        got = cluster.get("record", "k", "--node", "f0", "--version", version, "--prove")
        assert got["value"] == large_value(version)
        cluster.run("transaction", version, 0, "--prove", "--node", "f0")


@pytest.fixture
def cramped(make_cluster, mount, tmp_path):  # noqa: F811
    """A stopped network. The archive of f0 is the last copy, and fits only on its own volume."""
    cluster = make_cluster("--segment-size", "1MiB", validators=1, followers=1)
    values = map(large_value, range(1, 101))
    blocks = [[{"write": {"puts": [{"key": "k", "value": value}]}}] for value in values]
    cluster.submit(blocks, "--as-blocks")
    cluster.run("backup", "create", "--to", tmp_path / "all", "--since", 0)
    cluster.run("backup", "create", "--to", tmp_path / "newest")
    cluster.down()
    data, volume = data_of(cluster, "f0"), tmp_path / "volume"
    mount("-t", "tmpfs", "-o", "size=16m", "tmpfs", data)
    shutil.rmtree(data_of(cluster, "v0") / "transactions")  # So that it sets nothing aside.
    for name in ("v0", "f0"):
        cluster.run("restore", "--from", tmp_path / "newest", "--node", name, *AGREED[2:])
    add_below(cluster.directory / "v0/node.toml", "data_dir =", "retain_versions = 1")
    tallyfold("restore", "--from", tmp_path / "all", "--data", volume)
    (volume / "is-archive").touch()
    (data / "archive").symlink_to(volume)
    assert shutil.disk_usage(data).free < 20_000_000
    yield cluster
    cluster.down()


def test_one_that_fits_only_its_own_volume_is_imported_there(cramped, tmp_path):
    cluster, data, volume = cramped, data_of(cramped, "f0"), tmp_path / "volume"
    cluster.start("f0")
    wait_for(lambda: any(volume.glob("imported/*/*.sealed")), "the first files to move")
    cluster.kill("f0")
    for _ in range(2):
        cluster.up()
        wait_for(lambda: not any(volume.glob("marker.*")), "the import")
        serves_large_values(cluster)
        cluster.submit([[]], "--as-blocks")
        cluster.converge()
        cluster.down()
    assert [path.name for path in volume.iterdir() if path.is_dir()] == ["imported"]
    assert "versions 0 to 102" in tallyfold("verify", "--data", data).stdout


@pytest.fixture
def imported(cramped, tmp_path):
    """The same after the import. Only f0 is stopped."""
    cramped.up()
    wait_for(lambda: not any(tmp_path.glob("volume/marker.*")), "the import")
    cramped.stop("f0")
    return cramped


def test_what_was_imported_there_outlasts_lost_markers_and_catalog(imported, tmp_path):
    data, volume = data_of(imported, "f0"), tmp_path / "volume"
    for command in (("restore", "--from", tmp_path / "newest"), ("resync",)):
        for path in [*data.glob("marker.*"), *data.glob("catalog-*")]:
            path.unlink()
        if command[0] == "restore":
            volume.rename(tmp_path / "away")
            assert "archive/imported" in imported.run(*command, *AGREED, code=UNAVAILABLE).stderr
            (tmp_path / "away").rename(volume)
        imported.run(*command, *AGREED)
        imported.up()
        wait_for(lambda: floor_of(imported, "f0") == 0, "its history to be served again")
        serves_large_values(imported)
        imported.stop("f0")


def test_what_was_imported_there_follows_its_data_directory(imported):
    old, new = data_of(imported, "f0"), imported.directory / "f0/moved"
    shutil.copytree(old, new, symlinks=True)
    (old / "archive").unlink()
    config = imported.directory / "f0/node.toml"
    config.write_text(config.read_text().replace('data_dir = "data"', 'data_dir = "moved"'))
    imported.up()

    def asked():
        return re.search(r"to be moved to (\S+),", imported.run("status", "--node", "f0").stdout)

    (folder,) = new.glob("archive/imported/*")
    folder.rename(wait_for(asked, "status to name the folder")[1])
    wait_for(lambda: not asked(), "it to find the folder")
    serves_large_values(imported)


def test_an_unfinished_one_is_kept_and_reported_until_a_window_passes_it(saved, network, archive):
    install(saved / "unfinished", network, "f0")
    last = inspect(archive)["version"]
    network.up()
    wait_for(lambda: "below a gap" in network.run("status", "--node", "f0").stdout, "the report")
    assert int(status_of(network, "f0")["history"]["paused_bytes"]) > 0
    refused = network.run("history", "drop", "--node", "f0", "--yes", code=DENIED)
    assert f"versions 0 to {last}" in refused.stderr
    network.stop("f0")

    add_below(network.directory / "f0/node.toml", "data_dir =", "retain_versions = 20")
    network.start("f0")
    wait_for(lambda: not archive.exists(), "the archive to go")
    assert network.balance("bob", "--node", "f0") == 419


def test_one_that_has_lost_a_file_of_records_is_called_damaged(network, archive):
    (records,) = archive.glob("transactions/*.sealed")
    records.unlink()
    network.up()
    wait_for(lambda: "cannot import it now" in network.log("f0"), "the report")
    assert "cannot import it now: it is damaged" in network.log("f0")
    assert "below a gap" not in network.log("f0")
    assert network.balance("bob", "--node", "f0", "--version", 419) == 418
    assert list(archive.glob("marker.*"))


def test_a_drop_that_was_interrupted_ends_at_the_next_start(network, archive):
    shutil.rmtree(archive / "transactions")  # So that only a drop can remove it.
    network.up("--allow-faults")
    wait_for(lambda: "cannot import it now" in network.log("f0"), "the report")
    removals = ("op=remove", "effect=none", "path=/archive/events", "times=forever")
    network.run("fault", "fail", "error=io", *removals, "--node", "f0")
    assert network.run("history", "drop", "--attached", *AGREED, code=None).returncode != 0
    network.kill("f0")
    assert list(archive.glob("events/*.log"))

    network.start("f0")
    wait_for(lambda: not archive.exists(), "the archive to go")
    network.wait_for_state("f0", "serving")
    assert network.balance("bob", "--node", "f0") == 419
    network.run("get", "account", "bob", "--node", "f0", "--version", 2, code=PRUNED)


def test_nothing_is_discarded_or_called_pruned_while_it_is_away(
    network, archive, restore, tmp_path
):
    volume = tmp_path / "volume"
    archive.rename(tmp_path / "unmounted")
    archive.symlink_to(volume)
    for command in (restore, ("resync",)):
        assert "mount its volume" in network.run(*command, *AGREED, code=NOT_FOUND).stderr
    network.up()
    network.run("resync", *AGREED, code=NOT_FOUND)
    old = ("--node", "f0", "--version", 10)
    network.run("get", "account", "bob", *old, "--timeout", "1s", code=UNAVAILABLE)

    (tmp_path / "unmounted").rename(volume)
    wait_for(lambda: not any(volume.glob("marker.*")), "the import")
    assert network.balance("bob", *old) == 9
    network.run("resync", *AGREED)


@pytest.mark.parametrize("sandbox", ["systemd", "container"])
def test_only_the_operator_can_call_an_empty_volume_new(network, archive, restore, sandbox):
    shutil.rmtree(archive)
    archive.mkdir()
    network.start("v0")
    network.wait_for_state("v0", "serving")
    # A container's own files are on another device than the folders that it is given.
    is_bound = sandbox == "systemd"
    source = ("--bind", archive) if is_bound else ("-t", "tmpfs", "none")
    with contextlib.ExitStack() as stack:
        mount_until(stack, *source, archive)
        for command in (restore, ("resync",)):
            network.run(*command, *(AGREED if is_bound else AGREED[:-1]), code=NOT_FOUND)
        assert not list(archive.iterdir())
        if not is_bound:
            network.run("resync", *AGREED)


def test_one_that_has_lost_its_markers_outlasts_a_restore(network, archive, restore):
    for marker in archive.glob("marker.*"):
        marker.unlink()
    archived = sorted(archive.glob("*/*"))
    network.run(*restore, *AGREED)
    network.up()
    wait_for(lambda: "marker cannot be read" in network.log("f0"), "the report")
    assert archived and sorted(archive.glob("*/*")) == archived


def test_a_drop_does_not_take_one_that_it_cannot_open_for_nothing(saved, network, archive):
    install(saved / "nested", network, "f0")
    shutil.rmtree(archive / "archive/events")
    network.up()
    wait_for(lambda: "cannot import it now" in network.log("f0"), "the report")
    drop = ("history", "drop", "--attached", "--node", "f0", "--yes")
    assert "versions 0 to" in network.run(*drop, code=DENIED).stderr
    assert list(archive.glob("archive/transactions/*.log"))
    network.run(*drop, "--last-copy")
    wait_for(lambda: not archive.exists(), "the archive to go")


@pytest.mark.parametrize("linked", ["archive", "archive/events"])
def test_a_drill_on_a_copy_spares_the_originals_linked_one(
    saved, network, restore, tmp_path, linked
):
    data = install(saved / "nested", network, "f0")
    shutil.rmtree(data / "archive/archive/events")  # So that it outlasts the start that stamps it.
    (data / linked).rename(tmp_path / "volume")
    (data / linked).symlink_to(tmp_path / "volume")
    network.up()
    network.down()
    shutil.copytree(data, tmp_path / "drill", symlinks=True)
    tallyfold(*restore, "--yes", "--last-copy", "--data", tmp_path / "drill", code=LOCKED)
    assert list(data.glob("archive/events/*.log"))


def test_an_older_copy_keeps_what_a_newer_one_put_in_it(saved, network, archive, restore, tmp_path):
    archive.rename(tmp_path / "volume")
    install(saved / "validator", network, "f0")
    archive.symlink_to(tmp_path / "volume")
    network.run(*restore, *AGREED)
    assert "versions 0 to 420" in tallyfold("verify", "--data", tmp_path / "volume").stdout


def test_a_backup_needs_no_proof_of_the_opening_beside_it(network, archive, tmp_path):
    (archive.parent / "opening-proof").unlink()  # Release 0.2.0 kept none.
    tallyfold("backup", "create", "--to", tmp_path / "backups", "--data", archive.parent)
    genesis = network.directory / "genesis.toml"
    tallyfold("backup", "verify", tmp_path / "backups", "--genesis", genesis)


@pytest.mark.parametrize("state", ["sealed", "nested"])
def test_a_backup_of_the_node_has_what_it_has_not_imported(saved, network, tmp_path, state):
    backups, genesis = tmp_path / "backups", network.directory / "genesis.toml"
    tallyfold("backup", "create", "--to", backups, "--since", 0, "--data", saved / state)
    drill = ("--data", tmp_path / "drill", "--genesis", genesis)
    tallyfold("restore", "--from", backups, *drill)
    assert "versions 0 to 420" in tallyfold("verify", "--data", tmp_path / "drill").stdout


def test_a_backup_does_not_call_its_versions_pruned(saved, network, archive, tmp_path):
    create = ("backup", "create", "--to", tmp_path / "backups", "--data")
    tallyfold(*create, saved / "unfinished/archive")
    archive.rename(tmp_path / "away")
    archive.mkdir()
    since = tallyfold(*create, archive.parent, code=UNAVAILABLE).stderr.split("--since ")[1]
    (tmp_path / "away").rename(archive)
    tallyfold(*create, archive.parent, "--since", re.match(r"\d+", since)[0])
    restored = ("--data", tmp_path / "restored", "--version", 390)
    tallyfold("restore", "--from", tmp_path / "backups", *restored)


@pytest.mark.parametrize(
    ("state", "folder"), [("sealed", "archive/"), ("nested", "archive/archive")]
)
def test_a_backup_of_the_archive_itself_is_certified(saved, network, tmp_path, state, folder):
    backups, genesis = tmp_path / "backups", network.directory / "genesis.toml"
    create = ("backup", "create", "--to", backups, "--since", 0)
    tallyfold(*create, "--data", f"{saved / state}/{folder}")
    assert (
        "whole and certified."
        in tallyfold("backup", "verify", backups, "--genesis", genesis).stdout
    )
    drill = ("--data", tmp_path / "drill", "--genesis", genesis, "--version", 7)
    tallyfold("restore", "--from", backups, *drill)


def test_a_bad_frame_in_one_costs_a_backup_only_its_version(saved, tmp_path):
    data, backups = saved / "nested", tmp_path / "backups"
    log = min(data.glob("archive/archive/transactions/*.log"))
    log.write_bytes(log.read_bytes().replace(b"alice", b"ALICE", 1))  # In version 1.
    for _ in range(2):
        made = tallyfold(
            "backup", "create", "--to", backups, "--data", data, "--since", 0, code=None
        )
        assert "versions 1 to 1 are not backed up, because the source has damage" in made.stderr
    for version in (0, 2, 300):
        drill = ("--data", tmp_path / f"drill{version}", "--version", version)
        tallyfold("restore", "--from", backups, *drill)
