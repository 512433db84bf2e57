"""A ledger that is carried into a new genesis, with its name and keys, leaves its handovers."""

import hashlib
import re
import shutil

import pytest
from harness import MISMATCH, spawn, tallyfold, wait_for
from known_issues import known_issue, promised
from revival import STUBS, empty, open_one, start


@pytest.fixture
def carried(make_cluster, tmp_path):
    """v0 and the stubs run the new ledger. `old` is a copy of all that the old one left."""
    cluster, old = make_cluster(validators=1), tmp_path / "old"
    open_one(cluster, "carried")
    cluster.manage("add", "--role", "validator")
    wait_for(lambda: "handover" in saved_cards(cluster, "stub1"), "the standby to follow")
    lines = cluster.run("export").stdout
    cluster.down()
    shutil.copytree(cluster.directory, old)

    (cluster.directory / "state.jsonl").write_text(lines)
    digest = hashlib.sha256(lines.encode()).hexdigest()
    genesis = cluster.directory / "genesis.toml"
    opening = f'[opening]\nfile = "state.jsonl"\nfile_sha256 = "{digest}"\n'
    genesis.write_text(re.sub(r"\[opening\][^[]*", opening, genesis.read_text()))
    shutil.rmtree(cluster.directory / "v1")
    for trace in [*cluster.directory.rglob("*.cards"), *cluster.directory.rglob("*.pin")]:
        trace.unlink()
    empty(cluster, "v0")
    start(cluster, "v0", *STUBS)
    config = cluster.directory / "v0/node.toml"
    permit = "permit", "--config", config, "--version", 0
    wait_for(lambda: tallyfold(*permit, code=None).returncode == 0, "the permit")
    for number in range(4):
        open_one(cluster, f"new{number}")
    return cluster, old


def saved_cards(cluster, name):
    file = cluster.directory / name / f"{name}.cards"
    return file.read_text() if file.exists() else ""


def test_no_member_starts_with_the_old_ledgers_handovers(carried):
    cluster, old = carried
    for name in ("genesis.toml", "state.jsonl"):
        shutil.copy(cluster.directory / name, old)
    (old / "members.cards").unlink()

    def refusal(*command):
        return tallyfold(*command, code=MISMATCH).stderr

    assert "stub1.cards" in refusal("config", "check", old / "stub1/node.toml")
    assert "stub1.cards" in refusal("node", old / "stub1/node.toml")
    (old / "v0/v0.cards").unlink()
    assert "signing.key.pin" in refusal("node", old / "v0/node.toml")
    (old / "v0/signing.key.pin").unlink()
    assert "v0/data" in refusal("node", old / "v0/node.toml")


def test_a_member_that_still_runs_the_old_ledger_is_ignored(carried, cleanup):
    cluster, old = carried
    cluster.stop("stub1")
    for name in ("v1", "stub1"):
        process = spawn("node", old / name / "node.toml")
        cleanup.callback(process.communicate)
        cleanup.callback(process.kill)
    ends = ("ignoring the handovers", "contradicted")
    wait_for(lambda: any(end in cluster.log("v0") for end in ends), "v0 to hear the old stub")
    assert "contradicted" not in cluster.log("v0")
    open_one(cluster, "later")
    assert cluster.balance("carried") == 1


@known_issue("Two ledgers with one name and the same keys take each other's signatures")
def test_nor_does_one_start_whose_folder_only_an_earlier_release_has_used(carried):
    cluster, old = carried
    for name in ("genesis.toml", "state.jsonl"):
        shutil.copy(cluster.directory / name, old)
    (old / "stub1/stub1.opening").unlink()
    checked = tallyfold("config", "check", old / "stub1/node.toml", code=None)
    assert checked.returncode in (0, MISMATCH)
    with promised():
        assert checked.returncode == MISMATCH
