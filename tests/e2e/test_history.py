"""No node deletes history by its own decision, or serves a ledger that is not the network's."""

import re
import shutil
import time

import pytest
from harness import DENIED, MISMATCH, NOT_FOUND, NOT_READY, PRUNED, spawn, tallyfold, wait_for
from saved_data import inspect
from test_monitoring import fetch
from test_sync import (
    data_of,
    floor_of,
    make_gap,
    open_accounts,
    pay_bob,
    resync_fully,
    status_of,
    wipe,
)


def edit(path, pattern, replacement):
    text, count = re.subn(pattern, replacement, path.read_text(), flags=re.MULTILINE)
    assert count == 1
    path.write_text(text)


def with_keepers(make_cluster, *keepers, sealing=True, followers=0):
    """A cluster in which all the other validators retain 20 versions.

    A keeper that has sealed a version can mend its records with no peer.
    """
    cluster = make_cluster(
        "--retain", 20, "--segment-size", "64KiB", "--allow-faults", followers=followers
    )
    for name in keepers:
        cluster.stop(name)
        setting = "" if sealing else 'seal_interval = "1h"'
        edit(cluster.directory / name / "node.toml", r"^retain_versions.*", setting)
        cluster.start(name)
    cluster.wait_until_serving()
    open_accounts(cluster)
    return cluster


def lose_landmarks(cluster, *names):
    """These nodes can then prove none of the versions that they have pruned so far."""
    for name in names:
        cluster.stop(name)
        (data_of(cluster, name) / "landmarks").unlink()
        cluster.start(name)


def await_pruning(cluster, version):
    for name in ("v1", "v2", "v3"):
        wait_for(lambda name=name: floor_of(cluster, name) > version, f"{name} to prune")


def resync(cluster, name, *options, code=0):
    return cluster.run("resync", "--node", name, "--yes", *options, code=code)


