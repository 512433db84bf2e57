"""The stream of committed versions, which carries on from where it was when a node fails.

It needs no proof for each transaction. It keeps the accumulator's frontier, appends each version's
leaves itself, and compares the root with the certified header's. So a version with a transaction
changed, missing or out of place is refused whole. Each header must also name the one before it, so
the stream never passes from one history to another.
"""

import itertools
import random
from collections.abc import Generator
from contextlib import suppress
from dataclasses import asdict

from tallyfold._coding import header_hash, header_leaf
from tallyfold._messages import from_executed, from_header
from tallyfold._nodes import Existence, Node, Nodes, SilenceError, TooSlowError
from tallyfold._reads import Reads
from tallyfold._verifier import tree_of
from tallyfold.accumulator import Frontier
from tallyfold.errors import DivergedError, TallyfoldError, VerificationError
from tallyfold.ledger import Block, Header
from tallyfold.v1 import ledger_pb2 as pb

_MAX_BLOCK_TRANSACTIONS = 100_001  # With its tick.
# No subscription is open meanwhile, so a paused node must not hold the stream up for long.
_SECOND_OPINION_SECONDS = 1.0

WholeVersion = tuple[Header, list[pb.ExecutedTransaction]]


def _width(each: pb.ExecutedTransaction) -> int:
    """How many transactions it stands for, which is a whole run if a filter left that out."""
    return each.skipped.count or 1


def _is_wanted(transaction: pb.Transaction | pb.Group.Step, prefix: str) -> bool:
    """The nodes' filter, which a false one may not have applied."""
    if (kind := transaction.WhichOneof("operation")) is None:
        return False
    operation = getattr(transaction, kind)
    if kind in ("group", "payment"):
        return any(_is_wanted(step, prefix) for step in operation.steps)
    accounts = (getattr(operation, field, "") for field in ("account", "from", "to"))
    return kind == "tick" or any(account.startswith(prefix) for account in accounts)


def block_of(header: Header, executed: list[pb.ExecutedTransaction]) -> Block:
    indexes = itertools.accumulate(map(_width, executed), initial=0)
    placed = (item for item in zip(indexes, executed, strict=False) if not item[1].skipped.count)
    return Block(header, tuple(from_executed(header.version, *item) for item in placed))


