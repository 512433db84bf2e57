"""Blocks above the network's limit are refused, and those below it commit within the bound."""

import os
import random
import re
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
import tomllib
from control_group import memory_group
from harness import INVALID, block_lines, open_account, tallyfold
from tallyfold.v1 import ledger_pb2 as pb
from test_access import edit
from test_readers import MIB, Connection, insist
from test_senders import Bottleneck

BOUND = 512 * MIB


def tiny_puts(count, prefix=""):
    return [
        pb.Transaction(write={"puts": [{"key": f"{prefix}{i:x}"} for i in range(first, end)]})
        for first in range(0, count, 100_000)
        for end in [min(first + 100_000, count)]
    ]


def largest_values(prefix):
    rng = random.Random(prefix)
    return [
        pb.Transaction(
            write={"puts": [{"key": f"{prefix}{i}", "value": rng.randbytes(4 * MIB - 8)}]}
        )
        for i in range(16)
    ]


def longest_keys(prefix):
    rng = random.Random(prefix)
    return [
        pb.Transaction(write={"puts": [{"key": rng.randbytes(2048).hex()} for _ in range(1000)]})
        for _ in range(10)
    ]


def account_name(index, digits):
    """As the genesis generates them."""
    name, word, mask = "", index, (1 << 64) - 1
    while len(name) < digits:
        word = (word + 0x9E3779B97F4A7C15) & mask
        word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9 & mask
        word = (word ^ word >> 27) * 0x94D049BB133111EB & mask
        word ^= word >> 31
        name += f"{word:016x}"
    return name or f"n{index:010}"


def refusal(node, transactions):
    with pytest.raises(grpc.RpcError) as raised:
        node.call("Submit", transactions=transactions)
    assert raised.value.details().startswith("invalid: ")
    return raised.value.details()


def set_least_memory(genesis, line):
    genesis.write_text(re.sub(r"(?m)^least_memory = .*", line, genesis.read_text()))


@pytest.fixture
def confine(cleanup):
    """Starts members again, each in a control group of the bound. Gives a check that none died."""

    def confine(cluster, names):
        for name in names:
            cluster.stop(name)
            group = cleanup.enter_context(memory_group(BOUND))
            cleanup.callback(cluster.manage, "stop", name, code=None)
            group.run("cluster", "start", "--dir", cluster.directory, name)
        cluster.converge()
        pids = [cluster.pid(name) for name in names]

        def check():
            assert [cluster.pid(name) for name in names] == pids
            for name, pid in zip(names, pids, strict=True):
                with open(f"/proc/{pid}/status") as status:
                    print(name, int(status.read().split("VmHWM:")[1].split()[0]) >> 10, "MiB")

        return check

    return confine


@pytest.mark.parametrize(
    "make",
    [
        largest_values,
        longest_keys,
        pytest.param(lambda prefix: tiny_puts(740_000, prefix), id="tiny_puts"),
    ],
)
def test_the_dearest_blocks_commit_within_the_bound_when_sent_at_once(make_cluster, confine, make):
    cluster = make_cluster("--memory", BOUND, validators=1)
    check = confine(cluster, ["v0", "stub0", "stub1"])

    def send(prefix):
        node, block = Connection(cluster), make(prefix)
        fields = {"as_block": True, "after_version": 0, "request_id": ord(prefix)}
        return insist(lambda: node.call("Submit", transactions=block, **fields)).version

    with ThreadPoolExecutor(3) as threads:
        assert sorted(threads.map(send, "abc")) == [1, 2, 3]
    check()


@pytest.mark.quiet
def test_the_stub_stays_within_the_bound_when_every_node_offers_64_mib(make_cluster, confine):
    cluster = make_cluster("--memory", BOUND)
    check = confine(cluster, ["stub0", "stub1"])
    entries = tomllib.loads((cluster.directory / "genesis.toml").read_text())["validator"]

    def send(number):
        node, block = Connection(cluster, entry=entries[number]), largest_values(str(number))
        fields = {"as_block": True, "after_version": 0, "request_id": number + 1}
        return insist(lambda: node.call("Submit", transactions=block, **fields)).version

    with ThreadPoolExecutor(4) as threads:
        assert sorted(threads.map(send, range(4))) == [1, 2, 3, 4]
    check()


