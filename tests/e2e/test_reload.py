"""Clients, followers and stubs change while the members run."""

import os
import re
import signal

import harness
import pytest
from harness import open_account, tallyfold, wait_for
from tallyfold import Client, DeniedError, Identity, Network
from test_access import edit
from test_cards import await_card, files_problem
from test_certificates import reissue
from test_monitoring import fetch


def reload(cluster, *names):
    for name in names:
        cluster.run("reload", "--node", name)


def test_a_reload_is_all_or_nothing_and_ends_an_unlisted_stream(bank, tmp_path):
    keys, config = tmp_path / "reader", bank.directory / "v0/node.toml"
    tallyfold("keygen", "--role", "client", "--dir", keys, "--name", "reader")
    original, genesis = config.read_text(), bank.directory / "genesis.toml"
    edit(config, "read = []", f'read = ["{keys}/tls.crt"]')
    edit(genesis, '"tallyfold-dev"', '"another"')
    os.kill(bank.pid("v0"), signal.SIGHUP)
    wait_for(lambda: "nothing has changed" in bank.log("v0"), "the refusal")
    edit(genesis, '"another"', '"tallyfold-dev"')
    assert "another ledger id" in files_problem(bank, "v0")
    assert "\ntallyfold_files_problems 1\n" in fetch(bank.nodes()["v0"], "/metrics")[1]
    bank.run("status", "--node", "v0", "--identity", keys, code=harness.DENIED)

    reload(bank, "v0")
    assert not files_problem(bank, "v0")
    known = Network.load(bank.directory)
    identity = Identity.load(keys / "tls.crt", keys / "tls.key")
    with Client(Network(known.genesis, known.endpoints[:1], identity)) as client:
        stream = client.blocks(1)
        next(stream)
        config.write_text(original)
        reload(bank, "v0")
        bank.submit([[open_account("secret", 1)]])
        with pytest.raises(DeniedError):
            next(stream)


def test_followers_are_added_rotated_and_removed_with_no_restart(bank):
    pid, genesis = bank.pid("v0"), (bank.directory / "genesis.toml").read_text()
    assert bank.manage("add", "--role", "follower").stdout == "f1\n"
    bank.manage("remove", "f0")
    bank.run("status", "--node", "v0", "--identity", bank.directory / "f0", code=harness.DENIED)
    bank.manage("rotate", "f1")
    bank.submit([[open_account("late", 1)]], "--node", "f1")
    assert list(bank.nodes()) == ["v0", "f1"] and bank.balance("alice", "--node", "f1") == 1000
    for refused in (("remove", "v0"), ("remove", "stub0"), ("rotate", "stub0")):
        bank.manage(*refused, code=harness.INVALID)
    assert (bank.pid("v0"), (bank.directory / "genesis.toml").read_text()) == (pid, genesis)


def test_a_follower_joins_through_the_one_validator_that_lists_it(cluster):
    cluster.stop("f0")
    shared = cluster.directory / "followers.toml"
    listed = shared.read_text()
    shared.write_text("")
    reload(cluster, "v0", "v1", "v2", "v3", "stub0", "stub1")
    cluster.submit([[open_account(f"a{n}", n)] for n in range(80)], "--as-blocks")
    shared.write_text(listed)
    reload(cluster, "v1")
    cluster.start("f0")
    cluster.converge()
    cluster.submit([[open_account("b", 1)]], "--node", "v0")
    assert cluster.balance("b", "--node", "f0") == 1
    # The others tell it how far the ledger has got, and nothing else.
    cluster.run(
        "status", "--node", "v0", "--identity", cluster.directory / "f0", code=harness.DENIED
    )

    def dismissals():
        return len(re.findall(r"guest \w+ is no longer admitted", cluster.log("v0")))

    wait_for(lambda: "guest" in cluster.run("status", "--node", "v0").stdout, "v0 to admit it")
    before = dismissals()
    shared.write_text("")
    reload(cluster, "v1")
    wait_for(lambda: dismissals() > before, "v0 to drop it")


def test_a_stub_is_replaced_with_no_restart(make_cluster, base_port):
    cluster = make_cluster()
    validators = ("v0", "v1", "v2", "v3")
    cluster.submit([[open_account("a", 1)]], "--client", "first")
    own, genesis = cluster.directory / "stub2", cluster.directory / "genesis.toml"
    tallyfold(
        "init",
        "--role",
        "stub",
        "--dir",
        own,
        "--name",
        "stub2",
        "--address",
        f"127.0.0.1:{base_port}",
    )
    edit(own / "node.toml", '"genesis.toml"', '"../genesis.toml"')
    genesis.write_text(genesis.read_text().split("[[stub]]")[0] + (own / "member.toml").read_text())
    reload(cluster, *validators)

    # The old stubs still run, and nobody listens to them.
    wait_for(lambda: "stalled" in cluster.nodes()["v0"]["reason"], "the old stub to go unheard")
    cluster.start("stub2")
    cluster.submit([[open_account("b", 1)]], "--client", "second")
    assert cluster.ordering_stub() == "stub2" and cluster.balance("a") == 1


def test_each_certificate_that_expires_has_a_metric(bank):
    def holders():
        metrics = fetch(bank.nodes()["v0"], "/metrics")[1]
        return set(
            re.findall(r'listed_certificate_expiry_timestamp_seconds{holder="(.*)"}', metrics)
        )

    assert holders() == set()
    reissue(bank, "client")
    bank.stop("stub1")
    bank.run("renew", "--node", "stub1", "--from", bank.directory / "client")
    bank.start("stub1")
    await_card(bank, "stub1", "v0")
    assert holders() == {"stub1"}
    os.kill(bank.pid("v0"), signal.SIGHUP)
    wait_for(lambda: any(each.endswith("client/tls.crt") for each in holders()), "the client's")
