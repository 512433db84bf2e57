"""No proof shows that a fresh answer is the newest, but the client may know of a later version.

That knowledge is out of date once the ledger has gone back, which no single node's word can show:

- Going back begins a new era of terms. A certificate of that era proves that the ledger was at its
  version. A node confirms every version by its newest certificate, so from then on none of an
  earlier era counts: it may be of a history that was given up.
- Until there is such a certificate, an answer from before the client's own submission counts only
  if a quorum of the validators, each known by its TLS certificate, says that it is the newest.
"""

import enum
import threading
from collections.abc import Callable
from contextlib import closing, suppress

from tallyfold._forks import renew_after_fork
from tallyfold._nodes import Node, ask_each
from tallyfold._reads import Reads
from tallyfold._verifier import Verifier
from tallyfold.config import Network, Validator
from tallyfold.errors import (
    NotYetCommittedError,
    TallyfoldError,
    UnavailableError,
    VerificationError,
)

_ERA_SHIFT = 24


class Mark(enum.Enum):
    """How the client came to know of a version."""

    ACKNOWLEDGED = enum.auto()  # It holds one of the client's transactions.
    READ = enum.auto()  # The caller was given it as fresh.
    NUMBERED = enum.auto()  # The client read its last sequence there.
    STREAMED = enum.auto()


class Freshness:
    """Any thread may call it."""

    def __init__(self, network: Network) -> None:
        self._network = network
        self.verifier = Verifier(network.genesis, self._witness)
        # These change under _lock.
        self._newest = dict.fromkeys(Mark, 0)
        self.era = 0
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

        def check(version: int) -> None:
            is_stale = version < acknowledged and not self._is_newest_at_a_quorum(version, seconds)
            if any(self._newest[each] < known[each] for each in Mark):
                raise NotYetCommittedError("the ledger has gone back")
            got = f"a fresh read got version {version}"
            if is_stale:
                raise VerificationError(f"{got}, from before {acknowledged}")
            # One node may commit a version before a quorum has, so this need not be a lie.
            if mark is Mark.READ and acknowledged <= version < known[mark]:
                raise NotYetCommittedError(f"{got}, from before {known[mark]}")
            self.note(mark, version)

        return check

    def _is_newest_at_a_quorum(self, version: int, seconds: float) -> bool:
        def agrees(validator: Validator) -> bool:
            node = Node(validator.endpoint, self._network.identity)
            with closing(node), suppress(TallyfoldError):
                return Reads(self.verifier).header(node, seconds, None).version == version
            return False

        return self.verifier.is_quorum(sum(ask_each(agrees, self._network.genesis.validators)))

    def _witness(self, certified: int, term: int) -> None:
        era = term >> _ERA_SHIFT
        with self._lock:
            if era > self.era:
                self._newest = {mark: min(each, certified) for mark, each in self._newest.items()}
                self.era = era
            elif era < self.era:
                # That node may only be behind, so this is no lie.
                raise UnavailableError("it answers from before the ledger's present era")
