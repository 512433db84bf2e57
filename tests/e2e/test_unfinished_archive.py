"""Older history that a node was still fetching when it was given a retention window."""

from harness import wait_for
from test_sync import data_of, floor_of, open_accounts, pay_bob
from test_volumes import add_below


def test_a_window_deletes_an_unfinished_archive(make_cluster):
    cluster = make_cluster("--allow-faults", validators=1, followers=1)
    open_accounts(cluster)
    pay_bob(cluster, 100)
    last = cluster.converge()["version"]
    cluster.fault("f0", "hold op=write path=archive/events")
    cluster.run("resync", "--node", "f0", "--yes")
    archive = data_of(cluster, "f0") / "archive"
    wait_for(lambda: any(archive.glob("state_*/*")), "f0 to begin its archive")
    cluster.kill("f0")

    add_below(cluster.directory / "f0/node.toml", "data_dir =", "retain_versions = 20")
    cluster.start("f0")
    wait_for(lambda: not archive.exists(), "the archive to go")
    assert floor_of(cluster, "f0") == last
    assert cluster.balance("bob", "--node", "f0") == 100
