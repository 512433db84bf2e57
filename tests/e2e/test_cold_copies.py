"""A copy of a data directory does not pass for the owner of its cold folder."""

import shutil
import subprocess

from harness import LOCKED, tallyfold, wait_for
from test_cold_tier import ColdNode
from test_sync import data_of
from test_volumes import mount  # noqa: F401


def test_a_copy_with_the_same_inodes_is_refused(make_cluster, mount, tmp_path):  # noqa: F811
    """Two fresh volumes number the same files alike."""

    def copy_to_volume(source, volume):
        volume.mkdir()
        mount("-t", "tmpfs", "tmpfs", volume)
        subprocess.run(["cp", "-aL", f"{source}/.", volume], check=True)
        return volume

    node = ColdNode(make_cluster("--accounts", 100, validators=1), tmp_path / "cold")
    node.cluster.stop("v0")
    data, (stamp,) = data_of(node.cluster, "v0"), node.cold.glob("*/stamp")
    mount("--bind", copy_to_volume(data, tmp_path / "own"), data)
    stamp.unlink()
    node.cluster.start("v0")
    wait_for(stamp.exists, "the node to take its folder")
    node.cluster.stop("v0")
    tallyfold("verify", "--data", data)
    tallyfold("verify", "--data", copy_to_volume(data, tmp_path / "copy"), code=LOCKED)


def test_a_whole_copy_is_read_at_its_old_path_with_no_cold_volume(make_cluster, tmp_path):
    node = ColdNode(make_cluster("--accounts", 100, validators=1), tmp_path / "cold")
    data, folder = data_of(node.cluster, "v0"), next(node.cold.iterdir())
    node.cluster.stop("v0")
    copy = shutil.copytree(data, tmp_path / "copy")
    shutil.copytree(folder, copy / folder.name)
    shutil.rmtree(node.cold)
    shutil.rmtree(data)
    tallyfold("verify", "--data", copy)
    verdict = tallyfold("verify", "--data", copy.rename(data), code=None)
    assert verdict.returncode == 0, verdict.stderr
