"""A validator that joined later makes itself heard by members that have forgotten it."""

import shutil

from harness import DENIED, spawn, tallyfold, wait_for
from revival import STUBS, empty, open_one, permit
from test_members import status

FOUNDERS = ("v0", "v1")


def start_apart(cluster, cleanup, *names):
    """`cluster start` would pass on what the other members' folders hold."""
    (cluster.directory / "members.cards").unlink(missing_ok=True)
    for name in names:
        process = spawn("node", cluster.directory / name / "node.toml")
        cleanup.callback(process.communicate)
        cleanup.callback(process.kill)


def await_handover(cluster, *names):
    for name in names:
        wait_for(lambda name=name: status(cluster, name).get("epoch") == "1", f"{name} to hear")


def test_machines_that_were_put_back_take_its_versions(make_cluster, tmp_path, cleanup):
    cluster, old = make_cluster(validators=2), (*FOUNDERS, *STUBS)
    open_one(cluster, "early")
    cluster.down()
    for name in old:
        shutil.copytree(cluster.directory / name, tmp_path / name)
    cluster.up()
    cluster.manage("add", "--role", "validator")
    paid = open_one(cluster, "acknowledged")
    cluster.kill(*old)
    for name in old:
        shutil.rmtree(cluster.directory / name)
        shutil.move(tmp_path / name, cluster.directory / name)

    start_apart(cluster, cleanup, *old)
    await_handover(cluster, *FOUNDERS)
    assert open_one(cluster, "next") > paid
    assert cluster.balance("acknowledged") == 1


def test_a_lost_network_goes_on_from_its_backup_and_from_nothing_older(
    make_cluster, tmp_path, cleanup
):
    cluster, backups = make_cluster(validators=2), tmp_path / "backups"
    early = open_one(cluster, "early")
    added = cluster.manage("add", "--role", "validator").stdout.strip()
    open_one(cluster, "kept")
    kept = cluster.converge()["version"]
    cluster.run("backup", "create", "--to", backups)
    cluster.down()
    for trace in [*cluster.directory.rglob("*.cards"), *cluster.directory.rglob("*.pin")]:
        trace.unlink()
    empty(cluster, *FOUNDERS, added)
    config = cluster.directory / added / "node.toml"
    tallyfold("restore", "--from", backups, "--config", config, "--yes")

    start_apart(cluster, cleanup, *FOUNDERS, *STUBS, added)
    await_handover(cluster, *FOUNDERS)
    assert "never goes back" in permit(cluster, "v0", early, code=DENIED).stderr
    for name in (*FOUNDERS, added):
        permit(cluster, name, kept)
    assert open_one(cluster, "next") > kept
    assert cluster.balance("kept") == 1
