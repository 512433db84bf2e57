"""Permits give up no version that is within reach, unless the operator names its holder."""

import fcntl
import json
import os
import re
import shutil

import pytest
from harness import (
    DENIED,
    MISMATCH,
    NOT_FOUND,
    UNAVAILABLE,
    open_account,
    tallyfold,
    wait_for,
)
from revival import STUBS, empty, open_one, permit, restore, start, wait_for_reason

VALIDATORS = ("v0", "v1", "v2", "v3")
CORRUPT = 10


def permits_in(cluster):
    return list(cluster.directory.glob("*/data/permit"))


def set_option(cluster, name, option, value):
    config = cluster.directory / name / "node.toml"
    config.write_text(re.sub(f"(?m)^{option} = .*", f'{option} = "{value}"', config.read_text()))


@pytest.fixture
def backups(tmp_path):
    return tmp_path / "backups"


@pytest.fixture
def network(make_cluster, backups):
    """Four validators and a follower at version 2, with a backup of version 1."""
    cluster = make_cluster(followers=1)
    open_one(cluster, "early")
    cluster.run("backup", "create", "--to", backups, "--since", 0)
    open_one(cluster, "later")
    cluster.converge()
    wait_for(lambda: not permits_in(cluster), "the new ledger's permits to go")
    return cluster


def test_a_missing_volume_is_not_an_empty_one(network, backups, tmp_path):
    network.down()
    empty(network, *VALIDATORS)
    restore(network, backups, "v0")
    set_option(network, "f0", "data_dir", tmp_path / "unmounted")
    assert "--without f0" in network.manage("permit", code=NOT_FOUND).stderr
    assert not permits_in(network)
    assert "holds version 1" in network.manage("permit", "--without", "f0").stdout


def test_stopped_members_are_read_and_none_can_be_left_out_of_its_own_permit(network, backups):
    network.down()
    empty(network, "v0", "v1", "v2", "f0")
    restore(network, backups, "v0")
    assert "v3 holds version 2" in permit(network, "v0", 1, code=DENIED).stderr
    assert "v3 holds version 2" in permit(network, "v3", 1, "--without", "v3", code=DENIED).stderr
    assert not permits_in(network)
    permit(network, "v0", 1, "--without", "v3")


def test_a_version_that_only_a_vote_log_knows_of_is_not_given_up(network, backups):
    network.run("backup", "create", "--to", backups)
    network.down()
    empty(network, *VALIDATORS, "f0")
    restore(network, backups, "v0", "--version", 1)
    for options in ((), ("--go-back",)):
        assert "reached version 2" in network.manage("permit", *options, code=DENIED).stderr
    assert not permits_in(network)


def test_a_holder_that_has_not_yet_seen_the_stall_is_not_passed_over(network):
    network.stop("f0")
    set_option(network, "f0", "takeover", "60s")
    network.start("f0")
    network.wait_for_state("f0", "serving")
    network.kill(*VALIDATORS)
    empty(network, *VALIDATORS)
    assert "f0 holds version 2" in permit(network, "v0", 1, code=DENIED).stderr


def test_one_node_that_went_back_gives_up_nothing_that_others_hold(network, backups):
    network.down()
    restore(network, backups, "f0", "--go-back", "--version", 1)
    empty(network, "v1", "v2", "v3")
    assert "v0 holds version 2" in permit(network, "v1", 1, code=DENIED).stderr
    assert "holds version 2" in network.manage("permit").stdout


def test_a_ledger_that_is_going_on_takes_no_permit_for_a_version_that_nobody_has(network):
    network.up()
    assert "would stop the validator" in permit(network, "v0", 100, code=DENIED).stderr
    assert not permits_in(network)


