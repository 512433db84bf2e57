"""A newcomer keeps its pin where its configuration says."""

import shutil

from harness import INVALID, tallyfold, wait_for
from revival import STUBS, open_one, start
from test_pins import set_pin


def test_a_newcomer_uses_the_pin_that_it_was_told_to_set(bank, tmp_path):
    own, change = bank.directory / "f0", tmp_path / "change.toml"

    def members(name, command, *arguments, **checks):
        config = bank.directory / name / "node.toml"
        return tallyfold("members", command, "--config", config, *arguments, change, **checks)

    def decided():
        node = bank.nodes()["f0"]
        return node if node["state"] == "serving" or "blank disks" in node["reason"] else None

    bank.stop("f0")
    (own / "signing.key").symlink_to(shutil.move(own / "signing.key", tmp_path / "key"))
    bank.start("f0")
    bank.converge()
    members("v0", "propose", "--add", bank.directory / "followers.toml")
    assert "set keys.pin" in members("f0", "sign", "--yes", code=INVALID).stderr
    set_pin(bank, own / "lasting.pin", "f0")
    assert "restart it before it joins" in members("f0", "sign", "--yes", code=INVALID).stderr
    bank.stop("f0")
    bank.start("f0")
    bank.converge()
    for name in ("f0", "v0"):
        members(name, "sign", "--yes")
    members("v0", "submit")
    bank.converge()
    change.unlink()
    members("f0", "propose", "--remove", "v0")
    for name in ("f0", "v0"):
        members(name, "sign", "--yes")
    wait_for(lambda: members("f0", "submit", code=None).returncode == 0, "v0 to leave")
    open_one(bank, "early", "--node", "f0")
    bank.pause("f0")  # As a snapshot of its volume would see it.
    shutil.copytree(own / "data", tmp_path / "image")
    bank.resume("f0")
    open_one(bank, "acknowledged", "--node", "f0")
    bank.down()
    shutil.rmtree(own / "data")
    shutil.move(tmp_path / "image", own / "data")
    start(bank, *STUBS, "f0")
    if wait_for(decided, "f0 to serve or wait for a permit")["state"] == "serving":
        balance = bank.balance("acknowledged", "--node", "f0")
        assert balance == 1
