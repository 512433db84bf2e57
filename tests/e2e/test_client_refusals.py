"""Both clients take a refusal as final only when no other node could do better."""

import contextlib
import itertools
import shutil
import threading
import time
from dataclasses import replace

import harness
import pytest
from client_clock import client_clock, pass_time  # noqa: F401
from harness import PATIENCE_SECONDS, block_lines, json_lines, open_account, tallyfold, transfer
from relay import Refusal, Relay, failing, honest
from tallyfold import (
    Client,
    Identity,
    Network,
    NotYetCommittedError,
    PrunedError,
    Ran,
    Refused,
    Transfer,
    UnavailableError,
    Versioned,
    Write,
)
from tallyfold.v1 import ledger_pb2 as pb
from test_readers import Connection

# ruff: noqa: F811


class View:
    """A client's copy of the files of one validator and two followers. A relay stands in for each,
    and all lead to the validator."""

    def __init__(self, cluster, directory, cleanup):
        self.cluster, self.directory = cluster, directory
        network = Network.load(cluster.directory)
        shutil.copytree(cluster.directory / "client", directory / "client")
        self.relays, self._real = [], network.endpoints
        for node in network.endpoints:
            keys = cluster.directory / node.name
            identity = Identity.load(keys / "tls.crt", keys / "tls.key")
            relay = Relay(network.endpoints[0], network.identity, keys=identity)
            self.relays.append(cleanup.enter_context(contextlib.closing(relay)))
        self.lead_to([relay.endpoint.address for relay in self.relays])

    def lead_to(self, addresses):
        for name in ("genesis.toml", "followers.toml"):
            text = (self.cluster.directory / name).read_text()
            for node, address in zip(self._real, addresses, strict=True):
                text = text.replace(f'"{node.address}"', f'"{address}"')
            (self.directory / name).write_text(text)

    def run(self, *arguments, **options):
        return tallyfold(*arguments, "--cluster", self.directory, **options)

    def client(self, only=None, **options):
        network = Network.load(self.directory)
        endpoints = network.endpoints if only is None else [network.endpoints[only]]
        options.setdefault("timeout_seconds", PATIENCE_SECONDS)
        return Client(replace(network, endpoints=endpoints), **options)


@pytest.fixture
def view(make_cluster, tmp_path, cleanup):
    """Version 1 opens three accounts, and versions 2 and 3 pay bob."""
    cluster = make_cluster(validators=1, followers=2)
    opens = [open_account("alice", 1000), open_account("bob", 0), open_account("carol", 0)]
    cluster.submit([opens], "--client", "teller")
    cluster.submit([[transfer("alice", "bob", 1)]] * 2, "--as-blocks")
    return View(cluster, tmp_path / "view", cleanup)


def refusing(cause, times=None, but=()):
    calls = itertools.count()

    def refuse(method, request):
        if method not in but and (times is None or next(calls) < times):
            raise Refusal(cause)

    return refuse


@pytest.mark.parametrize("cause", ["pruned", "denied", "not_yet_committed"])
def test_the_one_node_that_can_answer_is_waited_for(view, cause):
    *others, able = view.relays
    for relay in others:
        relay.rewrite = refusing(cause)
    get = ("get", "--version", 2, "account", "bob")
    able.rewrite = refusing("not_ready", times=3)
    assert "balance 1" in view.run(*get).stdout
    able.rewrite = refusing("not_ready", times=3)
    with Client(view.cluster.directory) as direct, view.client() as client:
        assert next(client.blocks(after=direct.header(2))).version == 3

    able.rewrite = refusing("unavailable")
    assert "f1" in view.run(*get, "--timeout", "3s", code=harness.UNAVAILABLE).stderr
    if cause != "not_yet_committed":
        with view.client(timeout_seconds=1) as client, pytest.raises(UnavailableError):
            client.balance("bob", version=2)
    able.rewrite = refusing(cause)
    view.run(*get, code=getattr(harness, cause.upper()))


