"""A Python client that outlives going back follows the ledger, and believes no stale answer."""

import contextlib
import shutil

import grpc
import pytest
from client_clock import client_clock  # noqa: F401
from harness import (
    MISMATCH,
    PATIENCE_SECONDS,
    block_lines,
    json_lines,
    spawn,
    tallyfold,
    transfer,
    wait_for,
)
from relay import Refusal, honest, in_place_of_follower
from tallyfold import (
    Client,
    DeniedError,
    DidNotRun,
    DivergedError,
    EarlyError,
    InDoubt,
    InvalidError,
    NotYetCommittedError,
    Refused,
    SequenceError,
    Transfer,
    UnsettledError,
)
from tallyfold.v1 import ledger_pb2 as pb
from test_python_doubts import hold_back, pass_on, pay, relay, settled  # noqa: F401
from test_readers import SERVICE, Connection

# ruff: noqa: F811


@pytest.fixture
def go_back(bank, tmp_path):
    """A function that restores version 1, which is twenty versions back."""
    backups = tmp_path / "backups"
    bank.run("backup", "create", "--to", backups, "--since", 0)
    bank.submit([[]] * 20, "--as-blocks", "--node", "v0")

    def restore():
        bank.down()
        for name in ("v0", "f0"):
            options = ("--go-back", "--version", 1, "--yes", "--last-copy")
            bank.run("restore", "--from", backups, "--node", name, *options)
        tallyfold("permit", "--config", bank.directory / "v0/node.toml", "--version", 1)
        for name in ("stub0", "stub1", "v0", "f0"):
            bank.start(name)
        bank.wait_until_serving()

    return restore


def refuse(method, request):
    raise Refusal("denied")


@pytest.mark.parametrize("verify", [True, False])
@pytest.mark.parametrize("name", [None, "payroll"])
def test_the_next_payment_is_told_of_going_back(bank, go_back, name, verify):
    with Client(
        bank.directory, name=name, verify=verify, timeout_seconds=PATIENCE_SECONDS
    ) as client:
        assert client.transfer("alice", "bob", 10).ok
        go_back()
        assert client.balance("bob").value == 0
        with pytest.raises(SequenceError):
            client.transfer("alice", "carol", 1)
        assert client.transfer("alice", "carol", 2).ok
        assert (client.balance("bob").value, client.balance("carol").value) == (0, 2)


@pytest.mark.parametrize("first_sequence", [None, 1])
@pytest.mark.parametrize("name", [None, "payroll"])
def test_a_failed_call_does_not_hide_going_back(bank, go_back, relay, name, first_sequence):
    client = relay.client(name=name)
    first_name = client.name
    client.submit([Transfer("alice", "bob", 10)], first_sequence=first_sequence)
    relay.rewrite = refuse
    reads_first = name is not None or first_sequence is not None
    assert isinstance(client.send([pay("carol", 1)]), DidNotRun if reads_first else Refused)
    go_back()
    relay.rewrite = honest
    with pytest.raises(SequenceError):
        client.transfer("alice", "carol", 1)
    assert (client.name == first_name) == reads_first
    assert client.transfer("alice", "carol", 1).ok


def test_a_replay_never_runs_again_under_a_new_default_name(bank, go_back):
    payment = [Transfer("alice", "bob", 10)]
    with Client(bank.directory, timeout_seconds=PATIENCE_SECONDS) as client:
        client.submit(payment)
        go_back()
        with pytest.raises(SequenceError):
            client.submit(payment)
        with pytest.raises(InvalidError, match="left the name"):
            client.submit(payment, first_sequence=1)


def test_a_run_of_submit_that_outlives_going_back_owns_its_payment(bank, go_back):
    with in_place_of_follower(bank) as follower:
        held = hold_back(follower)
        options = ("--cluster", bank.directory, "--node", "f0", "--timeout", f"{PATIENCE_SECONDS}s")
        (file := bank.directory / "file").write_text(block_lines([[transfer("alice", "bob", 10)]]))
        run = spawn("submit", file, *options)
        wait_for(lambda: held, "the first attempt")
    go_back()
    output, errors = run.communicate(timeout=PATIENCE_SECONDS)
    assert run.returncode == 0, errors
    assert "replayed" not in output


@pytest.mark.parametrize("version", [None, 2])
def test_a_reader_goes_on_in_the_new_history_and_refuses_the_old(bank, go_back, relay, version):
    client, old = relay.client(), []
    relay.tamper = lambda method, reply: old.append(reply)
    assert client.balance("bob", version=version).value == 0

    go_back()
    bank.submit([[transfer("alice", "bob", 10)], [], []], "--as-blocks", "--node", "v0")
    relay.tamper = honest
    assert client.balance("bob").value == 10
    relay.tamper = lambda method, reply: old and reply.CopyFrom(old.pop())
    assert client.balance("bob", version=version).value == 10
    assert not old


