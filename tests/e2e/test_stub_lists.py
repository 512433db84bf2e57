"""Operators' lists of stubs differ while one gets a new key or is retired."""

import re
import shutil

from harness import open_account, tallyfold, wait_for
from test_access import edit
from test_certificates import reissue
from test_monitoring import fetch
from test_stalls import await_stall


def restart_with(cluster, name, genesis):
    """Gives one member a genesis file of its own."""
    cluster.stop(name)
    (cluster.directory / name / "own.toml").write_text(genesis)
    config = cluster.directory / name / "node.toml"
    config.write_text(re.sub(r"(?m)^genesis = .*", 'genesis = "own.toml"', config.read_text()))
    cluster.start(name)


def test_a_stub_with_a_new_key_orders_only_once_it_is_listed(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    tallyfold("keygen", "--role", "stub", "--dir", tmp_path / "new", "--name", "stub0")
    old = (cluster.directory / "genesis.toml").read_text()
    old_key = re.search(r'public_key = ".*"', old[old.index('name = "stub0"') :])[0]
    new_key = re.search(r'public_key = ".*"', (tmp_path / "new/member.toml").read_text())[0]
    shutil.copy(tmp_path / "new/signing.key", cluster.directory / "stub0")
    restart_with(cluster, "stub0", old.replace(old_key, new_key))
    cluster.submit([[open_account("a", 1)]], "--client", "first")
    wait_for(
        lambda: "do not list this stub's key" in cluster.run("status", "--node", "stub0").stdout,
        "the stub to say why it stands by",
    )

    cluster.stop("stub1")
    node = cluster.nodes()["v0"]
    await_stall(node, "unlisted_stub")
    assert fetch(node, "/readyz")[0] == 503
    assert new_key.split('"')[1] in cluster.run("status", "--node", "v0").stdout

    cluster.stop("v0")
    edit(cluster.directory / "genesis.toml", old_key, new_key)
    cluster.start("v0")
    cluster.submit([[open_account("b", 1)]], "--client", "second")


def test_a_stub_says_which_validators_lack_its_new_certificate(make_cluster):
    cluster = make_cluster(validators=1)
    cluster.stop("stub0")
    reissue(cluster, "stub0")
    cluster.start("stub0")

    def await_unlisted_by(count):
        stub, wanted = cluster.status()["stubs"][0], f"\ntallyfold_unlisted_by_validators {count}\n"
        wait_for(lambda: wanted in fetch(stub, "/metrics")[1], f"{count} to refuse the stub")

    await_unlisted_by(1)
    assert "refuse this stub's certificate" in cluster.run("status", "--node", "stub0").stdout
    cluster.stop("v0")
    cluster.start("v0")
    await_unlisted_by(0)


def test_members_drop_a_retired_stub_one_at_a_time(cluster):
    cluster.stop("stub0")
    entries = (cluster.directory / "genesis.toml").read_text().split("\n[[")
    without = "\n[[".join(entry for entry in entries if 'name = "stub0"' not in entry)
    for name in ("v0", "v1", "f0", "stub1"):
        restart_with(cluster, name, without)
        cluster.wait_until_serving()
        cluster.submit([[open_account(name, 1)]], "--client", name, "--node", "f0")

    # No list's numbering makes the follower into a second one, or hides it.
    def count_five():
        pages = (fetch(node, "/metrics")[1] for node in cluster.nodes().values())
        return all("\ntallyfold_history_members 5\n" in page for page in pages)

    wait_for(count_five, "every node to count five")
