"""Setting retention frees a node that is out of inodes, on a real volume."""

import contextlib
import os

from harness import wait_for
from test_freeing_space import rewrite_records
from test_history import edit
from test_volumes import mount  # noqa: F401


def use_up_inodes(volume):
    with contextlib.suppress(OSError):
        while True:
            (volume / f"other-{os.urandom(6).hex()}").touch()


def test_a_narrower_window_frees_a_volume_with_no_inodes(mount, make_cluster, tmp_path):  # noqa: F811
    before = "retain_versions = 1000000"
    volume = tmp_path / "volume"
    volume.mkdir()
    mount("-t", "tmpfs", "-o", "size=600m,nr_inodes=600", "tmpfs", volume)
    cluster = make_cluster(
        "--memory", "256MiB", "--segment-size", "32MiB", validators=1, followers=1
    )
    config = cluster.directory / "f0/node.toml"
    cluster.stop("f0")
    (volume / "data").mkdir()
    edit(config, "^data_dir.*", f'data_dir = "{volume}/data"\n{before}')
    cluster.start("f0")
    rewrite_records(cluster, 5, 64, 4000)
    cluster.converge()
    use_up_inodes(volume)
    for _ in range(30):
        use_up_inodes(volume)
        last = rewrite_records(cluster, 10, 64, 4000)
        if cluster.nodes()["f0"]["state"] == "disk_full":
            break
    assert cluster.nodes()["f0"]["state"] == "disk_full"
    cluster.stop("f0")
    use_up_inodes(volume)  # The neighbour takes that of the reserve too.
    edit(config, f"^{before}", "retain_versions = 10")
    cluster.start("f0")
    wait_for(lambda: cluster.nodes()["f0"]["version"] == last, "f0 to commit again")
