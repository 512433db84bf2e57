"""`ok` means that this payment ran, once, and both clients report what happened."""

import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import harness
import pytest
from client_clock import PATIENT, client_clock, pass_time  # noqa: F401
from harness import PATIENCE_SECONDS, block_lines, json_lines, open_account, transfer, wait_for
from relay import Refusal, in_place_of_follower
from tallyfold import (
    Client,
    InDoubt,
    Network,
    Refused,
    SequenceError,
    Transfer,
)
from tallyfold.v1 import ledger_pb2 as pb

# ruff: noqa: F811

PAYMENT = block_lines([[transfer("alice", "bob", 10)]])


def submit(cluster, text, *options, code=0):
    return cluster.run("submit", "-", *options, input=text, code=code)


def test_a_file_pays_once_however_it_is_saved(bank):
    first, second = transfer("alice", "bob", 10), transfer("alice", "carol", 1)
    lines = block_lines([[first], [second]])
    paid = json_lines(submit(bank, lines).stdout)
    assert [set(line) for line in paid] == [{"version", "index", "outcome"}] * 2
    reordered = {"transfer": {"amount": "10", "to": "bob", "from": "alice"}}
    for saved in (
        lines.replace("\n", "\r\n"),
        "\ufeff" + lines + "\n",
        block_lines([[reordered, second]]).rstrip(),
    ):
        again = submit(bank, saved, code=harness.EXISTS)
        assert json_lines(again.stdout) == [line | {"replayed": True} for line in paid]
        assert "--client" in again.stderr
    assert bank.get("account", "bob") == {"version": 2, "found": True, "balance": 10}

    for _ in range(2):
        submit(bank, lines, "--client", "february")
    assert bank.balance("bob") == 20


def test_a_name_that_was_used_for_other_transactions_sends_nothing(bank):
    bob, carol = transfer("alice", "bob", 5), transfer("alice", "carol", 70)
    bank.submit([[bob, bob]], "--client", "payroll")
    for other in ([carol, bob, bob], [bob, carol, bob], [carol, bob], [bob, carol], [bob]):
        # An earlier run could still pay a third line.
        code = harness.UNSETTLED if len(other) > 2 else harness.MISMATCH
        refused = submit(bank, block_lines([other]), "--client", "payroll", code=code)
        assert refused.stdout == "" and "2 transactions have already run" in refused.stderr
    assert bank.get("account", "carol") == {"version": 2, "found": True, "balance": 0}

    longer = bank.submit([[bob, bob, carol]], "--client", "payroll")
    assert [line.get("replayed") for line in longer] == [True, True, None]


def test_a_line_whose_own_number_is_in_conflict_stops_the_file(bank):
    def numbered(payee, sequence):
        return transfer("alice", payee, 5) | {"client": "own", "sequence": sequence}

    twice = bank.submit([[numbered("bob", 1), numbered("bob", 1)]])
    assert twice[1] == twice[0] | {"replayed": True}
    lines = block_lines([[numbered("carol", 1), numbered("bob", 2)]])
    (line,) = json_lines(submit(bank, lines, code=harness.MISMATCH).stdout)
    assert line["outcome"] == "conflict"
    recorded = bank.run("transaction", "--json", line["version"], line["index"]).stdout
    assert json.loads(recorded)["outcome"] == "duplicate"
    submit(bank, lines, "--resume-after", 1, code=harness.MISMATCH)
    assert (bank.balance("bob"), bank.balance("carol")) == (5, 0)


@pytest.mark.parametrize("options", [(), ("--client", "payroll")])
def test_a_conflict_of_an_own_number_is_final_and_the_file_can_be_corrected(bank, options):
    def lines(sequence):
        own = transfer("alice", "carol", 5) | {"client": "own", "sequence": sequence}
        return block_lines([[transfer("alice", "bob", 1), own, transfer("alice", "bob", 10)]])

    bank.submit([[open_account("other", 0) | {"client": "own", "sequence": 1}]])
    for _ in range(2):
        refused = submit(bank, lines(1), *options, code=harness.MISMATCH)
        assert [line["outcome"] for line in json_lines(refused.stdout)] == ["ok", "conflict"]
    submit(bank, lines(2), *(options or re.search(r"--client \w{64}", refused.stderr)[0].split()))
    assert (bank.balance("bob"), bank.balance("carol")) == (11, 5)