@pytest.mark.parametrize("times", [1, 2])
def test_a_reader_follows_an_idle_ledger_back_and_refuses_what_was_given_up(
    bank, go_back, relay, times
):
    client, old = relay.client(), []
    if times == 2:
        go_back()
    bank.submit([[transfer("alice", "bob", 10)]], "--as-blocks", "--node", "v0")
    relay.tamper = lambda method, reply: old.append(reply)
    assert client.balance("bob").value == 10
    relay.tamper = honest
    go_back()
    assert client.balance("bob").value == 0
    relay.tamper = lambda method, reply: old and reply.CopyFrom(old.pop())
    assert client.balance("bob").value == 0
    assert not old


def test_a_payer_that_follows_an_idle_ledger_back_refuses_what_was_given_up(bank, go_back, relay):
    client, old = relay.client(), []
    client.transfer("alice", "bob", 10)
    relay.tamper = lambda method, reply: old.append(reply)
    paid = client.balance("bob")
    relay.tamper = honest
    go_back()
    assert client.balance("bob").value == 0

    def ask_for_what_exists(method, request):
        if old and method == "GetBatch":
            request.ClearField("version")

    relay.rewrite = ask_for_what_exists
    relay.tamper = lambda method, reply: old and reply.CopyFrom(old.pop())
    with pytest.raises(NotYetCommittedError):
        client.balance("bob", version=paid.version)
    assert not old


def test_a_payer_goes_on_after_a_second_going_back(bank, go_back):
    go_back()
    with Client(bank.directory, name="payroll", timeout_seconds=PATIENCE_SECONDS) as client:
        assert client.transfer("alice", "bob", 10).ok
        go_back()
        with pytest.raises(SequenceError):
            client.transfer("alice", "carol", 1)
        assert client.transfer("alice", "carol", 2).ok
        assert (client.balance("bob").value, client.balance("carol").value) == (0, 2)


def pay_bob_in_each_version(bank, amount):
    """Ends beyond a page of a statement."""
    bank.submit([[transfer("alice", "bob", amount)]] * 40, "--as-blocks", "--node", "v0")


def test_a_statement_keeps_to_one_history(bank, go_back):
    pay_bob_in_each_version(bank, 1)
    with Client(bank.directory, timeout_seconds=PATIENCE_SECONDS) as client:
        statement = client.statement("bob")
        assert next(statement).value == 40
        go_back()
        bank.submit([[]] * 20, "--as-blocks", "--node", "v0")
        pay_bob_in_each_version(bank, 2)
        with pytest.raises(DivergedError):
            list(statement)


def test_the_statement_command_keeps_to_one_history(bank, go_back):
    pay_bob_in_each_version(bank, 1)
    top, old = bank.get("account", "bob")["version"], {}

    def statement(code):
        options = ("--node", "f0", "--json", "--version", top, "--timeout", f"{PATIENCE_SECONDS}s")
        return json_lines(bank.run("statement", *options, "account", "bob", code=code).stdout)

    with in_place_of_follower(bank) as follower:
        follower.tamper = lambda method, reply: old.setdefault((method, reply.version), reply)
        whole = statement(0)
    go_back()
    bank.submit([[]] * 20, "--as-blocks", "--node", "v0")
    pay_bob_in_each_version(bank, 2)
    pages = []

    def answer_the_first_page_as_before(method, reply):
        if method == "GetStatement":
            pages.append(reply.version)
        if pages[-1] == top:
            reply.CopyFrom(old[method, reply.version])

    with in_place_of_follower(bank) as follower:
        follower.tamper = answer_the_first_page_as_before
        assert statement(MISMATCH) == whole[:16]


def in_doubt_after_a_gap(client, relay, go_back):
    """Loses a payment to bob, and gives the doubt and the held attempts of the next, to carol."""

    assert client.submit([pay("bob")])[0].ok
    held = hold_back(relay)
    doubt = client.send([pay("carol")])
    relay.rewrite = honest
    go_back()
    return doubt, held


@pytest.mark.parametrize("times", [1, 2])
@pytest.mark.parametrize("name", [None, "payroll"])
def test_what_did_not_run_never_runs_however_often_the_ledger_goes_back(
    bank, go_back, relay, name, times
):
    client = relay.client(name=name)
    first_name, (doubt, held) = client.name, in_doubt_after_a_gap(client, relay, go_back)
    with pytest.raises(SequenceError, match="went back"):
        settled(doubt.settle)
    lost = transfer("alice", "bob", 10) | {"client": first_name, "sequence": 1}
    if times == 2:
        go_back()
    Connection(bank).call("Submit", transactions=[lost])
    pass_on(relay, held[0])
    if times == 1:
        Connection(bank).call("Submit", transactions=held[0].transactions)
    assert (bank.balance("bob"), bank.balance("carol")) == (10 if times == 2 else 0, 0)


