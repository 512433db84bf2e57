"""A false node neither stalls the Python client's stream, nor gets an honest one blamed."""

import logging
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace

import pytest
from harness import PATIENCE_SECONDS, transfer, wait_for
from relay import Refusal, Relay, failing, honest
from tallyfold import Client, Network, Write
from tallyfold.v1 import ledger_pb2 as pb


@pytest.fixture
def nodes(bank, cleanup):
    """A client and its two nodes, of which it has chosen the first."""
    network = Network.load(bank.directory)
    chosen, other = (
        cleanup.enter_context(closing(Relay(network.endpoints[0], network.identity)))
        for _ in range(2)
    )
    network = replace(network, endpoints=[chosen.endpoint, other.endpoint])
    threads = cleanup.enter_context(ThreadPoolExecutor(1))
    client = cleanup.enter_context(
        Client(network, attempt_seconds=1, timeout_seconds=PATIENCE_SECONDS)
    )
    other.rewrite = failing("GetHeader", Refusal("not_ready"))
    client.header()
    other.rewrite = honest
    return client, chosen, other, threads


def commit(cluster, *operations):
    with Client(cluster.directory, timeout_seconds=PATIENCE_SECONDS) as client:
        return client.submit(operations)[0].version


def keep_behind(node, version):
    """Makes it look like an idle ledger that has yet to commit this version."""

    def stay_silent(method, is_waiting):
        if method == "Subscribe":
            wait_for(lambda: not is_waiting(), "the subscription to run out")
            raise ConnectionError("silent")

    node.delay = stay_silent
    node.tamper = lambda method, reply: setattr(reply, "version", version - 1)


def test_a_silent_node_that_calls_an_old_version_fresh_is_left(bank, nodes):
    client, false, _, threads = nodes
    version = commit(bank, Write())
    keep_behind(false, version)
    assert threads.submit(next, client.blocks(version)).result(PATIENCE_SECONDS).version == version


def test_an_old_version_does_not_make_a_used_number_unused(bank, nodes):
    client, false, _, _ = nodes
    bank.submit([[transfer("alice", "bob", 1)]], "--client", "teller")
    false.rewrite = lambda method, request: method == "GetBatch" and setattr(request, "version", 1)
    assert client.receipt(1, client="teller").ok


def test_an_old_version_does_not_pass_for_going_back(bank, nodes):
    _, false, _, _ = nodes
    bank.submit([[transfer("alice", "bob", 1)]], "--client", "teller")
    lies = []

    def call_it_unsigned_once(method, reply):
        if method == "Submit" and not lies:
            lies.append(method)
            reply.receipts[0].outcome = pb.OUTCOME_UNSIGNED

    def explain_by_the_past(method, request):
        if method == "GetBatch" and lies == ["Submit"]:
            lies.append(method)
            request.version = 1

    false.tamper, false.rewrite = call_it_unsigned_once, explain_by_the_past
    network = replace(Network.load(bank.directory), endpoints=[false.endpoint])
    with Client(network, name="teller", timeout_seconds=PATIENCE_SECONDS) as teller:
        assert teller.transfer("alice", "bob", 2).ok and teller.transfer("alice", "bob", 4).ok
    assert (len(lies), bank.balance("bob")) == (2, 7)


def test_an_idle_stream_stays_beside_a_node_that_has_more_but_nothing_fresh(bank, nodes, caplog):
    client, chosen, left_out, threads = nodes
    version, asked = commit(bank, Write()), []

    def give_nothing_fresh(method, request):
        asked.append(method)
        if method != "GetHeader" or not request.HasField("version"):
            raise Refusal("unavailable")

    keep_behind(chosen, version)
    left_out.rewrite = give_nothing_fresh
    with caplog.at_level(logging.INFO, "tallyfold"):
        threads.submit(next, client.blocks(version))
        wait_for(lambda: len(asked) >= 3, "the stream to ask the other node")
    assert "which another node holds" not in caplog.text


def test_a_false_part_is_not_blamed_on_the_node_that_sends_the_rest(bank, nodes, caplog):
    client, false, other, _ = nodes
    version = commit(bank, *(Write({key: bytes(1 << 20)}) for key in "abc"))

    def spoil_and_break_off(method, part):
        if part.last:
            raise ConnectionError("lost")
        part.transactions[0].ClearField("outcome")

    false.tamper = spoil_and_break_off
    with caplog.at_level(logging.WARNING, "tallyfold"):
        assert len(next(client.blocks(version)).transactions) == 3
    assert other.endpoint.name not in caplog.text


def test_a_stream_is_read_from_the_node_that_the_client_has_moved_to(bank, nodes, caplog):
    client, false, other, _ = nodes
    first, second = commit(bank, Write()), commit(bank, Write())
    false.tamper = lambda method, part: part.version == second and part.transactions.pop()
    blocks = client.blocks(first)
    assert next(blocks).version == first
    false.rewrite = failing("GetHeader", Refusal("not_ready"))
    client.header()
    with caplog.at_level(logging.WARNING, "tallyfold"):
        assert next(blocks).version == second
    assert other.endpoint.name not in caplog.text
