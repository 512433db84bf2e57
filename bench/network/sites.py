"""A network of several sites on one machine, in which each host is a network namespace.

It needs root. No packet leaves those namespaces.
"""

import os
import selectors
import signal
import subprocess
import threading
import time
import urllib.request
from collections import deque
from collections.abc import Callable
from pathlib import Path

from namespace import Site

SITES = 3
PATIENCE_SECONDS = 90
# Fewer packets leave more of the processor to the members.
PACKET_BYTES = 9000
DESTINATION_BYTE = 19  # The last of an IPv4 header.


def wait_until(is_done: Callable[[], bool], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no sign of {what}")
        time.sleep(0.05)


class Host(Site):
    def __init__(self, number: int, site: int) -> None:
        super().__init__(f"192.0.2.{number}", "cubic")
        self.number, self.site = number, site
        self.has_power = True
        self.run(subprocess.check_call, ["ip", "link", "set", "far", "mtu", str(PACKET_BYTES)])


class Wires:
    """Carries packets between hosts that have power, and delays those that change site."""

    def __init__(self, hosts: list[Host], round_trip_seconds: float) -> None:
        self._hosts = {host.number: host for host in hosts}
        threading.Thread(target=self._carry, args=(round_trip_seconds / 2,), daemon=True).start()

    def _carry(self, delay: float) -> None:
        ready = selectors.DefaultSelector()
        for host in self._hosts.values():
            ready.register(host.device, selectors.EVENT_READ, host)
        crossing: deque[tuple[float, int, bytes]] = deque()
        while True:
            for key, _ in ready.select(crossing[0][0] - time.monotonic() if crossing else None):
                packet = os.read(key.fd, PACKET_BYTES)
                to = self._hosts.get(packet[DESTINATION_BYTE]) if packet[0] >> 4 == 4 else None
                if to is None or not (to.has_power and key.data.has_power):
                    continue
                if to.site == key.data.site:
                    os.write(to.device, packet)
                else:
                    crossing.append((time.monotonic() + delay, to.device, packet))
            while crossing and crossing[0][0] <= time.monotonic():
                os.write(*crossing.popleft()[1:])


class Deployment:
    """Validators take the sites in turn, as the two stubs do. Each site also has a bank's host."""

    def __init__(self, binary: str, plan: Path, validators: int, round_trip_seconds: float) -> None:
        self.binary, self.plan = binary, plan
        self.validators = [f"v{index}" for index in range(validators)]
        self.stubs = ["stub0", "stub1"]
        self.hosts = {name: Host(1 + i, i) for i, name in enumerate(self.stubs)}
        self.hosts |= {name: Host(10 + i, i % SITES) for i, name in enumerate(self.validators)}
        self.banks = [Host(4 + site, site) for site in range(SITES)]
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        Wires([*self.hosts.values(), *self.banks], round_trip_seconds)

        def addresses(names: list[str]) -> str:
            return ",".join(self.hosts[name].address for name in names)

        subprocess.run(
            [
                *(binary, "cluster", "plan", "--dir", str(plan), "--validators", str(validators)),
                *("--hosts", addresses(self.validators), "--stub-hosts", addresses(self.stubs)),
                *("--accounts", "100000", "--name-digits", "64", "--threads", "2"),
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )

    def _folder(self, name: str) -> Path:
        return self.plan / self.hosts[name].address / name

    def start(self, *names: str) -> None:
        """Returns once the validators among them serve."""
        for name in names:
            host, folder = self.hosts[name], self._folder(name)
            host.has_power = True
            command = [self.binary, "node", "--config", folder / "node.toml"]
            with open(folder / "node.log", "a") as log:
                self.running[name] = host.run(
                    lambda c=command, out=log: subprocess.Popen(c, stdout=out, stderr=out)
                )
        validators = [self.hosts[name] for name in names if name in self.validators]
        wait_until(lambda: all(host.run(_is_ready) for host in validators), f"{names} serving")

    def end(self, how: signal.Signals, *names: str) -> None:
        for name in names:
            self.running[name].send_signal(how)
        for name in names:
            self.running.pop(name).wait(PATIENCE_SECONDS)

    def cut_power(self, *names: str) -> None:
        for name in names:
            self.hosts[name].has_power = False
        self.end(signal.SIGKILL, *names)

    def pause(self, name: str, seconds: float) -> None:
        self.running[name].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.running[name].send_signal(signal.SIGCONT)

    def terms(self) -> list[str]:
        """The stub that took each term, in order."""
        taken = [
            (int(line.partition("took term ")[2].split()[0]), name)
            for name in self.stubs
            for line in (self._folder(name) / "node.log").read_text().splitlines()
            if "took term " in line
        ]
        return [name for _, name in sorted(taken)]


def _is_ready() -> bool:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        direct.open("http://127.0.0.1:7401/readyz", timeout=1).close()
    except OSError:
        return False
    return True
