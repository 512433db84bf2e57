"""A bank whose certificate has a scope runs its business, and learns nothing of its rivals'."""

import itertools
import json
import shutil
from contextlib import closing
from dataclasses import replace

import grpc
import pytest
import tallyfold as tf
from client_clock import PATIENT
from client_drivers import Go
from covers import sha256
from harness import (
    DENIED,
    INVALID,
    PRUNED,
    UNAVAILABLE,
    Cluster,
    json_lines,
    tallyfold,
    transfer,
    wait_for,
)
from relay import Relay
from tallyfold._coding import Reader, counted, varint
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


def relabelled(leaf, client, sequence):
    """Makes a payment's leaf an abridged one with another number."""
    parts = Reader(leaf[1:])
    content = Reader(parts.string())
    kind, _, _ = content.raw(1), content.string(), content.varint()
    renamed = kind + counted(client.encode()) + varint(sequence) + content.rest()
    return b"\x02" + counted(renamed) + parts.rest() + sha256(b"\x00" + leaf)


@pytest.fixture
def liar(ledger, cleanup):
    """A node that says that any number of A/ops was used by a rival's payment."""
    network = tf.Network.load(ledger.directory)
    (node,), own = network.endpoints, ledger.directory / "v0"
    node_keys = tf.Identity.load(own / "tls.crt", own / "tls.key")
    relay = cleanup.enter_context(closing(Relay(node, network.identity, keys=node_keys)))
    direct, submitted = Connection(ledger), []
    paid = ledger.get("payment", "B/to-a")
    place = {"version": paid["ran_in"], "index": paid["index"]}
    (proof,) = direct.call(
        "GetBatch", keys=[{"payment": "B/to-a"}], version=place["version"], prove=True
    ).entries

    def keep(method, request):
        if method == "Submit":
            submitted.append(request)

    def lie(method, reply):
        if method == "Submit":
            # A block shows the true records of the duplicates.
            again = direct.call("Submit", transactions=submitted[-1].transactions, as_block=True)
            reply.CopyFrom(again)
            reply.receipts[-1].outcome = pb.OUTCOME_CONFLICT
        elif method == "GetReceipt":
            reply.receipt.CopyFrom(pb.Receipt(outcome=pb.OUTCOME_OK, **place))
        elif method == "GetLeaves" and reply.version == place["version"]:
            reply.leaves[0] = relabelled(reply.leaves[0], "A/ops", 1)
            reply.payment_proofs.append(proof.proof)
        elif method == "GetTransaction":
            reply.executed.abridged = sha256(b"\x00" + reply.leaf)
            reply.executed.transaction.client = "A/ops"

    relay.rewrite, relay.tamper = keep, lie
    return relay


def through(ledger, relay, **options):
    network = replace(tf.Network.load(ledger.directory), endpoints=[relay.endpoint])
    return tf.Client(network, name="A/ops", signers=[KEY["A"]], **PATIENT | options)


def list_in_place_of_the_node(ledger, relay, folder):
    """Gives a cluster's directory whose genesis leads to the relay."""
    shutil.copytree(ledger.directory / "client", folder / "client")
    shutil.copy(ledger.directory / "genesis.toml", folder)
    (node,) = tf.Network.load(ledger.directory).endpoints
    edit(folder / "genesis.toml", node.address, relay.endpoint.address)
    return Cluster(folder)


@pytest.mark.parametrize("client", ["python", "go", "command"])
def test_an_abridged_leaf_cannot_make_a_transfer_that_ran_a_conflict(
    ledger,
    liar,
    keys,  # noqa: F811
    tmp_path,
    client,
):
    step = transfer("A/eur", "B/eur", 1)
    if client == "go":
        with closing(Go(ledger, [liar.endpoint])) as go:
            assert go.submit([step], "A/ops", None, "A") == "in doubt"
    elif client == "python":
        with through(ledger, liar) as python, pytest.raises(tf.UnsettledError, match="abridged"):
            python.transfer("A/eur", "B/eur", 1)
    else:
        misled = list_in_place_of_the_node(ledger, liar, tmp_path / "misled")
        options = "--client", "A/ops", "--sign", keys["A"]
        assert misled.submit([[step]], *options, code=UNAVAILABLE) == []
    assert ledger.balance("A/eur") == 106


def test_an_abridged_leaf_cannot_be_a_numbers_receipt(ledger, liar, tmp_path):
    with connect(ledger, "A/ops", "A") as client:
        assert not client.transfer("A/eur", "B/eur", 500).ok
    for scoped in (False, True):
        with through(ledger, liar, scoped=scoped) as python, pytest.raises(tf.DeniedError):
            python.receipt(1)
    misled = list_in_place_of_the_node(ledger, liar, tmp_path / "misled")
    assert "by its id" in misled.run("receipt", "A/ops", 1, code=DENIED).stderr


def test_statements_of_a_salted_account_are_proved_down_to_the_floor(make_cluster, tmp_path):
    cluster = make_cluster(*RULES_2, "--retain", 4, validators=1)
    owners = [tf.SetOwner(label, 1, [KEY[label].public_key]) for label in "ABE"]
    accounts = [tf.OpenAsset(f"{label}/eur", "E/EUR", 10**6) for label in "AB"]
    bank, ids = list_as_scoped(cluster, tmp_path / "bank", ["A"]), itertools.count()
    with connect(cluster, "/setup", "ABER") as client:
        opened = client.pay("/setup", [*owners, tf.Declare("E/EUR", 2), *accounts])
        assert [each.value for each in client.statement("A/eur")] == [10**6]

        def pay_until_pruned():
            assert client.pay(f"B/{next(ids)}", [tf.Transfer("B/eur", "A/eur", 1)]).ok
            asked = cluster.run("get", "account", "A/eur", "--version", opened.version, code=None)
            return asked.returncode == PRUNED

        wait_for(pay_until_pruned, "the opening to be pruned")
    listed = bank.run("statement", "--json", "account", "A/eur", code=None)
    assert listed.returncode in (DENIED, PRUNED)
    assert json_lines(listed.stdout)[0]["balance"] == 10**6 + next(ids)
