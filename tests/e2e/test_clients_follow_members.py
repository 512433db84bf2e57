"""Clients and backup jobs keep the network as its members renew, move and replace their keys."""

import socket
import time
from contextlib import suppress
from dataclasses import replace

import pytest
from harness import PATIENCE_SECONDS, UNAVAILABLE, tallyfold, wait_for
from tallyfold import Client, Endpoint, Network, UnavailableError
from test_cards import await_card, outsider


def restart(cluster):
    """An open connection would outlive a new certificate."""
    cluster.stop("v0")
    cluster.start("v0")
    cluster.wait_until_serving()


def move(cluster, port):
    config = cluster.directory / "v0/node.toml"
    tallyfold("move", "--config", config, "--address", f"127.0.0.1:{port}")
    await_card(cluster, "v0", "stub0", "stub1")


@pytest.fixture
def lone(make_cluster):
    cluster = make_cluster(validators=1)
    cluster.submit([[]], "--as-blocks")
    return cluster


def test_a_backup_machine_follows_a_renewal_and_a_move(lone, tmp_path, base_port):
    machine = outsider(lone, tmp_path)
    lone.run("renew", "--node", "v0")
    machine.run("backup", "create", "--to", tmp_path / "renewed")
    move(lone, base_port)
    machine.run("backup", "create", "--node", "v0", "--to", tmp_path / "moved")


@pytest.mark.parametrize("renewed_before", [False, True])
def test_an_endpoint_with_no_key_follows_its_node(make_cluster, tmp_path, renewed_before):
    cluster = make_cluster()
    network = Network.load(outsider(cluster, tmp_path).directory)
    cluster.submit([[]], "--as-blocks")
    if renewed_before:
        cluster.run("renew", "--node", "v0")
    bare = Endpoint(network.endpoints[0].address, (cluster.directory / "v0/tls.crt").read_bytes())
    with Client(replace(network, endpoints=[bare]), timeout_seconds=PATIENCE_SECONDS) as client:
        cluster.run("renew", "--node", "v0")
        assert client.open("alice").ok
        cluster.manage("rotate", "v0", "--timeout", f"{PATIENCE_SECONDS}s")
        restart(cluster)
        assert client.open("bob").ok


def test_python_finds_a_node_whose_old_address_is_silent(lone, tmp_path, base_port, cleanup):
    network = Network.load(outsider(lone, tmp_path).directory)
    old = network.endpoints[0]
    move(lone, base_port)
    restart(lone)
    cleanup.enter_context(socket.create_server(("127.0.0.1", int(old.address.split(":")[1]))))
    # No call has the time to try so many.
    silent = cleanup.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
    others = [
        Endpoint(f"127.0.0.1:{silent}", network.identity.certificate, name) for name in "abcd"
    ]
    with Client(replace(network, endpoints=[old, *others]), timeout_seconds=1) as client:

        def reads():
            with suppress(UnavailableError):
                return client.header()

        wait_for(reads, "the client to find the node")


def test_a_change_of_validators_does_not_restart_a_timeout(lone, tmp_path):
    """The client learns of the change only once its time has run out at the first validator."""
    seen = outsider(lone, tmp_path)
    lone.manage("add", "--role", "validator")
    lone.stop("v1")
    began = time.monotonic()
    seen.run("get", "--timeout", "12s", "account", "a", code=UNAVAILABLE)
    assert time.monotonic() - began < 23
