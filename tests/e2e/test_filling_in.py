"""A node with no retention window ends up with all the history that any member holds."""

import base64
import os
import subprocess
import sys

import pytest
from harness import BINARY, wait_for
from test_history import await_pruning, edit
from test_readers import MIB, SANITIZED
from test_sync import data_of, floor_of, make_gap, open_accounts, pay_bob, status_of, wipe


def puts(keys, value_bytes):
    def value():
        return base64.b64encode(os.urandom(value_bytes)).decode()

    return {"write": {"puts": [{"key": key, "value": value()} for key in keys]}}


def test_history_goes_further_back_once_its_only_holder_returns(make_cluster):
    cluster = make_cluster("--retain", 20, "--segment-size", "64KiB", followers=2)
    for name in ("f0", "f1"):
        cluster.stop(name)
        edit(cluster.directory / name / "node.toml", r"^retain_versions.*", "")
    wipe(cluster, "f1")
    cluster.start("f0")
    cluster.wait_for_state("f0", "serving")
    open_accounts(cluster)
    for lot in range(1, 11):
        last = pay_bob(cluster, 8) + 7
        wait_for(lambda last=last: cluster.nodes()["f0"]["version"] >= last, f"f0 to hold {lot}")
    await_pruning(cluster, 40)
    cluster.stop("f0")

    cluster.start("f1")
    wait_for(lambda: "history now reaches back" in cluster.log("f1"), "the validators' history")
    assert floor_of(cluster, "f1") > 0
    cluster.start("f0")
    wait_for(lambda: floor_of(cluster, "f1") == 0, "the rest of the history")
    cluster.stop("f1")
    cluster.start("f1")
    cluster.wait_for_state("f1", "serving")
    for paid in (1, 70, 80):
        assert cluster.balance("bob", "--node", "f1", "--version", last - 80 + paid) == paid


def test_a_disk_that_was_full_for_a_moment_does_not_end_the_filling_in(make_cluster):
    cluster = make_cluster("--allow-faults", validators=1, followers=1)
    open_accounts(cluster)
    pay_bob(cluster, 300)
    last = cluster.converge()["version"]
    make_gap(cluster, "f0")
    assert floor_of(cluster, "f0") == last
    cluster.fault("f0", "fail op=write path=.sealed error=full times=forever")
    cluster.fault("f0", "release")
    wait_for(lambda: "It keeps what it has fetched" in cluster.log("f0"), "the write to fail")
    cluster.fault("f0", "clear")
    wait_for(lambda: floor_of(cluster, "f0") == 0, "the older history")


@pytest.mark.quiet
def test_the_cache_gives_way_to_a_large_block_of_older_history(make_cluster):
    options = ("--memory", "256MiB", "--accounts", 3_000_000, "--name-digits", 64, "--allow-faults")
    cluster = make_cluster(*options, validators=1, followers=1)
    keys = [f"{n:05x}" for n in range(288_000)]
    cluster.submit([[puts(keys[n::28], 0) for n in range(28)]], "--as-blocks")
    open_accounts(cluster)
    pay_bob(cluster, 100)
    last = cluster.converge()["version"]
    cluster.stop("f0")
    cluster.start("f0")
    cluster.wait_for_state("f0", "serving")
    make_gap(cluster, "f0")
    assert floor_of(cluster, "f0") == last
    cluster.wait_for_state("f0", "serving")
    load = ("--rate", 2000, "--read-rate", 20_000, "--seconds", 9, "--skew", "uniform", "--quiet")
    cluster.run("load", "--node", "f0", *load)
    cluster.fault("f0", "release")
    wait_for(lambda: floor_of(cluster, "f0") == 0, "the older history")
    peak_bytes = int(status_of(cluster, "f0")["process"]["peak_resident_bytes"])
    print("peak", peak_bytes // MIB, "MiB")
    assert SANITIZED or peak_bytes <= 256 * MIB


def test_verify_keeps_to_its_memory_on_the_directory_of_a_larger_node(make_cluster):
    cluster = make_cluster("--memory", "8GiB", validators=1)
    blocks = [[puts((f"k{n}-{i}" for i in range(40_000)), 8)] for n in range(80)]
    cluster.submit(blocks, "--as-blocks")
    cluster.kill("v0")
    # A process inherits the peak of the one that forks it, so a small one does that.
    measure = (
        "import resource, subprocess, sys; subprocess.run(sys.argv[1:], stdout=2, check=True); "
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10)"
    )
    verify = (BINARY, "verify", "--data", data_of(cluster, "v0"), "--memory", "128MiB")
    peak_mebibytes = int(subprocess.check_output([sys.executable, "-c", measure, *verify]))
    assert SANITIZED or peak_mebibytes <= 128
