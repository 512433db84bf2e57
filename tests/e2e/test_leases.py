"""Rule S5 on real volumes: a lease never fills one, and its holder is never misled."""

import re
import shutil
import subprocess

from harness import BINARY, tallyfold, wait_for
from test_freeing_space import rewrite_records
from test_history import edit
from test_sync import data_of, floor_of, status_of
from test_volumes import mount  # noqa: F401


def leases_of(cluster, name):
    leases = status_of(cluster, name).get("history", {}).get("leases", {})
    return {holder: int(version) for holder, version in leases.items()}


def test_a_backup_that_died_does_not_fill_the_volume_of_a_shard(mount, make_cluster, tmp_path):  # noqa: F811
    volume, backups = tmp_path / "volume", tmp_path / "backups"
    volume.mkdir()
    mount("-t", "tmpfs", "-o", "size=4m", "tmpfs", volume)
    cluster = make_cluster("--segment-size", "64KiB", "--retain", 4, validators=1)
    cluster.down()
    shutil.move(data_of(cluster, "v0") / "state_03", volume)
    config = cluster.directory / "v0/node.toml"
    edit(config, r"^\[storage.paths\]", f'[storage.paths]\nstate_03 = "{volume}"')
    cluster.up()
    leased = int(rewrite_records(cluster, 2, 160, 2000))

    # It has its lease and its plan when it dies at its first large file.
    create = ("backup", "create", "--cluster", cluster.directory, "--to", backups)
    limited = ["prlimit", "--fsize=100000", "--core=0", BINARY, *create]
    assert subprocess.run(limited, capture_output=True, check=False).returncode != 0
    wait_for(lambda: leases_of(cluster, "v0") == {"(commands)": leased}, "the lease to show")

    def has_pruned():
        rewrite_records(cluster, 2, 160, 2000)
        return floor_of(cluster, "v0") > leased

    wait_for(has_pruned, "the lease to be broken")
    log = cluster.log("v0")
    assert re.search("breaking the leases below .*/state_03 has .* free", log)
    assert "disk_full" not in log
    wait_for(lambda: not leases_of(cluster, "v0"), "the lease to be gone")

    # The next run must not pass off the unfinished backup as whole.
    tallyfold(*create)
    restored = tallyfold("restore", "--from", backups, "--data", tmp_path / "restored", "--json")
    assert cluster.converge()["state_root"] in restored.stdout