def test_another_ledgers_version_does_not_count(network, make_cluster):
    other = make_cluster("--ledger", "other", validators=1)
    other.submit([[open_account(str(i), 1)] for i in range(5)], "--as-blocks")
    other.down()
    network.down()
    empty(network, *VALIDATORS[1:])
    set_option(network, "f0", "data_dir", other.directory / "v0/data")
    assert "another ledger" in network.manage("permit", code=MISMATCH).stderr
    assert not permits_in(network)
    assert "holds version 2" in network.manage("permit", "--without", "f0").stdout


def test_an_unfinished_restore_is_not_an_empty_disk(network, backups):
    network.down()
    empty(network, "f0")
    restore(network, backups, "f0")
    tallyfold("backup", "create", "--to", backups, "--data", network.directory / "v0/data")
    empty(network, *VALIDATORS)
    [last] = backups.glob("*2/history-*")
    last.write_bytes(bytes(last.stat().st_size))
    network.run("restore", "--from", backups, "--node", "v0", code=CORRUPT)
    assert (
        "v0 knows that the ledger reached version 2" in network.manage("permit", code=DENIED).stderr
    )


SMALL = ("--allow-faults", "--memory", "256MiB")


def reported(cluster, name, field):
    """A number in one node's status, or -1."""
    status = cluster.run("status", "--node", name, "--json", code=None).stdout
    return int(json.loads(status or "{}").get(field, -1))


def leave_only_partway(cluster, survivor, lost):
    """The survivor stops partway through 300 more versions, and the others lose their disks."""
    cluster.stop(survivor)
    put = {"write": {"puts": [{"key": "k", "value": "A" * 80_000}]}}
    before = cluster.submit([[put]] * 300, "--as-blocks")[0]["version"] - 1
    if survivor in VALIDATORS:  # No earlier certificate may be left on its way to it.
        cluster.kill(*lost, *STUBS)
        start(cluster, *lost, *STUBS)
        for name in lost:
            cluster.wait_for_state(name, "serving")
    for name in lost:
        cluster.pause(name)
    cluster.start(survivor)
    wait_for(lambda: reported(cluster, survivor, "version") == before, "the survivor to open")
    cluster.fault(survivor, "hold path=marker op=sync after=2")
    for name in lost:
        cluster.resume(name)
    wait_for(lambda: reported(cluster, survivor, "version") > before, "it to commit a part")
    cluster.kill(survivor, *lost)
    empty(cluster, *lost)


@pytest.fixture
def lagging(make_cluster):
    """All that is left is a follower that was partway through catching up to version 300."""
    cluster = make_cluster(*SMALL, validators=1, followers=1)
    leave_only_partway(cluster, "f0", ["v0"])
    return cluster


def test_a_survivor_that_was_catching_up_gives_no_permit_unasked(lagging):
    refusal = lagging.manage("permit", code=DENIED).stderr
    assert "reached version 300" in refusal and "permits with --go-back" in refusal
    assert "f0 holds version" in permit(lagging, "v0", 0, "--go-back", code=DENIED).stderr
    assert not permits_in(lagging)


def test_a_survivor_that_was_catching_up_is_enough_to_go_on_from(lagging):
    given = lagging.manage("permit", "--go-back")
    held = int(given.stdout.split()[-1])
    assert f"gives up versions {held + 1} to 300" in given.stderr
    lagging.up()
    assert open_one(lagging, "new", "--node", "f0") == held + 2
    lagging.down()
    lagging.up()
    assert lagging.balance("new") == 1


def test_a_running_survivor_may_be_the_first_to_get_its_permit(make_cluster):
    cluster = make_cluster(*SMALL)
    leave_only_partway(cluster, "v3", VALIDATORS[:3])
    start(cluster, *VALIDATORS)
    for name in VALIDATORS[:3]:
        wait_for_reason(cluster, name, "blank")
    wait_for(lambda: reported(cluster, "v3", "certified") == 300, "v3 to open")
    held = cluster.nodes()["v3"]["version"]
    permit(cluster, "v3", held, "--go-back")
    wait_for(lambda: reported(cluster, "v3", "certified") == 0, "v3 to go back")
    (cluster.directory / "v3/node.toml").unlink()  # As if it ran on another machine.
    assert "reached version 300" in permit(cluster, "v0", held, code=DENIED).stderr
    assert "to 300" in permit(cluster, "v0", held, "--go-back").stderr
    cluster.wait_until_serving()
    assert open_one(cluster, "new") == held + 2


