"""A genesis names a file of export's lines, which is read in any order and in bounded memory."""

import base64
import hashlib
import json

import pytest
from harness import INVALID, MISMATCH, NOT_FOUND, json_lines, tallyfold, transfer, wait_for
from test_opening_lists import name, with_opening
from test_readers import SANITIZED, Connection
from test_sync import status_of

ALICE = b'{"account":"alice","balance":7}\n'


def naming(contents):
    return f'file = "state.jsonl"\nfile_sha256 = "{hashlib.sha256(contents).hexdigest()}"\n'


class Ledger:
    def __init__(self, make_cluster):
        self.cluster = with_opening(make_cluster, "")
        self.config = self.cluster.directory / "v0/node.toml"
        self.file = self.cluster.directory / "state.jsonl"
        self.genesis = self.cluster.directory / "genesis.toml"
        self.plain = self.genesis.read_text()

    def open_with(self, contents):
        self.file.write_bytes(contents)
        self.genesis.write_text(self.plain.replace("[opening]\n", "[opening]\n" + naming(contents)))

    def start(self):
        tallyfold("permit", "--config", self.config, "--version", 0)
        self.cluster.up()

    def refusal(self, code):
        """Both the check and a first start refuse, in the same words."""
        check = tallyfold("config", "check", self.config, code=code).stderr
        start = tallyfold("node", "--config", self.config, code=code).stderr
        assert check.strip()[-30:] in start
        return check


def test_an_export_opens_a_ledger_that_then_needs_no_file(bank, make_cluster):
    large = base64.b64encode(bytes(range(256)) * (1 << 14)).decode()
    puts = [{"key": "empty", "value": ""}, {"key": "zoë\n", "value": large}]
    rich = {"open": {"account": "rich", "balance": 2**64 - 1}}
    bank.submit([[transfer("alice", "bob", 10), rich, {"write": {"puts": puts}}]])
    lines = bank.run("export").stdout.splitlines()
    new = Ledger(make_cluster)
    # As an editor on Windows might save it, and in another order.
    new.open_with("\r\n\r\n".join(reversed(lines)).encode("utf-8-sig"))
    new.start()
    assert json_lines(new.cluster.run("export").stdout) == [json.loads(line) for line in lines]

    new.cluster.submit([[transfer("bob", "alice", 3)]])
    new.cluster.down()
    new.file.unlink()
    new.cluster.up()
    assert new.cluster.get("account", "bob", "--prove")["balance"] == bank.balance("bob") - 3


def test_a_standby_that_would_refuse_every_hold_says_so_in_its_status(make_cluster):
    new = Ledger(lambda **options: make_cluster("--rules", 1, **options))
    cluster = new.cluster
    new.open_with(ALICE)
    new.start()
    (standby,) = {"stub0", "stub1"} - {cluster.ordering_stub()}
    cluster.stop(standby)
    new.file.unlink()
    (cluster.directory / standby / f"{standby}.holds").unlink()
    cluster.start(standby)
    wait_for(lambda: "every hold" in status_of(cluster, standby).get("reason", ""), "its reason")

    cluster.stop(standby)
    new.file.write_bytes(ALICE)
    cluster.start(standby)
    wait_for(lambda: (seen := status_of(cluster, standby)) and not seen.get("reason"), "no reason")


@pytest.mark.skipif(SANITIZED, reason="a sanitizer takes memory of its own")
def test_a_file_larger_than_memory_loads_within_the_bound(make_cluster):
    new = Ledger(lambda **options: make_cluster("--memory", "192MiB", **options))
    names = [name(i) * 4 for i in range(1_500_000)]
    new.open_with(
        "".join(f'{{"account":"{n}","balance":{i}}}\n' for i, n in enumerate(names)).encode()
    )
    assert new.file.stat().st_size > 192 << 20
    new.start()
    node = Connection(new.cluster)
    for index in range(0, len(names), 49_999):
        assert node.call("GetAccount", account=names[index]).entry.balance == index
    node.check_peak()


def test_a_mistake_is_named_before_anything_is_built(make_cluster):
    new = Ledger(make_cluster)
    for contents, cause in [
        (ALICE + b'{"account":"bob","balance":-1}\n', 'line 2: "balance" must be'),
        (ALICE + b'\n{"account":"bob","balance":1,"colour":2}\n', "line 3: an account has"),
        (b"", "it is empty"),
        ("\r\n".encode("utf-8-sig"), "it is empty"),
        (b'{"loan":"a"}\n', "no kind of line"),
        (b'{"account":"","balance":1}\n', "line 1"),
        (ALICE + b'{"account":"bob","bal', "line 2: each line must be one whole"),
        (ALICE + b'{"client":"c","sequence":1}\n' + ALICE, '"a/alice" is listed twice'),
        (ALICE * 500_000, '"a/alice" is listed twice'),
        (ALICE.decode().encode("utf-16"), "not UTF-8"),
        (b"[" + ALICE.replace(b"\n", b",") * 500_000, "line 1: it is too long"),
    ]:
        new.open_with(contents)
        assert cause in new.refusal(INVALID)

    new.open_with(ALICE)
    new.file.write_bytes(ALICE.replace(b"7", b"8"))
    assert "its SHA-256 is" in new.refusal(MISMATCH)
    new.file.unlink()
    assert "state.jsonl" in new.refusal(NOT_FOUND)
    new.genesis.write_text(new.genesis.read_text() + "[opening.accounts]\nbob = 1\n")
    assert "nothing else can be listed" in new.refusal(INVALID)

    new.open_with(ALICE)
    new.start()
    assert new.cluster.balance("alice") == 7
