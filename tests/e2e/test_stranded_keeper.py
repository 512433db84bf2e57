"""A keeper whose stores cannot open holds up no copying from sound peers."""

import re
import shutil
import time

from harness import wait_for
from test_set_aside_history import leave_behind, open_accounts, pay
from test_sync import data_of, floor_of


def test_a_new_node_copies_a_sound_peers_window(make_cluster):
    cluster = make_cluster(validators=1, followers=2)
    open_accounts(cluster)
    pay(cluster, 20, 1)
    last = leave_behind(cluster)
    shutil.rmtree(data_of(cluster, "f0") / "transactions")
    shutil.rmtree(data_of(cluster, "f1"))
    data_of(cluster, "f1").mkdir()
    for name in ("f0", "f1"):
        cluster.manage("start", name, code=None)
    wait_for(lambda: "history now reaches back" in cluster.log("f1"), "f1 to copy history")
    wait_for(lambda: floor_of(cluster, "f1") <= floor_of(cluster, "v0"), "all of v0's window")

    def holders_of_the_last():
        text = cluster.run("status", "--node", "v0").stdout
        ranges = re.findall(r"(\d) of 3 members: versions (\d+) to (\d+)", text)
        return [int(count) for count, first, end in ranges if int(first) <= last <= int(end)]

    # The first answer of f0 may be from before it had opened its stores.
    cluster.wait_for_state("f0", "stranded")
    wait_for(holders_of_the_last, "v0 to hear of both followers")
    for _ in range(10):
        time.sleep(0.5)
        assert holders_of_the_last() in ([0], [])
