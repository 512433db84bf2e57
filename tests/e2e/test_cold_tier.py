"""Old history moves to `storage.cold_path`, and the node goes on without that volume."""

import pytest
from harness import UNAVAILABLE, tallyfold, transfer, wait_for
from machine import hanging
from test_backup import restore
from test_filling_in import puts
from test_history import edit
from test_readers import Connection
from test_sealing import PAYEE, PAYER
from test_sync import floor_of
from test_volumes import add_below


class ColdNode:
    """A lone validator whose records of version 2 are cold."""

    def __init__(self, cluster, cold):
        self.cluster, self.cold = cluster, cold
        self.config = cluster.directory / "v0/node.toml"
        cold.mkdir()
        self.restart(f'seal_interval = "200ms"\ncold_path = "{cold}"\nhot_versions = 1')
        for version in (1, 2):
            self.pay()
            wait_for(lambda v=version: self.storage().sealed_version == v, "sealing")
        self.answer = self.read()
        self.records = cluster.directory / "v0/data/transactions"
        wait_for(lambda: len(list(self.records.glob("*.sealed"))) == 2, "the files' final names")
        second = max(self.records.glob("*.sealed"), key=lambda path: path.stat().st_mtime_ns)
        # Sixteen files would merge into the one that holds the floor, which never moves.
        edit(self.config, "^seal_interval = .*", 'seal_interval = "1h"')
        self.restart()
        for _ in range(80):
            self.pay()
        edit(self.config, "^seal_interval = .*", 'seal_interval = "200ms"')
        self.restart()
        wait_for(lambda: not second.exists(), "version 2 to move")

    def restart(self, settings=""):
        self.cluster.stop("v0")
        add_below(self.config, "data_dir =", settings)
        self.cluster.start("v0")
        self.cluster.converge()
        self.connection = Connection(self.cluster)

    def storage(self):
        return self.connection.call("GetStatus").storage

    def pay(self):
        self.connection.call("Submit", transactions=[transfer(PAYER, PAYEE, 1)])

    def read(self):
        return self.cluster.run("get", "--version", 2, "--prove", "--json", "account", PAYER).stdout

    def check_that_only_old_reads_fail(self):
        self.pay()
        assert self.cluster.balance(PAYER) > 0
        version = self.cluster.converge()["version"]
        wait_for(lambda: self.storage().sealed_version == version, "sealing")
        wait_for(lambda: self.storage().cold_error, "the status to say why")
        old = ("--version", 2, "--timeout", "2s")
        assert "unavailable" in self.cluster.run("get", *old, "account", PAYER, code=None).stderr
        assert floor_of(self.cluster, "v0") == 0


@pytest.fixture
def node(make_cluster, tmp_path):
    cluster = make_cluster("--accounts", 100, "--memory", "256MiB", validators=1)
    return ColdNode(cluster, tmp_path / "cold")


def test_old_versions_are_unavailable_only_while_their_volume_is_away(node, tmp_path):
    assert node.read() == node.answer
    away = node.cold.rename(tmp_path / "away")
    node.restart()
    node.check_that_only_old_reads_fail()
    away.rename(node.cold)
    assert node.read() == node.answer
    node.cluster.stop("v0")
    tallyfold("verify", "--data", node.records.parent)

    node.restart('retain_size = "1MiB"')
    node.cluster.submit([[puts(["noise"], 64 << 10)] for _ in range(20)], "--as-blocks")
    wait_for(lambda: node.storage().floor > 2, "the size to raise the floor")
    node.pay()


def test_a_stopped_nodes_backup_has_its_cold_versions(node, tmp_path):
    newest = node.cluster.converge()["version"]
    node.cluster.stop("v0")
    command = ("backup", "create", "--data", node.records.parent, "--to", tmp_path / "backups")
    away = node.cold.rename(tmp_path / "away")
    assert "The rest was saved" in tallyfold(*command, "--since", 0, code=UNAVAILABLE).stderr
    restore(tmp_path / "backups", "--data", tmp_path / "newest", "--version", newest)

    away.rename(node.cold)
    tallyfold(*command, "--since", 0)
    restore(tmp_path / "backups", "--data", tmp_path / "cold version", "--version", 2)


def test_a_node_starts_commits_and_stops_while_the_volume_hangs(node):
    with hanging(node.cold):
        node.restart()
        node.check_that_only_old_reads_fail()
        node.restart()
        assert "a call that hangs" in node.cluster.log("v0")
    wait_for(lambda: not node.storage().cold_error, "the volume to answer")
    assert node.read() == node.answer
