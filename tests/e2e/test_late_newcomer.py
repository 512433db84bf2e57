"""Machines that were put back wait as long for a newcomer as for a founder."""

import shutil
from datetime import datetime, timedelta

import pytest
from harness import spawn
from revival import STUBS, open_one
from test_unknown_newcomers import start_apart


@pytest.mark.alone
def test_a_validator_has_two_seconds_to_show_its_versions(make_cluster, tmp_path, cleanup):
    cluster, old = make_cluster(validators=3), ("v0", "v1", "v2", *STUBS)
    open_one(cluster, "early")
    cluster.down()
    for name in old:
        shutil.copytree(cluster.directory / name, tmp_path / name)
    cluster.up()
    late = cluster.manage("add", "--role", "validator").stdout.strip()
    open_one(cluster, "acknowledged", "--node", late)
    cluster.kill(*old)
    cluster.pause(late)
    cleanup.callback(cluster.resume, late)

    for name in old:
        shutil.rmtree(cluster.directory / name)
        shutil.move(tmp_path / name, cluster.directory / name)
    start_apart(cluster, cleanup, *old[1:])
    founder = spawn("node", cluster.directory / "v0/node.toml")
    cleanup.callback(founder.communicate)
    cleanup.callback(founder.kill)

    def time_of(event):
        line = next(line for line in founder.stderr if event in line)
        return datetime.fromisoformat(line.split()[0])

    began = time_of("listens on")
    waited = time_of("serving at version 1") - began
    assert waited >= timedelta(seconds=2)
