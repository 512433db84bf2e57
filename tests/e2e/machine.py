"""What this machine lets a test do. A test is skipped only where the kernel refuses it.

Anything else that goes wrong in a set-up, such as a tool that is missing, fails the test.
"""

import contextlib
import ctypes
import errno
import os
import subprocess
from pathlib import Path

import pytest
from harness import BINARY

# A sanitizer takes memory and time of its own.
SANITIZED = any(mark in BINARY.read_bytes() for mark in (b"__asan_init", b"__tsan_init"))

REFUSALS = (errno.EPERM, errno.EACCES, errno.EROFS, errno.ENOENT, errno.ENODEV, errno.ENOSYS)


@contextlib.contextmanager
def skipping_if_refused(what):
    try:
        yield
    except OSError as error:
        if error.errno not in REFUSALS:
            raise
        pytest.skip(f"this user or this kernel cannot have {what}: {error}")


def _run(*command):
    command = list(map(str, command))
    plain = os.environ | {"LC_ALL": "C"}
    return subprocess.run(command, capture_output=True, text=True, env=plain, check=False)


def mount_until(stack, *arguments):
    """Runs `mount`, whose last argument is the mount point, and unmounts when the stack ends."""
    mounted = _run("mount", *arguments)
    if mounted.returncode != 0:
        if _run("mount", "-t", "tmpfs", "none", arguments[-1]).returncode != 0:
            pytest.skip("this user cannot mount")
        _run("umount", arguments[-1])
        if "unknown filesystem type" in mounted.stderr:
            pytest.skip(mounted.stderr)
        if any("loop" in str(each) for each in arguments[:-2]):
            device = _run("losetup", "--find").stdout.strip()
            if not Path(device).is_block_device():
                pytest.skip("there is no loop device")
        if "overlay" in arguments and "overlay" in _run("stat", "-fc%T", arguments[-1]).stdout:
            pytest.skip("an overlay cannot be written through another")
        pytest.fail(mounted.stderr)
    stack.callback(_run, "umount", "--lazy", arguments[-1])


@contextlib.contextmanager
def hanging(directory):
    """Covers it with a file system that never answers, like a network mount with no server."""
    with contextlib.ExitStack() as stack:
        with skipping_if_refused("FUSE"):
            device = stack.enter_context(open("/dev/fuse", "r+b", buffering=0))
            options = f"fd={device.fileno()},rootmode=40000,user_id=0,group_id=0".encode()
            mount = ctypes.CDLL(None, use_errno=True).mount
            if mount(b"hung", bytes(directory), b"fuse", ctypes.c_ulong(0), options) != 0:
                raise OSError(ctypes.get_errno(), "it cannot be mounted")
        stack.callback(_run, "umount", "--lazy", directory)
        stack.callback(device.close)
        yield
