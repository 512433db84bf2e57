"""A key's changes, a page at a time, each proved to be at the version that it names.

A change at version V is proved by the key's value at V, and by another value at V - 1. That one
must be the next older change's, which ties the entries together. Where the two values are equal, or
V - 1 is pruned, the proof is V's own transactions. So a node can hide only changes that cancel out.

After going back, two histories share their version numbers. So each page's newest header must be
the parent of the oldest one on the page before.
"""

import functools
import itertools
import time
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass, field, replace

from tallyfold._coding import header_hash
from tallyfold._nodes import Node, Nodes, SilenceError
from tallyfold._periods import Period
from tallyfold._reads import TIME, Reads, as_account, as_number, state_key, stored_value
from tallyfold._stream import Stream
from tallyfold.errors import DivergedError, PrunedError, VerificationError
from tallyfold.ledger import Header
from tallyfold.v1 import ledger_pb2 as pb

_PAGE_CHANGES = 1000
# Each change needs proofs of its own, so a verified page is a short one.
_VERIFIED_PAGE_CHANGES = 16


@dataclass(frozen=True)
class Page:
    """Every change from version `first` to `last`, newest first, with the stored value after it."""

    first: int
    last: int
    changes: list[tuple[int, bytes | None]]
    parent: bytes | None = None  # The hash of the header before `first`, if that is proved.
    times: dict[int, int | None] = field(default_factory=dict)  # If the period needs them.


def read_page(
    nodes: Nodes,
    reads: Reads,
    key: pb.Key,
    period: Period,
    last: int,
    last_hash: bytes | None,
    node: Node,
    seconds: float,
) -> Page:
    since = period.since
    is_taken_whole = reads.verifier is None and not period.needs_times
    limit = _PAGE_CHANGES if is_taken_whole else _VERIFIED_PAGE_CHANGES
    request = pb.GetStatementRequest(key=key, version=last, limit=limit)
    reply = node.call("GetStatement", request, pb.GetStatementReply, seconds)
    changes = [(change.version, stored_value(key, change.entry)) for change in reply.changes]
    page = Page(reply.first_version, last, changes)
    versions = [last + 1, *(version for version, _ in changes), page.first - 1]
    if page.first > last or any(a <= b for a, b in itertools.pairwise(versions)):
        raise VerificationError("a statement is out of order")
    page = Page(max(page.first, since), last, [change for change in changes if change[0] >= since])
    if is_taken_whole:
        return page
    return _Audit(nodes, reads, key, node, seconds).prove(page, last_hash, period)


def _require(condition: bool, version: int) -> None:
    if not condition:
        raise VerificationError(f"a statement is wrong about version {version}")


class _Audit:
    """Asks one node for the proofs and times of its own page."""

    def __init__(self, nodes: Nodes, reads: Reads, key: pb.Key, node: Node, seconds: float) -> None:
        self._nodes = nodes
        self._reads = reads
        self._key = key
        self._node = node
        self._attempt_seconds = seconds
        self._deadline = nodes.new_deadline()
        self._read_at = functools.cache(self._read)

    def prove(self, page: Page, last_hash: bytes | None, period: Period) -> Page:
        """Returns the page, or its newer part if retention or the timeout overtakes the rest."""
        verifies = self._reads.verifier is not None
        if verifies and last_hash not in (None, header_hash(self._read_at(page.last)[0])):
            raise DivergedError(f"its version {page.last} is not of the statement's history")
        proved = []
        try:
            for change in self._check(page) if verifies else page.changes:
                if period.needs_times:
                    page.times[change[0]] = self._time_at(change[0])
                proved.append(change)
            return page if page.first <= period.since else self._linked(page)
        except (PrunedError, SilenceError):
            if not proved:
                raise
            return self._linked(replace(page, first=proved[-1][0], changes=proved))

    def _linked(self, page: Page) -> Page:
        if self._reads.verifier is None:
            return page
        return replace(page, parent=self._read_at(page.first)[0].parent)

    def _time_at(self, version: int) -> int | None:
        _, header, (stored,) = self._reads.values_with_header(
            self._node, self._seconds, [TIME], version
        )
        _require(header is None or header == self._read_at(version)[0], version)
        return as_number(stored)

    def _check(self, page: Page) -> Iterator[tuple[int, bytes | None]]:
        top = page.last
        for version, stored in page.changes:
            proved = self._value_at(version)
            _require(self._value_at(top) == proved and self._are_alike(stored, proved), version)
            # Putting the same value again is a change, and deleting an absent record is not.
            if not (differs := self._differs_before(version)):
                _require(differs is None or stored is not None, version)
                _require(self._is_put_by(version), version)
            yield version, stored
            top = version - 1
        # Only records are deleted, so any other key that is absent has no earlier changes.
        if top < page.first or (self._value_at(top) is None and not self._key.HasField("record")):
            return
        _require(self._value_at(top) == self._value_at(page.first), top)
        differs = self._differs_before(page.first)
        changed = self._is_put_by(page.first) if differs is None else differs
        _require(not changed, page.first)

    def _are_alike(self, listed: bytes | None, proved: bytes | None) -> bool:
        """A page does not list an account's salt."""
        if self._key.HasField("account"):
            return as_account(listed) == as_account(proved)
        return listed == proved

    @property
    def _seconds(self) -> float:
        """For one request. A page takes dozens, which must not add up to many timeouts."""
        if (left := self._deadline - time.monotonic()) <= 0:
            raise SilenceError("no answer in time")
        return min(self._attempt_seconds, left)

    def _read(self, version: int) -> tuple[Header, bytes | None]:
        _, header, (stored,) = self._reads.values_with_header(
            self._node, self._seconds, [self._key], version
        )
        assert header is not None
        return header, stored

    def _value_at(self, version: int) -> bytes | None:
        return self._read_at(version)[1]

    def _differs_before(self, version: int) -> bool | None:
        """Whether the key held something else before this version. None if that is pruned."""
        value = self._value_at(version)
        try:
            return value != (self._value_at(version - 1) if version > 0 else None)
        except PrunedError:
            return None

    def _is_put_by(self, version: int) -> bool:
        """Whether a delete changed anything shows only in the version before, which is pruned."""
        with closing(Stream(self._nodes, self._reads, version, version)) as stream:
            _, transactions = stream.read_from(self._node, self._seconds)
        key = state_key(self._key)
        written = any(write.key == key for each in transactions for write in each.write_set)
        if written and self._value_at(version) is None:
            raise PrunedError(f"the version before the delete at {version} is pruned")
        return written
