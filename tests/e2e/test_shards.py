"""A network that is large enough for its blocks to go in shards."""

import pytest
from harness import finish_load, wait_for
from test_history import edit


@pytest.mark.parametrize(("validators", "fan_out"), [(16, None), (7, 2)])
def test_validators_and_their_followers_outlive_a_third(make_cluster, cleanup, validators, fan_out):
    cluster = make_cluster("--accounts", 1000, validators=validators, followers=2)
    if fan_out:
        for config in cluster.directory.glob("stub*/node.toml"):
            cluster.stop(config.parent.name)
            edit(config, "^fan_out = .*", f"fan_out = {fan_out}")
            cluster.start(config.parent.name)
    load = cleanup.enter_context(cluster.start_load("--clients", 1, "--batch", 500))
    cleanup.callback(load.kill)

    def await_followers():
        def reached():
            nodes = cluster.nodes()
            return min(nodes[name].get("version") or 0 for name in ("f0", "f1"))

        goal = reached() + 10
        wait_for(lambda: reached() >= goal, "the followers to commit more")

    await_followers()
    dead = [f"v{number}" for number in range(validators - (validators - 1) // 3, validators)]
    cluster.kill(*dead)
    await_followers()
    for name in dead:
        cluster.start(name)
    assert finish_load(load)["failed"] == 0
    cluster.converge()