@pytest.mark.quiet
def test_dear_blocks_that_arrive_during_a_slow_commit_stay_within_the_bound(make_cluster, cleanup):
    cluster = make_cluster("--memory", BOUND, "--allow-faults")
    entry = tomllib.loads((cluster.directory / "genesis.toml").read_text())["validator"][1]
    slow, other = Connection(cluster), Connection(cluster, entry=entry)
    block = largest_values("v")

    # A submission of its own is on its way in, and one of its stores is slow.
    link = Bottleneck(slow, allowed=63 * MIB)
    cleanup.callback(link.released.set)
    own = link.stall(pb.SubmitRequest(transactions=block))
    cleanup.callback(own.cancel)
    cluster.fault("v0", "hold op=write path=/data/write")
    for _ in range(12):
        insist(lambda: other.call("Submit", transactions=block, as_block=True))
        assert slow.call("GetStatus").process.peak_resident_bytes <= BOUND


def test_a_node_catches_up_on_the_dearest_blocks_within_the_bound(make_cluster, confine):
    cluster = make_cluster("--memory", BOUND, validators=1, followers=1)
    cluster.stop("f0")
    node = Connection(cluster)
    for block in (tiny_puts(740_000, "a"), tiny_puts(740_000, "b"), *map(largest_values, "cde")):
        node.call("Submit", transactions=block, as_block=True)
    confine(cluster, ["f0"])()
    assert cluster.converge()["version"] == 5


def test_a_node_that_is_far_behind_fetches_one_dear_block_at_a_time(make_cluster, confine):
    cluster = make_cluster("--memory", BOUND, validators=1, followers=1)
    cluster.stop("f0")
    # It asks for eight ranges of 16 versions at once.
    edit(cluster.directory / "f0/node.toml", "threads = 2", "threads = 8")
    node, dear = Connection(cluster), largest_values("v")[:15]
    for number in range(16 * 8 + 70):
        is_dear = number % 16 == 0 and number < 16 * 8
        node.call("Submit", transactions=dear if is_dear else [], as_block=True)
    confine(cluster, ["f0"])()


def test_millions_of_tiny_puts_are_refused_within_the_bound(make_cluster, confine):
    cluster = make_cluster("--memory", BOUND, validators=1)
    check = confine(cluster, ["v0"])
    node = Connection(cluster)
    assert "holds at most" in refusal(node, tiny_puts(100_000) * 60)
    assert "over the limit of 512.0 MiB" in refusal(node, tiny_puts(100_000) * 9)
    assert node.put("after", b"v").version == 1
    check()


def test_a_member_with_too_little_memory_says_how_much_it_needs(make_cluster):
    cluster = make_cluster("--memory", "256MiB", validators=1)
    cluster.down()
    for name in ("v0", "stub0"):
        config = cluster.directory / name / "node.toml"
        refused = tallyfold("node", "--config", config, "--memory", "255MiB", code=INVALID)
        assert "needs 256.0 MiB or more" in refused.stderr


def test_a_genesis_that_names_no_memory_still_runs_small_members(make_cluster):
    cluster = make_cluster("--memory", "128MiB", validators=1)
    cluster.submit([[open_account("alice", 7)]])
    root = cluster.converge()["state_root"]
    cluster.down()
    set_least_memory(cluster.directory / "genesis.toml", "")
    cluster.up()
    assert cluster.converge()["state_root"] == root
    assert "over the limit of 128.0 MiB" in refusal(Connection(cluster), tiny_puts(150_000))


def test_a_small_validator_takes_what_such_a_genesis_allows_others(make_cluster):
    cluster = make_cluster("--memory", "128MiB", validators=1, followers=1)
    cluster.down()
    set_least_memory(cluster.directory / "genesis.toml", "")
    for name in ("f0", "stub0", "stub1"):
        config = cluster.directory / name / "node.toml"
        config.write_text(config.read_text().replace('memory = "128MiB"', 'memory = "512MiB"'))
    for name in ("v0", "f0", "stub0", "stub1"):
        cluster.start(name)
    cluster.wait_until_serving()
    block = tiny_puts(150_000)
    assert "over the limit of 128.0 MiB" in refusal(Connection(cluster), block)
    (entry,) = tomllib.loads((cluster.directory / "followers.toml").read_text())["follower"]
    assert Connection(cluster, entry=entry).call("Submit", transactions=block).version == 1


def test_the_stub_refuses_what_a_node_with_another_genesis_passes_on(make_cluster):
    cluster = make_cluster(validators=1)
    set_least_memory(cluster.directory / "genesis.toml", 'least_memory = "128MiB"')
    for stub in ("stub0", "stub1"):
        cluster.stop(stub)
    for stub in ("stub0", "stub1"):
        cluster.start(stub)
    cluster.submit([[open_account("before", 1)]])
    node = Connection(cluster)
    version = cluster.converge()["version"]
    assert "ordering stub" in refusal(node, tiny_puts(150_000))
    assert node.put("after", b"v").version == version + 1


