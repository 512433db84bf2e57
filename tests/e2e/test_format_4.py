"""Files of data format 4, backup format 5, vote log format 5 and pin format 2. Never remake them.

They are of one ledger, whose founder's throwaway key and pin are saved with them. Version 1 opens
alice and bob, and most later ones pay bob 1. A second validator joined and left after version 70.
A third change switched on the settlement rules, and a group then opened an asset and made a hold.

    validator   the founder, whose oldest sealed files are in `cold`
    synced      a follower that synced after the second change, and filled in `archive/`
    pruned      a follower that has pruned its oldest versions
    backup      versions 0 to 70, and then the rest with the handovers
"""

import json
import re
import shutil

import pytest
from harness import DENIED, json_lines, tallyfold, transfer, wait_for
from saved_data import inspect, install, network_of, unpack

MEMBERS = {"v0": "validator", "f0": "synced", "f1": "pruned"}
HOLD = {"id": "h", "from": "alice", "to": "bob"}


@pytest.fixture
def saved(request, tmp_path):
    return unpack(getattr(request, "param", "format-4"), tmp_path / "saved")


@pytest.fixture
def ledger(saved):
    return json.loads((saved / "ledger.json").read_text())


def network_with_pin(saved, make_cluster, followers):
    network = network_of(saved, make_cluster, followers)
    shutil.copy(saved / "signing.key.pin", network.directory / "v0")
    return network


def as_saved(printed):
    """Entries as the releases that saved them printed them, which was with no kind."""
    lines = json_lines(printed)
    assert {line.pop("kind") for line in lines} <= {"open", "transfer"}
    return lines


def entries_at(network, name):
    """Bob's proved entries, once that node gives them all."""
    command = ("statement", "--entries", "--limit", 0, "--json", "--node", name, "account", "bob")

    def whole():
        result = network.run(*command, code=None)
        return result.returncode == 0 and as_saved(result.stdout)

    return wait_for(whole, f"{name} to give all of its history")


def test_a_network_goes_on_with_all_its_history(saved, ledger, make_cluster):
    network = network_with_pin(saved, make_cluster, followers=2)
    for name, state in MEMBERS.items():
        install(saved / state, network, name)
    for state in ("synced", "pruned"):
        assert ledger["state_root"] in tallyfold("verify", "--data", saved / state).stdout
    config = network.directory / "v0/node.toml"
    cold = f'[storage]\ncold_path = "{saved / "cold"}"'
    config.write_text(config.read_text().replace("[storage]", cold))

    # Alone, it has nobody to heal from or to fetch a file from.
    network.start("v0")
    move = re.compile(r"to be moved to (.*?), or copied")
    folder = wait_for(lambda: move.search(network.log("v0")), "the cold folder's new name")[1]
    next((saved / "cold").iterdir()).rename(folder)
    assert entries_at(network, "v0") == ledger["entries"]
    assert network.balance("bob", "--node", "v0", "--version", 10) == 9

    network.up()
    assert network.converge()["state_root"] == ledger["state_root"]
    assert entries_at(network, "f0") == ledger["entries"]
    receipts = network.submit([[{"post": HOLD | {"amount": 9}}, transfer("euros", "bob", 1)]])
    assert [receipt["outcome"] for receipt in receipts] == ["ok", "wrong_asset"]
    for name in MEMBERS:
        assert network.balance("bob", "--node", name) == ledger["entries"][0]["balance"] + 9
        assert "fetching a snapshot of version" not in network.log(name)
    network.down()
    for name in MEMBERS:
        tallyfold("verify", "--data", network.directory / name / "data")


def test_the_backup_restores_across_its_handovers(saved, ledger):
    tallyfold("backup", "verify", saved / "backup")
    tallyfold("restore", "--from", saved / "backup", "--data", saved / "new")
    assert inspect(saved / "new")["state_root"] == ledger["state_root"]
    assert "versions 0 to 259" in tallyfold("verify", "--data", saved / "new").stdout


@pytest.mark.parametrize("saved", ["format-4", "format-4-by-0.4.0"], indirect=True)
def test_the_pin_alone_forbids_going_on_from_before_a_handover(saved, make_cluster):
    network = network_with_pin(saved, make_cluster, followers=0)
    shutil.rmtree(max((saved / "backup").glob("backup-*")))
    tallyfold("restore", "--from", saved / "backup", "--data", saved / "old")
    install(saved / "old", network, "v0")
    permit = ("permit", "--config", network.directory / "v0/node.toml", "--version", 70)
    tallyfold(*permit, code=DENIED)
    network.remove_pin("v0")
    tallyfold(*permit)
