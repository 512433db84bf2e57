"""The model of the ledger: every version so far, and how often each operation may run.

The product chooses only the order of transactions. The model computes every outcome and root
itself. No two operations that the test draws are equal, unless it repeats one on purpose, so an
operation's content says who sent it.
"""

import bisect
import threading
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

from .rules import Operation, Transaction, execute, state_root
from .verdicts import require

# A transaction that ends as one of these did not run its operation.
NOT_RUN = ("duplicate", "out_of_order")


@dataclass(frozen=True)
class Receipt:
    version: int
    index: int
    outcome: str


@dataclass(frozen=True)
class Block:
    transactions: Sequence[Transaction]
    outcomes: Sequence[str]
    state_root: bytes


class History:
    """Any thread may call it."""

    def __init__(self, genesis: Mapping[bytes, bytes]) -> None:
        self._genesis = genesis
        self._lock = threading.RLock()
        self._allowed: Counter[Operation] = Counter()
        self._begin()

    def _begin(self) -> None:
        self._state = dict(self._genesis)
        self.blocks = [Block((), (), state_root(self._state))]
        self._runs: defaultdict[Operation, list[Receipt]] = defaultdict(list)
        self._changes: defaultdict[bytes, list[tuple[int, bytes | None]]] = defaultdict(list)
        self._changes.update({key: [(0, value)] for key, value in self._state.items()})

    @property
    def newest(self) -> int:
        return len(self.blocks) - 1

    def allow(self, operations: Iterable[Operation]) -> None:
        """Lets each run once more. Call it before they are sent."""
        with self._lock:
            self._allowed.update(operations)

    def forbid(self, operations: Iterable[Operation], claim: str) -> None:
        """Takes back one run of each, because a client has said that it surely did not happen."""
        with self._lock:
            for operation in operations:
                self._allowed[operation] -= 1
                runs = self._runs[operation]
                require(len(runs) <= self._allowed[operation], "refusal", f"{claim}, but {runs}")

    def append(self, block: Block) -> None:
        """Checks the next version, as a node has streamed it, and adds it."""
        with self._lock:
            version, written = len(self.blocks), set[bytes]()
            for index, transaction in enumerate(block.transactions):
                outcome, writes = execute(self._state, transaction)
                receipt = Receipt(version, index, block.outcomes[index])
                require(receipt.outcome == outcome, "rules", f"{transaction} has {receipt}")
                if outcome not in NOT_RUN:
                    self._note_run(transaction.operation, receipt)
                for key, value in writes.items():
                    self._state.pop(key, None)
                    self._state.update({} if value is None else {key: value})
                written.update(writes)
            require(block.state_root == state_root(self._state), "one-ledger", f"root of {version}")
            for key in written:
                self._changes[key].append((version, self._state.get(key)))
            self.blocks.append(block)

    def _note_run(self, operation: Operation, receipt: Receipt) -> None:
        runs, allowed = self._runs[operation], self._allowed[operation]
        runs.append(receipt)
        require(len(runs) <= allowed, "once", f"{operation} may run {allowed} times, but {runs}")

    def go_back(self, version: int) -> None:
        """Forgets the versions that an operator has lost. What ran in them may not run again."""
        with self._lock:
            kept = self.blocks[1 : version + 1]
            self._begin()
            for block in kept:
                self.append(block)
            self._allowed = Counter({each: len(runs) for each, runs in self._runs.items()})

    def runs(self, operation: Operation) -> list[Receipt]:
        with self._lock:
            return list(self._runs[operation])

    def changes(self, key: bytes, newest: int) -> list[tuple[int, bytes | None]]:
        """The value after each version up to `newest` that wrote the key, oldest first."""
        with self._lock:
            changes = self._changes[key]
            return changes[: bisect.bisect_right(changes, newest, key=lambda change: change[0])]

    def value(self, key: bytes, version: int) -> bytes | None:
        changes = self.changes(key, version)
        return changes[-1][1] if changes else None

    def state(self, version: int) -> dict[bytes, bytes]:
        with self._lock:
            values = {key: self.value(key, version) for key in self._changes}
        return {key: value for key, value in values.items() if value is not None}
