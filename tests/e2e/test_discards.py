"""What `restore` and `resync` must count before they discard a directory."""

import contextlib
import shutil
import subprocess

import pytest
from harness import DENIED, NOT_FOUND, UNAVAILABLE, open_account, tallyfold, wait_for
from machine import mount_until

DROP = ("history", "drop", "--node", "f0", "--yes")


def pay(cluster, name, count):
    cluster.submit([[open_account(f"{name}{number}", 1)] for number in range(count)], "--as-blocks")
    cluster.converge()


def wait_for_archives(cluster, count):
    filled = "history now reaches back to version 0"
    wait_for(lambda: cluster.log("f0").count(filled) == count, "the archive")


def with_archive(make_cluster, backups):
    """A stopped follower whose archive ends at version 100, and a backup of version 20."""
    cluster = make_cluster(validators=1, followers=1)
    pay(cluster, "early", 20)
    cluster.run("backup", "create", "--to", backups)
    pay(cluster, "late", 80)
    cluster.run("resync", "--node", "f0", "--yes")
    wait_for_archives(cluster, 1)
    cluster.stop("f0")
    return cluster


def test_nothing_is_discarded_while_the_archive_is_away(make_cluster, tmp_path):
    cluster = with_archive(make_cluster, tmp_path / "backups")
    archive, volume = cluster.directory / "f0/data/archive", tmp_path / "volume"
    archive.rename(tmp_path / "unmounted")
    archive.symlink_to(volume)
    agreed = ("--node", "f0", "--yes", "--last-copy")
    for command in (("restore", "--from", tmp_path / "backups"), ("resync",)):
        assert "mount its volume" in cluster.run(*command, *agreed, code=NOT_FOUND).stderr
    cluster.start("f0")
    cluster.wait_for_state("f0", "serving")
    cluster.run("resync", *agreed, code=NOT_FOUND)
    cluster.stop("f0")

    (tmp_path / "unmounted").rename(volume)
    assert "versions 0 to 100" in tallyfold("verify", "--data", archive.parent).stdout
    shutil.rmtree(volume)
    archive.unlink()
    cluster.run("resync", *agreed)


def test_a_new_volume_on_the_archive_allows_a_resync(make_cluster, tmp_path):
    cluster = with_archive(make_cluster, tmp_path / "backups")
    archive = cluster.directory / "f0/data/archive"
    shutil.rmtree(archive)
    archive.mkdir()
    with contextlib.ExitStack() as stack:
        mount_until(stack, "-t", "tmpfs", "none", archive)
        # It may be a sandbox's view of a volume that is away, which only the operator can tell.
        resync = ("resync", "--node", "f0", "--yes")
        assert "mount its own" in cluster.run(*resync, code=NOT_FOUND).stderr
        cluster.run(*resync, "--last-copy")
        stack.callback(cluster.down)
        cluster.start("f0")
        wait_for_archives(cluster, 2)


@pytest.mark.parametrize("sandbox", ["systemd", "container"])
def test_a_bound_folder_is_not_taken_for_a_new_volume(make_cluster, tmp_path, sandbox):
    cluster = with_archive(make_cluster, tmp_path / "backups")
    archive = cluster.directory / "f0/data/archive"
    shutil.rmtree(archive)
    archive.mkdir()
    # A container's own files are on another device than the folders that it is given.
    source, agreed = (
        (("--bind", archive), ("--last-copy",))
        if sandbox == "systemd"
        else (("-t", "tmpfs", "none"), ())
    )
    with contextlib.ExitStack() as stack:
        mount_until(stack, *source, archive)
        for command in (("restore", "--from", tmp_path / "backups"), ("resync",)):
            cluster.run(*command, "--node", "f0", "--yes", *agreed, code=NOT_FOUND)
        assert not list(archive.iterdir())


def test_an_archive_leaves_room_on_its_own_volume(make_cluster):
    cluster = make_cluster(validators=1, followers=1)
    pay(cluster, "early", 100)
    archive = cluster.directory / "f0/data/archive"
    archive.mkdir()
    with contextlib.ExitStack() as stack:
        mount_until(stack, "-t", "tmpfs", "-o", "size=64m", "none", archive)
        stack.callback(cluster.down)
        cluster.run("resync", "--node", "f0", "--yes")
        wait_for_archives(cluster, 1)
        # The history would fit again, but leave next to nothing for a store that shares the volume.
        size = sum(path.stat().st_blocks * 512 for path in archive.glob("*/*")) * 21 // 20
        (archive / "reserve").unlink(missing_ok=True)
        subprocess.run(["mount", "-o", f"remount,size={size}", archive], check=True)
        cluster.run("history", "drop", "--attached", "--node", "f0", "--yes")
        ends = ("space that commits need", "history now reaches back")
        wait_for(lambda: sum(map(cluster.log("f0").count, ends)) > 1, "the backfill to end")
        assert ends[0] in cluster.log("f0")
        assert "disk_full" not in cluster.log("f0")


