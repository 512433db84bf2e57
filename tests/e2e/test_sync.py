"""Snapshot sync, older history, repair and retention on real clusters."""

import json
import shutil

import pytest
from harness import PRUNED, finish_load, open_account, tallyfold, transfer, wait_for

ACCOUNTS = 200_000


def data_of(cluster, name):
    return cluster.directory / name / "data"


def wipe(cluster, name):
    cluster.stop(name)
    for path in data_of(cluster, name).iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def status_of(cluster, name):
    result = cluster.run("status", "--node", name, "--json", code=None)
    return json.loads(result.stdout or "{}")


def floor_of(cluster, name):
    floor = status_of(cluster, name).get("storage", {}).get("floor")
    return None if floor is None else int(floor)


def resync_fully(cluster, name):
    """Returns once the node serves from a new snapshot, and holds all the older history again."""

    def snapshots():
        return cluster.log(name).count("fetching a snapshot")

    before = snapshots()
    cluster.run("resync", "--node", name, "--yes")
    wait_for(lambda: snapshots() > before, f"{name} to sync")
    cluster.wait_for_state(name, "serving")
    wait_for(lambda: floor_of(cluster, name) == 0, "the older history")


def make_gap(cluster, name):
    """Leaves the node only the newest version, until its faults are released."""
    resync_fully(cluster, name)
    cluster.fault(name, "hold op=create path=.sealed")
    cluster.run("history", "drop", "--attached", "--node", name, "--yes")


def pay_bob(cluster, times):
    """Commits one version for each payment of 1, and returns the first of them."""
    blocks = [[transfer("alice", "bob", 1)] for _ in range(times)]
    return cluster.submit(blocks, "--as-blocks")[0]["version"]


def open_accounts(cluster):
    cluster.submit([[open_account("alice", 10**9), open_account("bob", 0)]], "--as-blocks")


@pytest.fixture
def ledger(make_cluster):
    """Its replay limit is 300 versions, which binds only a node that has no history to lose."""
    options = ("--accounts", ACCOUNTS, "--records", 5000, "--replay-limit", 300, "--allow-faults")
    cluster = make_cluster(*options, followers=1)
    open_accounts(cluster)
    return cluster


def test_a_sync_takes_nothing_from_sources_that_lie(ledger):
    pay_bob(ledger, 80)
    wipe(ledger, "f0")
    for name in ("v0", "v1", "v2", "v3"):
        ledger.fault(name, "export-wrongly")
    ledger.start("f0")
    wait_for(lambda: "sync: dropping peer" in ledger.log("f0"), "a false chunk")
    assert "version" not in status_of(ledger, "f0")
    ledger.fault("v2", "clear")
    ledger.wait_for_state("f0", "serving")
    ledger.converge()


@pytest.mark.parametrize("name", ["v1", "f0"])
def test_an_emptied_node_syncs_under_load_and_later_proves_old_versions(ledger, name):
    first = pay_bob(ledger, 80)
    load = ledger.start_load("--rate", 2000)
    wipe(ledger, name)
    ledger.start(name)
    ledger.wait_for_state(name, "serving")
    assert "fetching a snapshot" in ledger.log(name)
    assert ledger.balance("bob", "--node", name) == 80

    wait_for(lambda: floor_of(ledger, name) == 0, "the older history")
    finish_load(load)
    for paid in (1, 17, 80):
        assert ledger.balance("bob", "--node", name, "--version", first + paid - 1) == paid
    assert not ledger.get("account", "bob", "--prove", "--node", name, "--version", 0)["found"]
    ledger.run("transaction", first, 0, "--prove", "--node", name)

    ledger.converge()
    ledger.stop(name)
    assert "versions 0 to" in tallyfold("verify", "--data", data_of(ledger, name)).stdout


def test_a_node_far_behind_replays_and_keeps_its_history(ledger):
    ledger.converge()
    ledger.stop("v2")
    first = pay_bob(ledger, 400)
    ledger.start("v2")
    ledger.converge()
    assert "fetching a snapshot" not in ledger.log("v2")
    assert floor_of(ledger, "v2") == 0
    assert ledger.balance("bob", "--node", "v2", "--version", first) == 1


