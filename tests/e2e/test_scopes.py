"""A bank whose certificate has a scope runs its business, and learns nothing of its rivals'."""

import json
from contextlib import closing
from dataclasses import replace

import grpc
import pytest
import tallyfold as tf
from client_clock import PATIENT
from client_drivers import Go
from covers import sha256
from harness import DENIED, INVALID, UNAVAILABLE, Cluster, json_lines, tallyfold, transfer
from relay import Relay
from tallyfold.v1 import ledger_pb2 as pb
from test_access import edit
from test_payment_ids import RULES_2, connect, in_an_hour, payment
from test_python_settlement import KEY
from test_readers import Connection
from test_settlement import keys, outcomes  # noqa: F401

# Whatever has this in its name is none of A's business, and neither is B's balance.
SECRET = "secret"
RIVALS_MONEY = 0x1122334455667788
TELLTALES = (SECRET.encode(), RIVALS_MONEY.to_bytes(8)[:6])


def list_as_scoped(cluster, folder, prefixes):
    """Gives a cluster's directory whose client is the scoped one."""
    tallyfold("keygen", "--role", "client", "--dir", folder / "client", "--name", "bank")
    (folder / "genesis.toml").write_text((cluster.directory / "genesis.toml").read_text())
    config, certificate = cluster.directory / "v0/node.toml", folder / "client/tls.crt"
    edit(config, "submit = [", f'submit = ["{certificate}", ')
    with config.open("a") as file:
        file.write(f'[[access.scoped]]\ncertificate = "{certificate}"\nprefixes = {prefixes}\n')
    cluster.run("reload", "--node", "v0")
    return Cluster(folder)


@pytest.fixture
def ledger(make_cluster):
    """B has paid A 7 beside other business, and has failed to pay it more."""
    cluster = make_cluster(*RULES_2, validators=1)
    setup = [
        *(tf.SetOwner(label, 1, [KEY[label].public_key]) for label in "ABE"),
        tf.Declare("E/EUR", 2),
        *(tf.OpenAsset(name, "E/EUR") for name in ("A/eur", "B/eur", "B/secret", "E/secret")),
        tf.Mint("E/EUR", "A/eur", 100),
        tf.Mint("E/EUR", "B/eur", RIVALS_MONEY),
    ]
    with connect(cluster, "/setup-secret", "ABER") as client:
        assert client.pay("/setup", setup).ok
    with connect(cluster, "B/secret-client", "AB") as rival:
        steps = [
            tf.Hold("secret-hold", "B/eur", "E/secret", 3, in_an_hour()),
            tf.Write(puts={"B/secret-record": b"secret", "A/note": b"hello"}),
            tf.Transfer("B/eur", "A/eur", 7),
            tf.Transfer("B/eur", "B/secret", 5),
        ]
        assert rival.pay("B/to-a", steps).ok
        assert rival.pay("B/secret-payment", [tf.Transfer("B/eur", "B/secret", 1)]).ok
        assert not rival.pay("B/secret-failure", [tf.Transfer("B/secret", "A/eur", 99)]).ok
    return cluster


@pytest.fixture
def bank(ledger, tmp_path):
    return list_as_scoped(ledger, tmp_path / "bank", ["A"])


def test_no_call_tells_of_a_rival(ledger, bank):
    with connect(bank, "A/ops", "A") as client:
        assert client.pay("A/out", [tf.Transfer("A/eur", "B/eur", 2)]).ok

    def all_that_is_told(connection):
        told = []

        def ask(method, **fields):
            try:
                told.append(connection.call(method, **fields).SerializeToString())
            except grpc.RpcError as error:
                told.append(error.details().encode())

        newest = connection.call("GetHeader").version
        absent = [pb.Key(account=f"A/{number}") for number in range(200)]
        ask("GetBatch", keys=[pb.Key(account="A/eur"), *absent], prove=True)
        ask("GetStatePage")
        ask("GetStatus", with_lineage=True)
        for prove in (False, True):
            ask("GetAccount", account="B/eur", prove=prove)
            ask("GetEntries", account="A/eur", prove=prove)
            ask("GetEntries", account="B/eur", prove=prove)
            stream = connection.subscribe(from_version=0, to_version=newest, prove=prove)
            told.extend(part.SerializeToString() for part in stream)
        for version in range(1, newest + 1):
            for index in range(4):
                ask("GetTransaction", version=version, index=index, prove=True)
                ask("GetLeaves", version=version, first_index=index, count=100)
        return b"".join(told)

    to_anyone, to_bank = (all_that_is_told(Connection(each)) for each in (ledger, bank))
    salt = next(
        line["salt"]
        for line in json_lines(ledger.run("export").stdout)
        if line.get("account") == "B/eur"
    )
    assert all(
        each in to_anyone and each not in to_bank for each in (*TELLTALES, bytes.fromhex(salt))
    )
    assert b"B/to-a" in to_bank and b"hello" in to_bank


