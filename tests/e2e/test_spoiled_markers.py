"""A halt and its evidence outlast restarts, unless the disk is new."""

from harness import wait_for
from revival import open_one


def test_a_disk_with_spoiled_markers_is_not_new(make_cluster):
    cluster = make_cluster("--allow-faults", validators=1, followers=1)
    cluster.fault("f0", "fail path=f0/data times=forever")
    open_one(cluster, "alice", "--node", "v0")
    wait_for(lambda: "a restart will find the halt" in cluster.log("f0"), "the second record")
    cluster.kill("f0")
    (cluster.directory / "f0/data/halted").unlink(missing_ok=True)  # The disk took none of it.
    for marker in (cluster.directory / "f0/data").glob("marker.*"):
        marker.write_bytes(bytes(marker.stat().st_size))
    cluster.manage("start", "f0", code=None)
    wait_for(lambda: cluster.nodes()["f0"]["state"] in ("halted", "serving"), "f0 to settle")
    assert "recurring_fault" in cluster.run("halt", "show", "--node", "f0", code=None).stdout
