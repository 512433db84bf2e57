"""The opening mark keeps other ledgers out, and no member of this one."""

import hashlib
import re
import shutil

from harness import MISMATCH, tallyfold, wait_for
from known_issues import known_issue, promised
from revival import empty, open_one
from test_carried_ledgers import carried, saved_cards  # noqa: F401
from test_members import status
from test_operator import run_node  # noqa: F401

# ruff: noqa: F811


def run_once_with_a_mistaken_genesis(cluster, run_node, name, until):
    """The member is stopped. It starts as a newcomer would, beside the network's cards."""
    folder, genesis = cluster.directory / name, cluster.directory / "genesis.toml"
    assert "handover" in (cluster.directory / "members.cards").read_text()
    for suffix in ("cards", "opening"):
        (folder / f"{name}.{suffix}").unlink(missing_ok=True)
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
    config, genesis = cluster.directory / "f0/node.toml", cluster.directory / "genesis.toml"
    tallyfold("config", "check", config)
    tallyfold("resync", "--config", config, "--yes")
    cluster.start("f0")
    version = open_one(cluster, "b")
    wait_for(lambda: (cluster.nodes()["f0"].get("version") or 0) >= version, "f0 to follow")

    # Now that it has joined, it brings these handovers into no other ledger.
    cluster.stop("f0")
    genesis.write_text(mistaken(genesis.read_text()))
    assert "f0.cards" in tallyfold("config", "check", config, code=MISMATCH).stderr


@known_issue("A member that once ran with a mistaken genesis can refuse the right one")
def test_it_ends_a_stubs_mistake_too(make_cluster, run_node):
    cluster = make_cluster("--accounts", 10, validators=1)
    cluster.manage("add", "--role", "validator")
    cluster.stop("stub1")
    run_once_with_a_mistaken_genesis(cluster, run_node, "stub1", until="process")
    check = "config", "check", cluster.directory / "stub1/node.toml"
    checked = tallyfold(*check, code=None)
    assert checked.returncode in (0, MISMATCH)
    (cluster.directory / "stub1/stub1.opening").unlink(missing_ok=True)
    tallyfold(*check)
    with promised():
        assert checked.returncode == 0


@known_issue("A member whose genesis spells the opening state otherwise stops at the next change")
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
    ends = ("ignoring the handovers", "entered epoch 1")
    wait_for(lambda: any(end in cluster.log("f0") for end in ends), "f0 to hear of the change")
    with promised():
        assert "entered epoch 1" in cluster.log("f0")


@known_issue("An old ledger's handover can reach its successor through members.cards")
def test_a_fresh_folder_beside_the_old_cards_halts_nobody(carried, run_node):
    cluster, old = carried
    cluster.stop("stub1")
    for name in ("genesis.toml", "state.jsonl"):
        shutil.copy(cluster.directory / name, old)
    for name in ("stub1.cards", "stub1.opening"):
        (old / "stub1" / name).unlink()
    stub = run_node(old / "stub1/node.toml")
    ends = ("ignoring the handovers", "contradicted")
    wait_for(
        lambda: stub.poll() == MISMATCH or any(end in cluster.log("v0") for end in ends),
        "the stub to refuse, or v0 to hear it",
    )
    with promised():
        assert "contradicted" not in cluster.log("v0")


@known_issue("An old ledger's handover can reach its successor through members.cards")
def test_a_command_saves_no_handover_from_a_member_of_the_old_ledger(carried, run_node):
    cluster, old = carried
    cluster.stop("stub1")
    run_node(old / "stub1/node.toml")
    wait_for(lambda: "ignoring the handovers" in cluster.log("v0"), "v0 to hear the old stub")
    # A read while its node is down asks the other members where that is.
    cluster.stop("v0")
    cluster.run("get", "account", "carried", "--timeout", "8s", code=None)
    # v0 would load this at its next start, and halt.
    given = cluster.directory / "members.cards"
    with promised():
        assert not given.exists() or "handover" not in given.read_text()
