"""A lock that is fair, has a deadline, and is left free wherever a KeyboardInterrupt strikes."""

import contextlib
import queue
import time
from collections.abc import Callable
from typing import TypeVar

from tallyfold.errors import UnavailableError

T = TypeVar("T")

# An interrupt may keep a thread from waking the next.
_LOOK_SECONDS = 0.25


class Turns:
    """Any thread may call it. Each use of the list is one operation, which is atomic."""

    def __init__(self) -> None:
        self._line: list[queue.SimpleQueue[None]] = []

    def take(self, deadline: float, work: Callable[[], T]) -> T:
        """Calls `work` once all earlier callers have left, or raises UnavailableError."""
        ticket: queue.SimpleQueue[None] = queue.SimpleQueue()
        try:
            self._line.append(ticket)
            while self._line[0] is not ticket:
                if (left := deadline - time.monotonic()) <= 0:
                    raise UnavailableError("other threads' submissions took all of the time")
                with contextlib.suppress(queue.Empty):
                    ticket.get(timeout=min(left, _LOOK_SECONDS))
            return work()
        finally:
            self._line.remove(ticket)
            for following in self._line[:1]:
                following.put(None)
