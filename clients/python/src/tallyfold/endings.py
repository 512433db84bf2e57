"""The four ways in which a submission ends."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, fields, replace
from typing import Self

from tallyfold.errors import (
    EarlyError,
    ForgottenError,
    SequenceError,
    TallyfoldError,
    UnsettledError,
    as_refusal,
)
from tallyfold.ledger import Receipt


@dataclass(frozen=True, slots=True)
class Ran:
    """A quorum holds the submission durably."""

    # One for each operation. None marks one that did not run, since another sender under the same
    # name took its number at the same moment. If that was for an identical operation, the receipt
    # is `contested`.
    receipts: Sequence[Receipt | None]


@dataclass(frozen=True, slots=True)
class DidNotRun:
    """The submission changed nothing, and never will."""

    cause: TallyfoldError


@dataclass(frozen=True, slots=True)
class _Unproved:
    cause: TallyfoldError
    _settle: Callable[[], list[Receipt]] | None = field(default=None, compare=False, repr=False)

    def __reduce__(self) -> tuple[type[Self], tuple[object, ...]]:
        unbound = replace(self, _settle=None)
        return type(self), tuple(getattr(unbound, each.name) for each in fields(self))

    def settle(self) -> list[Receipt]:
        """Finishes this submission, from any thread, and returns its receipts."""
        return UnsettledError("", self._settle).settle()


@dataclass(frozen=True, slots=True)
class Refused(_Unproved):
    """No node says that it took the submission, but one that holds it could pass it on. `settle`
    gives it up, and raises the cause once that is proved."""


@dataclass(frozen=True, slots=True)
class InDoubt(_Unproved):
    """The submission may have run, or may yet. `settle` finds out, unless it is `forgotten`."""

    forgotten: bool = False  # As for ForgottenError.


Ending = Ran | DidNotRun | Refused | InDoubt


def receipts_of(ending: Ending) -> list[Receipt]:
    """Raises unless every operation ran."""
    if isinstance(ending, DidNotRun):
        raise ending.cause
    if isinstance(ending, InDoubt):
        kind = EarlyError if isinstance(ending.cause, EarlyError) else UnsettledError
        kind = ForgottenError if ending.forgotten else kind
        raise kind(f"the outcome is not known: {ending.cause}", ending._settle) from ending.cause
    if isinstance(ending, Refused):
        raise as_refusal(ending.cause, ending._settle) from ending.cause
    receipts = [receipt for receipt in ending.receipts if receipt is not None]
    if len(receipts) < len(ending.receipts):
        first = ending.receipts.index(None) + 1
        raise SequenceError(f"another sender took the number of operation {first}", ending.receipts)
    if any(receipt.contested for receipt in receipts):
        raise SequenceError("every operation ran, but perhaps for another sender", receipts)
    return receipts
