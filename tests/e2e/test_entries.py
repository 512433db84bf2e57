"""An account's debits and credits through the command, the API and the Python client."""

import grpc
import pytest
from harness import INVALID, MISMATCH, PRUNED, json_lines, open_account, transfer
from relay import Refusal, in_place_of_follower
from tallyfold import Client, DivergedError, Entry, VerificationError
from test_readers import Connection
from test_statements import CORRUPT, VERSIONS, ledger, only, versions_until_pruned  # noqa: F401

MOST = 2**64 - 1
BLOCKS = [
    [open_account("a", 50), open_account("b", 3), open_account("c", 0), open_account("b", 9)],
    [],
    [transfer("a", "b", 7), transfer("b", "c", 99), transfer("a", "c", 1), transfer("b", "c", 2)],
    [transfer("b", "b", 1), transfer("b", "nobody", 1), transfer("a", "c", 1)],
    [transfer("a", "b", 4) | {"client": "teller", "sequence": 1}, transfer("b", "a", 4)],
    [transfer("c", "b", 1)],
    [open_account("rich", MOST), open_account("heir", 0), transfer("rich", "heir", MOST)],
]
TRUTH = [
    Entry(6, 0, 1, "c", 9),
    Entry(5, 1, -4, "a", 8),
    Entry(5, 0, 4, "a", 12),
    Entry(3, 3, -2, "c", 8),
    Entry(3, 0, 7, "a", 10),
    Entry(1, 1, 3, None, 3),
]


def printed(cluster, account, *options, code=0):
    asked = ("statement", "--entries", "--json", *options, "account", account)
    return [Entry(**line) for line in json_lines(cluster.run(*asked, code=code).stdout)]


@pytest.fixture
def small(make_cluster):
    cluster = make_cluster(validators=1, followers=1)
    cluster.submit(BLOCKS, "--as-blocks")
    cluster.converge()
    return cluster


def test_each_debit_and_credit_is_listed(small):
    for verify in (True, False):
        with Client(small.directory, verify=verify) as client:
            assert list(client.entries("nobody")) == []
            for version in range(len(BLOCKS) + 1):
                for since in range(version + 2):
                    expected = [entry for entry in TRUTH if since <= entry.version <= version]
                    assert list(client.entries("b", version=version, since=since)) == expected
    assert printed(small, "b") == TRUTH
    assert printed(small, "b", "--limit", 2) == TRUTH[:2]
    assert printed(small, "b", "--version", 5, "--since", 3) == TRUTH[1:5]
    assert printed(small, "nobody") == []
    assert printed(small, "rich")[0] == Entry(7, 2, str(-MOST), "heir", 0)
    text = small.run("statement", "--entries", "account", "b").stdout.splitlines()
    assert text[1] == 'version 5, transaction 1: -4 to "a", balance 8'
    small.run("statement", "--entries", "record", "b", code=INVALID)
    for bad in ({"account": ""}, {"account": "b", "limit": 10_001}):
        refusal = Connection(small).start("GetEntries", **bad).exception()
        assert refusal.code() == grpc.StatusCode.INVALID_ARGUMENT


def test_pages_resume_inside_a_version(small):
    def shorten(method, request):
        if method == "GetEntries":
            request.limit = 1

    with in_place_of_follower(small) as relay:
        relay.rewrite = shorten
        assert printed(small, "b", "--node", "f0") == TRUTH
        for verify in (True, False):
            with only(small, "f0", verify=verify) as client:
                assert list(client.entries("b")) == TRUTH


def test_entries_end_at_a_floor_or_go_on_elsewhere(ledger):  # noqa: F811
    cluster, floor = ledger
    whole = [Entry(at, 0, -1, "other", 1000 - at) for at in range(VERSIONS, 1, -1)]
    whole += [Entry(1, 3, -1, "other", 999), Entry(1, 0, 1000, None, 1000)]
    kept = [entry for entry in whole if entry.version >= floor]
    on_f0 = ("--node", "f0")
    assert printed(cluster, "busy") == whole
    assert printed(cluster, "busy", *on_f0, code=PRUNED) == kept
    assert printed(cluster, "busy", *on_f0, "--since", floor) == kept
    assert printed(cluster, "quiet", *on_f0, "--since", floor) == []
    for verify in (True, False):
        with only(cluster, "f0", verify=verify) as client:
            assert versions_until_pruned(client.entries("busy")) == [each.version for each in kept]
            assert versions_until_pruned(client.entries("quiet")) == []
            assert list(client.entries("busy", since=floor)) == kept
            assert list(client.entries("late")) == [Entry(VERSIONS, 2, 5, None, 5)]
            assert list(client.entries("nobody")) == []
    for _ in range(6):
        with Client(cluster.directory) as client:
            assert list(client.entries("busy")) == whole


