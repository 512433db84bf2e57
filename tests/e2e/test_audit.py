"""What an auditor uses: `export`, and proofs that are saved and checked offline."""

import base64
import hashlib
import json
import shutil
import subprocess
from contextlib import closing

import grpc
import pytest
from harness import (
    BINARY,
    EXISTS,
    INVALID,
    NOT_FOUND,
    NOT_YET_COMMITTED,
    json_lines,
    open_account,
    tallyfold,
    transfer,
)
from relay import Relay
from tallyfold import Network
from test_readers import Connection

CORRUPT = 10
ACCOUNTS = 40_000
PREFIXES = {"account": "a/", "record": "r/", "client": "c/"}


def put(key, value):
    return {"write": {"puts": [{"key": key, "value": base64.b64encode(value).decode()}]}}


def state_key(line):
    kind = next(iter(line))
    return PREFIXES[kind] + line[kind]


def in_hash_order(lines):
    return sorted(lines, key=lambda line: hashlib.sha256(state_key(line).encode()).digest())


def export(cluster, *options, **expected):
    return json_lines(cluster.run("export", *options, **expected).stdout)


def test_an_export_is_the_whole_state_at_one_version_and_resumes(make_cluster):
    cluster = make_cluster("--accounts", ACCOUNTS, validators=1)
    opening = [{"account": f"n{n:010}", "balance": 10**12} for n in range(ACCOUNTS)]
    assert export(cluster) == in_hash_order(opening)

    records = {"empty": b"", "zoë\n": b"x", "large": bytes(4 << 20), "large too": bytes(1 << 20)}
    block = [open_account("rich", 2**64 - 1), *(put(*record) for record in records.items())]
    version = cluster.submit([block], "--client", "me")[-1]["version"]
    cluster.submit([[transfer("rich", "n0000000001", 5), {"write": {"deletes": ["empty"]}}]])
    expected = in_hash_order(
        [
            *opening,
            {"account": "rich", "balance": str(2**64 - 1)},
            *({"record": k, "value": base64.b64encode(v).decode()} for k, v in records.items()),
            {"client": "me", "sequence": len(block)},
        ]
    )
    assert export(cluster, "--version", version) == expected
    for done in (0, 12_345, len(expected) - 1):
        after = ("--after", state_key(expected[done]))
        assert export(cluster, "--version", version, *after) == expected[done + 1 :]

    assert export(cluster, "--version", version, "--after", "a/mistyped", code=NOT_FOUND) == []
    assert export(cluster, "--after", "a/rich", code=INVALID) == []
    assert export(cluster, "--version", 9, code=NOT_YET_COMMITTED) == []
    with open("/dev/full", "w") as full:
        command = [BINARY, "export", "--cluster", cluster.directory]
        assert "cannot write" in subprocess.run(command, stdout=full, stderr=-1, text=True).stderr

    # A stock client follows `next`, and needs to know nothing of prefixes.
    node = Connection(cluster)
    pages = [node.call("GetStatePage", version=version)]
    while pages[-1].HasField("next"):
        fields = {field.name: value for field, value in pages[-1].next.ListFields()}
        pages.append(node.call("GetStatePage", **fields))
    keys = [entry.key.decode() for page in pages for entry in page.entries]
    assert [key for key in keys if key != "m/ledger"] == list(map(state_key, expected))
    assert all(page.ByteSize() < 1 << 20 for page in pages if len(page.entries) > 1)
    for bad in ({"from": b"short"}, {"prefix_bits": 257}):
        refused = node.start("GetStatePage", **bad).exception()
        assert refused.code() == grpc.StatusCode.INVALID_ARGUMENT
    assert not node.call("GetStatePage", prefix_bits=256).entries


