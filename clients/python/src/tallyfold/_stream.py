"""The stream of committed versions, which carries on from where it was when a node fails.

It needs no proof for each transaction. It keeps the accumulator's frontier, appends each version's
leaves itself, and compares the root with the certified header's. So a version with a transaction
changed, missing or out of place is refused whole.
"""

from collections.abc import Generator

from tallyfold._coding import header_leaf, transaction_leaf
from tallyfold._messages import from_header
from tallyfold._nodes import Node, Nodes, SilenceError
from tallyfold._verifier import Verifier, tree_of
from tallyfold.accumulator import Frontier, frontier_from_consistency
from tallyfold.errors import TallyfoldError, VerificationError
from tallyfold.ledger import Header
from tallyfold.v1 import ledger_pb2 as pb

_MAX_BLOCK_TRANSACTIONS = 100_000

WholeVersion = tuple[Header, list[pb.ExecutedTransaction]]


class Stream:
    """One thread at a time may use it."""

    def __init__(
        self, nodes: Nodes, verifier: Verifier | None, first: int, last: int | None
    ) -> None:
        self._nodes = nodes
        self._verifier = verifier
        self._version = first
        self._last = last
        self._received: list[pb.ExecutedTransaction] = []  # Of _version, so far.
        self._verified: tuple[Header, Frontier] | None = None  # Of the version before it.
        self._parts: Generator[pb.VersionPart, None, None] | None = None
        self._heard_anything = False  # From _parts.

    def close(self) -> None:
        if self._parts is not None:
            self._parts.close()
        self._parts = None

    def read(self) -> WholeVersion:
        """Returns the next version from any node, however long the ledger stays idle."""
        while not (whole := self._nodes.ask(self._read_unless_silent, committed=True)):
            pass
        return whole

    def read_from(self, node: Node, seconds: float) -> WholeVersion:
        if self._parts is None:
            request = pb.SubscribeRequest(
                from_version=self._version,
                from_index=len(self._received),
                to_version=self._last,
                prove=self._verifier is not None,
            )
            self._parts = node.subscribe(request, seconds)
            self._heard_anything = False
        try:
            return self._assemble(node, seconds, self._parts)
        except TallyfoldError as error:
            self.close()
            if isinstance(error, VerificationError):
                self._received = []
            raise

    def _read_unless_silent(self, node: Node, seconds: float) -> WholeVersion | None:
        # A paused or cut-off node is as silent as an idle ledger. So every subscription runs out
        # after a while, and if it brought nothing, the next one goes to another node.
        try:
            return self.read_from(node, seconds)
        except SilenceError:
            if not self._heard_anything:
                self._nodes.leave(node)
            return None

    def _assemble(
        self, node: Node, seconds: float, parts: Generator[pb.VersionPart, None, None]
    ) -> WholeVersion:
        for part in parts:
            if (part.version, part.first_index) != (self._version, len(self._received)):
                raise VerificationError(f"the stream has a gap at version {self._version}")
            if not part.last:
                self._received += part.transactions
                if not part.transactions or len(self._received) > _MAX_BLOCK_TRANSACTIONS:
                    raise VerificationError(f"version {self._version} does not end")
                self._heard_anything = True
                continue
            transactions = [*self._received, *part.transactions]
            header = self._check(node, seconds, part, transactions)
            self._heard_anything = True
            self._received = []
            self._version += 1
            return header, transactions
        raise VerificationError(f"the stream ended before version {self._version}")

    def _check(
        self,
        node: Node,
        seconds: float,
        last_part: pb.VersionPart,
        transactions: list[pb.ExecutedTransaction],
    ) -> Header:
        if self._verifier is None:
            return from_header(last_part.header)
        header = self._verifier.confirm(last_part.confirmation, self._version)
        frontier = Frontier()
        if header.version > 0:
            parent, before = self._verified or _fetch_parent(self._verifier, node, seconds, header)
            frontier = before.copy()
            frontier.append(header_leaf(parent))
        for transaction in transactions:
            frontier.append(transaction_leaf(transaction))
        if frontier.head() != tree_of(header):
            raise VerificationError(f"version {header.version} does not match its header")
        self._verified = header, frontier
        return header


def _fetch_parent(
    verifier: Verifier, node: Node, seconds: float, header: Header
) -> tuple[Header, Frontier]:
    request = pb.GetConsistencyRequest(older_version=header.version - 1, version=header.version)
    reply = node.call("GetConsistency", request, pb.GetConsistencyReply, seconds)
    parent = verifier.confirm(reply.older, header.version - 1)
    return parent, frontier_from_consistency(tree_of(parent), tree_of(header), reply.path)
