"""Bad arguments and files come out of the Python client as its own error."""

import math
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest
from harness import PATIENCE_SECONDS
from tallyfold import Client, DidNotRun, Genesis, Header, InvalidError, Network, Open
from test_access import edit


def test_a_timeout_is_above_zero_and_may_be_infinite(bank):
    for name in ("timeout_seconds", "attempt_seconds"):
        for seconds in (math.nan, 0, -1, None, "5"):
            with pytest.raises(InvalidError, match=name):
                Client(bank.directory, **{name: seconds})
    for seconds in (math.inf, 1e18, 10**400):
        with Client(bank.directory, timeout_seconds=seconds, attempt_seconds=seconds) as client:
            assert "down" not in [node.state for node in client.status()]
            assert client.transfer("alice", "bob", 1).ok


def test_status_keeps_to_the_timeout(bank):
    with (
        ThreadPoolExecutor(1) as thread,
        Client(bank.directory, timeout_seconds=1, attempt_seconds=math.inf) as client,
    ):
        client.status()
        bank.pause("v0")
        try:
            nodes = thread.submit(client.status).result(PATIENCE_SECONDS)
        finally:
            bank.resume("v0")
    assert {node.name: node.state for node in nodes}["v0"] == "down"


def test_only_a_header_is_taken_for_one(bank):
    with Client(bank.directory) as client:
        header = client.header()
        broken = replace(header, version=-1), replace(header, parent=None)
        for wrong in (header.version, header.to_bytes(), *broken):
            with pytest.raises(InvalidError):
                client.blocks(after=wrong)
            with pytest.raises(InvalidError):
                client.extend(wrong)
    for wrong in (None, "x" * len(header.to_bytes())):
        with pytest.raises(InvalidError):
            Header.from_bytes(wrong)


def test_one_operation_is_no_batch(bank):
    with Client(bank.directory) as client:
        assert isinstance(client.send(Open("dave")), DidNotRun)
        with pytest.raises(InvalidError, match="list of operations"):
            client.submit(Open("dave"))
        assert client.open("dave").ok


def test_a_network_that_is_malformed_or_unreadable_is_invalid(bank):
    network = Network.load(bank.directory)
    for wrong in ({"genesis": "genesis.toml"}, {"endpoints": ["host:1"]}, {"identity": "client"}):
        with pytest.raises(InvalidError):
            Client(replace(network, **wrong))
    with pytest.raises(InvalidError):
        Client(None)
    bank.down()
    # As in another user's folder, nothing shows whether the key exists, here even to root.
    (key := bank.directory / "client/tls.key").unlink()
    key.symlink_to("x" * 300)
    with pytest.raises(InvalidError, match="tls.key"):
        Client(bank.directory)
    edit(bank.directory / "genesis.toml", '"tallyfold-dev"', "2027")
    with pytest.raises(InvalidError, match="genesis.toml: the ledger's id"):
        Genesis.load(bank.directory / "genesis.toml")
