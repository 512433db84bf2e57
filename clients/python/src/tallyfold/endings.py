"""The three ways in which a submission ends."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Self

from tallyfold.errors import EarlyError, SequenceError, TallyfoldError, UnsettledError
from tallyfold.ledger import Receipt


@dataclass(frozen=True, slots=True)
class Ran:
    """A quorum holds the submission durably."""

    # One for each operation. None marks one that did not run, since another sender under the same
    # name took its number at the same moment.
    receipts: Sequence[Receipt | None]


@dataclass(frozen=True, slots=True)
class DidNotRun:
    """The submission changed nothing, and never will."""

    cause: TallyfoldError


@dataclass(frozen=True, slots=True)
class InDoubt:
    """The submission may have run, or may yet. `settle` finds out."""

    cause: TallyfoldError
    _settle: Callable[[], list[Receipt]] | None = field(default=None, compare=False, repr=False)

    def __reduce__(self) -> tuple[type[Self], tuple[TallyfoldError]]:
        return type(self), (self.cause,)

    def settle(self) -> list[Receipt]:
        """Finishes this submission, from any thread, and returns its receipts."""
        return self._as_error().settle()

    def _as_error(self) -> UnsettledError:
        kind = EarlyError if isinstance(self.cause, EarlyError) else UnsettledError
        return kind(f"the outcome is not known: {self.cause}", self._settle)


Ending = Ran | DidNotRun | InDoubt


def receipts_of(ending: Ending) -> list[Receipt]:
    """Raises unless every operation ran."""
    if isinstance(ending, DidNotRun):
        raise ending.cause
    if isinstance(ending, InDoubt):
        raise ending._as_error() from ending.cause
    receipts = [receipt for receipt in ending.receipts if receipt is not None]
    if len(receipts) < len(ending.receipts):
        first = ending.receipts.index(None) + 1
        raise SequenceError(f"another sender took the number of operation {first}", ending.receipts)
    return receipts
