"""A ledger that is carried into a new genesis, with its keys, leaves its handovers behind."""

import hashlib
import re
import shutil

import pytest
from harness import INVALID, tallyfold, wait_for
from known_issues import known_issue, promised
from revival import STUBS, empty, open_one, start
from test_members import status
from test_operator import edit, run_node  # noqa: F401

# ruff: noqa: F811


@pytest.fixture
def exported(make_cluster, tmp_path):
    """A blank network that opens with its own export. `old` is a copy of all that it had."""
    cluster, old = make_cluster(validators=1), tmp_path / "old"
    open_one(cluster, "carried")
    cluster.manage("add", "--role", "validator")
    wait_for(lambda: has_handover(cluster, "stub1/stub1.cards"), "the standby to follow")
    wait_for((cluster.directory / "v0/v0.founded").exists, "v0 to note the change")
    lines = cluster.run("export").stdout
    cluster.down()
    shutil.copytree(cluster.directory, old)

    (cluster.directory / "state.jsonl").write_text(lines)
    digest = hashlib.sha256(lines.encode()).hexdigest()
    genesis = cluster.directory / "genesis.toml"
    opening = f'[opening]\nfile = "state.jsonl"\nfile_sha256 = "{digest}"\n'
    genesis.write_text(re.sub(r"\[opening\][^[]*", opening, genesis.read_text()))
    shutil.rmtree(cluster.directory / "v1")
    for trace in [*cluster.directory.rglob("*.cards"), *cluster.directory.rglob("*.pin")]:
        trace.unlink()
    empty(cluster, "v0")
    return cluster, old


@pytest.fixture
def carried(exported):
    """v0 and stub0 run the new ledger."""
    cluster, _ = exported
    edit(cluster.directory / "genesis.toml", "^ledger = .*", 'ledger = "successor"')
    found(cluster)
    return exported


def found(cluster):
    start(cluster, "v0", STUBS[0])
    config = cluster.directory / "v0/node.toml"
    permit = "permit", "--config", config, "--version", 0
    wait_for(lambda: tallyfold(*permit, code=None).returncode == 0, "the permit")
    for number in range(4):
        open_one(cluster, f"new{number}")


def has_handover(cluster, name):
    file = cluster.directory / name
    return file.exists() and "handover" in file.read_text()


def assert_unharmed(cluster):
    open_one(cluster, "later")
    assert cluster.balance("carried") == 1
    assert "contradicted" not in cluster.log("v0")
    assert not has_handover(cluster, "members.cards")
    assert not has_handover(cluster, "v0/v0.cards")


def drop_note(cluster):
    (cluster.directory / "v0/v0.founded").unlink()


def drop_line(cluster):
    """The export is then like one from before the change, or from an earlier release."""
    file = cluster.directory / "state.jsonl"
    edit(file, '^{"handovers".*', "")
    digest = hashlib.sha256(file.read_bytes()).hexdigest()
    edit(cluster.directory / "genesis.toml", "^file_sha256.*", f'file_sha256 = "{digest}"')


def drop_file(cluster):
    edit(cluster.directory / "genesis.toml", "^file = .*\n.*", "accounts.carried = 1")


@pytest.mark.parametrize("drop", [drop_note, drop_line, drop_file])
def test_no_successor_is_founded_that_the_old_handovers_name(exported, drop):
    drop(exported[0])
    config = exported[0].directory / "v0/node.toml"
    for command in (("config", "check"), ("node",)):
        assert "an id that no other has had" in tallyfold(*command, config, code=INVALID).stderr


@known_issue("A new ledger under a used id can be halted by the old one's handover")
def test_nor_if_only_an_old_stub_knows_of_them(exported):
    cluster, old = exported
    drop_note(cluster)
    drop_line(cluster)
    shutil.copy(old / "stub1/stub1.cards", cluster.directory / "stub1")
    configs = [cluster.directory / name / "node.toml" for name in ("v0", "stub1")]
    codes = [tallyfold("config", "check", config, code=None).returncode for config in configs]
    with promised():
        assert any(codes)


@known_issue("A new ledger under a used id can be halted by the old one's handover")
def test_a_stub_that_still_runs_the_old_ledger_of_that_id_is_ignored(exported, run_node):
    cluster, old = exported
    drop_note(cluster)
    drop_line(cluster)
    found(cluster)
    run_node(old / "stub1/node.toml")
    wait_for(lambda: re.search("ignor|contradicted", cluster.log("v0")), "v0 to hear the old stub")
    with promised():
        assert "contradicted" not in cluster.log("v0")
    assert_unharmed(cluster)


@pytest.mark.parametrize("dropped", ["members.cards", "stub1/stub1.cards"])
def test_a_stub_serves_the_new_ledger_beside_the_old_handovers(carried, run_node, dropped):
    cluster, old = carried
    for name in ("genesis.toml", "state.jsonl"):
        shutil.copy(cluster.directory / name, old)
    (old / dropped).unlink()
    run_node(old / "stub1/node.toml")
    cluster.stop("stub0")
    assert_unharmed(cluster)


def test_members_that_still_run_the_old_ledger_mislead_no_node_or_command(carried, run_node, adopt):
    cluster, old = carried
    for name in ("v1", "stub1"):
        run_node(old / name / "node.toml")
    earlier = adopt(old)
    wait_for(lambda: status(earlier, "stub1").get("process"), "the old stub to answer")
    # A read while its node is down asks the other members where that is.
    cluster.stop("v0")
    cluster.run("get", "account", "carried", "--timeout", "8s", code=None)
    cluster.start("v0")
    assert_unharmed(cluster)
