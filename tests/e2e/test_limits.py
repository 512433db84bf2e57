"""The ledger at its limits: the largest inputs, little memory, and harmed directories."""

import base64
import hashlib
import itertools
import json
import os
import random
import resource
import shutil
import subprocess

import pytest
from harness import (
    BINARY,
    INVALID,
    LOCKED,
    MISMATCH,
    PATIENCE_SECONDS,
    block_lines,
    json_lines,
    open_account,
    tallyfold,
    transfer,
)
from machine import SANITIZED
from test_replay import CORRUPT, Model, facts, inspect, random_history, replay

DISK_FULL = 8
OVERLOADED = 15
KIB, MIB = 1 << 10, 1 << 20
RECORD_STORES = ["transactions", "events", "write_sets"]
IMPLIED_STORES = ["accumulator", "metadata", "merkle", "state_03"]


def write(puts=(), deletes=()):
    puts = [{"key": key, "value": base64.b64encode(value).decode()} for key, value in puts]
    return {"write": {"puts": puts, "deletes": list(deletes)}}


def expected_facts(blocks):
    model = Model()
    for version, block in enumerate(blocks, 1):
        failed = sum(not model.run(transaction) for transaction in block)
        yield version, model.root(), len(block), failed


def largest_block():
    """Exactly 64 MiB, in four transactions of exactly 16 MiB."""
    rng = random.Random(1)
    sizes = [4 * MIB, 4 * MIB, 4 * MIB, 4 * MIB - 8]
    return [
        write((f"{number}{i}", rng.randbytes(size)) for i, size in enumerate(sizes))
        for number in range(4)
    ]


def most_transactions():
    return [[open_account(f"n{i}", i) for i in range(100_000)], [transfer("n9", "n0", 1)] * 100_000]


def longest_keys():
    names = [f"{i}é".rjust(4 * KIB - 1, "x") for i in range(300)]
    opened = [open_account(name, 1) | {"client": name, "sequence": 1} for name in names]
    return [opened, [write((name, b"") for name in names)], [write(deletes=names[1:])]]


def keys_ground_to_20_bits():
    names = (f"g{i}" for i in itertools.count())
    ground = (name for name in names if hashlib.sha256(f"r/{name}".encode()).digest() < b"\0\0\x10")
    keys = list(itertools.islice(ground, 4))
    return [[write((key, b"v") for key in keys)], *([write(deletes=[key])] for key in keys)]


def mass_deletes():
    keys = [f"{i:x}" for i in range(150_000)]
    return [[write((key, b"") for key in keys)], [write(deletes=keys)], [write([(keys[0], b"x")])]]


@pytest.mark.parametrize(
    "make",
    [
        pytest.param(lambda: [largest_block()], id="largest_block"),
        most_transactions,
        longest_keys,
        keys_ground_to_20_bits,
        mass_deletes,
    ],
)
def test_the_edges_give_the_models_roots(tmp_path, make):
    blocks = make()
    text = block_lines(blocks)
    assert facts(replay(tmp_path / "data", text).stdout) == list(expected_facts(blocks))
    assert replay(tmp_path / "data", text).stdout == ""
    tallyfold("verify", "--data", tmp_path / "data")
    shutil.rmtree(tmp_path / "data")