def test_senders_of_one_block_each_pay(bank):
    with ThreadPoolExecutor() as threads:
        runs = list(threads.map(lambda _: submit(bank, PAYMENT * 10, "--as-blocks"), range(4)))
    versions = [line["version"] for run in runs for line in json_lines(run.stdout)]
    assert sorted(versions) == list(range(2, 42))
    assert bank.balance("bob") == 400


def test_an_interrupted_file_is_finished_after_its_first_receipts_are_pruned(make_cluster):
    cluster = make_cluster("--retain", 5, validators=1)
    opens = [open_account(f"w{number}", 1) for number in range(6)]
    # Another ledger shows what the default name is.
    other = make_cluster(validators=1)
    other.submit([opens])
    name = json.loads(other.run("transaction", "--json", 1, 0).stdout)["transaction"]["client"]
    cluster.submit([opens[:2]], "--client", name)
    cluster.submit([opens[:2]], "--client", "chosen")

    prune_past(cluster, "chosen", 1)
    cluster.submit([opens[2:3]], "--as-blocks")
    refused = submit(cluster, block_lines([opens]), "--client", "chosen", code=harness.PRUNED)
    assert refused.stdout == "" and "2 transactions have already run" in refused.stderr

    finished = submit(cluster, block_lines([opens]))
    lines = json_lines(finished.stdout)
    assert [line["outcome"] for line in lines] == [None, None, "exists", "ok", "ok", "ok"]
    assert [line.get("replayed") for line in lines[1:3]] == [True, None]
    assert "2 transactions had run before" in finished.stderr


def prune_past(cluster, client, sequence):
    def is_pruned():
        cluster.submit([[open_account("x" * 4000, 1)] * 20], "--as-blocks", "--node", "v0")
        asked = cluster.run("receipt", "--node", "v0", client, sequence, code=None)
        return asked.returncode == harness.PRUNED

    wait_for(is_pruned, "pruning")


def tellers(account, sequence):
    return open_account(account, 1) | {"client": "teller", "sequence": sequence}


def test_no_rerun_passes_a_pruned_number_that_stopped_the_first_run(make_cluster):
    cluster = make_cluster("--retain", 5, validators=1)
    cluster.submit([[tellers("other", 1)]])
    prune_past(cluster, "teller", 1)
    lines = block_lines([[open_account("first", 1), tellers("reused", 1), tellers("last", 2)]])
    for _ in range(2):
        refused = submit(cluster, lines, code=harness.PRUNED)
    assert (cluster.balance("last"), cluster.balance("first")) == (None, None)
    assert 'sequence 1 of client "teller"' in refused.stderr


def test_a_file_that_a_pruned_number_stops_can_be_corrected(make_cluster):
    def lines(sequence):
        return block_lines([[open_account("first", 1), tellers("second", sequence)]])

    cluster, other = make_cluster("--retain", 5, validators=1), make_cluster(validators=1)
    submit(other, lines(1))
    earlier = json.loads(other.run("transaction", "--json", 1, 0).stdout)["transaction"]
    cluster.submit([[tellers("other", 1)]])
    prune_past(cluster, "teller", 1)
    refused = submit(cluster, lines(1), code=harness.PRUNED)
    assert f"--client {earlier['client']}" in refused.stderr
    submit(cluster, lines(2), "--client", earlier["client"])
    # The request of an earlier run that ended in doubt arrives only now.
    (late,) = cluster.submit([[earlier]], "--as-blocks")
    assert late["outcome"] == "duplicate"

    prune_past(cluster, earlier["client"], 1)
    refused = submit(cluster, lines(3), "--client", earlier["client"], code=harness.PRUNED)
    assert "nor an earlier form of it" in refused.stderr


def test_no_rerun_passes_a_conflict_that_stopped_the_first_run(make_cluster):
    cluster = make_cluster("--retain", 20, validators=1)
    cluster.submit([[tellers("other", 1)]])
    lines = block_lines([[open_account("first", 1), tellers("reused", 1), tellers("last", 2)]])
    submit(cluster, lines, code=harness.MISMATCH)
    prune_past(cluster, "teller", 1)
    for options in ((), ("--resume-after", 1)):
        assert "--resume-after" in submit(cluster, lines, *options, code=harness.PRUNED).stderr
    assert cluster.balance("last") is None


