"""A member belongs to a ledger whatever genesis it had before, and however it spells this one."""

import hashlib
import re

from harness import tallyfold, wait_for
from revival import empty, open_one
from test_members import status
from test_operator import run_node  # noqa: F401

# ruff: noqa: F811


def run_once_with_a_mistaken_genesis(cluster, run_node, name, until):
    """The member is stopped. It starts as a newcomer would, beside the network's cards."""
    folder, genesis = cluster.directory / name, cluster.directory / "genesis.toml"
    assert "handover" in (cluster.directory / "members.cards").read_text()
    (folder / f"{name}.cards").unlink(missing_ok=True)
    right = genesis.read_text()
    genesis.write_text(mistaken(right))
    process = run_node(folder / "node.toml")
    wait_for(lambda: status(cluster, name).get(until), f"{name} to show its {until}")
    process.terminate()
    process.wait()
    genesis.write_text(right)


def mistaken(genesis):
    assert "generated_accounts = 10" in genesis
    return genesis.replace("generated_accounts = 10", "generated_accounts = 11")


def test_the_networks_genesis_ends_a_newcomers_mistake(make_cluster, run_node):
    cluster = make_cluster("--accounts", 10, validators=1)
    open_one(cluster, "a")
    cluster.manage("add", "--role", "validator")
    cluster.manage("add", "--role", "follower")
    cluster.stop("f0")
    empty(cluster, "f0")
    run_once_with_a_mistaken_genesis(cluster, run_node, "f0", until="halt")
    config = cluster.directory / "f0/node.toml"
    tallyfold("config", "check", config)
    tallyfold("resync", "--config", config, "--yes")
    cluster.start("f0")
    version = open_one(cluster, "b")
    wait_for(lambda: (cluster.nodes()["f0"].get("version") or 0) >= version, "f0 to follow")


def test_it_ends_a_stubs_mistake_too(make_cluster, run_node):
    cluster = make_cluster("--accounts", 10, validators=1)
    cluster.manage("add", "--role", "validator")
    cluster.stop("stub1")
    run_once_with_a_mistaken_genesis(cluster, run_node, "stub1", until="process")
    tallyfold("config", "check", cluster.directory / "stub1/node.toml")
    cluster.start("stub1")
    cluster.stop("stub0")
    open_one(cluster, "a")


def test_a_member_that_opens_with_an_export_of_version_0_follows_a_change(make_cluster):
    cluster = make_cluster("--accounts", 10, validators=1, followers=1)
    lines = cluster.run("export").stdout
    open_one(cluster, "a")
    cluster.stop("f0")
    empty(cluster, "f0")
    folder = cluster.directory / "f0"
    (folder / "state.jsonl").write_text(lines)
    digest = hashlib.sha256(lines.encode()).hexdigest()
    opening = f'[opening]\nfile = "state.jsonl"\nfile_sha256 = "{digest}"\n'
    genesis = (cluster.directory / "genesis.toml").read_text()
    (folder / "genesis.toml").write_text(re.sub(r"\[opening\][^[]*", opening, genesis))
    config = folder / "node.toml"
    assert "../genesis.toml" in config.read_text()
    config.write_text(config.read_text().replace("../genesis.toml", "genesis.toml"))
    cluster.start("f0")
    cluster.converge()
    cluster.manage("add", "--role", "validator")
    open_one(cluster, "b", "--node", "v0")
    wait_for(lambda: "entered epoch 1" in cluster.log("f0"), "f0 to follow the change")
    cluster.converge()
