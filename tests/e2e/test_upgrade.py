"""Directories that 0.3.0 and 0.3.1 (format 3) wrote. They must open whole, so never remake them.

Each release's are of one ledger with a single validator, whose throwaway key is saved with them.
Version 1 opens alice and bob, and each later one pays bob 1. That of 0.3.1 once went back to 70.

    validator   the validator, with its vote log
    archived    a follower that synced at version 70, and filled in `archive/`
    pruned      a follower that has pruned its oldest versions
    draft       a follower in the draft format
    restoring   a restore of `backup` (versions 60 to 70) that was killed
    cut         0.3.1 only: backups of another ledger, whose source pruned the rest of the second
"""

import json

import pytest
from harness import MISMATCH, tallyfold, transfer, wait_for
from saved_data import formats_of, inspect, install, network_of, unpack

MEMBERS = {"v0": "validator", "f0": "archived", "f1": "pruned", "f2": "draft"}

# The marker formats that a release up to 0.3.2 takes for its own. Each refuses any other unwritten.
OPENED_BY_EARLIER_RELEASES = {1, 2, 3, 4, 3001, 3002}


@pytest.fixture(params=["format-2-by-0.3.0", "format-3"])
def saved(request, tmp_path):
    return unpack(request.param, tmp_path / "saved")


def test_a_network_goes_on_from_each_and_earlier_releases_then_refuse_them(saved, make_cluster):
    ledger = json.loads((saved / "ledger.json").read_text())
    network = network_of(saved, make_cluster, followers=3)
    for name, state in MEMBERS.items():
        assert ledger["state_root"] in tallyfold("verify", "--data", saved / state).stdout
        install(saved / state, network, name)
    network.up()
    assert network.converge()["state_root"] == ledger["state_root"]
    assert network.submit([[transfer("alice", "bob", 1)]])[0]["version"] == ledger["version"] + 1
    for name in MEMBERS:
        assert network.balance("bob", "--node", name) == ledger["version"]
        assert "fetching a snapshot of version" not in network.log(name)
    wait_for(lambda: not (network.directory / "f0/data/archive").exists(), "the import")
    assert network.balance("bob", "--node", "f0", "--version", 10) == 9
    network.down()
    for name in MEMBERS:
        data = network.directory / name / "data"
        tallyfold("verify", "--data", data)
        assert not OPENED_BY_EARLIER_RELEASES.intersection(formats_of(data)), name


def test_the_backup_restores_and_the_killed_restore_goes_on(saved):
    tallyfold("backup", "verify", saved / "backup")
    assert inspect(saved / "restoring")["version"] is None
    for data in (saved / "new", saved / "restoring"):
        tallyfold("restore", "--from", saved / "backup", "--data", data)
        assert "versions 60 to 70" in tallyfold("verify", "--data", data).stdout
    assert inspect(saved / "new")["state_root"] == inspect(saved / "restoring")["state_root"]


@pytest.mark.parametrize("saved", ["format-3"], indirect=True)
def test_a_backup_that_was_cut_short_restores_what_it_holds(saved):
    restore = ("restore", "--from", saved / "cut", "--data", saved / "new", "--version", 24)
    # That release added its last backup across an unproved gap.
    tallyfold(*restore, code=MISMATCH)
    tallyfold(*restore, "--accept-unproved-gap")
    assert "versions 5 to 24" in tallyfold("verify", "--data", saved / "new").stdout
