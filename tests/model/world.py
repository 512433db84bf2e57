"""One episode's cluster, its model, and the audit that compares the two when all is quiet."""

import itertools
from collections.abc import Callable
from pathlib import Path

from tallyfold.v1.status_pb2 import NodeStatus

from .api import Connection
from .cluster import GENESIS_ACCOUNTS, GENESIS_BALANCE, LEDGER, MEMBERS, NODES, Cluster
from .history import History
from .holdings import Holdings
from .program import Program
from .record import Record
from .rules import genesis_state
from .shelf import Shelf
from .verdicts import Violation, require, wait_for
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
        self.shelf = Shelf(directory / "backups")
        # The members that a step is harming. They need not answer, but may not answer wrongly.
        self.harmed: frozenset[str] = frozenset()
        self._numbers = itertools.count()
        # What only a harmed node could answer. It must succeed once the step has ended.
        self.owed: list[Callable[[], object]] = []

    def well(self) -> list[str]:
        return [node for node in NODES if node not in self.harmed]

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
        status = self.wait_until_serving(node)
        self._check_status(node, status)
        return status.storage.floor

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
        for member in MEMBERS:
            require(self.cluster.pid(member), "no-crash", f"{member} has ended unasked")
        known = self.witness.acknowledged
        for node in NODES:
            self._check_status(node, self.wait_until_serving(node, known))

    def _check_status(self, node: str, status: NodeStatus) -> None:
        self.witness.check_root(status.version, status.header.state_root, f"the status of {node}")
        later = self.cluster.status(node).version
        spans = (status.history.held, *status.history.older, *status.history.set_aside)
        held = {version for span in spans for version in range(span.first, span.last + 1)}
        held.update(range(status.storage.floor, status.version + 1))
        self.holdings.observe(node, status.storage.floor, held, later)

    def _sources(self) -> list[Connection]:
        return [self.cluster.connections[node] for node in self.well()]
