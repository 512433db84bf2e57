"""A retention window is the way out of a full disk."""

import shutil
import time
from hashlib import sha256

from harness import wait_for
from test_filling_in import puts
from test_history import edit, pause_filling_on_a_small_disk
from test_sync import data_of, floor_of, pay_bob, status_of
from test_volumes import add_below, mount  # noqa: F401


def serves_soon(cluster, name, version):
    """Failed commits may keep even the floor from rising, which is the same broken promise."""
    wait_for(lambda: floor_of(cluster, name) is not None, f"{name} to open its stores")
    wait_for(
        lambda: status_of(cluster, name).get("history", {}).get("custody") == "PRUNES",
        f"{name} to show its window",
    )
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        node = cluster.nodes()[name]
        if node["state"] == "serving" and node["version"] >= version:
            return True
        time.sleep(0.2)
    return False


def wait_until_serving(cluster, name, version):
    cluster.wait_for_state(name, "serving")
    wait_for(lambda: (cluster.nodes()[name]["version"] or 0) >= version, f"{name} to catch up")


def rewrite_records(cluster, times, keys, value_bytes):
    blocks = [[puts((f"k{i}" for i in range(keys)), value_bytes)] for _ in range(times)]
    return cluster.submit(blocks, "--node", "v0", "--as-blocks")[-1]["version"]


def set_window_on_full_disk(make_cluster, lacks_inodes):
    cluster = make_cluster("--allow-faults", "--memory", "256MiB", validators=1, followers=1)
    cluster.forbid_sealing("f0")
    rewrite_records(cluster, 100, 64, 4000)
    cluster.converge()
    used = sum(path.stat().st_size for path in data_of(cluster, "f0").rglob("*") if path.is_file())
    cluster.fault("f0", "full" if lacks_inodes else f"quota bytes={used}")
    last = rewrite_records(cluster, 5, 64, 4000)
    cluster.wait_for_state("f0", "disk_full")
    cluster.stop("f0")
    config = cluster.directory / "f0/node.toml"
    add_below(config, "data_dir =", 'retain_versions = 10\nsegment_size = "1MiB"')
    cluster.start("f0")
    return cluster, last


def test_a_window_and_a_segment_size_that_are_set_later_free_a_full_disk(make_cluster):
    cluster, last = set_window_on_full_disk(make_cluster, lacks_inodes=False)
    wait_until_serving(cluster, "f0", last)


def test_they_free_a_disk_that_is_out_of_inodes_too(make_cluster):
    cluster, last = set_window_on_full_disk(make_cluster, lacks_inodes=True)
    assert serves_soon(cluster, "f0", last)


def with_a_shard_on(volume, mount, make_cluster, size="1m"):  # noqa: F811
    volume.mkdir()
    mount("-t", "tmpfs", "-o", f"size={size}", "tmpfs", volume)
    options = ("--accounts", 20_000, "--segment-size", "64KiB")
    cluster = make_cluster(*options, validators=1, followers=1)
    cluster.stop("f0")
    shutil.move(data_of(cluster, "f0") / "state_03", volume)
    config = cluster.directory / "f0/node.toml"
    edit(config, r"^\[storage.paths\]", f'[storage.paths]\nstate_03 = "{volume}"')
    cluster.start("f0")
    cluster.wait_for_state("f0", "serving")
    return cluster, config


def fill_and_set_a_window(cluster, config, volume):
    cluster.converge()
    with open(volume / "other", "wb", buffering=0) as other:
        other.write(bytes(shutil.disk_usage(volume).free))
    last = rewrite_records(cluster, 2, 160, 400)
    cluster.wait_for_state("f0", "disk_full")
    cluster.stop("f0")
    add_below(config, "data_dir =", "retain_versions = 5")
    cluster.start("f0")
    wait_until_serving(cluster, "f0", last)


