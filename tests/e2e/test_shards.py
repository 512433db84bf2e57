"""A network that is large enough for its blocks to go in shards."""

from harness import finish_load, wait_for


def test_sixteen_validators_and_their_followers_outlive_five(make_cluster, cleanup):
    cluster = make_cluster("--accounts", 1000, validators=16, followers=2)
    load = cleanup.enter_context(cluster.start_load("--clients", 1, "--batch", 500))
    cleanup.callback(load.kill)

    def await_followers():
        def reached():
            nodes = cluster.nodes()
            return min(nodes[name].get("version") or 0 for name in ("f0", "f1"))

        goal = reached() + 10
        wait_for(lambda: reached() >= goal, "the followers to commit more")

    await_followers()
    dead = [f"v{number}" for number in range(11, 16)]
    cluster.kill(*dead)
    await_followers()
    for name in dead:
        cluster.start(name)
    assert finish_load(load)["failed"] == 0
    cluster.converge()
