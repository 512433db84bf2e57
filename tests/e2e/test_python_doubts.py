"""Each caller of the Python client hears of its own submission, whatever interrupts it."""

import itertools
import os
import pickle
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace

import grpc
import pytest
from client_clock import PATIENT, client_clock, lose, lose_submissions  # noqa: F401
from harness import PATIENCE_SECONDS, wait_for
from relay import Refusal, Relay, failing, honest
from tallyfold import (
    BlockedError,
    Client,
    DeniedError,
    DidNotRun,
    Header,
    InDoubt,
    InvalidError,
    Network,
    Open,
    Refused,
    RefusedError,
    SequenceError,
    TallyfoldError,
    Transfer,
    UnsettledError,
    Write,
)
from test_readers import Connection

# ruff: noqa: F811


@pytest.fixture
def relay(bank, cleanup, client_clock):
    """With `cluster`, and `client(**options)` for a client that knows no other node."""
    network = Network.load(bank.directory)
    relay = cleanup.enter_context(closing(Relay(network.endpoints[0], network.identity)))
    relay.cluster = bank
    relay.client = lambda **options: cleanup.enter_context(
        Client(replace(network, endpoints=[relay.endpoint]), **PATIENT | options)
    )
    return relay


def pay(payee, amount=10):
    return Transfer("alice", payee, amount)


def settled(settle):
    def attempt():
        try:
            return (settle(),)
        except UnsettledError:
            return None

    return wait_for(attempt, "the outcome")[0]


def hold_back(relay):
    """Loses each submission before it reaches the node, and gives the list of them."""
    held = []

    def hold(method, request):
        if method == "Submit":
            held.append(request)
            lose()

    relay.rewrite = hold
    return held


def pass_on(relay, request):
    """Gives a held request to the ledger, which may find that its era has ended."""
    try:
        Connection(relay.cluster).call("Submit", transactions=request.transactions, era=request.era)
    except grpc.RpcError as error:
        assert error.code() == grpc.StatusCode.NOT_FOUND


def test_a_thread_is_never_given_another_threads_receipt(relay):
    client = relay.client()
    with ThreadPoolExecutor(1) as owner, ThreadPoolExecutor(1) as other:
        relay.tamper = lose_submissions
        doubt = owner.submit(client.send, [pay("bob")]).result()
        assert isinstance(doubt, InDoubt)
        relay.tamper = honest

        refused = other.submit(client.submit, [pay("carol")]).exception()
        assert isinstance(refused, TallyfoldError) and not isinstance(refused, UnsettledError)
        assert isinstance(other.submit(client.send, [pay("carol")]).result(), DidNotRun)
        assert type(other.submit(client.settle).exception()) is UnsettledError
        with pytest.raises(UnsettledError):
            client.settle()

        # Any thread may finish it through the error, and takes nothing from the owner.
        (receipt,) = settled(refused.settle)
        assert receipt.ok
        assert other.submit(client.settle).result() == []
        assert owner.submit(client.settle).result() == [receipt]
        assert owner.submit(client.settle).result() == []
        assert doubt.settle() == refused.settle() == [receipt]
    assert (relay.cluster.balance("bob"), relay.cluster.balance("carol")) == (10, 0)


def test_settle_waits_for_a_submission_that_another_thread_has_under_way(relay, monkeypatch):
    client, arrived, released = relay.client(), threading.Event(), threading.Event()

    def hold(method, request):
        if method == "Submit":
            arrived.set()
            released.wait(PATIENCE_SECONDS)
            lose()

    relay.rewrite = hold
    with ThreadPoolExecutor(1) as owner:
        owner.submit(client.send, [pay("bob")])
        assert arrived.wait(PATIENCE_SECONDS)
        monkeypatch.setattr(client._nodes, "_timeout_seconds", 0.5)  # For the next call alone.
        with pytest.raises(UnsettledError):
            client.settle()
        released.set()


def interrupted_everywhere(client, operations):
    """Submits again and again, with an interrupt at each place in turn. Gives each answer."""
    files = ("client.py", "_submitter.py", "_submission.py", "_turns.py", "endings.py")
    for place in itertools.count():
        places = itertools.count()

        # Python looks for signals as a function begins, and after a call of a built-in.
        def interrupt(frame, event, _, place=place, places=places):
            if event in ("call", "c_return") and frame.f_code.co_filename.endswith(files):
                if next(places) == place:
                    raise KeyboardInterrupt

        try:
            try:
                sys.setprofile(interrupt)
                answer = client.submit(operations)
            except KeyboardInterrupt:
                answer = client.settle()
            finally:
                sys.setprofile(None)
        except (BlockedError, UnsettledError) as error:
            answer = error
        yield answer
        if next(places) <= place:
            break
    assert place > 10


