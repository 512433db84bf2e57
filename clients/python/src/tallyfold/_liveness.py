"""Tells a node that is paused or gone from one that waits for a slow ledger, and answers a ping."""

import math
import time
from collections.abc import Sequence
from typing import Protocol, TypeVar

# A node that keeps a request waiting is pinged once it has said nothing for this long.
QUIET_SECONDS = 0.1
LOOK_GAP_SECONDS = 0.02
# Even a node that keeps answering is timed this often.
_LONGEST_WITHOUT_PING_SECONDS = 1
_UNTIMED_PING_SECONDS = 0.13
_WITNESSES = 3


class Liveness:
    """What one node's answers have shown. Any thread may call it. It has no lock, which a fork
    could leave held, and a race costs one ping at most."""

    def __init__(self) -> None:
        self.heard = -math.inf
        self.usual_seconds: float | None = None  # The longest that a ping has taken lately.
        self._pinged = -math.inf
        self._awaited_until = -math.inf

    def begin_ping(self, seconds: float) -> bool:
        """If one is due, the caller must send it, and call `end_ping` within that time."""
        now = time.monotonic()
        is_quiet = now >= max(self.heard, self._pinged) + QUIET_SECONDS
        is_due = is_quiet or now >= self._pinged + _LONGEST_WITHOUT_PING_SECONDS
        if not is_due or now < self._awaited_until:
            return False
        self._pinged, self._awaited_until = now, now + seconds
        return True

    def end_ping(self, *, was_answered: bool) -> None:
        if was_answered:
            self.heard = time.monotonic()
            self.usual_seconds = max(self.heard - self._pinged, 0.75 * (self.usual_seconds or 0))
        self._awaited_until = -math.inf

    def silent_since(self) -> float:
        """Infinite unless a ping is under way."""
        return max(self._pinged, self.heard) if time.monotonic() < self._awaited_until else math.inf


class Pinged(Protocol):
    liveness: Liveness

    def ping(self, seconds: float) -> None: ...


Node = TypeVar("Node", bound=Pinged)


def find_witness(
    node: Node, others: Sequence[Node], attempt_seconds: float, work_seconds: float
) -> Node | None:
    """One of the others that has answered while the node has long been silent. Without one, it may
    be the client that is starved or cut off. Each call sends the pings that are due."""
    node.ping(attempt_seconds)
    since, usual = node.liveness.silent_since(), node.liveness.usual_seconds
    patience = max(QUIET_SECONDS, attempt_seconds / 50) + work_seconds
    patience += 3 * (_UNTIMED_PING_SECONDS if usual is None else usual)
    if (waited := time.monotonic() - since) < patience / 2:
        return None
    witness = next((other for other in others if other.liveness.heard > since), None)
    if witness is None:
        for other in others[:_WITNESSES]:
            other.ping(attempt_seconds)
    return witness if waited >= patience else None
