"""What can go wrong. A transaction that fails, or a key that is absent, is an answer instead."""

from collections.abc import Callable, Sequence
from typing import Self

from tallyfold._outcomes import Outcome, Receipt


class TallyfoldError(Exception):
    """The base of every error that this package raises."""


class InvalidError(TallyfoldError, ValueError):
    """A malformed or oversized request, or a bad configuration file."""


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


class _AboutADoubt(TallyfoldError):
    def __init__(self, message: str, settle: Callable[[], list[Receipt]] | None = None) -> None:
        super().__init__(message)
        self._settle = settle

    def __reduce__(self) -> tuple[type[Self], tuple[str]]:
        return type(self), (str(self),)

    def settle(self) -> list[Receipt]:
        """Finishes the submission that is in doubt, from any thread, and returns its receipts."""
        if self._settle is None:
            raise UnsettledError("only the process that sent a submission can settle it")
        return self._settle()


class UnsettledError(_AboutADoubt):
    """The caller's submission may or may not have taken effect. `settle` finds out."""


class EarlyError(UnsettledError):
    """A replay's numbers leave a gap. Nothing was sent, but an earlier attempt may run once the gap
    is filled. Until then `settle` cannot succeed."""


class ForgottenError(UnsettledError):
    """The submission's numbers were all used so long ago that no node can say for what. Nothing
    more of it can run, and there is nothing left to settle."""


class BlockedError(_AboutADoubt):
    """Nothing was sent, because an earlier submission is in doubt. `settle` finishes that one."""


class RefusedError(_AboutADoubt):
    """The nodes refused the caller's submission, which is only their word. `settle` gives it up.
    It is also an InvalidError, a DeniedError or an UnavailableError, as its cause is."""


class _RefusedAsInvalidError(RefusedError, InvalidError):
    pass


class _RefusedAsDeniedError(RefusedError, DeniedError):
    pass


class _RefusedAsUnavailableError(RefusedError, UnavailableError):
    pass


def as_refusal(cause: TallyfoldError, settle: Callable[[], list[Receipt]] | None) -> RefusedError:
    if isinstance(cause, InvalidError):
        return _RefusedAsInvalidError(str(cause), settle)
    if isinstance(cause, DeniedError):
        return _RefusedAsDeniedError(str(cause), settle)
    return _RefusedAsUnavailableError(str(cause), settle)


class PaymentError(TallyfoldError):
    """A payment did not run this time, and did not use up its id. `Client.payment` shows whether an
    earlier copy ran."""

    def __init__(self, message: str, outcome: Outcome) -> None:
        super().__init__(message)
        self.outcome = outcome  # ID_CONFLICT, UNAUTHORIZED, EXPIRED or INVALID.

    def __reduce__(self) -> tuple[type[Self], tuple[str, Outcome]]:
        return type(self), (str(self), self.outcome)


class SequenceError(TallyfoldError):
    """A sequence number was skipped, or was used by another transaction or another sender."""

    def __init__(self, message: str, receipts: Sequence[Receipt | None]) -> None:
        super().__init__(message)
        # One for each submitted operation. None marks those that did not run.
        self.receipts = receipts

    def __reduce__(self) -> tuple[type[Self], tuple[str, Sequence[Receipt | None]]]:
        return type(self), (str(self), self.receipts)
