"""Validators join, leave and replace their keys while the ledger runs."""

import itertools
import json
import shutil
from dataclasses import asdict, replace

import harness
import pytest
import tomllib
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from harness import finish_load, open_account, tallyfold, wait_for
from saved_data import network_of, unpack
from tallyfold import Change, Client, UnavailableError, VerificationError
from tallyfold.v1 import ledger_pb2 as pb
from tallyfold.v1.confirmation_pb2 import Confirmation
from test_cards import outsider
from test_folder_upgrade import put_in_place

PATIENT = ("--timeout", f"{harness.PATIENCE_SECONDS}s")


def members(cluster, name, command, *arguments, **options):
    """Runs a `members` command as one operator, with only that member's files."""
    config = cluster.directory / name / "node.toml"
    return tallyfold("members", command, "--config", config, *arguments, **options)


def submit(cluster, name, *proposals):
    return members(cluster, name, "submit", "--json", *PATIENT, *proposals).stdout


def shown(cluster):
    found = json.loads(cluster.run("members", "show", "--json").stdout)
    return found["epoch"], [validator["name"] for validator in found["validators"]]


def status(cluster, name):
    config = cluster.directory / name / "node.toml"
    return json.loads(tallyfold("status", "--config", config, "--json", code=None).stdout or "{}")


def certified_by_founders(cluster, header):
    """What a thief of their keys could make."""
    signed = b"tallyfold-vote-1" + header.to_bytes() + bytes(8)
    seeds = [(cluster.directory / f"v{n}/signing.key").read_text() for n in range(4)]
    keys = [Ed25519PrivateKey.from_private_bytes(bytes.fromhex(seed)) for seed in seeds]
    votes = [{"validator": n, "signature": key.sign(signed)} for n, key in enumerate(keys)]
    return Confirmation(
        header=asdict(header), certificate={"header": asdict(header), "votes": votes}
    )


def test_all_four_founders_are_replaced_under_load_and_everyone_follows(
    make_cluster, tmp_path, cleanup
):
    cluster = make_cluster("--accounts", 1000, followers=1)
    genesis = cluster.directory / "genesis.toml"
    as_founded = genesis.read_text()
    commands, python = outsider(cluster, tmp_path / "a"), outsider(cluster, tmp_path / "b")
    cluster.submit([[open_account("alice", 100), open_account("bob", 0)]], "--as-blocks")
    cluster.run("get", "account", "alice", "--save", tmp_path / "early.json")
    cluster.converge()
    cluster.stop("f0")
    cluster.stop("stub1")

    load = cluster.start_load("--rate", 200, "--read-rate", 20, "--clients", 4)
    cleanup.callback(load.kill)
    with Client(cluster.directory, timeout_seconds=harness.PATIENCE_SECONDS) as client:
        for number in range(4):
            assert cluster.manage("add", "--role", "validator").stdout == f"v{4 + number}\n"
            cluster.manage("remove", f"v{number}")
            assert client.transfer("alice", "bob", 1).ok
    assert finish_load(load)["transactions"] > 0
    assert shown(cluster) == (8, ["v4", "v5", "v6", "v7"]) and genesis.read_text() == as_founded

    # Two sleepers, and a validator that has nothing but the genesis and its keys.
    cluster.stop("v7")
    shutil.rmtree(cluster.directory / "v7/data")
    (cluster.directory / "v7/data").mkdir()
    for file in ("v7/v7.cards", "members.cards"):
        (cluster.directory / file).unlink()
    for name in ("f0", "stub1", "v7"):
        process = harness.spawn("node", cluster.directory / name / "node.toml")
        cleanup.callback(process.communicate)
        cleanup.callback(process.kill)
    wait_for(lambda: status(cluster, "stub1").get("epoch") == "8", "the standby to follow")
    assert shown(cluster)[0] == 8
    cluster.converge()

    # These clients know only the founders and the stubs.
    assert "v7" in outsider(cluster, tmp_path / "c").run("status").stdout
    assert commands.balance("bob") == 4 and commands.balance("alice", "--version", 1) == 100
    entries = commands.run("statement", "--entries", "--json", "account", "bob").stdout
    assert [entry["balance"] for entry in harness.json_lines(entries)][:4] == [4, 3, 2, 1]
    commands.run("get", "account", "bob", "--save", tmp_path / "late.json")
    for proof, holder in itertools.product(("early.json", "late.json"), (python, commands)):
        tallyfold("verify-proof", "--genesis", holder.directory / "genesis.toml", tmp_path / proof)
    cluster.stop("stub0")
    with Client(python.directory, timeout_seconds=harness.PATIENCE_SECONDS) as client:
        last = client.transfer("alice", "bob", 1).version
        ran = (
            each
            for block in itertools.islice(client.blocks(1), last)
            for each in block.transactions
        )
        changes = [each.operation for each in ran if isinstance(each.operation, Change)]
        assert [change.epoch for change in changes] == list(range(1, 9))
        assert [entry.balance for entry in client.entries("bob")][:5] == [5, 4, 3, 2, 1]
        request = pb.GetMembersRequest(known_epoch=6)
        served = client._nodes.all[0].call(
            "GetMembers", request, pb.GetMembersReply, harness.PATIENCE_SECONDS
        )
        assert (served.epoch, [each.name for each in served.validators]) == shown(cluster)
        assert [handover[0] for handover in served.handovers] == [7, 8]
        for version, refusal in ((1, UnavailableError), (last, VerificationError)):
            forged = replace(client.header(1), version=version, state_root=bytes(32))
            with pytest.raises(refusal):
                client._freshness.verifier.confirm(certified_by_founders(cluster, forged), version)
    assert (python.directory / "members.cards").read_text().count("handover:") == 8


