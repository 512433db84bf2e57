"""Directories with outside stores that 0.3.2 wrote. They must open whole, so never remake them.

They are of one ledger with a single validator, whose throwaway key is saved with them. Version 1
opens alice and bob, and each later one pays bob 1. NAME-volume has three of NAME's stores.

    validator   the validator at version 75, with its vote log
    archived    a follower that synced at version 70, and filled in `archive/`
    crashed     a follower that was killed with version 75 in its stores, and 74 in its marker
    backup      versions 60 to 74
"""

import json
import shutil

import pytest
from harness import LOCKED, tallyfold, transfer, wait_for
from saved_data import checksum, formats_of, inspect, install, network_of, unpack
from test_folder_owners import adopt_as_told
from test_volumes import files_in


@pytest.fixture
def saved(tmp_path):
    return unpack("format-3-by-0.3.2", tmp_path / "saved")


def put_in_place(saved, state, network, name):
    """As if 0.3.2 had run there: only the path and the inode in each `owner` are changed."""
    data, volume = install(saved / state, network, name), saved / f"{state}-volume"
    path = bytes(data)
    length = bytes([len(path)] if len(path) < 128 else [len(path) & 127 | 128, len(path) >> 7])
    owner = (1).to_bytes(4, "big") + length + path + data.stat().st_ino.to_bytes(8, "big") + b"\0"
    placed = "[storage.paths]"
    for folder in volume.iterdir():
        (folder / "owner").write_bytes(checksum(owner) + owner)
        placed += f'\n{folder.name} = "{volume}"'
    config = network.directory / name / "node.toml"
    config.write_text(config.read_text().replace("[storage.paths]", placed))
    return data, volume


def test_a_network_goes_on_and_only_its_crashed_node_adopts(saved, make_cluster):
    ledger = json.loads((saved / "ledger.json").read_text())
    network = network_of(saved, make_cluster, followers=2)
    members = {"v0": "validator", "f0": "archived", "f1": "crashed"}
    places = [put_in_place(saved, state, network, name) for name, state in members.items()]
    adopt_as_told(network, "f1")
    network.up()
    assert network.converge()["state_root"] == ledger["state_root"]
    assert network.submit([[transfer("alice", "bob", 1)]])[0]["version"] == 76
    wait_for(lambda: not (network.directory / "f0/data/archive").exists(), "the import")
    for name in members:
        assert network.balance("bob", "--node", name) == 75
        assert network.balance("bob", "--node", name, "--version", 10) == 9
        assert "fetching a snapshot of version" not in network.log(name)
    network.down()
    for data, volume in places:
        assert "versions 0 to 76" in tallyfold("verify", "--data", data).stdout
        assert formats_of(data) == [5, 5]
        for folder in volume.iterdir():
            assert not (folder / "claim").exists()
            # 0.3.1 and 0.3.2 refuse this, even from a copy that still has their format.
            assert (folder / "owner").read_bytes()[8:] == (2).to_bytes(4, "big")


def test_the_backup_restores(saved):
    tallyfold("backup", "verify", saved / "backup")
    tallyfold("restore", "--from", saved / "backup", "--data", saved / "new")
    assert "to 74" in tallyfold("verify", "--data", saved / "new").stdout
    assert inspect(saved / "new")["version"] == 74


@pytest.mark.parametrize("doubt", ["no claim", "a copy", "a claim that may be old"])
def test_a_tail_that_0_3_1_may_have_committed_is_not_cut(saved, make_cluster, tmp_path, doubt):
    """That release wrote no claim, and after a downgrade it raised none."""
    network = network_of(saved, make_cluster, followers=1)
    put_in_place(saved, "validator", network, "v0")
    data, volume = put_in_place(saved, "crashed", network, "f0")
    if doubt == "no claim":
        for claim in volume.glob("*/claim"):
            claim.unlink()
    elif doubt == "a copy":
        data.rename(tmp_path / "aside")
        shutil.copytree(tmp_path / "aside", data)
    before = files_in(volume)
    network.run("resync", "--node", "f0", "--yes", "--last-copy", code=LOCKED)
    tallyfold("node", "--config", network.directory / "f0/node.toml", code=LOCKED)
    assert files_in(volume) == before
    adopt_as_told(network)
    network.up()
    assert network.converge()["version"] == 75


def test_an_emptied_directory_beside_a_claimed_store_adopts_it(saved, make_cluster):
    """So an earlier release left it, if its restore was killed as it began."""
    network = network_of(saved, make_cluster, followers=1)
    put_in_place(saved, "validator", network, "v0")
    (saved / "emptied").mkdir()
    (saved / "crashed-volume").rename(saved / "emptied-volume")
    put_in_place(saved, "emptied", network, "f0")
    assert "up to version 74" in adopt_as_told(network)
    network.run("restore", "--from", saved / "backup", "--node", "f0", "--yes", "--last-copy")
    network.up()
    assert network.converge()["version"] == 75