def test_settle_tells_the_truth_wherever_a_submission_is_interrupted(relay):
    client, reader = relay.client(), relay.client()
    paid = int(client.submit([pay("bob", 1)])[0].ok)
    for place, receipts in enumerate(interrupted_everywhere(client, [pay("bob", 1)])):
        paid += len(receipts)
        assert reader.balance("bob").value == paid, place


@pytest.mark.parametrize("call", ["submit", "status"])
def test_an_interrupt_while_a_thread_starts_is_raised_as_itself(relay, call):
    client, struck = relay.client(), []

    def interrupt(frame, event, _):
        if event == "c_return" and frame.f_code is threading.Condition._release_save.__code__:
            struck.append(call)
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        sys.setprofile(interrupt)
        try:
            while not struck:  # A thread may start so soon that nothing waits for it.
                client.submit([Write()]) if call == "submit" else client.status()
        finally:
            sys.setprofile(None)
    client.settle()
    assert client.submit([pay("bob")])[0].ok


def in_doubt(relay, send, payee):
    relay.tamper = lose_submissions
    doubt = send([pay(payee)])
    relay.tamper = honest
    assert isinstance(doubt, InDoubt)
    return doubt


def on(thread, call):
    return lambda *arguments: thread.submit(call, *arguments).result()


def test_no_interrupt_gives_a_thread_the_receipt_of_anothers_doubt(relay):
    client = relay.client()
    with ThreadPoolExecutor(1) as other:
        in_doubt(relay, on(other, client.send), "bob")
        for answer in interrupted_everywhere(client, [pay("carol")]):
            assert answer == [] or isinstance(answer, BlockedError | UnsettledError)


def test_a_task_that_moves_between_threads_settles_each_of_its_own_doubts(relay):
    client = relay.client()
    with ThreadPoolExecutor(1) as one, ThreadPoolExecutor(1) as two, ThreadPoolExecutor(1) as three:
        first = in_doubt(relay, on(one, client.send), "bob")
        assert settled(on(two, client.settle)) == first.settle()
        second = in_doubt(relay, on(two, client.send), "carol")
        # That could be the first one's owner, asking late.
        assert type(one.submit(client.settle).exception()) is UnsettledError
        assert settled(on(three, client.settle)) == second.settle() != first.settle()
        assert on(one, client.settle)() == first.settle()
    assert (relay.cluster.balance("bob"), relay.cluster.balance("carol")) == (10, 10)


@pytest.mark.parametrize("finished", [False, True])
def test_an_interrupted_payment_is_not_given_the_receipt_of_the_one_before(relay, finished):
    def interrupted():
        yield pay("carol")
        raise KeyboardInterrupt

    client = relay.client()
    doubt = in_doubt(relay, client.send, "bob")
    if finished:
        with ThreadPoolExecutor(1) as other:
            settled(on(other, doubt.settle))
    with pytest.raises(KeyboardInterrupt):
        client.submit(interrupted())
    if finished:
        assert client.settle() == []
    else:
        with pytest.raises(BlockedError):
            client.settle()
        assert settled(client.settle) == doubt.settle()


def test_the_owner_gets_its_receipt_while_the_thread_that_finished_it_is_in_doubt(relay):
    client = relay.client()
    in_doubt(relay, client.send, "carol")
    with ThreadPoolExecutor(1) as other:
        blocked = on(other, client.send)([pay("bob")]).cause
        (receipt,) = settled(on(other, blocked.settle))
        in_doubt(relay, on(other, client.send), "bob")
        assert client.settle() == [receipt]


def refuse_payments(method, request):
    if method == "Submit" and any(each.HasField("transfer") for each in request.transactions):
        raise Refusal("invalid")