def test_operators_replace_a_leaked_key_and_the_thief_is_shut_out(make_cluster, tmp_path):
    cluster = make_cluster()
    cluster.submit([[open_account("alice", 7)]])
    stolen, keys, proposal = tmp_path / "stolen", tmp_path / "keys", tmp_path / "change.toml"
    shutil.copytree(
        cluster.directory / "v0", stolen, ignore=shutil.ignore_patterns("data", "*.pin*")
    )
    as_thief = ("status", "--node", "v1", "--json", "--identity", stolen)
    cluster.run(*as_thief)
    pids = [cluster.pid(name) for name in ("v1", "v2", "stub0")]

    tallyfold("keygen", "--dir", keys, "--name", "v0")
    members(cluster, "v0", "propose", "--remove", "v0", "--add", keys / "member.toml", proposal)
    members(cluster, "v0", "sign", "--keys", keys, proposal, code=harness.CANCELLED)
    members(cluster, "v0", "sign", "--keys", keys, "--yes", proposal)
    copies = [shutil.copy(proposal, tmp_path / name) for name in ("v1", "v2", "v3")]
    for copy in copies:
        assert "removes v0" in members(cluster, copy.name, "sign", "--yes", copy).stdout
    short = members(cluster, "v1", "submit", *copies[:2], code=harness.INVALID)
    assert "2 of the 4" in short.stderr
    members(cluster, "v0", "rekey", "--keys", keys, code=harness.INVALID)
    first = submit(cluster, "v1", *copies)
    assert members(cluster, "v2", "submit", "--json", *PATIENT, *copies).stdout == first

    wait_for(lambda: cluster.run(*as_thief, code=None).returncode == harness.DENIED, "a refusal")
    wait_for(lambda: status(cluster, "v0").get("role") == "retired", "v0 to know of it")
    assert "removed its key" in status(cluster, "v0")["reason"]
    read = ("get", "--config", cluster.directory / "v0/node.toml", "account", "alice")
    for version in ((), ("--version", 1000)):
        assert "has retired" in tallyfold(*read, *version, code=harness.UNAVAILABLE).stderr

    # The new key has no card yet, and so no name.
    added = tomllib.loads(proposal.read_text())["add"][0]["public_key"]
    removal = f'[[remove]]\nname = "v3"\npublic_key = "{added}"'
    proposal.write_text(f'ledger = "tallyfold-dev"\nepoch = 2\n{removal}')
    misnamed = cluster.run("members", "show", proposal, code=harness.INVALID)
    assert "is that of key." in misnamed.stderr

    members(cluster, "v0", "rekey", "--keys", keys, code=harness.LOCKED)
    cluster.kill("v0")
    members(cluster, "v0", "rekey", "--keys", cluster.directory / "v1", code=harness.INVALID)
    members(cluster, "v0", "rekey", "--keys", keys)
    cluster.start("v0")
    cluster.converge()
    cluster.stop("v3")
    cluster.submit([[open_account("bob", 1)]], "--node", "v0")
    assert cluster.balance("alice") == 7 and shown(cluster) == (1, ["v1", "v2", "v3", "v0"])
    assert pids == [cluster.pid(name) for name in ("v1", "v2", "stub0")]

    # Without v3, these would leave no quorum that is up.
    members(cluster, "v1", "propose", "--remove", "v2", tmp_path / "rash.toml")
    for name in ("v0", "v1", "v3"):
        members(cluster, name, "sign", "--yes", tmp_path / "rash.toml")
    members(cluster, "v1", "submit", tmp_path / "rash.toml", code=harness.INVALID)


@pytest.mark.parametrize("stub_dies", [False, True])
def test_a_change_waits_for_a_validator_that_is_paused(make_cluster, cleanup, tmp_path, stub_dies):
    cluster = make_cluster()
    proposal = tmp_path / "remove.toml"
    members(cluster, "v0", "propose", "--remove", "v3", proposal)
    for name in ("v0", "v1", "v2"):
        members(cluster, name, "sign", "--yes", proposal)
    cluster.pause("v2")
    options = ("--config", cluster.directory / "v0/node.toml", *PATIENT, proposal)
    submitting = cleanup.enter_context(harness.spawn("members", "submit", *options))
    cleanup.callback(submitting.kill)
    assert "does not answer the ordering stub" in submitting.stderr.readline()
    if stub_dies:
        cluster.kill(cluster.ordering_stub())
        # The first lines may be from before that.
        lines = itertools.islice(submitting.stderr, 20)
        in_doubt = next((line for line in lines if "may yet take effect" in line), "Trying again")
        assert "Trying again" in in_doubt
    cluster.resume("v2")
    assert submitting.wait(harness.PATIENCE_SECONDS) == 0
    assert shown(cluster) == (1, ["v0", "v1", "v2"])