def peak_bytes_of_replay(data, blocks, memory):
    """Reads the peak while the process waits for more input, after its last version."""
    file = data.with_suffix(".jsonl")
    file.write_text(block_lines(blocks))
    command = [BINARY, "replay", "--data", data, "--memory", memory, "-"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        subprocess.run(["cat", file], stdout=process.stdin, check=True)
        for _ in blocks:
            assert process.stdout.readline()
        with open(f"/proc/{process.pid}/status") as status:
            return int(status.read().split("VmHWM:")[1].split()[0]) * KIB


def bench(data, accounts, *options):
    shape = ("--data", data, "--accounts", accounts, "--skew", "uniform", "--json")
    return json.loads(tallyfold("bench", *shape, *options).stdout)


@pytest.mark.skipif(SANITIZED, reason="a sanitizer's allocator")
@pytest.mark.quiet
class TestMemory:
    def test_a_state_larger_than_memory_stays_within_it(self, tmp_path):
        rng = random.Random(1)
        blocks = [
            [write([(f"{version}-{i}", rng.randbytes(8 * KIB))]) for i in range(100)]
            for version in range(250)
        ]
        assert peak_bytes_of_replay(tmp_path / "data", blocks, "128MiB") <= 128 * MIB

    def test_the_first_start_after_a_sharp_cut_stays_within_it(self, tmp_path):
        ample = ("--memory", "4GiB", "--block", 10_000, "--seconds", 3)
        bench(tmp_path, 1_000_000, *ample)
        cut = ("--memory", "96MiB", "--block", 10, "--seconds", 0.1)
        assert bench(tmp_path, 1_000_000, *cut)["peak_rss_bytes"] <= 96 * MIB

    def test_the_benchmark_stays_within_it_flat_out_on_long_names(self, tmp_path):
        figures = bench(
            tmp_path, 6_000_000, "--memory", "320MiB", "--name-digits", 64, "--seconds", 4
        )
        assert figures["peak_rss_bytes"] <= 320 * MIB

    def test_the_benchmark_reports_its_own_peak_and_not_its_parents(self, tmp_path):
        ballast = b"x" * (256 * MIB)
        figures = bench(tmp_path, 2_000_000, "--memory", "128MiB", "--seconds", 2)
        assert figures["peak_rss_bytes"] <= 128 * MIB < len(ballast)

    @pytest.mark.parametrize("command", [("bench", "--data"), ("cluster", "up", "--dir")])
    def test_a_new_state_whose_tree_cannot_fit_is_refused(self, tmp_path, command):
        shape = ("--accounts", 20_000_000, "--memory", "128MiB")
        refused = tallyfold(*command, tmp_path / "new", *shape, code=INVALID)
        assert "--memory 146MiB or more" in refused.stderr
        assert not (tmp_path / "new").exists()

    def test_the_largest_blocks_stay_within_what_the_manual_asks_for(self, tmp_path):
        assert peak_bytes_of_replay(tmp_path / "a", most_transactions(), "256MiB") <= 256 * MIB
        assert peak_bytes_of_replay(tmp_path / "b", [largest_block()] * 2, "640MiB") <= 640 * MIB


@pytest.fixture
def history(tmp_path):
    """A directory at version 20, with the text and the facts of 40 versions."""
    blocks, expected = random_history(3, 40)
    replay(tmp_path, block_lines(blocks[:20]))
    return block_lines(blocks), expected


@pytest.mark.parametrize("store", IMPLIED_STORES)
def test_replay_rebuilds_a_deleted_store_that_the_others_imply(tmp_path, history, store):
    text, expected = history
    shutil.rmtree(tmp_path / store)
    tallyfold("verify", "--data", tmp_path, code=CORRUPT)
    assert facts(replay(tmp_path, text).stdout) == expected[20:]
    tallyfold("verify", "--data", tmp_path)


@pytest.mark.parametrize("store", RECORD_STORES)
def test_replay_leaves_a_directory_that_lost_records_as_it_was(tmp_path, history, store):
    def files():
        return {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}

    shutil.rmtree(tmp_path / store)
    before = files()
    assert store in replay(tmp_path, history[0], code=CORRUPT).stderr
    assert files() == before


@pytest.mark.parametrize("store", ["accumulator", "metadata"])
def test_replay_repairs_an_old_header_that_it_finds_damaged(tmp_path, history, store):
    text, expected = history
    (path,) = (tmp_path / store).glob("*.log")
    damaged = bytearray(path.read_bytes())
    damaged[len(damaged) // 2 : len(damaged) // 2 + 4 * KIB] = bytes(4 * KIB)
    path.write_bytes(damaged)
    tallyfold("verify", "--data", tmp_path, code=CORRUPT)
    # A run checks the header of the file's last block.
    for end in range(1, 20):
        assert replay(tmp_path, "".join(text.splitlines(keepends=True)[:end])).stdout == ""
    assert facts(replay(tmp_path, text).stdout) == expected[20:]
    tallyfold("verify", "--data", tmp_path)


def test_the_first_differing_line_of_a_long_file_is_named(tmp_path):
    lines = ['{"txns":[]}\n'] * 600
    replay(tmp_path, "".join(lines))
    for line in (1, 256, 257, 600):
        other = [*lines[: line - 1], '{"txns":[{"write":{}}]}\n', *lines[line:500], "malformed"]
        assert (
            f"line {line}: the block differs"
            in replay(tmp_path, "".join(other), code=MISMATCH).stderr
        )


def test_verify_checks_the_labels_of_segments(tmp_path, history):
    for store in ("transactions", "metadata", "merkle", "state_03"):
        (path,) = (tmp_path / store).glob("*.log")
        whole = path.read_bytes()
        path.write_bytes(whole[:3000] + bytes([whole[3000] ^ 1]) + whole[3001:])
        assert store in tallyfold("verify", "--data", tmp_path, code=CORRUPT).stderr
        path.write_bytes(whole)


@pytest.mark.parametrize(
    ("limit", "value", "code"),
    [(resource.RLIMIT_NOFILE, 24, OVERLOADED), (resource.RLIMIT_FSIZE, 40 * KIB, DISK_FULL)],
    ids=["open_files", "file_size"],
)
def test_a_limit_of_the_process_fails_cleanly_and_loses_nothing(tmp_path, limit, value, code):
    blocks, expected = random_history(4, 200)
    limited = subprocess.run(
        [BINARY, "replay", "--data", tmp_path, "-"],
        input=block_lines(blocks),
        capture_output=True,
        text=True,
        timeout=PATIENCE_SECONDS,
        preexec_fn=lambda: resource.setrlimit(limit, (value, value)),
    )
    assert limited.returncode == code, limited.stderr
    tallyfold("verify", "--data", tmp_path)
    kept = inspect(tmp_path)["version"] or 0
    assert kept >= len(json_lines(limited.stdout))
    assert facts(replay(tmp_path, block_lines(blocks)).stdout) == expected[kept:]


def test_a_second_writer_is_refused(tmp_path):
    command = [BINARY, "replay", "--data", tmp_path, "-"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as first:
        first.stdin.write(b'{"txns":[]}\n')
        first.stdin.flush()
        assert json.loads(first.stdout.readline())["version"] == 1
        replay(tmp_path, '{"txns":[]}\n' * 2, code=LOCKED)
        assert inspect(tmp_path)["version"] == 1
    assert first.returncode == 0


def test_a_cluster_commits_the_edges_to_the_same_roots(make_cluster):
    cluster = make_cluster(validators=1, followers=1)
    blocks = [largest_block(), *most_transactions(), *longest_keys(), []]
    cluster.submit(blocks, "--as-blocks")
    node = cluster.converge()
    assert (node["version"], node["state_root"]) == list(expected_facts(blocks))[-1][:2]
    stored = cluster.get("record", "00", "--prove", "--node", "f0", "--version", 1)
    assert stored["value"] == blocks[0][0]["write"]["puts"][0]["value"]


def delete(store):
    shutil.rmtree(store)


def truncate(store):
    path = min(store.glob("*.log"))
    os.truncate(path, path.stat().st_size // 2 + 7)


def flip_last_bit(store):
    path = max(store.glob("*.log"))
    whole = path.read_bytes()
    path.write_bytes(whole[:-1] + bytes([whole[-1] ^ 1]))


def swap(store):
    store.rename(store.with_name("spare"))
    store.with_name("state_07").rename(store)
    store.with_name("spare").rename(store.with_name("state_07"))


@pytest.mark.parametrize("harm", [delete, truncate, flip_last_bit])
def test_a_validator_comes_back_from_harm_to_any_store(make_cluster, harm):
    cluster = make_cluster()
    data = cluster.directory / "v1/data"
    cluster.submit(random_history(5, 10)[0], "--as-blocks")
    for store in (*RECORD_STORES, *IMPLIED_STORES):
        cluster.converge()
        cluster.stop("v1")
        harm(data / store)
        cluster.submit([[open_account(store, 7)]])
        cluster.start("v1")
        cluster.converge()
        assert cluster.balance(store, "--node", "v1") == 7
    cluster.stop("v1")
    tallyfold("verify", "--data", data)


def test_swapped_stores_halt_a_validator_and_lose_nothing(make_cluster):
    cluster = make_cluster()
    cluster.submit([[open_account("alice", 7)]])
    cluster.converge()
    cluster.stop("v1")
    store = cluster.directory / "v1/data/events"
    swap(store)
    cluster.start("v1")
    cluster.wait_for_state("v1", "halted")
    assert "events store holds files of another" in cluster.log("v1")
    cluster.stop("v1")
    swap(store)
    tallyfold("verify", "--data", store.parent)
    cluster.run("halt", "clear", "--node", "v1", "--yes")
    cluster.start("v1")
    cluster.converge()
    assert cluster.balance("alice", "--node", "v1") == 7