@pytest.mark.parametrize("stale", [299, 300])
def test_no_permit_goes_back_to_a_history_that_was_given_up_earlier(make_cluster, stale):
    cluster = make_cluster(*SMALL, validators=1, followers=2)
    open_one(cluster, "kept")
    cluster.converge()
    cluster.stop("f0")
    cluster.submit([[]] * (stale - 1), "--as-blocks")
    wait_for(lambda: cluster.nodes()["f1"]["version"] == stale, "f1 to hold the old history")
    cluster.down()
    empty(cluster, "v0")
    cluster.manage("permit", "--without", "f1")
    start(cluster, "v0", "f0", *STUBS)
    cluster.wait_for_state("f0", "serving")
    leave_only_partway(cluster, "f0", ["v0"])
    # Its certificate of version 301 shows only that the old history ended at 300 or before.
    (cluster.directory / "f0/data/fence").unlink(missing_ok=True)

    assert "restore every node" in cluster.manage("permit", "--go-back", code=DENIED).stderr
    assert not permits_in(cluster)
    held = int(cluster.manage("permit", "--go-back", "--without", "f1").stdout.split()[-1])
    start(cluster, "v0", "f0")
    cluster.wait_for_state("f0", "serving")
    assert open_one(cluster, "new", "--node", "f0") == held + 2
    cluster.start("f1")
    cluster.wait_for_state("f1", "halted")


def plan_two_hosts(directory, base_port, *options):
    hosts = ("--hosts", "127.0.0.1,127.0.0.2", "--base-port", base_port, "--threads", 2)
    return tallyfold("cluster", "plan", "--dir", directory, *hosts, *options).stdout.split()


def test_a_member_on_another_host_must_say_what_it_holds(tmp_path, base_port, adopt):
    here, there = map(adopt, plan_two_hosts(tmp_path, base_port, "--validators", 2))
    assert "v1: it does not answer" in permit(here, "v0", 0, code=UNAVAILABLE).stderr

    holder = os.open(there.directory / "v1/data", os.O_RDONLY)
    try:
        # While another process has its lock, the node answers but cannot open its data.
        set_option(there, "v1", "takeover", "60s")
        fcntl.flock(holder, fcntl.LOCK_EX)
        there.start("v1")
        here.wait_for_state("v1", "starting")
        assert "has not opened its data" in permit(here, "v0", 0, code=UNAVAILABLE).stderr
    finally:
        os.close(holder)
    permit(here, "v0", 0, "--without", "v1")


def test_validators_that_are_not_blank_wait_for_the_version_of_their_permit(network, backups):
    stale = shutil.copytree(backups, backups.with_name("stale"))
    network.run("backup", "create", "--to", backups)
    network.down()
    empty(network, *VALIDATORS, "f0")
    restore(network, stale, "v0")
    network.manage("permit")
    network.up()
    network.down()

    restore(network, backups, "v0")
    network.manage("permit")
    start(network, "v1", "v2", "v3", *STUBS)
    for name in VALIDATORS[1:]:
        wait_for(lambda n=name: network.nodes()[n]["version"] == 1, f"{name} to open")
        wait_for_reason(network, name, "its permit needs version 2, which it does not hold; start")
    network.up()
    assert open_one(network, "new") == 3
    assert network.balance("later") == 1


