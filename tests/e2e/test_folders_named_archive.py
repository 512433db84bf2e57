"""Whatever else lies at `archive` in a data directory is neither imported nor deleted."""

import pytest
from harness import tallyfold, wait_for
from test_history import edit
from test_sync import data_of, floor_of, open_accounts, pay_bob
from test_volumes import add_below, files_in


def drop_history(cluster):
    cluster.run("history", "drop", "--node", "v0", "--yes", "--last-copy", code=None)


@pytest.mark.parametrize("place", ["archive", "archive/archive"])
@pytest.mark.parametrize("keeper", ["running", "stopped"])
def test_a_keeper_inside_a_pruning_nodes_directory_is_left_alone(make_cluster, keeper, place):
    cluster = make_cluster("--retain", 10, validators=1, followers=1)
    cluster.stop("f0")
    data, config = data_of(cluster, "v0") / place, cluster.directory / "f0/node.toml"
    data.mkdir(parents=True)
    edit(config, "^retain_versions.*", "")
    edit(config, "^data_dir.*", f'data_dir = "{data}"')
    cluster.start("f0")
    open_accounts(cluster)
    for _ in range(6):
        cluster.converge()
        pay_bob(cluster, 8)
    newest = cluster.converge()["version"]
    wait_for(lambda: floor_of(cluster, "v0") > 10, "v0 to prune")

    if keeper == "stopped":
        cluster.stop("f0")
    cluster.stop("v0")
    cluster.start("v0")
    drop_history(cluster)
    cluster.down()
    assert f"versions 0 to {newest}" in tallyfold("verify", "--data", data).stdout


@pytest.mark.parametrize("owner", ["v0", "f0"])
def test_a_store_under_the_archive_folder_is_no_archive(make_cluster, owner):
    cluster = make_cluster(validators=1, followers=1)
    open_accounts(cluster)
    cluster.converge()
    cluster.down()
    data, archive = data_of(cluster, owner), data_of(cluster, "v0") / "archive"
    archive.mkdir()
    (data / "transactions").rename(archive / "transactions")
    config = cluster.directory / owner / "node.toml"
    add_below(config, r"\[storage.paths\]", f'transactions = "{archive}"')
    cluster.up()
    cluster.stop("f0")
    drop_history(cluster)
    cluster.down()
    tallyfold("verify", "--data", data)


@pytest.mark.parametrize("retention", [(), ("--retain", 10)])
def test_an_engines_directory_that_no_node_has_used_is_left_alone(
    make_cluster, tmp_path, retention
):
    """A restore leaves what an embedded engine does: the stores, and none of a node's files."""
    cluster, backups = make_cluster(*retention, validators=1), tmp_path / "backups"
    open_accounts(cluster)
    cluster.run("backup", "create", "--to", backups, "--since", 0)
    cluster.stop("v0")
    data = data_of(cluster, "v0") / "archive"
    cluster.run("restore", "--from", backups, "--data", data)
    tallyfold("verify", "--data", data)
    before = files_in(data)
    cluster.start("v0")
    pay_bob(cluster, 30)
    if retention:
        wait_for(lambda: floor_of(cluster, "v0") > 10, "v0 to prune")
    cluster.stop("v0")
    cluster.start("v0")
    drop_history(cluster)
    cluster.down()
    assert files_in(data) == before
