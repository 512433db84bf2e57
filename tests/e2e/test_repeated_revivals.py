"""Nothing that a node kept of a given-up history counts after a resync or further permits."""

import shutil

import grpc
import pytest
import tomllib
from harness import DENIED, open_account, wait_for
from revival import STUBS, empty, open_one, restore, start
from tallyfold.v1 import ledger_pb2 as pb
from test_readers import SERVICE, Connection

WENT_ON = ("v0", "v1", "v2")


def open_each(cluster, prefix, count):
    cluster.submit([[open_account(f"{prefix}{i}", 1)] for i in range(count)], "--as-blocks")


def back_up_version_1(cluster, backups):
    open_one(cluster, "kept")
    cluster.converge()
    cluster.run("backup", "create", "--to", backups, "--since", 0)


def revive_from_version_1_without_v3(cluster, backups):
    cluster.down()
    empty(cluster, *WENT_ON, "f0")
    restore(cluster, backups, "v0", "--version", 1)
    cluster.manage("permit", "--without", "v3")
    start(cluster, *WENT_ON, "f0", *STUBS)
    assert open_one(cluster, "new") == 2


@pytest.fixture
def revived(cluster, tmp_path):
    """v3 is stopped at a given-up version 4. The others are at 6, with a backup of their 2."""
    back_up_version_1(cluster, tmp_path / "first")
    open_each(cluster, "old", 3)
    cluster.converge()
    revive_from_version_1_without_v3(cluster, tmp_path / "first")
    cluster.run("backup", "create", "--to", tmp_path / "second", "--since", 0)
    open_each(cluster, "more", 4)
    return cluster


def revive_with_nothing_given_up(cluster):
    for name in ("v0", "v1"):
        cluster.stop(name)
    empty(cluster, "v0", "v1")
    cluster.manage("permit", "--without", "v3")
    start(cluster, "v0", "v1")
    assert open_one(cluster, "again") == 7


@pytest.mark.parametrize("asked", ["running", "stopped"])
@pytest.mark.parametrize("returns", ["before", "after"])
def test_a_later_fence_revives_no_given_up_history(revived, tmp_path, returns, asked):
    if returns == "after":
        revive_with_nothing_given_up(revived)
    revived.start("v3")
    revived.wait_for_state("v3", "halted")
    if returns == "before":
        revive_with_nothing_given_up(revived)
    own, latest = (revived.directory / name / "data/fence" for name in ("v3", "v2"))
    wait_for(lambda: own.exists() and own.read_bytes() != latest.read_bytes(), "v3's own fence")
    revived.down()

    empty(revived, *WENT_ON, "f0")
    restore(revived, tmp_path / "second", "v0")
    if asked == "running":
        revived.start("v3")
        revived.wait_for_state("v3", "halted")
    assert "holds version 2" in revived.manage("permit").stdout
    if asked == "stopped":
        revived.start("v3")
    start(revived, *WENT_ON, *STUBS)
    assert open_one(revived, "newest") == 3
    assert (revived.balance("new"), revived.balance("old0")) == (1, None)


def test_no_permit_is_given_below_a_fence(revived, tmp_path):
    revive_with_nothing_given_up(revived)
    own, latest = (revived.directory / name / "data/fence" for name in ("f0", "v2"))
    wait_for(lambda: own.exists() and own.read_bytes() == latest.read_bytes(), "f0's fence")
    revived.down()
    empty(revived, *WENT_ON)
    restore(revived, tmp_path / "second", "f0", "--last-copy")
    refusal = revived.manage("permit", code=DENIED).stderr
    assert "f0 knows that the ledger reached version 6" in refusal


@pytest.mark.parametrize("caught_up", [True, False])
def test_a_given_up_backup_holds_up_no_permit(cluster, tmp_path, caught_up):
    backups = tmp_path / "backups"
    back_up_version_1(cluster, backups)
    open_each(cluster, "old", 3)
    cluster.converge()
    torn = shutil.copytree(backups, tmp_path / "torn")
    cluster.run("backup", "create", "--to", torn)
    [manifest] = torn.glob("*4/manifest")
    manifest.write_bytes(b"lost")
    cluster.stop("v3")
    empty(cluster, "v3")
    restore(cluster, torn, "v3", "--version", 1)
    note = cluster.directory / "v3/data/reached"
    assert note.exists()
    if caught_up:
        cluster.start("v3")
        cluster.converge()

    revive_from_version_1_without_v3(cluster, backups)
    cluster.start("v3")
    if caught_up:
        cluster.wait_for_state("v3", "halted")
        cluster.run("resync", "--node", "v3", "--last-copy", "--yes")
    assert cluster.converge()["version"] == 2
    wait_for(lambda: not note.exists(), "v3 to remove its note")
    cluster.down()
    empty(cluster, *WENT_ON, "f0")
    assert "holds version 2" in cluster.manage("permit").stdout


def test_a_search_of_a_given_up_history_does_not_make_a_retry_run_twice(cluster, tmp_path):
    others = (*WENT_ON, "v3", *STUBS)
    back_up_version_1(cluster, tmp_path / "backups")
    # So that it does not know whose these versions are, and must read them.
    cluster.stop("f0")
    open_each(cluster, "old", 3)
    cluster.start("f0")
    cluster.converge()
    network = tomllib.loads((cluster.directory / "followers.toml").read_text())
    follower = Connection(cluster, entry=network["follower"][0])
    wait_for(lambda: follower.call("GetStatus").stub, "the follower to hear a stub")
    cluster.fault("f0", f"partition peers={','.join(others)}")
    block = {
        "transactions": [{"open": {"account": "once"}}],
        "as_block": True,
        "after_version": 1,
        "request_id": 777,
    }
    with pytest.raises(grpc.RpcError):
        submit = follower.channel.unary_unary(SERVICE + "Submit")
        submit(pb.SubmitRequest(**block).SerializeToString(), timeout=2)
    wait_for(lambda: not follower.call("GetStatus").gauges["pending_submissions"], "it to end")

    for name in others:
        cluster.stop(name)
    empty(cluster, *WENT_ON, "v3")
    restore(cluster, tmp_path / "backups", "v0")
    cluster.manage("permit", "--without", "f0")
    start(cluster, *others)
    cluster.wait_for_state("v0", "serving")
    assert Connection(cluster).call("Submit", **block).version == 2
    open_each(cluster, "new", 4)
    cluster.fault("f0", "heal")
    cluster.wait_for_state("f0", "halted")
    cluster.run("resync", "--node", "f0", "--last-copy", "--yes")
    cluster.converge()
    assert follower.call("Submit", **block).version == 2
