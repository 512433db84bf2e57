"""The gateway of docs/guide/banks.md, against real clusters."""

import csv
import io
import itertools
import json
import os
import random
import re
import shutil
import signal
import sqlite3
import ssl
import subprocess
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest
import tallyfold as tf
from gateways import GATEWAY, Gateway
from harness import BINARY, DENIED, INVALID, PATIENCE_SECONDS, ROOT, json_lines, transfer, wait_for
from relay import Relay, honest
from test_opening_file import Ledger
from test_payment_ids import RULES_2, connect, in_an_hour
from test_python_doubts import prepare_to_go_back
from test_python_settlement import KEY
from test_scopes import list_as_scoped

PAYMENTS = int(os.environ.get("GATEWAY_PAYMENTS", 1200))
MOST = 2**64 - 1


def hold(id, source, target, amount, expires):
    return {"hold": {"id": id, "from": source, "to": target, "amount": amount, "expires": expires}}


def open_euros(account, balance=0):
    return {"open_asset": {"account": account, "asset": "E/EUR", "balance": balance}}


def with_banks(cluster):
    """A and B have accounts in declared euros, of which A has 100."""
    owners = [tf.SetOwner(label, 1, [KEY[label].public_key]) for label in "ABE"]
    accounts = [tf.OpenAsset("A/eur", "E/EUR", 100), tf.OpenAsset("B/eur", "E/EUR")]
    with connect(cluster, "/setup", "ABER") as client:
        assert client.pay("/setup", [*owners, tf.Declare("E/EUR", 2), *accounts]).ok
    return cluster


@pytest.fixture
def ledger(make_cluster):
    return with_banks(make_cluster(*RULES_2, validators=1))


@pytest.fixture
def start(tmp_path, base_port, cleanup):
    numbers = itertools.count(1)

    def start(cluster_directory, signers, *options):
        number = next(numbers)
        place = (tmp_path / f"gateway{number}", base_port + number)
        return cleanup.enter_context(closing(Gateway(cluster_directory, *place, signers, *options)))

    return start


class Postgres:
    def __init__(self, port):
        self.programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
        self.directory = Path(tempfile.mkdtemp())
        self.user = "postgres" if os.geteuid() == 0 else None  # It refuses to run as root.
        if self.user:
            shutil.chown(self.directory, self.user)
        self.url = f"postgres://bank@127.0.0.1:{port}/postgres?sslmode=disable"
        self.run("initdb", "--no-sync", "--auth=trust", "--username=bank", "--encoding=UTF8")
        settings = f"port={port}\nlisten_addresses='127.0.0.1'\nunix_socket_directories=''\n"
        (self.directory / "postgresql.auto.conf").write_text(settings + "fsync=off\n")
        self.control("start")

    def run(self, program, *arguments):
        command = [self.programs / program, "--pgdata", self.directory, *arguments]
        subprocess.run(command, user=self.user, cwd="/", check=True)

    def control(self, action):
        limit = f"--timeout={PATIENCE_SECONDS}"
        self.run("pg_ctl", action, limit, "--mode=immediate", "--log", self.directory / "log")

    def close(self):
        self.control("stop")
        shutil.rmtree(self.directory)


@pytest.fixture
def postgres(base_port, cleanup):
    return cleanup.enter_context(closing(Postgres(base_port)))


@pytest.fixture(params=["sqlite", "postgres"])
def database(request):
    """The options for each kind."""
    if request.param == "sqlite":
        return ()
    return ("--postgres", request.getfixturevalue("postgres").url)


def assert_statement_is_the_ledgers(gateway, cluster, account):
    lines = json_lines(cluster.run("statement", "account", account, "--entries", "--json").stdout)
    fields = ("version", "index", "time", "kind", "id", "reference", "counterparty", "amount")
    expected = [
        [*(str(e.get(key) or "") for key in fields), int(e["balance"]) - int(e.get("drawn", 0))]
        for e in reversed(lines)
    ]
    assert expected == [
        [*(str(e[key] if e[key] not in (0, "0") else "") for key in fields), int(e["balance"])]
        for e in gateway.items("statement", account=account, limit=3)
    ]