def test_what_is_outside_the_scope_is_denied(bank):
    connection = Connection(bank)
    hold = {"id": "secret-hold", "from": "B/eur", "to": "E/secret"}
    names = [{"account": "B/eur"}, {"account": "A"}, {"account": "AB/eur"}, {"owner": "B"}]
    names += [{"record": "B/r"}, {"client": "B/c"}, {"payment": "B/to-a"}, {"hold": hold}]
    own = pb.Key(account="A/eur")
    for method, fields in [
        *(("GetBatch", {"keys": [*[own] * 200, name]}) for name in names),
        *(("GetStatement", {"key": name}) for name in names),
        ("GetRecord", {"key": "B/secret-record"}),
        ("GetReceipt", {"client": "B/secret-client", "sequence": 1}),
    ]:
        assert connection.start(method, **fields).code() == grpc.StatusCode.PERMISSION_DENIED

    def sent(operation, client="A/raw"):
        return {"transactions": [operation | {"client": client, "sequence": 1}]}

    def paying(id, step):
        return {"payment": {"id": id, "keep_until": in_an_hour(), "steps": [step]}}

    for request, cause in [
        (sent(transfer("A/eur", "A/usd", 1), "B/secret-client"), "a client of its own"),
        (sent(transfer("A/eur", "B/eur", 1)), "only a payment with an id"),
        (sent(paying("B/to-a", transfer("A/eur", "B/eur", 1))), "outside the caller's scope"),
        (sent(paying("A/1", {"void": hold})), "each step must name something"),
        (sent({"forget": {"id": "B/to-a"}}), "outside the caller's scope"),
    ]:
        refusal = connection.start("Submit", **request).details()
        assert refusal.startswith("denied: transaction 1") and cause in refusal

    def passing(prefix):
        newest = connection.call("GetHeader").version
        parts = connection.subscribe(from_version=1, to_version=newest, account_prefix=prefix)
        return sum(each.transaction.HasField("payment") for p in parts for each in p.transactions)

    assert (passing("B/eur"), passing("E/secret")) == (1, 0)


def test_a_balance_cannot_be_guessed_from_its_hash(ledger):
    exported = {line.get("account"): line for line in json_lines(ledger.run("export").stdout)}
    salts = [bytes.fromhex(exported[name]["salt"]) for name in ("A/eur", "B/eur")]
    assert len(set(salts)) == 2
    proved = Connection(ledger).call("GetAccount", account="B/eur", prove=True)
    assert salts[1] + b"E/EUR" in proved.entry.proof


def test_the_command_proves_reads_and_payments(bank, keys):  # noqa: F811
    assert (bank.balance("A/eur"), bank.balance("A/none")) == (107, None)
    paid = [payment(f"A/{amount}", transfer("A/eur", "B/eur", amount)) for amount in (1, 500, 2)]
    receipts = bank.submit([paid], "--client", "A/pay", "--sign", keys["A"])
    assert outcomes(receipts) == ["ok", "short0", "ok"]
    place = receipts[0]["version"], receipts[0]["index"]
    assert json.loads(bank.run("transaction", "--json", *place).stdout)["abridged"]
    assert "no proof covers" in bank.run("transaction", "--prove", *place, code=DENIED).stderr
    assert bank.get("payment", "A/1", "--prove")["verified"]


