"""Damage that can be mended is mended, from whoever has what was lost, and within the bounds."""

import shutil
import signal
import time

from control_group import memory_group
from harness import (
    INVALID,
    LOCKED,
    PATIENCE_SECONDS,
    block_lines,
    open_account,
    spawn,
    tallyfold,
    wait_for,
)
from test_history import await_pruning, edit, with_keepers
from test_sync import data_of, floor_of, open_accounts, pay_bob, status_of
from test_volumes import add_below, mount  # noqa: F401


def flip_middle(path):
    content = bytearray(path.read_bytes())
    content[next(at for at in range(len(content) // 3, len(content)) if content[at])] ^= 1
    path.write_bytes(content)


def spoil_beyond_parity(base):
    with base.open("r+b") as file:
        file.write(b"not what was here" * 700)


def segments(cluster, name, store):
    return sorted((data_of(cluster, name) / store).glob("*.log"))


def test_the_only_node_mends_its_opening_state_from_the_genesis(make_cluster):
    cluster = make_cluster("--records", 4000, validators=1)
    open_accounts(cluster)
    cluster.stop("v0")
    [base] = data_of(cluster, "v0").glob("state_03/base_000000-*")
    spoil_beyond_parity(base)
    cluster.start("v0")
    wait_for(lambda: "beside commits" in cluster.log("v0"), "the repair")
    cluster.wait_until_serving()
    cluster.run("export")
    assert "halted" not in cluster.log("v0")


def test_the_only_validator_mends_from_its_follower(make_cluster):
    cluster = make_cluster(validators=1, followers=1)
    open_accounts(cluster)
    pay_bob(cluster, 20)
    cluster.converge()
    cluster.stop("v0")
    segments(cluster, "v0", "events")[0].unlink()
    cluster.start("v0")
    wait_for(lambda: cluster.nodes()["v0"]["state"] in ("serving", "halted"), "v0 to settle")
    assert cluster.nodes()["v0"]["state"] == "serving"
    cluster.run("transaction", 3, 0, "--prove", "--node", "v0")


def test_lost_folders_come_back_once_the_old_logs_are_gone(make_cluster):
    cluster = make_cluster(validators=1, followers=1)
    open_accounts(cluster)
    pay_bob(cluster, 90)
    cluster.converge()

    def storage(name):
        return status_of(cluster, name).get("storage", {"log_horizon": 0, "damage": ["unknown"]})

    for name in ("v0", "f0"):
        cluster.stop(name)
        add_below(cluster.directory / name / "node.toml", "data_dir =", 'seal_interval = "1s"')
        cluster.start(name)
        wait_for(lambda name=name: int(storage(name)["log_horizon"]) > 20, "the old logs to go")
    cluster.stop("f0")
    data = data_of(cluster, "f0")
    lost = set(data.glob("transactions/*.sealed"))
    for store in ("transactions", "merkle", "state_03"):
        shutil.rmtree(data / store)
    cluster.start("f0")
    pay_bob(cluster, 1)
    cluster.converge()
    wait_for(lambda: "damage in the sealed records" in cluster.log("f0"), "the loss to be noticed")
    wait_for(lambda: not storage("f0")["damage"], "the records to be fetched")
    assert lost.isdisjoint(data.glob("transactions/*.sealed"))
    cluster.run("transaction", 3, 0, "--prove", "--node", "f0")
    assert cluster.balance("bob", "--node", "f0", "--version", 11) == 10
    assert "fetching a snapshot" not in cluster.log("f0")
    cluster.stop("f0")
    tallyfold("verify", "--data", data)


def test_a_file_that_is_lost_while_a_repair_is_put_off_is_fetched_at_once(make_cluster):
    cluster = with_keepers(make_cluster, "v0", sealing=False)
    pay_bob(cluster, 140)  # The peers' window must hold the last segment, which starts at 128.
    cluster.converge()
    await_pruning(cluster, 100)
    cluster.stop("v0")
    flip_middle(segments(cluster, "v0", "transactions")[0])
    cluster.start("v0")
    wait_for(lambda: "cannot be mended now" in cluster.log("v0"), "the scrub to find the damage")
    cluster.wait_until_serving()
    lost = segments(cluster, "v0", "events")[-1]
    lost.unlink()
    wait_for(lost.exists, "the file to be fetched")
    pay_bob(cluster, 1)
    cluster.converge()
    assert "stranded" not in cluster.log("v0")


def test_a_shard_is_mended_though_the_peers_have_pruned_its_floor(make_cluster):
    cluster = make_cluster("--retain", 200, "--records", 4000, validators=1, followers=1)
    open_accounts(cluster)
    pay_bob(cluster, 259)
    cluster.converge()
    wait_for(lambda: floor_of(cluster, "f0") > 0, "f0 to prune")
    cluster.stop("f0")
    pay_bob(cluster, 100)
    wait_for(lambda: floor_of(cluster, "v0") > 100, "v0 to prune past f0's floor")
    shutil.rmtree(data_of(cluster, "f0") / "state_03")
    cluster.manage("start", "f0", code=None)
    cluster.wait_for_state("f0", "serving")
    assert cluster.converge()["version"] == 360
    assert cluster.balance("bob", "--node", "f0", "--version", 161) == 160
    assert "fetching a snapshot" not in cluster.log("f0")
    cluster.stop("f0")
    tallyfold("verify", "--data", data_of(cluster, "f0"))


def test_diff_does_not_call_a_running_node_damaged(make_cluster):
    cluster = make_cluster(validators=1, followers=1)
    open_accounts(cluster)
    cluster.converge()
    cluster.pause("f0")
    segments(cluster, "f0", "events")[0].unlink()  # As a reader finds it beside pruning.
    compare = ("diff", "--data", data_of(cluster, "f0"), "--node", "v0")
    cluster.run(*compare, code=LOCKED)
    cluster.kill("f0")
    wait_for(lambda: "corrupt:" in cluster.run(*compare, code=None).stderr, "the lock to go")


def test_a_stop_does_not_wait_for_a_repair(make_cluster):
    cluster = make_cluster(validators=1)
    for block in range(20):
        cluster.submit([[open_account(f"{block}-{i}", 1) for i in range(20_000)]])
    cluster.stop("v0")
    for path in data_of(cluster, "v0").glob("state_*/*.log"):
        path.unlink()
    marker = data_of(cluster, "v0") / "marker.0"
    written = marker.stat().st_mtime_ns
    node = spawn("node", "--config", cluster.directory / "v0/node.toml")
    wait_for(lambda: marker.stat().st_mtime_ns != written, "the recovery to begin")
    node.send_signal(signal.SIGTERM)
    _, log = node.communicate(timeout=PATIENCE_SECONDS)
    assert node.returncode == 0, log
    assert "repaired" not in log
    cluster.start("v0")
    cluster.wait_until_serving()
    assert cluster.balance("19-19999") == 1


def test_verify_names_a_repair_that_is_unfinished(make_cluster):
    cluster = make_cluster("--allow-faults", validators=1)
    open_accounts(cluster)
    pay_bob(cluster, 5)
    cluster.fault("v0", "hold op=write path=state_03")
    segments(cluster, "v0", "state_03")[0].unlink()

    def verdict():
        return tallyfold("verify", "--data", data_of(cluster, "v0"), code=None).stderr

    wait_for(lambda: "a repair is unfinished" in verdict(), "the repair to begin")
    cluster.kill("v0")
    wait_for(lambda: "corrupt: a repair is unfinished" in verdict(), "the lock to go")
    cluster.start("v0")
    assert cluster.balance("bob") == 5
    cluster.stop("v0")
    assert verdict() == ""


def test_a_repair_of_wide_blocks_stays_within_the_bound(make_cluster, cleanup):
    group = cleanup.enter_context(memory_group(256 << 20))
    cluster = make_cluster("--memory", "256MiB", validators=1)
    cluster.stop("v0")
    edit(cluster.directory / "v0/node.toml", r"^threads.*", "threads = 8")
    cluster.start("v0")
    for block in range(20):
        keys = [[f"{block}-{t}-{i}" for i in range(1000)] for t in range(250)]
        puts = [[{"key": key, "value": "AA=="} for key in some] for some in keys]
        cluster.submit([[{"write": {"puts": some}} for some in puts]], "--as-blocks")
    cluster.stop("v0")
    for path in data_of(cluster, "v0").glob("state_*/*.log"):
        path.unlink()
    group.run("cluster", "start", "--dir", cluster.directory, "v0")
    wait_for(lambda: cluster.nodes()["v0"]["state"] in ("serving", "down"), "the repair to end")
    assert cluster.get("record", "19-249-999")["found"]


def test_a_file_system_with_no_limit_is_not_full(mount, tmp_path):  # noqa: F811
    (tmp_path / "volume").mkdir()
    mount("-t", "tmpfs", "-o", "size=0", "tmpfs", tmp_path / "volume")
    block = block_lines([[open_account("alice", 1)]])
    assert (
        '"version":1'
        in tallyfold("replay", "--data", tmp_path / "volume/data", "-", input=block).stdout
    )


def test_a_key_of_very_many_parts_is_refused_with_its_line(tmp_path):
    (tmp_path / "node.toml").write_text("\n" + "a." * 200_000 + "a = 1\n")
    refused = tallyfold("config", "check", tmp_path / "node.toml", code=INVALID)
    assert "line 2: a key has too many parts" in refused.stderr


def read_while_a_repair_is_held(cluster):
    until = time.monotonic() + 3  # A repair begins within a second.
    while time.monotonic() < until:
        assert cluster.balance("bob", "--node", "v0") == 40


def test_a_node_answers_while_it_repairs_an_old_version(make_cluster):
    cluster = make_cluster("--allow-faults", "--segment-size", "64KiB")
    cluster.forbid_sealing("v0")
    open_accounts(cluster)
    pay_bob(cluster, 40)
    cluster.converge()
    cluster.fault("v0", "hold op=write store=transactions")
    segment = segments(cluster, "v0", "transactions")[0]
    whole = segment.read_bytes()
    with segment.open("r+b") as file:
        file.seek(len(whole) // 3)
        file.write(b"damage")
    wait_for(lambda: "damage in transactions" in cluster.log("v0"), "the scrub")
    read_while_a_repair_is_held(cluster)
    cluster.fault("v0", "release")
    wait_for(lambda: "repaired versions" in cluster.log("v0"), "the repair")
    assert segment.read_bytes() == whole
    assert "repairing its stores" not in cluster.log("v0")


def test_bad_sectors_of_the_state_are_mended_with_no_rollback(make_cluster):
    cluster = make_cluster("--accounts", 50_000, validators=1)
    cluster.stop("v0")
    edit(cluster.directory / "v0/node.toml", r"^scrub_per_second.*", 'scrub_per_second = "256MiB"')
    cluster.start("v0")
    open_accounts(cluster)
    pay_bob(cluster, 60)
    data = data_of(cluster, "v0")
    for pattern in ("state_02/*.log", "merkle/*.log", "merkle/tree_03_*[0-9]"):
        path = max(data.glob(pattern))
        with path.open("r+b") as file:
            file.seek(path.stat().st_size // 1024 * 512)
            file.write(b"x" * 512)
    wait_for(lambda: cluster.log("v0").count(" beside commits in ") == 3, "three repairs")
    pay_bob(cluster, 1)
    status = status_of(cluster, "v0")
    assert status["storage"]["damage"] == []
    assert int(status["counters"]["rollbacks"]) == 0
    cluster.stop("v0")
    tallyfold("verify", "--data", data)


def test_a_node_answers_while_it_repairs_its_state(make_cluster):
    cluster = make_cluster("--allow-faults", "--segment-size", "64KiB")
    cluster.forbid_sealing("v0")
    open_accounts(cluster)
    pay_bob(cluster, 40)
    cluster.converge()
    cluster.fault("v0", "hold op=write store=merkle")
    flip_middle(segments(cluster, "v0", "merkle")[0])
    wait_for(lambda: status_of(cluster, "v0")["storage"]["damage"], "the scrub")
    read_while_a_repair_is_held(cluster)
    cluster.fault("v0", "release")
    wait_for(lambda: "beside commits" in cluster.log("v0"), "the repair")
    cluster.converge()
