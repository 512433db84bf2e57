"""How a transaction ended. Both the errors and the ledger's other values refer to it."""

import enum
from dataclasses import dataclass, field


class Outcome(enum.Enum):
    """How a transaction ended. Each value is the byte that the ledger stores."""

    OK = 0
    EXISTS = 1
    INVALID = 2
    MISSING = 3
    SHORT = 4
    OVERFLOW = 5
    DUPLICATE = 6
    OUT_OF_ORDER = 7
    UNSIGNED = 8
    UNAUTHORIZED = 9
    WRONG_ASSET = 10
    EXPIRED = 11
    REPEATED = 12
    ID_CONFLICT = 13
    BLOCKED = 14
    NOT_EMPTY = 15

    @property
    def uses_sequence(self) -> bool:
        return self not in (Outcome.DUPLICATE, Outcome.OUT_OF_ORDER, Outcome.UNSIGNED)


@dataclass(frozen=True, slots=True)
class Receipt:
    """Where a transaction ran, and how it ended."""

    version: int
    index: int
    outcome: Outcome
    # From a submission: its number had already run, with this content, or may have.
    replayed: bool = field(default=False, compare=False)
    step: int | None = None  # The one that made a group fail, from 0.
    # A node says that another sender made this identical operation, which nothing can prove.
    contested: bool = field(default=False, compare=False)
    first: Outcome | None = None  # With REPEATED: how the payment ended when it ran, at `step`.

    @property
    def ok(self) -> bool:
        return self.outcome is Outcome.OK
