"""An account's entries, a page at a time.

Each entry comes from a transaction that is proved to be in the newest version's accumulator. The
balance after it must be the one before the next, and a state proof fixes the balance at each end.
So a node can hide only consecutive entries that add up to nothing.
"""

from contextlib import closing
from dataclasses import dataclass, replace
from time import monotonic

from tallyfold._abridged import is_abridged
from tallyfold._coding import header_hash, header_leaf, sha256
from tallyfold._entries import entries_of
from tallyfold._nodes import Node, Nodes
from tallyfold._periods import Period
from tallyfold._reads import TIME, Reads, as_net, as_number, state_key
from tallyfold._stream import Stream
from tallyfold._verifier import tree_of
from tallyfold.accumulator import verify_leaves
from tallyfold.errors import (
    DivergedError,
    InvalidError,
    PrunedError,
    UnavailableError,
    VerificationError,
)
from tallyfold.ledger import Entry, Header
from tallyfold.v1 import ledger_pb2 as pb

# Most readers want only the newest entries, so the first page is a short one.
_FIRST_PAGE_TRANSACTIONS = 100
_PAGE_TRANSACTIONS = 10_000
# Each version's time needs a proof of its own.
_TIMED_PAGE_TRANSACTIONS = 1000
_PAST_EVERY_INDEX = 2**32 - 1


@dataclass(frozen=True)
class Position:
    place: tuple[int, int]  # Every entry from this version and index on has been read.
    newest: Header | None = None  # Once it is proved.
    balance: int | None = None  # Just before that place, if the account was open.
    ended: bool = False
    has_time: bool = True  # Until a version at or after that place is proved to have none.

    @property
    def covered(self) -> int:
        version, index = self.place
        return version + (index > 0)


def _require(condition: bool, version: int) -> None:
    if not condition:
        raise VerificationError(f"the entries are wrong about version {version}")


def _from_message(entry: pb.AccountEntry) -> Entry:
    amount = -entry.amount if entry.kind == pb.Event.KIND_DEBITED else entry.amount
    counterparty = entry.counterparty if entry.HasField("counterparty") else None
    time = entry.time or None
    named = entry.reference, entry.operation, entry.id
    return Entry(
        entry.version, entry.index, amount, counterparty, entry.balance, time, *named, entry.drawn
    )


def _proved_leaves(
    reply: pb.GetEntriesReply, newest: Header, reads: Reads
) -> list[tuple[Header, int, bytes]]:
    """The header, index and leaf of each of the page's transactions."""
    placed, found = [], []
    for each in reply.versions:
        try:
            header, parent = Header.from_bytes(each.header), Header.from_bytes(each.parent)
        except InvalidError as error:
            raise VerificationError(str(error)) from None
        _require(sha256(each.parent) == header.parent, header.version)
        _require(len(each.indexes) == len(each.leaves), header.version)
        if header != newest:
            placed.append((header.accumulator_size, header_leaf(header)))
        for index, leaf in zip(each.indexes, each.leaves, strict=True):
            leaf_index = parent.accumulator_size + 1 + index
            _require(leaf_index < header.accumulator_size, header.version)
            placed.append((leaf_index, reads.accept(leaf) if is_abridged(leaf) else leaf))
            found.append((header, index, leaf))
    if placed:
        verify_leaves(tree_of(newest), reversed(placed), reply.between)
    return found


