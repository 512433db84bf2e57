"""The three ways in which a submission ends."""

from collections.abc import Sequence
from dataclasses import dataclass

from tallyfold.errors import SequenceError, TallyfoldError, UnsettledError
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
    """The submission may have run, or may yet. `Client.settle` finds out."""

    cause: TallyfoldError


Ending = Ran | DidNotRun | InDoubt


def receipts_of(ending: Ending) -> list[Receipt]:
    """Raises unless every operation ran."""
    if isinstance(ending, DidNotRun):
        raise ending.cause
    if isinstance(ending, InDoubt):
        raise UnsettledError(f"the outcome is not known: {ending.cause}") from ending.cause
    receipts = [receipt for receipt in ending.receipts if receipt is not None]
    if len(receipts) < len(ending.receipts):
        first = ending.receipts.index(None) + 1
        raise SequenceError(f"another sender took the number of operation {first}", ending.receipts)
    return receipts
