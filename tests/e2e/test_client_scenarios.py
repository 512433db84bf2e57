"""Runs the table of client_scenarios.py with each client, against real clusters."""

import shutil
import threading
import time
from contextlib import closing

import pytest
from client_clock import client_clock  # noqa: F401
from client_drivers import Command, Go, Python
from client_scenarios import SCENARIOS
from covers import public_key
from harness import open_account, tallyfold
from relay import Refusal, Relay
from tallyfold import Network
from tallyfold.v1 import ledger_pb2 as pb
from test_cards import outsider
from test_readers import Connection

# Of the Go and Python drivers.
LEAST_ATTEMPT_SECONDS = 30


def on(message_type):
    def mark(misdeed):
        misdeed.message_type = message_type
        return misdeed

    return mark


class Misdeeds:
    """What a node may do to a request or a reply."""

    def __init__(self, stage):
        self._stage, self._reads = stage, 0

    @on(pb.SubmitReply)
    def drops_reply(self, reply):
        raise ConnectionError("lost")

    @on(pb.SubmitReply)
    def outlasts_call(self, reply):
        self._stage.driver.expire()
        raise ConnectionError("lost")

    @on(pb.SubmitRequest)
    def holds_request(self, request):
        self.outlasts_call(request)

    @on(pb.SubmitRequest)
    def refuses(self, request):
        raise Refusal("denied")

    @on(pb.SubmitReply)
    def calls_it_ok(self, reply):
        reply.receipts[0].outcome = pb.OUTCOME_OK

    @on(pb.SubmitReply)
    def calls_a_copy_a_conflict(self, reply):
        copy = self._stage.order(transactions=self._stage.seen[-1].transactions, as_block=True)
        reply.CopyFrom(copy)
        reply.receipts[0].outcome = pb.OUTCOME_CONFLICT

    @on((pb.SubmitReply, pb.GetLeavesReply))
    def forges_leaf(self, reply):
        if isinstance(reply, pb.SubmitReply):
            return self.calls_it_ok(reply)
        leaf = bytearray(reply.leaves[0])
        leaf[leaf[1] + 3] = 0
        reply.leaves[0] = bytes(leaf)

    @on((pb.SubmitRequest, pb.SubmitReply))
    def misplaces_cover(self, message):
        if isinstance(message, pb.SubmitRequest):
            message.transactions.reverse()
            message.as_block, message.request_id = True, 0
        else:
            message.receipts.reverse()

    @on(pb.SubmitReply)
    def points_at_another(self, reply):
        reply.receipts[0].CopyFrom(pb.Receipt(version=1, index=0, outcome=pb.OUTCOME_OK))

    @on((pb.SubmitRequest, pb.SubmitReply))
    def sends_second_alone(self, message):
        """It shows the true record of a copy that did nothing, while the whole request runs."""
        if isinstance(message, pb.SubmitRequest):
            self._bare = self._stage.order(transactions=message.transactions[1:])
        else:
            message.receipts[1].CopyFrom(self._bare.receipts[0])

    @on(pb.GetBatchReply)
    def forges_balance(self, reply):
        entry = reply.entries[0]
        entry.proof = entry.proof.replace(entry.balance.to_bytes(8), (99).to_bytes(8))
        entry.balance = 99

    @on(pb.GetBatchReply)
    def forges_vote(self, reply):
        """A client that believed in this era would refuse every true answer afterwards."""
        reply.confirmation.certificate.term += 1 << 24

    @on(pb.GetBatchReply)
    def drops_votes(self, reply):
        self.forges_vote(reply)
        del reply.confirmation.certificate.votes[:]

    @on(pb.GetBatchRequest)
    def answers_from_the_past(self, request):
        request.version = 1

    @on(pb.GetBatchRequest)
    def proves_another_absent(self, request):
        request.keys[0].account = "nobody"

    @on(pb.VersionPart)
    def omits_transaction(self, part):
        del part.transactions[-1:]

    @on(pb.SubscribeRequest)
    def ignores_prefix(self, request):
        request.account_prefix = ""

    @on(pb.GetBatchRequest)
    def calls_read_invalid_while_others_are_away(self, request):
        """They are back by the second round."""
        self._reads += 1
        if self._reads <= 2:
            raise Refusal("invalid" if self._reads == 1 else "unavailable")

    @on(pb.VersionPart)
    def never_ends_version(self, part):
        def dribble():
            for index in range(part.first_index, 100_000):
                yield pb.VersionPart(version=part.version, first_index=index, transactions=[{}])
                time.sleep(0.1)

        return dribble()

    @on(pb.VersionPart)
    def takes_two_seconds(self, part):
        time.sleep(2)
        yield part

    @on(pb.VersionPart)
    def breaks_stream(self, part):
        if any(each.transaction.transfer.amount == 3 for each in part.transactions):
            raise ConnectionError("lost")


