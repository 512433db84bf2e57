"""Old history moves to `storage.cold_path`, and the node goes on without that volume."""

from harness import tallyfold, transfer, wait_for
from test_readers import Connection
from test_sealing import PAYEE, PAYER
from test_sync import floor_of
from test_volumes import add_below


def test_old_versions_are_unavailable_only_while_their_volume_is_away(make_cluster, tmp_path):
    cluster = make_cluster("--accounts", 100, "--memory", "256MiB", validators=1)
    cold, away = tmp_path / "cold", tmp_path / "away"
    cold.mkdir()

    def restart(settings=""):
        cluster.stop("v0")
        add_below(cluster.directory / "v0/node.toml", "data_dir =", settings)
        cluster.start("v0")
        cluster.converge()
        return Connection(cluster)

    def pay():
        node.call("Submit", transactions=[transfer(PAYER, PAYEE, 1)])

    def read():
        return cluster.run("get", "--version", 2, "--prove", "--json", "account", PAYER).stdout

    node = restart(f'seal_interval = "200ms"\ncold_path = "{cold}"\nhot_versions = 1')
    for version in (1, 2):
        pay()
        wait_for(lambda v=version: node.call("GetStatus").storage.sealed_version == v, "sealing")
    answer = read()
    records = cluster.directory / "v0/data/transactions"
    wait_for(lambda: len(list(records.glob("*.sealed"))) == 2, "the files' final names")
    second = max(records.glob("*.sealed"), key=lambda path: path.stat().st_mtime_ns)
    for _ in range(80):
        pay()
    wait_for(lambda: not any(records.glob(second.name[:32] + "*")), "version 2 to move")
    assert read() == answer

    cold.rename(away)
    node = restart()
    pay()
    refused = cluster.run("get", "--version", 2, "--timeout", "2s", "account", PAYER, code=None)
    assert "unavailable" in refused.stderr
    assert floor_of(cluster, "v0") == 0
    away.rename(cold)
    assert read() == answer
    cluster.stop("v0")
    tallyfold("verify", "--data", records.parent)

    node = restart('retain_size = "1MiB"')
    wait_for(lambda: floor_of(cluster, "v0") > 2, "the size to raise the floor")
    pay()
