"""Settlement rules 2, through the command and both clients."""

import itertools
import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import replace

import pytest
import tallyfold as tf
from client_clock import PATIENT, client_clock, lose_submissions  # noqa: F401
from client_drivers import Go
from covers import public_key
from harness import DENIED, INVALID, ROOT, json_lines, tallyfold, transfer
from relay import Relay, honest
from test_opening_file import Ledger
from test_python_doubts import settled
from test_python_settlement import KEY
from test_settlement import RULES, keys, outcomes, replay  # noqa: F401

RULES_2 = ("--rules", 2, *RULES[2:])
HOLD = ("h", "A/eur", "B/eur")


def in_an_hour():
    return time.time_ns() // 10**6 + 3_600_000


def payment(id, *steps, keep_until=None):
    return {"payment": {"id": id, "keep_until": keep_until or in_an_hour(), "steps": list(steps)}}


def names(receipts):
    return [each.outcome.name.lower() for each in receipts]


def connect(cluster, name, labels, **options):
    signers = [KEY[label] for label in labels]
    return tf.Client(cluster.directory, name=name, signers=signers, **PATIENT | options)


@pytest.fixture
def ledger(make_cluster):
    """Two banks with accounts in declared euros, of which A has 100."""
    cluster = make_cluster(*RULES_2, validators=1)
    owners = [tf.SetOwner(label, 1, [KEY[label].public_key]) for label in "ABE"]
    accounts = [tf.OpenAsset(f"{bank}/eur", "E/EUR") for bank in "AB"]
    steps = [*owners, tf.Declare("E/EUR", 2), *accounts, tf.Mint("E/EUR", "A/eur", 100)]
    with connect(cluster, "/setup", "ABER") as client:
        assert client.pay("/setup", steps).ok
    return cluster


@pytest.fixture
def everyone(ledger, cleanup):
    return cleanup.enter_context(connect(ledger, "E/ops", "ABE"))


@pytest.fixture
def go(ledger, cleanup):
    return cleanup.enter_context(closing(Go(ledger, [])))


def test_the_example_replays_to_its_vectors_and_needs_rules_2(tmp_path):
    blocks = [line["txns"] for line in json_lines((ROOT / "examples/payments.jsonl").read_text())]
    printed = json_lines(replay(tmp_path / "new", blocks, "--rules", 2).stdout)
    vectors = json_lines((ROOT / "conformance/payment_vectors.jsonl").read_text())
    headers = [line["header"] for line in vectors if "header" in line][1:]
    for line, header in zip(printed, headers, strict=True):
        assert line["state_root"] + line["accumulator_root"] in header
    refusal = replay(tmp_path / "old", blocks, "--rules", 1, code=INVALID).stderr
    assert "transaction 2: it needs settlement rules 2" in refusal


def test_malformed_operations_are_refused_by_name(tmp_path):
    step = transfer("a", "b", 1)
    for operation, cause in [
        (payment("p"), "1 to 256 steps"),
        (payment("", step), '"id" is empty'),
        (payment("p", payment("q", step)), "step 0: a step cannot be a payment"),
        ({"payment": {"id": "p", "steps": [step]}}, '"keep_until" is missing'),
        ({"terms": {"account": "a", "credit": 1, "block": "all"}}, "none, debits, credits or both"),
        ({"terms": {"account": "a", "block": "none"}}, '"credit" is missing'),
        ({"declare": {"asset": "x", "scale": 19}}, '"scale" must be from 0 to 18'),
        ({"mint": {"asset": "x", "to": "a", "amount": -1}}, '"amount" must be a whole number'),
    ]:
        assert cause in replay(tmp_path / "data", [[operation]], "--rules", 2, code=INVALID).stderr


