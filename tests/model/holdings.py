"""Which versions each node owes, and the only ways in which it may give one up (rule H1)."""

import itertools
import threading
from collections.abc import Iterable


def spans_of(versions: Iterable[int]) -> list[tuple[int, int]]:
    """The first and last of each unbroken run."""
    runs = itertools.groupby(enumerate(sorted(versions)), key=lambda pair: pair[1] - pair[0])
    return [(run[0][1], run[-1][1]) for run in (list(group) for _, group in runs)]


def versions_in(spans: Iterable[tuple[int, int]]) -> set[int]:
    return {version for first, last in spans for version in range(first, last + 1)}


class Holdings:
    """A node owes each version that it has ever listed, until something here gives that up.
    Any thread may call it."""

    def __init__(self) -> None:
        self.windows: dict[str, int] = {}  # The retention that an operator has configured.
        self.floors: dict[str, int] = {}  # From where each was last seen to hold every version.
        # The nodes that have lost a file. They owe as much as before, but may list less for now.
        self.mending: set[str] = set()
        self._owed: dict[str, set[int]] = {}  # With what lies below a gap, or is set aside.
        self.expired: dict[str, int] = {}  # The newest version that retention may have taken.
        self._lock = threading.Lock()

    def owed(self, node: str) -> set[int]:
        with self._lock:
            return set(self._owed.get(node, ()))

    def add(self, node: str, versions: Iterable[int]) -> None:
        with self._lock:
            self._owed.setdefault(node, set()).update(versions)

    def give_up(self, node: str, versions: Iterable[int]) -> None:
        with self._lock:
            self._owed.get(node, set()).difference_update(versions)

    def expire(self, node: str, version: int) -> None:
        """Gives up what the node's window, if any, has passed when it is at that version."""
        if window := self.windows.get(node):
            self.expired[node] = max(version - window, self.expired.get(node, -1))
            self.give_up(node, range(version - window + 1))

    def forget(self, node: str) -> None:
        """An operator has replaced the node's data."""
        self.floors.pop(node, None)
        self.expired.pop(node, None)
        self.give_up(node, self.owed(node))

    def keepers(self) -> dict[str, int]:
        """The floors of the nodes that prune nothing."""
        return {node: floor for node, floor in self.floors.items() if node not in self.windows}
