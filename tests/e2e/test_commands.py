"""The cluster, submit and read commands, on a healthy cluster."""

import base64
import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import harness
import pytest
from harness import block_lines, json_lines, open_account, tallyfold, transfer, wait_for
from machine import SANITIZED


def put(key, value):
    return {"write": {"puts": [{"key": key, "value": base64.b64encode(value).decode()}]}}


HISTORY = [
    [open_account("alice", 100), open_account("zoë", "18446744073709551615")],
    [],
    [transfer("alice", "zoë", 1), transfer("zoë", "alice", 5), transfer("alice", "nobody", 1)],
    [put("empty", b""), put("note", b"hello")],
    [{"write": {"deletes": ["note"]}}, transfer("alice", "zoë", 1000)],
]


def outcomes(receipts):
    return [receipt["outcome"] for receipt in receipts]


def test_status_lists_every_node(cluster):
    status = cluster.status()
    assert [node["name"] for node in status["nodes"]] == ["v0", "v1", "v2", "v3", "f0"]
    assert [stub["name"] for stub in status["stubs"]] == ["stub0", "stub1"]
    for node in status["nodes"]:
        assert (node["state"], node["version"]) == ("serving", 0)
        assert node["pid"] == cluster.pid(node["name"])
        assert os.listdir(node["data_dir"])
    assert "serving" in cluster.manage("status").stdout

    cluster.stop("v3")
    assert "stopped cleanly" in cluster.log("v3")
    stopped = cluster.nodes()["v3"]
    assert (stopped["state"], stopped["pid"], stopped["version"]) == ("down", None, None)
    cluster.run("get", "account", "a", "--node", "v3", code=harness.UNAVAILABLE)
    cluster.manage("start", "v9", code=harness.NOT_FOUND)


def test_as_blocks_gives_the_roots_that_replay_does(cluster, tmp_path):
    receipts = cluster.submit(HISTORY + [[], []], "--as-blocks")
    places = [(version, i) for version, block in enumerate(HISTORY, 1) for i in range(len(block))]
    assert [(receipt["version"], receipt["index"]) for receipt in receipts] == places
    assert outcomes(receipts) == "ok ok overflow ok missing ok ok ok short".split()

    file = tmp_path / "blocks.jsonl"
    file.write_text(block_lines(HISTORY + [[], []]))
    replayed = json_lines(tallyfold("replay", "--data", tmp_path / "replay", file).stdout)
    assert cluster.converge()["version"] == 7
    for line in replayed:
        answer = cluster.get("account", "alice", "--prove", "--version", line["version"])
        assert answer["state_root"] == line["state_root"]


def test_reads_at_every_version_on_every_node(cluster):
    assert cluster.get("account", "alice", "--prove")["found"] is False
    cluster.submit(HISTORY, "--as-blocks")
    for node in cluster.nodes():
        assert cluster.get("account", "alice", "--node", node) == {
            "version": 5,
            "found": True,
            "balance": 105,
        }
        balances = [cluster.balance("alice", "--node", node, "--version", v) for v in range(6)]
        assert balances == [None, 100, 100, 105, 105, 105]
    assert cluster.balance("zoë", "--version", 1) == str(2**64 - 1)
    assert cluster.get("record", "empty", "--prove")["value"] == ""
    assert cluster.get("record", "note", "--prove", "--version", 4)["value"] == "aGVsbG8="
    assert cluster.get("record", "note") == {"version": 5, "found": False}
    assert "verified" in cluster.run("get", "--prove", "account", "alice").stdout
    cluster.run("get", "account", "alice", "--version", 6, code=harness.NOT_YET_COMMITTED)


def test_statement_transaction_and_receipt(cluster):
    cluster.submit([[open_account("a", 500), open_account("b", 0)]], "--client", "bank")
    cluster.submit([[transfer("a", "b", 1)]] * 40 + [[put("k", bytes([n]))] for n in range(40)],
                   "--as-blocks")  # fmt: skip

    def statement(*arguments):
        return json_lines(cluster.run("statement", "--json", *arguments).stdout)

    changes = [(line["version"], line["balance"]) for line in statement("account", "b")]
    assert changes == [(n + 1, n) for n in range(40, -1, -1)]
    assert [
        line["version"] for line in statement("account", "b", "--version", 9, "--limit", 2)
    ] == [
        9,
        8,
    ]
    # Records come in short pages.
    assert [line["version"] for line in statement("record", "k")] == list(range(81, 41, -1))
    assert statement("account", "nobody") == []

    shown = json.loads(cluster.run("transaction", 2, 0, "--prove").stdout)
    assert shown["transaction"] == transfer("a", "b", 1)
    assert [event["kind"] for event in shown["events"]] == ["debited", "credited"]
    assert [write["key"] for write in shown["write_set"]] == ["a/a", "a/b"]
    cluster.run("transaction", 2, 1, code=harness.NOT_FOUND)

    receipt = json.loads(cluster.run("receipt", "--json", "bank", 2).stdout)
    assert receipt == {"version": 1, "index": 1, "outcome": "ok"}
    cluster.run("receipt", "bank", 3, code=harness.NOT_FOUND)


