"""Numbers transactions, and sends them until their outcome is known.

Sending again is safe because the ledger runs each of a client's sequence numbers once, and answers
a retry with the original's receipt. Another sender under the same name could have made that receipt
with an identical payment. So each request has a random id, and the node says whose receipt it is.
"""

import os
import secrets
import threading
import uuid
import weakref
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import partial

from tallyfold import errors
from tallyfold._messages import check_unsigned, from_receipt, to_transaction
from tallyfold._nodes import Doubt, Node, Nodes, Pace
from tallyfold._reads import Reads, as_number
from tallyfold._receipts import ReplyCheck
from tallyfold.endings import DidNotRun, Ending, InDoubt, Ran
from tallyfold.ledger import Operation, Receipt
from tallyfold.v1 import ledger_pb2 as pb

_MAX_TRANSACTIONS = 100_000
_MAX_BYTES = 64 << 20
_FULL_SUBMISSION_SECONDS = 20


@dataclass
class _Submission:
    request: pb.SubmitRequest
    # The caller chose its numbers, so an earlier process may have sent some of it.
    may_repeat: bool
    doubt: Doubt = field(default_factory=Doubt)


class Submitter:
    """Any thread may call it. Submissions go one at a time, since each follows the last."""

    def __init__(self, nodes: Nodes, reads: Reads, name: str | None) -> None:
        self._nodes = nodes
        self._reads = reads
        self._chosen_name = name
        self._read_pace, self._submit_pace = Pace(), Pace()
        # The newest version that holds one of its transactions. Read without the lock.
        self.acknowledged = 0
        self.start_afresh()
        _submitters.add(self)

    def start_afresh(self) -> None:
        """A forked process is another sender, which must not go on with its parent's numbers."""
        self.name = f"python-{uuid.uuid4()}" if self._chosen_name is None else self._chosen_name
        self._lock = threading.Lock()
        # Both guarded by _lock.
        self._next_sequence: int | None = None  # None until the ledger has been asked.
        self._unsettled: _Submission | None = None

    def submit(self, operations: Sequence[Operation], first_sequence: int | None) -> Ending:
        with self._lock:
            if self._unsettled is not None:
                raise errors.UnsettledError("call settle() first: a submission is still open")
            if not operations:
                return Ran([])
            try:
                self._unsettled = self._prepare(operations, first_sequence)
            except errors.TallyfoldError as error:
                return DidNotRun(error)
            return self._settle(self._unsettled)

    def settle(self) -> Ending:
        with self._lock:
            return Ran([]) if self._unsettled is None else self._settle(self._unsettled)

    def _prepare(self, operations: Sequence[Operation], first_sequence: int | None) -> _Submission:
        check_unsigned(first_sequence)
        request = pb.SubmitRequest(transactions=map(to_transaction, operations))
        may_repeat = first_sequence is not None
        if first_sequence is None:
            first_sequence = self._choose_sequence(len(operations))
            request.request_id = 1 + secrets.randbits(63)
        else:
            self._next_sequence = None  # The caller's numbers may be old ones.
        for sequence, transaction in enumerate(request.transactions, first_sequence):
            transaction.client = self.name
            transaction.sequence = sequence
        if len(operations) > _MAX_TRANSACTIONS or request.ByteSize() > _MAX_BYTES:
            raise errors.InvalidError("a submission holds 100,000 operations or 64 MiB at most")
        return _Submission(request, may_repeat)

    def _choose_sequence(self, count: int) -> int:
        """Others may know a name that the caller chose, so the ledger is asked each time."""
        expected, self._next_sequence = self._next_sequence, None
        following = expected
        if following is None or self._chosen_name is not None:
            following = self._last_sequence() + 1
        if expected not in (None, following):
            raise self._not_next(expected, following, count)
        self._next_sequence = following
        return following

    def _not_next(self, sequence: int | None, following: int, count: int) -> errors.SequenceError:
        message = f"the next sequence of {self.name!r} is {following}, not {sequence}"
        return errors.SequenceError(f"nothing was sent: {message}", [None] * count)

    def _last_sequence(self) -> int:
        def attempt(node: Node, seconds: float) -> int:
            version, (stored,) = self._reads.values(node, seconds, [pb.Key(client=self.name)], None)
            if version < self.acknowledged:
                raise errors.VerificationError(f"a fresh read got the old version {version}")
            return as_number(stored) or 0

        return self._nodes.ask(attempt, committed=True, pace=self._read_pace)

    def _settle(self, submission: _Submission) -> Ending:
        ending: Ending
        try:
            ending = self._run(submission)
        except errors.TallyfoldError as error:
            # Unless it is refused outright, one that may be a repeat is as unknown as it was.
            is_refused = isinstance(error, errors.InvalidError | errors.DeniedError)
            if submission.doubt.attempts > 0 or (submission.may_repeat and not is_refused):
                return InDoubt(error)
            ending = DidNotRun(error)
        self._unsettled = None

        if isinstance(ending, Ran):
            versions = [receipt.version for receipt in ending.receipts if receipt is not None]
            self.acknowledged = max([self.acknowledged, *versions])
            if self._next_sequence is not None and len(versions) == len(ending.receipts):
                self._next_sequence += len(versions)
            else:
                self._next_sequence = None
        return ending

    def _run(self, submission: _Submission) -> Ran | DidNotRun:
        transactions = submission.request.transactions
        # What an attempt in doubt has begun can only be finished, so it is sent again whole.
        if not submission.may_repeat or submission.doubt.attempts > 0:
            return Ran(self._send(submission.request, submission.doubt))

        first, following = transactions[0].sequence, self._last_sequence() + 1
        if not 0 < first <= following:
            return DidNotRun(self._not_next(first, following, len(transactions)))
        # Numbers that are already used cannot run, so sending them alone only compares them.
        used = following - first
        receipts = self._send(pb.SubmitRequest(transactions=transactions[:used]), Doubt())
        if None in receipts:
            message = (
                f"conflict: sequence {first + receipts.index(None)} of {self.name!r} was used for "
                "another transaction, so nothing was run"
            )
            unsent = [None] * (len(transactions) - len(receipts))
            return DidNotRun(errors.SequenceError(message, [*receipts, *unsent]))
        rest = pb.SubmitRequest(transactions=transactions[used:])
        return Ran([*receipts, *self._send(rest, submission.doubt)])

    def _send(self, request: pb.SubmitRequest, doubt: Doubt) -> list[Receipt | None]:
        if not request.transactions:
            return []
        # Giving up on a large submission too soon would send all of it to every node in turn.
        fullness = request.ByteSize() / _MAX_BYTES + len(request.transactions) / _MAX_TRANSACTIONS
        return self._nodes.ask(
            partial(self._attempt, request),
            committed=True,
            work_seconds=fullness * _FULL_SUBMISSION_SECONDS,
            pace=self._submit_pace,
            doubt=doubt,
        )

    def _attempt(
        self, request: pb.SubmitRequest, node: Node, seconds: float
    ) -> list[Receipt | None]:
        reply = node.call("Submit", request, pb.SubmitReply, seconds)
        if len(reply.receipts) != len(request.transactions):
            raise errors.VerificationError("a submission got the wrong number of receipts")
        if self._reads.verifier is not None:
            # From here on, no error may pass for a refusal of the submission.
            try:
                ReplyCheck(self._reads.verifier, node, seconds).check(request, reply)
            except (errors.NotFoundError, errors.InvalidError):
                raise errors.VerificationError("a receipt points at no transaction") from None
            except (errors.DeniedError, errors.UnavailableError) as error:
                raise errors.UnavailableError(f"checking the receipts: {error}") from None
        return list(map(_receipt_if_ran, reply.receipts))


def _receipt_if_ran(claimed: pb.Receipt) -> Receipt | None:
    if claimed.outcome == pb.OUTCOME_CONFLICT or claimed.origin == pb.Receipt.ORIGIN_OTHER_REQUEST:
        return None
    receipt = from_receipt(claimed)
    if claimed.replayed and claimed.origin != pb.Receipt.ORIGIN_THIS_REQUEST:
        receipt = replace(receipt, replayed=True)
    return receipt if receipt.outcome.uses_sequence else None


_submitters: weakref.WeakSet[Submitter] = weakref.WeakSet()


def _after_fork() -> None:
    for submitter in _submitters:
        submitter.start_afresh()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)
