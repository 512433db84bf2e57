"""Sends the payments of concurrent callers in batches.

A payment runs once for its id, so sequence numbers serve only to sign it. Each batch goes under a
name that nobody else has, and after any surprise that name is dropped and the batch is sent again.
There is no thread of its own: a caller that finds a lane free sends all that waits.
"""

import secrets
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace

from tallyfold import errors
from tallyfold._forks import renew_after_fork
from tallyfold._messages import to_transaction
from tallyfold._submitter import Submitter
from tallyfold.endings import Ran
from tallyfold.ledger import Outcome, Paid, Receipt
from tallyfold.operations import Payment
from tallyfold.signing import Signer

_LANES = 2
_BATCH_PAYMENTS = 1000
_BATCH_BYTES = 1 << 20
_PAUSE_SECONDS = 0.05
# Sending again would end the same way.
_LASTING = (errors.InvalidError, errors.DeniedError, errors.HaltedError, errors.VerificationError)


@dataclass(eq=False)
class _Order:
    payment: Payment
    cosigners: Sequence[Signer]
    size: int
    ending: Receipt | errors.TallyfoldError | None = None
    cause: object = "it got no turn"
    is_wanted: bool = True
    woken: threading.Event = field(default_factory=threading.Event)


class Payer:
    """Any thread may call it."""

    def __init__(
        self,
        name: str,
        new_submitter: Callable[[str], Submitter],
        read_paid: Callable[[Sequence[str], int], Sequence[Paid | None]],
        new_deadline: Callable[[], float],
    ) -> None:
        self._name = name
        self._new_submitter = new_submitter
        self._read_paid = read_paid
        self._new_deadline = new_deadline
        renew_after_fork(self)

    def _start_afresh(self) -> None:
        self._lock = threading.Lock()  # Guards these three.
        self._waiting: dict[_Order, None] = {}  # Oldest first.
        self._idle: list[Submitter] = []
        self._free_lanes = _LANES

    def pay(self, payment: Payment, cosigners: Sequence[Signer]) -> Receipt:
        order = _Order(payment, cosigners, to_transaction(payment).ByteSize())
        deadline = self._new_deadline()
        try:
            with self._lock:
                self._waiting[order] = None
            while order.ending is None and (seconds := deadline - time.monotonic()) > 0:
                order.woken.clear()
                if not self._lead(order) and order.ending is None:
                    order.woken.wait(seconds)
        finally:
            with self._lock:
                order.is_wanted = False
                self._waiting.pop(order, None)
                self._wake_next()
        if isinstance(order.ending, errors.TallyfoldError):
            raise order.ending
        if order.ending is None:
            message = f"the outcome is not known, and paying again is safe: {order.cause}"
            raise errors.UnsettledError(message, lambda: [self.pay(payment, cosigners)])
        return order.ending

    def _wake_next(self) -> None:
        if self._free_lanes and self._waiting:
            next(iter(self._waiting)).woken.set()

    def _lead(self, own: _Order) -> bool:
        """Sends one batch, if `own` still waits and a lane is free."""
        with self._lock:
            if own not in self._waiting or not self._free_lanes:
                return False
            batch = self._take(own)
            self._free_lanes -= 1
            self._wake_next()
        try:
            self._send(batch)
        finally:
            with self._lock:
                self._free_lanes += 1
                again = (each for each in batch if each.ending is None and each.is_wanted)
                self._waiting = dict.fromkeys(again) | self._waiting
                self._wake_next()
            for each in batch:
                each.woken.set()
        return True

    def _take(self, own: _Order) -> list[_Order]:
        """A cosigner's signature would authorize the whole batch, so its payment goes alone."""
        batch, size = [own], own.size
        for each in () if own.cosigners else self._waiting:
            if len(batch) == _BATCH_PAYMENTS or size >= _BATCH_BYTES:
                break
            if each is not own and not each.cosigners:
                batch.append(each)
                size += each.size
        for each in batch:
            del self._waiting[each]
        return batch

    def _send(self, batch: Sequence[_Order]) -> None:
        with self._lock:
            submitter = self._idle.pop() if self._idle else None
        submitter = submitter or self._new_submitter(f"{self._name}-{secrets.token_hex(12)}")
        payments = [each.payment for each in batch]
        ending = submitter.submit(payments, None, batch[0].cosigners, lambda ending: ending)
        if isinstance(ending, Ran):
            if all(ending.receipts):
                with self._lock:
                    self._idle.append(submitter)
            self._finish(batch, ending.receipts)
        elif isinstance(ending.cause, errors.InvalidError) and len(batch) > 1:
            # One bad payment must not fail the others.
            self._send(batch[: len(batch) // 2])
            self._send(batch[len(batch) // 2 :])
        else:
            self._fail(batch, ending.cause)

    @staticmethod
    def _fail(batch: Sequence[_Order], cause: errors.TallyfoldError) -> None:
        kind = next((each for each in _LASTING if isinstance(cause, each)), None)
        for each in batch:
            each.cause, each.ending = cause, None if kind is None else kind(str(cause))
        if kind is None:
            time.sleep(_PAUSE_SECONDS)

    def _finish(self, batch: Sequence[_Order], receipts: Sequence[Receipt | None]) -> None:
        repeats, version = [], 0
        for order, receipt in zip(batch, receipts, strict=True):
            if receipt is None:
                continue
            if receipt.outcome is Outcome.REPEATED:
                repeats.append(order)
                version = max(version, receipt.version)
            elif receipt.ok or receipt.step is not None:
                order.ending = receipt
            else:
                message = (
                    f"the payment {order.payment.id!r} ended as {receipt.outcome.name.lower()}"
                )
                order.ending = errors.PaymentError(message, receipt.outcome)
        if not repeats:
            return
        try:
            found = self._read_paid([each.payment.id for each in repeats], version)
        except errors.TallyfoldError as error:
            return self._fail(repeats, error)
        for order, paid in zip(repeats, found, strict=True):
            order.ending = None if paid is None else replace(paid.receipt, replayed=True)
