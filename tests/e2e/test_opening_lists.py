"""A genesis takes all of an export. A long list is built within the bound, or refused."""

import json
import os
import signal

import pytest
from harness import EXISTS, INVALID, PRUNED, block_lines, json_lines, tallyfold, transfer, wait_for
from tallyfold import Client, Transfer
from test_readers import SANITIZED, Connection
from test_sync import status_of, wipe
from test_too_little import peak_bytes

ACCOUNTS = 1_500_000


def name(index):
    return f"DE89-3704-0044-0532-{index:012}"


def with_long_list(make_cluster, memory, header="[opening.accounts]"):
    cluster = make_cluster("--memory", memory, validators=1)
    cluster.down()
    wipe(cluster, "v0")
    with open(cluster.directory / "genesis.toml", "a") as genesis:
        genesis.write(header + "\n")
        genesis.writelines(f'"{name(i)}" = {1_000_000 + i}\n' for i in range(ACCOUNTS))
    return cluster


@pytest.mark.skipif(SANITIZED, reason="a sanitizer takes memory of its own")
def test_a_first_start_on_a_long_opening_list_stays_within_the_bound(make_cluster):
    cluster = with_long_list(make_cluster, "256MiB")
    tallyfold("permit", "--config", cluster.directory / "v0/node.toml", "--version", 0)
    cluster.up()
    node = Connection(cluster)
    for index in range(0, ACCOUNTS, 49_999):
        assert node.call("GetAccount", account=name(index)).entry.balance == 1_000_000 + index
    node.check_peak()


def test_a_list_that_cannot_fit_is_refused_with_the_memory_that_it_needs(make_cluster):
    config = with_long_list(make_cluster, "192MiB").directory / "v0/node.toml"
    assert "lists need 225MiB" in tallyfold("node", "--config", config, code=INVALID).stderr


def test_a_header_may_be_spaced_and_quoted(make_cluster):
    cluster = with_long_list(make_cluster, "192MiB", '  [ opening . "accounts" ]  # Of 2030.')
    refused = tallyfold("node", "--config", cluster.directory / "v0/node.toml", code=INVALID)
    assert "lists need 225MiB" in refused.stderr


@pytest.mark.skipif(SANITIZED, reason="a sanitizer takes memory of its own")
def test_a_reload_holds_no_long_list_again(make_cluster):
    cluster = with_long_list(make_cluster, "256MiB")
    cluster.start("stub0")
    wait_for(lambda: status_of(cluster, "stub0"), "the stub to read its files")
    before = peak_bytes(cluster, "stub0")
    os.kill(cluster.pid("stub0"), signal.SIGHUP)
    wait_for(lambda: "reloaded its files" in cluster.log("stub0"), "the reload")
    assert peak_bytes(cluster, "stub0") < before + (20 << 20)


@pytest.mark.skipif(SANITIZED, reason="a sanitizer takes memory of its own")
@pytest.mark.parametrize(
    ("whole", "entry", "between"),
    [("{}", "accounts.{} = 1", "\n"), ("accounts = {{{}}}", "{} = '''1'''", ", ")],
    ids=["dotted", "inline"],
)
def test_a_list_outside_a_table_of_its_own_stays_within_the_bound(
    make_cluster, whole, entry, between
):
    cluster = make_cluster("--memory", "192MiB", validators=1)
    cluster.down()
    genesis = cluster.directory / "genesis.toml"
    listed = whole.format(between.join(entry.format(name(i)) for i in range(700_000))) + "\n"
    genesis.write_text(genesis.read_text().replace("[opening]\n", "[opening]\n" + listed))
    wipe(cluster, "v0")
    tallyfold("permit", "--config", cluster.directory / "v0/node.toml", "--version", 0)
    cluster.up()
    assert [cluster.get("account", name(i))["found"] for i in (0, 699_999, 700_000)] == [
        True,
        True,
        False,
    ]
    assert max(peak_bytes(cluster, member) for member in ("stub0", "v0")) <= 192 << 20


def with_opening(make_cluster, text):
    cluster = make_cluster(validators=1)
    cluster.down()
    wipe(cluster, "v0")
    with open(cluster.directory / "genesis.toml", "a") as genesis:
        genesis.write(text)
    return cluster


@pytest.mark.parametrize("idle_clients", [0, 20_000], ids=["short", "long"])
def test_an_exported_ledger_keeps_its_clients_numbers(bank, make_cluster, idle_clients):
    payment = [[transfer("alice", "bob", 10), {"write": {"puts": [{"key": "k", "value": ""}]}}]]
    bank.submit(payment)
    bank.submit(payment, "--client", "payroll")
    state = json_lines(bank.run("export").stdout)
    state += [{"client": f"invoice-{n:08}", "sequence": 1} for n in range(idle_clients)]
    text = ""
    for kind, field in (("account", "balance"), ("record", "value"), ("client", "sequence")):
        lines = (f"{json.dumps(e[kind])} = {json.dumps(e[field])}\n" for e in state if kind in e)
        text += f"[opening.{kind}s]\n" + "".join(lines)
    new = with_opening(make_cluster, text)
    tallyfold("permit", "--config", new.directory / "v0/node.toml", "--version", 0)
    new.up()
    assert sorted(json_lines(new.run("export").stdout), key=str) == sorted(state, key=str)

    for _ in range(2):  # At version 0, and then above it.
        new.run("submit", "-", input=block_lines(payment), code=EXISTS)
        new.run("submit", "-", "--client", "payroll", input=block_lines(payment), code=PRUNED)
        new.submit([[]], "--as-blocks")
    with Client(new.directory, name="payroll") as client:
        assert client.submit([Transfer("alice", "carol", 1)])[0].ok
    assert (new.balance("bob"), new.get("client", "payroll")["sequence"]) == (20, 3)


@pytest.mark.parametrize(
    "text",
    [
        "[opening.clients]\npayroll = -1\n",
        '[opening.clients]\n"" = 1\n',
        "[opening.holds]\npayroll = 1\n",
        "[opening.clients]\n" + "".join(f"invoice-{n % 20_000:08} = 1\n" for n in range(20_001)),
    ],
    ids=["negative", "unnamed", "unknown", "repeated"],
)
def test_a_genesis_refuses_a_line_that_it_cannot_take(make_cluster, text):
    config = with_opening(make_cluster, text).directory / "v0/node.toml"
    assert "genesis.toml" in tallyfold("config", "check", config, code=INVALID).stderr