class Stream:
    """One thread at a time may use it."""

    def __init__(
        self,
        nodes: Nodes,
        reads: Reads,
        start: int | Header,
        last: int | None,
        account_prefix: str = "",
    ) -> None:
        """`start` is the first version, or the header before it."""
        self._nodes = nodes
        self._reads = reads
        self._verifier = reads.verifier
        self._previous = start if isinstance(start, Header) else None
        self._version = start.version + 1 if isinstance(start, Header) else start
        self._last = last
        self._account_prefix = account_prefix
        self._newest = -1  # By the word of the node that was last silent.
        self._shown = -1  # The version that another node then showed.
        self._received: list[pb.ExecutedTransaction] = []  # Of _version, so far.
        self._index = 0  # Of the transaction after those.
        self._senders: set[Node] = set()  # Of _received.
        self._frontier: Frontier | None = None  # Of the version before it.
        self._parts: Generator[pb.VersionPart, None, None] | None = None
        self._source: Node | None = None  # Of _parts.
        self._heard_anything = False  # From _parts.

    def close(self) -> None:
        if self._parts is not None:
            self._parts.close()
        self._parts = None

    @property
    def ended(self) -> bool:
        return self._last is not None and self._version > self._last

    def read(self) -> WholeVersion:
        """Returns the next version from any node, however long the ledger stays idle."""
        # Nothing proves a version's parts until the last, so a node gets only so many
        # subscriptions to finish it in. The next gets twice as many, in case the link is thin.
        unfinished, allowed = 0, 1
        while True:
            if whole := self._nodes.ask(self._read_unless_silent, version=Existence.CLAIMED):
                return whole
            unfinished += self._heard_anything
            if unfinished >= allowed and self._source is not None:
                self._nodes.leave(self._source)
                unfinished, allowed = 0, 2 * allowed

    def read_from(self, node: Node, seconds: float) -> WholeVersion:
        if node is not self._source:
            self.close()
        if self._parts is None:
            request = pb.SubscribeRequest(
                from_version=self._version if self._previous is None else None,
                after=None if self._previous is None else asdict(self._previous),
                from_index=self._index,
                account_prefix=self._account_prefix,
                to_version=self._last,
                prove=self._verifier is not None,
                whole_transactions=True,
            )
            self._parts = node.subscribe(request, seconds)
            self._source, self._heard_anything = node, False
        try:
            return self._assemble(node, self._parts)
        except TallyfoldError as error:
            self.close()
            if not isinstance(error, VerificationError | DivergedError):
                raise
            others = self._senders - {node}
            self._received, self._index, self._senders = [], 0, set()
            if not others:
                raise
        # The false part may have been another node's.
        return self.read_from(node, seconds)

    def _read_unless_silent(self, node: Node, seconds: float) -> WholeVersion | None:
        # A paused node is as silent as an idle ledger, and so is a large part on a thin link. So
        # every subscription runs out after a while. If it brought nothing, the node must answer a
        # fresh read, which shows whether there was anything to bring.
        try:
            return self.read_from(node, seconds)
        except SilenceError:
            if self._heard_anything:
                return None
        was_due = self._version <= self._newest
        self._newest = node.call(
            "GetBatch", pb.GetBatchRequest(), pb.GetBatchReply, seconds
        ).version
        if was_due and self._version <= self._newest:
            raise TooSlowError(f"version {self._version} did not arrive in time")
        # It may be false, and call an old version fresh.
        if self._version > self._newest:
            shown, self._shown = self._shown, -1
            if shown == self._version:
                raise SilenceError(f"it does not send version {shown}, which another node holds")
            self._ask_another(node, min(seconds, _SECOND_OPINION_SECONDS))
        return None

    def _ask_another(self, silent: Node, seconds: float) -> None:
        if others := [node for node in self._nodes.all if node is not silent]:
            with suppress(TallyfoldError):
                # A node that was left out has versions that were given up, but no fresh one.
                if (
                    self._reads.header(random.choice(others), seconds, None).version
                    >= self._version
                ):
                    self._shown = self._version

    def _assemble(self, node: Node, parts: Generator[pb.VersionPart, None, None]) -> WholeVersion:
        for part in parts:
            if (part.version, part.first_index) != (self._version, self._index):
                raise VerificationError(f"the stream has a gap at version {self._version}")
            is_filtered = self._account_prefix or self._reads.scoped
            if not is_filtered and any(each.skipped.count for each in part.transactions):
                raise VerificationError(
                    f"transactions are left out of version {self._version}: "
                    "pass scoped=True if the certificate has a scope"
                )
            if not part.last:
                self._received += part.transactions
                self._index += sum(map(_width, part.transactions))
                self._senders.add(node)
                if not part.transactions or self._index > _MAX_BLOCK_TRANSACTIONS:
                    raise VerificationError(f"version {self._version} does not end")
                self._heard_anything = True
                continue
            transactions = [*self._received, *part.transactions]
            header = self._check(part, transactions)
            self._heard_anything = True
            self._previous = header
            self._received, self._index, self._senders = [], 0, set()
            self._version += 1
            return header, list(map(self._filtered, transactions))
        raise VerificationError(f"the stream ended before version {self._version}")

    def _filtered(self, each: pb.ExecutedTransaction) -> pb.ExecutedTransaction:
        if not self._account_prefix or _is_wanted(each.transaction, self._account_prefix):
            return each
        return pb.ExecutedTransaction(skipped={"count": _width(each)})

    def _check(
        self, last_part: pb.VersionPart, transactions: list[pb.ExecutedTransaction]
    ) -> Header:
        if self._verifier is None:
            header = from_header(last_part.header)
        else:
            header = self._verifier.confirm(last_part.confirmation, self._version)
        if self._previous is not None and header.parent != header_hash(self._previous):
            raise DivergedError(
                f"the ledger's version {self._previous.version} is not the one that was seen"
            )
        if self._verifier is None:
            return header

        frontier = Frontier()
        if header.version > 0:
            parent = self._previous or from_header(last_part.parent)
            frontier = (self._frontier or _frontier_before(header, parent, last_part)).copy()
            frontier.append(header_leaf(parent))
        for transaction in transactions:
            if (skipped := transaction.skipped).count:
                frontier.fill_to(frontier.head().size + skipped.count, iter(skipped.subtrees))
            else:
                frontier.append(self._reads.leaf_of(transaction))
        if frontier.head() != tree_of(header):
            raise VerificationError(f"version {header.version} does not match its header")
        self._frontier = frontier
        return header


def _frontier_before(header: Header, parent: Header, part: pb.VersionPart) -> Frontier:
    frontier = Frontier(parent.accumulator_size, part.parent_frontier)
    if header_hash(parent) != header.parent or frontier.head() != tree_of(parent):
        raise VerificationError(f"version {header.version} came with the wrong parent")
    return frontier