def test_one_proof_shows_a_payment_paid_refused_or_never_seen(ledger, keys, tmp_path):  # noqa: F811
    paid, short = (payment(f"A/{n}", transfer("A/eur", "B/eur", n)) for n in (30, 200))
    other = payment("A/30", transfer("A/eur", "B/eur", 31))
    as_rival = ledger.submit([[paid]], "--client", "B/pay", "--sign", keys["B"])
    assert outcomes(as_rival) == ["unauthorized"]
    assert not ledger.get("payment", "A/30", "--prove")["found"]

    first = ledger.submit([[paid, short]], "--client", "A/one", "--sign", keys["A"])
    assert outcomes(first) == ["ok", "short0"]
    again = ledger.submit([[paid, short, other]], "--client", "A/two", "--sign", keys["A"])
    assert outcomes(again) == ["repeated", "repeated0", "id_conflict"]
    assert [each.get("first") for each in again] == ["ok", "short", None]
    assert json.loads(ledger.run("receipt", "--json", "A/two", 2).stdout)["first"] == "short"
    shown = ledger.run("transaction", "--json", "--prove", again[1]["version"], again[1]["index"])
    assert json.loads(shown.stdout)["transaction"]["payment"] == short["payment"]

    for id, receipt in zip(("A/30", "A/200"), first, strict=True):
        kept = ledger.get("payment", id, "--save", tmp_path / f"{id[2:]}.proof")
        assert kept["verified"] and outcomes([kept]) == outcomes([receipt])
        assert (kept["ran_in"], kept["index"]) == (receipt["version"], receipt["index"])
    assert "refused as short at step 0" in ledger.run("get", "payment", "A/200").stdout
    assert ledger.get("supply", "E/EUR", "--prove").items() >= {"amount": 100, "scale": 2}.items()
    assert ledger.balance("B/eur") == 30


def test_a_repeat_keeps_its_id_until_its_own_time(everyone):
    soon = everyone.time().value + 10**5
    step = [tf.Transfer("A/eur", "B/eur", 1)]
    assert everyone.pay("A/1", step, keep_until=soon + 10**7).ok
    for later in (0, 10**8, 10**7):
        assert everyone.pay("A/1", step, keep_until=soon + 10**7 + later).replayed
    assert everyone.payment("A/1").value.keep_until == soon + 10**7 + 10**8
    assert names(everyone.submit([tf.Forget("A/1"), tf.Forget("A/2")])) == [
        "unauthorized",
        "missing",
    ]
    for keep_until, outcome in (1, "EXPIRED"), (1000 * soon, "INVALID"):
        with pytest.raises(tf.PaymentError) as refusal:
            everyone.pay("A/2", step, keep_until=keep_until)
        assert refusal.value.outcome.name == outcome
    assert everyone.payment("A/2").value is None


def test_the_registrar_leaves_nothing_to_strangers(ledger, everyone):
    with connect(ledger, "/r", "R") as registrar, connect(ledger, None, "") as stranger:
        assert names(registrar.submit([tf.Open("pot", 9), tf.Open("/pot")])) == ["ok", "ok"]
        taken = [tf.Open("DELTA/eur"), tf.Write({"DELTA/k": b""}), tf.Declare("DELTA/X", 0)]
        taken.append(tf.Payment("DELTA/1", in_an_hour(), [tf.Write()]))
        assert {*names(registrar.submit(taken))} == {"unauthorized"}
        spent = [
            tf.Transfer("pot", "/pot", 1),
            tf.Open("mine"),
            tf.Terms("pot", 9, tf.Blocked.NONE),
        ]
        assert {*names(stranger.submit(spent))} == {"unauthorized"}
    with connect(ledger, "A/c", "A") as bank:
        own = [
            tf.OpenAsset("A/more", "E/EUR"),
            tf.Mint("E/EUR", "A/eur", 1),
            tf.Burn("E/EUR", "A/eur", 1),
        ]
        own.append(tf.Terms("A/eur", 9, tf.Blocked.NONE, "E/EUR"))
        assert {*names(bank.submit(own))} == {"unauthorized"}
        assert bank.submit(own[-1:], cosigners=[KEY["E"]])[0].ok
    squatter = {"write": {}, "client": "DELTA/pay", "sequence": 1}
    assert outcomes(ledger.submit([[squatter]], code=DENIED)) == ["unsigned"]


