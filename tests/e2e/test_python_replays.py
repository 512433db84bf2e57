"""What a replay is told holds for the attempts of earlier processes too."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import MISMATCH, UNAVAILABLE, block_lines, transfer
from known_issues import known_issue, promised
from relay import Refusal, failing, honest, in_place_of_follower
from tallyfold import BlockedError, DidNotRun, InDoubt, Open, SequenceError
from test_python_doubts import hold_back, on, pass_on, pay, relay  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("arrives_first", [False, True])
def test_a_replay_in_conflict_knows_the_fate_of_an_earlier_attempt(relay, arrives_first):
    batch, held = [pay("bob"), pay("carol")], hold_back(relay)
    while not held:
        crashed = relay.client(name="payroll", timeout_seconds=3)
        crashed.send(batch, first_sequence=1)
    crashed.close()
    relay.rewrite = honest
    relay.client(name="payroll").submit([Open("dave")])

    if arrives_first:
        relay.rewrite = lambda method, _: method == "Submit" and pass_on(relay, held[0])
    with pytest.raises(SequenceError) as refused:
        relay.client(name="payroll").submit(batch, first_sequence=1)
    pass_on(relay, held[0])
    assert [each is not None for each in refused.value.receipts] == [False, arrives_first]
    assert relay.cluster.balance("carol") == (10 if arrives_first else 0)


def test_a_replay_that_is_blocked_is_in_doubt_and_can_be_settled(relay):
    paid = relay.client(name="payroll").submit([pay("bob"), pay("carol")])
    client = relay.client(name="payroll")
    relay.rewrite = failing("GetBatch", Refusal("denied"))
    first = client.send([pay("bob")], first_sequence=1)
    second = client.send([pay("carol")], first_sequence=2)
    assert isinstance(first, InDoubt) and isinstance(second, InDoubt)
    assert isinstance(second.cause, BlockedError)
    relay.rewrite = honest
    assert client.settle() == second.settle() == paid[1:]
    assert client.settle() == first.settle() == paid[:1]
    assert client.settle() == []
    assert client.submit([pay("bob")])[0].ok


def test_a_replay_that_is_interrupted_before_its_turn_is_in_doubt(relay, monkeypatch):
    def interrupt(*_):
        raise KeyboardInterrupt

    paid = relay.client(name="payroll").submit([pay("carol")])
    client = relay.client(name="payroll")
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("tallyfold._turns.Turns.take", interrupt)
        client.submit([pay("carol")], first_sequence=1)
    assert [(each.version, each.replayed) for each in client.settle()] == [(paid[0].version, True)]


def test_no_new_payment_takes_the_number_of_a_replay_that_was_put_off(relay):
    client = relay.client(name="payroll")
    relay.rewrite = failing("GetBatch", Refusal("denied"))
    doubts = [client.send([pay("carol")], first_sequence=first) for first in (1, 2, 3)]
    relay.rewrite = honest
    doubts[0].settle()
    with ThreadPoolExecutor(1) as other:
        for send in (client.send, on(other, client.send)):
            assert isinstance(send([pay("carol")]).cause, BlockedError)
    third, second = client.settle(), client.settle()
    assert [doubt.settle() for doubt in doubts[1:]] == [second, third]
    assert client.submit([pay("carol")])[0].ok
    assert relay.cluster.balance("carol") == 40


@pytest.mark.parametrize("method", ["GetBatch", "Submit"])
def test_a_failed_call_does_not_hide_another_sender(relay, method):
    client = relay.client(name="payroll")
    client.submit([pay("bob")])
    relay.rewrite = failing(method, Refusal("denied"))
    assert isinstance(client.send([pay("bob")]), DidNotRun)
    relay.rewrite = honest
    relay.client(name="payroll").submit([Open("dave")])
    with pytest.raises(SequenceError):
        client.submit([pay("bob")])


@known_issue("A file that is refused for a conflict can still be paid by an earlier run")
def test_nothing_of_a_file_runs_after_its_rerun_was_refused(bank):
    def submit(payees, node, timeout, code):
        lines = block_lines([[transfer("alice", payee, 10) for payee in payees]])
        options = ("--client", "payroll", "--node", node, "--timeout", timeout)
        return bank.run("submit", "-", *options, input=lines, code=code)

    with in_place_of_follower(bank) as follower:
        follower.cluster, held = bank, hold_back(follower)
        while not held:
            submit(["bob", "carol"], "f0", "2s", UNAVAILABLE)
    submit(["alice"], "v0", "60s", 0)
    submit(["bob", "carol"], "v0", "60s", MISMATCH)
    pass_on(follower, held[0])
    with promised():
        assert bank.balance("carol", "--node", "v0") == 0
