"""The commands that work on one data directory, checked against a naive model of the ledger."""

import base64
import hashlib
import json
import random
import signal
import time

import pytest
from harness import (
    INVALID,
    MISMATCH,
    NOT_FOUND,
    block_lines,
    json_lines,
    open_account,
    spawn,
    tallyfold,
    transfer,
)

CORRUPT = 10


def sha256(data):
    return hashlib.sha256(data).digest()


def tree_root(leaves, depth=0):
    if len(leaves) <= 1:
        return leaves[0][1] if leaves else bytes(32)
    halves = [[leaf for leaf in leaves if leaf[0] >> (255 - depth) & 1 == bit] for bit in (0, 1)]
    return sha256(b"\x01" + b"".join(tree_root(half, depth + 1) for half in halves))


class Model:
    def __init__(self):
        self.accounts, self.records, self.clients = {}, {}, {}

    def run(self, transaction):
        """Returns whether it succeeded."""
        if "client" in transaction:
            if transaction["sequence"] != self.clients.get(transaction["client"], 0) + 1:
                return False
            self.clients[transaction["client"]] = transaction["sequence"]
        if opened := transaction.get("open"):
            is_new = opened["account"] not in self.accounts
            self.accounts.setdefault(opened["account"], opened["balance"])
            return is_new
        if moved := transaction.get("transfer"):
            return self.move(moved["from"], moved["to"], moved["amount"])
        return self.write(**transaction["write"])

    def move(self, source, target, amount):
        if source == target or not {source, target} <= self.accounts.keys():
            return False
        if not 0 < amount <= self.accounts[source] or self.accounts[target] + amount >= 2**64:
            return False
        self.accounts[source] -= amount
        self.accounts[target] += amount
        return True

    def write(self, puts, deletes):
        if len({put["key"] for put in puts} | set(deletes)) < len(puts) + len(deletes):
            return False
        self.records |= {put["key"]: base64.b64decode(put["value"]) for put in puts}
        for key in deletes:
            self.records.pop(key, None)
        return True

    def root(self):
        state = {"m/ledger": b"tallyfold-dev"}
        state |= {f"a/{name}": value.to_bytes(8, "big") for name, value in self.accounts.items()}
        state |= {f"c/{name}": value.to_bytes(8, "big") for name, value in self.clients.items()}
        state |= {f"r/{key}": b"\x01" + value for key, value in self.records.items()}
        paths = {sha256(key.encode()): sha256(value) for key, value in state.items()}
        leaves = [(int.from_bytes(k, "big"), sha256(b"\x00" + k + v)) for k, v in paths.items()]
        return tree_root(leaves).hex()


def random_history(seed, versions):
    """Returns blocks, and for each its version, root, and counts of transactions and failures."""
    rng, model = random.Random(seed), Model()

    def name():
        return f"né{rng.randrange(rng.choice([4, 60]))}"

    def put():
        value = rng.randbytes(rng.choice([0, 1, 40, 5000]))
        return {"key": name(), "value": base64.b64encode(value).decode()}

    def transaction():
        amount = rng.choice([0, 1, 30, 2**64 - 2])
        puts = [put() for _ in range(rng.randrange(3))]
        write = {"write": {"puts": puts, "deletes": [name() for _ in range(rng.randrange(3))]}}
        made = rng.choice([open_account(name(), amount), transfer(name(), name(), amount), write])
        if rng.random() < 0.5:
            client = name()
            made |= {"client": client, "sequence": model.clients.get(client, 0) + rng.randrange(3)}
        return made

    blocks, expected = [], []
    for version in range(1, versions + 1):
        block, failed = [], 0
        for _ in range(rng.choice([0, 1, 5, 40])):
            block.append(transaction())
            failed += not model.run(block[-1])
        blocks.append(block)
        expected.append((version, model.root(), len(block), failed))
    return blocks, expected


def facts(output):
    names = ("version", "state_root", "transactions", "failed")
    return [tuple(line[name] for name in names) for line in json_lines(output)]


def replay(data, text, **options):
    return tallyfold("replay", "--data", data, "-", input=text, **options)


def inspect(data):
    return json.loads(tallyfold("inspect", "--data", data, "--json").stdout)


@pytest.mark.parametrize("seed", range(3))
def test_every_root_matches_the_model_however_the_file_is_split(tmp_path, seed):
    blocks, expected = random_history(seed, 120)
    whole = replay(tmp_path / "whole", block_lines(blocks)).stdout
    assert facts(whole) == expected
    parts = [replay(tmp_path / "parts", block_lines(blocks[:end])) for end in (0, 7, 7, 3, 120)]
    assert "".join(part.stdout for part in parts) == whole
    assert [store["version"] for store in inspect(tmp_path / "parts")["stores"]] == [120] * 22
    tallyfold("verify", "--data", tmp_path / "parts")


