"""Runs a program within a bound on memory that counts the kernel's page cache too."""

import os
import subprocess
from pathlib import Path

MEMORY_CONTROLLER = Path("/sys/fs/cgroup/memory")


def forget_cached_pages(directory: Path) -> None:
    """Pages that an earlier process left in the cache would be free memory for the next."""
    for path in directory.rglob("*"):
        if path.is_file():
            with path.open("rb") as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def output_of(command: list[str]) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def output_within(command: list[str], memory_bytes: int) -> str:
    """Needs root with version 1 of control groups, and systemd with version 2."""
    if not MEMORY_CONTROLLER.is_dir():
        scope = ["systemd-run", "--scope", "--quiet"] + (["--user"] if os.geteuid() else [])
        limits = ["-p", f"MemoryMax={memory_bytes}", "-p", "MemorySwapMax=0"]
        return output_of(scope + limits + command)

    # The new group lies within this process's own, whose limits therefore still hold.
    lines = Path("/proc/self/cgroup").read_text().splitlines()
    own = next(line.split(":", 2)[2] for line in lines if ":memory:" in line)
    group = MEMORY_CONTROLLER / own.lstrip("/") / f"tallyfold-compare-{os.getpid()}"
    group.mkdir()
    try:
        (group / "memory.limit_in_bytes").write_text(str(memory_bytes))
        (group / "memory.swappiness").write_text("0")
        join = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', str(group / "cgroup.procs")]
        return output_of(join + command)
    finally:
        group.rmdir()