def test_submitting_a_file_again_pays_nobody_twice(cluster, tmp_path):
    file = tmp_path / "payments.jsonl"
    payments = [transfer("a", "b", 1)] * 25_000
    file.write_text(block_lines([[open_account("a", 24_990), open_account("b", 0)], payments]))
    first = cluster.run("submit", file).stdout
    assert outcomes(json_lines(first)) == ["ok"] * 24_992 + ["short"] * 10
    again = cluster.run("submit", file, code=harness.EXISTS).stdout
    assert json_lines(again) == [line | {"replayed": True} for line in json_lines(first)]
    assert cluster.balance("b") == 24_990
    name = json.loads(cluster.run("transaction", "--json", 1, 0).stdout)["transaction"]["client"]
    assert cluster.get("client", name)["sequence"] == 25_002


def test_transactions_keep_their_own_numbers(cluster):
    def numbered(sequence):
        return open_account(f"n{sequence}", 1) | {"client": "own", "sequence": sequence}

    receipts = cluster.submit([[numbered(1), open_account("x", 1), numbered(3), numbered(2)]])
    assert outcomes(receipts) == ["ok", "ok", "out_of_order", "ok"]
    assert outcomes(cluster.submit([[numbered(1)]], "--as-blocks")) == ["duplicate"]


def test_the_largest_value_and_the_largest_blocks(make_cluster):
    cluster = make_cluster("--memory", "2GiB")
    value = os.urandom(4 << 20)
    heavy = [put(f"k{n}", value) for n in range(15)]
    long = [open_account(f"a{n}", n) for n in range(100_000)]
    assert outcomes(cluster.submit([heavy, long], "--as-blocks")) == ["ok"] * 100_015
    assert cluster.converge()["version"] == 2
    assert base64.b64decode(cluster.get("record", "k14", "--prove")["value"]) == value


def test_a_bad_line_is_named_and_nothing_is_ordered(cluster):
    good = block_lines([[open_account("a", 1)]])
    bad_lines = [
        "not json\n",
        '{"txns":[{"open":{"account":"a","balance":-1}}]}\n',
        '{"txns":[{"open":{"account":"a","balance":1,"colour":2}}]}\n',
        block_lines([[open_account("a" * 4097, 1)]]),
        block_lines([[put("k", bytes((4 << 20) + 1))]]),
        block_lines([[open_account("a", 1)] * 100_001]),
    ]
    for bad in bad_lines:
        for options in ((), ("--as-blocks",)):
            result = cluster.run("submit", "-", *options, input=good + bad, code=harness.INVALID)
            assert "line 2" in result.stderr and result.stdout == ""
    cluster.run("submit", "no-such-file", code=harness.NOT_FOUND)
    cluster.run("get", "account", "", code=harness.INVALID)
    cluster.run("get", "account", "a" * 4097, code=harness.INVALID)
    cluster.run("get", "account", "a", "--version", "-1", code=harness.INVALID)
    assert cluster.run("submit", "-", input="\n\n").stdout == ""
    assert cluster.get("account", "a") == {"version": 0, "found": False}


def test_a_name_stays_a_name(cluster):
    names = ["status", "-1", "--json", "a\nb\x1b[2J", "$(id)", "e\u0301", "\u00e9"]
    cluster.submit([[open_account(name, index) for index, name in enumerate(names)]])
    for index, name in enumerate(names):
        shown = tallyfold("get", "--cluster", cluster.directory, "--", "account", name).stdout
        assert shown.endswith(f"balance {index}\n") and shown[:-1].isprintable()
    assert cluster.balance("status") == 0


def test_a_block_file_as_windows_saves_it(cluster):
    text = "\ufeff" + block_lines(HISTORY).replace("\n", "\r\n\r\n").rstrip()
    cluster.run("submit", "-", "--as-blocks", input=text)
    assert cluster.get("account", "alice") == {"version": 5, "found": True, "balance": 105}


