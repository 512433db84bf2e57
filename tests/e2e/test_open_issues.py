"""Known issues of the stores, of their volumes and of a node's start."""

import time

from harness import wait_for
from known_issues import known_issue, promised
from test_cold_tier import ColdNode
from test_mending import segments, spoil_beyond_parity
from test_sealing import PAYER
from test_sync import data_of, floor_of, open_accounts, pay_bob, status_of
from test_volumes import add_below, mount  # noqa: F401


def restart_with(cluster, name, settings):
    cluster.stop(name)
    add_below(cluster.directory / name / "node.toml", "data_dir =", settings)
    cluster.start(name)
    cluster.converge()


def storage_of(cluster, name, field):
    return int(status_of(cluster, name)["storage"].get(field) or 0)


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (holds := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return holds


@known_issue("Losing a whole file pauses its node")
def test_a_node_answers_while_it_makes_a_lost_log_again(make_cluster):
    cluster = make_cluster("--allow-faults", "--segment-size", "64KiB")
    open_accounts(cluster)
    pay_bob(cluster, 40)
    cluster.converge()
    cluster.fault("v0", "hold op=write store=merkle")
    segments(cluster, "v0", "merkle")[0].unlink()
    cluster.wait_for_state("v0", "recovering")
    read = cluster.run("get", "--node", "v0", "--timeout", "2s", "account", "bob", code=None)
    cluster.fault("v0", "release")
    cluster.converge()
    with promised():
        assert read.returncode == 0


def test_bad_sectors_of_a_base_cost_only_their_own_keys(make_cluster):
    cluster = make_cluster("--records", 60_000, validators=1, followers=1)
    restart_with(cluster, "f0", 'seal_interval = "1s"\nretain_versions = 50')
    open_accounts(cluster)
    pay_bob(cluster, 150)
    wait_for(lambda: floor_of(cluster, "f0") > 0, "f0 to prune")

    def counter(name):
        return int(status_of(cluster, "f0")["counters"][name])

    base = max(data_of(cluster, "f0").glob("state_00/base_0*"))
    shard_bytes, before = base.stat().st_size, counter("peer_received_bytes")
    spoil_beyond_parity(base)
    cluster.run("export", "--node", "f0", "--timeout", "1s", code=None)
    wait_for(lambda: counter("repairs") > 0, "the repair")
    cluster.converge()
    assert counter("peer_received_bytes") - before < shard_bytes / 2


@known_issue("A node that replays more slowly than the ledger commits serves nothing")
def test_a_node_that_is_behind_answers_for_the_versions_that_it_has(make_cluster):
    cluster = make_cluster("--allow-faults", validators=1, followers=1)
    open_accounts(cluster)
    cluster.converge()
    cluster.stop("f0")
    pay_bob(cluster, 200)
    cluster.pause("v0")
    for stub in ("stub0", "stub1"):
        cluster.stop(stub)
    cluster.start("f0")
    wait_for(lambda: status_of(cluster, "f0").get("version") is not None, "f0 to open its stores")
    cluster.fault("f0", "hold op=sync store=events")
    cluster.resume("v0")
    cluster.start("stub0")
    cluster.wait_for_state("f0", "catching_up")
    old = ("--node", "f0", "--version", 1, "--timeout", "2s")
    read = cluster.run("get", *old, "account", "bob", code=None)
    cluster.fault("f0", "release")
    cluster.converge()
    with promised():
        assert read.returncode == 0


@known_issue("A large ledger refuses some recent values while its cold volume is away")
def test_a_value_on_the_main_disk_needs_no_cold_volume(make_cluster, tmp_path):
    node = ColdNode(make_cluster("--accounts", 1_100_000, validators=1), tmp_path / "cold")
    node.cold.rename(tmp_path / "away")
    node.restart()
    old = ("--version", 1, "--timeout", "2s")  # The records that hold the floor never move.
    read = node.cluster.run("get", *old, "account", PAYER, code=None)
    with promised():
        assert read.returncode == 0, read.stderr


@known_issue("The logs grow while the newest sealed records are lost")
def test_logs_go_though_nobody_can_mend_a_sealed_file(make_cluster):
    cluster = make_cluster(validators=1)
    open_accounts(cluster)
    pay_bob(cluster, 90)
    restart_with(cluster, "v0", 'seal_interval = "200ms"')
    wait_for(lambda: storage_of(cluster, "v0", "log_horizon") > 20, "the old logs to go")
    wait_for(lambda: storage_of(cluster, "v0", "sealed_version") == 91, "sealing")
    cluster.stop("v0")
    for path in data_of(cluster, "v0").glob("transactions/*.sealed"):
        path.unlink()
    cluster.start("v0")
    wait_for(lambda: "damage in the sealed records" in cluster.log("v0"), "the loss to be noticed")
    pay_bob(cluster, 150)
    freed = comes_true(lambda: storage_of(cluster, "v0", "log_horizon") > 100, 10)
    with promised():
        assert freed
