"""Where a pin is kept, and what a validator does when that place fails it."""

import resource
import shutil
import signal
import subprocess

from harness import BINARY, wait_for
from revival import open_one, wait_for_reason


def link_key(own, secrets, *others):
    """Leaves a link to the key, which goes to a folder of secrets with those other files."""
    secrets.mkdir()
    for name in ("signing.key", *others):
        shutil.move(own / name, secrets / name)
    (own / "signing.key").symlink_to(secrets / "signing.key")


def test_a_pin_outlasts_the_folder_that_its_key_links_to(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    own, secrets = cluster.directory / "v0", tmp_path / "secrets"
    cluster.down()
    link_key(own, secrets)
    cluster.up()
    open_one(cluster, "early")
    cluster.down()
    shutil.copytree(own / "data", tmp_path / "image")
    cluster.up()
    open_one(cluster, "acknowledged")
    cluster.down()
    assert [file.name for file in secrets.iterdir()] == ["signing.key"]

    shutil.rmtree(own / "data")
    shutil.move(tmp_path / "image", own / "data")
    cluster.start("v0")
    wait_for_reason(cluster, "v0", "blank disks")


def test_a_pin_that_an_earlier_release_left_beside_the_target_counts(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    own, secrets = cluster.directory / "v0", tmp_path / "secrets"
    open_one(cluster, "early")
    cluster.down()
    shutil.copytree(own / "data", tmp_path / "image")
    cluster.up()
    open_one(cluster, "acknowledged")
    cluster.down()
    link_key(own, secrets, "signing.key.pin")
    shutil.rmtree(own / "data")
    shutil.move(tmp_path / "image", own / "data")

    cluster.start("v0")
    wait_for_reason(cluster, "v0", "blank disks")
    assert [file.name for file in secrets.iterdir()] == ["signing.key"]
    assert "pin shows that the ledger reached version 2" in cluster.manage("permit").stderr


def test_a_folder_that_allows_writes_and_takes_none_is_refused(make_cluster):
    cluster = make_cluster(validators=1)
    cluster.down()

    def take_no_bytes():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))

    command = [BINARY, "config", "check", cluster.directory / "v0/node.toml"]
    result = subprocess.run(command, preexec_fn=take_no_bytes, capture_output=True, text=True)
    assert result.returncode != 0 and "cannot keep its pin" in result.stderr


def test_a_write_that_hangs_is_reported(cluster):
    cluster.fault("v3", "hold path=signing.key.pin")
    open_one(cluster, "first", "--node", "v0")
    wait_for(lambda: "cannot write its pin" in cluster.log("v3"), "v3 to say so")
    cluster.fault("v3", "clear")
    wait_for(lambda: "can write its pin again" in cluster.log("v3"), "v3 to go on")
