"""Members hand over to a release of another protocol by themselves, at a version that they sign."""

import json
import os
import shutil
import subprocess

import harness
import pytest
from harness import finish_load, tallyfold, transfer, wait_for
from tallyfold import Client
from test_members import members, status, submit

NEXT = harness.ROOT / "build/tallyfold-next"
PROTOCOL = 100
STUBS = ("stub0", "stub1")


def run_next(*arguments, program=NEXT):
    return subprocess.run([program, *arguments], capture_output=True, text=True, check=False)


def stage(cluster, *names, program=NEXT):
    for name in names:
        config = cluster.directory / name / "node.toml"
        staged = run_next("upgrade", "stage", "--config", config, program=program)
        assert staged.returncode == 0, staged.stderr


def signed_upgrade(cluster, folder, *signers):
    proposal = folder / "upgrade.toml"
    members(cluster, "v0", "propose", "--protocol", PROTOCOL, proposal)
    for name in signers:
        members(cluster, name, "sign", "--yes", proposal)
    return proposal


def wait_for_next(cluster, *names):
    def has_handed_over(name):
        found = status(cluster, name)
        speaks = found.get("gauges", {}).get("protocol") == str(PROTOCOL)
        return speaks and found["state"] in ("serving", "ordering", "standby")

    for name in names:
        wait_for(lambda name=name: has_handed_over(name), f"{name} to run the next release")


def test_a_loaded_network_hands_over_and_the_late_follow(make_cluster, tmp_path):
    cluster = make_cluster("--accounts", 1000, validators=7, followers=2)
    ready = [f"v{number}" for number in range(6)]
    stage(cluster, *ready, *STUBS, "f0", "f1")
    assert cluster.run("status").stdout.count(f"ready for protocol {PROTOCOL}") >= 10
    proposal = signed_upgrade(cluster, tmp_path, *ready)
    pid = cluster.pid("v0")
    cluster.kill("f1")
    load = cluster.start_load("--rate", 500)
    wait_for(lambda: cluster.nodes()["v0"]["version"] > 3, "some commits")

    version = json.loads(submit(cluster, "v0", proposal))["version"]
    wait_for_next(cluster, *ready, *STUBS, "f0")
    assert cluster.pid("v0") == pid and "halted" not in cluster.log("v0")
    wait_for(
        lambda: status(cluster, "v6").get("halt", {}).get("reason") == "needs_upgrade", "v6 to halt"
    )
    wait_for(lambda: cluster.nodes()["v0"]["version"] > version + 3, "commits of the next release")

    cluster.kill("v1")
    for name in ("v1", "f1"):
        cluster.start(name)
    stage(cluster, "v6")
    wait_for_next(cluster, "v1", "f1", "v6")
    finish_load(load)
    cluster.converge()
    with Client(cluster.directory) as client:
        assert client.transfer("n0000000000", "n0000000001", 1).ok
        assert client.transaction(version, 0).operation.epoch == 1


def test_the_stub_refuses_until_enough_have_staged(make_cluster, tmp_path):
    cluster = make_cluster("--accounts", 2)
    proposal = signed_upgrade(cluster, tmp_path, "v0", "v1", "v2")

    def refusal():
        return members(cluster, "v0", "submit", "--timeout", "3s", proposal, code=None).stderr

    wait_for(lambda: "stub has not staged" in refusal(), "the stub to say so")
    stage(cluster, *STUBS, "v0", "v1")
    wait_for(lambda: f"has not staged protocol {PROTOCOL}" in refusal(), "too few to be ready")
    cluster.submit([[transfer("n0000000000", "n0000000001", 1)]])
    assert json.loads(cluster.run("members", "show", "--json").stdout)["protocol"] == 8


def test_a_member_that_cannot_hand_over_says_why(make_cluster, tmp_path):
    cluster = make_cluster(validators=1, followers=1)
    cluster.stop("stub1")
    stage(cluster, "v0", "stub0", "f0")
    config = cluster.directory / "f0/node.toml"
    sound = config.read_text()
    config.write_text(sound + "unfinished = [\n")
    submit(cluster, "v0", signed_upgrade(cluster, tmp_path, "v0"))
    cluster.start("stub1")

    def reason():
        return status(cluster, "stub1").get("reason", "")

    held_up = f"cannot hand over to protocol {PROTOCOL}: "
    wait_for(lambda: held_up + "stage a later release" in reason(), "the stub to say why")
    wait_for(lambda: f"{held_up}{config}" in cluster.log("f0"), "the follower to say why")
    config.write_text(sound)
    stage(cluster, "stub1")
    wait_for_next(cluster, "f0", "stub1")


