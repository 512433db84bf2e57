"""Known issues of the stores and of a node's start."""

from harness import tallyfold, wait_for
from known_issues import known_issue, promised
from test_mending import flip_middle, segments
from test_sync import data_of, open_accounts, pay_bob


@known_issue("A repair pauses its node")
def test_a_node_answers_while_it_repairs_an_old_version(make_cluster):
    cluster = make_cluster("--allow-faults", "--segment-size", "64KiB")
    open_accounts(cluster)
    pay_bob(cluster, 40)
    cluster.converge()
    cluster.fault("v0", "hold op=write store=transactions")
    flip_middle(segments(cluster, "v0", "transactions")[0])
    cluster.wait_for_state("v0", "recovering")
    read = cluster.run("get", "--node", "v0", "--timeout", "2s", "account", "bob", code=None)
    cluster.fault("v0", "release")
    cluster.converge()
    with promised():
        assert read.returncode == 0


@known_issue("A stop during a repair is logged as clean")
def test_a_stop_that_leaves_a_repair_unfinished_is_not_called_clean(make_cluster):
    cluster = make_cluster("--allow-faults", validators=1, followers=1)
    open_accounts(cluster)
    pay_bob(cluster, 5)
    cluster.converge()
    cluster.fault("f0", "hold op=write path=state_03")
    segments(cluster, "f0", "state_03")[0].unlink()

    def verdict():
        return tallyfold("verify", "--data", data_of(cluster, "f0"), code=None).stderr

    wait_for(lambda: "a repair is unfinished" in verdict(), "the repair to begin")
    cluster.kill("f0")
    wait_for(lambda: "corrupt: a repair is unfinished" in verdict(), "the lock to go")
    # A stop clears injected faults, so the repair is kept open by records that no peer can give.
    cluster.stop("v0")
    segments(cluster, "f0", "transactions")[0].unlink()
    segments(cluster, "f0", "write_sets")[0].unlink()
    cluster.start("f0")
    cluster.stop("f0")
    assert "a repair is unfinished" in verdict()
    with promised():
        assert "stopped cleanly" not in cluster.log("f0")
