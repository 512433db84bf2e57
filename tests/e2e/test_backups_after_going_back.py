"""A backup directory must refuse the history that followed going back."""

import shutil

import pytest
from harness import MISMATCH, open_account, tallyfold


def pay(cluster, name, count):
    cluster.submit([[open_account(f"{name}{i}", 1)] for i in range(count)], "--as-blocks")


def test_a_damaged_backup_of_given_up_versions_still_refuses_the_new(make_cluster, tmp_path):
    cluster, backups = make_cluster(validators=1), tmp_path / "backups"
    for name in ("kept", "lost"):
        pay(cluster, name, 10)
        cluster.run("backup", "create", "--to", backups)
    [damaged] = backups.glob("backup-*20/history-*")
    damaged.rename(tmp_path / "off-site")
    cluster.down()
    back = ("--version", 10, "--go-back", "--yes", "--last-copy")
    cluster.run("restore", "--from", backups, "--node", "v0", *back)
    cluster.manage("permit")
    cluster.up()
    pay(cluster, "new", 15)

    created = cluster.run("backup", "create", "--to", backups, code=None)
    if damaged.parent.exists():
        (tmp_path / "off-site").rename(damaged)
    if created.returncode != MISMATCH:
        tallyfold("restore", "--from", backups, "--data", tmp_path / "drill", "--version", 25)


@pytest.mark.parametrize("lost", ["manifest", "*"])
def test_a_given_up_backup_with_no_manifest_spoils_no_later_one(make_cluster, tmp_path, lost):
    cluster, backups = make_cluster(validators=1), tmp_path / "backups"
    for name in ("kept", "lost"):
        pay(cluster, name, 10)
        cluster.run("backup", "create", "--to", backups)
    [folder] = backups.glob("backup-*20")
    shutil.copytree(folder, tmp_path / "off-site")
    for file in list(folder.glob(lost)):
        file.unlink()
    cluster.down()
    back = ("--version", 10, "--go-back", "--yes", "--last-copy")
    cluster.run("restore", "--from", backups, "--node", "v0", *back)
    cluster.manage("permit")
    cluster.up()
    pay(cluster, "new", 15)

    created = cluster.run("backup", "create", "--to", backups, code=None)
    shutil.copytree(tmp_path / "off-site", folder, dirs_exist_ok=True)
    if created.returncode != MISMATCH:
        tallyfold("restore", "--from", backups, "--data", tmp_path / "drill")


@pytest.mark.parametrize("newest", [15, 25])
def test_a_given_up_backup_that_was_wholly_away_is_not_restored(make_cluster, tmp_path, newest):
    cluster, backups = make_cluster(validators=1), tmp_path / "backups"
    for name in ("kept", "lost"):
        pay(cluster, name, 10)
        cluster.run("backup", "create", "--to", backups)
    [folder] = backups.glob("backup-*20")
    away = folder.rename(tmp_path / "off-site")
    cluster.down()
    back = ("--version", 10, "--go-back", "--yes", "--last-copy")
    cluster.run("restore", "--from", backups, "--node", "v0", *back)
    cluster.manage("permit")
    cluster.up()
    pay(cluster, "new", newest - 10)
    cluster.run("backup", "create", "--to", backups)

    def restore(name, *version):
        data = tmp_path / name
        return tallyfold(
            "restore", "--from", backups, "--data", data, "--json", *version, code=None
        )

    kept = restore("alone", "--version", min(newest, 18)).stdout
    away.rename(folder)
    assert restore("beside", "--version", min(newest, 18)).stdout == kept != ""
    assert restore("shared", "--version", 10).returncode == 0
    if newest < 20:
        for refusal in (restore("newest"), restore("lost", "--version", 18)):
            assert refusal.returncode == MISMATCH and f"{folder} has a history" in refusal.stderr


def test_no_route_leads_through_a_given_up_backup(make_cluster, tmp_path):
    cluster, old = make_cluster(validators=1), tmp_path / "old"
    for name, options in (("kept", ()), ("lost", ()), ("gone", ("--full",))):
        pay(cluster, name, 10)
        cluster.run("backup", "create", "--to", old, *options)
    cluster.down()
    back = ("--version", 10, "--go-back", "--yes", "--last-copy")
    cluster.run("restore", "--from", old, "--node", "v0", *back)
    cluster.manage("permit")
    cluster.up()

    def expect_refusal(backups, version):
        shutil.copytree(old, backups, dirs_exist_ok=True)
        drill = ("--data", tmp_path / "drill", "--version", version)
        tallyfold("restore", "--from", backups, *drill, code=MISMATCH)

    [first] = old.glob("backup-*10")
    shutil.copytree(first, tmp_path / "below" / first.name)
    pay(cluster, "new", 5)
    cluster.run("backup", "create", "--to", tmp_path / "below")
    expect_refusal(tmp_path / "below", 30)
    [blocks] = tmp_path.glob("below/backup-*15/history-*")
    blocks.write_bytes(blocks.read_bytes()[::-1])
    expect_refusal(tmp_path / "below", 15)

    pay(cluster, "more", 6)
    cluster.run("backup", "create", "--to", tmp_path / "above")
    expect_refusal(tmp_path / "above", 20)

    for name, options in (("deleted", ()), ("full", ("--full",))):
        pay(cluster, name, 12)
        cluster.run("backup", "create", "--to", tmp_path / "thinned", *options)
    shutil.rmtree(*tmp_path.glob("thinned/backup-*33"))
    expect_refusal(tmp_path / "thinned", 20)