class Stage:
    """A cluster and a client of it. Each method is a kind of step."""

    def __init__(self, cluster, kind, needs, tmp_path, cleanup):
        self._cluster, self._backups = cluster, tmp_path / "backups"
        self._misdeed, self._culprits, self._killed, self.seen = None, [], None, []
        self._meddling = threading.Lock()  # No misdeed outlasts its step.
        files = outsider(cluster, tmp_path)
        accounts = [open_account("alice", 1000), open_account("bob", 0)]
        if "rules" in needs:
            assert Command(files, []).submit(accounts, "/open", None, "R") == ["ok", "ok"]
        else:
            cluster.submit([accounts], "--node", "v0")
        if "go_back" in needs:
            cluster.run("backup", "create", "--to", self._backups, "--since", 0)
        if "put_back" in needs:
            cluster.down()
            shutil.copytree(cluster.directory, self._backups)
            cluster.up()
        network, relays = Network.load(cluster.directory), []
        for endpoint in network.endpoints * 2 if "relays" in needs else []:
            relay = cleanup.enter_context(closing(Relay(endpoint, network.identity)))
            relay.tamper = relay.rewrite = lambda _, message, at=relay: self._meddle(at, message)
            relays.append(relay.endpoint)
        self.driver = driver = cleanup.enter_context(closing(kind(files, relays)))
        self.balance = driver.balance

    def _meddle(self, relay, message):
        if isinstance(message, pb.SubmitRequest):
            self.seen.append(message)
        with self._meddling:
            if (misdeed := self._misdeed) and isinstance(message, misdeed.message_type):
                self._culprits.append(relay)
                if self._is_everyone or relay is self._culprits[0]:
                    return misdeed(message)
        return None

    def order(self, **request):
        return Connection(self._cluster).call("Submit", **request)

    def submit(self, operations, name="payer", first=None, signers=""):
        return self.driver.submit(operations, name, first, signers)

    def settle(self):
        return self.driver.settle()

    def hurry(self, seconds):
        self.driver.hurry(seconds)

    def stream(self, count, **options):
        return self.driver.stream(count, **options)

    def one_node(self, misdeed, is_everyone=False):
        """That is whichever first gets the chance."""
        self.behave()
        self._culprits, self._is_everyone = [], is_everyone
        self._misdeed = getattr(Misdeeds(self), misdeed)

    def all_nodes(self, misdeed):
        self.one_node(misdeed, is_everyone=True)

    def behave(self):
        with self._meddling:
            assert self._culprits or not self._misdeed, "no node got the chance"
            self._misdeed = None

    def pass_on(self):
        """A false node can leave out the era, which nothing signs."""
        for request in self.seen:
            request.ClearField("era")
            self.order(**{field.name: value for field, value in request.ListFields()})

    def rival(self, operations):
        self._cluster.submit([operations], "--client", "payer")

    def kill(self, name):
        """The last to be killed comes back first."""
        if self._killed:
            self._cluster.start(self._killed)
            self._cluster.wait_until_serving()
        self._cluster.kill(name)
        self._killed = name

    def pause(self, name):
        self._cluster.pause(name)
        self._paused_at = time.monotonic()

    def resume(self, name):
        self._cluster.resume(name)
        assert time.monotonic() - self._paused_at < LEAST_ATTEMPT_SECONDS

    def renew(self):
        assert "has taken it" in self._cluster.run("renew", "--node", "v0").stdout

    def add_validator(self):
        self._cluster.manage("add", "--role", "validator")

    def remove(self, name):
        self._cluster.manage("remove", name)

    def go_back(self):
        cluster = self._cluster
        cluster.down()
        options = ("--go-back", "--version", 1, "--yes", "--last-copy")
        cluster.run("restore", "--from", self._backups, "--node", "v0", *options)
        tallyfold("permit", "--config", cluster.directory / "v0/node.toml", "--version", 1)
        for name in ("stub0", "stub1", "v0"):
            cluster.start(name)
        cluster.wait_until_serving()

    def put_back(self):
        """Every machine is as it was, so no era begins."""
        self._cluster.down()
        shutil.rmtree(self._cluster.directory)
        self._backups.rename(self._cluster.directory)
        self._cluster.up()


def needs_of(steps):
    needs = {action for action, *_ in steps}
    if needs & {"one_node", "all_nodes"}:
        needs.add("relays")
    if any("signers" in options for _, _, options, _ in steps):
        needs.add("rules")
    return needs


@pytest.mark.parametrize(
    ("kind", "steps"),
    [
        pytest.param(kind, steps, id=f"{kind.__name__}: {title}")
        for title, steps in SCENARIOS.items()
        for kind in (Go, Python, Command)
        if not kind.lacks & needs_of(steps)
    ],
)
@pytest.mark.usefixtures("client_clock")
def test_scenario(kind, steps, make_cluster, tmp_path, cleanup):
    needs = needs_of(steps)
    rules = ("--rules", 1, "--registrar", public_key("R")) if "rules" in needs else ()
    cluster = make_cluster(*rules, validators=4 if needs & {"kill", "pause"} else 1)
    stage = Stage(cluster, kind, needs, tmp_path, cleanup)
    for number, (action, arguments, options, answer) in enumerate(steps):
        assert getattr(stage, action)(*arguments, **options) == answer, (number, action)
    stage.behave()
