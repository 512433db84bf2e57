"""A slow cold volume holds up only the reads that need it."""

from harness import finish_load, spawn, wait_for
from test_open_issues import comes_true, restart_with, storage_of
from test_sealing import PAYER


def test_a_fresh_read_does_not_wait_for_the_cold_volume(make_cluster, tmp_path):
    cluster = make_cluster("--accounts", 200, "--memory", "256MiB", "--allow-faults", validators=1)
    cold = tmp_path / "slow-volume"
    cold.mkdir()
    restart_with(cluster, "v0", f'seal_interval = "1s"\ncold_path = "{cold}"\nhot_versions = 200')
    load = cluster.start_load("--rate", 1000, "--clients", 4)
    wait_for(lambda: storage_of(cluster, "v0", "log_horizon") > 1500, "a long history")
    finish_load(load)
    wait_for(lambda: storage_of(cluster, "v0", "cold_bytes"), "files to move")
    cluster.fault("v0", "slow delay=2s op=read path=slow-volume")
    statement = ("statement", "--cluster", cluster.directory, "--entries", "--version", 300)
    old = [spawn(*statement, "--timeout", "180s", "account", f"n{n:010}") for n in range(12)]

    def is_refused():
        read = cluster.run("get", "--prove", "--timeout", "1s", "account", PAYER, code=None)
        return read.returncode != 0

    refused = comes_true(is_refused, 60)
    cluster.fault("v0", "clear")
    for each in old:
        errors = each.communicate()[1]
        assert each.returncode == 0, errors
    assert not refused