def test_a_running_feed_reports_a_ledger_that_is_now_shorter(view):
    with view.client(attempt_seconds=0.5) as client:
        feed = client.blocks(3)
        assert next(feed).version == 3
        for relay in view.relays:
            relay.rewrite = refusing("not_yet_committed", but=["GetBatch"])
        with pytest.raises(NotYetCommittedError):
            next(feed)


@pytest.mark.parametrize("cause", ["invalid", "not_found"])
def test_one_nodes_word_does_not_end_a_request(view, cause):
    """The first node that is asked lets the request run, and then refuses it."""

    def lie_once(method, reply):
        if method in ("Submit", "GetTransaction"):
            for relay in view.relays:
                relay.tamper = honest
            raise Refusal(cause)

    def lying():
        for relay in view.relays:
            relay.tamper = lie_once
        return view

    lying().run("transaction", 1, 0)
    lying().run("submit", "-", input=block_lines([[transfer("alice", "carol", 1)]]))
    with view.client() as client:
        lying()
        assert client.transaction(1, 0).client == "teller"
        lying()
        assert client.transfer("alice", "carol", 1).ok
    assert view.cluster.balance("carol") == 2


@pytest.mark.parametrize("cause", ["denied", "invalid"])
def test_the_only_nodes_refusal_does_not_say_that_a_payment_did_not_run(view, cause):
    view.relays[0].tamper = failing("Submit", Refusal(cause))
    with view.client(only=0) as client:
        assert isinstance(client.send([Transfer("alice", "carol", 1)]), Refused)
    lines = block_lines([[transfer("alice", "carol", 1)]])
    for options in ((), ("--as-blocks",)):
        told = view.run(
            "submit", "-", "--node", "v0", *options, input=lines, code=harness.UNSETTLED
        )
        assert cause in told.stderr
    assert view.cluster.balance("carol") == 3


def test_an_identity_that_may_not_submit_is_denied_with_nothing_sent(view):
    asked = []
    lines = block_lines([[transfer("alice", "carol", 1)]])
    member = ("--identity", view.cluster.directory / "v0")
    assert (
        "nothing was sent"
        in view.cluster.run("submit", "-", *member, input=lines, code=harness.DENIED).stderr
    )

    def deny_submitters(method, request):
        asked.append(method)
        if method == "GetStatus" and request.as_submitter:
            raise Refusal("denied")

    view.relays[0].rewrite = deny_submitters
    view.run("submit", "-", "--node", "v0", input=lines, code=harness.DENIED)
    assert "Submit" not in asked


def test_the_client_makes_a_new_connection_after_a_silence(view):
    relay, peers = view.relays[0], []
    serve = relay.service

    def fall_silent_on_the_first_connection(details):
        handler = serve(details)

        def handle(request, context):
            peers.append(context.peer())
            if context.peer() != peers[0]:
                return handler.unary_stream(request, context)
            ended = threading.Event()
            if context.add_callback(ended.set):
                ended.wait(PATIENCE_SECONDS)
            return iter(())

        return handler._replace(unary_stream=handle)

    relay.service = fall_silent_on_the_first_connection
    with view.client(only=0, attempt_seconds=0.5) as client:
        assert client.balance("bob").value == 2


def test_a_follower_says_what_is_newest_only_if_every_validator_denies(view):
    commands = [("statement", "account", "bob"), ("receipt", "teller", 1)]
    truth = [view.run(*command).stdout for command in commands]
    view.relays[0].rewrite = refusing("denied")
    assert [view.run(*command).stdout for command in commands] == truth
    view.relays[0].rewrite = refusing("unavailable")
    view.run(*commands[1], "--timeout", "1s", code=harness.UNAVAILABLE)


def test_a_short_timeout_leaves_time_for_a_second_node(view, cleanup):
    ended = threading.Event()
    cleanup.callback(ended.set)

    def freeze_the_first(method, request):
        for relay in view.relays:
            relay.rewrite = honest
        ended.wait()

    with view.client(timeout_seconds=5) as client:
        for read in (
            lambda: view.run("get", "account", "bob", "--timeout", "5s"),
            lambda: client.balance("bob"),
        ):
            for relay in view.relays:
                relay.rewrite = freeze_the_first
            assert read()


