"""`resync --last-copy` waits for room, whether or not the stores can open."""

import shutil

from harness import wait_for
from saved_data import inspect
from test_freeing_space import rewrite_records
from test_history import edit
from test_set_aside_history import configure
from test_sync import data_of, floor_of
from test_volumes import mount  # noqa: F401


def test_a_damaged_validator_keeps_its_logs_on_a_full_disk(make_cluster, mount, tmp_path):  # noqa: F811
    cluster, peers = make_cluster(), ("v0", "v1", "v2")
    rewrite_records(cluster, 10, 64, 30)
    last = cluster.converge()["version"]
    cluster.down()
    cluster.start("stub0")
    for peer in peers:
        configure(cluster, peer, "retain_versions = 10")
        cluster.manage("start", peer, code=None)
    rewrite_records(cluster, 40, 64, 30)
    wait_for(lambda: all((floor_of(cluster, peer) or 0) > last + 5 for peer in peers), "pruning")

    volume = tmp_path / "volume"
    volume.mkdir()
    mount("-t", "tmpfs", "-o", "size=128m", "tmpfs", volume)
    data = shutil.copytree(data_of(cluster, "v3"), volume / "data")
    edit(cluster.directory / "v3/node.toml", "^data_dir.*", f'data_dir = "{data}"')
    shutil.rmtree(data / "state_03")
    cluster.run("resync", "--node", "v3", "--yes", "--last-copy")
    (data / "reserve").unlink()
    (volume / "other").write_bytes(bytes(shutil.disk_usage(volume).free))
    cluster.manage("start", "v3", code=None)
    ends = ("Free some space", "fetching a snapshot")
    wait_for(lambda: any(end in cluster.log("v3") for end in ends), "v3 to wait or go on")
    (volume / "other").unlink()
    cluster.converge()
    cluster.down()
    found = inspect(data)
    assert {"first": 0, "last": last} in found["held"] + found.get("set_aside", [])
