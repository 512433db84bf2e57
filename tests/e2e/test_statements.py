"""Statements, receipts and proofs at the edge of what a node keeps, and statements that lie."""

from contextlib import closing
from dataclasses import replace

import pytest
from harness import MISMATCH, NOT_FOUND, PRUNED, json_lines, open_account, transfer, wait_for
from relay import Refusal, Relay, in_place_of_follower
from tallyfold import (
    Client,
    Network,
    Open,
    PrunedError,
    Transfer,
    UnavailableError,
    VerificationError,
    Versioned,
    Write,
)
from tallyfold._coding import header_hash, header_leaf
from tallyfold._messages import from_header
from tallyfold.v1 import ledger_pb2 as pb
from test_python_going_back import go_back  # noqa: F401
from test_python_proofs import log_path, log_root
from test_readers import Connection

CORRUPT = 10
VERSIONS = 60


def block_at(version):
    """Every version changes `busy` and the client `teller`, and puts `same` again."""
    first = [open_account(name, 1000) for name in ("busy", "other", "quiet")]
    payment = transfer("busy", "other", 1) | {"client": "teller", "sequence": version}
    write = {"write": {"puts": [{"key": "same", "value": ""}], "deletes": ["never"]}}
    late = [open_account("late", 5)] if version == VERSIONS else []
    return [*(first if version == 1 else []), payment, write, *late]


@pytest.fixture
def ledger(make_cluster):
    """v0 keeps everything, and f0 a short window. Gives the cluster and f0's floor."""
    cluster = make_cluster(validators=1, followers=1)
    cluster.stop("f0")
    config = cluster.directory / "f0/node.toml"
    config.write_text(config.read_text().replace("data_dir =", "retain_versions = 4\ndata_dir ="))
    cluster.start("f0")
    cluster.converge()
    cluster.submit(map(block_at, range(1, VERSIONS + 1)), "--as-blocks")
    floor = VERSIONS - 3

    def is_pruned():
        asked = ("--node", "f0", "--version", floor - 1)
        return cluster.run("get", "account", "busy", *asked, code=None).returncode == PRUNED

    wait_for(is_pruned, "the floor to settle")
    return cluster, floor


def only(cluster, name, **options):
    network = Network.load(cluster.directory)
    endpoints = [endpoint for endpoint in network.endpoints if endpoint.name == name]
    return Client(replace(network, endpoints=endpoints), **options)


def versions_until_pruned(changes):
    versions = []
    with pytest.raises(PrunedError, match="goes back only to version"):
        versions.extend(change.version for change in changes)
    return versions


def test_the_oldest_kept_version_is_exact_and_a_statement_says_where_it_ends(ledger):
    cluster, floor = ledger
    kept = list(range(VERSIONS, floor - 1, -1))

    def statement(*arguments, code=0):
        result = cluster.run("statement", "--json", "--node", "f0", *arguments, code=code)
        return [line["version"] for line in json_lines(result.stdout)], result.stderr

    versions, complaint = statement("account", "busy", code=PRUNED)
    assert versions == kept
    assert f"--since {floor}" in complaint
    assert statement("account", "busy", "--since", floor) == (kept, "")
    assert statement("account", "quiet", "--since", floor) == ([], "")
    assert statement("record", "same", "--since", floor) == (kept, "")
    assert statement("account", "late") == ([VERSIONS], "")
    # The floor deleted this record, and nothing kept shows that it was absent anyway.
    assert statement("record", "never", "--since", floor, code=PRUNED)[0] == []
    assert statement("record", "never", "--since", floor + 1) == ([], "")
    for limit in range(1, len(kept) + 1):
        assert statement("account", "busy", "--limit", limit)[0] == kept[:limit]

    on_f0 = ("--json", "--node", "f0")
    assert json_lines(cluster.run("transaction", *on_f0, "--prove", floor, 0).stdout)[0]["verified"]
    assert json_lines(cluster.run("receipt", *on_f0, "teller", floor).stdout)[0]["version"] == floor
    cluster.run("receipt", *on_f0, "teller", floor - 1, code=PRUNED)

    for verify in (True, False):
        with only(cluster, "f0", verify=verify) as client:
            assert versions_until_pruned(client.statement("busy")) == kept
            assert versions_until_pruned(client.record_history("same")) == kept
            assert versions_until_pruned(client.statement("quiet")) == []
            assert [change.version for change in client.statement("busy", since=floor)] == kept
            assert list(client.statement("late")) == [Versioned(VERSIONS, 5)]
            assert list(client.statement("late", since=2)) == [Versioned(VERSIONS, 5)]
            assert list(client.statement("quiet", since=floor)) == []
            assert client.block(floor).transactions[0] == client.transaction(floor, 0)
            assert client.receipt(floor, client="teller").version == floor

    # Whichever node a client starts at, it goes on to the one that has the rest.
    whole = [Versioned(version, 1000 - version) for version in range(VERSIONS, 0, -1)]
    for _ in range(6):
        with Client(cluster.directory) as client:
            assert list(client.statement("busy")) == whole
            assert list(client.statement("quiet")) == [Versioned(1, 1000)]


