"""Setting `keys.pin` makes a member forget nothing that it kept beside its key."""

import shutil

import pytest
from harness import INVALID, open_account, tallyfold, transfer, wait_for
from test_carried_ledgers import drop_line, exported, has_handover  # noqa: F401
from test_opening_holds import assert_only_the_sound_hold_pays, inherited, prune  # noqa: F401
from test_pins import set_pin

# ruff: noqa: F811


@pytest.fixture
def lasting(tmp_path):
    (tmp_path / "lasting").mkdir()
    return tmp_path / "lasting"


def test_a_halt_beside_the_key_is_not_forgotten(make_cluster, lasting):
    cluster = make_cluster("--allow-faults", validators=1, followers=1)
    cluster.submit([[open_account("a", 9), open_account("b", 9)]])
    cluster.converge()
    for fault in ("fail path=/data/halt times=forever effect=none", "execute-wrongly"):
        cluster.fault("f0", fault)
    cluster.submit([[transfer("a", "b", 1)]], "--node", "v0")
    wait_for(lambda: "a restart will find the halt" in cluster.log("f0"), "the second record")
    config = set_pin(cluster, lasting / "f0.pin", "f0")
    assert "f0 is halting" in tallyfold("halt", "show", "--config", config, code=None).stdout
    cluster.kill("f0")

    for command in (("config", "check"), ("halt", "show", "--config"), ("node",)):
        refusal = tallyfold(*command, config, code=INVALID).stderr
        assert f"f0/f0.halt to {lasting}" in refusal
    shutil.move(cluster.directory / "f0/f0.halt", lasting)
    cluster.manage("start", "f0", code=None)
    cluster.wait_for_state("f0", "halted")


def test_nor_are_the_orphan_holds(inherited, lasting):
    cluster = inherited.cluster
    prune(cluster)
    cluster.down()
    inherited.file.unlink()
    for name in ("v0", "stub0", "stub1"):
        set_pin(cluster, lasting / f"{name}.pin", name)
    cluster.up()
    cluster.down()
    for listed in cluster.directory.glob("*/*.holds"):
        listed.unlink()  # A deployment replaces the keys' folders.
    cluster.up()
    assert_only_the_sound_hold_pays(cluster)


def test_nor_is_a_ledger_that_the_key_founded(exported, lasting):
    cluster, _ = exported
    drop_line(cluster)
    config = set_pin(cluster, lasting / "v0.pin")
    assert (
        "an id that no other has had" in tallyfold("config", "check", config, code=INVALID).stderr
    )


def test_nor_are_the_handovers(make_cluster, lasting):
    cluster = make_cluster(validators=1)
    cluster.manage("add", "--role", "validator")
    wait_for(lambda: has_handover(cluster, "stub1/stub1.cards"), "the standby to follow")
    cluster.down()
    set_pin(cluster, lasting / "stub1.pin", "stub1")
    starts = cluster.log("stub1").count("listens on")
    cluster.start("stub1")  # Nobody else runs, who could tell it again.
    wait_for(lambda: cluster.log("stub1").count("listens on") > starts, "the stub to start")
    assert has_handover(cluster, lasting / "stub1.cards")