def test_an_archive_from_before_a_restore_stays_until_it_is_dropped(make_cluster, tmp_path):
    cluster = with_archive(make_cluster, tmp_path / "backups")
    archive = cluster.directory / "f0/data/archive"
    cluster.run("restore", "--from", tmp_path / "backups", "--node", "f0", "--yes")
    assert "versions 0 to 100" in tallyfold("verify", "--data", archive).stdout
    drop = ("history", "drop", "--node", "f0")
    assert "start it" in cluster.run(*drop, "--yes", code=UNAVAILABLE).stderr
    # So that it goes on from the restored version, and takes no snapshot.
    config = cluster.directory / "f0/node.toml"
    lines = [line for line in config.read_text().splitlines() if "replay_limit" not in line]
    lines.insert(lines.index("[storage]") + 1, "replay_limit_versions = 1000")
    config.write_text("\n".join(lines))
    cluster.start("f0")
    cluster.converge()
    wait_for(lambda: "history drop" in cluster.run("status", "--node", "f0").stdout, "the advice")
    unasked = cluster.run(*drop, code=None)
    assert unasked.returncode != 0 and "versions 0 to 100" in unasked.stderr
    assert "versions 0 to 100" in cluster.run(*drop, "--yes").stdout
    wait_for_archives(cluster, 2)


def test_an_unfinished_archive_outlasts_a_resync_and_a_restore(make_cluster, tmp_path):
    cluster = make_cluster(validators=1, followers=1)
    pay(cluster, "early", 5)
    cluster.run("backup", "create", "--to", tmp_path / "old", "--since", 0)
    pay(cluster, "late", 5)
    cluster.run("backup", "create", "--to", tmp_path / "new")
    cluster.down()
    restore = ("restore", "--from", tmp_path / "new", "--yes")
    for name in ("v0", "f0"):
        cluster.run(*restore, "--node", name, "--last-copy")
    # As if it had filled in this far when the only holder of the rest was lost.
    archive = cluster.directory / "f0/data/archive"
    tallyfold("restore", "--from", tmp_path / "old", "--data", archive)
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
    cluster.remove_pin("v0")
    cluster.up()
    pay(cluster, "kept", floor)
    cluster.run("backup", "create", "--to", tmp_path / "kept")
    cluster.stop("f0")
    restore = ("restore", "--from", tmp_path / "kept", "--node", "f0", "--yes")
    cluster.run(*restore)
    # As if its volume had been away meanwhile.
    archive = cluster.directory / "f0/data/archive"
    tallyfold("restore", "--from", tmp_path / "given-up", "--data", archive)

    cluster.run(*restore)
    cluster.start("f0")
    wait_for(lambda: "is left from before" in cluster.log("f0"), "the archive to be refused")
    pay(cluster, "more", 1)
    assert "history now reaches back" not in cluster.log("f0")
    assert "to 10" in cluster.run(*DROP, code=DENIED).stderr
    cluster.stop("f0")
    assert "versions 0 to 10" in tallyfold("verify", "--data", archive).stdout


def test_an_older_copy_keeps_what_a_newer_one_put_in_its_archive(make_cluster, tmp_path):
    cluster = make_cluster(validators=1, followers=1)
    data, volume = cluster.directory / "f0/data", tmp_path / "volume"
    pay(cluster, "early", 20)
    cluster.run("backup", "create", "--to", tmp_path / "backups", "--since", 0)
    cluster.stop("f0")
    volume.mkdir()
    (data / "archive").symlink_to(volume)
    shutil.copytree(data, tmp_path / "older", symlinks=True)
    cluster.start("f0")
    pay(cluster, "late", 80)
    cluster.run("resync", "--node", "f0", "--yes")
    wait_for_archives(cluster, 1)
    cluster.down()
    data.rename(tmp_path / "aside")
    (tmp_path / "older").rename(data)

    restore = ("restore", "--from", tmp_path / "backups", "--node", "f0", "--yes")
    cluster.run(*restore)
    shutil.rmtree(data)
    (tmp_path / "aside").rename(data)
    assert "versions 0 to 100" in tallyfold("verify", "--data", data).stdout


def test_an_unfinished_archive_is_finished_after_a_restore_and_a_resync(make_cluster, tmp_path):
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
    later = [[open_account(f"more{number}", 1)] for number in range(80)]
    cluster.submit(later, "--as-blocks", "--node", "v0")
    cluster.run(*restore)
    cluster.run("resync", "--node", "f0", "--yes")
    cluster.start("f0")
    wait_for_archives(cluster, 1)


def test_going_back_over_damaged_stores_still_compares_histories(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    cluster.down()
    data = cluster.directory / "v0/data"
    shutil.copytree(data, tmp_path / "image")
    for history in ("other", "own"):
        shutil.rmtree(data)
        shutil.copytree(tmp_path / "image", data)
        cluster.remove_pin("v0")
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