def test_entries_name_their_kind_and_id_and_follow_drawn_credit(ledger, everyone, go):
    until = in_an_hour()
    sent = [
        tf.Terms("A/eur", 50, tf.Blocked.NONE),
        tf.Payment("A/1", until, [tf.Transfer("A/eur", "B/eur", 120), tf.Hold(*HOLD, 30, until)]),
        tf.Transfer("A/eur", "B/eur", 1),
        tf.Close("B/eur"),
        tf.Post(*HOLD, 30),
        tf.Group([tf.Mint("E/EUR", "A/eur", 55), tf.Burn("E/EUR", "A/eur", 5)], reference="r"),
        tf.Close("A/eur"),
    ]
    assert names(everyone.submit(sent[:4])) == ["ok", "ok", "short", "not_empty"]
    drawn = tf.Account(0, "E/EUR", credit=50, drawn=50, held=30, holds=1, declared=True)
    assert everyone.account("A/eur").value == drawn
    assert go.read("A/eur")[0].items() >= {"Drawn": 50, "Held": 30, "Asset": "E/EUR"}.items()
    assert ledger.get("account", "A/eur", "--prove").items() >= {"drawn": 50, "held": 30}.items()
    assert {*names(everyone.submit(sent[4:]))} == {"ok"}
    assert everyone.supply("E/EUR").value == tf.Supply(150, 2)
    assert go.read("E/EUR")[2].items() >= {"Amount": 150, "Scale": 2}.items()

    expected = [
        ("close", "", 0, 0),
        ("burn", "", -5, 0),
        ("mint", "", 55, 5),
        ("post", "h", 0, -50),
        ("hold", "h", -30, -50),
        ("transfer", "A/1", -120, -20),
        ("terms", "", 0, 100),
        ("mint", "/setup", 100, 100),
        ("open_asset", "/setup", 0, 0),
    ]
    with connect(ledger, None, "", verify=False) as trusting:
        for client in (everyone, trusting):
            entries = list(client.entries("A/eur"))
            assert [(e.kind, e.id, e.amount, e.balance - e.drawn) for e in entries] == expected
            assert client.account("A/eur").value.closed
            assert client.payment("A/1").value == everyone.payment("A/1").value
    lines = json_lines(ledger.run("statement", "account", "A/eur", "--entries", "--json").stdout)
    assert [
        (e["kind"], e.get("id", ""), e["amount"], e["balance"] - e.get("drawn", 0)) for e in lines
    ] == expected
    for since in (0, entries[0].version):
        assert [
            tf.Entry(
                e["Version"],
                e["Index"],
                -e["Amount"] if e["Debit"] else e["Amount"],
                e["Counterparty"] or None,
                e["Balance"],
                e["Time"],
                e["Reference"],
                drawn=e["Drawn"],
            )
            for e in go.entries("A/eur", since)
        ] == [each for each in entries if each.version >= since]
    assert [(e["Kind"], e["ID"]) for e in go.entries("A/eur")] == [each[:2] for each in expected]
    assert go.stream(1, "A/") == [100]


def test_go_takes_no_false_page_of_entries(ledger, everyone, cleanup):
    for _ in range(3):
        everyone.submit([tf.Transfer("A/eur", "B/eur", 1), tf.Transfer("B/eur", "A/eur", 1)] * 80)
    everyone.transfer("A/eur", "B/eur", 7)
    network = tf.Network.load(ledger.directory)
    relay = cleanup.enter_context(closing(Relay(network.endpoints[0], network.identity)))
    go = cleanup.enter_context(closing(Go(ledger, [relay.endpoint])))
    assert len(go.entries("B/eur")) == 482

    def edits_a_leaf(page):
        page.versions[0].leaves[0] = page.versions[0].leaves[0].replace(b"A/eur", b"A/usd")

    def moves_a_leaf(page):
        page.versions[0].indexes[0] -= 1

    def drops_a_version(page):
        del page.versions[0]

    def drops_all(page):
        del page.versions[:]
        page.first_version = 0

    for lie in (edits_a_leaf, moves_a_leaf, drops_a_version, drops_all):
        relay.tamper = lambda method, reply, lie=lie: method == "GetEntries" and lie(reply)
        assert go.entries("B/eur") == "false", lie.__name__