class EntryPages:
    """Any thread may call it."""

    def __init__(self, nodes: Nodes, reads: Reads, key: pb.Key, period: Period) -> None:
        self._nodes = nodes
        self._reads = reads
        self._key = key
        self._newest_hash = period.newest_hash
        self._since = period.since
        self.version = period.newest
        self.start = Position((period.newest, _PAST_EVERY_INDEX))

    def read(self, start: Position, node: Node, seconds: float) -> tuple[list[Entry], Position]:
        """One page, with the proofs of the node that gave it."""
        limit = _TIMED_PAGE_TRANSACTIONS if start.has_time else _PAGE_TRANSACTIONS
        request = pb.GetEntriesRequest(
            account=self._key.account,
            version=self.version,
            before=pb.Place(version=start.place[0], index=start.place[1]),
            since=self._since,
            limit=_FIRST_PAGE_TRANSACTIONS if start is self.start else limit,
            prove=self._reads.verifier is not None,
        )
        reply = node.call("GetEntries", request, pb.GetEntriesReply, seconds)
        if request.prove:
            entries, reached, is_whole = self._check_entries(reply, start, node, seconds)
            if not is_whole:
                return entries, reached
        else:
            entries = [_from_message(entry) for entry in reply.entries]
            reached = start
            for last in entries[-1:]:
                reached = Position((last.version, last.index), has_time=last.time is not None)
        if not reached.ended and reply.HasField("first_version"):
            first = max(reply.first_version, self._since, 1)
            if request.prove and (first, 0) < reached.place:
                try:
                    self._check_end(first, reached, node, seconds)
                except PrunedError:
                    if not entries:
                        raise
                    return entries, reached  # Retention has overtaken only the proof of the end.
            ended = reply.first_version <= self._since
            reached = replace(reached, place=min(reached.place, (first, 0)), ended=ended)
        _require(reached.ended or reached.place < start.place, start.place[0])
        return entries, reached

    def _balance_at(self, version: int, node: Node, seconds: float) -> tuple[Header, int | None]:
        _, header, (stored,) = self._reads.values_with_header(node, seconds, [self._key], version)
        assert header is not None
        return header, as_net(stored)

    def _check_entries(
        self, reply: pb.GetEntriesReply, start: Position, node: Node, seconds: float
    ) -> tuple[list[Entry], Position, bool]:
        """Also says whether that is all of the page, which retention or the clock may overtake."""
        ends_at = monotonic() + seconds
        place, newest, balance = start.place, start.newest, start.balance
        if newest is None:
            newest, balance = self._balance_at(self.version, node, seconds)
        proved_hash = header_hash(newest)
        if reply.header_hash != proved_hash or self._newest_hash not in (None, proved_hash):
            raise DivergedError(f"its version {self.version} is not of the statement's history")
        account = self._key.account.encode()
        entries: list[Entry] = []
        has_time, timed, time = start.has_time, None, None
        for header, index, leaf in _proved_leaves(reply, newest, self._reads):
            version = header.version
            try:
                derived, before = entries_of(account, version, index, leaf)
            except (
                IndexError,
                RecursionError,
                UnicodeDecodeError,
                MemoryError,
            ):  # If it is abridged.
                raise VerificationError(f"an entry of version {version} is malformed") from None
            after = derived[0].balance - derived[0].drawn
            _require((self._since, 0) <= (version, index) < place and after == balance, version)
            if has_time and header != timed:
                so_far = entries, Position((version + 1, 0), newest, balance), False
                if entries and monotonic() >= ends_at:
                    return so_far
                try:
                    timed, time = header, self._time_at(header, node, seconds)
                except (PrunedError, UnavailableError):
                    if not entries:
                        raise
                    return so_far
                has_time = time is not None
            entries += [replace(each, time=time) for each in derived] if time else derived
            place, balance = (version, index), before
        # Accounts are never deleted, so there is nothing before an opening.
        reached = Position(place, newest, balance, ended=balance is None, has_time=has_time)
        return entries, reached, True

    def _time_at(self, header: Header, node: Node, seconds: float) -> int | None:
        _, proved, (time,) = self._reads.values_with_header(node, seconds, [TIME], header.version)
        _require(proved == header, header.version)
        return as_number(time) or None

    def _check_end(self, first: int, reached: Position, node: Node, seconds: float) -> None:
        """Checks that no entry from version `first` on is left."""
        last_version, last_index = reached.place
        try:
            header, balance = self._balance_at(first - 1, node, seconds)
            _require(balance == reached.balance, first)
        except PrunedError:
            # At a node's floor, that version's own transactions must show it.
            header, balance = self._balance_at(first, node, seconds)
            with closing(Stream(self._nodes, self._reads, first, first)) as stream:
                streamed, transactions = stream.read_from(node, seconds)
            _require(streamed == header, first)
            _require(last_version == first or balance == reached.balance, first)
            key = state_key(self._key)
            unlisted = transactions[:last_index] if last_version == first else transactions
            _require(all(write.key != key for each in unlisted for write in each.write_set), first)
        newest = self._reads.extension(node, seconds, header, self.version)
        _require(newest == reached.newest, first)