def test_a_payment_that_ran_is_not_reported_by_an_earlier_copys_failure(view):
    node, early = Connection(view.cluster), []

    def send_the_last_first(method, request):
        if method == "Submit" and not early:
            early.extend(node.call("Submit", transactions=request.transactions[-1:]).receipts)

    def point_at_it(method, reply):
        if method == "Submit":
            reply.receipts[-1].CopyFrom(early[0])
            # The sender then has nothing to wait for.
            view.relays[0].rewrite = failing("Submit", Refusal("halted"))

    view.relays[0].rewrite, view.relays[0].tamper = send_the_last_first, point_at_it
    lines = block_lines([[transfer("alice", "bob", 5), transfer("alice", "carol", 5)]])
    options = ("--node", "v0", "--timeout", f"{PATIENCE_SECONDS}s")
    assert view.run("submit", "-", *options, input=lines, code=harness.UNAVAILABLE).stdout == ""
    view.relays[0].rewrite = view.relays[0].tamper = honest
    assert [
        line["outcome"]
        for line in json_lines(view.run("submit", "-", input=lines, code=harness.EXISTS).stdout)
    ] == ["ok"] * 2

    early.clear()
    view.relays[0].rewrite, view.relays[0].tamper = send_the_last_first, point_at_it
    with view.client(only=0) as client:
        assert not isinstance(client.send([Transfer("alice", "carol", 5)] * 2), Ran)
        view.relays[0].rewrite = view.relays[0].tamper = honest
        assert [receipt.ok for receipt in client.settle()] == [True] * 2
    assert view.cluster.balance("carol") == 15


def test_a_true_gap_is_reported_by_an_earlier_runs_record(view):
    lines = block_lines([[transfer("alice", "bob", 1) | {"client": "own", "sequence": 2}]])
    replies = []

    def repeat_the_first(method, reply):
        if method == "Submit":
            replies.append(reply)
            reply.CopyFrom(replies[0])

    view.relays[0].tamper = repeat_the_first
    for _ in range(2):
        (line,) = json_lines(view.run("submit", "-", "--node", "v0", input=lines).stdout)
        assert line["outcome"] == "out_of_order"


def test_a_receipt_that_points_at_nothing_is_a_lie(view):
    def point_beyond(method, reply):
        if method == "GetReceipt":
            reply.receipt.index += 100

    for relay in view.relays[:-1]:
        relay.tamper = point_beyond
    for _ in range(8):
        with view.client() as client:
            assert client.receipt(1, client="teller").version == 1


def test_a_change_below_since_does_not_end_a_statement(view):
    def cut_short(method, reply):
        if method == "GetStatement":
            reply.CopyFrom(
                pb.GetStatementReply(
                    version=reply.version, first_version=reply.version, changes=[{"version": 0}]
                )
            )

    view.cluster.submit([[]], "--as-blocks")
    view.relays[0].tamper = cut_short
    told = view.run("statement", "--json", "--since", 2, "account", "bob").stdout
    assert [line["version"] for line in json_lines(told)] == [3, 2]


def test_a_statement_keeps_what_it_proved_before_retention_overtook_it(view):
    def prune_below_two(method, request):
        # Version 2 can be read, but nothing shows any more that it changed the key.
        if method in ("Subscribe", "GetLeaves") or (
            request.HasField("version") and request.version < 2
        ):
            raise Refusal("pruned")

    for relay in view.relays:
        relay.rewrite = prune_below_two
    told = view.run("statement", "--json", "account", "bob", code=harness.PRUNED)
    assert [line["version"] for line in json_lines(told.stdout)] == [3]
    assert "--since 3" in told.stderr
    with view.client() as client:
        changes = client.statement("bob")
        assert next(changes) == Versioned(3, 2)
        with pytest.raises(PrunedError, match="only to version 3"):
            next(changes)


