"""The limits of a process that is given too little memory, or no threads."""

import contextlib
import random
import resource
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import BINARY, PATIENCE_SECONDS, block_lines, open_account, wait_for
from known_issues import known_issue, promised
from machine import SANITIZED
from saved_data import unpack
from test_access import edit
from test_block_limit import set_least_memory, tiny_puts
from test_filling_in import puts
from test_readers import MIB, Connection, insist

OVERLOADED = 15


def has_thread(pid, name):
    with contextlib.suppress(OSError):  # Another thread may end meanwhile.
        return any(
            comm.read_text().strip() == name for comm in Path(f"/proc/{pid}/task").glob("*/comm")
        )
    return False


def peak_bytes(cluster, name):
    status = Path(f"/proc/{cluster.pid(name)}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) << 10


@known_issue("A member with little memory passes its bound")
@pytest.mark.quiet
def test_the_smallest_member_serves_a_large_read_within_its_bound(make_cluster):
    cluster = make_cluster("--memory", "48MiB", validators=1)
    node = Connection(cluster)
    insist(lambda: node.put("large", random.randbytes(3 * MIB)))
    insist(lambda: node.call("GetBatch", keys=[{"record": "large"}] * 9, prove=True))
    peak = peak_bytes(cluster, "v0")
    assert SANITIZED or peak <= 192 * MIB
    with promised():
        assert peak <= 48 * MIB


@known_issue("A member with little memory passes its bound")
@pytest.mark.quiet
def test_a_small_member_commits_a_block_that_is_too_dear_for_it(make_cluster):
    cluster = make_cluster(validators=1, followers=1)
    cluster.stop("f0")
    set_least_memory(cluster.directory / "genesis.toml", "")
    edit(cluster.directory / "f0/node.toml", 'memory = "512MiB"', 'memory = "96MiB"')
    insist(lambda: Connection(cluster).call("Submit", transactions=tiny_puts(600_000)))
    cluster.start("f0")
    cluster.converge()
    peak = peak_bytes(cluster, "f0")
    assert SANITIZED or peak <= 512 * MIB
    with promised():
        assert peak <= 96 * MIB


def test_an_engine_that_gets_no_thread_ends_with_an_error(tmp_path):
    def ask_for_stacks_that_no_machine_has():
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_STACK, (1 << 47, resource.RLIM_INFINITY))

    result = subprocess.run(
        [BINARY, "replay", "--data", tmp_path / "data", "-"],
        input=block_lines([[open_account("alice", 1)]]),
        capture_output=True,
        text=True,
        timeout=30 + PATIENCE_SECONDS,
        preexec_fn=ask_for_stacks_that_no_machine_has,
    )
    assert "cannot start the thread" in result.stderr
    assert result.returncode == OVERLOADED


@pytest.mark.skipif(SANITIZED, reason="sanitizers need all the address space")
def test_a_command_that_gets_no_memory_ends_with_an_error(tmp_path):
    blocks = [[open_account("alice", 1)], [puts([f"k{i}"], 3 * MIB) for i in range(16)]]
    arguments = ["replay", "--data", tmp_path / "data", "-"]
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    with subprocess.Popen([BINARY, *arguments], text=True, **pipes) as replay:
        try:
            replay.stdin.write(block_lines(blocks[:1]))
            replay.stdin.flush()
            wait_for(lambda: has_thread(replay.pid, "upkeep"), "the engine's last thread")
            resource.prlimit(replay.pid, resource.RLIMIT_CORE, (0, 0))
            resource.prlimit(replay.pid, resource.RLIMIT_AS, (0, 0))
            _, errors = replay.communicate(block_lines(blocks[1:]), PATIENCE_SECONDS)
        finally:
            replay.kill()
    assert replay.returncode == OVERLOADED, errors
    subprocess.run([BINARY, *arguments], input=block_lines(blocks), text=True, check=True)


@pytest.mark.skipif(SANITIZED, reason="sanitizers need all the address space")
def test_no_limit_on_its_address_space_kills_a_backup(tmp_path):
    """A crash comes at once. Most other runs wait for a thread, which is not waited out."""
    saved = unpack("format-4-archives", tmp_path / "saved")

    def back_up(limit_mib):
        data = shutil.copytree(saved / "validator", tmp_path / str(limit_mib))
        limits = ("prlimit", "--core=0", f"--as={limit_mib * MIB}")
        create = (BINARY, "backup", "create", "--data", data, "--to", f"{data}-backups")
        with contextlib.suppress(subprocess.TimeoutExpired):
            ended = subprocess.run([*limits, *create], capture_output=True, text=True, timeout=3)
            assert ended.returncode >= 0, (limit_mib, ended.stderr)
            assert ended.returncode == 0 or ended.stderr

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(back_up, range(64, 136, 3)))
