"""Renewing, moving and reloading leave a member able to start, and where others look for it."""

import fcntl
import os
import shutil
import socket

import harness
import pytest
import tomllib
from test_access import edit
from test_cards import await_card, files_problem, outsider


def listen_address(cluster, name):
    return tomllib.loads((cluster.directory / name / "node.toml").read_text())["listen"]["grpc"]


def accepts(host, port):
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0


def test_a_reload_changes_the_host_of_a_port_and_a_refused_one_keeps_it(bank, base_port):
    config, old = bank.directory / "f0/node.toml", listen_address(bank, "f0")
    port = old.split(":")[1]
    edit(config, f'"{old}"', f'"0.0.0.0:{port}"')
    bank.run("reload", "--node", "f0")
    assert accepts("127.0.0.2", port)

    with socket.create_server(("127.0.0.1", base_port)):
        edit(config, f"0.0.0.0:{port}", f"127.0.0.1:{base_port}")
        bank.run("reload", "--node", "f0", code=harness.INVALID)
    assert accepts("127.0.0.2", port)

    edit(config, f"127.0.0.1:{base_port}", old)
    bank.run("reload", "--node", "f0")
    bank.run("move", "--node", "f0", "--address", f"localhost:{port}")
    assert accepts("127.0.0.1", port) and not accepts("127.0.0.2", port)


def test_a_renewal_beside_another_changes_nothing(bank):
    own = bank.directory / "f0"
    before = {path: path.read_text() for path in own.glob("tls*")}
    with open(own / "signing.key") as key:
        fcntl.flock(key, fcntl.LOCK_EX)
        bank.run("renew", "--node", "f0", code=harness.LOCKED)
    assert {path: path.read_text() for path in own.glob("tls*")} == before

    for _ in range(5):
        runs = [harness.spawn("renew", "--config", own / "node.toml") for _ in range(2)]
        for run in runs:
            run.communicate()
        assert {0} <= {run.returncode for run in runs} <= {0, harness.LOCKED}
        harness.tallyfold("config", "check", own / "node.toml")


def test_a_renewal_of_files_from_before_a_move_keeps_the_new_address(bank, base_port, tmp_path):
    own, outside = bank.directory / "f0", outsider(bank, tmp_path)
    saved = [shutil.copy(path, tmp_path) for path in own.glob("tls.*")]
    bank.run("move", "--node", "f0", "--address", f"127.0.0.1:{base_port}")
    bank.run("renew", "--node", "f0")
    await_card(bank, "f0", "v0")
    bank.stop("f0")
    (own / "tls.crt.card").unlink()
    for path in saved:
        shutil.copy(path, own)
    bank.run("renew", "--node", "f0")
    bank.start("f0")
    await_card(bank, "f0", "v0")
    bank.converge()
    assert outside.balance("alice", "--node", "f0", "--version", 1) == 1000
    assert not files_problem(bank, "f0")


def renewed_card_behind_a_wildcard(bank, tmp_path, put_back):
    """The member moves to 127.0.0.2, and renews with some files from before that."""
    own, old = bank.directory / "f0", listen_address(bank, "f0")
    port = old.split(":")[1]
    edit(own / "node.toml", f'"{old}"', f'"0.0.0.0:{port}"')
    saved = [shutil.copy(path, tmp_path) for path in own.glob(put_back) if path.is_file()]
    bank.run("move", "--node", "f0", "--address", f"127.0.0.2:{port}")
    bank.run("renew", "--node", "f0")
    await_card(bank, "f0", "v0")
    bank.stop("f0")
    for path in own.glob(put_back):
        if path.is_file():
            path.unlink()
    for path in saved:
        shutil.copy(path, own)
    bank.run("renew", "--node", "f0")
    return bytes.fromhex((own / "tls.crt.card").read_text().split(":")[-1])


def test_a_renewal_on_the_old_host_brings_the_member_back_there(bank, tmp_path):
    assert b"127.0.0.1:" in renewed_card_behind_a_wildcard(bank, tmp_path, "*")


def test_a_renewal_on_the_new_host_keeps_the_member_there(bank, tmp_path):
    assert b"127.0.0.2:" in renewed_card_behind_a_wildcard(bank, tmp_path, "tls.*")


def test_a_renewal_goes_by_the_machines_own_address_and_never_guesses(bank, base_port):
    own, old = bank.directory / "f0", listen_address(bank, "f0")
    card, port = own / "tls.crt.card", old.split(":")[1]
    bank.down()
    edit(own / "node.toml", f'"{old}"', f'"0.0.0.0:{port}"')

    def move_and_put_back(address):
        earlier = card.read_text()
        bank.run("move", "--node", "f0", "--address", address)
        shutil.copy(card, own / "f0.cards")
        card.write_text(earlier)

    # With an empty label, a name is no machine's, and no name server is asked.
    first, second = f"first..invalid:{port}", f"second..invalid:{port}"
    bank.run("renew", "--node", "f0")
    move_and_put_back(first)
    assert old in bank.run("renew", "--node", "f0").stdout

    bank.run("move", "--node", "f0", "--address", first)
    move_and_put_back(second)
    assert "renew --address" in bank.run("renew", "--node", "f0", code=harness.MISMATCH).stderr
    assert second in bank.run("renew", "--node", "f0", "--address", second).stdout

    # The old configuration comes back too, and still has the old port.
    settings, here = (own / "node.toml").read_text(), f"127.0.0.1:{base_port}"
    move_and_put_back(here)
    (own / "node.toml").write_text(settings)
    assert here in bank.run("renew", "--node", "f0").stdout
    assert listen_address(bank, "f0") == f"0.0.0.0:{base_port}"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root gives files away")
def test_the_cards_that_root_saves_belong_to_the_folders_owner(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    outside = outsider(cluster, tmp_path)
    os.chown(outside.directory, 4321, 4322)
    cluster.manage("add", "--role", "validator")
    outside.run("members", "show")
    saved = (outside.directory / "members.cards").stat()
    assert (saved.st_uid, saved.st_gid) == (4321, 4322)