def test_a_doubt_that_is_in_order_runs_once_in_the_new_era(bank, go_back, relay):
    client, held = relay.client(), hold_back(relay)
    doubt = client.send([pay("carol")])
    relay.rewrite = honest
    go_back()
    assert [receipt.ok for receipt in settled(doubt.settle)] == [True]
    pass_on(relay, held[0])
    assert bank.balance("carol") == 10


def test_an_attempt_that_ran_while_the_client_saw_a_gap_is_reported(bank, go_back, relay):
    """So it does if the new stub has inherited it, and has yet to order it again."""
    client = relay.client()
    doubt, held = in_doubt_after_a_gap(client, relay, go_back)
    lost = transfer("alice", "bob", 10) | {"client": client.name, "sequence": 1}

    def order_it_first(method, request):
        if method == "Submit" and request.transactions[0].HasField("write"):
            transactions = [lost, *held[0].transactions]
            Connection(bank).call(
                "Submit", transactions=transactions, request_id=held[0].request_id
            )

    relay.rewrite = order_it_first
    assert [receipt.ok for receipt in settled(doubt.settle)] == [True]
    assert bank.balance("carol") == 10


def test_a_request_with_no_era_runs_in_any(bank, go_back):
    go_back()
    node, payment = Connection(bank), [transfer("alice", "bob", 10)]
    with pytest.raises(grpc.RpcError) as ended:
        node.call("Submit", transactions=payment, era=0)
    assert ended.value.code() == grpc.StatusCode.NOT_FOUND
    node.call("Submit", transactions=payment)
    assert bank.balance("bob") == 10


def test_a_replay_after_a_gap_is_in_doubt_and_lets_the_gap_be_filled(bank, go_back, relay):
    crashed = relay.client()
    _, held = in_doubt_after_a_gap(crashed, relay, go_back)
    client = relay.client(name=crashed.name)
    early = client.send([pay("carol")], first_sequence=2)
    assert isinstance(early, InDoubt)
    with pytest.raises(UnsettledError, match="is 1, not 2"):
        client.settle()
    assert client.submit([pay("bob")], first_sequence=1)[0].ok
    # A client of an earlier release names no era.
    Connection(bank).call("Submit", transactions=held[0].transactions)
    assert [(receipt.ok, receipt.replayed) for receipt in early.settle()] == [(True, True)]
    assert client.submit([pay("carol")])[0].ok
    assert (bank.balance("bob"), bank.balance("carol")) == (10, 20)


def test_a_doubt_that_only_filling_a_gap_can_end_has_its_own_error(bank, go_back, relay):
    client = relay.client(name="payroll")
    for sequence in (1, 2):
        client.submit([pay("bob")], first_sequence=sequence)
    go_back()
    with pytest.raises(EarlyError) as early:
        client.submit([pay("bob")], first_sequence=3)
    # A handler of SequenceError may pay again under other numbers.
    assert isinstance(early.value, UnsettledError) and not isinstance(early.value, SequenceError)
    cause = client.send([pay("bob")], first_sequence=3).cause
    for settle in (client.settle, early.value.settle, cause.settle):
        with pytest.raises(EarlyError):
            settle()
    for sequence in range(client.last_sequence() + 1, 4):
        client.submit([pay("bob")], first_sequence=sequence)
    assert [receipt.ok for receipt in early.value.settle()] == [True]
    assert bank.balance("bob") == 30

    relay.rewrite = refuse
    with pytest.raises(UnsettledError) as denied:
        client.submit([pay("bob")], first_sequence=4)
    assert not isinstance(denied.value, EarlyError)
    assert isinstance(denied.value.__cause__, DeniedError)


def test_a_retry_whose_origin_nobody_knows_is_answered_within_a_short_deadline(bank, tmp_path):
    payment = transfer("alice", "bob", 10) | {"client": "payroll", "sequence": 1}
    Connection(bank).call("Submit", transactions=[payment], request_id=7)
    bank.converge()
    bank.run("backup", "create", "--to", tmp_path / "backups", "--since", 0)
    bank.down()
    for name in ("v0", "f0"):  # Backups hold no origins.
        shutil.rmtree(bank.directory / name / "data")
        (bank.directory / name / "data").mkdir()
        bank.run("restore", "--from", tmp_path / "backups", "--node", name)
    bank.manage("permit")
    bank.up()
    send = Connection(bank).channel.unary_unary(SERVICE + "Submit")
    retry = pb.SubmitRequest(transactions=[payment], request_id=7).SerializeToString()
    assert pb.SubmitReply.FromString(send(retry, timeout=PATIENCE_SECONDS)).receipts[0].replayed

    def is_answered():
        with contextlib.suppress(grpc.RpcError):
            return bool(send(retry, timeout=1))

    assert any(is_answered() for _ in range(3))
