"""A node that can commit nothing does not look healthy, though nobody submits anything."""

import pytest
from harness import wait_for
from test_monitoring import fetch, render


def await_stall(node, cause):
    wanted = f'\ntallyfold_stalled{{cause="{cause}"}} 1\n'
    wait_for(lambda: wanted in fetch(node, "/metrics")[1], f"a stall as {cause}")


@pytest.mark.parametrize(
    ("stopped", "cause", "reason"),
    [
        (("stub0", "stub1"), "no_stub", "no ordering stub"),
        (("v2", "v3"), "no_quorum", "2 of the 4"),
    ],
    ids=["stubs", "validators"],
)
def test_losing_too_many_members_shows_everywhere(make_cluster, tmp_path, stopped, cause, reason):
    cluster = make_cluster()
    node = cluster.nodes()["v0"]
    assert cluster.manage("stop", stopped[0]).stderr == ""
    assert "Nothing can commit now" in cluster.manage("stop", stopped[1]).stderr

    await_stall(node, cause)
    assert fetch(node, "/readyz")[0] == 503
    assert reason in cluster.run("status", "--node", "v0").stdout
    assert 'class="bad">stalled<' in render(node, tmp_path / "profile")
    cluster.run("get", "account", "nobody", "--node", "v0", "--version", 0)

    cluster.start(stopped[0])
    wait_for(lambda: fetch(node, "/readyz")[0] == 200, "v0 to be ready")


def test_a_node_that_is_cut_off_is_not_ready(cluster):
    node = cluster.nodes()["f0"]
    cluster.fault("f0", "partition peers=all")
    await_stall(node, "no_quorum")
    assert fetch(node, "/readyz")[0] == 503


def test_a_resync_that_pauses_the_ledger_says_so(make_cluster):
    cluster = make_cluster()
    cluster.stop("v3")
    assert "Nothing can commit meanwhile" in cluster.run("resync", "--node", "v0", "--yes").stdout