def test_the_guide_runs_as_it_is_written(tmp_path, base_port, adopt, cleanup):
    guide = (ROOT / "docs/guide/banks.md").read_text()
    script = "".join(re.findall(r"```sh\n(.*?)```", guide, re.DOTALL))
    script = script.replace(":8081", f":{base_port + 98}").replace(":8082", f":{base_port + 99}")
    script = script.replace(" up ", f" up --base-port {base_port} --timeout {PATIENCE_SECONDS}s ")
    programs = tmp_path / "bin"
    programs.mkdir()
    (programs / "tallyfold").symlink_to(BINARY)
    (programs / GATEWAY.name).symlink_to(GATEWAY)
    adopt(tmp_path / "ledger")
    with open(tmp_path / "output", "w") as output:
        code = subprocess.call(
            ["bash", "-euo", "pipefail", "-c", f"trap 'kill $(jobs -p) || :; wait' EXIT\n{script}"],
            cwd=tmp_path,
            env=os.environ | {"PATH": f"{programs}:{os.environ['PATH']}", "no_proxy": "*"},
            stdout=output,
        )
    lines = (tmp_path / "output").read_text().splitlines()
    assert code == 0, lines
    answers = [json.loads(line) for line in lines if line.startswith(('{"id"', '{"version"'))]
    paid, again, short, held, holds, posted, accounts, found, totals = answers[-9:]
    assert {each["status"] for each in (paid, held, posted)} == {"paid"}
    assert again == paid | {"repeated": True}
    assert (short["status"], short["outcome"]) == ("refused", "short")
    assert [each["amount"] for each in holds["items"]] == ["900"]
    assert [each["balance"] for each in accounts["items"]] == ["2500", "99200"]
    assert [each["amount"] for each in found["items"][0]["entries"]] == ["2500"]
    assert [each["balance"] for each in totals["items"]] == ["97500", "800"]
    statement = [row[-2:] for row in csv.reader(lines) if row[3:4] == ["south/usd"]]
    assert statement == [["100000", "100000"], ["-900", "99100"], ["100", "99200"]]


