"""Whom `cluster` commands signal."""

import os
import subprocess
import sys
from pathlib import Path

import harness
import pytest
from harness import BINARY, wait_for

NAMESPACE = ("unshare", "--pid", "--fork", "--kill-child", "--mount-proc")

# It is the first process of its own namespace. strace holds `cluster stop` just before its kill().
REUSE = """
import os, subprocess, sys
from pathlib import Path
from harness import BINARY, Cluster, reserved_ports, wait_for
assert os.getpid() == 1
with reserved_ports() as port:
    cluster, trace = Cluster("cluster"), Path("trace")
    cluster.up("--validators", 1, "--threads", 1, "--base-port", port)
    pid = cluster.pid("v0")
    calls = "kill,pidfd_send_signal"
    hold = ("-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=4s:when=1")
    command = (BINARY, "cluster", "stop", "--dir", "cluster", "v0")
    stop = subprocess.Popen(["strace", "-o", trace, *hold, *command], stdout=sys.stderr)
    wait_for(lambda: trace.exists() and "SIGTERM" in trace.read_text(), "the held call")
    cluster.kill("v0")
    os.waitpid(pid, 0)
    Path("/proc/sys/kernel/ns_last_pid").write_text(str(pid - 1))
    bystander = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
    assert bystander.pid == pid and stop.poll() is None
    stop.wait()
    bystander.communicate()
    print(bystander.returncode)
"""


@pytest.fixture(autouse=True)
def namespaces():
    if subprocess.run([*NAMESPACE, "true"], check=False).returncode != 0:
        pytest.skip("this user cannot make a process namespace")


def test_stop_spares_the_next_holder_of_a_process_id(tmp_path):
    environment = {"PYTHONPATH": str(Path(harness.__file__).parent), "TALLYFOLD_BINARY": BINARY}
    command = [*NAMESPACE, sys.executable, "-Bc", REUSE]
    code = int(subprocess.check_output(command, cwd=tmp_path, env=os.environ | environment))
    assert code == 0, f"another process was ended by signal {-code}"


def test_down_succeeds_only_if_the_members_stopped(make_cluster):
    cluster = make_cluster(validators=1)
    wait_for(lambda: cluster.pid("v0"), "v0 to run")
    down = [*NAMESPACE, BINARY, "cluster", "down", "--dir", cluster.directory]
    code = subprocess.run(down, check=False).returncode
    assert code == harness.LOCKED and cluster.pid("v0")
