"""The Python client against a healthy cluster."""

import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import pytest
from harness import wait_for
from tallyfold import (
    Client,
    DeniedError,
    Event,
    EventKind,
    Identity,
    InvalidError,
    Network,
    NotFoundError,
    NotYetCommittedError,
    Open,
    PrunedError,
    SequenceError,
    Transfer,
    UnsettledError,
    VerificationError,
    Versioned,
    Write,
)


@pytest.fixture(params=[True, False], ids=["verified", "unverified"])
def client(cluster, request):
    with Client(cluster.directory, verify=request.param) as client:
        yield client


def test_the_readme_example_runs(cluster, tmp_path):
    readme = Path(__file__).parents[2] / "clients/python/README.md"
    example = re.search(r"```python\n(.*?)```", readme.read_text(), re.DOTALL)[1]
    (tmp_path / "my-cluster").symlink_to(cluster.directory)
    output = subprocess.check_output([sys.executable, "-c", example], cwd=tmp_path, text=True)
    assert [line.split()[-1] for line in output.splitlines()] == ["OK", "SHORT"]


def test_reads_and_history(client):
    assert client.balance("zoë") == Versioned(0, None)
    large = bytes(range(256)) * 16384
    operations = [
        Open("zoë", 2**64 - 1),
        Open("bob", 1),
        Open("bob"),
        Transfer("zoë", "zoë", 1),
        Transfer("zoë", "nobody", 1),
        Transfer("bob", "zoë", 2),
        Transfer("bob", "zoë", 1),
        Write({"empty": b"", "large": large, "gone": b"soon"}, ("absent",)),
    ]
    receipts = client.submit(operations)
    outcomes = "OK OK EXISTS INVALID MISSING SHORT OVERFLOW OK"
    assert [receipt.outcome.name for receipt in receipts] == outcomes.split()
    before = receipts[-1].version
    paid = client.transfer("zoë", "bob", 9)
    deleted = client.delete("gone")

    names = {"accounts": ["bob", "nobody"], "records": ["empty", "large", "gone"]}
    then, now = client.read(**names, version=before), client.read(**names, clients=[client.name])
    assert (then.version, then.accounts) == (before, {"bob": 1, "nobody": None})
    assert then.records == {"empty": b"", "large": large, "gone": b"soon"}
    assert (now.version, now.accounts["bob"], now.records["gone"]) == (deleted.version, 10, None)
    assert now.clients == {client.name: 10}
    assert [change.value for change in client.record_history("gone")] == [None, b"soon"]

    transaction = client.transaction(paid.version, paid.index)
    assert (transaction.client, transaction.sequence) == (client.name, 9)
    assert transaction.events == (
        Event(EventKind.DEBITED, "zoë", 9),
        Event(EventKind.CREDITED, "bob", 9),
    )
    assert dict(transaction.write_set)[b"a/bob"] == (10).to_bytes(8)
    assert client.block(paid.version).transactions == (transaction,)
    assert [client.receipt(number) for number in (0, 3, 9, 11)] == [None, receipts[2], paid, None]

    blocks = list(client.blocks(0, before))
    assert [t.operation for block in blocks for t in block.transactions] == operations
    assert [block.header for block in blocks] == [client.header(v) for v in range(before + 1)]
    assert all(client.extend(block.header) == client.header() for block in blocks)
    with pytest.raises(VerificationError):
        client.extend(replace(client.header(before), accumulator_root=bytes(32)))
    assert [node.state for node in client.status()] == ["serving"] * 5


def test_a_statement_spans_pages(client):
    expected = [Versioned(client.submit([Open("a", 50), Open("b")])[1].version, 0)]
    for balance in range(1, 41):
        expected.insert(0, Versioned(client.transfer("a", "b", 1).version, balance))
    assert list(client.statement("b")) == expected
    assert list(client.statement("b", version=expected[30].version)) == expected[30:]
    assert list(client.statement("nobody")) == []


def test_a_stream_starts_now_and_outlasts_an_idle_ledger(cluster):
    with Client(cluster.directory, attempt_seconds=0.3, timeout_seconds=20) as client:
        client.open("before")
        stream = client.blocks()
        with ThreadPoolExecutor() as threads:
            block = threads.submit(next, stream)
            with pytest.raises(TimeoutError):
                block.result(timeout=2)
            client.open("after")
            assert [t.operation for t in block.result().transactions] == [Open("after")]


