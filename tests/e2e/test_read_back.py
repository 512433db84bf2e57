"""A peer counts as another copy only once it has read its stores back."""

import re

import pytest
from harness import DENIED, HALTED, spawn, tallyfold, transfer, wait_for
from test_access import Code, call, connect, refusal
from test_history import edit, resync, with_keepers
from test_mending import flip_middle, segments
from test_sealing import seal_all
from test_sync import data_of, floor_of, open_accounts, pay_bob, status_of


@pytest.fixture
def pair(make_cluster, tmp_path):
    """Two keepers. Nothing reads v0's files unless it is asked to."""
    cluster = make_cluster("--allow-faults", "--segment-size", "64KiB", validators=1, followers=1)
    cluster.stop("v0")
    edit(cluster.directory / "v0/node.toml", r"^scrub_per_second.*", 'scrub_per_second = "0"')
    # The tests damage the oldest logs, however long they take.
    edit(cluster.directory / "v0/node.toml", r"^(data_dir.*)", r'\1\nseal_interval = "1h"')
    cluster.start("v0")
    open_accounts(cluster)
    cluster.run("backup", "create", "--to", tmp_path / "backups", "--since", 0)
    pay_bob(cluster, 80)
    cluster.converge()
    return cluster


def test_a_resync_keeps_the_only_whole_copy(make_cluster):
    cluster = with_keepers(make_cluster, "v0", "v1", sealing=False)
    pay_bob(cluster, 80)
    cluster.converge()
    cluster.stop("v1")
    edit(cluster.directory / "v1/node.toml", r"^scrub_per_second.*", 'scrub_per_second = "0"')
    flip_middle(segments(cluster, "v1", "transactions")[0])
    cluster.start("v1")
    cluster.converge()
    assert tallyfold("verify", "--data", data_of(cluster, "v1"), code=None).returncode != 0
    for name in ("v2", "v3"):
        wait_for(lambda name=name: floor_of(cluster, name) > 40, f"{name} to prune")
    resync(cluster, "v0", code=DENIED)


def spoil_in_place(path):
    with open(path, "r+b") as file:
        file.seek(path.stat().st_size // 3)
        file.write(b"spoiled")


@pytest.mark.parametrize("store", ["transactions", "merkle"])
def test_damage_that_a_cache_hides_is_found_and_mended_first(pair, store):
    spoil_in_place(segments(pair, "v0", store)[0])
    refused = resync(pair, "f0", code=DENIED)
    assert re.search("is damaged|could not read its stores back", refused.stderr)
    wait_for(lambda: resync(pair, "f0", code=None).returncode == 0, "v0 to be mended")
    pair.stop("v0")
    tallyfold("verify", "--data", data_of(pair, "v0"))


def test_unread_damage_in_a_sealed_file_is_found_too(pair):
    pair.stop("v0")
    seal_all(pair, "v0")
    pair.stop("f0")
    for path in data_of(pair, "v0").glob("transactions/*.sealed"):
        path.write_bytes(bytes(path.stat().st_size))
    pair.start("v0")
    pair.wait_for_state("v0", "serving")
    pair.run("resync", "--node", "f0", "--yes", code=DENIED)


@pytest.mark.parametrize("command", ["resync", "restore", "start"])
def test_a_stopped_node_is_not_given_up_for_unread_damage(pair, tmp_path, command):
    pair.stop("f0")
    pair.stop("v0")
    flip_middle(segments(pair, "v0", "transactions")[0])
    pair.start("v0")
    pair.wait_for_state("v0", "serving")
    if command == "start":
        (data_of(pair, "f0") / "resync").touch()
        pair.start("f0")
        wait_for(lambda: "the resync is withdrawn" in pair.log("f0"), "f0 to keep its history")
    else:
        source = ("--from", tmp_path / "backups") if command == "restore" else ()
        pair.run(command, *source, "--node", "f0", "--yes", code=DENIED)


def test_a_peer_whose_reads_never_end_holds_up_no_last_copy(pair):
    pair.fault("v0", "hold op=read store=events")
    waiting = spawn("resync", "--cluster", pair.directory, "--node", "f0", "--yes")
    wait_for(lambda: "DISCARDS" in pair.run("status", "--node", "f0", "--json").stdout, "the check")
    resync(pair, "f0", "--last-copy")
    assert waiting.wait() != 0
    pair.fault("v0", "release")
    pair.converge()


def test_a_restore_counts_a_peer_for_what_it_holds_after_its_read_back(make_cluster, tmp_path):
    cluster = make_cluster("--allow-faults", validators=1, followers=2)
    open_accounts(cluster)
    pay_bob(cluster, 80)
    cluster.converge()
    cluster.run("backup", "create", "--to", tmp_path / "backups")
    cluster.stop("f1")
    cluster.stop("v0")
    edit(cluster.directory / "v0/node.toml", r"^scrub_per_second.*", 'scrub_per_second = "0"')
    cluster.start("v0")
    cluster.wait_for_state("v0", "serving")
    cluster.fault("v0", "hold op=read store=state_15")
    source = ("--from", tmp_path / "backups", "--cluster", cluster.directory)
    waiting = spawn("restore", *source, "--node", "f1", "--yes")
    wait_for(lambda: status_of(cluster, "v0")["counters"].get("scrubbed_bytes", 0), "the read-back")
    cluster.stop("f0")
    edit(cluster.directory / "f0/node.toml", r"^(data_dir.*)", r"\1\nretain_versions = 20")
    cluster.start("f0")
    wait_for(lambda: floor_of(cluster, "f0"), "f0 to prune")
    cluster.kill("v0")
    assert waiting.wait() == DENIED


def test_a_resync_that_waits_does_not_lift_a_later_halt(pair):
    pair.fault("v0", "hold op=read store=state_15")
    waiting = spawn("resync", "--cluster", pair.directory, "--node", "f0", "--yes")
    wait_for(lambda: "DISCARDS" in pair.run("status", "--node", "f0", "--json").stdout, "the check")
    pair.fault("f0", "execute-wrongly")
    pair.submit([[transfer("alice", "bob", 1)]], "--node", "v0")
    pair.wait_for_state("f0", "halted")
    pair.fault("v0", "release")
    assert waiting.wait() == HALTED
    assert pair.nodes()["f0"]["state"] == "halted"


def test_only_members_and_admins_may_ask(pair, tmp_path):
    tallyfold("keygen", "--dir", tmp_path / "stranger", "--name", "stranger", "--role", "client")
    pair.stop("v0")
    edit(pair.directory / "v0/node.toml", r"^read = .*", 'read = "anyone"')
    pair.start("v0")
    pair.wait_for_state("v0", "serving")
    read_back, describe = b"\x0a\x02\x46\x00", b"\x0a\x01\x40"
    for identity in (None, tmp_path / "stranger"):
        with connect(pair, identity) as channel:
            assert refusal(channel, "Admin/ReadBack", read_back).code() == Code.PERMISSION_DENIED
    for identity in ("f0", "client"):
        with connect(pair, pair.directory / identity) as channel:
            assert call(channel, "Admin/ReadBack", read_back)
            assert refusal(channel, "Admin/ReadBack", describe).code() == Code.INVALID_ARGUMENT
