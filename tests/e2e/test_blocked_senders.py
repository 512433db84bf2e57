"""Nothing in plain use blocks a sender for good."""

import copy
from contextlib import closing

import pytest
import tallyfold
from client_drivers import Go, Python
from harness import open_account, transfer
from test_members import members, submit
from test_payments import prune_past


@pytest.mark.parametrize(("options", "signers"), [((), "A"), (("--rules", 1), "AA")])
def test_a_cover_that_no_node_takes_ends_as_invalid(make_cluster, options, signers):
    with closing(Go(make_cluster(*options, validators=1), [])) as go:
        ending = go.submit([open_account("carol", 0)], "A/pay", None, signers)
        assert (go.settle() if ending == "refused" else ending) == "invalid"


@pytest.mark.parametrize("kind", [Go, Python])
def test_a_refused_replay_runs_once_the_cause_is_gone(make_cluster, tmp_path, kind):
    cluster, proposal = make_cluster(validators=1), tmp_path / "rules.toml"
    batch = [{"group": {"reference": "", "steps": [open_account("carol", 0)]}}]
    with closing(kind(cluster, [])) as client:
        assert client.submit(batch, "payer", 1, "") == "refused"
        members(cluster, "v0", "propose", "--rules", 1, proposal)
        members(cluster, "v0", "sign", "--yes", proposal)
        submit(cluster, "v0", proposal)
        assert client.submit(batch, "payer", 1, "") == ["ok"]


@pytest.mark.parametrize("kind", [Go, Python])
def test_a_refused_replay_may_be_corrected_to_a_shorter_one(bank, kind):
    pay = transfer("alice", "bob", 5)
    needs_rules = {"group": {"reference": "", "steps": [pay]}}
    with closing(kind(bank, [])) as client:
        assert client.submit([pay], "payer", 1, "") == ["ok"]
        assert client.submit([pay, needs_rules, pay], "payer", 2, "") == "refused"
        assert client.submit([pay], "payer", 1, "") == ["ok"]
        assert client.submit([pay, pay], "payer", 2, "") == ["ok", "ok"]
        assert client.submit([pay], "payer", None, "") == ["ok"]
    assert bank.balance("bob") == 20


@pytest.mark.parametrize("kind", [Go, Python])
def test_no_plain_payment_takes_the_number_of_an_early_or_a_refused_replay(bank, kind):
    pay = transfer("alice", "bob", 5)
    with closing(kind(bank, [])) as client:
        assert client.submit([pay], "payer", 2, "") == "in doubt"
        assert client.submit([pay], "payer", None, "") == ["ok"]
        assert client.submit([pay], "payer", None, "") == "blocked"
        assert client.submit([pay], "payer", 2, "") == ["ok"]

        needs_rules = {"group": {"reference": "", "steps": [pay]}}
        assert client.submit([pay, needs_rules], "payer", 3, "") == "refused"
        assert client.submit([pay], "payer", 2, "") == ["ok"]
        endings = [client.submit([pay], "payer", first, "") for first in (None, 3)]
    assert endings.count(["ok"]) == 1 and bank.balance("bob") == 15


def test_a_go_replay_that_gets_no_turn_keeps_its_numbers(bank):
    pay = transfer("alice", "bob", 5)
    with closing(Go(bank, [])) as go:
        # With an ended context, it gets a turn or not at random.
        for number in range(1, 21):
            assert go.submit([pay], "payer", number, "", expired=True) == "in doubt"
            assert go.submit([pay], "payer", None, "") == "blocked"
            assert (go.settle() if number % 2 else go.submit([pay], "payer", number, "")) == ["ok"]
        assert go.submit([pay], "payer", None, "") == ["ok"]
    assert bank.balance("bob") == 105


def test_so_does_one_whose_start_is_then_replayed_alone(bank):
    pay = transfer("alice", "bob", 5)
    with closing(Go(bank, [])) as go:
        for number in range(1, 41, 2):
            assert go.submit([pay, pay], "payer", number, "", expired=True) == "in doubt"
            assert go.submit([pay], "payer", number, "") == ["ok"]
            if bank.balance("bob") == 5 * number:  # It had got no turn, so it was not in the way.
                assert go.submit([pay], "payer", None, "") == "blocked"
            assert go.settle() == ["ok", "ok"]
    assert bank.balance("bob") == 200


FIRST, SECOND = [open_account("alice", 1)], [open_account("bob", 1)]


@pytest.fixture
def pruned(make_cluster):
    cluster = make_cluster("--retain", 20, validators=1)
    cluster.submit([FIRST], "--client", "payer")
    prune_past(cluster, "payer", 1)
    return cluster


@pytest.mark.parametrize("kind", [Go, Python])
def test_a_replay_whose_receipts_are_pruned_ends_and_blocks_nothing(pruned, kind):
    with closing(kind(pruned, [])) as client:
        assert client.submit(FIRST, "payer", 1, "") == "forgotten"
        # One that is only partly used may be in conflict, so its rest runs only if sent alone.
        assert client.submit(FIRST + SECOND, "payer", 1, "") == "in doubt"
        assert client.submit(SECOND, "payer", None, "") == "blocked"
        assert client.balance("bob") is None
        assert client.submit(SECOND, "payer", 2, "") == ["ok"]
        assert client.submit(FIRST + SECOND, "payer", 1, "") == "forgotten"


def test_python_still_gives_the_pruning_as_the_cause_of_a_doubt(pruned):
    batch = [tallyfold.Open("alice", 1)]
    with tallyfold.Client(pruned.directory, name="payer") as client:
        with pytest.raises(tallyfold.UnsettledError) as doubt:
            client.submit(batch, first_sequence=1)
        assert isinstance(doubt.value.__cause__, tallyfold.PrunedError)
        assert copy.deepcopy(client.send(batch, first_sequence=1)).forgotten