def test_gap30_a_sync_resumes_after_each_fault_and_serves_nothing_early(ledger):
    pay_bob(ledger, 80)
    wipe(ledger, "f0")
    # No peer can read this shard's records, so the sync cannot end before the test lets it.
    for name in ("v0", "v1", "v2", "v3"):
        ledger.fault(name, "hold op=read path=state_15/base_")
    ledger.start("f0")

    def syncing():
        status = status_of(ledger, "f0")
        return status.get("sync", {}).get("phase") == "snapshot" and status["sync"]

    target = wait_for(syncing, "the snapshot to begin")["target"]
    for fault in ("kill", "power-cut"):
        for read in (
            ("get", "account", "bob"),
            ("transaction", target, 0),
            ("statement", "account", "bob"),
        ):
            result = ledger.run(*read, "--node", "f0", code=None)
            assert result.returncode != 0 and not result.stdout, result
        assert ledger.nodes()["f0"]["state"] == "syncing"
        ledger.fault("f0", fault, code=None)
        wait_for(lambda: not ledger.pid("f0"), "the node to die")
        found = tallyfold("inspect", "--data", data_of(ledger, "f0"), "--json")
        assert json.loads(found.stdout)["version"] is None
        pay_bob(ledger, 5)
        ledger.start("f0")
        assert wait_for(syncing, "the snapshot to resume")["target"] == target

    ledger.fault("f0", "full")
    for name in ("v0", "v1", "v2", "v3"):
        ledger.fault(name, "clear")
    ledger.wait_for_state("f0", "disk_full")
    ledger.fault("f0", "clear")
    ledger.converge()
    assert ledger.log("f0").count("fetching a snapshot of version") == 1
    assert ledger.balance("bob", "--node", "f0") == 90


@pytest.mark.parametrize("store", ["transactions", "write_sets", "merkle", "state_05"])
def test_a_deleted_store_is_repaired_from_peers_without_a_resync(ledger, store):
    first = pay_bob(ledger, 30)
    ledger.converge()
    ledger.stop("v3")
    shutil.rmtree(data_of(ledger, "v3") / store)
    ledger.start("v3")
    pay_bob(ledger, 1)
    ledger.converge()

    assert "fetching a snapshot" not in ledger.log("v3")
    assert ledger.balance("bob", "--node", "v3", "--version", first) == 1
    ledger.run("transaction", first, 0, "--prove", "--node", "v3")
    ledger.stop("v3")
    tallyfold("verify", "--data", data_of(ledger, "v3"))


@pytest.mark.parametrize("pattern", ["state_05/base_0*", "events/*.log"])
def test_a_corrupted_store_is_repaired_from_peers_without_a_resync(ledger, pattern):
    pay_bob(ledger, 30)
    ledger.converge()
    ledger.stop("v3")
    data = data_of(ledger, "v3")
    with open(min(data.glob(pattern)), "r+b") as file:
        file.seek(9000)
        file.write(b"not what was here")
        if "base" in pattern:  # Parity would mend that alone.
            file.seek(9000 - 8192)
            file.write(b"not what was here")
    assert tallyfold("verify", "--data", data, code=None).returncode != 0

    ledger.start("v3")

    def repaired():
        repairs = status_of(ledger, "v3").get("counters", {}).get("repairs", 0)
        return int(repairs) > 0 or "repaired" in ledger.log("v3")

    wait_for(repaired, "recovery or the scrub to find the damage")
    pay_bob(ledger, 1)
    ledger.converge()
    assert "fetching a snapshot" not in ledger.log("v3")
    ledger.stop("v3")
    tallyfold("verify", "--data", data)


def test_a_window_prunes_old_versions_and_a_lagging_node_still_rejoins(make_cluster):
    cluster = make_cluster("--retain", 10)
    open_accounts(cluster)
    cluster.converge()
    cluster.stop("v3")
    first = pay_bob(cluster, 200)
    for name in ("v0", "v1", "v2"):
        wait_for(lambda name=name: floor_of(cluster, name) > first + 100, f"{name} to prune")

    cluster.run("get", "account", "bob", "--node", "v0", "--version", first, code=PRUNED)
    assert cluster.balance("bob", "--node", "v0", "--version", first + 190) == 191
    cluster.start("v3")
    cluster.converge()
    assert cluster.balance("bob", "--node", "v3") == 200