def lookups_in_a_pruned_rerun(make_cluster, lines):
    cluster, asked = make_cluster("--retain", 5, validators=1, followers=1), []
    block = [open_account("first", 1), *lines]
    cluster.submit([block], "--node", "v0")
    prune_past(cluster, lines[-1]["client"], lines[-1]["sequence"])
    with in_place_of_follower(cluster) as relay:
        relay.rewrite = lambda method, _: asked.append(method)
        options = ("--node", "f0", "--resume-after", len(block))
        rerun = submit(cluster, block_lines([block]), *options, code=harness.EXISTS)
    assert [line["outcome"] for line in json_lines(rerun.stdout)] == [None] * len(block)
    return asked.count("GetReceipt")


def test_a_rerun_does_not_ask_about_each_pruned_line(make_cluster):
    lines = [tellers(f"w{n}", n) for n in range(1, 301)]
    assert lookups_in_a_pruned_rerun(make_cluster, lines) < 30


def test_a_rerun_does_not_ask_about_each_pruned_client(make_cluster):
    lines = [tellers(f"w{n}", 1) | {"client": f"invoice-{n}"} for n in range(60)]
    assert lookups_in_a_pruned_rerun(make_cluster, lines) < 30


def test_a_pruned_line_with_its_own_number_does_not_keep_a_file_from_finishing(make_cluster):
    cluster, other = make_cluster("--retain", 5, validators=1), make_cluster(validators=1)
    opens = [open_account(f"w{number}", 1) for number in range(4)]
    opens[1] |= {"client": "teller", "sequence": 1}
    other.submit([opens])
    name = json.loads(other.run("transaction", "--json", 1, 0).stdout)["transaction"]["client"]
    cluster.submit([opens[:2]], "--client", name)

    prune_past(cluster, "teller", 1)
    submit(cluster, block_lines([opens]), code=harness.PRUNED)
    for too_far in (3, 5):
        submit(cluster, block_lines([opens]), "--resume-after", too_far, code=harness.INVALID)
    assert cluster.balance("w2") is None
    finished = submit(cluster, block_lines([opens]), "--resume-after", 2)
    lines = [(line["outcome"], line.get("replayed")) for line in json_lines(finished.stdout)]
    assert lines == [(None, True), (None, None), ("ok", None), ("ok", None)]
    # Nothing shows that this other file was ever sent, so its first line may be in conflict.
    refused = submit(
        cluster, block_lines([[opens[1], open_account("new", 1)]]), code=harness.PRUNED
    )
    assert refused.stdout == "" and not cluster.get("account", "new")["found"]


def test_a_pipe_that_does_not_block_is_read_to_its_end(bank):
    reader, writer = os.pipe()
    os.set_blocking(reader, False)
    command = [harness.BINARY, "submit", "--cluster", bank.directory, "-"]
    with subprocess.Popen(command, stdin=reader, stdout=subprocess.PIPE) as process:
        os.close(reader)
        with open(writer, "w") as pipe:
            print(PAYMENT, file=pipe, flush=True)
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(timeout=1)
            pipe.write(PAYMENT)
        assert process.wait(PATIENCE_SECONDS) == 0
    assert bank.balance("bob") == 20


@pytest.mark.parametrize("command", ["submit", "replay"])
def test_input_that_cannot_be_read_or_never_ends_is_an_error(bank, tmp_path, command):
    where = ["--cluster", bank.directory] if command == "submit" else ["--data", tmp_path / "data"]
    with open(tmp_path / "only-written", "w") as unreadable:
        result = subprocess.run([harness.BINARY, command, *where, "-"], stdin=unreadable)
    assert result.returncode == 9
    endless = harness.tallyfold(command, *where, "/dev/zero", code=harness.INVALID)
    assert "line 1: the text is not UTF-8" in endless.stderr


def test_large_integers_are_strings_in_json(bank):
    bank.submit([[open_account("exact", 2**53 - 1), open_account("large", 2**53)]])
    assert (bank.balance("exact"), bank.balance("large")) == (2**53 - 1, str(2**53))
    assert f'"{2**53}"' in bank.run("transaction", "--json", 2, 1).stdout
    assert json_lines(bank.run("statement", "--json", "account", "large").stdout)[0][
        "balance"
    ] == str(2**53)


