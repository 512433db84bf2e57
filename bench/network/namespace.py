"""A network namespace with one address, whose packets its owner carries. It needs root."""

import ctypes
import fcntl
import os
import struct
import subprocess
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

T = TypeVar("T")

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001


class Site:
    """One thread lives in the namespace, and so does every process that it starts."""

    def __init__(self, address: str, congestion_control: str) -> None:
        self.address = address
        self._thread = ThreadPoolExecutor(1)
        self.device = self.run(self._enter, congestion_control)

    def _enter(self, congestion_control: str) -> int:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot make a network namespace")
        device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"far", IFF_TUN_WITHOUT_HEADER))
        commands = f"""link set lo up
            address add {self.address}/24 dev far
            link set far txqueuelen 20000 up
            route replace 192.0.2.0/24 dev far congctl {congestion_control}
        """
        subprocess.run(["ip", "-batch", "-"], input=commands.strip(), text=True, check=True)
        return device

    def start(self, action: Callable[..., T], *arguments: Any) -> Future[T]:
        return self._thread.submit(action, *arguments)

    def run(self, action: Callable[..., T], *arguments: Any) -> T:
        return self.start(action, *arguments).result()

    def close(self) -> None:
        self._thread.shutdown()
        os.close(self.device)