def test_replaying_a_batch_that_is_called_invalid_says_what_ran(relay):
    first = relay.client(name="payroll").submit([Open("dave"), pay("bob"), Write()])
    client, relay.rewrite = relay.client(name="payroll"), refuse_payments
    with pytest.raises(SequenceError) as refused:
        client.submit([Open("dave"), pay("bob"), pay("carol")], first_sequence=1)
    assert refused.value.receipts == [*first[:2], None]
    assert client.submit([Open("erin")])[0].ok


def test_each_settle_of_a_replay_that_is_called_invalid_gets_further(relay):
    batch, looked_up = [pay("bob")] * 4, []
    first = relay.client(name="payroll").submit(batch)

    def answer_one_look_up(method, request):
        refuse_payments(method, request)
        if method == "GetReceipt":
            looked_up.append(request.sequence)
            if request.sequence != looked_up[0]:
                raise Refusal("denied")

    client, relay.rewrite = relay.client(name="payroll"), answer_one_look_up
    doubt = client.send(batch, first_sequence=1)
    assert isinstance(doubt, InDoubt)
    for _ in range(2):
        looked_up.clear()
        with pytest.raises(UnsettledError):
            doubt.settle()
    looked_up.clear()
    assert doubt.settle() == first


@pytest.mark.parametrize("first_sequence", [None, 1])
def test_an_invalid_request_in_doubt_ends_when_its_number_was_taken(relay, first_sequence):
    client, _ = relay.client(name="payroll"), hold_back(relay)
    assert isinstance(client.send([pay("bob")] * 2, first_sequence=first_sequence), InDoubt)
    relay.rewrite = refuse_payments
    relay.client(name="payroll").submit([Open("dave")])
    with pytest.raises(SequenceError) as refused:
        settled(client.settle)
    assert refused.value.receipts == [None] * 2


def test_a_payment_that_is_passed_on_without_its_id_keeps_its_receipt(relay):
    client, held = relay.client(name="payroll"), hold_back(relay)
    assert isinstance(client.send([pay("bob")]), InDoubt)
    relay.rewrite = honest
    held[0].ClearField("request_id")
    pass_on(relay, held[0])
    try:
        receipts = settled(client.settle)  # The nodes may have forgotten whose request it was.
    except SequenceError as error:
        receipts = error.receipts
    assert receipts == [client.receipt(1)] and receipts[0].ok
    assert relay.cluster.balance("bob") == 10


def test_a_batch_that_may_have_run_is_in_doubt_while_it_cannot_be_looked_up(relay):
    (receipt,) = relay.client(name="payroll").submit([pay("bob")], first_sequence=1)
    for method in ("GetBatch", "Submit"):
        client = relay.client(name="payroll")
        relay.rewrite = failing(method, Refusal("denied"))
        assert isinstance(client.send([pay("bob")], first_sequence=1), InDoubt)
        relay.rewrite = honest
        assert client.settle() == [receipt]


def test_settle_runs_none_of_a_batch_whose_number_was_taken_meanwhile(relay):
    client, held = relay.client(name="payroll"), hold_back(relay)
    assert isinstance(client.send([pay("bob")] * 3, first_sequence=1), InDoubt)
    relay.rewrite = honest
    relay.client(name="payroll").submit([Open("dave")], first_sequence=1)
    with pytest.raises(SequenceError) as refused:
        settled(client.settle)
    assert refused.value.receipts == [None] * 3
    pass_on(relay, held[0])
    assert relay.cluster.balance("bob") == 0


def test_a_refused_request_that_is_in_doubt_is_given_up_for_good(relay):
    client, held = relay.client(), hold_back(relay)
    assert isinstance(client.send([pay("bob")] * 2), InDoubt)
    relay.rewrite = refuse_payments
    with pytest.raises(InvalidError):
        settled(client.settle)
    relay.rewrite = honest
    pass_on(relay, held[0])
    assert relay.cluster.balance("bob") == 0
    assert client.submit([pay("carol")])[0].ok


def hold_and_refuse(relay, cause):
    held = []

    def refuse(method, request):
        if method == "Submit":
            held.append(request)
            raise Refusal(cause)

    relay.rewrite = refuse
    return held


@pytest.mark.parametrize("first_sequence", [None, 1])
def test_what_was_refused_cannot_run_once_the_client_has_gone_on(relay, first_sequence):
    client, held = relay.client(), hold_and_refuse(relay, "invalid")
    assert isinstance(client.send([pay("bob")] * 3, first_sequence=first_sequence), Refused)
    relay.rewrite = honest
    assert client.submit([pay("carol")])[0].ok
    pass_on(relay, held[0])
    assert (relay.cluster.balance("bob"), relay.cluster.balance("carol")) == (0, 10)


