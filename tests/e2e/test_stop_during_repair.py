"""A node says so if it stops with its stores half mended."""

from harness import tallyfold, wait_for
from test_mending import segments
from test_sync import data_of, open_accounts, pay_bob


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
    assert "stopped cleanly" not in cluster.log("f0")
    assert "stopped during a repair" in cluster.log("f0")
