"""Sends one numbered submission until its outcome is known.

Sending again is safe because the ledger runs each of a client's sequence numbers once, and answers
a retry with the original's receipt. Another sender under the same name could have made that receipt
with an identical payment. So each request has a random id, and the node says whose receipt it is.

An attempt that is in doubt cannot be called back, and no refusal shows that it will not run. To
give it up, the client uses up its numbers with writes of nothing. Nor does a gap before its numbers
show it, since anyone may fill that, so the client fills it first. The caller may then look up what
was lost, so those writes fail and have no receipts. A replay counts an earlier process's attempt as
in doubt.
"""

import os
import time
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import partial

from tallyfold import errors
from tallyfold._coding import encode_transaction
from tallyfold._freshness import Freshness, Mark
from tallyfold._messages import from_receipt
from tallyfold._nodes import Doubt, Existence, Node, Nodes, Pace, SilenceError
from tallyfold._reads import VOID, Reads, as_number
from tallyfold._receipts import ReplyCheck
from tallyfold.endings import DidNotRun, Ran
from tallyfold.ledger import Receipt
from tallyfold.v1 import ledger_pb2 as pb

MAX_TRANSACTIONS = 100_000
MAX_BYTES = 64 << 20
_FULL_SUBMISSION_SECONDS = 20
# Within every network's limit on a block.
_BLANKS_PER_REQUEST = 1000
_EMPTY = pb.Write()


class GapError(errors.SequenceError):
    """The ledger has gone back to before the number that a request follows."""


@dataclass(eq=False)
class Submission:
    request: pb.SubmitRequest
    # The caller chose its numbers, so an earlier process may have sent some of it.
    may_repeat: bool
    process: int = field(default_factory=os.getpid)
    doubt: Doubt = field(default_factory=Doubt)
    # What used each number that has been compared, as far as the era `compared_in` knows.
    compared: dict[int, Receipt | None] = field(default_factory=dict)
    compared_in: int = 0
    # The ledger went back to before it, so it is being given up.
    gap: GapError | None = None
    # It ended as early. It is in doubt, but holds up nothing, since the gap must be filled first.
    is_set_aside: bool = False
    ending: Ran | DidNotRun | None = None
    # Another call was refused while it was open, and that caller may ask to settle too.
    has_rivals: bool = False
    # Another thread has asked to settle it, so its own may by now be working for someone else.
    adopted: bool = False
    # Whether a call has returned that ending.
    told: bool = False


def not_next(name: str, sequence: int | None, following: int, count: int) -> errors.SequenceError:
    message = f"the next sequence of {name!r} is {following}, not {sequence}"
    return errors.SequenceError(f"nothing was sent: {message}", [None] * count)