def test_a_new_program_does_not_touch_a_ledger_that_has_not_changed(
    make_cluster, tmp_path, cleanup
):
    cluster = make_cluster(validators=1)
    cluster.stop("v0")
    config, installed = cluster.directory / "v0/node.toml", tmp_path / "usr/bin/tallyfold"
    refused = run_next("node", "--config", config)
    assert refused.returncode == harness.UNAVAILABLE and "start the earlier" in refused.stderr

    kept = tmp_path / "usr/lib/tallyfold/protocol-8"  # As the Debian package leaves it.
    for path in (installed, kept):
        path.parent.mkdir(parents=True)
    shutil.copy(NEXT, installed)
    kept.symlink_to(harness.BINARY)
    node = cleanup.enter_context(subprocess.Popen([installed, "node", "--config", config]))
    cleanup.callback(node.terminate)
    wait_for(lambda: status(cluster, "v0").get("state") == "serving", "the earlier one to serve")
    assert os.path.samefile(f"/proc/{node.pid}/exe", harness.BINARY)

    stage(cluster, "v0", *STUBS, program=installed)
    submit(cluster, "v0", signed_upgrade(cluster, tmp_path, "v0"))
    wait_for_next(cluster, "v0")
    assert os.path.samefile(f"/proc/{node.pid}/exe", installed)


def test_keys_and_a_backup_are_enough_for_the_new_program(make_cluster, tmp_path, cleanup):
    cluster = make_cluster("--accounts", 2, validators=1)
    stage(cluster, "v0", *STUBS)
    submit(cluster, "v0", signed_upgrade(cluster, tmp_path, "v0"))
    wait_for_next(cluster, "v0", *STUBS)
    (paid,) = cluster.submit([[transfer("n0000000000", "n0000000001", 1)]], "--client", "payer")
    cluster.run("backup", "create", "--to", tmp_path / "backups")
    cluster.down()
    shutil.rmtree(cluster.directory / "v0/data")
    (cluster.directory / "v0/data").mkdir()
    cluster.remove_pin("v0")
    cluster.run("restore", "--node", "v0", "--from", tmp_path / "backups")
    for pattern in ("*.cards", "*.protocol-*"):
        for note in list(cluster.directory.rglob(pattern)):
            note.unlink()

    for name in ("v0", "stub0"):
        config = cluster.directory / name / "node.toml"
        member = cleanup.enter_context(subprocess.Popen([NEXT, "node", "--config", config]))
        cleanup.callback(member.terminate)
        wait_for(lambda m=member, n=name: m.poll() or status(cluster, n).get("epoch") == "1", name)
        assert member.poll() is None
    wait_for(lambda: status(cluster, "v0").get("version"), "v0 to open its data")
    tallyfold(
        "permit", "--config", cluster.directory / "v0/node.toml", "--version", paid["version"]
    )
    wait_for_next(cluster, "v0", "stub0")
    assert cluster.get("client", "payer")["sequence"] == 1


def test_a_staged_path_that_holds_the_old_program_again_is_refused(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    program = tmp_path / "next"
    shutil.copy(NEXT, program)
    stage(cluster, "v0", *STUBS, program=program)
    submit(cluster, "v0", signed_upgrade(cluster, tmp_path, "v0"))
    wait_for_next(cluster, "v0")
    cluster.stop("v0")
    program.unlink()
    program.symlink_to(harness.BINARY)
    refused = tallyfold(
        "node", "--config", cluster.directory / "v0/node.toml", code=harness.INVALID
    )
    assert "not the release that was staged" in refused.stderr


@pytest.mark.parametrize("protocol", [8, 128])
def test_only_a_later_protocol_can_be_proposed(make_cluster, tmp_path, protocol):
    cluster = make_cluster(validators=1)
    proposed = ("propose", "--protocol", protocol, tmp_path / "upgrade.toml")
    assert "from 9 to 127" in members(cluster, "v0", *proposed, code=harness.INVALID).stderr
