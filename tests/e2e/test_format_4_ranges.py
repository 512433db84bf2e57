"""A directory of data format 4 with older ranges, which is feature 128. Never remake it.

Version 1 opens alice and bob, and each later one pays bob 1. The validator's key is a throwaway.

    validator   versions 0 to 30
    gapped      a follower that was restored to version 20, first from 10 and then from 30
"""

import json
from functools import partial

import pytest
from harness import PRUNED, tallyfold, wait_for
from saved_data import inspect, install, unpack
from test_format_4 import as_saved, entries_at, network_with_pin
from test_sync import floor_of


@pytest.fixture
def saved(tmp_path):
    return unpack("format-4-ranges", tmp_path / "saved")


def test_a_node_serves_below_its_gap_and_then_fills_it(saved, make_cluster):
    found = inspect(saved / "gapped")
    assert found["held"] == [{"first": 0, "last": 10}, {"first": 20, "last": 20}]
    assert found["set_aside"] == [{"first": 20, "last": 30}]
    tallyfold("verify", "--data", saved / "gapped")
    entries = json.loads((saved / "ledger.json").read_text())["entries"]
    network = network_with_pin(saved, partial(make_cluster, "--allow-faults"), followers=1)
    install(saved / "validator", network, "v0")
    data = install(saved / "gapped", network, "f0")

    network.start("f0")
    wait_for(lambda: network.run("status", "--node", "f0", code=None).returncode == 0, "f0")
    network.forbid_sealing("f0")
    network.up()
    network.converge()
    bob_at = ("--node", "f0", "account", "bob", "--version")
    assert network.balance("bob", "--node", "f0", "--version", 5) == 4
    network.run("get", *bob_at, 15, code=PRUNED)
    below = network.run("statement", "--entries", "--limit", 0, "--json", *bob_at, 10)
    assert as_saved(below.stdout) == entries[-10:]

    network.stop("f0")
    network.up()
    wait_for(lambda: floor_of(network, "f0") == 0, "the gap to close")
    assert entries_at(network, "f0") == entries
    network.down()
    assert "versions 0 to 30" in tallyfold("verify", "--data", data).stdout


def test_what_is_set_aside_is_backed_up_with_its_saved_certificate(saved):
    gapped, old = saved / "gapped", saved / "old"
    tallyfold("backup", "create", "--data", saved / "validator", "--to", saved / "new")
    tallyfold("restore", "--from", saved / "new", "--data", gapped, "--yes", "--last-copy")
    tallyfold("backup", "create", "--data", gapped, "--set-aside", 10, "--since", 0, "--to", old)
    tallyfold("restore", "--from", old, "--data", saved / "restored")
    assert "versions 0 to 10" in tallyfold("verify", "--data", saved / "restored").stdout