def test_every_receipt_of_an_uneven_client_is_found(make_cluster):
    node = Connection(make_cluster(validators=1))
    receipts = []
    for count in [1, 0, 0, 40, 1, 1, *[0] * 20, 3, *[5] * 20, 0, 100, 1, *[0] * 9]:
        numbers = range(len(receipts) + 1, len(receipts) + 1 + count)
        block = [{"write": {}, "client": "c", "sequence": number} for number in numbers]
        receipts += node.call("Submit", transactions=block, as_block=True).receipts
    for sequence, receipt in enumerate(receipts, 1):
        assert node.call("GetReceipt", client="c", sequence=sequence).receipt == receipt


def move(index, by):
    def change(reply):
        reply.changes[index].version += by

    return change


def drop(index):
    return lambda reply: reply.changes.pop(index)


def repeat_later(reply):
    again = pb.GetStatementReply.Change(version=5, entry=reply.changes[1].entry)
    reply.changes.insert(1, again)


def end_first_page_at(version):
    def change(reply):
        if len(reply.changes) == 3:
            del reply.changes[1:]
            reply.first_version = version

    return change


# About a statement of versions 6, 3 and 1, in a ledger of 7.
LIES = [move(0, 1), move(1, 2), move(2, 1), move(1, -1), repeat_later]
LIES += [end_first_page_at(2), end_first_page_at(3)]
LIES += [drop(0), drop(1), drop(2), lambda reply: reply.ClearField("changes")]


@pytest.fixture
def relayed(make_cluster):
    network = Network.load(make_cluster(validators=1).directory)
    with closing(Relay(network.endpoints[0], network.identity)) as relay:
        yield relay, replace(network, endpoints=[relay.endpoint])


def test_a_statement_cannot_move_add_or_drop_a_payment(relayed):
    relay, network = relayed
    idle = [Write({"other": b""})]
    there_and_back = [Transfer("a", "b", 9), Transfer("b", "a", 9)]
    pay = [Transfer("a", "b", 1)]
    with Client(network) as client:
        for block in ([Open("a", 50), Open("b")], idle, pay, idle, idle, pay, idle):
            client.submit(block)
        truth = [Versioned(6, 2), Versioned(3, 1), Versioned(1, 0)]
        assert list(client.statement("b")) == truth
        for lie in LIES:
            relay.tamper = lambda method, reply, lie=lie: method == "GetStatement" and lie(reply)
            with pytest.raises(VerificationError):
                list(client.statement("b"))

        relay.tamper = lambda method, reply: None
        client.submit(there_and_back)
        assert list(client.statement("b")) == [Versioned(8, 2), *truth]


