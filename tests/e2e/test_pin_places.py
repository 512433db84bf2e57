"""Where a pin is kept, and what a validator does when that place fails it."""

import fcntl
import resource
import shutil
import signal
import subprocess

import pytest
from harness import BINARY, INVALID, block_lines, open_account, tallyfold, wait_for
from revival import open_one, wait_for_reason
from test_pins import set_pin


def test_a_linked_key_needs_a_place_for_its_pin(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    own, secrets = cluster.directory / "v0", tmp_path / "secrets"
    open_one(cluster, "early")
    cluster.down()
    shutil.copytree(own / "data", tmp_path / "image")
    cluster.up()
    open_one(cluster, "acknowledged")
    cluster.down()
    # This is where 0.4.0 kept the pin of such a key.
    secrets.mkdir()
    for name in ("signing.key", "signing.key.pin"):
        shutil.move(own / name, secrets / name)
    (own / "signing.key").symlink_to(secrets / "signing.key")

    for command in (("config", "check"), ("node",)):
        refusal = tallyfold(*command, own / "node.toml", code=INVALID).stderr
        assert "set keys.pin" in refusal and "secrets/signing.key.pin" in refusal

    set_pin(cluster, secrets / "signing.key.pin")
    shutil.rmtree(own / "data")
    shutil.move(tmp_path / "image", own / "data")
    cluster.start("v0")
    wait_for_reason(cluster, "v0", "blank disks")
    assert "pin shows that the ledger reached version 2" in cluster.manage("permit").stderr


@pytest.mark.parametrize("fate", ["left", "moved", "damaged"])
def test_no_start_leaves_a_later_pin_beside_the_key(make_cluster, tmp_path, fate):
    cluster = make_cluster(validators=1)
    own = cluster.directory / "v0"
    open_one(cluster, "early")
    cluster.pause("v0")
    shutil.copytree(own / "data", tmp_path / "image")
    if fate == "moved":
        shutil.move(own / "signing.key.pin", own / "lasting.pin")
    cluster.resume("v0")
    set_pin(cluster, own / "lasting.pin")
    open_one(cluster, "acknowledged")
    cluster.down()
    if fate == "damaged":
        (own / "signing.key.pin").write_text("no longer a pin")
    shutil.rmtree(own / "data")
    shutil.move(tmp_path / "image", own / "data")
    cluster.start("v0")
    wait_for_reason(cluster, "v0", "blank disks")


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


def test_a_write_that_hangs_holds_up_no_stop(make_cluster, cleanup):
    cluster = make_cluster(validators=1)
    open_one(cluster, "early")
    # A lease holds up whoever else opens the file, for 45 s. Its signal is ignored.
    leased = cluster.directory / "v0/leased"
    draft = cleanup.enter_context(leased.open("w"))
    fcntl.fcntl(draft, fcntl.F_SETSIG, signal.SIGURG)
    fcntl.fcntl(draft, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    leased.rename(leased.with_name("signing.key.pin.new"))
    lines = block_lines([[open_account("late", 1)]])
    cluster.run("submit", "-", "--timeout", "3s", input=lines, code=None)
    wait_for(lambda: "cannot write its pin" in cluster.log("v0"), "v0 to say so")
    cluster.stop("v0")
    assert "leaving a write of the pin that hangs" in cluster.log("v0")
