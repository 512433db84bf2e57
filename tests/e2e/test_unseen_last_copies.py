"""A validator's removal is refused for last copies that its peers do not hear of."""

from harness import DENIED, PRUNED, UNAVAILABLE, open_account, wait_for
from revival import open_one, restore, start
from test_history import edit
from test_members import members
from test_mending import segments
from test_read_back import spoil_in_place
from test_sync import open_accounts, pay_bob


def test_no_change_is_submitted_while_nobody_who_stays_answers(make_cluster, tmp_path):
    cluster, change = make_cluster(validators=2), tmp_path / "change.toml"
    open_one(cluster, "early")
    cluster.stop("v1")
    members(cluster, "v0", "propose", "--remove", "v0", change)
    assert "last copy" in members(cluster, "v0", "submit", change, code=UNAVAILABLE).stderr


def test_what_a_leaver_has_set_aside_counts(make_cluster, tmp_path):
    cluster, backups = make_cluster("--retain", 5), tmp_path / "backups"

    def stop_and_drop_window(name):
        cluster.stop(name)
        config = cluster.directory / name / "node.toml"
        config.write_text(config.read_text().replace("\nretain_versions", "\n# retain_versions"))

    def has_pruned(name):
        read = "get", "account", "early", "--version", 5, "--node", name
        return cluster.run(*read, code=None).returncode == PRUNED

    open_one(cluster, "early")
    cluster.converge()
    stop_and_drop_window("v0")
    cluster.submit([[open_account(f"a{n}", 1)] for n in range(100)], "--as-blocks")
    wait_for(lambda: all(map(has_pruned, ("v1", "v2", "v3"))), "the others to prune")
    cluster.run("backup", "create", "--to", backups)
    restore(cluster, backups, "v0", "--last-copy")
    stop_and_drop_window("v1")
    start(cluster, "v0", "v1")
    cluster.converge()

    proposal = "--remove", "v0", tmp_path / "change.toml"
    refusal = members(cluster, "v1", "propose", *proposal, code=DENIED)
    assert "last copy of version 1" in refusal.stderr


def test_the_only_member_left_with_a_copy_reads_it_back(make_cluster, tmp_path):
    cluster = make_cluster("--allow-faults", "--segment-size", "64KiB", validators=2)
    config, change = cluster.directory / "v1/node.toml", tmp_path / "change.toml"
    cluster.stop("v1")
    edit(config, r"^scrub_per_second.*", 'scrub_per_second = "0"')
    edit(config, r"^(data_dir.*)", r'\1\nseal_interval = "1h"')
    cluster.start("v1")
    open_accounts(cluster)
    pay_bob(cluster, 80)
    cluster.converge()
    members(cluster, "v0", "propose", "--remove", "v0", change)
    for name in ("v0", "v1"):
        members(cluster, name, "sign", "--yes", change)

    spoil_in_place(segments(cluster, "v1", "transactions")[0])
    assert "last copy" in members(cluster, "v0", "submit", change, code=DENIED).stderr