def test_a_kill_loses_no_printed_version(tmp_path):
    blocks, expected = random_history(7, 1500)
    (tmp_path / "blocks").write_text(block_lines(blocks))
    data, rng = tmp_path / "data", random.Random(7)
    for _ in range(8):
        process = spawn("replay", "--data", data, tmp_path / "blocks")
        printed = process.stdout.readline()
        time.sleep(rng.random() / 50)
        process.send_signal(signal.SIGKILL)
        printed = facts(printed + process.stdout.read())
        process.communicate()
        found = inspect(data)
        assert found["state_root"] == expected[found["version"] - 1][1]
        assert all(
            line == expected[line[0] - 1] and line[0] <= found["version"] for line in printed
        )
        tallyfold("verify", "--data", data)
    replay(data, block_lines(blocks))
    assert inspect(data)["state_root"] == expected[-1][1]


def test_a_bad_or_differing_line_keeps_what_was_committed(tmp_path):
    blocks, expected = random_history(1, 5)
    refused = replay(tmp_path, block_lines(blocks) + '\n{"txns":[{}]}\n{"txns":[]}', code=INVALID)
    assert facts(refused.stdout) == expected and "line 7" in refused.stderr
    other = [*blocks[:2], [open_account("other", 1)], *blocks]
    refused = replay(tmp_path, block_lines(other), code=MISMATCH)
    assert refused.stdout == "" and "line 3" in refused.stderr
    assert inspect(tmp_path)["state_root"] == expected[-1][1]


def test_a_directory_with_no_commit_point(tmp_path):
    tallyfold("replay", "--data", tmp_path / "data", tmp_path / "no file", code=NOT_FOUND)
    tallyfold("inspect", "--data", tmp_path / "data", "--json", code=NOT_FOUND)
    found = inspect(tmp_path)
    assert found["version"] is None and found["state_root"] is None
    assert [store["version"] for store in found["stores"]] == [None] * 22
    assert not list(tmp_path.iterdir())


def test_verify_finds_a_flipped_bit_in_every_store(tmp_path):
    replay(tmp_path, block_lines(random_history(2, 40)[0]))
    for store in inspect(tmp_path)["stores"]:
        path = min((tmp_path / store["name"]).glob("*.log"))
        whole = path.read_bytes()
        path.write_bytes(whole[:9000] + bytes([whole[9000] ^ 4]) + whole[9001:])
        assert store["name"] in tallyfold("verify", "--data", tmp_path, code=CORRUPT).stderr
        path.write_bytes(whole)
    tallyfold("verify", "--data", tmp_path)


def test_diff_names_the_version_the_stores_and_the_keys(tmp_path):
    opening = [[open_account(f"n{i}", 50) for i in range(30000)], [], []]
    for name, amount, more in (("a", 1, 9), ("b", 2, 4), ("short", 1, 0)):
        blocks = [*opening, [transfer("n1", "n2", 5), transfer("n7", "n8", amount)], *[[]] * more]
        replay(tmp_path / name, block_lines(blocks))

    def diff(here, there, code):
        return tallyfold("diff", "--data", tmp_path / here, "--other", tmp_path / there, code=code)

    assert "the same up to version 4" in diff("short", "a", 0).stdout
    lines = diff("a", "b", MISMATCH).stdout.splitlines()
    assert lines[0] == "first difference: version 4" and lines[2] == "first transaction: index 1"
    shards = [sha256(key)[0] >> 4 for key in (b"a/n7", b"a/n8")]
    assert "write_sets" in lines[1] and f"state_{shards[0]:02}" in lines[1]
    assert set(lines[3:]) == {
        f'shard {shards[0]:2}  "a/n7": 49 here, 48 there',
        f'shard {shards[1]:2}  "a/n8": 51 here, 52 there',
    }


@pytest.mark.parametrize("work", ["transfers", "opens", "writes", "deletes"])
def test_bench_checks_its_answers_and_reuses_its_directory(tmp_path, work):
    shape = ("--data", tmp_path, "--memory", "256MiB", "--block", 100, "--work", work, "--json")
    command = ("bench", *shape, "--seconds", 0.3, "--reads-per-txn", 0.5)
    first = json.loads(tallyfold(*command, "--accounts", 5000).stdout)
    lines = tallyfold(*command, "--accounts", 5000, "--rate", 2000, "--interval", 0.1).stdout
    *intervals, second = map(json.loads, lines.splitlines())
    assert len(intervals) >= 2 and all(it["log_bytes"] and it["rss_bytes"] for it in intervals)
    assert 0 <= second["unsealed_versions"] <= second["version"]
    assert 0 < first["version"] < second["version"] == inspect(tmp_path)["version"]
    assert 0 < second["txns_per_second"] <= 2000 and 0 < second["p50_ms"] <= second["p99_ms"]
    assert "another ledger" in tallyfold(*command, "--accounts", 6000, code=MISMATCH).stderr
    tallyfold("verify", "--data", tmp_path)
