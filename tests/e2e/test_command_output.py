"""What the commands print, and what they do when they cannot."""

import hashlib
import shutil
import subprocess

import harness
import pytest
from harness import PATIENCE_SECONDS, block_lines, json_lines, open_account, tallyfold, transfer
from relay import in_place_of_follower
from saved_data import rewind_pin
from test_payments import PAYMENT, submit

IO = 9


def shell(cluster, redirections, *arguments):
    command = [harness.BINARY, *arguments, "--cluster", cluster.directory]
    return subprocess.run(
        ["sh", "-c", f'exec "$@" {redirections}', "sh", *map(str, command)],
        capture_output=True,
        text=True,
        timeout=PATIENCE_SECONDS,
    )


@pytest.mark.parametrize("redirection", ["2>/dev/full", "2>&-"])
def test_a_log_that_cannot_be_written_changes_no_exit_code(bank, tmp_path, redirection):
    (file := tmp_path / "pay.jsonl").write_text(PAYMENT)
    for command, code in (
        (("submit", file), 0),
        (("submit", file), harness.EXISTS),
        (("receipt", "nobody", 1), harness.NOT_FOUND),
        (("export",), 0),
    ):
        result = shell(bank, redirection, *command)
        assert result.returncode == code
    assert {"account": "bob", "balance": 10} in json_lines(result.stdout)


@pytest.mark.parametrize("redirection", [">/dev/full", ">&- <&-"])
def test_submit_sends_no_more_once_it_cannot_print(bank, tmp_path, redirection):
    (file := tmp_path / "pay.jsonl").write_text(PAYMENT * 3)
    result = shell(bank, redirection, "submit", "--as-blocks", file)
    assert (result.returncode, bank.balance("bob")) == (IO, 10)
    assert "the first 1 transactions were acknowledged" in result.stderr

    file.write_text(block_lines([[transfer("alice", "carol", 0)]] * 12_000))
    assert shell(bank, redirection, "submit", "--client", "many", file).returncode == IO
    assert bank.get("client", "many")["sequence"] <= 5000


@pytest.mark.parametrize("redirection", ["<&-", "<&- >&- 2>&-"])
def test_a_closed_standard_input_is_an_error(bank, redirection):
    for file in ("-", "/dev/stdin"):
        assert shell(bank, redirection, "submit", file).returncode == IO


def test_a_file_goes_on_under_the_name_that_an_earlier_release_gave_it(bank):
    text = PAYMENT * 2
    submit(bank, PAYMENT, "--client", hashlib.sha256(text.encode()).hexdigest())
    assert [line.get("replayed") for line in json_lines(submit(bank, text).stdout)] == [True, None]
    submit(bank, text, code=harness.EXISTS)
    assert bank.balance("bob") == 20


def verify_proof(cluster, file):
    return tallyfold("verify-proof", "--genesis", cluster.directory / "genesis.toml", file).stdout


def test_a_proof_shows_the_whole_name_and_nothing_that_steers_a_terminal(bank, tmp_path):
    name = "zoë/" * 100 + "\x1b\x9b\u202eescrow"
    (line,) = bank.submit([[open_account(name, 5)]])
    bank.run("get", "--save", tmp_path / "read", "account", name)
    assert '"' + "zoë/" * 100 + r'\x1b\u009b\u202eescrow"' in verify_proof(bank, tmp_path / "read")
    bank.run("transaction", "--save", tmp_path / "transaction", line["version"], 0)
    assert not {"\x1b", "\x9b", "\u202e"} & set(verify_proof(bank, tmp_path / "transaction"))


def test_the_largest_saved_proof_is_read_back(bank, tmp_path):
    # A real one of 265 MiB takes much longer to make and to check than one that is padded.
    bank.run("get", "--save", file := tmp_path / "proof", "account", "alice")
    with open(file, "a") as padded:
        padded.write(" " * (270 << 20))
    try:
        assert "balance 1000" in verify_proof(bank, file)
    finally:
        file.unlink()


def test_a_state_root_is_read_as_hex(bank):
    root = bank.converge()["state_root"]
    assert bank.run("export", "--state-root", root.upper()).stdout == bank.run("export").stdout
    for wrong in (root[:-2], root + "."):
        refused = bank.run("export", "--state-root", wrong, code=harness.INVALID)
        assert "64 hex digits" in refused.stderr


def test_an_export_keeps_to_one_history(make_cluster, tmp_path):
    cluster = make_cluster("--accounts", 20_000, validators=1, followers=1)
    data, pages = cluster.directory / "v0/data", []

    def export(*options, code=0):
        return cluster.run("export", "--node", "f0", "--version", 2, *options, code=code)

    def restart(between):
        cluster.down()
        between()
        for member in ("stub0", "stub1", "v0"):
            cluster.start(member)
        cluster.wait_for_state("v0", "serving")

    def go_back():
        shutil.rmtree(data)
        shutil.copytree(tmp_path / "image", data)
        rewind_pin(cluster, "v0")

    cluster.submit([[]], "--as-blocks")
    restart(lambda: shutil.copytree(data, tmp_path / "image"))
    cluster.submit([[open_account("given up", 1)]], "--as-blocks")
    with in_place_of_follower(cluster) as relay:
        relay.tamper = lambda method, reply: pages.append(reply)
        export()
    assert len(pages) > 1
    old_root = pages[0].confirmation.header.state_root.hex()
    restart(go_back)
    cluster.submit([[open_account("kept", 1)]], "--as-blocks")

    with in_place_of_follower(cluster) as relay:
        export("--state-root", old_root, "--after", "a/n0000000001", code=harness.MISMATCH)
        first = pages[:1]
        relay.tamper = lambda method, reply: first and reply.CopyFrom(first.pop())
        assert old_root in export(code=harness.MISMATCH).stderr
