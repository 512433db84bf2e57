"""Files that the released 0.4.0 wrote. They must open whole, so never remake them.

They are of one ledger, whose founder's throwaway key and pin are saved with them. Version 1 opens
alice and bob, and most later ones pay bob 1. A second validator joined after version 80, and left
after version 90.

    validator   the founder, killed with unsealed versions. Its oldest sealed files are in `cold`
    gapped      a follower that held 0 to 70, was restored to 200, and has not filled in between
    set-aside   the same before its first start
    pruned      a follower that has pruned its oldest versions
    resynced    a follower that resynced at version 70, and has two of its stores in `volume`
    backup      versions 0 to 70, and then to 200 with the handovers
"""

import json
import re

import pytest
from harness import tallyfold, transfer, wait_for
from saved_data import inspect, install, unpack
from test_format_4 import entries_at, network_with_pin
from test_sync import floor_of


@pytest.fixture
def saved(tmp_path):
    return unpack("format-4-by-0.4.0", tmp_path / "saved")


@pytest.fixture
def ledger(saved):
    return json.loads((saved / "ledger.json").read_text())


def configure(network, name, table, settings):
    config = network.directory / name / "node.toml"
    config.write_text(config.read_text().replace(table, f"{table}\n{settings}"))


def test_a_network_goes_on_with_all_its_history(saved, ledger, make_cluster):
    members = dict(v0="validator", f0="gapped", f1="set-aside", f2="pruned", f3="resynced")
    network = network_with_pin(saved, make_cluster, followers=4)
    data = {name: install(saved / state, network, name) for name, state in members.items()}
    pruned_floor = inspect(data["f2"])["floor"]
    configure(network, "v0", "[storage]", f'cold_path = "{saved / "cold"}"')
    configure(network, "f2", "[storage]", "retain_versions = 1000")
    folders = list((saved / "volume").iterdir())
    for folder in folders:
        configure(network, "f3", "[storage.paths]", f'{folder.name} = "{folder.parent}"')
    tallyfold("adopt", *folders, "--data", data["f3"], "--yes")

    # Alone, it has nobody to heal from or to fetch a file from.
    network.start("v0")
    move = re.compile(r"to be moved to (.*?), or copied")
    folder = wait_for(lambda: move.search(network.log("v0")), "the cold folder's new name")[1]
    next((saved / "cold").iterdir()).rename(folder)
    assert entries_at(network, "v0") == ledger["entries"]

    network.up()
    assert network.converge()["state_root"] == ledger["state_root"]
    for name in ("f0", "f1", "f3"):
        assert entries_at(network, name) == ledger["entries"]
    assert floor_of(network, "f2") == pruned_floor > 0
    assert network.balance("bob", "--node", "f2", "--version", pruned_floor) > 0
    network.submit([[transfer("alice", "bob", 1)]])
    for name in members:
        assert network.balance("bob", "--node", name) == ledger["entries"][0]["balance"] + 1
        assert "fetching a snapshot of version" not in network.log(name)
        status = json.loads(network.run("status", "--node", name, "--json").stdout)
        assert int(status["counters"]["repairs"]) == 0, name
    network.down()
    for name in members:
        tallyfold("verify", "--data", data[name])


def test_older_ranges_are_whole_with_no_peer(saved):
    below, above = {"first": 0, "last": 70}, {"first": 200, "last": 200}
    assert inspect(saved / "gapped")["held"] == [below, above]
    assert inspect(saved / "set-aside")["set_aside"] == [below]
    for state in ("gapped", "set-aside", "pruned"):
        tallyfold("verify", "--data", saved / state)
    old = ("--set-aside", 70, "--since", 0, "--to", saved / "old")
    tallyfold("backup", "create", "--data", saved / "set-aside", *old)
    tallyfold("restore", "--from", saved / "old", "--data", saved / "new")
    assert "versions 0 to 70" in tallyfold("verify", "--data", saved / "new").stdout


def test_the_backup_restores_across_its_handovers_and_takes_more(saved, ledger):
    tallyfold("backup", "verify", saved / "backup")
    tallyfold("restore", "--from", saved / "backup", "--data", saved / "old")
    assert "versions 0 to 200" in tallyfold("verify", "--data", saved / "old").stdout
    tallyfold("backup", "create", "--data", saved / "pruned", "--to", saved / "backup")
    tallyfold("restore", "--from", saved / "backup", "--data", saved / "new")
    assert inspect(saved / "new")["state_root"] == ledger["state_root"]
    assert "versions 0 to 225" in tallyfold("verify", "--data", saved / "new").stdout


def test_release_0_4_0_is_fenced_off_from_the_outside_stores(saved, make_cluster):
    """It reads only stamps of format 1, and would admit a copy from before files were sealed."""
    network = network_with_pin(saved, make_cluster, followers=1)
    data = install(saved / "resynced", network, "f0")
    folders = list((saved / "volume").iterdir())

    def formats():
        # The body follows a checksum, and a varint of its length.
        stamps = [path.read_bytes() for path in saved.glob("volume/*/stamp.?")]
        bodies = [stamp[9 + (stamp[8] >= 0x80) :] for stamp in stamps]
        return [int.from_bytes(body[:4], "big") for body in bodies]

    assert formats() == [1] * 4
    for folder in folders:
        configure(network, "f0", "[storage.paths]", f'{folder.name} = "{folder.parent}"')
    tallyfold("adopt", *folders, "--data", data, "--yes")
    assert formats() == [3] * 4
