"""What a replay is told holds for the attempts of earlier processes too."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from client_clock import client_clock  # noqa: F401
from harness import MISMATCH, PATIENCE_SECONDS, UNAVAILABLE, UNSETTLED, block_lines, transfer
from relay import Refusal, failing, honest, in_place_of_follower
from tallyfold import BlockedError, DidNotRun, InDoubt, Open, Refused, SequenceError
from test_python_doubts import hold_back, on, pass_on, pay, relay  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("arrives_first", [False, True])
def test_a_replay_in_conflict_knows_the_fate_of_an_earlier_attempt(relay, arrives_first):
    batch, held = [pay("bob"), pay("carol")], hold_back(relay)
    while not held:
        crashed = relay.client(name="payroll")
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
    assert isinstance(client.send([pay("bob")]), Refused if method == "Submit" else DidNotRun)
    relay.rewrite = honest
    relay.client(name="payroll").submit([Open("dave")])
    with pytest.raises(SequenceError):
        client.submit([pay("bob")])


def test_a_replay_that_is_denied_is_in_doubt(relay):
    client, relay.rewrite = relay.client(name="payroll"), failing("Submit", Refusal("denied"))
    assert isinstance(client.send([pay("bob")], first_sequence=1), InDoubt)
    relay.rewrite = honest
    assert client.settle()[0].ok


def test_replays_that_were_put_off_in_the_wrong_order_are_all_settled(relay):
    client = relay.client(name="payroll")
    relay.rewrite = failing("GetBatch", Refusal("denied"))
    second, first = (client.send([pay("bob")], first_sequence=number) for number in (2, 1))
    relay.rewrite = honest
    assert first.settle()[0].version < second.settle()[0].version
    assert relay.cluster.balance("bob") == 20


def test_a_forked_worker_does_not_settle_its_parents_early_replay(bank):
    program = """
import os, sys, tallyfold
ledger, payment = tallyfold.Client(sys.argv[1]), [tallyfold.Transfer("alice", "bob", 10)]
early = ledger.send(payment, first_sequence=2)
ledger.submit(payment, first_sequence=1)
if os.fork() == 0:
    try:
        early.settle()
    except tallyfold.UnsettledError:
        print(ledger.submit(payment)[0].ok, flush=True)
    os._exit(0)
os.wait()
print(early.settle()[0].replayed)
"""
    command = [sys.executable, "-c", program, bank.directory]
    assert subprocess.check_output(command, text=True, timeout=PATIENCE_SECONDS) == "True\nFalse\n"
    assert bank.balance("bob") == 30


def submit_payroll(bank, payees, node, code, timeout="60s"):
    lines = block_lines([[transfer("alice", payee, 10) for payee in payees]])
    options = ("--client", "payroll", "--node", node, "--timeout", timeout)
    return bank.run("submit", "-", *options, input=lines, code=code)


def test_a_file_in_conflict_is_in_doubt_while_an_earlier_run_can_pay_it(bank):
    with in_place_of_follower(bank) as follower:
        follower.cluster, held = bank, hold_back(follower)
        while not held:
            submit_payroll(bank, ["bob", "carol"], "f0", UNAVAILABLE, timeout="2s")
    submit_payroll(bank, ["alice"], "v0", 0)
    doubt = submit_payroll(bank, ["bob", "carol"], "v0", UNSETTLED)
    assert "may yet pay its numbers 2 to 2" in doubt.stderr
    assert bank.balance("carol", "--node", "v0") == 0
    pass_on(follower, held[0])
    assert bank.balance("carol", "--node", "v0") == 10
    assert "may yet" not in submit_payroll(bank, ["bob", "carol"], "v0", MISMATCH).stderr


def test_a_conflict_during_a_run_leaves_its_unsent_lines_in_doubt(bank):
    def take_the_name(method, _):
        if method == "Submit":
            submit_payroll(bank, ["alice"], "v0", 0)

    with in_place_of_follower(bank) as follower:
        follower.rewrite = take_the_name
        doubt = submit_payroll(bank, ["bob"] * 5001, "f0", UNSETTLED)
    assert "may yet pay its numbers 5001 to 5001" in doubt.stderr
