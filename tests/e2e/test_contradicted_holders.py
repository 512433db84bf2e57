"""A history that was given up is no copy of the ledger's versions."""

import re
import time

from harness import open_account, wait_for
from test_sync import floor_of
from test_volumes import add_below


def pay(cluster, name, count):
    cluster.submit([[open_account(f"{name}{i}", 1)] for i in range(count)], "--as-blocks")


def test_given_up_versions_have_no_holder(make_cluster, tmp_path):
    cluster, backups = make_cluster(validators=1, followers=1), tmp_path / "backups"
    pay(cluster, "kept", 10)
    cluster.run("backup", "create", "--to", backups, "--since", 0)
    pay(cluster, "lost", 20)
    cluster.converge()
    cluster.down()
    cluster.run("restore", "--from", backups, "--node", "v0", "--go-back", "--yes")
    add_below(cluster.directory / "v0/node.toml", "data_dir =", "retain_versions = 10")
    cluster.manage("permit", "--without", "f0")
    for name in ("stub0", "v0"):
        cluster.start(name)
    pay(cluster, "new", 60)
    wait_for(lambda: floor_of(cluster, "v0") > 30, "pruning")
    cluster.manage("start", "f0", code=None)
    cluster.wait_for_state("f0", "halted")

    def holders_of(version):
        text = cluster.run("status", "--node", "v0").stdout
        ranges = re.findall(r"(\d) of 2 members: versions (\d+) to (\d+)", text)
        return [int(count) for count, first, last in ranges if int(first) <= version <= int(last)]

    # The first answer of f0 may be from before it had opened its stores.
    wait_for(lambda: holders_of(20), "v0 to hear of f0")
    for _ in range(10):
        time.sleep(0.5)
        assert holders_of(20) == [0]
