"""How far back each node's history reaches, and what may shorten it (rule H1)."""

from .verdicts import require


class Holdings:
    def __init__(self) -> None:
        self.windows: dict[str, int] = {}  # The retention that an operator has configured.
        self.floors: dict[str, int] = {}  # From where each was last seen to hold every version.
        self._held: dict[str, set[int]] = {}  # With what lies below a gap, or is set aside.

    def observe(self, node: str, floor: int, held: set[int], later_version: int) -> None:
        """Checks a status. It is gathered piece by piece, so retention goes by a later one."""
        if node in self.floors:
            lost = sorted(self._held[node] - held)
            window = self.windows.get(node)
            allowed = not lost or (window and lost[-1] + window <= max(*held, later_version))
            require(allowed, "history", f"{node} gave up the versions {lost}")
        self.floors[node], self._held[node] = floor, held

    def forget(self, node: str) -> None:
        """An operator has replaced the node's data."""
        self.floors.pop(node, None)

    def keepers(self) -> dict[str, int]:
        """The floors of the nodes that prune nothing."""
        return {node: floor for node, floor in self.floors.items() if node not in self.windows}
