"""Damage in the middle of history costs a backup only its own versions."""

import shutil

import pytest
from harness import open_account, tallyfold, wait_for
from test_sync import data_of, status_of
from test_volumes import add_below

CORRUPT = 10


@pytest.fixture
def holed(make_cluster, tmp_path, request):
    """Version 5 is backed up, and v0 knows that it has lost the records of 11 to 20, of 120.

    With the parameter "oldest", it has lost those of 1 to 10 instead.
    """
    cluster = make_cluster(validators=1, followers=1)
    cluster.stop("f0")
    shutil.rmtree(data_of(cluster, "f0"))
    data_of(cluster, "f0").mkdir()
    cluster.stop("v0")
    add_below(cluster.directory / "v0/node.toml", "data_dir =", 'seal_interval = "2s"')
    cluster.start("v0")

    def pay(name, count):
        blocks = [[open_account(f"{name}{i}", 1)] for i in range(count)]
        cluster.submit(blocks, "--as-blocks", "--node", "v0")

    def pay_until(field, version, name, count):
        pay(name, count)
        wait_for(lambda: int(status_of(cluster, "v0")["storage"].get(field, 0)) >= version, field)
        return set(data_of(cluster, "v0").glob("transactions/*.sealed"))

    pay("z", 5)
    cluster.run("backup", "create", "--to", tmp_path / "backups", "--node", "v0")
    kept = pay_until("sealed_version", 10, "a", 5)
    lost = pay_until("sealed_version", 20, "b", 10) - kept
    pay_until("log_horizon", 20, "c", 100)
    cluster.stop("v0")
    for file in kept if getattr(request, "param", None) == "oldest" else lost:
        file.unlink()
    # The node may have stopped before it kept the proof, and 0.4.0 kept none.
    (data_of(cluster, "v0") / "opening-proof").unlink(missing_ok=True)
    cluster.start("v0")
    cluster.wait_for_state("v0", "serving")
    assert cluster.balance("z0", "--node", "v0", "--version", 30) == 1
    return cluster


@pytest.mark.quiet
def test_a_stopped_nodes_newest_version_is_saved(holed, tmp_path):
    backups = tmp_path / "backups"
    holed.down()
    for options in ((), ("--full",)):
        tallyfold(
            "backup", "create", "--to", backups, "--data", data_of(holed, "v0"), *options, code=None
        )
    drill = ("--data", tmp_path / "drill", "--version", 120, "--accept-unproved-opening")
    tallyfold("restore", "--from", backups, *drill)


@pytest.mark.quiet
def test_a_backup_past_the_file_restores_with_no_override(holed, tmp_path):
    backups = tmp_path / "fresh"
    holed.run("backup", "create", "--to", backups, "--node", "v0", "--timeout", "3s", code=None)
    restore = ("restore", "--from", backups, "--data")
    tallyfold(*restore, tmp_path / "overridden", "--accept-unproved-opening")
    tallyfold(*restore, tmp_path / "drill", "--genesis", holed.directory / "genesis.toml")


@pytest.mark.quiet
@pytest.mark.parametrize("holed", ["oldest"], indirect=True)
def test_the_first_version_after_the_file_can_be_proved(holed):
    assert holed.run("transaction", 10, 0, "--node", "v0", "--timeout", "1s", code=None).returncode
    holed.run("transaction", 11, 0, "--prove", "--node", "v0")


@pytest.fixture
def spoilt(make_cluster):
    """A stopped cluster in which only v0 has any history, and a bad frame at version 21 of 121."""
    cluster = make_cluster(validators=1, followers=1)
    cluster.stop("f0")
    shutil.rmtree(data_of(cluster, "f0"))
    data_of(cluster, "f0").mkdir()
    cluster.stop("v0")
    add_below(cluster.directory / "v0/node.toml", "data_dir =", 'seal_interval = "3600s"')
    cluster.start("v0")
    names = [f"a{i}" for i in range(20)] + ["spoilt"] + [f"b{i}" for i in range(100)]
    cluster.submit([[open_account(name, 1)] for name in names], "--as-blocks", "--node", "v0")
    cluster.down()
    data = data_of(cluster, "v0")
    (log,) = (log for log in data.glob("transactions/*.log") if b"spoilt" in log.read_bytes())
    with log.open("r+b") as file:
        file.seek(log.read_bytes().index(b"spoilt"))
        file.write(b"broken")
    return cluster


def expect_all_but_the_bad_frame(made, backups, tmp_path):
    assert "versions 21 to 21 are not backed up" in made.stderr
    for version in (0, 20, 22, 121):
        drill = ("--data", tmp_path / f"drill{version}", "--version", version)
        tallyfold("restore", "--from", backups, *drill)


def test_a_bad_frame_in_a_log_costs_a_backup_only_its_version(spoilt, tmp_path):
    backups = tmp_path / "backups"
    source = ("--data", data_of(spoilt, "v0"), "--since", 0)
    for _ in range(2):
        made = tallyfold("backup", "create", "--to", backups, *source, code=CORRUPT)
    expect_all_but_the_bad_frame(made, backups, tmp_path)


def test_so_it_does_on_a_running_node_whose_peer_then_copies_both_sides(spoilt, tmp_path):
    def held_by(name):
        history = status_of(spoilt, name)["history"]
        spans = [*history.get("older", []), history.get("held", {})]
        return [(int(span.get("first", 0)), int(span.get("last", 0))) for span in spans]

    backups = tmp_path / "backups"
    for member in ("stub0", "v0"):
        spoilt.start(member)
    spoilt.wait_for_state("v0", "serving")
    source = ("--node", "v0", "--since", 0)
    made = spoilt.run("backup", "create", "--to", backups, *source, code=CORRUPT)
    expect_all_but_the_bad_frame(made, backups, tmp_path)
    assert held_by("v0") == [(0, 20), (22, 121)]

    spoilt.stop("v0")
    spoilt.start("v0")
    spoilt.wait_for_state("v0", "serving")
    assert held_by("v0") == [(0, 20), (22, 121)]
    spoilt.start("f0")
    wait_for(lambda: held_by("f0") == [(0, 20), (22, 121)], "f0 to copy both sides")
