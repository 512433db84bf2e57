"""The manual's steps after a new disk, a move or a halt end as it says."""

from harness import tallyfold, wait_for
from revival import STUBS, empty, open_one
from test_halts import go_wrong, halt
from test_members import status
from test_unknown_newcomers import start_apart


def test_a_new_disk_ends_the_halt_that_the_old_one_could_not_record(make_cluster):
    cluster = make_cluster("--allow-faults", validators=1, followers=1)
    cluster.fault("f0", "fail path=f0/data times=forever")
    open_one(cluster, "alice", "--node", "v0")
    wait_for(lambda: "a restart will find the halt" in cluster.log("f0"), "the second record")
    cluster.kill("f0")
    empty(cluster, "f0")
    cluster.manage("start", "f0", code=None)
    wait_for(lambda: cluster.nodes()["f0"]["state"] in ("halted", "serving"), "f0 to settle")
    assert cluster.nodes()["f0"]["state"] == "serving"
    assert not (cluster.directory / "f0/f0.halt/halted").exists()


def test_members_that_all_moved_find_each_other_through_a_follower(
    make_cluster, base_port, cleanup
):
    cluster = make_cluster(validators=2, followers=1)
    cluster.down()
    movers = ("v0", "v1", *STUBS)
    for port, name in enumerate(movers, base_port):
        config = cluster.directory / name / "node.toml"
        tallyfold("move", "--config", config, "--address", f"127.0.0.1:{port}")
    start_apart(cluster, cleanup, *movers)
    for name in movers:
        wait_for(lambda name=name: uptime(cluster, name) > 3, f"{name}'s first questions to fail")
    start_apart(cluster, cleanup, "f0")
    wait_for(lambda: status(cluster, "v0").get("state") == "serving", "v0 to find v1")


def uptime(cluster, name):
    return status(cluster, name).get("process", {}).get("uptime_seconds", 0)


def test_a_halt_names_its_signers_after_the_validators_have_changed(make_cluster):
    cluster = make_cluster("--allow-faults", validators=5)
    go_wrong(cluster)
    cluster.wait_for_state("v2", "halted")
    cluster.manage("remove", "v0")
    assert halt(cluster)["signers"] == ["v0", "v1", "v3", "v4"]