def test_concurrent_callers_of_both_clients_pay_each_id_once_through_a_kill(make_cluster, cleanup):
    cluster = make_cluster(*RULES_2)
    with connect(cluster, "/setup", "AR") as registrar:
        owner = tf.SetOwner("A", 1, [KEY["A"].public_key])
        assert registrar.pay("/1", [owner, tf.Open("A/a", 150), tf.Open("A/b")]).ok
    go = cleanup.enter_context(closing(Go(cluster, [])))
    python = cleanup.enter_context(connect(cluster, "A/pay", "A"))
    with ThreadPoolExecutor(101) as pool:
        by_go = pool.submit(go.pay, [transfer("A/a", "A/b", 1)] * 200, "A/pay", "A", "A/id")
        by_python = pool.map(
            lambda n: python.pay(f"A/id{n}", [tf.Transfer("A/a", "A/b", 1)]), range(200)
        )
        cluster.kill("v0", cluster.ordering_stub())
        cluster.up()
        receipts = list(by_python)
    told = [(each["Version"], each["Index"], each["Outcome"] == 1) for each in by_go.result()]
    assert told == [(each.version, each.index, each.ok) for each in receipts]
    assert names(receipts).count("ok") == 150 == cluster.balance("A/b")
    assert len({each.version for each in receipts}) < 100
    # A refused one stays refused.
    assert python.pay("A/back", [tf.Transfer("A/b", "A/a", 150)]).ok
    refused = names(receipts).index("short")
    assert python.pay(f"A/id{refused}", [tf.Transfer("A/a", "A/b", 1)]) == receipts[refused]


def test_one_bad_payment_fails_alone(ledger, everyone, go):
    assets = ["x" * 65 if n == 17 else "x" for n in range(40)]
    steps = [
        {"open_asset": {"account": f"A/go{n}", "asset": each}} for n, each in enumerate(assets)
    ]
    endings = go.pay(steps, "A/pay", "A", "A/go")
    assert endings.pop(17) == "invalid" and {each["Outcome"] for each in endings} == {1}
    assert "ID_CONFLICT" in go.pay(steps[1:2], "A/pay", "A", "A/go")[0]
    assert go.pay(steps[:1], "A/pay", "B", "A/other") == ["unsigned"]
    with ThreadPoolExecutor(len(assets)) as pool:
        calls = [
            pool.submit(everyone.pay, f"A/py{n}", [tf.OpenAsset(f"A/py{n}", each)])
            for n, each in enumerate(assets)
        ]
    assert isinstance(calls.pop(17).exception(), tf.InvalidError)
    assert all(each.result().ok for each in calls)
    with connect(ledger, "A/pay", "B") as impostor, pytest.raises(tf.DeniedError):
        impostor.pay("A/other", [tf.Write()])


def test_an_id_outlasts_a_retry_that_begins_on_the_last_day(everyone, go):
    last_day = in_an_hour() + (90 * 24 - 1) * 3_600_000
    assert everyone.pay("A/py0", [tf.Transfer("A/eur", "B/eur", 1)]).ok
    assert go.pay([transfer("A/eur", "B/eur", 1)], "A/pay", "A", "A/go")[0]["Outcome"] == 1
    for id in ("A/py0", "A/go0"):
        assert everyone.payment(id).value.keep_until >= last_day + 24 * 3_600_000


@pytest.mark.usefixtures("client_clock")
def test_settle_pays_the_steps_as_they_were_at_the_call(ledger, cleanup):
    network = tf.Network.load(ledger.directory)
    relay = cleanup.enter_context(closing(Relay(network.endpoints[0], network.identity)))
    network = replace(network, endpoints=[relay.endpoint])
    client = cleanup.enter_context(tf.Client(network, name="A/pay", signers=[KEY["A"]], **PATIENT))
    steps = [tf.Transfer("A/eur", "B/eur", 1)]
    relay.rewrite = lose_submissions
    with pytest.raises(tf.UnsettledError) as doubt:
        client.pay("A/1", steps)
    steps[0] = tf.Transfer("A/eur", "B/eur", 99)
    relay.rewrite = honest
    assert names(settled(doubt.value.settle)) == ["ok"]
    assert ledger.balance("B/eur") == 1


