"""A copy that holds its own cold files needs no other volume."""

import contextlib
import shutil
import subprocess

from harness import spawn
from machine import hanging
from test_cold_tier import ColdNode


def test_a_whole_copy_needs_no_cold_volume(make_cluster, tmp_path):
    node = ColdNode(make_cluster("--accounts", 100, validators=1), tmp_path / "cold")
    node.cluster.down()
    (folder,) = node.cold.iterdir()
    copy = shutil.copytree(node.records.parent, tmp_path / "copy")
    shutil.copytree(folder, copy / folder.name)
    with hanging(node.cold):
        verify = spawn("verify", "--data", copy)
        with contextlib.suppress(subprocess.TimeoutExpired):
            verify.wait(10)
        code = verify.poll()
        verify.kill()
    verify.communicate()
    assert code == 0