def test_settling_a_refusal_proves_it(relay):
    client, held = relay.client(), hold_and_refuse(relay, "denied")
    with pytest.raises(DeniedError) as refused:
        client.submit([pay("bob")])
    assert isinstance(pickle.loads(pickle.dumps(refused.value)), RefusedError)
    with pytest.raises(UnsettledError):
        refused.value.settle()
    relay.rewrite = honest
    with pytest.raises(DeniedError) as proved:
        client.settle()
    assert not isinstance(proved.value, RefusedError)
    pass_on(relay, held[0])
    assert relay.cluster.balance("bob") == 0
    assert client.submit([pay("carol")])[0].ok


def test_paying_again_after_a_false_refusal_pays_nobody_twice(relay):
    client, relay.tamper = relay.client(), failing("Submit", Refusal("denied"))
    refused = client.send([pay("bob")])
    relay.tamper = honest
    with pytest.raises(BlockedError) as blocked:
        client.submit([pay("bob")])
    assert [receipt.ok for receipt in blocked.value.settle()] == [True]
    assert refused.settle() == blocked.value.settle()
    assert client.submit([pay("carol")])[0].ok
    assert relay.cluster.balance("bob") == 10


@pytest.mark.parametrize("found_by_another", [False, True])
def test_a_refused_payment_that_ran_blocks_until_it_is_settled(relay, found_by_another):
    client, relay.tamper = relay.client(), failing("Submit", Refusal("denied"))
    assert isinstance(client.send([pay("bob")]), Refused)
    relay.tamper = honest
    with ThreadPoolExecutor(1) as other:
        first_to_ask = on(other, client.send) if found_by_another else client.send
        for send in (first_to_ask, client.send, on(other, client.send)):
            assert isinstance(send([pay("bob")]).cause, BlockedError)
        assert on(other, client.settle)() == []
    assert [receipt.ok for receipt in client.settle()] == [True]
    assert client.submit([pay("carol")])[0].ok
    assert relay.cluster.balance("bob") == 10


def test_a_refused_batch_may_be_split_under_its_own_numbers(relay):
    client, _ = relay.client(name="payroll"), hold_and_refuse(relay, "invalid")
    with pytest.raises(InvalidError):
        client.submit([pay("bob")] * 2, first_sequence=1)
    relay.rewrite = honest
    for sequence in (1, 2, None):
        assert client.submit([pay("bob")], first_sequence=sequence)[0].ok
    assert client.last_sequence() == 3


def prepare_to_go_back(cluster, image):
    """Gives a function that puts the whole validator back as it is now, so no new era begins."""
    data = cluster.directory / "v0"
    cluster.down()
    shutil.copytree(data, image)
    cluster.up()

    def go_back():
        cluster.down()
        shutil.rmtree(data)
        shutil.copytree(image, data)
        for member in ("stub0", "stub1", "v0"):
            cluster.start(member)

    return go_back


@pytest.mark.parametrize("name", [None, "payroll"])
def test_a_gap_in_a_callers_own_numbers_leaves_a_payment_in_doubt(relay, tmp_path, name):
    cluster, go_back = relay.cluster, prepare_to_go_back(relay.cluster, tmp_path / "image")
    client = relay.client(name=name)
    client.submit([pay("bob")], first_sequence=1)
    hold_back(relay)
    assert isinstance(client.send([pay("carol")]), InDoubt)
    go_back()
    cluster.submit([[]] * 20, "--as-blocks", "--node", "v0")
    relay.rewrite = honest

    def is_told_of_the_gap():
        with pytest.raises(UnsettledError) as doubt:
            client.settle()
        return "went back" in str(doubt.value)

    wait_for(is_told_of_the_gap, "the node's answer")
    relay.client(name=client.name).submit([pay("bob")], first_sequence=1)
    assert settled(client.settle)[0].ok
    assert cluster.balance("carol", "--node", "v0") == 10