def test_the_commands_print_no_false_statement_or_receipt(make_cluster):
    cluster = make_cluster(validators=1, followers=1)
    pay = transfer("a", "b", 1) | {"client": "teller"}
    blocks = [[open_account("a", 50), open_account("b", 0)], [], [pay | {"sequence": 1}], [], []]
    cluster.submit([*blocks, [pay | {"sequence": 2}], []], "--as-blocks")

    def printed(*command, code=0):
        return json_lines(cluster.run(*command, "--json", "--node", "f0", code=code).stdout)

    def enrich(reply):
        reply.changes[1].entry.balance += 1

    with in_place_of_follower(cluster) as relay:
        assert [line["version"] for line in printed("statement", "account", "b")] == [6, 3, 1]
        for lie in (*LIES, enrich):
            relay.tamper = lambda method, reply, lie=lie: method == "GetStatement" and lie(reply)
            assert printed("statement", "account", "b", code=CORRUPT) == []

        def lie_about_receipts(lie):
            relay.tamper = lambda method, reply: method == "GetReceipt" and lie(reply)

        lie_about_receipts(lambda reply: setattr(reply.receipt, "outcome", pb.OUTCOME_OVERFLOW))
        assert printed("receipt", "teller", 1) == [{"version": 3, "index": 0, "outcome": "ok"}]
        for lie in (lambda r: setattr(r.receipt, "version", 6), lambda r: r.ClearField("receipt")):
            lie_about_receipts(lie)
            assert printed("receipt", "teller", 1, code=CORRUPT) == []
        printed("receipt", "teller", 3, code=NOT_FOUND)


@pytest.mark.parametrize("is_there", [True, False])
def test_a_statement_that_retention_overtakes_at_a_delete_is_pruned(make_cluster, is_there):
    cluster = make_cluster(validators=1, followers=1)
    put, delete = {"puts": [{"key": "hold", "value": ""}]}, {"deletes": ["hold"]}
    writes = [put if is_there else {}, delete, put]
    cluster.submit([[{"write": write}] for write in writes], "--as-blocks")

    def prune_version_1(method, request):
        if method == "GetBatch" and request.version == 1:
            raise Refusal("pruned")

    with in_place_of_follower(cluster) as relay, only(cluster, "f0") as client:
        relay.rewrite = prune_version_1
        asked = ("--json", "--node", "f0", "--since", 2, "record", "hold")
        printed = json_lines(cluster.run("statement", *asked, code=PRUNED).stdout)
        assert [line["version"] for line in printed] == [3]
        assert versions_until_pruned(client.record_history("hold", since=2)) == [3]


def test_a_hold_that_ended_below_the_floor_has_no_whole_statement(make_cluster):
    cluster = make_cluster("--rules", 1, "--retain", 4, validators=1, followers=0)
    hold = {"id": "h", "from": "a", "to": "b"}
    opens = [open_account("a", 9), open_account("b", 0)]
    steps = [{"hold": hold | {"amount": 9, "expires": 2**50}}, {"post": hold | {"amount": 9}}]
    ended = cluster.submit([opens, *([step] for step in steps)], "--as-blocks")[-1]
    assert ended["outcome"] == "ok"
    cluster.submit([[transfer("b", "a", 1)]] * 9, "--as-blocks")
    node = Connection(cluster)

    def statement():
        return node.call("GetStatement", key={"hold": hold})

    wait_for(lambda: statement().floor > ended["version"], "the hold to be pruned")
    assert statement().first_version > ended["version"]


