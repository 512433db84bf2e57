"""One validator's key in two processes."""

import json
import shutil

from harness import NOT_READY, open_account, reserved_ports, spawn, wait_for


def test_the_earlier_process_stands_down_until_it_is_restarted(make_cluster, cleanup):
    cluster = make_cluster()
    cluster.submit([[open_account("alice", 100)]])
    original, spare = cluster.directory / "v0", cluster.directory / "spare"
    shutil.copytree(original, spare, ignore=shutil.ignore_patterns("data", "node.log", "node.pid"))
    (spare / "data").mkdir()
    port = int(cluster.nodes()["v0"]["address"].rpartition(":")[2])
    other = cleanup.enter_context(reserved_ports())
    config = (spare / "node.toml").read_text()
    for offset in (0, 1):
        config = config.replace(f":{port + offset}", f":{other + offset}")
    (spare / "node.toml").write_text(config)

    second = spawn("node", "--config", spare / "node.toml")
    cleanup.callback(second.communicate)
    cleanup.callback(second.kill)
    wait_for(lambda: "another process" in cluster.nodes()["v0"]["reason"], "v0 to stand down")
    cluster.run("get", "--node", "v0", "account", "alice", code=NOT_READY)
    cluster.submit([[open_account("bob", 1)]], "--node", "v1")

    # Peers send over their newest link, so one that it kept could swallow the other's messages.
    def links():
        peers = json.loads(cluster.run("status", "--node", "v0", "--json").stdout)["peers"]
        return [peer["name"] for peer in peers if peer.get("linked")]

    wait_for(lambda: not links(), "v0 to end its links")

    second.kill()
    cluster.stop("v0")
    cluster.start("v0")
    cluster.stop("v1")
    cluster.wait_for_state("v0", "serving")
    assert cluster.submit([[open_account("carol", 1)]])[0]["version"] == 3