def test_four_gateways_pay_each_payment_once_through_kills(make_cluster, postgres, start):
    cluster = with_banks(make_cluster(*RULES_2))
    shared = ("--postgres", postgres.url)
    gateways = [start(cluster.directory, "AE", *options) for options in ((), (), shared, shared)]
    rival = start(cluster.directory, "B")
    balances = {f"A/{n}": 60 for n in range(20)} | {"A/eur": 100, "B/eur": 0}
    opening = [open_euros(f"A/{n}", 60) for n in range(20)]
    assert gateways[0].pay("A/open", *opening)["status"] == "paid"
    draw = random.Random(1)
    payments = [(*draw.sample([*balances][:-2], 2), draw.randint(1, 60)) for _ in range(PAYMENTS)]
    payments[:: PAYMENTS // 100] = [("A/eur", "B/eur", 2)] * len(payments[:: PAYMENTS // 100])
    answered = threading.Semaphore(0)

    def pay(gateway, number):
        receipt = gateway.pay(f"A/e2e-{number}", transfer(*payments[number]))
        answered.release()
        return receipt | {"repeated": None}

    def restart(gateway):
        gateway.kill()
        gateway.start()

    def restart_members(*names):
        cluster.kill(*names)
        cluster.up()

    faults = [
        *(lambda gateway=gateway: restart(gateway) for gateway in (*gateways, rival)),
        lambda: restart_members(f"v{draw.randrange(4)}"),
        lambda: restart_members(cluster.ordering_stub()),
        lambda: restart_members("v0", "v1", "v2", "v3"),
        lambda: postgres.control("restart"),
    ] * max(1, PAYMENTS // 20_000)
    draw.shuffle(faults)
    # Each fault comes in the midst of its own share of the payments.
    told = [[] for _ in gateways]
    with ThreadPoolExecutor(min(PAYMENTS // 20, 400)) as pool:
        for turn, fault in enumerate(faults):
            share = range(turn, PAYMENTS, len(faults))
            calls = [[pool.submit(pay, each, number) for each in gateways] for number in share]
            for count in range(4 * len(share)):
                assert answered.acquire(timeout=PATIENCE_SECONDS), [c[0].result() for c in calls]
                if count == len(share):
                    fault()
            for copies in calls:
                for receipts, call in zip(told, copies, strict=True):
                    receipts.append(call.result())
    assert told[0] == told[1] == told[2] == told[3] and len(told[0]) == PAYMENTS

    entries = dict.fromkeys(balances, 1)
    for receipt in sorted(told[0], key=lambda each: (each["version"], each["index"])):
        source, target, amount = payments[int(receipt["id"].removeprefix("A/e2e-"))]
        assert receipt["outcome"] == ("ok" if balances[source] >= amount else "short")
        if receipt["status"] == "paid":
            balances[source] -= amount
            balances[target] += amount
            entries[source] += 1
            entries[target] += 1
    refused = [each for each in told[0] if each["status"] == "refused"]
    assert PAYMENTS / 10 < len(refused) < PAYMENTS * 0.9

    mints = [{"mint": {"asset": "E/EUR", "to": name, "amount": 1000}} for name in balances]
    assert gateways[1].pay("A/mint", *mints)["status"] == "paid"
    for gateway, receipt in zip(itertools.cycle(gateways), refused[:40]):
        assert pay(gateway, int(receipt["id"].removeprefix("A/e2e-"))) == receipt
        (run,) = gateway.items("references", reference=receipt["id"])
        assert (run["version"], run["outcome"], run["entries"]) == (receipt["version"], "short", [])
    assert {name: cluster.balance(name) - 1000 for name in balances} == balances
    for gateway, bank in [*zip(gateways, "AAAA", strict=True), (rival, "B")]:
        gateway.assert_mirrors(cluster, bank)
        for name in filter(lambda name: name[0] == bank, balances):
            assert len(gateway.items("statement", account=name)) == entries[name] + 1


def test_the_books_follow_every_operation_and_any_text(ledger, database, start, tmp_path):
    bank = start(ledger.directory, "AE", *database)
    rival = start(list_as_scoped(ledger, tmp_path / "scoped", ["B"]).directory, "B", "--scoped")
    draw = random.Random(1)
    long = "".join(draw.choices("abcdefghijklmnopqrstuvwxyz0123456789", k=4094))
    texts = ["'); DROP TABLE entries; --", "=1+1", "007", 'a,"b"\n?$1%s', "\0\1\1", "zoë😀", long]
    until = in_an_hour()
    steps = [
        {"terms": {"account": "A/eur", "credit": 50, "block": "none", "asset": "E/EUR"}},
        transfer("A/eur", "B/eur", 120),
        *(hold(text, "A/eur", "B/eur", 2, until) for text in texts),
        *(open_euros(f"A/{text}") for text in texts),
        {"void": {"id": "007", "from": "A/eur", "to": "B/eur"}},
    ]
    assert bank.pay("A/1", *steps).items() >= {"outcome": "unauthorized", "step": 16}.items()
    assert bank.pay("A/2", *steps[:-1])["status"] == "paid"
    post = {"post": {"id": "=1+1", "from": "A/eur", "to": "B/eur", "amount": 1}}
    assert rival.pay("B/1", steps[-1], post)["status"] == "paid"
    for text in texts:
        assert rival.pay(f"B/{text}", transfer("B/eur", f"A/{text}", 3))["status"] == "paid"
    assert rival.pay("B/short", transfer("B/eur", "A/eur", 10**6))["status"] == "refused"
    richest = [
        {"open_asset": {"account": f"A/m{n}", "asset": "E/M", "balance": MOST}} for n in "12"
    ]
    ending = [
        {"mint": {"asset": "E/EUR", "to": "A/007", "amount": "4"}},
        {"burn": {"asset": "E/EUR", "from": "A/007", "amount": 7}},
        {"close": {"account": "A/007"}},
        {"terms": {"account": "A/=1+1", "credit": 0, "block": "both", "asset": "E/EUR"}},
    ]
    assert bank.pay("A/3", *richest, *ending)["status"] == "paid"
    with connect(ledger, "B/other", "B") as client:
        group = tf.Group([tf.Transfer("B/eur", "A/eur", 1)], reference="-7")
        assert all(
            each.ok for each in client.submit([group, tf.Transfer("B/eur", "A/eur", 1), group])
        )

    bank.assert_mirrors(ledger, "A")
    rival.assert_mirrors(ledger, "B")
    for account in ("A/eur", "A/007", "A/m1"):
        assert_statement_is_the_ledgers(bank, ledger, account)
    assert_statement_is_the_ledgers(rival, ledger, "B/eur")
    for text in texts:
        (run,) = bank.items("references", reference=f"B/{text}")
        assert [(e["account"], e["amount"]) for e in run["entries"]] == [(f"A/{text}", "3")]
        assert len(bank.items("accounts", account=f"A/{text}")) == 1
    assert len(bank.items("references", reference="-7", limit=1)) == 2
    assert len(bank.items("holds", account="B/eur")) == 5
    # Nothing of the rival's own business is shown.
    assert (
        bank.items("references", reference="B/short") == bank.items("holds", account="A/m1") == []
    )
    assert bank.items("accounts", account="B/eur") == []
    assert bank.call("statement", account="B/eur")[0] == 404
    assert bank.call("payments", id="B/1")[1]["field"] == "id"

    rows = list(csv.DictReader(io.StringIO(bank.get("statement", account="A/eur", format="csv"))))
    entries = bank.items("statement", account="A/eur")
    for row, entry in zip(rows, entries, strict=True):
        for key in ("id", "reference", "counterparty"):
            assert row[key].removeprefix("'") == entry[key] and row[key][:1] not in [*"=-0"]
        assert (row["amount"], row["balance"]) == (entry["amount"], entry["balance"])


def test_a_bank_may_have_several_prefixes(ledger, start):
    bank = start(ledger.directory, "AE", "--prefix", "E")
    # Terms with no asset must be sent under the issuer's prefix.
    terms = {"terms": {"account": "A/eur", "credit": 1, "block": "none"}}
    assert bank.pay("E/1", open_euros("E/own"), terms)["status"] == "paid"
    assert bank.pay("A/1", transfer("A/eur", "E/own", 101))["status"] == "paid"
    bank.assert_mirrors(ledger, "A", "E")
    impostor = start(ledger.directory, "A", "--prefix", "B")
    theft = {"id": "B/1", "steps": [transfer("B/eur", "A/eur", 1)]}
    assert impostor.call("payments", theft)[1]["error"] == "unsigned"


def test_adjoining_periods_list_each_entry_once_and_become_final(ledger, database, start):
    bank = start(ledger.directory, "A", *database)
    for number in range(5):  # More entries than a page of CSV has.
        bank.pay(f"A/{number}", transfer("A/eur", "B/eur", 1))
    rival = start(ledger.directory, "ABE")
    there_and_back = [transfer("A/eur", "B/eur", 1), transfer("B/eur", "A/eur", 1)] * 128
    for number in range(5):
        assert rival.pay(f"A/many{number}", *there_and_back)["status"] == "paid"
    entries = bank.items("statement", account="A/eur")
    assert len(entries) == 1286
    assert bank.get("statement", account="A/eur", format="csv").count("\n") == 1287
    cut = entries[3]["time"]
    early = bank.get("statement", account="A/eur", to=cut)
    late = bank.get("statement", account="A/eur", limit=10_000, **{"from": cut + 1})
    assert early["items"] + late["items"] == entries
    assert (early["opening"], late["closing"], late["final"]) == ("0", "95", False)
    assert early["closing"] == late["opening"] == early["items"][-1]["balance"]
    # The ledger is idle, so its time passes this only because the gateway asks.
    now = max(time.time_ns() // 10**6, entries[-1]["time"])
    wait_for(lambda: time.time_ns() // 10**6 > now + 1, "the period to end")
    assert bank.get("statement", account="A/eur", to=now)["final"]


@pytest.mark.parametrize("scope", [(), ("--scoped",)])
def test_it_voids_only_its_own_expired_holds_on_an_idle_ledger(ledger, start, tmp_path, scope):
    seen = list_as_scoped(ledger, tmp_path / "scoped", ["A"]) if scope else ledger
    bank = start(seen.directory, "A", *scope)
    bank.kill()
    with connect(ledger, "A/setup", "ABE") as client:
        assert client.pay("A/0", [tf.OpenAsset("A/own", "E/EUR"), tf.Mint("E/EUR", "B/eur", 9)]).ok

        def place(number=itertools.count(1)):  # noqa: B008
            soon = time.time_ns() // 10**6 + 1500
            holds = [
                tf.Hold("due", "A/eur", "B/eur", 1, soon),
                tf.Hold("due", "A/eur", "A/own", 2, soon),
                tf.Hold("later", "A/eur", "A/own", 4, in_an_hour()),
                tf.Hold("theirs", "B/eur", "A/eur", 8, soon),
            ]
            return client.pay(f"A/{next(number)}", holds).ok

        wait_for(place, "holds that are placed before they expire")
    bank.start()
    wait_for(lambda: len(bank.items("holds")) == 2, "the voids")
    assert [each["id"] for each in bank.items("holds")] == ["theirs", "later"]
    assert ledger.balance("A/eur") == 96
    if scope:
        seen.submit([[{"void": {"id": "theirs", "from": "B/eur", "to": "A/eur"}}]], code=DENIED)
    bank.assert_mirrors(ledger, "A")


def test_bad_input_names_its_field_and_uses_up_no_id(ledger, start):
    bank = start(ledger.directory, "A")
    good = json.dumps({"id": "A/1", "steps": [transfer("A/eur", "B/eur", 5)]}).encode()
    amount, step = "steps[0].transfer.amount", transfer("A/eur", "B/eur", 1)

    def having(*steps):
        return {"id": "A/1", "steps": steps}

    numbers = b'0 -5 5.0 5.000 5e0 "5,00" "0x5" "" null true [5] 18446744073709551616'.split()
    for body, field in [
        *((good.replace(b"5", number), amount) for number in numbers),
        (good.replace(b"5", b'5,"amount":500'), amount),
        (good.replace(b', "amount": 5', b""), amount),
        (good.replace(b"amount", b"Amount"), "steps[0].transfer.Amount"),
        (good.replace(b"B/eur", b"A/eur"), "steps[0].transfer.to"),
        (good.replace(b"B/eur", b"B/\xe9"), "steps[0].transfer.to"),
        (good.replace(b"B/eur", b"B/\\ud800"), "steps[0].transfer.to"),
        (good.replace(b"B/eur", b"B" * 4097), "steps[0].transfer.to"),
        (good.replace(b"A/1", b"B/1"), "id"),
        (good.replace(b'"A/1"', b"1"), "id"),
        (good.replace(b'"id": "A/1",', b""), "id"),
        (good.replace(b'"id"', b'"keep_until":1,"id"'), "keep_until"),
        (good[:-3], "steps[0]"),
        (good + good, "body"),
        (good.decode().encode("utf-16"), "body"),
        (b"", "body"),
        (b"[" * 100_000, "body"),
        (having(), "steps"),
        (having(*[step] * 257), "steps"),
        (having(step, {}), "steps[1]"),
        (having(step | {"close": {"account": "A/eur"}}), "steps[0]"),
        (having({"owner": {"prefix": "A", "threshold": 1, "keys": []}}), "steps[0].owner"),
        (having({"declare": {"asset": "A/X", "scale": 19}}), "steps[0].declare.scale"),
        (having({"declare": {"asset": "A" * 65, "scale": 1}}), "steps[0].declare.asset"),
        (having({"terms": {"account": "A/eur", "block": "all"}}), "steps[0].terms.block"),
        *(
            (having(hold("h", "A/eur", "B/eur", 1, expires)), "steps[0].hold.expires")
            for expires in (in_an_hour() // 1000, in_an_hour() * 1000, "2030-01-31")
        ),
    ]:
        status, problem = bank.call("payments", body)
        assert (status, problem["field"]) == (400, field), problem
    assert bank.call("payments", good + b" " * (128 << 10))[0] == 413
    for path, parameters, field in [
        ("accounts", {"limit": 10_001}, "limit"),
        ("accounts", {"limit": [1, 2]}, "limit"),
        ("accounts", {"after": "1 OR 1=1"}, "after"),
        ("accounts", {"acount": "A/eur"}, "acount"),
        ("holds", {"account": b"\xff"}, "account"),
        ("references", {}, "reference"),
        ("statement", {"account": "A/eur", "from": 20300131}, "from"),
        ("statement", {"account": "A/eur", "from": 2 * 10**12, "to": 10**12}, "to"),
        ("statement", {"account": "A/eur", "format": "xml"}, "format"),
        ("statement", {"account": "A/eur", "format": "csv", "limit": 1}, "format"),
    ]:
        status, problem = bank.call(path, **parameters)
        assert (status, problem["field"]) == (400, field), problem

    assert bank.call("payments", id="A/1")[0] == 404
    receipt = bank.get("payments", b"\xef\xbb\xbf" + good + b"\r\n") | {"repeated": None}
    assert receipt["status"] == "paid"
    assert bank.get("payments", id="A/1") | {"repeated": None} == receipt
    assert bank.call("payments", having(step))[0] == 409
    assert ledger.balance("B/eur") == 5


def test_callers_need_a_listed_token(ledger, start):
    bank = start(ledger.directory, "A")
    reader = (bank.directory / "read.tokens").read_text().strip()
    payment = {"id": "A/1", "steps": [transfer("A/eur", "B/eur", 5)]}
    assert (bank.directory / "pay.tokens").stat().st_mode & 0o777 == 0o600
    assert bank.call("payments", payment, token=reader)[0] == 403
    assert bank.call("payments", id="A/1", token=reader)[0] == 404
    assert bank.call("payments", payment, token=" ")[0] == 401
    for path in "payments status accounts holds references statement trial-balance".split():
        assert bank.call(path, token="x" * 64)[0] == 401

    def reload(tokens, word):
        (bank.directory / "pay.tokens").write_bytes(tokens)
        bank.process.send_signal(signal.SIGHUP)
        wait_for(lambda: word in bank.log(), "the reload")

    reload(b"secret\n", "pay.tokens, line 1")
    assert bank.call("payments", payment)[0] == 200
    reload(b"\xef\xbb\xbf# Payroll\r\n" + b"x" * 32 + b" # Since May\r\n", "INFO reloaded")
    assert bank.call("payments", payment)[0] == 401
    assert bank.call("payments", payment, token="x" * 32)[0] == 200


def test_it_serves_tls_and_refuses_unsafe_options(ledger, start, tmp_path):
    identity = [ledger.directory / "v0" / name for name in ("tls.crt", "tls.key")]
    bank = start(ledger.directory, "A", "--tls-cert", identity[0], "--tls-key", identity[1])
    context = ssl.create_default_context(cafile=identity[0])
    context.check_hostname = False
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    with opener.open(f"https://127.0.0.1:{bank.port}/openapi.json") as response:
        assert "/v1/payments" in json.load(response)["paths"]
    wait_for(lambda: b"A/eur" in (bank.directory / "mirror.db-wal").read_bytes(), "the mirror")
    bank.kill()
    genesis = (ledger.directory / "genesis.toml").read_text()
    (tmp_path / "other").mkdir()
    (tmp_path / "other/genesis.toml").write_text(genesis.replace('ledger = "', 'ledger = "other'))
    usual = [GATEWAY, "--cluster", ledger.directory, "--dir", bank.directory, "--prefix", "A"]
    for options, cause in [
        (["--listen", ":0"], "needs --tls-cert"),
        (["--listen", "127.0.0.1:0", "--prefix", "B"], 'it mirrors the prefixes ["A"]'),
        (["--listen", "127.0.0.1:0", "--cluster", tmp_path / "other"], "mirrors another ledger"),
        (["--prefix", "A/"], "before a name's first slash"),
        (["--sign", identity[1]], "64 hex digits"),
        (["--cluster", tmp_path], "genesis.toml"),
    ]:
        result = subprocess.run([*usual, *options], capture_output=True, text=True)
        assert result.returncode == INVALID and cause in result.stderr


def test_a_mirror_begins_from_a_large_opening_state(make_cluster, database, start):
    new = Ledger(lambda **options: make_cluster("--rules", 1, **options))
    lines = [{"account": f"{'AB'[n % 200 > 0]}/{n}", "balance": n} for n in range(60_000)]
    lines.append({"hold": "h", "from": "B/1", "to": "A/0", "amount": 5, "expires": 10**14})
    new.open_with("".join(json.dumps(line) + "\n" for line in lines).encode())
    new.start()
    bank = start(new.cluster.directory, "A", *database)
    bank.assert_mirrors(new.cluster, "A")
    new.cluster.submit([[transfer("A/200", "B/1", 1)]])
    statement = bank.get("statement", account="A/200")
    assert (statement["opening"], statement["closing"]) == ("200", "199")
    status, problem = bank.call("payments", {"id": "A/1", "steps": [transfer("A/200", "B/1", 1)]})
    assert status == 422 and "rules 2" in problem["message"]
    scoped = start(new.cluster.directory, "B", "--scoped")
    assert "cannot list the accounts" in scoped.call("accounts")[1]["message"]


def test_a_mirror_begins_from_the_newest_state_once_the_first_is_pruned(make_cluster, start):
    options = ("--retain", 5, "--segment-size", "64KiB")
    cluster = with_banks(make_cluster(*RULES_2, *options, validators=1))
    overtaken = start(cluster.directory, "A")
    stopped_at = overtaken.get("status")["version"]
    overtaken.kill()

    def is_pruned():
        cluster.submit(
            [[{"write": {"puts": [{"key": "k", "value": "AAAA" * 9000}]}}]] * 20, "--as-blocks"
        )
        return cluster.run("get", "time", "--version", stopped_at + 2, code=None).returncode == 5

    wait_for(is_pruned, "pruning")
    bank = start(cluster.directory, "A")
    first = bank.get("status")
    assert first["first_version"] > stopped_at
    overtaken.start()
    assert overtaken.pay("A/1", transfer("A/eur", "B/eur", 1))["status"] == "paid"
    wait_for(lambda: "empty one" in overtaken.call("accounts")[1]["message"], "it to stop")
    bank.assert_mirrors(cluster, "A")
    statement = bank.get("statement", account="A/eur")
    assert (statement["opening"], len(statement["items"])) == ("100", 1)
    assert bank.call("statement", account="A/eur", **{"from": 10**12})[0] == 410


def test_a_mirror_gives_no_answer_from_a_history_that_was_given_up(ledger, start, tmp_path):
    go_back = prepare_to_go_back(ledger, tmp_path / "image")
    bank = start(ledger.directory, "A")
    for number in range(9):
        bank.pay(f"A/{number}", transfer("A/eur", "B/eur", 1))
    assert bank.items("accounts")[0]["balance"] == "91"
    bank.kill()
    go_back()
    bank.start()
    for _ in range(2):  # The new history is first the shorter one, and then the longer.
        assert bank.call("accounts")[0] == bank.call("trial-balance")[0] == 503
        ledger.submit([[]] * 30, "--as-blocks")
    wait_for(lambda: "empty one" in bank.call("accounts")[1]["message"], "it to stop")
    assert bank.call("accounts", min_version=0)[0] == 503


def test_an_edited_mirror_fails_its_trial_balance_and_stops(ledger, start):
    bank = start(ledger.directory, "A")
    bank.get("trial-balance")
    with closing(sqlite3.connect(bank.directory / "mirror.db", PATIENCE_SECONDS)) as tables, tables:
        tables.execute("UPDATE accounts SET balance = '99', credits = '99'")
    assert bank.call("trial-balance")[1]["error"] == "incomplete"
    assert bank.pay("A/1", transfer("A/eur", "B/eur", 1))["status"] == "paid"
    assert 'lacks an entry of "A/eur"' in bank.call("accounts")[1]["message"]


def relay_for(ledger, directory, copy, cleanup):
    """Copies the directory of a client, whose calls then pass through the relay."""
    network = tf.Network.load(directory)
    keys = tf.Identity.load(ledger.directory / "v0/tls.crt", ledger.directory / "v0/tls.key")
    (node,) = network.endpoints
    relay = cleanup.enter_context(closing(Relay(node, network.identity, keys=keys)))
    shutil.copytree(directory / "client", copy / "client")
    genesis = (directory / "genesis.toml").read_text()
    (copy / "genesis.toml").write_text(genesis.replace(node.address, relay.endpoint.address))
    return relay


def test_a_scoped_mirror_keeps_no_false_credit(ledger, start, cleanup, tmp_path):
    scoped = list_as_scoped(ledger, tmp_path / "scoped", ["B"]).directory
    unaware = start(scoped, "B")
    wait_for(lambda: "needs --scoped" in unaware.call("accounts")[1]["message"], "its advice")
    relay = relay_for(ledger, scoped, tmp_path / "relayed", cleanup)
    bank = start(tmp_path / "relayed", "B", "--scoped")
    bank.get("status")
    bank.kill()

    def doubles_a_credit(executed, write):
        executed.events[1].amount = 10
        write.value = (10).to_bytes(8) + write.value[8:]

    def drops_the_events(executed, _):
        del executed.events[:]

    def drops_the_steps(executed, _):
        del executed.transaction.payment.steps[:]

    def cuts_the_value(_, write):
        write.value = write.value[:9] + b"\xff"

    with connect(ledger, "A/pay", "A") as payer:
        assert payer.pay("A/1", [tf.Transfer("A/eur", "B/eur", 5)]).ok
    for lie in (doubles_a_credit, drops_the_events, drops_the_steps, cuts_the_value):

        def tamper(method, reply, lie=lie):
            for executed in reply.transactions if method == "Subscribe" else []:
                if executed.abridged:
                    lie(executed, *executed.write_set)

        relay.tamper = tamper
        bank.start()
        assert bank.call("accounts")[0] == 502, lie.__name__
        assert bank.get("accounts", min_version=0)["items"][0]["balance"] == "0"
        bank.kill()
    relay.tamper = honest
    bank.start()
    bank.assert_mirrors(ledger, "B")


def test_it_passes_on_no_false_answer(ledger, start, cleanup, tmp_path):
    relay = relay_for(ledger, ledger.directory, tmp_path / "relayed", cleanup)

    def drops_an_entry(page):
        del page.entries[0]

    def edits_an_entry(page):
        page.entries[0].value += b"!"

    def narrows_the_page(page):
        page.prefix_bits = 256

    def raises_an_amount(part):
        for event in itertools.chain(*(each.events for each in part.transactions)):
            event.amount *= 2

    for method, lie in [
        *(("GetStatePage", lie) for lie in (drops_an_entry, edits_an_entry, narrows_the_page)),
        ("Subscribe", raises_an_amount),
    ]:
        relay.tamper = lambda name, reply, method=method, lie=lie: name == method and lie(reply)
        bank = start(tmp_path / "relayed", "A")
        wait_for(lambda bank=bank: bank.call("accounts")[0] == 502, lie.__name__)
        relay.tamper = honest
        wait_for(lambda bank=bank: bank.call("accounts")[0] == 200, "it to go on")
        bank.assert_mirrors(ledger, "A")
        bank.kill()

    def calls_it_paid(method, reply):
        for receipt in reply.receipts if method == "Submit" else []:
            receipt.outcome = 1
            receipt.ClearField("step")

    bank.start()
    relay.tamper = calls_it_paid
    status, problem = bank.call(
        "payments", {"id": "A/1", "steps": [transfer("A/eur", "B/eur", 999)]}
    )
    assert (status, problem["error"]) == (502, "false_answer")
    assert bank.get("payments", id="A/1")["status"] == "refused"
