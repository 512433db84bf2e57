"""The scripts in bench/network, on a small cluster."""

import json
import subprocess
import sys

from harness import BINARY, PATIENCE_SECONDS, ROOT


def test_the_full_disk_run_fails_if_a_bystander_crashes(make_cluster, cleanup):
    cluster = make_cluster("--allow-faults", "--accounts", 1000, validators=7)
    script = [sys.executable, ROOT / "bench/network/full_disk.py", "--hold", "0"]
    where = ["--binary", BINARY, "--cluster", cluster.directory]
    load = ["--", "--rate", "200", "--clients", "1", "--quiet"]
    pipe = subprocess.PIPE
    run = subprocess.Popen([*script, *where, *load], stdout=pipe, stderr=pipe, text=True)
    cleanup.callback(run.kill)
    assert "rejoined_s" in json.loads(run.stdout.readline())
    cluster.kill("v6")
    _, errors = run.communicate(timeout=2 * PATIENCE_SECONDS)
    assert run.returncode == 1
    assert "ended or restarted unasked: v6" in errors
