"""What `restore` and `resync` must count before they discard a directory."""

import shutil

import pytest
from harness import DENIED, NOT_FOUND, UNAVAILABLE, open_account, tallyfold, wait_for
from saved_data import inspect, rewind_pin
from test_sync import data_of, floor_of, resync_fully, wipe

DROP = ("history", "drop", "--node", "f0", "--yes")


def pay(cluster, name, count):
    cluster.submit([[open_account(f"{name}{number}", 1)] for number in range(count)], "--as-blocks")
    cluster.converge()


def test_older_history_outlasts_a_restore_and_goes_when_it_is_dropped(make_cluster, tmp_path):
    cluster = make_cluster(validators=1, followers=1)
    pay(cluster, "early", 100)
    resync_fully(cluster, "f0")
    cluster.run("backup", "create", "--to", tmp_path / "backups")
    cluster.stop("f0")
    cluster.run("restore", "--from", tmp_path / "backups", "--node", "f0", "--yes")
    found = inspect(data_of(cluster, "f0"))
    assert {"first": 0, "last": 100} in found["held"] + found["set_aside"]
    drop = ("history", "drop", "--attached", "--node", "f0")
    assert "start it" in cluster.run(*drop, "--yes", code=UNAVAILABLE).stderr
    cluster.start("f0")
    cluster.converge()
    wait_for(lambda: floor_of(cluster, "f0") == 0, "the history to join")
    assert "--attached" in cluster.run(*DROP, code=NOT_FOUND).stderr
    unasked = cluster.run(*drop, code=None)
    assert unasked.returncode != 0 and "versions 0 to 100" in unasked.stderr
    assert "versions 0 to 100" in cluster.run(*drop, "--yes").stdout
    filled = "history now reaches back to version 0"
    wait_for(lambda: filled in cluster.log("f0").partition("has dropped")[2], "the older history")


def test_an_unfinished_archive_outlasts_a_resync_and_a_restore(make_cluster, tmp_path):
    cluster = make_cluster(validators=1, followers=1)
    pay(cluster, "early", 5)
    cluster.run("backup", "create", "--to", tmp_path / "old", "--since", 0)
    pay(cluster, "late", 5)
    cluster.run("backup", "create", "--to", tmp_path / "new")
    cluster.down()
    restore = ("restore", "--from", tmp_path / "new", "--yes")
    for name in ("v0", "f0"):
        shutil.rmtree(data_of(cluster, name) / "transactions")  # So that it sets nothing aside.
        cluster.run(*restore, "--node", name, "--last-copy")
    # As if it had filled in this far when the only holder of the rest was lost.
    archive = cluster.directory / "f0/data/archive"
    tallyfold("restore", "--from", tmp_path / "old", "--data", archive)
    (archive / "is-archive").touch()
    cluster.up()

    cluster.run("resync", "--node", "f0", "--yes", "--last-copy")
    cluster.converge()
    assert "versions 0 to 5" in cluster.run(*DROP, code=DENIED).stderr
    cluster.stop("f0")
    cluster.run(*restore, "--node", "f0", "--last-copy")
    assert "versions 0 to 5" in tallyfold("verify", "--data", archive).stdout


@pytest.mark.parametrize("floor", [3, 12], ids=["above-the-floor", "below-the-floor"])
def test_an_archive_of_another_history_is_kept_and_never_served(make_cluster, tmp_path, floor):
    cluster = make_cluster(validators=1, followers=1)
    cluster.down()
    names = ("v0", "f0")
    for name in names:
        shutil.copytree(cluster.directory / name / "data", tmp_path / name)
    cluster.up()
    pay(cluster, "given up", 10)
    cluster.run("backup", "create", "--to", tmp_path / "given-up", "--since", 0)
    cluster.down()
    for name in names:
        shutil.rmtree(cluster.directory / name / "data")
        shutil.copytree(tmp_path / name, cluster.directory / name / "data")
    rewind_pin(cluster, "v0")
    cluster.up()
    pay(cluster, "kept", floor)
    cluster.run("backup", "create", "--to", tmp_path / "kept")
    wipe(cluster, "f0")
    restore = ("restore", "--from", tmp_path / "kept", "--node", "f0", "--yes")
    cluster.run(*restore)
    # As if its volume had been away meanwhile.
    archive = cluster.directory / "f0/data/archive"
    tallyfold("restore", "--from", tmp_path / "given-up", "--data", archive)
    (archive / "is-archive").touch()

    cluster.run(*restore)
    cluster.start("f0")
    cause = "above the commit point" if floor < 10 else "of another history"
    wait_for(lambda: cause in cluster.log("f0"), "the archive to be refused")
    pay(cluster, "more", 1)
    old = ("--node", "f0", "--version", 2)
    wait_for(lambda: floor_of(cluster, "f0") == 0, "the older history")
    assert (cluster.balance("kept0", *old), cluster.balance("given up0", *old)) == (1, None)
    assert "to 10" in cluster.run(*DROP, code=DENIED).stderr
    cluster.stop("f0")
    assert "versions 0 to 10" in tallyfold("verify", "--data", archive).stdout


def test_an_unfinished_archive_goes_once_its_versions_are_held(make_cluster, tmp_path):
    cluster = make_cluster(validators=1, followers=1)
    pay(cluster, "early", 5)
    cluster.run("backup", "create", "--to", tmp_path / "old", "--since", 0)
    pay(cluster, "late", 5)
    cluster.run("backup", "create", "--to", tmp_path / "new")
    cluster.stop("f0")
    restore = ("restore", "--from", tmp_path / "new", "--node", "f0", "--yes")
    cluster.run(*restore)
    tallyfold(
        "restore", "--from", tmp_path / "old", "--data", cluster.directory / "f0/data/archive"
    )
    (cluster.directory / "f0/data/archive/is-archive").touch()
    later = [[open_account(f"more{number}", 1)] for number in range(80)]
    cluster.submit(later, "--as-blocks", "--node", "v0")
    cluster.run(*restore)
    cluster.run("resync", "--node", "f0", "--yes")
    cluster.start("f0")
    wait_for(lambda: not any(data_of(cluster, "f0").glob("archive/marker.*")), "the archive to go")
    assert floor_of(cluster, "f0") == 0


def test_going_back_over_damaged_stores_still_compares_histories(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    cluster.down()
    data = cluster.directory / "v0/data"
    shutil.copytree(data, tmp_path / "image")
    for history in ("other", "own"):
        shutil.rmtree(data)
        shutil.copytree(tmp_path / "image", data)
        rewind_pin(cluster, "v0")
        cluster.up()
        pay(cluster, f"{history} early", 3)
        cluster.run("backup", "create", "--to", tmp_path / history, "--since", 0)
        pay(cluster, f"{history} late", 3)
        cluster.run("backup", "create", "--to", tmp_path / history)
        cluster.down()
    for store in ("metadata", "transactions"):
        shutil.rmtree(data / store)

    go_back = ("restore", "--node", "v0", "--go-back", "--version", 3, "--yes", "--from")
    cluster.run(*go_back, tmp_path / "other", code=DENIED)
    cluster.run(*go_back, tmp_path / "own")