def test_threads_share_a_client(client):
    client.submit([Open("a", 100), Open("b")])
    with ThreadPoolExecutor(8) as threads:
        assert all(threads.map(lambda _: client.transfer("a", "b", 1).ok, range(40)))
    assert client.balance("b").value == 40


def test_a_named_client_goes_on_from_an_earlier_run(cluster):
    batch = [Open("a", 100), Open("b"), *[Transfer("a", "b", 1)] * 10]
    with Client(cluster.directory, name="payroll") as first:
        receipts = first.submit(batch)
        with Client(cluster.directory, name="payroll") as second:
            assert second.submit(batch[:3], first_sequence=1) == receipts[:3]
            assert second.submit(batch, first_sequence=1) == receipts
            assert second.transfer("a", "b", 5).ok
            with pytest.raises(UnsettledError, match="is 14, not 99"):
                second.submit([Transfer("a", "b", 50)], first_sequence=99)

        # The first run does not know that its next number has been taken.
        with pytest.raises(SequenceError) as taken:
            first.submit([Transfer("a", "b", 70), Transfer("a", "b", 2)])
        assert taken.value.receipts == [None, None]
        assert first.transfer("a", "b", 3).ok
        assert first.balance("b").value == 10 + 5 + 3


def test_refused_requests_say_why_and_use_no_number(cluster):
    network = Network.load(cluster.directory)
    with Client(network) as client:
        version = client.open("a").version
        for bad in (
            [Open("")],
            [Open("x" * 4097)],
            [Open("b", -1)],
            [Open("b", 2**64)],
            [Transfer("a", "b", 1.0)],
            [Open("b"), Write({"k": bytes(4 * 2**20 + 1)})],
            [Write(deletes="key")],
            [Open("b")] * 100_001,
        ):
            with pytest.raises(InvalidError):
                client.submit(bad)
        with pytest.raises(InvalidError):
            client.balance("")
        with pytest.raises(NotFoundError):
            client.transaction(version, 1)
        for read in (client.header, client.block, lambda v: client.balance("a", version=v)):
            with pytest.raises(NotYetCommittedError):
                read(version + 1)
        assert client.open("b").ok
        assert client.last_sequence() == 2

    with Client(replace(network, identity=None)) as stranger:
        with pytest.raises(DeniedError):
            stranger.balance("b")
        assert {node.state for node in stranger.status()} == {"denied"}
    keys = cluster.directory / "v0"
    member = Identity.load(keys / "tls.crt", keys / "tls.key")
    with Client(replace(network, identity=member)) as reader:
        assert reader.balance("b").value == 0
        for _ in range(2):
            with pytest.raises(DeniedError):
                reader.open("c")


def test_network_files_as_people_save_them(cluster, tmp_path):
    text = (cluster.directory / "genesis.toml").read_text()
    copy = tmp_path / "copy"
    copy.mkdir()
    (copy / "genesis.toml").write_bytes(text.replace("\n", "\r\n").encode("utf-8-sig"))
    assert Network.load(copy).genesis == Network.load(cluster.directory).genesis
    for broken, cause in (
        (text + "\n= 1", "line"),
        (text.replace("public_key", "key"), "'public_key' is missing"),
        (text.replace("BEGIN", "START"), "certificate of v0"),
    ):
        (copy / "genesis.toml").write_text(broken)
        with pytest.raises(InvalidError, match=f"genesis.toml: .*{cause}"):
            Client(copy)
    with pytest.raises(InvalidError, match="No such file"):
        Client(tmp_path / "absent")


def test_an_opening_state_is_proved_before_and_after_the_first_block(make_cluster):
    cluster = make_cluster("--accounts", 1000)
    with Client(cluster.directory, name="x") as client:
        assert client.balance("n0000000007") == Versioned(0, 10**12)
        assert client.transfer("n0000000007", "n0000000008", 1).ok
        assert list(client.statement("n0000000007")) == [
            Versioned(1, 10**12 - 1),
            Versioned(0, 10**12),
        ]


def test_pruned_versions_are_refused_as_such(make_cluster):
    cluster = make_cluster("--retain", 5, validators=1)
    with Client(cluster.directory) as client:

        def first_version_is_pruned():
            client.put("k", bytes(100_000))
            try:
                client.record("k", version=1)
            except PrunedError:
                return True

        wait_for(first_version_is_pruned, "pruning")
        with pytest.raises(PrunedError):
            next(client.blocks(1))
