"""Pruning by ledger time, and only of what a backup holds."""

import itertools
import json

import pytest
from harness import INVALID, open_account, tallyfold, wait_for
from test_backup import CORRUPT, restore
from test_volumes import add_below

NUMBERS = itertools.count()


def configure(cluster, settings):
    add_below(cluster.directory / "v0/node.toml", "data_dir =", settings)


def restart_with(cluster, settings):
    cluster.stop("v0")
    configure(cluster, settings)
    cluster.start("v0")
    cluster.wait_for_state("v0", "serving")


def commit(cluster):
    return cluster.submit([[open_account(f"a{next(NUMBERS)}", 1)]], "--node", "v0")[0]["version"]


def floor_of(cluster, name="v0"):
    status = json.loads(cluster.run("status", "--node", name, "--json").stdout)
    return int(status["storage"]["floor"])


def commit_until(cluster, condition, what):
    wait_for(lambda: commit(cluster) and condition(), what)


def test_only_versions_that_are_older_than_the_age_go(make_cluster):
    cluster = make_cluster("--rules", 1, validators=1, followers=1)

    def time_at(version):
        asked = ("time", "--node", "f0", "--version", version, "--json")
        return json.loads(cluster.run("get", *asked).stdout)["time"]

    first = commit(cluster)
    restart_with(cluster, 'retain_age = "3s"')
    commit_until(cluster, lambda: floor_of(cluster) > first + 5, "old versions to go")
    floor = floor_of(cluster)
    assert time_at(floor) <= time_at(cluster.converge()["version"]) - 3000


def test_nothing_goes_that_no_backup_holds(tmp_path, make_cluster):
    cluster = make_cluster("--rules", 1, validators=1, followers=1)
    settings = 'retain_age = "1s"'
    add_below(cluster.directory / "f0/node.toml", "data_dir =", settings)
    cluster.stop("f0")
    cluster.start("f0")
    restart_with(cluster, f"{settings}\nprune_only_backed_up = true")

    def back_up(*options):
        to = ("--node", "v0", "--to", tmp_path / "backups", "--json")
        return json.loads(cluster.run("backup", "create", *to, *options).stdout)["version"]

    def let_it_age():
        """The follower has the same age, and needs no backup."""
        for _ in range(2):
            version = commit(cluster)
            commit_until(cluster, lambda at=version: floor_of(cluster, "f0") > at, "f0 to prune")

    commit(cluster)
    back_up()  # It starts at the newest version.
    let_it_age()
    commit_until(cluster, lambda: "--since 0" in cluster.log("v0"), "v0 to say what it waits for")
    assert floor_of(cluster) == 0

    saved = back_up("--since", 0)
    commit_until(cluster, lambda: floor_of(cluster) > 0, "saved versions to go")
    let_it_age()
    assert floor_of(cluster) <= saved

    # A note of another history frees nothing.
    cluster.stop("v0")
    [note] = cluster.directory.glob("v0/*.backup")
    note.write_text(f"1 0 {cluster.nodes()['f0']['version']} {'00' * 32}\n")
    cluster.start("v0")
    let_it_age()
    assert floor_of(cluster) <= saved
    back_up()
    commit_until(cluster, lambda: floor_of(cluster) > saved, "later versions to go")
    tallyfold("backup", "verify", tmp_path / "backups")


@pytest.mark.parametrize("finder", ["create", "verify"])
def test_nothing_goes_whose_backup_was_found_damaged(tmp_path, make_cluster, finder):
    cluster = make_cluster("--rules", 1, validators=1)
    restart_with(cluster, 'retain_age = "3650d"\nprune_only_backed_up = true')

    def back_up(*options):
        commit(cluster)
        to = ("--node", "v0", "--to", tmp_path / "backups")
        return cluster.run("backup", "create", *to, *options).stderr

    back_up("--since", 0)
    chunk = next((tmp_path / "backups").glob("*/chunk-*"))
    chunk.write_bytes(chunk.read_bytes()[:-1])
    if finder == "create":
        assert "doing without" in back_up()
        back_up()  # This run starts at the new snapshot, and does not meet the damage.
    else:
        cluster.run("backup", "verify", tmp_path / "backups", "--node", "v0", code=CORRUPT)
    back_up("--quick")  # By their names, the files are all there.

    cluster.stop("v0")
    config = cluster.directory / "v0/node.toml"
    config.write_text(config.read_text().replace('retain_age = "3650d"', 'retain_age = "1s"'))
    cluster.start("v0")
    cluster.wait_for_state("v0", "serving")
    commit_until(
        cluster, lambda: floor_of(cluster) > 0 or "--since 0" in cluster.log("v0"), "a decision"
    )
    assert floor_of(cluster) == 0

    back_up("--since", 0)
    commit_until(cluster, lambda: floor_of(cluster) > 0, "saved versions to go")
    restore(tmp_path / "backups", "--data", tmp_path / "restored", "--version", 0)


def test_settings_that_would_not_do_what_they_say_are_refused(make_cluster):
    cluster = make_cluster(validators=1)
    cluster.down()
    config = cluster.directory / "v0/node.toml"
    plain = config.read_text()
    for settings, reason in (
        ('retain_age = "3650d"', "has no time"),
        ('retain_age = "6m"', "days"),
        ('retain_age = "0d"', "days"),
        ("prune_only_backed_up = true", "needs retain_age or retain_size"),
        ("prune_only_backed_up = true\nretain_versions = 9", "needs retain_age or retain_size"),
    ):
        config.write_text(plain)
        configure(cluster, settings)
        assert reason in tallyfold("config", "check", config, code=INVALID).stderr
