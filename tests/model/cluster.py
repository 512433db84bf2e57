"""A real cluster on loopback, and what an operator or an accident can do to its members."""

import contextlib
import fcntl
import json
import os
import re
import select
import shutil
import signal
from pathlib import Path

from tallyfold.v1.status_pb2 import NodeStatus

from .api import Connection
from .program import Exit, Program, Result
from .verdicts import PATIENCE_SECONDS, require, wait_for

FOUNDERS = ("v0", "v1", "v2", "v3")
FOLLOWER = "f0"
STUBS = ("stub0", "stub1")

LEDGER = "tallyfold-dev"
GENESIS_ACCOUNTS = 100
GENESIS_BALANCE = 10**12
# These are small, so that a short episode passes them.
REPLAY_LIMIT_VERSIONS = 30
SEGMENT_SIZE = "64KiB"
SEAL_INTERVAL = "500ms"
HOT_VERSIONS = 10

# What a member prints when an assertion or a sanitizer ends it.
CRASH_SIGNS = ("check failed", "Sanitizer", "runtime error:", "terminate called")


class Cluster:
    def __init__(self, program: Program, directory: Path) -> None:
        self._program = program
        self.directory = directory
        self.connections: dict[str, Connection] = {}
        self.addresses: dict[str, str] = {}
        self.monitors: dict[str, str] = {}
        self.nodes: tuple[str, ...] = ()  # The present validators, and the follower.

    @property
    def validators(self) -> tuple[str, ...]:
        return tuple(node for node in self.nodes if node != FOLLOWER)

    @property
    def members(self) -> tuple[str, ...]:
        return (*self.nodes, *STUBS)

    def create(
        self, base_port: int, *options: object, replay_limit_versions: int = REPLAY_LIMIT_VERSIONS
    ) -> None:
        self.manage(
            "up",
            *("--validators", len(FOUNDERS), "--followers", 1, "--base-port", base_port),
            *("--threads", 1, "--accounts", GENESIS_ACCOUNTS, "--allow-faults"),
            *("--segment-size", SEGMENT_SIZE, "--replay-limit", replay_limit_versions),
            *options,
            *("--timeout", f"{PATIENCE_SECONDS}s"),
        ).expect(Exit.OK)
        self.connect()

    def connect(self) -> None:
        """Learns who the nodes are now, and their certificates."""
        nodes = self.manage("status", "--json").json()["nodes"]
        for node in nodes:
            name, identity = node["name"], self.directory / "client"
            self.addresses[name] = node["address"]
            self.connections[name] = Connection(node["address"], self.certificate(name), identity)
            self.monitors[name] = node["monitor"]
        self.nodes = tuple(node["name"] for node in nodes)

    def close(self) -> None:
        self.kill(*(file.parent.name for file in self.directory.glob("*/node.pid")))
        for connection in self.connections.values():
            connection.close()

    def manage(self, command: str, *arguments: object) -> Result:
        return self._program.run("cluster", command, "--dir", self.directory, *arguments)

    def at(self, node: str | None = None) -> tuple[object, ...]:
        """The options that send a command to one node, or to any."""
        return ("--cluster", self.directory, *(("--node", node) if node else ()))

    def data(self, node: str) -> Path:
        return self.directory / node / "data"

    def config(self, member: str) -> Path:
        return self.directory / member / "node.toml"

    def certificate(self, member: str) -> Path:
        return self.directory / member / "tls.crt"

    def status(self, node: str) -> NodeStatus:
        return self.connections[node].status()

    def pid(self, member: str) -> int | None:
        """The process that holds the member's pid file."""
        with contextlib.suppress(FileNotFoundError):
            with open(self.directory / member / "node.pid") as file:
                try:
                    fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                except OSError:
                    return int(file.read())
        return None

    def start(self, *members: str) -> None:
        for member in members:
            if not self.pid(member):
                self.manage("start", member).expect(Exit.OK)

    def stop(self, member: str) -> None:
        self.manage("stop", member).expect(Exit.OK)

    def send(self, number: signal.Signals, *members: str) -> None:
        for pid in filter(None, map(self.pid, members)):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def restart(self, *members: str) -> None:
        """Kills them, and starts them in this order while they may still hold their directories."""
        self.send(signal.SIGKILL, *members)
        wait_for(lambda: not any(map(self.pid, members)), f"{members} to end")
        self.start(*members)

    def kill(self, *members: str) -> None:
        """Returns once they have ended, which is a moment after they let go of their pid files."""
        processes = []
        for pid in filter(None, map(self.pid, members)):
            with contextlib.suppress(ProcessLookupError):
                processes.append(os.pidfd_open(pid))
                signal.pidfd_send_signal(processes[-1], signal.SIGKILL)
        for process in processes:
            ended, _, _ = select.select([process], [], [], PATIENCE_SECONDS)
            os.close(process)
            require(ended, "progress", f"one of {members} does not end")

    def fault(self, member: str, command: str) -> None:
        self._program.insist("fault", *self.at(member), *command.split()).expect(Exit.OK)

    def cut_power(self, *members: str) -> None:
        """All at once. A member may end before it answers."""
        for cut in [self._program.start("fault", *self.at(each), "power-cut") for each in members]:
            cut.result()

    def configure(self, node: str, **storage: int | str | None) -> None:
        """Sets or removes settings, which hold from the node's next start."""
        text = self.config(node).read_text()
        for key, value in storage.items():
            text = re.sub(rf"(?m)^{key} = .*\n", "", text)
            if value is not None:
                text = text.replace("[storage]\n", f"[storage]\n{key} = {json.dumps(value)}\n")
        self.config(node).write_text(text)

    def empty_disk(self, node: str) -> None:
        shutil.rmtree(self.data(node))
        self.data(node).mkdir()

    def check_logs(self) -> None:
        for log in self.directory.glob("*/node.log"):
            for line in log.read_text(errors="replace").splitlines():
                require(not any(sign in line for sign in CRASH_SIGNS), "no-crash", f"{log}: {line}")
