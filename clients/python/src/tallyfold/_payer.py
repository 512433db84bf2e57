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
from tallyfold._messages import from_operation, to_transaction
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
        self._lanes: dict[_Order, list[_Order]] = {}  # Each batch under way, by its leader.

    def pay(self, payment: Payment, cosigners: Sequence[Signer]) -> Receipt:
        if not isinstance(cosigners, Sequence):
            raise errors.InvalidError("expected a list of signers")
        # The copies are what is sent, even if the caller gives up and reuses its lists.
        encoded = to_transaction(payment)
        payment, cosigners = from_operation(encoded), tuple(cosigners)
        order = _Order(payment, cosigners, encoded.ByteSize())
        deadline = self._new_deadline()
        try:
            with self._lock:
                self._waiting[order] = None
            while order.ending is None and (seconds := deadline - time.monotonic()) > 0:
                order.woken.clear()
                if batch := self._take_lane(order):
                    self._send(batch)
                    self._free_lane(order)
                elif order.ending is None:
                    order.woken.wait(seconds)
        finally:
            order.is_wanted = False
            self._free_lane(order)
        if isinstance(order.ending, errors.TallyfoldError):
            raise order.ending
        if order.ending is None:
            message = f"the outcome is not known, and paying again is safe: {order.cause}"
            raise errors.UnsettledError(message, lambda: [self.pay(payment, cosigners)])
        return order.ending

    def _wake_next(self) -> None:
        wanted = (each for each in self._waiting if each.is_wanted)
        if len(self._lanes) < _LANES and (first := next(wanted, None)):
            first.woken.set()

    def _take_lane(self, own: _Order) -> list[_Order]:
        """Gives a batch to send, if `own` still waits and a lane is free."""
        with self._lock:
            if own not in self._waiting or len(self._lanes) == _LANES:
                return []
            batch = self._lanes[own] = self._choose(own)
            for each in batch:
                del self._waiting[each]
            self._wake_next()
        return batch

    def _free_lane(self, own: _Order) -> None:
        """Puts back what `own` led and is unanswered. After an interrupt it may be called again."""
        with self._lock:
            if batch := self._lanes.get(own):
                again = (each for each in batch if each.ending is None and each.is_wanted)
                self._waiting = dict.fromkeys(again) | self._waiting
                for each in batch:
                    each.woken.set()
                del self._lanes[own]
            if not own.is_wanted:
                self._waiting.pop(own, None)
            self._wake_next()

    def _choose(self, own: _Order) -> list[_Order]:
        """A cosigner's signature would authorize the whole batch, so its payment goes alone."""
        batch, size = [own], own.size
        for each in () if own.cosigners else self._waiting:
            if len(batch) == _BATCH_PAYMENTS or size >= _BATCH_BYTES:
                break
            if each is not own and not each.cosigners:
                batch.append(each)
                size += each.size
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
