"""Where a pin is kept, and what a validator does when that place fails it."""

import fcntl
import resource
import shutil
import signal
import subprocess

import pytest
from harness import BINARY, DENIED, INVALID, block_lines, open_account, tallyfold, wait_for
from machine import mount_until
from revival import STUBS, open_one, restore, start, wait_for_reason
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


def test_a_permit_heeds_a_pin_that_is_still_beside_the_key(make_cluster, tmp_path):
    cluster, backups = make_cluster(validators=1, followers=1), tmp_path / "backups"
    own = cluster.directory / "v0"
    open_one(cluster, "early")
    cluster.run("backup", "create", "--to", backups)
    cluster.down()
    shutil.copytree(own / "data", tmp_path / "original")
    restore(cluster, backups, "v0", "--go-back", "--last-copy")
    shutil.move(own / "data", tmp_path / "image")
    shutil.move(tmp_path / "original", own / "data")
    cluster.up()
    open_one(cluster, "acknowledged")
    cluster.converge()
    cluster.down()
    shutil.rmtree(own / "data")
    shutil.move(tmp_path / "image", own / "data")

    set_pin(cluster, own / "lasting.pin")
    assert "restore it again" in cluster.manage("permit", code=DENIED).stderr
    restore(cluster, backups, "v0", "--go-back", "--last-copy")
    start(cluster, "v0", *STUBS)
    wait_for_reason(cluster, "v0", "blank disks")
    assert "once it holds version 1" in cluster.manage("permit").stdout


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_permit_outlasts_the_carrying_over_of_its_pin(make_cluster, tmp_path, is_damaged):
    cluster = make_cluster(validators=1)
    own = cluster.directory / "v0"
    open_one(cluster, "early")
    cluster.down()
    shutil.copytree(own / "data", tmp_path / "image")
    cluster.up()
    open_one(cluster, "lost")
    cluster.down()
    shutil.rmtree(own / "data")
    shutil.move(tmp_path / "image", own / "data")
    if is_damaged:
        (own / "signing.key.pin").write_text("no longer a pin")

    set_pin(cluster, own / "lasting.pin")
    warning = cluster.manage("permit").stderr
    assert is_damaged or "pin shows that the ledger reached version 2" in warning
    cluster.start("v0")
    ends = ("removing a permit", "used its permit")
    wait_for(lambda: any(end in cluster.log("v0") for end in ends), "v0 to weigh the permit")
    assert "used its permit" in cluster.log("v0")


def test_a_pin_that_cannot_be_read_or_found_stops_a_permit(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    own = cluster.directory / "v0"
    open_one(cluster, "early")
    cluster.down()
    (own / "signing.key").symlink_to(shutil.move(own / "signing.key", tmp_path))
    assert "set keys.pin" in cluster.manage("permit", code=INVALID).stderr

    config = set_pin(cluster, own / "lasting.pin")
    (tmp_path / "signing.key.pin").symlink_to(tmp_path / "signing.key.pin")
    for refused in (
        cluster.manage("permit", code=None),
        tallyfold("config", "check", config, code=None),
    ):
        assert refused.returncode != 0 and "signing.key.pin" in refused.stderr
    assert not (own / "data/permit").exists()


def test_a_pin_that_is_a_link_is_refused(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    open_one(cluster, "early")
    cluster.down()
    pin, lasting = cluster.directory / "v0/signing.key.pin", tmp_path / "lasting.pin"
    pin.symlink_to(shutil.move(pin, lasting))
    for command in (("config", "check"), ("node",)):
        assert "is a link" in tallyfold(*command, pin.with_name("node.toml"), code=INVALID).stderr
    config = set_pin(cluster, pin)
    cluster.up()
    open_one(cluster, "later")
    cluster.down()
    assert pin.is_symlink()
    lasting.unlink()  # As when its volume is not mounted.
    assert "is a link" in tallyfold("node", config, code=INVALID).stderr


def test_a_pin_that_is_mounted_by_itself_is_refused(make_cluster, cleanup):
    cluster = make_cluster(validators=1)
    open_one(cluster, "early")
    cluster.down()
    pin = cluster.directory / "v0/signing.key.pin"
    mount_until(cleanup, "--bind", pin, pin)
    refusal = tallyfold("config", "check", pin.with_name("node.toml"), code=INVALID)
    assert "cannot keep its pin" in refusal.stderr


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
