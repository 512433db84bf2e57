"""What can go wrong. A transaction that fails, or a key that is absent, is an answer instead."""

from collections.abc import Sequence

from tallyfold.ledger import Receipt


class TallyfoldError(Exception):
    """The base of every error that this package raises."""


class InvalidError(TallyfoldError, ValueError):
    """A malformed or oversized request, or a bad configuration file. Nothing was changed."""


class NotFoundError(TallyfoldError):
    """The version has no such transaction."""


class NotYetCommittedError(TallyfoldError):
    """The version is above the newest one."""


class PrunedError(TallyfoldError):
    """The nodes no longer keep the version."""


class DivergedError(TallyfoldError):
    """The ledger's history does not hold a header that was seen before, as after a restore."""


class DeniedError(TallyfoldError):
    """The nodes do not let this TLS identity read, or submit."""


class HaltedError(TallyfoldError):
    """The nodes have halted, and need their operators."""


class UnavailableError(TallyfoldError):
    """No node gave an answer in time. The message says what each one did."""


class VerificationError(TallyfoldError):
    """An answer does not follow from the genesis file."""


class UnsettledError(TallyfoldError):
    """A submission may or may not have taken effect. `Client.settle` finds out."""


class SequenceError(TallyfoldError):
    """A sequence number was skipped, or was used by another transaction or another sender."""

    def __init__(self, message: str, receipts: Sequence[Receipt | None]) -> None:
        super().__init__(message)
        # One for each submitted operation. None marks those that did not run.
        self.receipts = receipts