def test_an_export_prints_nothing_that_is_unproved(make_cluster, tmp_path):
    cluster = make_cluster("--accounts", ACCOUNTS, validators=1, followers=1)
    cluster.submit([[open_account("a", 1)], [open_account("b", 1)]], "--as-blocks")
    truth = export(cluster)
    network = Network.load(cluster.directory)
    node = network.endpoints[0]

    def on_later_pages(**fields):
        def rewrite(_, request):
            if any(getattr(request, "from")):
                for name, value in fields.items():
                    setattr(request, name, value)

        return rewrite

    lies = [
        ("tamper", lambda _, reply: reply.entries.pop()),
        ("tamper", lambda _, reply: setattr(reply.entries[0], "value", bytes(8))),
        ("tamper", lambda _, reply: setattr(reply, "prefix_bits", reply.prefix_bits - 1)),
        ("tamper", lambda _, reply: reply.confirmation.certificate.ClearField("votes")),
        ("rewrite", on_later_pages(version=1)),
        ("rewrite", on_later_pages(**{"from": b"\xff" * 32})),
    ]
    with closing(Relay(node, network.identity)) as relay:
        through = tmp_path / "through"
        shutil.copytree(cluster.directory / "client", through / "client")
        genesis = (cluster.directory / "genesis.toml").read_text()
        genesis = genesis.replace(node.address, relay.endpoint.address)
        pems = (pem.decode().strip() for pem in (node.certificate, relay.endpoint.certificate))
        (through / "genesis.toml").write_text(genesis.replace(*pems))

        def export_through(**expected):
            return json_lines(tallyfold("export", "--cluster", through, **expected).stdout)

        # The command works out for itself where the next page begins.
        relay.tamper = lambda _, reply: reply.ClearField("next")
        assert export_through() == truth
        for hook, lie in lies:
            relay.tamper = relay.rewrite = lambda method, message: None
            setattr(relay, hook, lie)
            printed = export_through(code=CORRUPT)
            assert printed == truth[: len(printed)]

        # With an honest node to turn to, a lie costs only time.
        shutil.copy(cluster.directory / "followers.toml", through)
        relay.tamper = lambda _, reply: reply.entries.pop()
        assert export_through() == truth
        proved = tallyfold("get", "--cluster", through, "--prove", "--json", "account", "a")
        assert json.loads(proved.stdout)["balance"] == 1


@pytest.fixture
def saved(make_cluster, tmp_path):
    """Proofs from a cluster that has since stopped, and a function that verifies one."""
    cluster = make_cluster(validators=1)

    def save(name, *command, **expected):
        return cluster.run(*command, "--json", "--save", tmp_path / name, **expected).stdout

    printed = {"genesis": save("genesis", "get", "account", "a")}
    cluster.submit([[open_account("a", 70), open_account("b", 0)]])
    cluster.submit([[transfer("a", "b", 30), put("k", b"v")]])
    for name, command in {
        "old": ("get", "account", "a", "--version", 1),
        "record": ("get", "record", "k"),
        "absent": ("get", "account", "nobody"),
        "payment": ("transaction", 2, 0),
    }.items():
        printed[name] = save(name, *command)
    assert save("old", "get", "account", "b", code=EXISTS) == ""
    cluster.down()
    shutil.copy(cluster.directory / "genesis.toml", tmp_path / "genesis.toml")

    def verify(name, genesis=tmp_path / "genesis.toml", **expected):
        return tallyfold(
            "verify-proof", "--json", "--genesis", genesis, tmp_path / name, **expected
        )

    return {name: json.loads(text) for name, text in printed.items()}, verify


def test_a_saved_proof_is_verified_with_only_the_genesis_file(saved, make_cluster, tmp_path):
    printed, verify = saved
    keys = {
        "genesis": {"account": "a"},
        "old": {"account": "a"},
        "record": {"record": "k"},
        "absent": {"account": "nobody"},
        "payment": {},
    }
    for name, key in keys.items():
        assert json.loads(verify(name).stdout) == printed[name] | key | {"verified": True}
    assert printed["old"]["balance"] == 70

    for name, true, false, code in (
        ("old", '"balance": "70"', '"balance": "71"', CORRUPT),
        ("old", '"account": "a"', '"account": "b"', CORRUPT),
        ("old", '"version": "1"', '"version": "2"', CORRUPT),
        ("absent", '"account": "nobody"', '"account": "a"', CORRUPT),
        ("payment", '"amount": "30"', '"amount": "3"', CORRUPT),
        ("payment", '"version": "2"', '"version": "2", "index": 1', CORRUPT),
        ("payment", '"format": 1', '"format": 1, "note": "paid twice"', INVALID),
        ("payment", "{", "", INVALID),
    ):
        text = (tmp_path / name).read_text()
        assert true in text
        (tmp_path / "forged").write_text(text.replace(true, false, 1))
        assert verify("forged", code=code).stdout == ""

    another = make_cluster(validators=1).directory / "genesis.toml"
    for name in keys:
        assert verify(name, another, code=None).returncode != 0
