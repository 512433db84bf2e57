"""Statements of adjoining periods list each line once, or say what they lack, by any interface."""

import itertools
import re
import shutil
import time
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta

import grpc
import pytest
import tomllib
from harness import (
    INVALID,
    MISMATCH,
    NOT_FOUND,
    PRUNED,
    json_lines,
    open_account,
    tallyfold,
    transfer,
    wait_for,
)
from relay import Refusal, in_place_of_follower
from revival import STUBS, empty, restore
from tallyfold import InvalidError, NotFoundError, PrunedError, VerificationError
from test_members import members, submit
from test_operator import edit
from test_readers import Connection
from test_statements import only
from test_sync import floor_of
from test_volumes import add_below

NEVER = 2**62
WHOLE = None


def lack(kind, message):
    """How a statement ended: why, and the newest version that it lacks, if it says."""
    if reach := re.search(r"goes back only to version (\d+)", message):
        return kind, int(reach[1]) - 1
    return kind, int(re.search(r"(lines up to version|lacks versions \d+ to) (\d+)", message)[2])


class Ledger(ExitStack):
    """Alice pays Bob, and one node lists the versions in which she did."""

    def __init__(self, cluster, name="v0"):
        super().__init__()
        self.cluster, self.name, self.times = cluster, name, {}
        self.clients = [self.enter_context(only(cluster, name, verify=v)) for v in (True, False)]
        self.writer = self.node = Connection(cluster)

    def pay(self, count):
        for _ in range(count):
            opening = [] if self.times else [open_account("alice", 10**6), open_account("bob", 0)]
            paid = transfer("alice", "bob", 1) | {"client": "c", "sequence": len(self.times) + 1}
            version = self.writer.call("Submit", transactions=[*opening, paid]).version
            read = self.writer.call("GetBatch", keys=[{"time": True}], version=version)
            self.times[version] = read.entries[0].time
            time.sleep(0.003)

    def by_command(self, *options, **times):
        bounds = [f"--{name.replace('_', '-')}={value}" for name, value in times.items()]
        asked = ("--node", self.name, "--json", "--limit", 0, *bounds, *options, "account", "bob")
        done = self.cluster.run("statement", *asked, code=None)
        versions = [line["version"] for line in json_lines(done.stdout) if line.get("amount", 1)]
        return versions, lack(done.returncode, done.stderr) if done.returncode else WHOLE

    def by_python(self, lines):
        versions = []
        try:
            versions.extend(line.version for line in lines if getattr(line, "amount", 1))
        except (PrunedError, NotFoundError) as error:
            return versions, lack(
                PRUNED if isinstance(error, PrunedError) else NOT_FOUND, str(error)
            )
        return versions, WHOLE

    def by_api(self, **request):
        versions = []
        while True:
            try:
                page = self.node.call("GetEntries", account="bob", **request)
            except grpc.RpcError as error:
                kind = {"pruned": PRUNED, "not_found": NOT_FOUND}[error.details().split(":")[0]]
                return versions, lack(kind, error.details())
            versions += [entry.version for entry in page.entries if entry.amount]
            versions += [int.from_bytes(each.header[64:72]) for each in page.versions]
            if not page.HasField("next"):
                return versions, (PRUNED, page.first_version - 1) if page.first_version else WHOLE
            request |= {"version": page.version, "before": page.next}

    def statement(self, start, end):
        """The versions and the ending, on which every interface must agree."""
        times = {"from_time": start, "to_time": end}
        answers = [self.by_command(**times), self.by_command("--entries", **times)]
        for client in self.clients:
            answers += [
                self.by_python(ask("bob", **times)) for ask in (client.statement, client.entries)
            ]
        answers += [self.by_api(**times, **more) for more in ({}, {"limit": 1}, {"prove": True})]
        assert answers == answers[:1] * len(answers), times
        return answers[0]

    def within(self, start, end, floor=0):
        dated = reversed(self.times.items())
        return [at for at, then in dated if then and start <= then <= end and at >= floor]

    def endings_of_every_split(self, *versions, more=()):
        """Tries each period whose bounds lie on either side of these versions' times. Each lists
        its own lines, or all of them above a version that it names. So does any split, since a
        line is the own line of exactly one period: if it has no time, of the first."""
        endings = set()
        cuts = {0, NEVER, *more} | {self.times[at] + late for at in versions for late in (0, 1)}
        for start, after in itertools.combinations(sorted(cuts), 2):
            listed, ending = self.statement(start, after - 1)
            lacked = -1 if ending is WHOLE else ending[1]
            own = [at for at, then in reversed(self.times.items()) if start <= then < after]
            assert listed == [at for at in own if at > lacked], (start, after, ending)
            endings.add(ending)
        return endings