def test_up_restarts_an_existing_cluster(cluster):
    cluster.submit(HISTORY, "--as-blocks")
    before = cluster.converge()
    cluster.up()
    assert cluster.pid("v0") == before["pid"]
    cluster.down()
    assert {node["state"] for node in cluster.nodes().values()} == {"down"}
    for node in cluster.nodes().values():
        tallyfold("verify", "--data", node["data_dir"])
    assert "--validators" in cluster.manage("up", "--validators", 7, code=harness.EXISTS).stderr
    cluster.up()
    assert cluster.converge()["state_root"] == before["state_root"]
    assert outcomes(cluster.submit([[transfer("zoë", "alice", 1)]])) == ["ok"]


@pytest.mark.parametrize("name", ["v1", "f0"])
def test_a_node_whose_data_was_emptied_syncs_again(cluster, name):
    cluster.submit(HISTORY, "--as-blocks")
    cluster.stop(name)
    shutil.rmtree(cluster.nodes()[name]["data_dir"])
    cluster.submit([[transfer("zoë", "alice", 1)]])
    cluster.start(name)
    cluster.converge()
    assert cluster.balance("alice", "--node", name) == 106


def test_one_validator_is_a_cluster(make_cluster):
    cluster = make_cluster("--accounts", 1000, "--ledger", 'lédger "one"', validators=1)
    assert cluster.balance("n0000000999") == 10**12
    summary = json.loads(
        cluster.run("load", "--json", "--rate", 2000, "--read-rate", 1000, "--seconds", 1).stdout
    )
    assert summary["transactions"] > 0 and summary["reads"] > 0 and summary["failed"] == 0


def test_a_load_starts_at_the_nodes_that_it_is_given(make_cluster):
    cluster = make_cluster("--accounts", 1000)
    cluster.run("load", "--start-at", "v2", "--clients", 1, "--rate", 20, "--seconds", 0.1)
    status = json.loads(cluster.run("status", "--json", "--node", "v2").stdout)
    assert int(status["counters"]["submissions_acknowledged"]) > 0
    assert "v9 is no node" in cluster.run("load", "--start-at", "v9", code=None).stderr


def test_a_retention_window_frees_the_disk(make_cluster):
    cluster = make_cluster("--retain", 20, "--segment-size", "64KiB", validators=1)
    versions = 300
    cluster.submit([[open_account(f"a{n}", n)] for n in range(versions)], "--as-blocks")

    def pruned():
        return cluster.run("get", "account", "a0", "--version", 1, code=None).returncode

    def stored_bytes():
        log = cluster.directory / "v0/data/transactions"
        return int(subprocess.run(["du", "-sB1", log], capture_output=True).stdout.split()[0])

    assert wait_for(pruned, "version 1 to be pruned") == harness.PRUNED
    wait_for(lambda: stored_bytes() < versions * 4096 / 2, "old segments to go")
    assert cluster.balance("a7", "--version", versions - 10) == 7


@pytest.mark.skipif(SANITIZED, reason="a sanitizer adds memory")
@pytest.mark.quiet
def test_memory_bounds_the_whole_process(make_cluster):
    # The state alone would not fit.
    cluster = make_cluster("--accounts", 3_000_000, "--memory", "192MiB", validators=1)
    cluster.run("load", "--skew", "uniform", "--read-rate", 5000, "--seconds", 8)
    for name in ("v0", "stub0", "stub1"):
        facts = Path(f"/proc/{cluster.pid(name)}/status").read_text()
        assert int(re.search(r"VmHWM:\s*(\d+) kB", facts)[1]) <= 192 * 1024


def test_up_replaces_nothing_and_makes_nothing_from_bad_options(tmp_path):
    (tmp_path / "v2").write_text("keep")
    tallyfold("cluster", "up", "--dir", tmp_path, code=harness.EXISTS)
    for bad in (("--validators", 0), ("--memory", "1MiB"), ("--memory", "lots")):
        tallyfold("cluster", "up", "--dir", tmp_path / "new", *bad, code=harness.INVALID)
    assert os.listdir(tmp_path) == ["v2"]


def test_a_planned_network_starts_one_host_at_a_time(tmp_path, base_port, adopt):
    plan = tmp_path / "plan"
    options = ("--hosts", "127.0.0.1,127.0.0.2", "--followers", 1, "--base-port", base_port)
    shares = tallyfold("cluster", "plan", "--dir", plan, *options).stdout.split()
    first, second = map(adopt, shares)
    assert not (first.directory / "v1").exists()
    first.up("--no-wait")
    second.up()
    whole = harness.Cluster(plan)
    whole.submit(HISTORY, "--as-blocks")
    assert whole.converge()["version"] == 5
    first.manage("stop", "v1", code=harness.NOT_FOUND)