def test_a_newcomer_that_one_validator_lists_comes_to_count_in_quorums(
    make_cluster, base_port, tmp_path
):
    cluster = make_cluster(validators=3)
    cluster.submit([[open_account("alice", 7)]])
    own, proposal = cluster.directory / "west", tmp_path / "change.toml"
    address = ("--address", f"127.0.0.1:{base_port}")
    tallyfold("init", "--dir", own, "--name", "west", "--role", "follower", *address)
    shutil.copy(cluster.directory / "genesis.toml", own)
    for holder in (own, cluster.directory):
        shutil.copy(own / "member.toml", holder / "followers.toml")
    cluster.run("reload", "--node", "v0")
    cluster.start("west")
    (cluster.directory / "followers.toml").write_text("")
    wait_for(lambda: status(cluster, "west").get("state") == "serving", "it to catch up")

    members(cluster, "v1", "propose", "--add", own / "member.toml", proposal)
    for name in ("v0", "v1", "v2"):
        members(cluster, name, "sign", "--yes", proposal)
    assert (
        "has not signed" in members(cluster, "v1", "submit", proposal, code=harness.INVALID).stderr
    )
    members(cluster, "west", "sign", "--yes", proposal)
    submit(cluster, "v1", proposal)
    cluster.stop("v0")
    payment = harness.block_lines([[open_account("bob", 1)]])
    cluster.run("submit", "-", *PATIENT, input=payment)
    assert status(cluster, "west")["role"] == "validator"


@pytest.mark.parametrize(
    ("old", "new", "complaint"),
    [
        ('name = "v1"', 'name = "v0"', "is that of v1"),
        ("epoch = 1", "epoch = 2", "the next epoch is 1"),
        ("epoch = 1", "epoch = 1\nrules = 1", "altered"),
        ("epoch = 1", "epoch = 1\nrule = 1", "rule"),
        ("tallyfold-", "another-", "another ledger"),
    ],
)
def test_nobody_signs_a_proposal_that_misleads(adopt, base_port, tmp_path, old, new, complaint):
    tallyfold(
        "cluster", "plan", "--dir", tmp_path, "--hosts", "127.0.0.1", "--base-port", base_port
    )
    cluster, proposal = adopt(tmp_path / "127.0.0.1"), tmp_path / "change.toml"
    members(cluster, "v0", "propose", "--remove", "v1", proposal)
    members(cluster, "v0", "sign", "--yes", proposal)
    proposal.write_text(misleading := proposal.read_text().replace(old, new))
    assert complaint in members(cluster, "v2", "sign", "--yes", proposal, code=None).stderr
    assert proposal.read_text() == misleading


def test_rules_that_were_edited_into_the_genesis_reach_no_change(make_cluster, tmp_path):
    cluster = make_cluster(validators=2)
    cluster.down()
    genesis, proposal = cluster.directory / "genesis.toml", tmp_path / "change.toml"
    genesis.write_text("rules = 1\n" + genesis.read_text())
    members(cluster, "v0", "propose", "--remove", "v1", proposal)
    for name in ("v0", "v1"):
        members(cluster, name, "sign", "--yes", proposal)
    cluster.up()
    refusal = members(cluster, "v0", "submit", *PATIENT, proposal, code=harness.MISMATCH)
    assert "other rules" in refusal.stderr
    wait_for(lambda: "other rules" in members(cluster, "v0", "show", code=None).stderr, "a refusal")


def test_a_ledger_of_an_earlier_release_switches_on_the_rules(make_cluster, tmp_path):
    saved = unpack("format-3-by-0.3.2", tmp_path / "saved")
    ledger = json.loads((saved / "ledger.json").read_text())
    network = network_of(saved, make_cluster, followers=1)
    put_in_place(saved, "validator", network, "v0")
    put_in_place(saved, "archived", network, "f0")
    network.up()
    group = harness.block_lines([[{"group": {"steps": [open_account("new", 5)]}}]])
    network.run("submit", "-", input=group, code=harness.INVALID)
    proposal = tmp_path / "rules.toml"
    members(network, "v0", "propose", "--rules", 1, proposal)
    members(network, "v0", "sign", "--yes", proposal)
    submit(network, "v0", proposal)
    network.run("submit", "-", *PATIENT, "--node", "v0", input=group)
    network.converge()
    assert network.balance("new", "--node", "f0") == 5
    with Client(network.directory, timeout_seconds=harness.PATIENCE_SECONDS) as client:
        assert client.header(ledger["version"]).state_root.hex() == ledger["state_root"]
