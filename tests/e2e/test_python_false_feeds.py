"""A false node neither stalls the Python client's stream, nor gets an honest one blamed."""

import logging
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace

import pytest
from harness import PATIENCE_SECONDS, wait_for
from relay import Refusal, Relay, failing, honest
from tallyfold import Client, Network, Write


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


def test_a_silent_node_that_calls_an_old_version_fresh_is_left(bank, nodes):
    client, false, _, threads = nodes
    version = commit(bank, Write())

    def stay_silent(method, is_waiting):
        if method == "Subscribe":
            wait_for(lambda: not is_waiting(), "the subscription to run out")
            raise ConnectionError("silent")

    false.delay = stay_silent
    false.tamper = lambda method, reply: setattr(reply, "version", version - 1)
    assert threads.submit(next, client.blocks(version)).result(PATIENCE_SECONDS).version == version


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