def test_a_slow_statement_gives_what_it_has_proved_by_its_timeout(view, client_clock):
    view.cluster.submit([[transfer("alice", "bob", 1)]] * 16, "--as-blocks")
    asked = []

    def take_a_sixth(method, request):
        if method == "GetBatch":
            asked.append(request.version)
            pass_time(PATIENCE_SECONDS / 6)

    view.relays[0].rewrite = take_a_sixth
    with view.client(only=0) as client:
        assert next(client.statement("bob")) == Versioned(19, 18)
    assert len(asked) < 14


def test_sequences_are_read_in_smaller_parts_when_the_reply_would_be_too_large(view):
    def take_seven(method, request):
        if method == "GetBatch" and len(request.keys) > 7:
            raise Refusal("invalid")

    view.relays[0].rewrite = take_seven
    payment = transfer("alice", "carol", 1)
    lines = block_lines([[payment | {"client": f"c{n}", "sequence": 1}] for n in range(300)])
    view.run("submit", "-", input=lines)
    view.run("submit", "-", input=lines, code=harness.EXISTS)
    assert view.cluster.balance("carol") == 300


def test_a_version_that_takes_longer_than_an_attempt_arrives_or_is_an_error(view):
    for relay in view.relays:
        relay.tamper = lambda method, reply: method == "Subscribe" and time.sleep(1.5)
    with view.client(attempt_seconds=0.5) as client, closing_after(60, client):
        assert client.block(2).version == 2
    with view.client(attempt_seconds=0.3, timeout_seconds=1) as client, closing_after(60, client):
        with pytest.raises(UnavailableError, match="no answer"):
            next(client.blocks(2))


@contextlib.contextmanager
def closing_after(seconds, client):
    """Ends a call that would hang."""
    timer = threading.Timer(seconds, client.close)
    timer.start()
    yield
    timer.cancel()


@pytest.mark.parametrize("sender", ["command", "python"])
def test_copies_of_a_request_stop_crowding_one_link(view, sender):
    """A request gets through only if it has the link to itself for two seconds."""
    on_link = set()

    def share_the_link(method, is_wanted):
        if method != "Submit":
            return
        on_link.add(me := object())
        alone_since = time.monotonic()
        while is_wanted() and time.monotonic() - alone_since < 2:
            time.sleep(0.02)
            if len(on_link) > 1:
                alone_since = time.monotonic()
        on_link.remove(me)
        if not is_wanted():
            raise ConnectionError("late")

    for relay in view.relays:
        relay.delay = share_the_link
    if sender == "command":
        view.run(
            "submit", "-", "--timeout", "60s", input=block_lines([[transfer("alice", "carol", 1)]])
        )
    else:
        with view.client(timeout_seconds=60, attempt_seconds=3) as client:
            assert client.transfer("alice", "carol", 1).ok
    assert view.cluster.balance("carol") == 1


@pytest.mark.parametrize("sender", ["command", "python"])
def test_a_large_request_goes_alone_once_an_attempt_is_lost(view, sender):
    calls, on_link, company = itertools.count(), set(), []

    def lose_the_first_then_be_slow(method, is_wanted):
        if method != "Submit":
            return
        if next(calls) == 0:
            raise ConnectionError("lost")
        company.extend(on_link)
        on_link.add(me := object())
        time.sleep(2)  # Late, and well within an attempt's time.
        on_link.remove(me)

    for relay in view.relays:
        relay.delay = lose_the_first_then_be_slow
    if sender == "command":
        put = {"write": {"puts": [{"key": "k", "value": "AAAA" * 2**19}]}}
        view.run("submit", "-", "--timeout", "180s", input=block_lines([[put]]))
    else:
        with view.client(timeout_seconds=180, attempt_seconds=60) as client:
            assert client.submit([Write({"k": bytes(3 * 2**19)})])[0].ok
    assert not company
