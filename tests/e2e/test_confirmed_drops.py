"""`history drop` deletes only the versions that its question named."""

import os
import pty
import subprocess

from harness import BINARY, MISMATCH, PATIENCE_SECONDS, open_account, wait_for
from test_sync import floor_of, status_of
from test_unseen_last_copies import stop_and_drop_window


def test_versions_that_are_set_aside_during_the_question_stay(make_cluster, cleanup):
    cluster = make_cluster("--retain", 5, "--allow-faults", validators=1, followers=1)
    stop_and_drop_window(cluster, "f0")
    cluster.start("f0")

    def pay(count):
        cluster.submit([[open_account("alice", 1)]] * count, "--as-blocks", "--node", "v0")

    def leave_behind():
        last = cluster.converge()["version"]
        cluster.fault("f0", "partition peers=all")
        pay(400)
        wait_for(lambda: floor_of(cluster, "v0") > last + 350, "v0 to prune")
        cluster.fault("f0", "heal")
        cluster.converge()
        # A lease that outlasted the next cut would keep v0 from pruning.
        wait_for(lambda: floor_of(cluster, "f0") <= floor_of(cluster, "v0"), "f0 to fill in")
        wait_for(lambda: not status_of(cluster, "v0")["history"]["leases"], "its lease to end")

    def below_gaps():
        return status_of(cluster, "f0")["history"]["older"]

    pay(10)
    leave_behind()
    terminal, its_end = pty.openpty()
    for descriptor in (terminal, its_end):
        cleanup.callback(os.close, descriptor)
    command = "history", "drop", "--last-copy", "--cluster", cluster.directory, "--node", "f0"
    drop = subprocess.Popen([BINARY, *command], stdin=its_end, stdout=its_end, stderr=its_end)
    cleanup.callback(drop.kill)
    assert "This deletes versions 0 to 10 from f0" in os.read(terminal, 4096).decode()

    leave_behind()
    older = wait_for(lambda: len(below_gaps()) > 1 and below_gaps(), "f0 to prove its history")
    os.write(terminal, b"yes\n")
    assert drop.wait(PATIENCE_SECONDS) == MISMATCH
    assert below_gaps() == older
