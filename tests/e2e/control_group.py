"""Real control groups, made inside the one that the tests run in."""

import contextlib
import subprocess
import uuid
from pathlib import Path

import pytest
from harness import BINARY, PATIENCE_SECONDS, wait_for
from machine import SANITIZED, skipping_if_refused

MOUNT = Path("/sys/fs/cgroup")


def own_group(controller):
    """Gives the directory, and whether it is of the kernel's first interface."""
    lines = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
    for _, controllers, path in lines:
        if controller in controllers.split(","):
            return MOUNT / controllers / path.lstrip("/"), True
    return MOUNT / lines[-1][2].lstrip("/"), False


class ControlGroup:
    def __init__(self, directory):
        self.directory = directory

    def run(self, *arguments, code=0, input=""):
        """Runs the program in the group, where whatever it starts stays."""
        join = ["sh", "-c", 'echo $$ >"$0" && exec "$@"', self.directory / "cgroup.procs"]
        result = subprocess.run(
            [*join, BINARY, *map(str, arguments)],
            input=input,
            capture_output=True,
            text=True,
            timeout=2 * PATIENCE_SECONDS,
        )
        assert result.returncode == code, (arguments, result.returncode, result.stderr)
        return result

    def remove(self):
        wait_for(lambda: not (self.directory / "cgroup.procs").read_text(), "the group to empty")
        self.directory.rmdir()


@contextlib.contextmanager
def limited_group(controller, limit, names):
    """`names` are those of the limit's file in each interface. Skips the test where it must."""
    parent, is_first = own_group(controller)
    group = ControlGroup(parent / f"tallyfold-{uuid.uuid4().hex}")
    with skipping_if_refused("a control group"):
        group.directory.mkdir()
    try:
        file = group.directory / names[0 if is_first else 1]
        if not file.exists():
            pytest.skip(f"a new control group has no {controller} controller")
        file.write_text(str(limit))
        yield group
    finally:
        group.remove()


def task_group(tasks):
    return limited_group("pids", tasks, ("pids.max", "pids.max"))


@contextlib.contextmanager
def memory_group(limit_bytes):
    if SANITIZED:
        pytest.skip("a sanitizer adds memory")
    with limited_group("memory", limit_bytes, ("memory.limit_in_bytes", "memory.max")) as group:
        for swap in ("memory.swappiness", "memory.swap.max"):
            with contextlib.suppress(OSError):
                (group.directory / swap).write_text("0")
        yield group
