"""Backups, restores and permits follow the handovers, and never go back beyond one."""

import json

from harness import DENIED, tallyfold
from revival import empty, open_one, permit, restore

CORRUPT = 10


def back_up(cluster, backups):
    return json.loads(cluster.run("backup", "create", "--to", backups, "--json").stdout)["version"]


def test_a_network_that_lost_every_disk_goes_on_with_its_later_validators(make_cluster, tmp_path):
    cluster = make_cluster(validators=2)
    backups, early = tmp_path / "backups", tmp_path / "early"
    open_one(cluster, "before")
    before = back_up(cluster, backups)
    back_up(cluster, early)
    added = cluster.manage("add", "--role", "validator").stdout.strip()
    cluster.manage("remove", "v0")
    open_one(cluster, "after")
    kept = back_up(cluster, backups)
    open_one(cluster, "given up")
    cluster.down()
    tallyfold("backup", "verify", backups, "--genesis", cluster.directory / "genesis.toml")

    # These commands have no genesis, and so know of the changes only from what they read.
    bare = tmp_path / "bare"
    going_back = "--go-back", "--yes", "--version", before
    tallyfold("restore", "--from", backups, "--data", bare, *going_back, code=DENIED)
    tallyfold("restore", "--from", backups, "--data", bare)
    tallyfold("verify", "--data", bare)
    tallyfold("backup", "create", "--data", bare, "--to", tmp_path / "again")
    for copy in bare.glob("handovers.*"):
        copy.unlink()
    tallyfold("verify", "--data", bare, code=CORRUPT)

    empty(cluster, "v1", added)
    refusal = cluster.run("restore", "--from", early, "--node", "v1", *going_back, code=DENIED)
    assert "never goes back beyond a change" in refusal.stderr
    restore(cluster, early, "v1")
    assert "never goes back beyond a change" in permit(cluster, "v1", before, code=DENIED).stderr

    empty(cluster, "v1")
    for name in ("v1", added):
        restore(cluster, tmp_path / "again", name, "--go-back", "--version", kept)
    cluster.manage("permit")
    cluster.up()
    assert cluster.balance("after", "--prove") == 1
    assert cluster.submit([[{"open": {"account": "given up", "balance": 2}}]])
    assert cluster.balance("given up", "--prove") == 2