def test_one_page_of_the_command_keeps_to_one_history(bank, go_back):  # noqa: F811
    there_and_back = [[transfer("alice", "bob", 70)], [transfer("bob", "alice", 60)]]
    bank.submit(there_and_back, "--as-blocks", "--node", "v0")
    node, key = Connection(bank), {"account": "bob"}
    page = node.call("GetStatement", key=key)
    lost = [change.version for change in page.changes[:2]]
    proofs = {each: node.call("GetBatch", keys=[key], version=each, prove=True) for each in lost}
    go_back()
    bank.submit([*[[]] * lost[0], [transfer("alice", "bob", 10)]], "--as-blocks", "--node", "v0")

    def replay(method, reply):
        if method == "GetStatement":
            del reply.changes[:]
            reply.changes.extend(page.changes)
        if method == "GetBatch" and reply.version in proofs:
            reply.CopyFrom(proofs[reply.version])

    with in_place_of_follower(bank) as relay:
        relay.tamper = replay
        assert not bank.run("statement", "--node", "f0", "account", "bob", code=MISMATCH).stdout


@pytest.fixture
def given_up_prefix(bank, go_back):  # noqa: F811
    """A false follower, and a given-up header whose transactions begin the true version's."""
    pay, key = transfer("alice", "bob", 70), {"account": "bob"}
    go_back()
    bank.submit([[pay]], "--as-blocks", "--node", "v0")
    node = Connection(bank)
    page = node.call("GetStatement", key=key, version=2)
    proof = node.call("GetBatch", keys=[key], version=2, prove=True)
    lost = from_header(proof.confirmation.header)
    go_back()
    blocks = [[pay, transfer("bob", "alice", 60)], [], [], [transfer("alice", "bob", 60)], []]
    bank.submit(blocks, "--as-blocks", "--node", "v0")
    node, leaves = Connection(bank), []
    for version in range(1, 7):
        reply = node.call("GetLeaves", version=version, count=0)
        parent = from_header(reply.parent)
        leaves.append(header_leaf(parent))
        if count := reply.confirmation.header.accumulator_size - len(leaves):
            leaves += node.call("GetLeaves", version=version, count=count).leaves
    assert log_root(leaves[: lost.accumulator_size]) == lost.accumulator_root

    def replay(method, reply):
        if method == "GetStatement":
            del reply.changes[:]
            reply.changes.extend(page.changes)
        if method == "GetBatch" and reply.version == 2:
            reply.CopyFrom(proof)
        if method == "GetConsistency" and reply.older.header.version == 2:
            newer = leaves[: reply.newer.header.accumulator_size]
            reply.path[:] = log_path(lost.accumulator_size, newer, "edge")

    with in_place_of_follower(bank) as relay:
        relay.tamper = replay
        yield relay, lost


def test_the_command_refuses_a_given_up_version_that_begins_the_true_one(bank, given_up_prefix):
    relay, lost = given_up_prefix
    asked = ("statement", "--node", "f0", "account", "bob")
    assert not bank.run(*asked, code=MISMATCH).stdout
    replay = relay.tamper

    def forge_the_link(method, reply):
        replay(method, reply)
        if method == "GetConsistency":
            reply.older.header.parent = header_hash(lost)

    relay.tamper = forge_the_link
    assert not bank.run(*asked, code=CORRUPT).stdout


def test_extend_refuses_a_given_up_version_that_begins_the_true_one(bank, given_up_prefix):
    _, lost = given_up_prefix
    with only(bank, "f0") as client:
        for version in (None, 2, 3, 4):
            with pytest.raises(VerificationError):
                client.extend(lost, version)


def test_extend_binds_every_field_of_the_older_header(bank):
    bank.submit([[], []], "--as-blocks", "--node", "v0")
    with only(bank, "v0") as client:
        for older in map(client.header, range(4)):
            assert client.extend(older, 3) == client.header(3)
            with pytest.raises(VerificationError):
                client.extend(replace(older, state_root=bytes(32)), 3)


def test_a_fresh_read_never_goes_back(relayed):
    relay, network = relayed
    with Client(network) as writer, Client(network, timeout_seconds=2) as reader:
        writer.open("a")
        first = reader.header()
        writer.open("b")
        assert reader.extend(first).version == 2
        relay.rewrite = lambda method, request: setattr(request, "version", 1)
        for read in (reader.header, lambda: reader.extend(first)):
            with pytest.raises(UnavailableError):
                read()