def test_a_flipped_bit_costs_the_only_keeper_one_version(make_cluster):
    cluster = with_keepers(make_cluster, "v0", sealing=False)
    first = pay_bob(cluster, 150)
    cluster.converge()
    await_pruning(cluster, 100)
    cluster.stop("v0")
    path = min((data_of(cluster, "v0") / "transactions").glob("*.log"))
    content = bytearray(path.read_bytes())
    content[next(at for at in range(len(content) // 3, len(content)) if content[at])] ^= 1
    path.write_bytes(content)

    cluster.start("v0")
    wait_for(lambda: "cannot be mended now" in cluster.log("v0"), "the scrub to find the damage")
    pay_bob(cluster, 1)
    cluster.converge()
    assert cluster.balance("bob", "--node", "v0", "--version", first + 79) == 80
    cluster.run("transaction", first + 79, 0, "--prove", "--node", "v0")


def test_a_keeper_that_was_away_keeps_its_history_and_fills_its_gap(make_cluster, tmp_path):
    cluster = with_keepers(make_cluster, "v0", "f0", followers=1)
    pay_bob(cluster, 9)
    cluster.converge()
    cluster.stop("v0")
    # Within 128 versions, it could get the blocks from its peers' vote logs.
    for _ in range(20):
        last = pay_bob(cluster, 10) + 9
        wait_for(lambda last=last: cluster.nodes()["f0"]["version"] >= last, "f0 to keep up")
    await_pruning(cluster, 160)
    cluster.stop("f0")
    peers = ("v1", "v2", "v3")
    lose_landmarks(cluster, *peers)
    cluster.start("v0")
    cluster.wait_for_state("v0", "serving")
    assert cluster.balance("bob", "--node", "v0") == 209
    wait_for(
        lambda: floor_of(cluster, "v0") <= min(floor_of(cluster, name) for name in peers),
        "v0 to fetch what they retain",
    )
    shown = cluster.run("status", "--node", "v0").stdout
    assert re.search(r"^set aside +versions 0 to 10,", shown, re.MULTILINE)
    assert re.search(r"^missing +versions 0 to", shown, re.MULTILINE)
    cluster.run("get", "account", "bob", "--node", "v0", "--version", 30, code=PRUNED)
    refused = cluster.run("history", "drop", "--node", "v0", "--yes", code=DENIED)
    assert "versions 0 to 10" in refused.stderr

    cluster.fault("v0", "fail op=create path=.sealed error=full times=forever")
    cluster.start("f0")
    older = wait_for(lambda: status_of(cluster, "v0")["history"]["older"], "the bridge")
    assert [(int(held["first"]), int(held["last"])) for held in older] == [(0, 10)]
    assert int(status_of(cluster, "v0")["history"]["gaps"][0]["first"]) == 11
    assert inspect(data_of(cluster, "v0"))["held"][0] == {"first": 0, "last": 10}
    assert cluster.balance("bob", "--node", "v0", "--version", 5) == 4
    assert cluster.balance("bob", "--version", 30) == 29

    cluster.fault("v0", "clear")
    wait_for(lambda: floor_of(cluster, "v0") == 0, "the gap to close")
    for version in (5, 11, 30):
        assert cluster.balance("bob", "--node", "v0", "--version", version) == version - 1
        cluster.run("transaction", version, 0, "--prove", "--node", "v0")
    cluster.stop("v0")
    assert "versions 0 to 210" in tallyfold("verify", "--data", data_of(cluster, "v0")).stdout
    tallyfold(
        "backup",
        "create",
        "--data",
        data_of(cluster, "v0"),
        "--since",
        0,
        "--to",
        tmp_path / "backup",
    )
    tallyfold("restore", "--from", tmp_path / "backup", "--data", tmp_path / "old", "--version", 30)


def test_discards_in_turn_stop_at_the_last_copy_and_status_shows_it(make_cluster):
    cluster = make_cluster("--allow-faults")
    open_accounts(cluster)
    pay_bob(cluster, 80)
    last = cluster.converge()["version"]
    for name in ("v0", "v1", "v2"):
        make_gap(cluster, name)
        assert floor_of(cluster, name) == last
    assert f"versions 0 to {last}" in resync(cluster, "v3", code=DENIED).stderr

    def metrics():
        return fetch(cluster.nodes()["v0"], "/metrics")[1]

    wait_for(lambda: "\ntallyfold_history_fewest_holders 1\n" in metrics(), "the count of holders")
    assert f"\ntallyfold_history_missing_versions {last}\n" in metrics()
    shown = cluster.run("status", "--node", "v0").stdout
    assert re.search(rf"^missing +versions 0 to {last - 1}", shown, re.MULTILINE)
    assert f"1 of 4 members: versions 0 to {last - 1}" in shown

    for name in ("v0", "v1", "v2"):
        cluster.fault(name, "release")
    wait_for(lambda: "\ntallyfold_history_fewest_holders 4\n" in metrics(), "the older history")
    assert "missing" not in status_of(cluster, "v0")["history"]


def test_of_two_keepers_asked_at_once_one_keeps_the_history(make_cluster):
    cluster = with_keepers(make_cluster, "v0", "v1")
    first = pay_bob(cluster, 100)
    cluster.converge()
    asked = [
        spawn("resync", "--cluster", cluster.directory, "--node", name, "--yes")
        for name in ("v0", "v1")
    ]
    for command in asked:
        command.communicate()
    assert {command.returncode for command in asked} <= {0, DENIED}

    def reads_the_first_payment():
        return cluster.run("transaction", first, 0, "--prove", code=None).returncode == 0

    wait_for(reads_the_first_payment, "the first payment")


def pause_filling_on_a_small_disk(cluster, room_bytes=700 << 10):
    open_accounts(cluster)
    pay_bob(cluster, 300)
    last = cluster.converge()["version"]
    resync_fully(cluster, "f0")
    cluster.fault("f0", "partition")
    cluster.run("history", "drop", "--attached", "--node", "f0", "--yes", "--last-copy")
    assert floor_of(cluster, "f0") == last
    data = data_of(cluster, "f0")
    wait_for(lambda: not any(data.glob("state_*/*.sealed")), "the dropped files to go")

    def used_bytes():
        return max((64 << 20) - int(status_of(cluster, "f0")["storage"]["free_bytes"]), 0)

    cluster.fault("f0", "quota bytes=64MiB")
    cluster.fault("f0", f"quota bytes={wait_for(used_bytes, 'the quota') + room_bytes}")
    cluster.fault("f0", "heal")

    def obstacle():
        return status_of(cluster, "f0")["history"]["obstacle"]

    wait_for(lambda: "space that commits need" in obstacle(), "f0 to pause")
    return last


def test_filling_in_history_leaves_a_small_disk_to_the_commits(cluster):
    pause_filling_on_a_small_disk(cluster)
    pay_bob(cluster, 3)
    cluster.converge()
    is_advised = "history drop" in cluster.run("status", "--node", "f0").stdout
    cluster.run("history", "drop", "--node", "f0", "--yes", code=0 if is_advised else NOT_FOUND)
    assert "disk_full" not in cluster.log("f0")
    cluster.fault("f0", "quota")
    wait_for(lambda: floor_of(cluster, "f0") == 0, "the older history")


def test_filling_in_history_does_not_take_the_reserve_of_a_full_disk(cluster):
    floor = pause_filling_on_a_small_disk(cluster)
    pay_bob(cluster, 200)
    wait_for(lambda: "disk_full" in cluster.log("f0"), "the disk to fill")
    time.sleep(15)  # Filling looks for room every ten seconds.
    cluster.wait_for_state("f0", "disk_full")
    # The reserve is free, and is more than filling was refused before.
    assert int(status_of(cluster, "f0")["storage"]["free_bytes"]) > 2 << 20
    assert floor_of(cluster, "f0") == floor
    cluster.fault("f0", "quota")
    cluster.converge()
    wait_for(lambda: floor_of(cluster, "f0") == 0, "the older history")


def give_another_genesis(cluster, name, pattern, replacement):
    own = cluster.directory / name / "stale.toml"
    shutil.copy(cluster.directory / "genesis.toml", own)
    edit(own, pattern, replacement)
    edit(cluster.directory / name / "node.toml", r"^genesis = .*", 'genesis = "stale.toml"')


@pytest.mark.parametrize(
    ("line", "cause"),
    [("generated_balance = 5", "another opening state"), ('ledger = "other"', "another ledger")],
    ids=["balances", "ledger"],
)
def test_a_node_with_another_genesis_serves_nothing_and_says_why(make_cluster, line, cause):
    cluster = make_cluster("--accounts", 10)
    cluster.stop("v3")
    give_another_genesis(cluster, "v3", f"^{line.split()[0]} = .*", line)
    if line.startswith("ledger"):
        tallyfold("node", "--config", cluster.directory / "v3/node.toml", code=MISMATCH)
    wipe(cluster, "v3")
    cluster.start("v3")
    wait_for(lambda: "its genesis is not the network's" in cluster.log("v3"), "the cause")
    assert cause in cluster.nodes()["v3"]["reason"]
    cluster.run("get", "account", "n0000000001", "--node", "v3", code=NOT_READY)
