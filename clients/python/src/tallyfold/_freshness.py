"""No proof shows that a fresh answer is the newest, but the client may know of a later version.

That knowledge is out of date once the ledger has gone back, which no single node's word can show:

- Going back begins a new era of terms. A certificate of that era proves that the ledger was at its
  version. A node confirms every version by its newest certificate, so from then on none of an
  earlier era counts: it may be of a history that was given up.
- Until there is such a certificate, an answer from before the client's own submission counts only
  if a quorum of the validators, each known by its TLS certificate, says that it is the newest.
- A quorum that is in a later era, and agrees on the newest header, stands for a certificate of that
  era. The old certificate of that one header then counts, since an idle ledger has no other.
"""

import enum
import threading
from collections import defaultdict
from collections.abc import Callable
from contextlib import closing, suppress

from tallyfold._cards import Cards
from tallyfold._forks import renew_after_fork
from tallyfold._nodes import Node, ask_each
from tallyfold._reads import ERA_SHIFT, Reads
from tallyfold._verifier import Verifier
from tallyfold.config import Endpoint, Network
from tallyfold.errors import (
    NotYetCommittedError,
    TallyfoldError,
    UnavailableError,
    VerificationError,
)
from tallyfold.ledger import Header
from tallyfold.v1 import ledger_pb2 as pb
from tallyfold.v1 import status_pb2


class Mark(enum.Enum):
    """How the client came to know of a version."""

    ACKNOWLEDGED = enum.auto()  # It holds one of the client's transactions.
    READ = enum.auto()  # The caller was given it as fresh.
    NUMBERED = enum.auto()  # The client read its last sequence there.
    STREAMED = enum.auto()


class Freshness:
    """Any thread may call it."""

    def __init__(
        self, network: Network, cards: Cards, attempt_seconds: float, *, verify: bool
    ) -> None:
        self._network = network
        self._attempt_seconds = attempt_seconds
        self._verify = verify
        self._cards = cards
        self.verifier = Verifier(cards, self._witness)
        # These change under _lock.
        self._newest = dict.fromkeys(Mark, 0)
        self.era = 0
        self._inherited: Header | None = None  # A quorum in `era` has given it as the newest.
        renew_after_fork(self)

    def _start_afresh(self) -> None:
        self._lock = threading.Lock()

    def newest(self, mark: Mark) -> int:
        return self._newest[mark]

    def note(self, mark: Mark, version: int) -> None:
        with self._lock:
            self._newest[mark] = max(self._newest[mark], version)

    def expect(self, mark: Mark, seconds: float) -> Callable[[int], None]:
        """Gives the check of the version that an attempt which begins now gets as fresh. It notes
        one that passes under `mark`."""
        known = dict(self._newest)
        acknowledged = known[Mark.ACKNOWLEDGED]
        # An older answer than the one that a submission was numbered by would look like a gap.
        floor = max(acknowledged, known[mark]) if mark is Mark.NUMBERED else acknowledged

        def check(version: int) -> None:
            # The reply that brought word of a handover may itself be a retired validator's.
            if (change := self._cards.epochs.newest.handed_over) and version < change.version:
                raise UnavailableError("a fresh read is from before the validators changed")
            is_stale = version < floor and not self._is_newest_at_a_quorum(version, seconds)
            is_older = version < floor or (mark is Mark.READ and version < known[mark])
            # Unless its reads are verified, the client does not know which era they were of.
            if self._verify and is_older and not is_stale:
                self._learn_era()
            if any(self._newest[each] < known[each] for each in Mark):
                raise NotYetCommittedError("the ledger has gone back")
            got = f"a fresh read got version {version}"
            if is_stale and version < acknowledged:
                raise VerificationError(f"{got}, from before {acknowledged}")
            # One node may commit a version before a quorum has, so this need not be a lie.
            if is_stale or (mark is Mark.READ and acknowledged <= version < known[mark]):
                raise NotYetCommittedError(f"{got}, from before {known[mark]}")
            self.note(mark, version)

        return check

    def _is_newest_at_a_quorum(self, version: int, seconds: float) -> bool:
        def agrees(validator: Endpoint) -> bool:
            node = Node(validator, self._network.identity, self._cards)
            with closing(node), suppress(TallyfoldError):
                return Reads(self.verifier).header(node, seconds, None).version == version
            return False

        return self.verifier.is_quorum(sum(ask_each(agrees, self._cards.validators())))

    def _learn_era(self) -> None:
        def ask(validator: Endpoint) -> tuple[int, Header] | None:
            node, seconds = (
                Node(validator, self._network.identity, self._cards),
                self._attempt_seconds,
            )
            with closing(node), suppress(TallyfoldError):
                # The term comes first, so that the header is of no earlier era.
                status = node.call(
                    "GetStatus", pb.GetStatusRequest(), status_pb2.NodeStatus, seconds
                )
                return status.term >> ERA_SHIFT, Reads(None).header(node, seconds, None)
            return None

        eras: dict[Header, list[int]] = defaultdict(list)
        for era, header in filter(None, ask_each(ask, self._cards.validators())):
            eras[header].append(era)
        for header, each in eras.items():
            reached = [era for era in each if self.verifier.is_quorum(sum(e >= era for e in each))]
            with self._lock:
                if reached and max(reached) >= self.era:
                    self._enter(max(reached), header.version)
                    self._inherited = header

    def _enter(self, era: int, version: int) -> None:
        """The ledger was at `version` in `era`. The caller holds _lock."""
        if era > self.era:
            self._newest = {mark: min(each, version) for mark, each in self._newest.items()}
            self.era, self._inherited = era, None

    def _witness(self, certified: Header, term: int) -> None:
        era = term >> ERA_SHIFT

        def counts() -> bool:
            with self._lock:
                self._enter(era, certified.version)
                return era == self.era or certified == self._inherited

        if not counts():
            self._learn_era()
            if not counts():
                # That node may only be behind, so this is no lie.
                raise UnavailableError("it answers from before the ledger's present era")
