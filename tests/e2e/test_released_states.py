"""Directories that 0.2.0 left in unusual states. They must open whole, so never remake them.

All are of one ledger with a single validator, whose throwaway key is saved with them. Version 1
opens alice and bob, and each later one pays bob 1.

    archived    a follower that synced at version 70, and filled in `archive/`
    pruned      a follower whose base and floor are at a later version than 0
    syncing     a follower that was killed in a snapshot sync of version 72
    repairing   a follower that was killed while it repaired its events
    restoring   a restore of `backup` (versions 60 to 70) that stopped at version 65
    overtaken   the validator, which was started on such a restore and caught up from its peers
"""

import json

import pytest
from harness import NOT_READY, tallyfold, transfer, wait_for
from saved_data import inspect, install, network_of, unpack

FOLLOWERS = {"f0": "archived", "f1": "pruned", "f2": "syncing", "f3": "repairing"}


@pytest.fixture
def saved(tmp_path):
    return unpack("format-2-states", tmp_path / "saved")


@pytest.fixture
def ledger(saved):
    return json.loads((saved / "ledger.json").read_text())


@pytest.fixture
def network(saved, make_cluster):
    return network_of(saved, make_cluster, len(FOLLOWERS))


def test_an_archive_and_a_pruned_base_are_whole(saved, ledger):
    for name, floor in (("archived", 0), ("pruned", 63)):
        whole = tallyfold("verify", "--data", saved / name).stdout
        assert f"versions {floor} to {ledger['version']}" in whole
        assert ledger["state_root"] in whole


def test_an_unfinished_restore_is_refused_and_then_goes_on_unasked(saved, network):
    assert inspect(saved / "restoring")["version"] is None
    for name in ("v0", "f0", "f0"):
        if not (network.directory / name / "data/restore-in-progress").exists():
            install(saved / "restoring", network, name)
        tallyfold("node", "--config", network.directory / name / "node.toml", code=NOT_READY)

    # It could not start again without these.
    chunks = list(saved.glob("backup/*/chunk-*"))
    assert chunks
    for chunk in chunks:
        chunk.write_bytes(b"")
    network.run("restore", "--from", saved / "backup", "--node", "v0", "--accept-unproved-opening")
    assert (
        "versions 60 to 70" in tallyfold("verify", "--data", network.directory / "v0/data").stdout
    )


def test_a_network_starts_on_each_and_finishes_what_was_under_way(saved, ledger, network):
    assert inspect(saved / "syncing")["phase"] == "restoring"
    assert tallyfold("verify", "--data", saved / "repairing", code=None).returncode != 0
    for name, state in {"v0": "overtaken", **FOLLOWERS}.items():
        install(saved / state, network, name)
    network.up()
    assert network.converge()["state_root"] == ledger["state_root"]
    assert network.submit([[transfer("alice", "bob", 1)]])[0]["version"] == ledger["version"] + 1
    for name in FOLLOWERS:
        assert network.balance("bob", "--node", name) == ledger["version"]
        assert "fetching a snapshot of version" not in network.log(name)
    wait_for(lambda: not (network.directory / "f0/data/archive").exists(), "the import")
    assert network.balance("bob", "--node", "f0", "--version", 10) == 9

    def repaired():
        return (
            network.run("transaction", 3, 0, "--prove", "--node", "f3", code=None).returncode == 0
        )

    wait_for(repaired, "the repair to finish")
    network.down()
    for name in ("v0", *FOLLOWERS):
        tallyfold("verify", "--data", network.directory / name / "data")