def test_a_window_frees_a_full_volume_of_one_shard(mount, make_cluster, tmp_path):  # noqa: F811
    volume = tmp_path / "volume"
    cluster, config = with_a_shard_on(volume, mount, make_cluster)
    rewrite_records(cluster, 60, 160, 400)
    fill_and_set_a_window(cluster, config, volume)


def test_a_shards_reserve_has_room_for_its_large_values(mount, make_cluster, tmp_path):  # noqa: F811
    volume = tmp_path / "volume"
    cluster, config = with_a_shard_on(volume, mount, make_cluster, "12m")
    for lot in range(60):
        cluster.submit([[puts((f"k{lot % 20}.{i}" for i in range(64)), 16 << 10)]], "--node", "v0")
        if lot == 9:  # Half of the values are from before the last start.
            cluster.converge()
            cluster.stop("f0")
            cluster.start("f0")
    [first_base] = volume.glob("state_03/base_[0-9]*")
    fill_and_set_a_window(cluster, config, volume)
    # The shard has about 1.3 MB of values, each written three times. Without a new base no log
    # goes, though the node may serve for a while on what was its reserve.
    wait_for(lambda: not first_base.exists(), "the first base to go")
    wait_for(lambda: shutil.disk_usage(volume).free > 1 << 20, "the old values to go")
    wait_until_serving(cluster, "f0", rewrite_records(cluster, 8, 64, 16 << 10))


def test_a_reserve_that_no_base_fits_in_is_given_to_commits(mount, make_cluster, tmp_path):  # noqa: F811
    volume = tmp_path / "volume"
    cluster, _ = with_a_shard_on(volume, mount, make_cluster, "5m")
    reserve = volume / "state_03/reserve"
    lots = [[f"k{lot}.{i}" for i in range(64)] for lot in range(48)]
    for keys in lots[:21]:
        cluster.submit([[puts(keys, 16 << 10)]], "--node", "v0")
    wait_for(lambda: reserve.stat().st_size > 1 << 20, "the reserve to grow")

    def is_in_the_shard(key):
        return sha256(f"r/{key}".encode()).digest()[0] >> 4 == 3

    # It outgrows the volume in one block, since a reserve that kept pace would still hold a base.
    block = [puts(filter(is_in_the_shard, keys), 16 << 10) for keys in lots[21:43]]
    cluster.submit([block], "--node", "v0", "--as-blocks")
    wait_for(lambda: 0 < reserve.stat().st_size < 512 << 10, "the reserve to shrink")
    for keys in lots[43:]:
        cluster.submit([[puts(keys, 16 << 10)]], "--node", "v0")
    cluster.converge()


def write_noise(cluster, megabytes):
    """Each megabyte replaces one of four, so that the history outgrows the state."""
    for lot in range(4 * megabytes):
        cluster.submit([[puts((f"k{lot % 16}.{i}" for i in range(16)), 16 << 10)]], "--node", "v0")


def test_what_filling_in_leaves_of_a_small_disk_holds_many_commits(cluster):
    """With sectors of 4 KiB they take 2 MB. The history would take all the room."""
    write_noise(cluster, 12)
    pause_filling_on_a_small_disk(cluster, 10 << 20)
    # Only a node that has forgotten the size of what it dropped fetches as much as it may.
    cluster.stop("f0")
    cluster.start("f0")
    cluster.wait_for_state("f0", "serving")
    wait_for(lambda: "space" in status_of(cluster, "f0")["history"]["obstacle"], "f0 to pause")
    assert floor_of(cluster, "f0") > 0
    assert 2 << 20 < int(status_of(cluster, "f0")["storage"]["free_bytes"]) < 8 << 20
    last = pay_bob(cluster, 23) + 22

    def is_full():
        return "disk_full" in cluster.log("f0")

    wait_for(lambda: is_full() or cluster.nodes()["f0"]["version"] >= last, "the commits")
    assert not is_full()
    cluster.fault("f0", "quota")
    wait_for(lambda: floor_of(cluster, "f0") == 0, "the older history")
