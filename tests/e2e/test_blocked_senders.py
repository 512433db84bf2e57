"""Nothing in plain use blocks a sender for good."""

from contextlib import closing

import pytest
from client_drivers import Go, Python
from harness import open_account
from test_payments import prune_past


@pytest.mark.parametrize(("options", "signers"), [((), "A"), (("--rules", 1), "AA")])
def test_a_cover_that_no_node_takes_ends_as_invalid(make_cluster, options, signers):
    with closing(Go(make_cluster(*options, validators=1), [])) as go:
        ending = go.submit([open_account("carol", 0)], "A/pay", None, signers)
        assert (go.settle() if ending == "refused" else ending) == "invalid"


@pytest.mark.parametrize("kind", [Go, Python])
def test_a_replay_whose_receipts_are_pruned_blocks_nothing(make_cluster, kind):
    cluster, first = make_cluster("--retain", 20, validators=1), [open_account("alice", 1)]
    cluster.submit([first], "--client", "payer")
    prune_past(cluster, "payer", 1)
    with closing(kind(cluster, [])) as client:
        assert client.submit(first, "payer", 1, "") == "in doubt"
        assert client.submit([open_account("bob", 1)], "payer", 2, "") == ["ok"]