@pytest.fixture
def follower(bank):
    with in_place_of_follower(bank) as relay:
        yield relay


def python_client_of(bank, relay, **options):
    return Client(replace(Network.load(bank.directory), endpoints=[relay.endpoint]), **options)


def set_first(field, value):
    return lambda reply: setattr(reply.receipts[0], field, value)


@pytest.mark.parametrize("options", [(), ("--as-blocks",)], ids=["numbered", "blocks"])
def test_a_false_receipt_is_never_printed(bank, follower, options):
    def flip_outcome(reply):
        reply.leaves[0] = reply.leaves[0].replace(b"\x01\x04", b"\x01\x00")

    lies = [
        {"Submit": set_first("outcome", pb.OUTCOME_OK)},
        {"Submit": set_first("outcome", pb.OUTCOME_CONFLICT)},
        {"Submit": set_first("version", 1)},
        {"Submit": set_first("outcome", pb.OUTCOME_OK), "GetLeaves": flip_outcome},
    ]
    for number, lie in enumerate(lies):
        follower.tamper = lambda method, reply, lie=lie: method in lie and lie[method](reply)
        too_much = block_lines([[transfer("alice", "bob", 5000 + number)]])
        told = submit(bank, too_much, "--node", "f0", *options, code=harness.UNAVAILABLE)
        assert told.stdout == "" and "may have run" in told.stderr


@pytest.mark.parametrize("cause", ["invalid", "denied", "overloaded"])
def test_no_refusal_clears_the_doubt_of_a_lost_reply(bank, follower, cause, client_clock):
    def refuse(method, request):
        if method == "Submit":
            pass_time(10 * PATIENCE_SECONDS if cause == "overloaded" else 0)
            raise Refusal(cause)

    def lose_reply_then_refuse(method, reply):
        if method == "Submit":
            follower.rewrite = refuse
            raise ConnectionError("lost")

    follower.tamper = lose_reply_then_refuse
    with python_client_of(bank, follower, **PATIENT) as client:
        assert isinstance(client.send([Transfer("alice", "carol", 1)]), InDoubt)
        follower.tamper = follower.rewrite = lambda method, message: None
        (receipt,) = client.settle()
        assert receipt.ok and not receipt.replayed
        follower.rewrite = refuse
        assert isinstance(client.send([Transfer("alice", "carol", 1)]), Refused)

    # Only an overloaded node is asked until the time runs out.
    options = ("--node", "f0", "--timeout", f"{3 if cause == 'overloaded' else PATIENCE_SECONDS}s")
    code = harness.UNAVAILABLE if cause == "overloaded" else harness.UNSETTLED
    assert "no node took them" in submit(bank, PAYMENT, *options, code=code).stderr
    follower.rewrite = lambda method, request: None
    follower.tamper = lose_reply_then_refuse
    doubt = submit(bank, PAYMENT, *options, code=harness.UNAVAILABLE)
    assert doubt.stdout == "" and "they may have run" in doubt.stderr
    wait_for(lambda: bank.balance("bob") == 10, "the payment")
    assert bank.balance("carol") == 1


def test_a_run_does_not_take_its_own_retry_for_an_earlier_payment(bank, follower):
    def lose_one_reply(method, reply):
        if method == "Submit":
            follower.tamper = lambda method, reply: None
            raise ConnectionError("lost")

    follower.tamper = lose_one_reply
    (line,) = json_lines(submit(bank, PAYMENT, "--node", "f0").stdout)
    assert line == {"version": 2, "index": 0, "outcome": "ok"}


def test_a_client_is_not_told_ok_for_its_twins_identical_payment(bank, follower):
    network = Network.load(bank.directory)
    only_the_validator = replace(network, endpoints=network.endpoints[:1])
    with (
        Client(only_the_validator, name="till") as twin,
        python_client_of(bank, follower, name="till") as client,
    ):
        twins_payments = []

        def pay_first(method, request):
            if method == "Submit" and not twins_payments:
                twins_payments.append(twin.transfer("alice", "bob", 10))

        follower.rewrite = pay_first
        with pytest.raises(SequenceError, match="another sender") as raised:
            client.transfer("alice", "bob", 10)
        assert raised.value.receipts == twins_payments and raised.value.receipts[0].contested
        assert client.transfer("alice", "bob", 10).ok
        with pytest.raises(SequenceError, match="nothing was sent"):
            twin.transfer("alice", "bob", 10)
    assert bank.balance("bob") == 20


