"""A node that was restored at version 1 must prove version 0, once it has filled it in."""

import json
import shutil

from harness import open_account, wait_for


def test_version_zero_is_proved_once_the_logs_have_gone(make_cluster, tmp_path):
    cluster = make_cluster("--accounts", 100, validators=1, followers=1)
    cluster.submit([[open_account("alice", 1)]], "--as-blocks")
    cluster.converge()
    cluster.run("backup", "create", "--to", tmp_path / "backups")
    cluster.stop("f0")
    data, config = cluster.directory / "f0/data", cluster.directory / "f0/node.toml"
    shutil.rmtree(data)
    data.mkdir()
    cluster.run("restore", "--from", tmp_path / "backups", "--node", "f0", "--yes")
    quickly = '\n[storage]\nseal_interval = "1s"\n'
    config.write_text(config.read_text().replace("\n[storage]\n", quickly))
    cluster.start("f0")
    wait_for(lambda: "reaches back to version 0" in cluster.log("f0"), "f0 to fill in")
    cluster.submit([[open_account(f"a{n}", 1)] for n in range(100)], "--as-blocks")

    def horizon():
        status = json.loads(cluster.run("status", "--node", "f0", "--json").stdout)
        return int(status.get("storage", {}).get("log_horizon", 0))

    wait_for(lambda: horizon() > 1, "the first logs to go")
    read = ("get", "--node", "f0", "--prove", "--version", 0, "account", "alice")
    cluster.run(*read)
    cluster.run("export", "--node", "f0", "--version", 0)
