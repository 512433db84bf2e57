"""A member renews its certificate or moves, and nobody else acts."""

import json
import shutil
import socket

import harness
import pytest
from harness import Cluster, open_account, wait_for
from tallyfold import Client
from test_access import edit


def outsider(cluster, tmp_path):
    """A client's own copy of the network's files, as they are now."""
    shutil.copytree(cluster.directory / "client", tmp_path / "outside/client")
    for name in ("genesis.toml", "followers.toml"):
        shutil.copy(cluster.directory / name, tmp_path / "outside")
    return Cluster(tmp_path / "outside")


def await_card(cluster, owner, *holders):
    card = (cluster.directory / owner / "tls.crt.card").read_text()
    files = [cluster.directory / holder / f"{holder}.cards" for holder in holders]
    wait_for(
        lambda: all(file.exists() and card in file.read_text() for file in files),
        f"{holders} to save the card of {owner}",
    )


def files_problem(cluster, name):
    status = json.loads(cluster.run("status", "--node", name, "--json", code=None).stdout or "{}")
    return status.get("files_problem", "")


def test_everyone_renews_and_clients_with_the_old_genesis_go_on(cluster, tmp_path):
    outside = outsider(cluster, tmp_path)
    shutil.copytree(cluster.directory / "stub0", tmp_path / "stolen")
    cluster.run("status", "--node", "v0", "--identity", tmp_path / "stolen")
    with Client(outside.directory, timeout_seconds=harness.PATIENCE_SECONDS) as client:
        for name in ("v0", "v1", "v2", "v3", "stub0", "stub1", "f0"):
            assert "has taken it" in cluster.run("renew", "--node", name).stdout
        assert client.balance("a").version == 0  # Only a quorum's TLS confirms version 0.
        assert client.open("a", 7).ok
    outside.submit([[open_account("b", 1)]], "--node", "f0")
    assert outside.balance("a", "--node", "v1") == 7
    await_card(cluster, "stub0", "v0")
    cluster.run("status", "--node", "v0", "--identity", tmp_path / "stolen", code=harness.DENIED)

    # It remembers with nobody to ask.
    cluster.down()
    cluster.start("v0")
    cluster.wait_for_state("v0", "starting")
    cluster.run("status", "--node", "v0", "--identity", tmp_path / "stolen", code=harness.DENIED)


def test_two_move_at_once_while_a_third_is_down_and_emptied(cluster, base_port, tmp_path):
    outside = outsider(cluster, tmp_path)
    cluster.submit([[open_account("a", 7)]])
    for name in ("v0", "v1", "v2"):
        cluster.stop(name)
    shutil.rmtree(cluster.directory / "v2/data")
    for port, name in enumerate(("v0", "v1"), base_port):
        cluster.run("move", "--node", name, "--address", f"127.0.0.1:{port}")
        assert "not reached" in cluster.run("renew", "--node", name).stdout
    cluster.up("--allow-faults")
    cluster.stop("v3")
    moved = cluster.run("move", "--node", "v2", "--address", f"127.0.0.1:{base_port + 2}")
    assert "has taken it" in moved.stdout
    cluster.submit([[open_account("b", 1)]], "--client", "second")
    for name in ("v0", "v1", "v2"):
        await_card(cluster, name, "v0", "v1", "v2", "stub0", "stub1", "f0")
    assert outside.balance("b", "--node", "v2") == 1
    with Client(outside.directory, timeout_seconds=harness.PATIENCE_SECONDS) as client:
        wait_for(lambda: client.status()[0].state == "serving", "the client to find v0")

    # With every known address dead, an operator hands over its cards.
    for name in ("stub0", "stub1", "f0"):
        cluster.stop(name)
    outside.run("status", "--node", "v2", code=harness.UNAVAILABLE)
    shutil.copy(cluster.directory / "v0/v0.cards", outside.directory / "members.cards")
    assert outside.balance("b", "--node", "v2") == 1
    with Client(outside.directory, timeout_seconds=harness.PATIENCE_SECONDS) as client:
        assert client.balance("a").value == 7


def test_files_that_were_put_back_revive_no_certificate(bank, tmp_path, base_port):
    own = bank.directory / "f0"
    shutil.copytree(own, tmp_path / "image", ignore=shutil.ignore_patterns("data", "node.*"))
    bank.manage("rotate", "f0")
    bank.stop("f0")
    for name in ("tls.crt.card", "f0.cards"):
        (own / name).unlink()
    shutil.copytree(tmp_path / "image", own, dirs_exist_ok=True)
    bank.start("f0")
    wait_for(lambda: "tallyfold renew" in files_problem(bank, "f0"), "it to say what is wrong")
    assert bank.nodes()["f0"]["state"] == "starting"
    bank.run("move", "--node", "f0", "--address", f"127.0.0.1:{base_port}", code=harness.MISMATCH)
    assert "has taken it" in bank.run("renew", "--node", "f0").stdout
    bank.converge()
    assert not files_problem(bank, "f0")


def test_a_member_serves_wherever_its_renewal_was_cut_short(bank):
    own = bank.directory / "f0"
    # Each renewal meets what the one before it left.
    for unwritten in ("tls.crt", "tls.crt.card", "tls.key"):
        bank.stop("f0")
        (own / f"{unwritten}.partial").mkdir()
        assert unwritten in bank.run("renew", "--node", "f0", code=harness.EXISTS).stderr
        (own / f"{unwritten}.partial").rmdir()
        # Once the card is written nothing is put back, just as after a power cut.
        assert (own / "tls.key.next").exists() == (unwritten != "tls.crt.card")
        bank.start("f0")
        bank.converge()
    bank.run("renew", "--node", "f0")
    assert {path.name for path in own.glob("tls*")} == {"tls.crt", "tls.crt.card", "tls.key"}
    await_card(bank, "f0", "v0")
    bank.run("status", "--node", "v0", "--identity", own)


def test_an_entry_without_cards_shuts_out_whoever_has_the_signing_key(bank):
    bank.manage("rotate", "f0")
    as_follower = ("status", "--node", "v0", "--identity", bank.directory / "f0")
    bank.run(*as_follower)
    edit(bank.directory / "followers.toml", "cards = true\n", "")  # As earlier releases wrote it.
    bank.run("reload", "--node", "v0")
    bank.run(*as_follower, code=harness.DENIED)
    bank.run("status", "--node", "f0", code=harness.UNAVAILABLE)
    assert "cards = true" in bank.run("renew", "--node", "f0", code=harness.INVALID).stderr
    with Client(bank.directory) as client:
        assert client.status()[1].state != "serving"


@pytest.mark.parametrize("running", [True, False])
def test_a_move_that_is_refused_changes_no_file(bank, base_port, running):
    def files():
        own = bank.directory / "f0"
        return {path.name: path.read_text() for path in [own / "node.toml", *own.glob("tls*")]}

    before = files()
    if running:
        with socket.create_server(("127.0.0.1", base_port)):
            refused = bank.run(
                "move", "--node", "f0", "--address", f"127.0.0.1:{base_port}", code=harness.INVALID
            )
        assert "cannot listen" in refused.stderr
        assert bank.balance("alice", "--node", "f0") == 1000 and not files_problem(bank, "f0")
    else:
        bank.stop("f0")
        bank.run("move", "--node", "f0", "--address", "nowhere", code=harness.INVALID)
        bank.run(
            "move", "--node", "f0", "--address", bank.nodes()["v0"]["address"], code=harness.EXISTS
        )
    assert files() == before