def test_a_resubmitted_batch_that_differs_runs_none_of_it(bank):
    bob, carol = Transfer("alice", "bob", 5), Transfer("alice", "carol", 70)
    with Client(bank.directory, name="payroll") as client:
        first = client.submit([bob, bob, bob], first_sequence=1)
        longer = client.submit([bob, bob, carol], first_sequence=2)
        assert [receipt.replayed for receipt in longer] == [True, True, False]
        with pytest.raises(SequenceError, match="conflict: sequence 2") as refused:
            client.submit([bob, carol, carol, bob, bob], first_sequence=1)
        assert refused.value.receipts == [first[0], None, None, None, None]
        assert client.last_sequence() == 5
    assert (bank.balance("bob"), bank.balance("carol")) == (15, 70)


def test_forked_workers_each_pay(bank):
    program = """
import os, sys, tallyfold
ledger = tallyfold.Client(sys.argv[1])
for worker in range(2):
    if os.fork() == 0:
        print(ledger.name, ledger.transfer("alice", "bob", 10).ok, flush=True)
        os._exit(0)
    os.wait()
"""
    command = [sys.executable, "-c", program, bank.directory]
    told = dict(
        map(
            str.split,
            subprocess.check_output(command, text=True, timeout=PATIENCE_SECONDS).splitlines(),
        )
    )
    assert list(told.values()) == ["True", "True"]
    assert bank.balance("bob") == 20


def test_the_python_client_does_not_wait_for_a_frozen_node(cluster):
    cluster.submit([[open_account("alice", 1000), open_account("bob", 0)]])
    network = Network.load(cluster.directory)
    # Only a copy for a second node can end these calls within the test's patience.
    forever = 100 * PATIENCE_SECONDS
    with Client(network, attempt_seconds=forever, timeout_seconds=forever) as client:
        for node in network.endpoints[:4]:
            client.transfer("alice", "bob", 1)
            cluster.pause(node.name)
            with ThreadPoolExecutor() as threads:
                paid = threads.submit(client.transfer, "alice", "bob", 1)
                try:
                    assert paid.result(PATIENCE_SECONDS).ok
                finally:
                    cluster.resume(node.name)
    assert cluster.balance("bob") == 8


def test_a_file_of_blocks_goes_on_after_a_pause_that_outlasts_retention(make_cluster, tmp_path):
    """The follower takes the blocks, and prunes. The validator, which would know whose they are,
    takes none, and proves that the first is kept."""
    cluster = make_cluster("--retain", 5, validators=1, followers=1)
    config = cluster.directory / "v0/node.toml"
    cluster.down()
    text = config.read_text().replace("retain_versions", "# retain_versions")
    text = re.sub("(?m)^(submit|admin) = .*", "", text)
    config.write_text(text.replace("read = []", 'read = "anyone"'))
    cluster.up("--followers", 1)
    many = [open_account(f"a{number}", 1) for number in range(5_000)]
    (tmp_path / "file").write_text(block_lines([many, [open_account("last", 1)]]))
    options = ("--cluster", cluster.directory, "--timeout", "30s")
    # The first block's lines fill the pipe.
    run = harness.spawn("submit", tmp_path / "file", "--as-blocks", *options)
    assert run.stdout.buffer.peek(1)

    def is_pruned():
        cluster.submit([[open_account("x" * 4000, 1)] * 20] * 10, "--as-blocks")
        return (
            cluster.run("transaction", "--node", "f0", 3, 0, code=None).returncode == harness.PRUNED
        )

    wait_for(is_pruned, "the follower to prune")
    cluster.stop("f0")
    cluster.start("f0")
    cluster.wait_for_state("f0", "serving")
    _, errors = run.communicate(timeout=PATIENCE_SECONDS)
    assert run.returncode == 0, errors
    assert cluster.balance("last") == 1
