"""Reading a stopped node's or a restored directory, with no network."""

import json
import shutil

import pytest
from harness import (
    INVALID,
    MISMATCH,
    NOT_FOUND,
    NOT_YET_COMMITTED,
    PRUNED,
    open_account,
    spawn,
    tallyfold,
    transfer,
)
from revival import open_one
from saved_data import checksum
from test_backup import CORRUPT, contents, replay

HEADER_BYTES = 208


def payment(sequence):
    return {**transfer("alice", "bob", sequence), "client": "teller", "sequence": sequence}


@pytest.fixture
def paid(bank):
    """Versions 2 to 6 have one numbered payment each."""
    for sequence in range(1, 6):
        bank.submit([[payment(sequence)]], "--node", "v0", "--as-blocks")
    assert bank.converge()["version"] == 6
    return bank


def source(cluster, data):
    return "--data", data, "--genesis", cluster.directory / "genesis.toml"


def reads(version):
    at = ("--version", version)
    return [
        ("get", "account", "bob", "--prove", "--json", *at),
        ("get", "account", "nobody", "--prove", "--json", *at),
        ("get", "account", "alice", "--prove", "--version", 0),
        ("statement", "account", "bob", "--json", *at),
        ("statement", "--entries", "account", "alice", "--json", *at),
        ("transaction", 3, 0, "--prove", "--json"),
        ("receipt", "teller", 2, "--json"),
        ("export", *at),
    ]


def test_a_directory_gives_the_answers_of_its_node_and_stays_as_it_is(tmp_path, paid):
    live = {read: paid.run(*read).stdout for version in (4, 6) for read in reads(version)}
    paid.down()
    data = paid.directory / "f0/data"
    before = contents(paid.directory)
    stopped = source(paid, data)
    jobs = {read: spawn(*read, *stopped) for read in reads(6)}
    for read, job in jobs.items():
        output, note = job.communicate()
        assert (job.returncode, output) == (0, live[read]), note
        assert "ends at version 6. The ledger may have later ones" in note
    newest = tallyfold("get", "account", "bob", "--json", *stopped).stdout
    assert newest == live[reads(6)[0]]
    tallyfold("get", "account", "bob", "--version", 7, *stopped, code=NOT_YET_COMMITTED)
    tallyfold("receipt", "teller", 6, *stopped, code=NOT_FOUND)
    assert contents(paid.directory) == before

    # Only the certificate of version 6 confirms what this directory holds.
    tallyfold("backup", "create", "--data", data, "--to", tmp_path / "backups", "--since", 0)
    restored = source(paid, tmp_path / "restored")
    tallyfold("restore", "--from", tmp_path / "backups", "--version", 4, *restored)
    for read in reads(4):
        assert tallyfold(*read, *restored).stdout == live[read]
    lines = tallyfold("statement", "account", "bob", "--json", *restored).stdout
    assert lines == live[reads(4)[3]]
    tallyfold("get", "account", "bob", "--version", 3, "--save", tmp_path / "proof", *restored)
    tallyfold("verify-proof", tmp_path / "proof", "--genesis", paid.directory / "genesis.toml")


def test_nothing_is_printed_that_the_genesis_does_not_prove(tmp_path, paid, make_cluster):
    def refused(code, *options):
        result = tallyfold("get", "account", "bob", *options, code=code)
        assert not result.stdout
        return result.stderr

    other = make_cluster(validators=1)
    paid.down()
    data = paid.directory / "v0/data"
    refused(MISMATCH, *source(other, data))
    refused(INVALID, "--data", data)
    refused(INVALID, *source(paid, data), "--cluster", paid.directory)
    refused(NOT_FOUND, *source(paid, tmp_path / "nothing"))
    assert not (tmp_path / "nothing").exists()
    replay(tmp_path / "replayed", [[open_account("bob", 5)]])
    refused(MISMATCH, *source(paid, tmp_path / "replayed"))

    tallyfold("backup", "create", "--data", data, "--to", tmp_path / "backups")
    restored = source(paid, tmp_path / "restored")
    tallyfold("restore", "--from", tmp_path / "backups", *restored)
    refused(PRUNED, *restored, "--version", 5)

    # A backup that is taken on trust restores, but its certificate then proves nothing.
    [manifest] = (tmp_path / "backups").glob("*/manifest")
    forged = bytearray(manifest.read_bytes()[8:])
    # The certificate repeats the header, and its term and its only signature follow.
    forged[forged.index(forged[20:52], 52) + HEADER_BYTES + 20] ^= 1
    manifest.write_bytes(checksum(bytes(forged)) + forged)
    tallyfold("restore", "--from", tmp_path / "backups", "--data", tmp_path / "forged")
    assert "certificate" in refused(CORRUPT, *source(paid, tmp_path / "forged"))


def test_versions_on_both_sides_of_a_change_of_validators_are_proved(tmp_path, make_cluster):
    cluster = make_cluster(validators=2)
    before = open_one(cluster, "before")
    cluster.manage("remove", "v0")
    open_one(cluster, "after")
    cluster.run("backup", "create", "--to", tmp_path / "backups", "--since", 0)
    genesis = shutil.copy(cluster.directory / "genesis.toml", tmp_path)
    cluster.down()

    def found(account, data):
        options = ("--data", data, "--genesis", genesis, "--json")
        assert len(tallyfold("statement", "account", "before", *options).stdout.splitlines()) == 1
        return json.loads(tallyfold("get", "account", account, *options).stdout)["found"]

    assert found("after", cluster.directory / "v1/data")
    early = tmp_path / "early"
    tallyfold("restore", "--from", tmp_path / "backups", "--data", early, "--version", before)
    assert found("before", early) and not found("after", early)