def test_entries_that_retention_overtakes_are_given_as_far_as_they_are_proved(small):
    def prune(method, request):
        asked = request.before if method == "GetEntries" else request
        if method in ("GetEntries", "GetBatch") and 0 < asked.version < 4:
            raise Refusal("pruned")

    with in_place_of_follower(small) as relay, only(small, "f0") as client:
        relay.rewrite = prune
        assert printed(small, "b", "--node", "f0", "--since", 2, code=PRUNED) == TRUTH[:5]
        assert versions_until_pruned(client.entries("b", since=2)) == [6, 5, 5, 3, 3]


def lies(node):
    """Each changes the one page of `b` from version 2 on."""

    def true_page(account="b", **fields):
        def replace(reply):
            reply.CopyFrom(node.call("GetEntries", account=account, since=2, prove=True, **fields))
            reply.first_version = 2

        return replace

    def edit(reply):
        reply.versions[0].leaves[0] = reply.versions[0].leaves[0].replace(b"\x01c", b"\x01a")

    def move(reply):
        reply.versions[2].indexes[0] -= 1

    def postdate(reply):
        header = reply.versions[2].header
        reply.versions[2].header = header[:71] + b"\x04" + header[72:]

    def invent(reply):
        reply.versions.insert(1, reply.versions[1])

    def stall(reply):
        reply.ClearField("versions")
        reply.next.version = 1

    return [
        *(edit, move, postdate, invent, stall),
        lambda reply: reply.versions.reverse(),
        lambda reply: reply.versions[1].leaves.reverse(),
        lambda reply: reply.versions[1].leaves.pop(),
        lambda reply: reply.versions.pop(1),
        lambda reply: reply.versions[0].ClearField("parent"),
        lambda reply: reply.ClearField("versions"),
        lambda reply: setattr(reply, "between", reply.between + bytes(32)),
        # The proofs of these hold, so only the balances give them away.
        true_page("a"),
        true_page(before={"version": 6}),
        true_page(limit=3),
        true_page(limit=4),
    ]


@pytest.mark.parametrize("at_floor", [False, True])
def test_no_false_entry_is_believed(small, at_floor):
    since = 3 if at_floor else 2
    asked = (small, "b", "--node", "f0", "--since", since)

    def prune(method, request):
        if at_floor and method == "GetBatch" and 0 < request.version < since:
            raise Refusal("pruned")

    with in_place_of_follower(small) as relay, only(small, "f0") as client:

        def expect_refusal(lie, code, error):
            relay.tamper = lambda method, reply: method == "GetEntries" and lie(reply)
            assert printed(*asked, code=code) == []
            with pytest.raises(error):
                next(client.entries("b", since=since))

        relay.rewrite = prune
        assert printed(*asked) == list(client.entries("b", since=since)) == TRUTH[:5]
        for lie in lies(Connection(small)):
            expect_refusal(lie, CORRUPT, VerificationError)
        expect_refusal(lambda reply: reply.ClearField("header_hash"), MISMATCH, DivergedError)


def test_a_page_of_groups_is_limited_by_its_entries(make_cluster):
    cluster = make_cluster("--rules", 1, validators=1)
    group = {"group": {"reference": "r" * 128, "steps": [transfer("a", "b", 1)] * 256}}
    cluster.submit([[open_account("a", 10**6), open_account("b", 0), *[group] * 100]])
    page = Connection(cluster).call("GetEntries", account="b")
    assert page.ByteSize() < 2 << 20 and len(page.entries) % 256 == 0
    with Client(cluster.directory, verify=False) as client:
        assert [entry.balance for entry in client.entries("b")] == list(range(25_600, -1, -1))


@pytest.mark.parametrize("kind", [(), ("--entries",)])
def test_a_bounded_statement_is_whole_and_a_cut_one_says_so(make_cluster, kind):
    cluster = make_cluster("--rules", 1, validators=1)
    cluster.submit([[open_account("a", 500), open_account("b", 0)]])
    paid = cluster.submit([[transfer("a", "b", 1)]] * 104, "--as-blocks")
    first, last = paid[0]["version"], paid[-1]["version"]

    def listed(*options):
        done = cluster.run("statement", *kind, *options, "account", "b")
        return len(done.stdout.splitlines()), "cut at its limit" in done.stderr

    assert listed() == listed("--json") == (100, True)
    assert listed("--json", "--since", first) == (104, False)
    for bound in [("--since", 0), ("--version", last), ("--from-time", 0), ("--to-time", 2**62)]:
        assert listed("--json", *bound) == (105, False), bound
    assert listed("--limit", 105) == (105, False)
    newest_two = ("--since", paid[-2]["version"])
    assert listed(*newest_two, "--limit", 1) == (1, True)
    assert listed(*newest_two, "--limit", 2) == (2, False)
