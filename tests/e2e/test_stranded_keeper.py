"""A keeper whose stores cannot open holds up no copying from sound peers."""

import shutil
import time

from harness import wait_for
from known_issues import known_issue, promised
from test_set_aside_history import leave_behind, open_accounts, pay
from test_sync import data_of, floor_of


@known_issue("A stranded keeper can stop a new node from copying its other peers' history")
def test_a_new_node_copies_a_sound_peers_window(make_cluster):
    cluster = make_cluster(validators=1, followers=2)
    open_accounts(cluster)
    pay(cluster, 20, 1)
    leave_behind(cluster)
    shutil.rmtree(data_of(cluster, "f0") / "transactions")
    shutil.rmtree(data_of(cluster, "f1"))
    data_of(cluster, "f1").mkdir()
    for name in ("f0", "f1"):
        cluster.manage("start", name, code=None)
    ends = ("waits for a silent source", "history now reaches back")
    wait_for(lambda: any(end in cluster.log("f1") for end in ends), "f1 to ask for history")
    deadline = time.monotonic() + 20
    wait_for(lambda: ends[1] in cluster.log("f1") or time.monotonic() > deadline, "the copy")
    with promised():
        assert floor_of(cluster, "f1") <= floor_of(cluster, "v0")
