"""How far back each node's history reaches, and what may shorten it (rule H1)."""

from .verdicts import require


class Holdings:
    def __init__(self) -> None:
        self.windows: dict[str, int] = {}  # The retention that an operator has configured.
        self.floors: dict[str, int] = {}  # The oldest version that each was last seen to hold.
        self._versions: dict[str, int] = {}  # And the newest.

    def observe(self, node: str, floor: int, version: int, later_version: int) -> None:
        """Checks a status. It is gathered piece by piece, so retention goes by a later one."""
        if node in self.floors:
            lost = range(self.floors[node], min(floor, self._versions[node] + 1))
            window = self.windows.get(node)
            allowed = not lost or (window and lost[-1] + window <= max(version, later_version))
            require(allowed, "history", f"{node} gave up the versions in {lost}")
        self.floors[node], self._versions[node] = floor, version

    def forget(self, node: str) -> None:
        """An operator has replaced the node's data."""
        self.floors.pop(node, None)

    def keepers(self) -> dict[str, int]:
        """The floors of the nodes that prune nothing."""
        return {node: floor for node, floor in self.floors.items() if node not in self.windows}