def test_pay_goes_on_wherever_it_is_interrupted(everyone):
    everyone.submit([tf.Mint("E/EUR", "A/eur", 10**6)])
    steps = [tf.Transfer("A/eur", "B/eur", 1)]
    for place in itertools.count():
        # Once for each lane, since an interrupt must not leave one taken.
        for _ in range(2):
            places = itertools.count()

            def interrupt(frame, event, _, place=place, places=places):
                if event in ("call", "c_return") and frame.f_code.co_filename.endswith("_payer.py"):
                    if next(places) == place:
                        raise KeyboardInterrupt

            with suppress(KeyboardInterrupt):
                try:
                    sys.setprofile(interrupt)
                    everyone.pay(f"A/{place}", steps)
                finally:
                    sys.setprofile(None)
        assert everyone.pay(f"A/{place}", steps).ok
        assert everyone.balance("B/eur").value == place + 1
        if next(places) <= place:
            break
    assert place > 10


def test_a_switch_leaves_old_holds_and_old_money_sound(make_cluster, tmp_path, cleanup):
    cluster = make_cluster("--rules", 1, validators=1)
    client = cleanup.enter_context(connect(cluster, "c", ""))
    opened = [tf.OpenAsset("A/eur", "EUR", 9), tf.OpenAsset("B/eur", "EUR")]
    assert {*names(client.submit([*opened, tf.Hold(*HOLD, 9, 2**62)]))} == {"ok"}
    with pytest.raises(tf.InvalidError, match="rules 2"):
        client.pay("A/1", [tf.Write()])
    proposal = tmp_path / "proposal.toml"
    cluster.run("members", "propose", "--rules", 2, proposal)
    tallyfold("members", "sign", "--yes", proposal, "--config", cluster.directory / "v0/node.toml")
    cluster.run("members", "submit", proposal)

    sent = {
        tf.Declare("EUR", 2): "ok",
        tf.OpenAsset("A/new", "EUR"): "ok",
        tf.Close("A/eur"): "ok",
        tf.Close("B/eur"): "ok",
        tf.OpenAsset("B/eur", "USD"): "exists",
        tf.Post(*HOLD, 9): "missing",
        tf.Void(*HOLD): "ok",
        tf.Transfer("A/eur", "A/new", 9): "wrong_asset",
        tf.Mint("EUR", "A/eur", 1): "wrong_asset",
        tf.Group((tf.Burn("EUR", "A/eur", 4), tf.Mint("EUR", "A/new", 4))): "ok",
    }
    assert names(client.submit(sent)) == [*sent.values()]
    assert client.account("A/eur").value == tf.Account(5, "EUR")
    assert client.supply("EUR").value.amount == 4


def test_an_export_opens_a_ledger_only_if_its_books_balance(ledger, everyone, make_cluster):
    steps = [tf.Terms("A/eur", 50, tf.Blocked.CREDITS), tf.Hold(*HOLD, 130, in_an_hour())]
    assert everyone.pay("A/1", steps).ok
    refused = everyone.pay("A/2", [tf.Close("A/eur")])
    exported = ledger.run("export").stdout
    new = Ledger(make_cluster)
    registrar = f'[registrar]\nthreshold = 1\nkeys = ["{public_key("R")}"]\n'
    new.plain = f"rules = 2\n{new.plain}\n{registrar}"
    for before, after, cause in [
        ('"amount":100', '"amount":101', "the supply of"),
        ('"drawn":30', '"drawn":29', "the supply of"),
        ('"amount":130', '"amount":131', "are not those of the holds"),
        (',"counted":true', "", "is not counted"),
        ('"outcome":"not_empty"', '"outcome":"repeated"', "no payment ends as"),
    ]:
        new.open_with(exported.replace(before, after).encode())
        assert cause in new.refusal(INVALID)
    new.open_with(exported.encode())
    new.start()
    assert new.cluster.run("export").stdout == exported
    with connect(new.cluster, "A/pay", "A") as bank:
        assert bank.pay("A/2", [tf.Close("A/eur")]) == refused