def test_blocks_above_a_lowered_limit_still_replay(make_cluster):
    cluster = make_cluster(validators=1, followers=1)
    cluster.stop("f0")
    assert Connection(cluster).call("Submit", transactions=tiny_puts(150_000)).version == 1
    set_least_memory(cluster.directory / "genesis.toml", 'least_memory = "128MiB"')
    cluster.start("f0")
    assert cluster.converge()["version"] == 1


def test_replay_and_submit_name_a_line_that_is_over_the_limit(make_cluster, tmp_path):
    deletes = [{"write": {"deletes": [f"{n}-{i}" for i in range(1000)]}} for n in range(128)]
    text = block_lines([[open_account("a", 1)], deletes])
    replay = ("replay", "--data", tmp_path / "data", "-", "--memory")
    assert "line 2: " in tallyfold(*replay, "128MiB", input=text, code=INVALID).stderr
    assert '"version":2' in tallyfold(*replay, "256MiB", input=text).stdout

    cluster = make_cluster("--memory", "128MiB", validators=1)
    assert "line 2: " in cluster.run("submit", "-", "--as-blocks", input=text, code=INVALID).stderr
    assert cluster.converge()["version"] == 0
    # Numbered transactions are sent in as many requests as the limit needs.
    assert len(cluster.submit([deletes])) == len(deletes)


def test_a_bound_above_the_control_groups_is_refused(make_cluster):
    cluster = make_cluster(validators=1)
    cluster.down()
    with memory_group(256 * MIB) as group:
        refused = group.run("node", "--config", cluster.directory / "v0/node.toml", code=INVALID)
    assert "allows only 256.0 MiB" in refused.stderr


def test_a_long_list_in_the_genesis_is_parsed_only_by_those_who_need_it(tmp_path, base_port, adopt):
    shape = ("--validators", 1, "--hosts", "127.0.0.1", "--base-port", base_port)
    cluster = adopt(tallyfold("cluster", "plan", "--dir", tmp_path, *shape).stdout.strip())
    genesis = cluster.directory / "genesis.toml"
    accounts = "".join(f"holder-{i} = {i}\n" for i in range(300_000))
    whole = f"{genesis.read_text()}[opening.accounts]\n{accounts}"
    config = ("--config", cluster.directory / "v0/node.toml")
    for command, mistake in [(("config", "check"), "holder-7 = 1"), (("node",), "late = -1")]:
        genesis.write_text(f"{whole}{mistake}\n")
        assert (
            f"line {len(whole.splitlines()) + 1}: "
            in tallyfold(*command, *config, code=INVALID).stderr
        )
    genesis.write_text(whole)
    cluster.up()
    assert [cluster.balance(f"holder-{i}") for i in (0, 150_000, 299_999)] == [0, 150_000, 299_999]
    with memory_group(64 * MIB) as group:
        group.run(
            "submit",
            "--cluster",
            cluster.directory,
            "-",
            input=block_lines([[open_account("a", 1)]]),
        )


@pytest.mark.parametrize("digits", [0, 64])
@pytest.mark.quiet
def test_the_most_transfers_commit_within_the_bound_over_a_large_state(
    make_cluster, confine, digits
):
    accounts = int(os.environ.get("TALLYFOLD_LARGE_ACCOUNTS", 4_000_000))
    named = ("--name-digits", digits) if digits else ()
    cluster = make_cluster("--memory", BOUND, "--accounts", accounts, *named, validators=1)
    check = confine(cluster, ["v0", "stub0", "stub1"])
    node, rng = Connection(cluster), random.Random(1)
    # Ordinary traffic fills the cache first.
    cluster.run("load", "--seconds", 5, "--skew", "uniform", "--quiet")
    for _ in range(2):
        names = [account_name(rng.randrange(accounts), digits) for _ in range(200_000)]
        block = [
            {
                "transfer": {"from": source, "to": target, "amount": 1},
                "client": source,
                "sequence": 1,
            }
            for source, target in zip(names[::2], names[1::2], strict=True)
        ]
        receipts = node.call("Submit", transactions=block, as_block=True).receipts
        assert sum(receipt.outcome == pb.OUTCOME_OK for receipt in receipts) > 90_000
    cluster.run("load", "--seconds", 3, "--skew", "uniform", "--quiet")
    assert len(node.call("Submit", transactions=largest_values("v"), as_block=True).receipts) == 16
    check()
