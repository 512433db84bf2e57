"""A node whose sealing gets nowhere says so, and keeps the room that sealing needs."""

from harness import wait_for
from test_filling_in import puts
from test_open_issues import comes_true, restart_with, storage_of
from test_sync import open_accounts


def test_a_node_that_catches_up_leaves_its_sealing_room(make_cluster):
    cluster = make_cluster("--allow-faults", validators=1, followers=1)
    open_accounts(cluster)
    cluster.converge()
    cluster.fault("f0", "partition peers=all")
    cluster.submit([[puts(["noise"], 64 << 10)] for _ in range(200)], "--as-blocks", "--node", "v0")
    cluster.fault("f0", "hold op=write path=.sealed")
    cluster.fault("f0", f"quota bytes={storage_of(cluster, 'f0', 'disk_bytes') + (24 << 20)}")
    cluster.fault("f0", "heal")
    wait_for(lambda: cluster.nodes()["f0"]["version"] > 1, "f0 to replay")
    filled = comes_true(lambda: "disk_full" in cluster.log("f0"), 120)
    cluster.fault("f0", "clear")
    cluster.fault("f0", "release")
    cluster.converge()
    assert not filled


def test_a_node_tells_of_a_hung_write(make_cluster):
    cluster = make_cluster("--allow-faults", validators=1)
    restart_with(cluster, "v0", 'seal_interval = "200ms"')
    cluster.fault("v0", "hold op=write path=.sealed")
    before = len(cluster.log("v0"))
    open_accounts(cluster)
    told = comes_true(lambda: "sealed" in cluster.log("v0")[before:], 10)
    assert storage_of(cluster, "v0", "sealed_version") == 0
    cluster.fault("v0", "release")
    wait_for(lambda: storage_of(cluster, "v0", "sealed_version") == 1, "sealing")
    assert told