def test_python_takes_abridged_transactions_only_if_told_to(bank):
    with connect(bank, "A/ops", "A") as client:
        assert client.pay("A/out", [tf.Transfer("A/eur", "B/eur", 2)]).ok
        assert (client.balance("A/eur").value, client.balance("A/none").value) == (105, None)
        with pytest.raises(tf.DeniedError, match="scoped=True"):
            list(client.entries("A/eur"))
    with connect(bank, "A/ops", "A", scoped=True) as client:
        entries = list(client.entries("A/eur"))
        assert [(each.amount, each.counterparty, each.id) for each in entries[:2]] == [
            (-2, "B/eur", "A/out"),
            (7, "B/eur", "B/to-a"),
        ]
        incoming = client.transaction(entries[1].version, entries[1].index)
        assert incoming.abridged and incoming.client is None
        assert [each.name for each in incoming.events] == ["A/note", "B/eur", "A/eur"]
        blocks = client.blocks(0, entries[0].version)
        assert incoming in [each for block in blocks for each in block.transactions]


def test_go_takes_abridged_transactions_only_if_told_to(bank):
    with closing(Go(bank, [])) as go:
        (receipt,) = go.pay([transfer("A/eur", "B/eur", 2)], "A/go", "A", "A/out-")
        assert receipt["Outcome"] == pb.OUTCOME_OK
        assert (go.balance("A/eur"), go.balance("A/none")) == (105, None)
        assert go.entries("A/eur") == "denied"
        go.take_abridged()
        assert [each["Amount"] for each in go.entries("A/eur")] == [2, 7, 100, 0]
        assert go.stream(3) == [100, 7, 2]


@pytest.mark.parametrize("client", ["python", "go", "command"])
def test_a_refused_payment_cannot_pass_for_an_abridged_one(ledger, bank, cleanup, keys, client):  # noqa: F811
    network = tf.Network.load(bank.directory)
    (node,), own = network.endpoints, ledger.directory / "v0"
    node_keys = tf.Identity.load(own / "tls.crt", own / "tls.key")
    relay = cleanup.enter_context(closing(Relay(node, network.identity, keys=node_keys)))
    direct, forged = Connection(bank), []

    def call_it_paid_once(method, reply):
        if method == "Submit" and not forged:
            reply.receipts[-1].outcome = pb.OUTCOME_OK
            reply.receipts[-1].ClearField("step")
        elif method == "GetLeaves" and not forged:
            leaf, id = reply.leaves.pop(), {"payment": "A/0"}
            short, ok = b"\x02\x04\x00\x00", b"\x01\x00\x00"  # With the empty events.
            reply.leaves.append(b"\x02" + leaf[1:].replace(short, ok, 1) + sha256(b"\x00" + leaf))
            kept = direct.call("GetBatch", keys=[id], version=reply.version, prove=True)
            reply.payment_proofs.append(kept.entries[0].proof)
            forged.append(short in leaf)

    relay.tamper, step = call_it_paid_once, transfer("A/eur", "B/eur", 500)
    if client == "go":
        with closing(Go(bank, [relay.endpoint, relay.endpoint])) as go:
            assert go.pay([step], "A/go", "A", "A/")[0]["Outcome"] == pb.OUTCOME_SHORT
    elif client == "python":
        through = replace(network, endpoints=[relay.endpoint])
        python = tf.Client(through, name="A/ops", signers=[KEY["A"]], **PATIENT)
        with python, pytest.raises(tf.VerificationError, match="does not show the payment"):
            python.pay("A/0", [tf.Transfer("A/eur", "B/eur", 500)])
    else:
        edit(bank.directory / "genesis.toml", node.address, relay.endpoint.address)
        options = "--client", "A/pay", "--sign", keys["A"]
        assert bank.submit([[payment("A/0", step)]], *options, code=UNAVAILABLE) == []
    assert forged == [True]


def test_a_reload_narrows_a_scope_at_once(ledger, bank):
    stream = Connection(bank).subscribe(from_version=1)
    next(stream)
    edit(ledger.directory / "v0/node.toml", "['A']", "['C']")
    ledger.run("reload", "--node", "v0")
    with pytest.raises(grpc.RpcError):
        list(stream)
    bank.run("get", "account", "A/eur", code=DENIED)


def test_a_scope_that_would_hide_nothing_is_refused(ledger, bank):
    config = ledger.directory / "v0/node.toml"
    sound = config.read_text()
    for old, new, cause in [
        ("read = []", 'read = "anyone"', "hides nothing"),
        ("read = []", f'read = ["{bank.directory}/client/tls.crt"]', "has a scope"),
        ("['A']", "['A/']", "first slash"),
        ("['A']", "[]", "one or more"),
    ]:
        config.write_text(sound.replace(old, new))
        assert cause in tallyfold("config", "check", "--config", config, code=INVALID).stderr
    config.write_text(sound)
