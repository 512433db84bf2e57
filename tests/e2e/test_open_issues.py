"""Known issues of the stores and of a node's start."""

from known_issues import known_issue, promised
from test_mending import flip_middle, segments
from test_sync import open_accounts, pay_bob


@known_issue("A repair of the state pauses its node")
def test_a_node_answers_while_it_repairs_its_state(make_cluster):
    cluster = make_cluster("--allow-faults", "--segment-size", "64KiB")
    open_accounts(cluster)
    pay_bob(cluster, 40)
    cluster.converge()
    cluster.fault("v0", "hold op=write store=merkle")
    flip_middle(segments(cluster, "v0", "merkle")[0])
    cluster.wait_for_state("v0", "recovering")
    read = cluster.run("get", "--node", "v0", "--timeout", "2s", "account", "bob", code=None)
    cluster.fault("v0", "release")
    cluster.converge()
    with promised():
        assert read.returncode == 0
