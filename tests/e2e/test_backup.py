"""Backups of running and stopped nodes, and restores."""

import json
import shutil

import pytest
from harness import (
    CANCELLED,
    DENIED,
    LOCKED,
    MISMATCH,
    NOT_FOUND,
    block_lines,
    finish_load,
    json_lines,
    open_account,
    spawn,
    tallyfold,
    transfer,
    wait_for,
)

CORRUPT = 10

BLOCKS = [[open_account(f"a{n}", 100) for n in range(500)]] + [
    [transfer(f"a{n}", f"a{n + 1}", 7)] for n in range(11)
]


def replay(data, blocks):
    """Returns the state root of each new version."""
    output = tallyfold("replay", "--data", data, "-", input=block_lines(blocks)).stdout
    return {line["version"]: line["state_root"] for line in json_lines(output)}


def restore(backups, *options):
    return json.loads(tallyfold("restore", "--from", backups, "--json", *options).stdout)


def contents(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.fixture
def roots(tmp_path):
    """Leaves `backups` with a snapshot of version 4 and the blocks up to 12."""
    found = {}
    for count in (4, 12):
        found |= replay(tmp_path / "source", BLOCKS[:count])
        tallyfold("backup", "create", "--data", tmp_path / "source", "--to", tmp_path / "backups")
    return found


def test_any_backed_up_version_restores_and_the_ledger_goes_on(tmp_path, roots):
    backups = tmp_path / "backups"
    listed = json.loads(tallyfold("backup", "list", backups, "--json").stdout)["backups"]
    spans = [(b["oldest_version"], b["version"], b["snapshot_version"]) for b in listed]
    assert spans == [(4, 4, 4), (4, 12, None)]
    tallyfold("backup", "verify", backups)

    for version in (4, 7, 12):
        data = tmp_path / f"at {version} é"
        restored = restore(backups, "--data", data, "--version", version)
        assert restored == {"version": version, "state_root": roots[version]}
        tallyfold("verify", "--data", data)
        assert replay(data, BLOCKS) == {v: root for v, root in roots.items() if v > version}
    for version in (3, 13):
        options = ("--data", tmp_path / "none", "--version", version)
        tallyfold("restore", "--from", backups, *options, code=NOT_FOUND)
    assert not (tmp_path / "none").exists()


def test_existing_data_is_kept_unless_the_user_agrees(tmp_path, roots):
    source, options = tmp_path / "source", ("--version", 5)
    before = contents(source)
    refused = tallyfold(
        "restore", "--from", tmp_path / "backups", "--data", source, *options, code=CANCELLED
    )
    assert "a ledger at version 12" in refused.stderr
    assert contents(source) == before
    # The backups hold versions 4 to 12, and nothing else holds the ones before.
    command = ("restore", "--from", tmp_path / "backups", "--data", source, *options, "--yes")
    assert "versions 1 to 3" in tallyfold(*command, code=DENIED).stderr
    assert contents(source) == before
    restored = restore(tmp_path / "backups", "--data", source, *options, "--yes", "--last-copy")
    assert restored["state_root"] == roots[5]


@pytest.mark.parametrize(
    "pattern", ["*4/chunk-50-4", "*4/records", "*12/manifest", "*12/history-*"]
)
@pytest.mark.parametrize("harm", ["flip", "shorten", "delete"])
def test_a_damaged_backup_is_refused_by_name(tmp_path, roots, pattern, harm):
    backups, source = tmp_path / "backups", tmp_path / "source"
    [path] = backups.glob(pattern)
    whole = path.read_bytes()
    path.unlink()
    if harm != "delete":
        path.write_bytes(whole[:-1] + (bytes([whole[-1] ^ 1]) if harm == "flip" else b""))

    before = contents(source)
    for command in (
        ("backup", "verify", backups),
        ("restore", "--from", backups, "--data", source, "--yes"),
    ):
        assert f"{path.parent}/{path.name[:28]}" in tallyfold(*command, code=CORRUPT).stderr
    assert contents(source) == before


def test_a_running_cluster_is_backed_up_and_a_restored_node_rejoins(tmp_path, make_cluster, roots):
    cluster = make_cluster("--accounts", 100_000)
    backups, data = tmp_path / "online", cluster.directory / "v2/data"
    cluster.submit([[open_account("alice", 5)]])
    load = cluster.start_load("--rate", 2000)

    def back_up(*options):
        return json.loads(
            cluster.run("backup", "create", "--to", backups, "--json", *options).stdout
        )

    first = back_up()["version"]
    wait_for(lambda: cluster.nodes()["v1"]["version"] > first + 20, "more versions")
    assert back_up("--node", "v1")["snapshot_version"] is None
    assert "certified" in cluster.run("backup", "verify", backups).stdout

    tallyfold("backup", "create", "--data", data, "--to", backups, code=LOCKED)
    cluster.run("restore", "--from", backups, "--node", "v2", "--yes", code=LOCKED)
    cluster.stop("v2")
    foreign = tmp_path / "backups"
    refused = cluster.run("restore", "--from", foreign, "--node", "v2", "--yes", code=MISMATCH)
    assert str(foreign) in refused.stderr
    cluster.run("backup", "verify", foreign, code=MISMATCH)
    cluster.run("backup", "create", "--to", foreign, code=MISMATCH)

    cluster.run("restore", "--from", backups, "--node", "v2", "--version", first + 10, "--yes")
    cluster.start("v2")
    cluster.wait_for_state("v2", "serving")
    finish_load(load)
    cluster.converge()
    assert "fetching a snapshot" not in cluster.log("v2")
    assert cluster.balance("alice", "--node", "v2") == 5


def restore_every_node(cluster, backups):
    cluster.down()
    for name in cluster.nodes():
        shutil.rmtree(cluster.directory / name / "data")
        (cluster.directory / name / "data").mkdir()
        cluster.run("restore", "--from", backups, "--node", name)
    cluster.manage("permit")
    cluster.up()


def test_a_whole_network_comes_back_from_one_backup(tmp_path, make_cluster):
    cluster = make_cluster()
    cluster.submit(BLOCKS, "--as-blocks")
    before = cluster.converge()
    cluster.run("backup", "create", "--to", tmp_path / "backups", "--since", 0)
    restore_every_node(cluster, tmp_path / "backups")

    assert cluster.converge()["state_root"] == before["state_root"]
    assert cluster.balance("a1", "--version", 2) == 107
    assert cluster.submit([[transfer("a0", "a1", 1)]])[0]["outcome"] == "ok"


def test_a_restored_network_goes_on_after_the_term_of_its_backup(tmp_path, make_cluster):
    cluster = make_cluster()
    # Each start takes a new term, far past any that a network with empty vote logs would take.
    for _ in range(5):
        cluster.down()
        cluster.up()
        cluster.ordering_stub()
    cluster.submit(BLOCKS[:2], "--as-blocks")
    cluster.converge()
    cluster.run("backup", "create", "--to", tmp_path / "backups")
    restore_every_node(cluster, tmp_path / "backups")

    assert cluster.submit([[transfer("a0", "a1", 1)]])[0]["outcome"] == "ok"


def test_a_killed_backup_and_a_killed_restore_resume(tmp_path, make_cluster):
    cluster = make_cluster("--accounts", 2_000_000, validators=1)
    cluster.submit([[open_account("alice", 5)]])
    backups, data = tmp_path / "backups", tmp_path / "restored"

    def kill_once_it_writes(arguments, directory, pattern):
        process = spawn(*arguments, "--memory", "64MiB")
        wait_for(lambda: any(directory.glob(pattern)) or process.poll() is not None, pattern)
        process.kill()
        process.communicate()

    create = ("backup", "create", "--cluster", cluster.directory, "--to", backups)
    kill_once_it_writes(create, backups, "*/chunk-*[0-9]")
    kept = {path: path.stat().st_mtime_ns for path in backups.glob("*/chunk-*[0-9]")}
    tallyfold(*create)
    assert kept and all(path.stat().st_mtime_ns == time for path, time in kept.items())

    arguments = ("restore", "--from", backups, "--data", data)
    kill_once_it_writes(arguments, data, "state_*/base_*")
    finished = not (data / "restore-in-progress").exists()
    tallyfold(*arguments, code=CANCELLED if finished else 0)
    assert cluster.converge()["state_root"] in tallyfold("verify", "--data", data).stdout


def test_gap41_a_restore_does_not_forget_a_commit(tmp_path, make_cluster):
    cluster = make_cluster(validators=1, followers=1)
    cluster.submit(BLOCKS[:2], "--as-blocks")
    cluster.run("backup", "create", "--to", tmp_path / "backups")
    cluster.submit(BLOCKS[2:], "--as-blocks")
    newest = cluster.converge()
    cluster.stop("v0")
    cluster.run("restore", "--from", tmp_path / "backups", "--node", "v0", "--yes")
    cluster.stop("f0")

    # The validator is a quorum by itself, and only its vote log knows of the later versions.
    cluster.start("v0")

    def status():
        result = cluster.run("status", "--node", "v0", "--json", code=None)
        found = json.loads(result.stdout or "{}")
        return found if found.get("state") in ("catching_up", "serving") else None

    found = wait_for(status, "the validator to learn its target")
    assert found["state"] == "catching_up" or int(found["version"]) == newest["version"]
    cluster.start("f0")
    assert cluster.converge()["state_root"] == newest["state_root"]