def test_adjoining_periods_share_no_line_and_skip_none(make_cluster, cleanup):
    cluster = make_cluster("--rules", 1, validators=1)
    cluster.stop("v0")
    add_below(cluster.directory / "v0/node.toml", "data_dir =", 'seal_interval = "100ms"')
    cluster.up()
    ledger = cleanup.enter_context(Ledger(cluster))
    ledger.pay(3)
    wait_for(lambda: ledger.node.call("GetStatus").storage.sealed_version >= 3, "sealing")
    ledger.pay(3)
    times = list(ledger.times.values())
    assert ledger.endings_of_every_split(1, 3, 6) == {WHOLE}

    paid = datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=times[2])
    listed = [[], []]
    for bounds in [(-(10**9), 300), (301, 600), (601, 10**9)]:
        start, end = (paid + timedelta(microseconds=each) for each in bounds)
        listed[0] += ledger.by_command(from_time=start.isoformat(), to_time=end.isoformat())[0]
        listed[1] += ledger.by_python(
            ledger.clients[0].entries("bob", from_time=start, to_time=end)
        )[0]
    assert sorted(listed[0]) == sorted(listed[1]) == list(ledger.times)

    for mistake in (20270110, 20270110120000, times[0] // 1000, times[0] * 1000, time.time_ns()):
        cluster.run("statement", "--to-time", mistake, "account", "bob", code=INVALID)
        cluster.run("version-at", mistake, code=INVALID)
        pytest.raises(InvalidError, list, ledger.clients[0].entries("bob", from_time=mistake))


def test_a_line_from_before_the_rules_is_never_put_in_a_period_by_guess(
    make_cluster, cleanup, tmp_path
):
    cluster = make_cluster(validators=1)
    ledger = cleanup.enter_context(Ledger(cluster))
    ledger.pay(2)
    undated = NOT_FOUND, 2
    yesterday = int(time.time() - 86_400) * 1000
    assert ledger.statement(yesterday, NEVER) == ledger.statement(0, yesterday) == ([], undated)

    members(cluster, "v0", "propose", "--rules", 1, tmp_path / "rules.toml")
    members(cluster, "v0", "sign", "--yes", tmp_path / "rules.toml")
    submit(cluster, "v0", tmp_path / "rules.toml")
    cluster.submit([[open_account("late", 1)]])
    ledger.pay(2)
    (opened,) = ledger.clients[0].entries("late", from_time=yesterday)
    assert list(ledger.clients[0].entries("late", to_time=yesterday)) == []
    dated = ledger.within(0, NEVER)
    assert ledger.statement(0, yesterday) == ([], undated)
    assert ledger.statement(yesterday, NEVER) == (dated, undated)
    assert ledger.statement(opened.time, NEVER) == (dated, WHOLE)
    assert ledger.statement(0, NEVER) == ([*dated, 2, 1], WHOLE)
    assert ledger.endings_of_every_split(*dated, more=(yesterday, opened.time)) == {WHOLE, undated}


def test_a_period_that_starts_below_the_floor_gives_what_is_held(make_cluster, cleanup):
    cluster = make_cluster("--rules", 1, "--retain", 4, validators=1)
    ledger = cleanup.enter_context(Ledger(cluster))
    ledger.pay(29)
    cluster.submit([[open_account("late", 1)]])
    wait_for(lambda: floor_of(cluster, "v0") == 27, "the floor to settle")
    times, pruned = ledger.times, (PRUNED, 26)
    assert ledger.statement(0, times[5]) == ([], pruned)
    assert ledger.statement(times[5], times[28]) == (ledger.within(0, times[28], 27), pruned)
    assert ledger.statement(times[27] + 1, NEVER) == (ledger.within(times[27] + 1, NEVER), WHOLE)
    assert len(list(ledger.clients[0].entries("late", from_time=times[5]))) == 1
    assert cluster.run("statement", "--from-time", times[5], "account", "late").stdout
    assert ledger.endings_of_every_split(26, 27) == {WHOLE, pruned}
    ledger.pay(2)
    wait_for(lambda: floor_of(cluster, "v0") == 29, "the floor to move")
    assert ledger.endings_of_every_split(28, 29) == {WHOLE, (PRUNED, 28)}


def with_a_gap(make_cluster, cleanup, tmp_path, new_era=False):
    """f0 lacks versions 9 to 36 of 40."""
    cluster = make_cluster("--rules", 1, "--allow-faults", validators=1, followers=1)
    ledger = cleanup.enter_context(Ledger(cluster, "f0"))
    ledger.pay(8)
    cluster.converge()
    cluster.stop("f0")
    if new_era:
        cluster.run("backup", "create", "--to", tmp_path / "all", "--node", "v0")
        cluster.down()
        empty(cluster, "v0")
        restore(cluster, tmp_path / "all", "v0")
        cluster.manage("permit")
        for name in (*STUBS, "v0"):
            cluster.start(name)
        cluster.wait_for_state("v0", "serving")
        ledger.writer = Connection(cluster)
    ledger.pay(29)
    cluster.stop("v0")
    backup, data = tmp_path / "backup", cluster.directory / "f0/data"
    tallyfold("backup", "create", "--data", cluster.directory / "v0/data", "--to", backup)
    tallyfold("restore", "--from", backup, "--data", data, "--yes", "--last-copy")
    cluster.start("f0")
    wait_for(lambda: cluster.run("status", "--node", "f0", code=None).returncode == 0, "f0")
    cluster.forbid_sealing("f0")  # So it cannot fill its gap.
    cluster.up()
    ledger.writer = Connection(cluster)
    ledger.pay(3)
    old = ("get", "--node", "f0", "--version", 5, "time")
    wait_for(lambda: cluster.run(*old, code=None).returncode == 0, "the older history")
    (entry,) = tomllib.loads((cluster.directory / "followers.toml").read_text())["follower"]
    ledger.node = Connection(cluster, entry=entry)
    return ledger


def test_times_and_receipts_are_found_below_a_gap(make_cluster, cleanup, tmp_path):
    ledger = with_a_gap(make_cluster, cleanup, tmp_path)
    times, gap = ledger.times, (PRUNED, 36)
    assert ledger.statement(times[2], times[5]) == (ledger.within(times[2], times[5]), WHOLE)
    assert ledger.statement(times[5], times[20]) == ([], gap)
    assert ledger.statement(times[20], NEVER) == ([40, 39, 38, 37], gap)
    assert ledger.statement(times[5], NEVER) == ([40, 39, 38, 37], gap)
    for sequence in (1, 5, 8, 37):
        assert ledger.clients[0].receipt(sequence, client="c").version == sequence
    refused = ledger.cluster.run("receipt", "--node", "f0", "c", 20, code=PRUNED)
    assert "lacks versions 9 to 36" in refused.stderr
    assert ledger.endings_of_every_split(8, 37, more=(times[5], times[20])) == {WHOLE, gap}


def test_so_is_a_time_of_an_earlier_era(make_cluster, cleanup, tmp_path):
    ledger = with_a_gap(make_cluster, cleanup, tmp_path, new_era=True)
    assert ledger.statement(0, ledger.times[5]) == ([5, 4, 3, 2, 1], WHOLE)


def test_entries_whose_times_retention_overtakes_are_given_down_to_there(make_cluster, cleanup):
    def prune(method, request):
        asked = request.before if method == "GetEntries" else request
        if method in ("GetEntries", "GetBatch") and 0 < asked.version < 4 + (asked is not request):
            raise Refusal("pruned")

    cluster = make_cluster("--rules", 1, validators=1, followers=1)
    ledger = cleanup.enter_context(Ledger(cluster, "f0"))
    ledger.pay(6)
    with in_place_of_follower(cluster) as relay:
        relay.rewrite = prune
        assert ledger.by_command("--entries") == ([6, 5, 4], (PRUNED, 3))
        assert ledger.by_python(ledger.clients[0].entries("bob")) == ([6, 5, 4], (PRUNED, 3))


def test_an_overtaken_statement_keeps_its_lines_and_names_its_exact_reach(make_cluster, cleanup):
    def prune(method, request):
        asked = request.before if method == "GetEntries" else request
        is_old = method in ("GetEntries", "GetStatement", "GetBatch") and 0 < asked.version < floor
        if is_old or method == "FindVersion":
            raise Refusal("pruned")

    def shorten(method, request):
        if method == "GetEntries":
            request.limit = 2
            prune(method, request)

    cluster = make_cluster("--rules", 1, validators=1, followers=1)
    ledger = cleanup.enter_context(Ledger(cluster, "f0"))
    ledger.pay(6)
    start, client, floor = ledger.times[1], ledger.clients[0], 4
    with in_place_of_follower(cluster) as relay:
        relay.rewrite = prune
        kept = [6, 5, 4], (PRUNED, 3)
        assert ledger.by_command(from_time=start) == kept
        for each in ledger.clients:
            assert ledger.by_python(each.statement("bob", from_time=start)) == kept

        relay.rewrite, floor = shorten, 6
        reach = "only to version 6, and has version 5 from transaction 1 on"
        asked = ("statement", "--node", "f0", "--entries", "account", "bob")
        assert reach in cluster.run(*asked, code=PRUNED).stderr
        pytest.raises(PrunedError, list, client.entries("bob")).match(reach)


def test_a_node_that_hides_a_periods_start_adds_no_line_to_it(make_cluster, cleanup):
    def hide(method, _):
        if method == "FindVersion":
            raise Refusal("pruned")

    cluster = make_cluster("--rules", 1, validators=1, followers=1)
    ledger = cleanup.enter_context(Ledger(cluster, "f0"))
    ledger.pay(6)
    start = ledger.times[4]
    expected = ledger.within(start, NEVER), WHOLE
    with in_place_of_follower(cluster) as relay:
        relay.rewrite = hide
        assert ledger.by_command(from_time=start) == expected
        assert ledger.by_command("--entries", from_time=start) == expected
        for client in ledger.clients:
            assert ledger.by_python(client.statement("bob", from_time=start)) == expected
            assert ledger.by_python(client.entries("bob", from_time=start)) == expected


def test_a_period_is_found_in_history_that_a_keeper_has_set_aside(make_cluster, cleanup):
    cluster = make_cluster("--rules", 1, "--retain", 30, validators=1, followers=1)
    cluster.stop("f0")
    edit(cluster.directory / "f0/node.toml", "^retain_versions.*", "")
    cluster.start("f0")
    ledger = cleanup.enter_context(Ledger(cluster, "f0"))
    ledger.pay(8)
    cluster.converge()
    cluster.stop("f0")
    ledger.pay(100)
    wait_for(lambda: floor_of(cluster, "v0") > 60, "the keeper's versions to be pruned")
    cluster.start("f0")
    old = ("get", "--node", "f0", "--version", 5, "--prove", "time")
    wait_for(lambda: cluster.run(*old, code=None).returncode == 0, "the older history")
    cluster.converge()
    (entry,) = tomllib.loads((cluster.directory / "followers.toml").read_text())["follower"]
    ledger.node = Connection(cluster, entry=entry)
    times, client = {"from_time": ledger.times[2], "to_time": ledger.times[5]}, ledger.clients[0]
    answers = [ledger.by_command(**times), ledger.by_command("--entries", **times)]
    answers += [ledger.by_python(ask("bob", **times)) for ask in (client.statement, client.entries)]
    assert [*answers, ledger.by_api(**times)] == [([5, 4, 3, 2], WHOLE)] * 5


def test_a_time_needs_no_consistency_proof_across_a_gap(make_cluster, cleanup):
    def lack_the_proof(method, request):
        if method == "GetConsistency" and request.older_version < 5 < request.version:
            raise Refusal("pruned")

    cluster = make_cluster("--rules", 1, validators=1, followers=1)
    ledger = cleanup.enter_context(Ledger(cluster, "f0"))
    ledger.pay(6)
    end = ledger.times[2]
    expected = ledger.within(0, end), WHOLE
    with in_place_of_follower(cluster) as relay:
        relay.rewrite = lack_the_proof
        assert ledger.by_command(to_time=end) == expected
        assert ledger.by_python(ledger.clients[0].entries("bob", to_time=end)) == expected


def test_a_gap_hides_no_time_of_a_history_that_was_put_back(make_cluster, cleanup, tmp_path):
    def lack_the_proof(method, request):
        if method == "GetConsistency" and request.older_version < 5 < request.version:
            raise Refusal("pruned")

    cluster = make_cluster("--rules", 1, validators=1, followers=1)
    cluster.down()
    shutil.copytree(cluster.directory, tmp_path / "image")
    cluster.up()
    with Ledger(cluster) as lost:
        lost.pay(6)
        end = lost.times[2]
        found = lost.node.call("FindVersion", time=end, prove=True)
    cluster.down()
    shutil.rmtree(cluster.directory)
    (tmp_path / "image").rename(cluster.directory)
    cluster.up()
    ledger = cleanup.enter_context(Ledger(cluster, "f0"))
    ledger.pay(6)
    with in_place_of_follower(cluster) as relay:
        relay.rewrite = lack_the_proof
        relay.tamper = lambda method, reply: method == "FindVersion" and reply.CopyFrom(found)
        cluster.run("version-at", "--node", "f0", end, code=MISMATCH)
        pytest.raises(VerificationError, ledger.clients[0].version_at, end)


def test_a_slow_node_gives_entries_before_it_has_dated_them_all(make_cluster, cleanup):
    cluster = make_cluster("--rules", 1, validators=1, followers=1)
    cleanup.enter_context(Ledger(cluster)).pay(60)
    calls = []
    with in_place_of_follower(cluster) as relay, only(cluster, "f0", attempt_seconds=1) as client:
        relay.rewrite = lambda method, _: calls.append(method) or time.sleep(0.1)
        entries = client.entries("bob")
        assert next(entries).version == 60 and len(calls) < 60
        relay.rewrite = lambda *_: None
        assert [each.version for each in entries] == [*range(59, 0, -1), 1]
