"""A store that is put back to an older copy is mended, whatever was sealed or synced since."""

import shutil

import pytest
from harness import tallyfold, wait_for
from test_sync import data_of, open_accounts, pay_bob, status_of


def seal_all(cluster, name):
    """Leaves the node with the start of its logs cut, and with the default pause between seals."""
    config = cluster.directory / name / "node.toml"
    text = config.read_text()
    newest = cluster.converge()["version"]
    cluster.stop(name)
    config.write_text(text.replace("\n[storage]\n", '\n[storage]\nseal_interval = "200ms"\n'))
    cluster.start(name)

    def horizon():
        return int(status_of(cluster, name).get("storage", {}).get("log_horizon", 0))

    wait_for(lambda: horizon() > newest - 80, "the first logs to go")
    cluster.stop(name)
    config.write_text(text)
    cluster.start(name)


def put_back(cluster, name, copy):
    cluster.stop(name)
    shutil.rmtree(data_of(cluster, name) / copy.name)
    shutil.copytree(copy, data_of(cluster, name) / copy.name)
    cluster.manage("up", "--no-wait")
    ends = ("serving", "halted", "stranded")
    wait_for(lambda: cluster.nodes()[name]["state"] in ends, f"{name} to settle")
    assert cluster.nodes()[name]["state"] == "serving"


@pytest.mark.parametrize("store", ["accumulator", "metadata"])
def test_a_lone_node_mends_a_copy_from_below_its_horizon(make_cluster, tmp_path, store):
    cluster = make_cluster(validators=1)
    open_accounts(cluster)
    shutil.copytree(data_of(cluster, "v0") / store, tmp_path / store)
    pay_bob(cluster, 150)
    seal_all(cluster, "v0")
    pay_bob(cluster, 10)
    put_back(cluster, "v0", tmp_path / store)
    assert cluster.balance("bob") == 160
    cluster.stop("v0")
    tallyfold("verify", "--data", data_of(cluster, "v0"))


def test_stores_from_before_a_sync_are_mended(make_cluster, tmp_path):
    cluster = make_cluster(validators=1, followers=1)
    open_accounts(cluster)
    pay_bob(cluster, 200)
    cluster.converge()
    cluster.stop("f0")
    data = data_of(cluster, "f0")
    shutil.move(data, tmp_path / "old")
    data.mkdir()
    cluster.start("f0")
    cluster.converge()
    pay_bob(cluster, 100)
    seal_all(cluster, "f0")
    for store in ("state_03", "merkle", "accumulator", "metadata", "events"):
        put_back(cluster, "f0", tmp_path / "old" / store)
        pay_bob(cluster, 1)
        cluster.converge()
    cluster.run("export", "--node", "f0")
