"""How `cluster` keeps track of the processes that it starts."""

import contextlib
import fcntl
import os
import signal
import subprocess
import time

from harness import BINARY, PATIENCE_SECONDS


def test_a_node_keeps_its_lock_if_its_starter_had_the_pid_file_open(make_cluster):
    cluster = make_cluster(validators=1)
    cluster.stop("v0")
    pid_file = cluster.directory / "v0" / "node.pid"
    with pid_file.open() as stray:
        command = [BINARY, "cluster", "start", "--dir", cluster.directory, "v0"]
        started = subprocess.run(command, pass_fds=[stray.fileno()], timeout=2 * PATIENCE_SECONDS)
    pid, holder = int(pid_file.read_text()), cluster.pid("v0")
    # Without the lock, nothing else would stop it.
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, signal.SIGTERM)
    assert (started.returncode, holder) == (0, pid)


def test_a_node_outwaits_the_lock_of_a_process_that_is_dying(make_cluster):
    cluster = make_cluster(validators=1)
    cluster.stop("v0")
    dying = os.open(cluster.directory / "v0" / "data", os.O_RDONLY)
    fcntl.flock(dying, fcntl.LOCK_EX)
    cluster.manage("start", "v0")
    time.sleep(0.5)
    os.close(dying)
    cluster.wait_for_state("v0", "serving")
