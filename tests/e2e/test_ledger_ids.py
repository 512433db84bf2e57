"""What is signed for one ledger counts in no other."""

import json

import pytest
import tomllib
from covers import public_key, sha256
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from harness import (
    DENIED,
    INVALID,
    MISMATCH,
    UNSETTLED,
    block_lines,
    json_lines,
    open_account,
    reserved_ports,
    tallyfold,
)
from known_issues import known_issue, promised
from test_members import members, shown, submit
from test_operator import edit
from test_settlement import RULES, keys, numbered, outcomes, replay  # noqa: F401
from test_sync import wipe

# ruff: noqa: F811


REFUSED = ["unauthorized", "unsigned"], []


def effect_elsewhere(own, other, key):
    """The outcomes in `other` of a batch that is signed for `own`, and what it leaves there."""
    mint = block_lines([numbered("/setup", 1, open_account("a", 100))])
    signing = ("--genesis", own.directory / "genesis.toml", "--key", key)
    signed = tallyfold("sign", *signing, "-", input=mint).stdout
    assert outcomes(json_lines(own.run("submit", "-", input=signed).stdout)) == ["ok", "ok"]
    receipts = json_lines(other.run("submit", "-", input=signed, code=DENIED).stdout)
    state = json_lines(other.run("export").stdout)
    return outcomes(receipts), [line for line in state if not {"rules", "time"} & line.keys()]


def test_each_planned_ledger_has_an_id_of_its_own(adopt, cleanup, keys, tmp_path):
    def plan(name):
        port = cleanup.enter_context(reserved_ports())
        shape = ("--hosts", "127.0.0.1", "--validators", 1, "--threads", 2, "--base-port", port)
        planned = tallyfold("cluster", "plan", "--dir", tmp_path / name, *shape, *RULES)
        cluster = adopt(planned.stdout.strip())
        cluster.up()
        return cluster

    assert effect_elsewhere(plan("own"), plan("other"), keys["R"]) == REFUSED


def id_of(cluster):
    return tomllib.loads((cluster.directory / "genesis.toml").read_text())["ledger"]


def test_so_has_each_local_cluster_with_rules(make_cluster, keys):
    own, other = (make_cluster(*RULES, validators=1) for _ in range(2))
    assert effect_elsewhere(own, other, keys["R"]) == REFUSED
    drawn = id_of(own)
    own.down()
    own.manage("up", *RULES)
    assert (id_of(own), own.balance("a", "--prove")) == (drawn, 100)


@known_issue("Two ledgers that are given one id accept each other's signatures")
def test_ledgers_with_one_id_and_other_validators_are_still_apart(make_cluster, keys):
    own, other = (make_cluster(*RULES, "--ledger", "same", validators=1) for _ in range(2))
    mint = block_lines([numbered("/setup", 1, open_account("a", 100))])
    signing = ("--genesis", own.directory / "genesis.toml", "--key", keys["R"])
    other.run("submit", "-", input=tallyfold("sign", *signing, "-", input=mint).stdout, code=None)
    with promised():
        assert other.balance("a") is None


def test_an_id_that_is_given_is_kept(make_cluster):
    assert id_of(make_cluster(*RULES, "--ledger", "tallyfold-dev", validators=1)) == "tallyfold-dev"


def test_replay_takes_what_is_signed_for_a_network_only_under_its_id(make_cluster, keys, tmp_path):
    cluster = make_cluster(*RULES, validators=1)
    signing = ("--genesis", cluster.directory / "genesis.toml", "--key", keys["R"])
    mint = block_lines([numbered("/setup", 1, open_account("a", 100))])
    blocks = [json.loads(tallyfold("sign", *signing, "-", input=mint).stdout)["txns"]]
    named = (*RULES, "--ledger", id_of(cluster))
    assert json.loads(replay(tmp_path / "plain", blocks, *RULES).stdout)["failed"] == 2
    assert json.loads(replay(tmp_path / "named", blocks, *named).stdout)["failed"] == 0
    replay(tmp_path / "plain", blocks, *named, code=MISMATCH)


@pytest.mark.parametrize("rules", [(), RULES], ids=["no rules", "a registrar"])
def test_a_genesis_with_no_id_runs_its_old_ledger_and_founds_no_new_one(make_cluster, rules):
    cluster = make_cluster("--ledger", "tallyfold-dev", *rules, validators=1, followers=1)
    cluster.submit([[open_account("a", 0)]])
    cluster.converge()
    cluster.down()
    genesis, config = cluster.directory / "genesis.toml", cluster.directory / "v0/node.toml"
    edit(genesis, "^ledger = .*", "")
    wipe(cluster, "f0")
    tallyfold("config", "check", config)
    cluster.up()
    assert cluster.get("account", "a", "--prove", "--node", "f0")["found"]

    cluster.down()
    wipe(cluster, "v0")
    tallyfold("config", "check", config)  # Its pin shows that the ledger has run.
    cluster.remove_pin("v0")
    for command in (("config", "check"), ("node",)):
        assert "names no ledger id" in tallyfold(*command, config, code=INVALID).stderr
    genesis.write_text('ledger = "tallyfold-dev"\n' + genesis.read_text())
    tallyfold("config", "check", config)


def propose_registrar(cluster, proposal, **options):
    return members(cluster, "v0", "propose", *RULES, proposal, **options)


def test_a_ledger_with_its_own_id_can_get_a_registrar_later(make_cluster, tmp_path):
    cluster, proposal = make_cluster("--rules", 1, validators=1), tmp_path / "change.toml"
    propose_registrar(cluster, proposal)
    members(cluster, "v0", "sign", "--yes", proposal)
    submit(cluster, "v0", proposal)
    assert shown(cluster)[0] == 1


def signed_change(cluster, registrar_keys):
    """The first change of a ledger with one validator, made without the commands."""
    seed = bytes.fromhex((cluster.directory / "v0/signing.key").read_text())
    key = Ed25519PrivateKey.from_private_bytes(seed)
    own = key.public_key().public_bytes_raw()
    count = len(registrar_keys)
    record = b"\1\1" + own + bytes([1, count, count]) + b"".join(registrar_keys)
    message = b"tallyfold-change-1" + sha256(id_of(cluster).encode()) + sha256(own) + record
    change = {"epoch": 1, "validators": [own.hex()], "rules": 1, "previous": [own.hex()]}
    if registrar_keys:
        change["registrar"] = {"threshold": 1, "keys": [each.hex() for each in registrar_keys]}
    signature = {"key": own.hex(), "signature": key.sign(message).hex()}
    return block_lines([[{"change": change | {"signatures": [signature]}}]])


def test_one_with_the_shared_id_gets_rules_but_no_registrar(make_cluster, tmp_path):
    cluster, proposal = make_cluster(validators=1), tmp_path / "change.toml"
    assert id_of(cluster) == "tallyfold-dev"
    assert "an id of its own" in propose_registrar(cluster, proposal, code=INVALID).stderr
    direct = signed_change(cluster, [bytes.fromhex(public_key("R"))])
    refused = cluster.run("submit", "--as-blocks", "-", input=direct, code=UNSETTLED)
    assert "an id of its own" in refused.stderr
    assert shown(cluster)[0] == 0

    cluster.run("submit", "--as-blocks", "-", input=signed_change(cluster, []))
    assert shown(cluster)[0] == 1
    assert "an id of its own" in propose_registrar(cluster, proposal, code=INVALID).stderr