def test_a_fresh_copy_of_a_planned_host_is_blank(tmp_path, base_port, adopt):
    shares = plan_two_hosts(tmp_path / "plan", base_port)
    first, second = (adopt(shutil.copytree(shares[0], tmp_path / n)) for n in ("first", "second"))
    survivor = adopt(shares[1])
    first.up("--no-wait")
    survivor.up()
    open_one(survivor, "early")
    survivor.converge()
    survivor.stop("v3")
    open_one(survivor, "later")
    first.down()
    survivor.down()

    second.up("--no-wait")
    start(survivor, "v3", "stub1")
    wait_for_reason(survivor, "v3", "2 of the 3 validators heard have blank disks")
    wait_for(lambda: not permits_in(second), "the copies of the permits to go")
    survivor.up()
    assert survivor.balance("later") == 1


def test_a_follower_that_remembers_later_terms_hears_the_revived_network(network):
    for name in VALIDATORS:
        network.stop(name)
        network.up()
    network.kill(*VALIDATORS, *STUBS)
    empty(network, *VALIDATORS)
    network.manage("permit")
    network.up()
    assert open_one(network, "new", "--node", "f0") == 3


@pytest.fixture
def hosts(tmp_path, base_port, adopt, backups):
    """v0, v2 and f0 here, and v1, v3 and f1 there, stopped at version 3 with a backup of 1."""
    here, there = map(adopt, plan_two_hosts(tmp_path / "plan", base_port, "--followers", 2))
    here.up("--no-wait")
    there.up()
    open_one(there, "early")
    there.converge()
    there.run("backup", "create", "--to", backups, "--since", 0)
    open_one(there, "later")
    open_one(there, "last")
    there.converge()
    here.down()
    there.down()
    return here, there


def start_at(cluster, **versions):
    start(cluster, *versions)
    wait_for(
        lambda: versions.items() <= {n: s["version"] for n, s in cluster.nodes().items()}.items(),
        "the nodes to open",
    )


@pytest.mark.parametrize("restored", ["v1", "f1"])
def test_a_version_that_backups_on_another_host_reached_is_not_given_up(hosts, backups, restored):
    here, there = hosts
    tallyfold("backup", "create", "--to", backups, "--data", there.directory / "v1/data")
    [manifest] = backups.glob("*3/manifest")
    manifest.write_bytes(b"lost")
    empty(here, "v0", "v2", "f0")
    empty(there, "v1", "v3", "f1")
    restore(there, backups, restored, "--version", 1)
    start_at(there, **{restored: 1})
    gone = ",".join({"v1", "v3", "f1"} - {restored})
    refusal = permit(here, "v0", 1, "--without", gone, code=DENIED).stderr
    assert f"{restored} knows that the ledger reached version 3" in refusal
    assert not permits_in(here)


@pytest.mark.parametrize("last", [2, 3], ids=["longer", "as_long"])
@pytest.mark.parametrize("survivor", ["follower", "backup"])
def test_a_history_that_was_given_up_on_another_host_does_not_return(
    hosts, backups, tmp_path, survivor, last
):
    here, there = hosts
    empty(here, "v0", "v2", "f0")
    empty(there, "v1", "f1")
    restore(here, backups, "v0")
    here.manage("permit", "--without", "v1,v3,f1")
    permit(there, "v1", 1, "--without", "v0,v2,v3,f0")
    start(here, "v0", "v2", "stub0")
    start(there, "v1", "f1")
    for version in range(2, last + 1):
        assert open_one(here, f"new{version}") == version
    wait_for(lambda: there.nodes()["f1"]["version"] == last, "the follower to commit")
    here.down()
    there.down()

    empty(here, "v0", "v2")
    empty(there, "v1")
    if survivor == "backup":
        tallyfold("backup", "create", "--to", tmp_path / "b", "--data", there.directory / "f1/data")
        empty(there, "f1")
        restore(there, tmp_path / "b", "f1")
    start_at(there, v3=3, f1=last)
    here.manage("permit", "--without", "v1")
    start(there, "v1")
    start(here, "v0", "v2", "stub0")
    version = open_one(here, "newest")
    assert (here.balance("new2"), here.balance("later")) == (1, None)
    assert version == last + 1
