"""One episode's cluster, its model, and the audit that compares the two when all is quiet."""

import itertools
import shutil
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from tallyfold.v1.status_pb2 import NodeStatus

from .api import Connection
from .cluster import GENESIS_ACCOUNTS, GENESIS_BALANCE, HOT_VERSIONS, LEDGER, Cluster
from .history import History
from .holdings import Holdings, spans_of, versions_in
from .program import Program
from .record import Record
from .rules import genesis_state
from .shelf import Shelf
from .verdicts import PATIENCE_SECONDS, Violation, require, wait_for, watch
from .witness import Witness

# The retention of the nodes that prune.
WINDOW_VERSIONS = 40


class World:
    def __init__(self, program: Path, directory: Path, spare_port: int) -> None:
        self.directory, self.spare_port = directory, spare_port
        self.record = Record(directory / "record.jsonl")
        self.program = Program(program, self.record, self.way_round)
        self.cluster = Cluster(self.program, directory / "cluster")
        self.history = History(genesis_state(LEDGER, GENESIS_ACCOUNTS, GENESIS_BALANCE))
        self.witness = Witness(self.history, self._sources)
        self.holdings = Holdings()
        self.cold_volumes: dict[str, Path] = {}
        self.cold_copies: dict[str, Path] = {}  # Of the volume of the peer that seeded a node.
        self.reached: Counter[str] = Counter()  # How often each state worth testing came about.
        self.shelf = Shelf(directory / "backups")
        # The members that a step is harming. They need not answer, but may not answer wrongly.
        self.harmed: frozenset[str] = frozenset()
        self._numbers = itertools.count()
        # What only a harmed node could answer. It must succeed once the step has ended.
        self.owed: list[Callable[[], object]] = []

    def well(self) -> list[str]:
        return [node for node in self.cluster.nodes if node not in self.harmed]

    def only_harmed_hold(self, version: int) -> bool:
        return bool(self.harmed) and all(self.floor(node) > version for node in self.well())

    def way_round(self, complaint: str) -> str | None:
        """A client says `pruned` only once every node has, so it waits for one that is away. Gives
        the node that the manual would have it ask instead, if that wait is justified."""
        waits = "pruned: " in complaint and self.only_harmed_hold(0)
        return min(self.well(), key=self.floor) if waits else None

    def scratch(self, name: str) -> Path:
        """A new path."""
        return self.directory / f"{name}-{next(self._numbers)}"

    def floor(self, node: str) -> int:
        """The oldest version that the node holds, once it serves."""
        self._check_status(node, self.wait_until_serving(node))
        return self.holdings.floors[node]

    def wait_until_serving(self, node: str, version: int = 0) -> NodeStatus:
        def serving() -> NodeStatus | None:
            status = self.cluster.status(node)
            require(self.cluster.pid(node), "no-crash", f"{node} has ended unasked")
            require(status.state != "halted", "halts", f"{node}: {status.halt.message}")
            ready = status.state == "serving" and status.version >= version
            # What it says of its history may be a moment older than the rest.
            return status if ready and status.history.HasField("held") else None

        try:
            return wait_for(serving, f"{node} to serve version {version}")
        except Violation:
            self.record.note("status", node=node, status=self.cluster.status(node))
            raise

    def audit(self) -> None:
        """With every fault healed, each node must come to serve the model's ledger."""
        self.harmed = frozenset()
        for member in self.cluster.members:
            require(self.cluster.pid(member), "no-crash", f"{member} has ended unasked")
        known = self.witness.acknowledged
        for node in self.cluster.nodes:
            self._check_status(node, self.wait_until_serving(node, known))

    def wait_until_mended(self, node: str) -> None:
        def is_whole() -> bool:
            status = self.wait_until_serving(node)
            self.holdings.expire(node, status.version)
            return _is_settled(status, 0) and self.holdings.owed(node) <= _listed_in(status)

        whole = watch(is_whole, PATIENCE_SECONDS)
        require(whole, "history", f"{node} reads more than {self.cluster.status(node).history}")
        self.holdings.mending.remove(node)

    def set_window(self, node: str, versions: int | None) -> None:
        """Configures a stopped node's retention."""
        if node in self.holdings.windows:
            self.holdings.expire(node, self.witness.catch_up())
            del self.holdings.windows[node]
        if versions:
            self.holdings.windows[node] = versions
        self.cluster.configure(node, retain_versions=versions)

    def give_cold_volume(self, node: str) -> None:
        """Configures a new, empty one for a stopped node."""
        self.cold_volumes[node] = volume = self.scratch("cold")
        volume.mkdir()
        self.cluster.configure(node, cold_path=str(volume), hot_versions=HOT_VERSIONS)

    def replace_data(self, node: str, directory: Path, held: set[int]) -> None:
        """Gives a stopped node another data directory, which holds those versions."""
        shutil.rmtree(self.cluster.data(node))
        directory.rename(self.cluster.data(node))
        self.holdings.forget(node)
        self.holdings.add(node, held)

    def check_held_by_others(self, node: str, versions: set[int], who: object) -> None:
        """A peer's window may have passed a version since the peer was asked."""
        for peer in set(self.cluster.nodes) - {node}:
            versions = versions - self.holdings.owed(peer)
            self.floor(peer)
            versions = versions - self.holdings.owed(peer)
        require(not versions, "kept", f"only {node} held {spans_of(versions)}, but {who}")

    def note_reached(self, node: str) -> None:
        status = self.cluster.status(node)
        states = {
            "sealed read": status.counters["sealed_reads"],
            "cold files": status.storage.cold_bytes,
            "gap": status.history.older,
            "window": node in self.holdings.windows and status.storage.floor,
        }
        self.reached.update(state for state, holds in states.items() if holds)

    def _check_status(self, node: str, status: NodeStatus) -> None:
        self.witness.check_root(status.version, status.header.state_root, f"the status of {node}")
        is_mending, version = node in self.holdings.mending, status.version

        def settled() -> NodeStatus | None:
            later = self.wait_until_serving(node, version)
            return later if is_mending or _is_settled(later, version) else None

        owed = self.holdings.owed(node)
        status = wait_for(settled, f"{node} to list all from its floor to version {version}")
        listed = _listed_in(status)
        self.witness.reach(max(listed))
        self.holdings.floors[node] = status.storage.floor
        # A node that loses its markers forgets its floor, and sets aside what pruning has left too.
        expired = set(range(self.holdings.expired.get(node, -1) + 1))
        self.holdings.add(node, listed - (expired - served_in(status)))
        # A status is gathered piece by piece, so retention goes by a later one.
        self.holdings.expire(node, max(*listed, self.cluster.status(node).version))
        lost = spans_of((owed & self.holdings.owed(node)) - listed)
        require(is_mending or not lost, "kept", f"{node} gave up {lost}: {status.history}")

    def _sources(self) -> list[Connection]:
        return [self.cluster.connections[node] for node in self.well()]


def _listed_in(status: NodeStatus) -> set[int]:
    spans = status.history.set_aside
    return served_in(status) | versions_in((span.first, span.last) for span in spans)


def served_in(status: NodeStatus) -> set[int]:
    spans = (status.history.held, *status.history.older)
    return versions_in((span.first, span.last) for span in spans)


def _is_settled(status: NodeStatus, version: int) -> bool:
    held = status.history.held
    return held.first == status.storage.floor and held.last >= version