class Courier:
    """One thread at a time may call it."""

    def __init__(self, nodes: Nodes, reads: Reads, freshness: Freshness) -> None:
        self._nodes = nodes
        self._reads = reads
        self._freshness = freshness
        self._read_pace, self._submit_pace = Pace(), Pace()

    def last_sequence(self, name: str, deadline: float) -> int:
        return self._nodes.ask(
            partial(self._read_sequence, name),
            version=Existence.KNOWN,
            pace=self._read_pace,
            deadline=deadline,
        )[1]

    def deliver(
        self, submission: Submission, deadline: float, *, may_fill_gap: bool
    ) -> Ran | DidNotRun:
        """Raises if the outcome is not known. It may then be called again."""
        if submission.may_repeat:
            return self._deliver_repeat(submission, deadline)
        if submission.gap is None:
            try:
                return self._deliver_new(submission, submission.request, deadline)
            except GapError as error:
                if not may_fill_gap:
                    raise
                submission.gap = error
        return self._give_up(submission, submission.gap, deadline)

    def _give_up(self, submission: Submission, gap: GapError, deadline: float) -> Ran | DidNotRun:
        """Uses up the numbers that were lost, and then the submission's own."""
        transactions = submission.request.transactions
        name, first = transactions[0].client, transactions[0].sequence
        last = transactions[-1].sequence
        following = self.last_sequence(name, deadline) + 1
        # The gap closes in the request that takes its own numbers, so no late copy runs in between.
        closing = range(first - 1 if following < first else first, last + 1)
        lost = range(following, closing.start)
        # Nothing bounds the gap, so each call fills what it has time for.
        while lost:
            self._use_up(name, lost[:_BLANKS_PER_REQUEST], deadline, VOID)
            if (lost := lost[_BLANKS_PER_REQUEST:]) and time.monotonic() >= deadline:
                raise errors.UnavailableError(f"{gap}: {len(lost)} numbers are yet to be used up")
        if not self._use_up(name, closing, deadline, VOID):
            receipts = self._compare(submission, transactions, deadline)
            if any(receipts):
                return Ran(receipts)
        message = f"{gap}, whose free numbers up to {last} were then used up by void writes"
        return DidNotRun(GapError(message, gap.receipts))

    def _deliver_new(
        self, submission: Submission, request: pb.SubmitRequest, deadline: float
    ) -> Ran | DidNotRun:
        try:
            return Ran(self._send(request, submission.doubt, deadline))
        except errors.TallyfoldError as error:
            if submission.doubt.attempts == 0:
                return DidNotRun(error)
            if not isinstance(error, errors.InvalidError):
                raise
            first = request.transactions[0]
            numbers = range(first.sequence, first.sequence + len(request.transactions))
            if self._use_up(first.client, numbers, deadline):
                return DidNotRun(error)
        return Ran(self._compare(submission, request.transactions, deadline))

    def _deliver_repeat(self, submission: Submission, deadline: float) -> Ran | DidNotRun:
        transactions, doubt = submission.request.transactions, submission.doubt
        name, first = transactions[0].client, transactions[0].sequence
        following = self.last_sequence(name, deadline) + 1
        if not 0 < first <= following:
            if doubt.attempts > 0:
                raise errors.DivergedError(f"the next sequence of {name!r} fell to {following}")
            refusal = not_next(name, first, following, len(transactions))
            if first == 0:
                return DidNotRun(refusal)
            # An earlier process may have sent it before the ledger went back.
            raise errors.EarlyError(f"{refusal}. An earlier attempt may run once the gap is filled")

        used, rest = transactions[: following - first], transactions[following - first :]
        receipts = self._compare(submission, used, deadline)
        unsent: list[Receipt | None] = [None] * len(rest)
        if None in receipts:
            # An earlier process's attempt may still be on its way, and would run the rest.
            numbers = range(following, first + len(transactions))
            if not self._use_up(name, numbers, deadline) or doubt.attempts > 0:
                return Ran(self._compare(submission, transactions, deadline))
            message = (
                f"conflict: sequence {first + receipts.index(None)} of {name!r} was used for "
                "another transaction, so nothing was run"
            )
            return DidNotRun(errors.SequenceError(message, [*receipts, *unsent]))

        ending = self._deliver_new(submission, pb.SubmitRequest(transactions=rest), deadline)
        if isinstance(ending, Ran):
            return Ran([*receipts, *ending.receipts])
        # Unless it is refused for its content, what an earlier process sent is as unknown as ever.
        if not isinstance(ending.cause, errors.InvalidError):
            raise ending.cause
        if not receipts:
            return ending
        message = f"the first {len(receipts)} had run, and the rest were refused: {ending.cause}"
        return DidNotRun(errors.SequenceError(message, [*receipts, *unsent]))

    def _compare(
        self, submission: Submission, used: Sequence[pb.Transaction], deadline: float
    ) -> list[Receipt | None]:
        """The receipts of those that ran. If time runs out, the next call has less to do."""
        if submission.compared_in != self._freshness.era:
            submission.compared, submission.compared_in = {}, self._freshness.era
        parts = [[each for each in used if each.sequence not in submission.compared]]
        while parts:
            part = parts.pop()
            # Their numbers are used, so sending them runs nothing.
            request = pb.SubmitRequest(transactions=part, request_id=submission.request.request_id)
            try:
                receipts = self._send(request, Doubt(), deadline)
            except errors.InvalidError:
                # That does not show that none of them ran.
                if half := len(part) // 2:
                    parts += part[half:], part[:half]
                    continue
                look_up = partial(self._look_up, part[0])
                receipts = [self._nodes.ask(look_up, version=Existence.KNOWN, deadline=deadline)]
            submission.compared.update(zip((each.sequence for each in part), receipts, strict=True))
        return [submission.compared[each.sequence] for each in used]

    def _look_up(self, used: pb.Transaction, node: Node, seconds: float) -> Receipt | None:
        receipt = self._reads.receipt(node, seconds, used.client, used.sequence)
        found = self._reads.transaction(node, seconds, receipt.version, receipt.index)
        if encode_transaction(found.transaction) != encode_transaction(used):
            return None
        self._freshness.note(Mark.ACKNOWLEDGED, receipt.version)
        return replace(receipt, replayed=True)

    def _use_up(self, name: str, numbers: range, deadline: float, write: pb.Write = _EMPTY) -> bool:
        """Leaves none of the numbers free. Returns whether writes of nothing took them all."""
        took_all = True
        for start in range(0, len(numbers), _BLANKS_PER_REQUEST):
            blanks = [
                pb.Transaction(write=write, client=name, sequence=sequence)
                for sequence in numbers[start : start + _BLANKS_PER_REQUEST]
            ]
            receipts = self._send(pb.SubmitRequest(transactions=blanks), Doubt(), deadline)
            took_all &= None not in receipts
        return took_all

    def _read_sequence(self, name: str, node: Node, seconds: float) -> tuple[int, int]:
        check = self._freshness.expect(Mark.NUMBERED, seconds)
        version, (stored,) = self._reads.values(node, seconds, [pb.Key(client=name)], None)
        check(version)
        return version, as_number(stored) or 0

    def _send(
        self, request: pb.SubmitRequest, doubt: Doubt, deadline: float
    ) -> list[Receipt | None]:
        if not request.transactions:
            return []
        # Giving up on a large submission too soon would send all of it to every node in turn.
        fullness = request.ByteSize() / MAX_BYTES + len(request.transactions) / MAX_TRANSACTIONS
        claimed = self._nodes.ask(
            partial(self._attempt, request),
            version=Existence.KNOWN,
            work_seconds=fullness * _FULL_SUBMISSION_SECONDS,
            pace=self._submit_pace,
            doubt=doubt,
            deadline=deadline,
        )
        if claimed[0].outcome == pb.OUTCOME_OUT_OF_ORDER:
            doubt.attempts -= 1  # Any other attempt may still run, once the gap is filled.
            first = request.transactions[0]
            message = f"the ledger went back to before sequence {first.sequence - 1}"
            raise GapError(f"{message} of {first.client!r}", [None] * len(claimed))
        receipts = list(map(_receipt_if_ran, claimed))
        versions = [receipt.version for receipt in receipts if receipt is not None]
        self._freshness.note(Mark.ACKNOWLEDGED, max(versions, default=0))
        return receipts

    def _attempt(self, request: pb.SubmitRequest, node: Node, seconds: float) -> list[pb.Receipt]:
        reply = node.call("Submit", request, pb.SubmitReply, seconds)
        if len(reply.receipts) != len(request.transactions):
            raise errors.VerificationError("a submission got the wrong number of receipts")
        if self._reads.verifier is not None:
            # From here on, no error may pass for a refusal of the submission.
            try:
                ReplyCheck(self._reads.verifier, node, seconds).check(request, reply)
                if any(receipt.outcome == pb.OUTCOME_OUT_OF_ORDER for receipt in reply.receipts):
                    self._check_gap_before(request.transactions[0], node, seconds)
            except (errors.NotFoundError, errors.InvalidError):
                raise errors.VerificationError("a receipt points at no transaction") from None
            except SilenceError:
                raise
            except (errors.DeniedError, errors.UnavailableError) as error:
                raise errors.UnavailableError(f"checking the receipts: {error}") from None
        return list(reply.receipts)

    def _check_gap_before(self, first: pb.Transaction, node: Node, seconds: float) -> None:
        """A request follows a number that was proved used, so it is out of order only if the
        ledger has gone back. Otherwise the record is of a copy that a node sent out of turn."""
        version, last = self._read_sequence(first.client, node, seconds)
        if version < self._freshness.newest(Mark.NUMBERED) or first.sequence <= last + 1:
            raise errors.VerificationError("a transaction that was in order is called out of order")


def _receipt_if_ran(claimed: pb.Receipt) -> Receipt | None:
    if claimed.outcome == pb.OUTCOME_CONFLICT or claimed.origin == pb.Receipt.ORIGIN_OTHER_REQUEST:
        return None
    receipt = from_receipt(claimed)
    if claimed.replayed and claimed.origin != pb.Receipt.ORIGIN_THIS_REQUEST:
        receipt = replace(receipt, replayed=True)
    return receipt if receipt.outcome.uses_sequence else None
