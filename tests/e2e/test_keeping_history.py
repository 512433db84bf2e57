"""A resync or a restore that is short of something keeps its history, and has a way to finish."""

import json
import shutil

from harness import tallyfold, transfer, wait_for
from test_freeing_space import rewrite_records
from test_history import edit
from test_opening_file import ALICE, Ledger
from test_sync import data_of
from test_volumes import mount  # noqa: F401

DISK_FULL = 8


def set_aside(data):
    inspected = json.loads(tallyfold("inspect", "--data", data, "--json").stdout)
    return [(span["first"], span["last"]) for span in inspected.get("set_aside", [])]


def test_a_resync_needs_no_opening_file(make_cluster):
    ledger = Ledger(lambda **options: make_cluster(**{**options, "followers": 1}))
    cluster = ledger.cluster
    shutil.rmtree(data_of(cluster, "f0"))
    data_of(cluster, "f0").mkdir()
    ledger.open_with(ALICE)
    ledger.start()
    cluster.submit([[transfer("alice", "alice", 1)]])
    cluster.converge()
    ledger.file.unlink()
    cluster.run("resync", "--node", "f0", "--yes")
    wait_for(lambda: "state.jsonl" in cluster.log("f0"), "f0 to miss the file")
    cluster.converge()
    assert cluster.balance("alice", "--node", "f0") == 7


def test_a_resync_with_no_room_to_seal_waits_until_those_versions_are_dropped(make_cluster):
    cluster = make_cluster("--allow-faults", validators=1, followers=1)
    cluster.forbid_sealing("f0")
    rewrite_records(cluster, 5, 1, 10)
    cluster.converge()
    cluster.run("resync", "--node", "f0", "--yes", "--last-copy")
    wait_for(lambda: "versions 0 to 5 cannot be set aside" in cluster.log("f0"), "f0 to refuse")
    cluster.wait_for_state("f0", "disk_full")
    dropped = cluster.run("history", "drop", "--node", "f0", "--yes", "--last-copy")
    assert "versions 0 to 5 that the resync has no room to keep" in dropped.stdout
    cluster.converge()
    assert "which may cost versions 0 to 5" in cluster.log("f0")


def restore_with_room(mount, make_cluster, tmp_path, mebibytes):  # noqa: F811
    """Sets 20 MiB of history aside, and leaves this much room to restore the same again."""
    source = make_cluster("--segment-size", "64KiB", validators=1)
    last = rewrite_records(source, 1200, 1, 8 << 10)
    source.run("backup", "create", "--to", tmp_path / "backups", "--since", 0)
    source.down()
    data = tmp_path / "volume"
    data.mkdir()
    edit(source.directory / "v0/node.toml", r"^data_dir = .*", f'data_dir = "{data}"')
    mount("-t", "tmpfs", "-o", "size=300m", "tmpfs", data)
    restore = ("restore", "--from", tmp_path / "backups", "--node", "v0", "--yes", "--last-copy")
    source.run(*restore)
    source.run(*restore, "--version", 0)
    with open(data / "other", "wb") as other:
        other.write(bytes(shutil.disk_usage(data).free - (mebibytes << 20)))
    return source, restore, last


def test_a_restore_seals_when_it_is_short_of_room(mount, make_cluster, tmp_path):  # noqa: F811
    cluster, restore, last = restore_with_room(mount, make_cluster, tmp_path, 34)
    cluster.run(*restore)
    assert set_aside(tmp_path / "volume") == [(0, last)]


def test_history_is_dropped_beside_an_unfinished_restore(mount, make_cluster, tmp_path):  # noqa: F811
    cluster, restore, last = restore_with_room(mount, make_cluster, tmp_path, 0)
    cluster.run(*restore, "--version", 60, code=DISK_FULL)
    dropped = cluster.run("history", "drop", "--node", "v0", "--yes", "--last-copy")
    assert f"to {last}" in dropped.stdout
    cluster.run(*restore, "--version", 60)
    assert set_aside(tmp_path / "volume") == []


def test_a_restore_lifts_a_halt_for_damage(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    rewrite_records(cluster, 5, 1, 10)
    cluster.run("backup", "create", "--to", tmp_path / "backups", "--since", 0)
    cluster.stop("v0")
    shutil.rmtree(data_of(cluster, "v0") / "transactions")
    cluster.manage("start", "v0", code=None)
    cluster.wait_for_state("v0", "halted")
    cluster.stop("v0")
    cluster.run("restore", "--from", tmp_path / "backups", "--node", "v0", "--yes")
    assert not json.loads(cluster.run("halt", "show", "--json", "--node", "v0").stdout)["halted"]
