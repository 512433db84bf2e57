"""Keeps the model level with the ledger, and judges claims about versions against it."""

import threading
from collections.abc import Callable, Iterator, Sequence

import grpc
from tallyfold.v1 import ledger_pb2 as pb

from .api import Connection, outcome_of, transaction_of
from .history import Block, History, Receipt
from .rules import Operation
from .verdicts import Violation, require, wait_for


class Witness:
    """Any thread may call it."""

    def __init__(self, history: History, sources: Callable[[], Sequence[Connection]]) -> None:
        self._history, self._sources = history, sources
        self._streaming = threading.Lock()
        # The model may hold half of the version that broke a rule, so it can take no more.
        self._violation: Violation | None = None
        self._counting = threading.Lock()
        # The newest version that any client has been told of. No later fresh answer is older.
        self.acknowledged = 0

    def acknowledge(self, version: int) -> None:
        with self._counting:
            self.acknowledged = max(self.acknowledged, version)

    def go_back(self, version: int) -> None:
        self._history.go_back(version)
        self.acknowledged = version

    def reach(self, version: int) -> None:
        """Streams the ledger into the model, up to a version that is known to exist."""

        def reached() -> bool:
            for source in self._sources():
                self.stream_from(source, version)
            return self._history.newest >= version

        wait_for(reached, f"some node to stream version {version}")

    def stream_from(self, source: Connection, last: int) -> None:
        if self._history.newest >= last:
            return
        with self._streaming:
            if self._violation:
                raise self._violation
            try:
                for block in blocks_from(source, self._history.newest + 1, last, seconds=2):
                    self._history.append(block)
            except grpc.RpcError:
                pass  # The caller goes on with another node.
            except Violation as violation:
                self._violation = violation
                raise

    def catch_up(self) -> int:
        """Reaches the version that a fresh read gives, and returns it."""
        known = self.acknowledged

        def fresh_header() -> pb.GetHeaderReply | None:
            for source in self._sources():
                try:
                    return source.call("GetHeader", pb.GetHeaderRequest(), pb.GetHeaderReply)
                except grpc.RpcError:
                    continue
            return None

        header = wait_for(fresh_header, "a fresh read").confirmation.header
        self.check_fresh(header.version, known, "a fresh header")
        self.check_root(header.version, header.state_root, "a fresh header")
        return header.version

    def check_fresh(self, version: int, known: int, who: object) -> None:
        """`known` is what `acknowledged` was before the request began."""
        require(version >= known, "fresh", f"version {version}, after {known}, from {who}")

    def check_root(self, version: int, root: bytes, who: object) -> None:
        self.reach(version)
        expected = self._history.blocks[version].state_root
        require(root == expected, "one-ledger", f"another root for version {version} from {who}")

    def check_receipt(self, operation: Operation, receipt: Receipt, who: object) -> None:
        """The operation must have run at that place, with that outcome."""
        if receipt.version > self._history.newest:
            self.catch_up()
        runs = self._history.runs(operation)
        require(receipt in runs, "receipt", f"{receipt} for {operation}, which has {runs}: {who}")
        self.acknowledge(receipt.version)


def blocks_from(source: Connection, first: int, last: int, seconds: float) -> Iterator[Block]:
    request = pb.SubscribeRequest(from_version=first, to_version=last)
    executed: list[pb.ExecutedTransaction] = []
    for part in source.stream("Subscribe", request, pb.VersionPart, seconds):
        require(part.version == first, "stream", f"{part.version} for {first}")
        executed += part.transactions
        if part.last:
            transactions = [transaction_of(each.transaction) for each in executed]
            outcomes = [outcome_of(each.outcome) for each in executed]
            yield Block(transactions, outcomes, part.header.state_root)
            executed, first = [], first + 1
