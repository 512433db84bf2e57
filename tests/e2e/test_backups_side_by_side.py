"""Backups of one node into several directories."""

import base64
import os
import subprocess

import harness
from harness import tallyfold, wait_for
from test_backups_of_pruning_nodes import commit, prune_past
from test_monitoring import fetch


def test_a_backup_that_ends_leaves_another_its_lease(make_cluster, tmp_path):
    cluster = make_cluster("--retain", 4, validators=1, followers=1)
    create = ("backup", "create", "--cluster", cluster.directory, "--node", "v0", "--to")
    first = commit(cluster)
    for name in ("slow", "fast"):
        tallyfold(*create, tmp_path / name)
    value = base64.b64encode(os.urandom(200_000)).decode()
    cluster.submit([[{"write": {"puts": [{"key": "large", "value": value}]}}]], "--as-blocks")

    # It stops at its file of history, which it fetches under a lease.
    limited = ["prlimit", "--fsize=100000", "--core=0", harness.BINARY, *create, tmp_path / "slow"]
    assert subprocess.run(limited, capture_output=True, check=False).returncode != 0
    tallyfold(*create, tmp_path / "fast")
    # The follower has the same window, and no leases.
    prune_past(cluster, first + 1, "f0")
    prune_past(cluster, commit(cluster), "f0")
    status = ("status", "--cluster", cluster.directory, "--node", "v0")
    wait_for(lambda: "(commands): from version" in tallyfold(*status).stdout, "the lease's holder")
    metrics = fetch(cluster.nodes()["v0"], "/metrics")[1]
    assert '\ntallyfold_leased_version{holder="(commands)"} ' in metrics

    tallyfold(*create, tmp_path / "slow")
    restore = ("restore", "--from", tmp_path / "slow", "--data", tmp_path / "restored")
    tallyfold(*restore, "--version", first + 1)
