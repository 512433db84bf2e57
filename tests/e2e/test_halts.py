"""Real processes that halt while their disks are full, slow, hung or failing, and then die."""

import json
import shutil

import harness
import pytest
from harness import open_account, transfer, wait_for
from saved_data import rewind_pin
from test_pins import set_pin

ENDINGS = pytest.mark.parametrize("ending", ["kill", "power-cut"])


def halt(cluster):
    return json.loads(cluster.run("halt", "show", "--node", "v2", "--json").stdout)


def go_wrong(cluster, *faults):
    cluster.submit([[open_account("a", 9), open_account("b", 9)]])
    cluster.converge()
    for fault in (*faults, "execute-wrongly"):
        cluster.fault("v2", fault)
    cluster.submit([[transfer("a", "b", 1)]], "--node", "v0")


def halt_after_restart(cluster, ending):
    cluster.fault("v2", ending)
    wait_for(lambda: not cluster.pid("v2"), "v2 to die")
    cluster.manage("start", "v2", code=None)
    wait_for(lambda: cluster.nodes()["v2"]["state"] in ("halted", "serving"), "v2 to settle")
    return halt(cluster)


@ENDINGS
@pytest.mark.parametrize(
    "fault",
    ["status", "slow delay=300ms path=/halted", "fail path=/halted after=1 times=2"],
    ids=["sound", "slow", "failing"],
)
def test_a_halt_that_was_shown_outlasts_a_crash(cluster, fault, ending):
    go_wrong(cluster, fault)
    cluster.wait_for_state("v2", "halted")
    evidence = halt(cluster)
    assert evidence["own"]["state_root"] != evidence["others"]["state_root"]
    assert halt_after_restart(cluster, ending) == evidence


@ENDINGS
def test_a_full_disk_takes_the_record(cluster, ending):
    # The disk fills after the block is stored, and before the record is begun.
    go_wrong(cluster, "hold path=/halted")
    cluster.wait_for_state("v2", "halting")
    cluster.fault("v2", "quota bytes=1 inodes=1")
    cluster.fault("v2", "release")
    cluster.wait_for_state("v2", "halted")
    evidence = halt(cluster)
    assert halt_after_restart(cluster, ending) == evidence


@ENDINGS
@pytest.mark.parametrize("fault", ["hold", "fail error=full times=forever"], ids=["held", "full"])
@pytest.mark.quiet
def test_a_disk_that_takes_no_data_still_keeps_the_halt(cluster, fault, ending):
    go_wrong(cluster, f"{fault} op=write path=/halted")
    wait_for(lambda: "still halting" in cluster.log("v2"), "the warning")
    assert cluster.nodes()["v2"]["state"] == "halting"
    shown = halt(cluster)
    assert shown["halting"] and not shown["halted"] and shown["own"] != shown["others"]
    read = ("get", "account", "a", "--node", "v2", "--version", 0, "--timeout", "1s")
    cluster.run(*read, code=harness.NOT_READY)

    assert halt_after_restart(cluster, ending)["halted"]
    cluster.run("halt", "clear", "--node", "v2", "--yes")
    cluster.converge()


def test_a_node_that_is_halting_can_be_cleared(cluster):
    go_wrong(cluster, "fail op=write path=/halted times=forever")
    cluster.wait_for_state("v2", "halting")
    cluster.fault("v2", "clear")
    cluster.fault("v2", "fail op=write path=/halted times=forever")
    cluster.run("halt", "clear", "--node", "v2", "--yes")
    cluster.converge()
    assert not halt_after_restart(cluster, "power-cut")["halted"]


def test_a_halt_that_the_data_directory_refuses_outlasts_a_power_cut(cluster):
    go_wrong(cluster, "fail path=/data/halt times=forever effect=none")
    wait_for(lambda: "a restart will find the halt" in cluster.log("v2"), "the second record")
    shown = halt(cluster)
    assert not (cluster.directory / "v2/data/halted").exists()
    assert halt_after_restart(cluster, "power-cut") == shown | {"halted": True, "halting": False}


@pytest.mark.parametrize("command", [("halt", "clear"), ("resync",)], ids=["clear", "resync"])
def test_a_stopped_nodes_halt_is_shown_and_lifted_from_the_second_place(cluster, command):
    go_wrong(cluster, "fail path=/data/halt times=forever effect=none")
    wait_for(lambda: "a restart will find the halt" in cluster.log("v2"), "the second record")
    cluster.fault("v2", "power-cut")
    wait_for(lambda: not cluster.pid("v2"), "v2 to die")
    assert halt(cluster)["halted"]
    cluster.run(*command, "--node", "v2", "--yes")
    assert not (cluster.directory / "v2/v2.halt/halted").exists()
    cluster.start("v2")
    cluster.converge()


@pytest.mark.parametrize("name", ["v2", "f0"])
def test_the_second_place_is_beside_a_pin_that_is_set(make_cluster, tmp_path, name):
    cluster = make_cluster("--allow-faults", followers=1)
    cluster.submit([[open_account("a", 9), open_account("b", 9)]])
    cluster.down()
    set_pin(cluster, tmp_path / f"{name}.pin", name)
    cluster.up()
    cluster.converge()
    for fault in ("fail path=/data/halt times=forever effect=none", "execute-wrongly"):
        cluster.fault(name, fault)
    cluster.submit([[transfer("a", "b", 1)]], "--node", "v0")
    wait_for(lambda: "a restart will find the halt" in cluster.log(name), "the second record")
    assert (tmp_path / f"{name}.halt/halted").exists()
    cluster.kill(name)
    cluster.manage("start", name, code=None)
    cluster.wait_for_state(name, "halted")


def test_a_restore_heeds_a_contradiction_in_the_second_place(make_cluster, tmp_path):
    cluster = make_cluster(validators=1, followers=1)
    cluster.submit([[open_account("early", 1)]])
    cluster.run("backup", "create", "--to", tmp_path / "backups", "--since", 0)
    cluster.down()
    data = cluster.directory / "v0/data"
    shutil.copytree(data, tmp_path / "image")
    cluster.up()
    cluster.submit([[open_account("only here", 1)]])
    cluster.converge()
    cluster.down()
    shutil.rmtree(data)
    (tmp_path / "image").rename(data)
    rewind_pin(cluster, "v0")
    for name in ("v0", "stub0"):
        cluster.start(name)
    cluster.submit([[open_account("other", 1)], [open_account("more", 1)]], "--as-blocks")
    cluster.manage("start", "f0", code=None)
    cluster.wait_for_state("f0", "halted")
    cluster.down()

    second = cluster.directory / "f0/f0.halt"
    second.mkdir(exist_ok=True)
    (cluster.directory / "f0/data/halted").rename(second / "halted")
    restore = ("restore", "--from", tmp_path / "backups", "--node", "f0", "--yes")
    assert "a certificate contradicts" in cluster.run(*restore, code=harness.DENIED).stderr
