"""Files that the released 0.4.1 wrote. They must open whole, so never remake them.

They are of one ledger with rules 1, whose founder's throwaway key and pin are saved with them.
Version 1 opens alice and bob, and most later ones pay bob 1. The ledger went back from version 35
to 29, so each node that does not prune has given-up history. It then got an owner, an asset and a
hold. A second validator joined and left after version 66.

    validator   the founder, killed with unsealed versions. Its oldest sealed files are in `cold`
    set-aside   a follower that held 0 to 66, and has just been restored to 192
    gapped      the same, once it had proved 0 to 66 by a landmark, and filled in from 171
    pruned      a follower that has pruned all below 171, and keeps landmarks
    resynced    a follower that resynced at version 66, and has two of its stores in `volume`
    backup      versions 0 to 66, and then to 192 with the handovers
    bob.proof   a saved proof of bob's last balance
"""

import json
import re
from functools import partial

import pytest
from covers import public_key
from harness import json_lines, tallyfold, transfer, wait_for
from saved_data import inspect, install, unpack
from test_format_4 import HOLD, entries_at, network_with_pin
from test_release_0_4_0 import configure
from test_signing_submit import own, signed
from test_sync import floor_of, status_of

GIVEN_UP = {"first": 0, "last": 35}
OLDER = {"first": 0, "last": 66}


@pytest.fixture
def saved(tmp_path):
    return unpack("format-4-by-0.4.1", tmp_path / "saved")


@pytest.fixture
def ledger(saved):
    return json.loads((saved / "ledger.json").read_text())


@pytest.fixture
def make_network(saved, make_cluster):
    genesis = ("--ledger", "saved-by-0.4.1", "--rules", 1, "--registrar", public_key("R"))
    return partial(network_with_pin, saved, partial(make_cluster, *genesis))


def test_a_network_goes_on_with_all_its_history(saved, ledger, make_network):
    members = dict(v0="validator", f0="gapped", f1="set-aside", f2="pruned", f3="resynced")
    network = make_network(followers=4)
    data = {name: install(saved / state, network, name) for name, state in members.items()}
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
    assert json_lines(network.run("export", "--node", "v0").stdout) == ledger["state"]
    tallyfold("verify-proof", "--genesis", network.directory / "genesis.toml", saved / "bob.proof")
    for name in ("f0", "f1", "f3"):
        assert entries_at(network, name) == ledger["entries"]
    assert floor_of(network, "f2") == 171
    assert network.balance("bob", "--node", "f2", "--version", 171) > 0

    by_owner = own("A/pay", 5, operation=transfer("A/cash", "bob", 1))
    assert signed(network, "A", by_owner) == ["ok"]
    receipts = network.submit([[{"post": HOLD | {"amount": 9}}, transfer("euros", "bob", 1)]])
    assert [receipt["outcome"] for receipt in receipts] == ["ok", "wrong_asset"]
    for name in members:
        assert network.balance("bob", "--node", name) == ledger["entries"][0]["balance"] + 10
        assert "fetching a snapshot of version" not in network.log(name)
        assert int(status_of(network, name)["counters"]["repairs"]) == 0, name
    network.down()
    for name in members:
        tallyfold("verify", "--data", data[name])


def test_older_and_given_up_ranges_are_whole_with_no_peer(saved):
    gapped = inspect(saved / "gapped")
    assert gapped["held"] == [OLDER, {"first": 171, "last": 218}]
    assert gapped["set_aside"] == [GIVEN_UP]
    assert inspect(saved / "set-aside")["set_aside"] == [GIVEN_UP, OLDER]
    for state in ("gapped", "set-aside", "pruned"):
        tallyfold("verify", "--data", saved / state)
    for last in (GIVEN_UP["last"], OLDER["last"]):
        backup, restored = saved / f"backup{last}", saved / f"restored{last}"
        source = ("--data", saved / "set-aside", "--set-aside", last, "--since", 0)
        tallyfold("backup", "create", *source, "--to", backup)
        tallyfold("restore", "--from", backup, "--data", restored)
        assert f"versions 0 to {last}" in tallyfold("verify", "--data", restored).stdout


def test_the_backup_restores_across_its_handovers_and_takes_more(saved, ledger):
    tallyfold("backup", "verify", saved / "backup")
    tallyfold("restore", "--from", saved / "backup", "--data", saved / "old")
    assert "versions 0 to 192" in tallyfold("verify", "--data", saved / "old").stdout
    tallyfold("backup", "create", "--data", saved / "pruned", "--to", saved / "backup")
    tallyfold("restore", "--from", saved / "backup", "--data", saved / "new")
    assert inspect(saved / "new")["state_root"] == ledger["state_root"]
    assert "versions 0 to 218" in tallyfold("verify", "--data", saved / "new").stdout
