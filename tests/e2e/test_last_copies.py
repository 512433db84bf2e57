"""What `resync` and `restore` count as another copy, and how the last one is saved."""

import shutil

from harness import DENIED, open_account, tallyfold, wait_for


def pay(cluster, name, count):
    cluster.submit([[open_account(f"{name}{number}", 1)] for number in range(count)], "--as-blocks")


def test_a_peer_with_another_history_under_the_same_numbers_holds_nothing(make_cluster, tmp_path):
    cluster = make_cluster(validators=1, followers=1)
    pay(cluster, "early", 1)
    cluster.run("backup", "create", "--to", tmp_path / "backups", "--since", 0)
    cluster.down()
    data = cluster.directory / "v0/data"
    shutil.copytree(data, tmp_path / "image")
    cluster.up()
    pay(cluster, "only here", 2)
    cluster.converge()
    cluster.down()
    shutil.rmtree(data)
    (tmp_path / "image").rename(data)
    for name in ("v0", "stub0"):
        cluster.start(name)
    pay(cluster, "other", 4)

    for command in (("resync",), ("restore", "--from", tmp_path / "backups")):
        refused = cluster.run(*command, "--node", "f0", "--yes", code=DENIED)
        assert "v0 has another history at version 3" in refused.stderr

    # The node asks for itself too, as for a request that was made before the peer went back.
    (cluster.directory / "f0/data/resync").touch()
    cluster.start("f0")
    wait_for(lambda: "the resync is withdrawn" in cluster.log("f0"), "f0 to keep its history")
    assert "has another history at version 3" in cluster.log("f0")


def test_a_node_that_stopped_short_of_a_certificate_can_be_backed_up(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    pay(cluster, "account", 9)
    cluster.run("backup", "create", "--to", tmp_path / "backups9", "--since", 0)
    genesis = ("--genesis", cluster.directory / "genesis.toml")

    # Like a catch-up, each restore leaves only the certificate of version 9. Each backup checks it.
    for newest, version in ((9, 6), (6, 3), (3, 1)):
        data, backups = tmp_path / f"data{version}", tmp_path / f"backups{version}"
        source = ("--from", tmp_path / f"backups{newest}")
        tallyfold("restore", *source, "--data", data, "--version", version, *genesis)
        tallyfold("backup", "create", "--data", data, "--to", backups, "--since", 0, *genesis)
        tallyfold("backup", "verify", backups, *genesis)