def test_a_client_is_told_of_going_back_while_the_ledger_is_below_its_version(relay, tmp_path):
    cluster, go_back = relay.cluster, prepare_to_go_back(relay.cluster, tmp_path / "image")
    cluster.submit([[]] * 20, "--as-blocks", "--node", "v0")
    client = relay.client(name="payroll")
    assert client.submit([pay("bob")])[0].ok
    go_back()
    cluster.submit([[]], "--as-blocks", "--node", "v0")
    ending = client.send([pay("carol")])
    assert isinstance(ending, DidNotRun)
    assert isinstance(ending.cause, SequenceError)
    assert client.submit([pay("carol")])[0].ok
    assert (client.balance("bob").value, client.balance("carol").value) == (0, 10)


def test_malformed_input_is_refused_before_anything_is_sent(relay):
    client, held = relay.client(), hold_back(relay)
    latin = os.fsdecode(b"caf\xe9")
    for bad in (
        pay(""),
        pay(latin),
        pay(None),
        pay("bob", None),
        Open("dave", None),
        Write({"key": None}),
        Write({"key": "text"}),
        Write({"key": bytes(4 * 2**20 + 1)}),
    ):
        ending = client.send([bad])
        assert isinstance(ending, DidNotRun) and isinstance(ending.cause, InvalidError)
    assert not held
    for call in (
        lambda: client.balance(latin),
        lambda: next(client.statement(latin)),
        lambda: client.submit([pay("bob")] * 2, first_sequence=2**64 - 1),
        lambda: Header.from_bytes(b""),
    ):
        with pytest.raises(InvalidError):
            call()


def test_closing_a_client_leaves_a_payment_under_way_in_doubt(relay):
    client = relay.client()
    client.transfer("alice", "bob", 1)
    relay.tamper = lambda method, reply: client.close()
    assert isinstance(client.send([pay("bob")]), InDoubt)
    assert [node.state for node in client.status()] == ["down"]


def test_errors_and_endings_pass_between_processes(relay):
    client = relay.client(name="payroll")
    relay.client(name="payroll").submit([pay("bob")] * 2)
    refused = client.send([pay("bob"), pay("carol")], first_sequence=1).cause
    copy = pickle.loads(pickle.dumps(refused))
    assert (str(copy), copy.receipts) == (str(refused), refused.receipts)
    hold_back(relay)
    with pytest.raises(UnsettledError) as doubt:
        client.submit([pay("bob")], first_sequence=3)
    assert str(pickle.loads(pickle.dumps(doubt.value))) == str(doubt.value)


def test_waiting_for_other_threads_counts_towards_the_timeout(relay):
    client = relay.client(timeout_seconds=1)
    relay.rewrite = failing("GetBatch", Refusal("not_ready"))
    began = time.monotonic()
    with ThreadPoolExecutor(20) as threads:
        endings = list(threads.map(client.send, [[pay("bob")]] * 20))
    assert all(isinstance(ending, DidNotRun) for ending in endings)
    assert time.monotonic() - began < 10


def test_a_forked_worker_waits_for_no_lock_of_its_parents(relay):
    program = """
import os, signal, sys, tallyfold
ledger = tallyfold.Client(sys.argv[1])
with ledger._freshness._lock:  # As a thread that is reading holds it.
    if os.fork() == 0:
        signal.alarm(60)
        print(ledger.balance("alice").value, flush=True)
        os._exit(0)
os.wait()
"""
    command = [sys.executable, "-c", program, relay.cluster.directory]
    assert subprocess.check_output(command, text=True, timeout=PATIENCE_SECONDS) == "1000\n"


def test_a_thread_whose_generator_once_failed_still_settles_a_doubt(relay):
    client = relay.client()
    with ThreadPoolExecutor(1) as other:
        with pytest.raises(ValueError):
            on(other, client.submit)(pay("bob", int(amount)) for amount in ["ten"])
        hold_back(relay)
        assert isinstance(client.send([pay("carol")]), InDoubt)
        relay.rewrite = honest
        assert [receipt.ok for receipt in settled(on(other, client.settle))] == [True]


def test_a_doubt_that_was_settled_elsewhere_does_not_answer_for_the_next(relay):
    client = relay.client()
    with ThreadPoolExecutor(1) as other:
        hold_back(relay)
        first = on(other, client.send)([pay("bob")])
        relay.rewrite = honest
        assert settled(first.settle)[0].ok
        hold_back(relay)
        assert isinstance(client.send([pay("carol", 10**6)]), InDoubt)
        relay.rewrite = honest
        with pytest.raises(UnsettledError):
            on(other, client.settle)()
