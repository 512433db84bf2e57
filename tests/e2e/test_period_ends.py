"""A statement of a period that has ended has every line that the period will ever have."""

import time

import grpc
import pytest
from harness import (
    UNAVAILABLE,
    block_lines,
    json_lines,
    spawn,
    transfer,
    wait_for,
)
from tallyfold import UnavailableError
from test_statement_periods import NEVER, WHOLE, Ledger
from test_statements import only


def now_ms():
    return time.time_ns() // 10**6


def test_a_block_that_an_outage_delays_is_on_its_periods_statement(make_cluster, cleanup, tmp_path):
    cluster = make_cluster("--rules", 1, "--allow-faults", validators=1)
    ledger = cleanup.enter_context(Ledger(cluster))
    ledger.pay(1)
    (tmp_path / "file").write_text(block_lines([[transfer("alice", "bob", 1)]]))
    cluster.fault("v0", "hold op=sync store=transactions")
    cleanup.callback(spawn("submit", "--cluster", cluster.directory, tmp_path / "file").kill)
    wait_for(lambda: ledger.node.call("GetStatus").ordered == 2, "the block to be ordered")
    cluster.kill("stub0", "stub1")
    cluster.fault("v0", "clear")
    end = now_ms()

    asked = ("--json", "--timeout", "5s", "--to-time", end, "account", "bob")
    for options in ((), ("--entries",)):
        done = cluster.run("statement", *options, *asked, code=UNAVAILABLE)
        assert json_lines(done.stdout) and "may lack lines after version 1" in done.stderr
    with only(cluster, "v0", timeout_seconds=5) as client:
        for ask in (client.statement, client.entries):
            lines = ask("bob", to_time=end)
            assert next(lines).version == 1
            pytest.raises(UnavailableError, list, lines).match("may lack lines after version 1")
    with pytest.raises(grpc.RpcError, match="versions after 1 may still be within it"):
        ledger.node.call("GetEntries", account="bob", to_time=end)
    assert ledger.by_command("--version", 1, to_time=end) == ([1], WHOLE)

    cluster.up()
    first, second = ledger.statement(0, end), ledger.statement(end + 1, NEVER)
    assert (first, second) == (([2, 1], WHOLE), ([], WHOLE))


def test_any_reader_can_end_a_period_of_an_idle_ledger(make_cluster, cleanup):
    cluster = make_cluster("--rules", 1, validators=1, followers=1)
    ledger = cleanup.enter_context(Ledger(cluster, "f0"))
    client = ledger.clients[0]
    ledger.pay(1)
    for ask in (
        lambda end: ledger.by_command(to_time=end),
        lambda end: ledger.by_python(client.statement("bob", to_time=end)),
        lambda end: ledger.by_api(to_time=end),
    ):
        end, before = now_ms(), client.header().version
        assert ask(end) == ask(end) == ask(NEVER) == ([1], WHOLE)
        assert client.version_at(end).final and client.header().version == before + 1
