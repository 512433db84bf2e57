"""Numbers submissions, lets one go at a time, and gives each ending to the caller it belongs to.

- Only the caller whose submission is in doubt hears of a doubt. Any other is refused as blocked.
- A refused submission keeps its numbers. The client gives it up before it chooses any more. If it
  turns out to have run, it blocks like a doubt until it is settled.
- A submission keeps its ending, so whoever finishes it takes nothing from its owner.
- No thread is given another's receipts, unless it asks the error or ending that stands for them, or
  no other call can be meant, as when one task moves between a pool's threads.
- A thread owns its submission until a call returns the ending to it. That is noted last, with no
  call after it, because Python raises KeyboardInterrupt only at calls and in loops.
"""

import os
import secrets
import threading
import uuid
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import TypeVar

from tallyfold import errors
from tallyfold._covers import Covers
from tallyfold._forks import renew_after_fork
from tallyfold._freshness import Freshness
from tallyfold._messages import check_name, check_unsigned, to_transaction
from tallyfold._nodes import Nodes
from tallyfold._reads import Reads
from tallyfold._submission import (
    MAX_BYTES,
    MAX_TRANSACTIONS,
    Courier,
    GapError,
    Submission,
    not_next,
)
from tallyfold._turns import Turns
from tallyfold.endings import DidNotRun, Ending, InDoubt, Ran, Refused, receipts_of
from tallyfold.ledger import Operation, Receipt
from tallyfold.signing import Signer
from tallyfold.v1 import ledger_pb2 as pb

T = TypeVar("T")


def _random_name() -> str:
    return f"python-{uuid.uuid4()}"


class _Caller(threading.local):
    # The submission whose ending this thread has yet to get.
    own: Submission | None = None
    # Its last refused submission, which is its own again if it turns out to have run.
    refused: Submission | None = None
    # It called `submit`, which has neither made a submission nor returned.
    unsent: bool = False

    def __init__(self) -> None:
        # Its replays that got no turn, and whose endings it has yet to get.
        self.put_off: list[Submission] = []

    def move_on(self) -> Submission | None:
        """Drops what has been told, refused or set aside. Returns what is still to be settled."""
        if self.own is not None and self.own.holds_up_nothing:
            if self.own.refusal is not None:
                self.refused = self.own
            self.own = None
        if self.own is None and self.refused is not None and self.refused.ran_untold:
            self.own = self.refused
        self.put_off = [each for each in self.put_off if not each.holds_up_nothing]
        return self.own or next(iter(self.put_off), None)


class Submitter:
    """Any thread may call it. Submissions go one at a time, since each follows the last."""

    def __init__(
        self, nodes: Nodes, reads: Reads, freshness: Freshness, name: str | None, covers: Covers
    ) -> None:
        self._covers = covers
        self._nodes = nodes
        self._courier = Courier(nodes, reads, freshness, covers)
        self._chosen_name = name
        renew_after_fork(self)

    def _start_afresh(self) -> None:
        """A forked process is another sender, which must not go on with its parent's numbers."""
        self.name = _random_name() if self._chosen_name is None else self._chosen_name
        self._caller = _Caller()
        self._turns = Turns()
        # These change only in a turn.
        self._next_sequence: int | None = None  # None until the ledger has been asked.
        self._used_through = 0  # The highest number that a receipt has shown to be used.
        self._open: Submission | None = None  # Under way, or in doubt.
        self._courier.caller_numbers = False
        self._untold_gap: GapError | None = None  # It was filled, but the submission after it ran.
        self._left_name: str | None = None
        self._refused: list[Submission] = []  # Those that may yet run or ran untold, oldest first.
        # Replays that got no turn, oldest first. They are in doubt, and their numbers are not free.
        self._put_off: list[Submission] = []
        # Replays that are set aside. Only another replay may use their numbers.
        self._reserved: set[Submission] = set()

    @property
    def _keeps_name(self) -> bool:
        """A caller's numbers would run again under another name."""
        return self._chosen_name is not None or self._courier.caller_numbers

    def _first_doubt(self) -> Submission | None:
        """Only between turns does an open submission mean a doubt."""
        return self._open or next(iter(self._put_off), None)

    def submit(
        self,
        operations: Iterable[Operation],
        first_sequence: int | None,
        cosigners: Sequence[Signer],
        present: Callable[[Ending], T],
    ) -> T:
        """Returns what `present` makes of the ending."""
        self._caller.unsent = True
        self._caller.move_on()
        if not isinstance(operations, Iterable):
            message = f"expected a list of operations, not a {type(operations).__name__}"
            return self._tell(None, DidNotRun(errors.InvalidError(message)), present)
        try:
            batch = list(operations)
        except Exception:
            self._caller.unsent = False  # The caller has been told, by its own error.
            raise
        deadline = self._nodes.new_deadline()
        begin = partial(self._begin, batch, first_sequence, cosigners, deadline)
        try:
            submission, ending = self._turns.take(deadline, begin)
        except errors.TallyfoldError as error:
            if (in_the_way := self._open) is not None:
                in_the_way.has_rivals = True
            submission, ending = None, self._refuse(batch, first_sequence, cosigners, error)
        except KeyboardInterrupt:
            if self._caller.unsent:
                self._refuse(
                    batch, first_sequence, cosigners, errors.UnavailableError("it was interrupted")
                )
            raise
        return self._tell(submission, ending, present)

    def _refuse(
        self,
        batch: Sequence[Operation],
        first_sequence: int | None,
        cosigners: Sequence[Signer],
        cause: errors.TallyfoldError,
    ) -> Ending:
        """That this call sent nothing does not show that a replay has not run."""
        if first_sequence is None or not batch:
            return DidNotRun(cause)
        try:
            submission = self._prepare(batch, first_sequence, cosigners, 0)
        except errors.InvalidError as error:
            return DidNotRun(error)
        submission.has_rivals = True
        self._put_off.append(submission)
        self._caller.put_off.append(submission)
        self._caller.unsent = False
        return self._in_doubt(submission, cause)

    def settle(self) -> list[Receipt]:
        """Finishes this thread's submission, or else the only one that the caller can mean."""
        caller = self._caller
        if caller.unsent:
            earlier = caller.move_on()
            ending = Ran([]) if earlier is None else DidNotRun(self._blocked(earlier))
            return self._tell(None, ending, receipts_of)
        own = caller.put_off[-1] if caller.put_off else caller.own
        if own is not None and not own.adopted:
            return self._settle(own)
        try:
            doubt = self._turns.take(self._nodes.new_deadline(), self._first_doubt)
        except errors.TallyfoldError as error:
            return receipts_of(InDoubt(error, self.settle))
        if doubt is None or doubt is own:
            return [] if own is None else self._settle(own)
        # An interrupt may strike the main thread just before `submit` begins, and leave no trace.
        if own or doubt.has_rivals or threading.current_thread() is threading.main_thread():
            message = "another thread's submission is in doubt: call settle() on its error"
            raise errors.UnsettledError(message, self.settle)
        return self._adopt(doubt)

    def _settle(self, submission: Submission) -> list[Receipt]:
        deadline = self._nodes.new_deadline()
        try:
            ending = submission.ending or self._turns.take(
                deadline, partial(self._finish, submission, deadline)
            )
        except errors.TallyfoldError as error:
            ending = self._in_doubt(submission, error)
        return self._tell(submission, ending, receipts_of)

    def _tell(
        self, submission: Submission | None, ending: Ending, present: Callable[[Ending], T]
    ) -> T:
        if isinstance(ending, InDoubt | Refused):
            return present(ending)
        caller, refusal = self._caller, None
        try:
            answer = present(ending)
        except errors.TallyfoldError as error:
            refusal = error
        if submission is None:
            caller.unsent = False
        else:
            submission.told = True
            if caller.own is submission:
                caller.own = None
            if caller.put_off and caller.put_off[-1] is submission:
                del caller.put_off[-1]
        if refusal is not None:
            raise refusal
        return answer

    def _adopt(self, submission: Submission) -> list[Receipt]:
        submission.adopted = True  # Its task may have moved to another thread.
        return self._settle(submission)

    def _in_doubt(self, submission: Submission, cause: errors.TallyfoldError) -> InDoubt:
        settle = partial(self._adopt, submission)
        if isinstance(cause, errors.EarlyError):
            cause = errors.EarlyError(str(cause), settle)
        return InDoubt(cause, settle)

    def _blocked(self, by: Submission) -> errors.BlockedError:
        message = "nothing was sent: an earlier submission awaits this error's settle()"
        return errors.BlockedError(message, partial(self._settle, by))

    def _begin(
        self,
        operations: Sequence[Operation],
        first_sequence: int | None,
        cosigners: Sequence[Signer],
        deadline: float,
    ) -> tuple[Submission | None, Ending]:
        """Raises only if nothing was sent."""
        if (earlier := self._caller.move_on() or self._first_doubt()) is not None:
            raise self._blocked(earlier)
        if not operations:
            return None, Ran([])
        if first_sequence is None:
            self._give_up_refused(len(operations), deadline)
        submission = self._prepare(operations, first_sequence, cosigners, deadline)
        self._claim_numbers(submission)
        self._caller.own = self._open = submission
        self._caller.unsent = False
        return submission, self._finish(submission, deadline)

    def _claim_numbers(self, submission: Submission) -> None:
        """A replay stands for each refused one that it corrects, and each other that it holds."""
        own = submission.numbers

        def overlaps(other: Submission) -> bool:
            return other.numbers.start < own.stop and own.start < other.numbers.stop

        self._reserved = {each for each in self._reserved if each.is_set_aside}
        for replay in list(filter(overlaps, self._reserved)):
            if not submission.may_repeat:
                message = "nothing was sent: it would take the numbers of an unsettled replay"
                raise errors.BlockedError(message, partial(self._settle, replay))
            if replay.numbers[0] in own and replay.numbers[-1] in own:
                self._reserved.remove(replay)
        if submission.may_repeat:
            self._refused = [
                each for each in self._refused if not (each.may_repeat and overlaps(each))
            ]

    def _give_up_refused(self, count: int, deadline: float) -> None:
        """Raises unless none of them has run, and none can before its gap is filled."""
        for refused in list(self._refused):
            ending = self._finish(refused, deadline)
            if refused.ran_untold:
                self._caller.move_on()
                message = "nothing was sent: a refused submission ran: see this error's settle()"
                raise errors.BlockedError(message, partial(self._settle, refused))
            if isinstance(ending, DidNotRun) and isinstance(ending.cause, GapError):
                raise GapError(f"nothing was sent: {ending.cause}", [None] * count)
            if isinstance(ending, InDoubt) and not refused.is_set_aside:
                raise ending.cause
        self._refused = [each for each in self._refused if each.is_set_aside]

    def _prepare(
        self,
        operations: Sequence[Operation],
        first_sequence: int | None,
        cosigners: Sequence[Signer],
        deadline: float,
    ) -> Submission:
        check_name(self.name)
        self._covers.check(cosigners)
        request = pb.SubmitRequest(transactions=list(map(to_transaction, operations)))
        may_repeat = first_sequence is not None
        if first_sequence is None:
            first_sequence = self._choose_sequence(len(operations), deadline)
            request.request_id = 1 + secrets.randbits(63)
        elif self._left_name is not None:
            raise errors.InvalidError(
                f"the ledger went back, and this client left the name {self._left_name!r}: give "
                "first_sequence to a client with a chosen name"
            )
        else:
            self._courier.caller_numbers = True
            check_unsigned(first_sequence)
            check_unsigned(first_sequence + len(operations) - 1)
        for sequence, transaction in enumerate(request.transactions, first_sequence):
            transaction.client = self.name
            transaction.sequence = sequence
        count = len(operations) + bool(self._covers.signers)  # A cover is a transaction too.
        if count > MAX_TRANSACTIONS or request.ByteSize() > MAX_BYTES:
            raise errors.InvalidError("a submission holds 100,000 operations or 64 MiB at most")
        return Submission(request, may_repeat, self._courier.era, tuple(cosigners))

    def _choose_sequence(self, count: int, deadline: float) -> int:
        """Others may know a name that the caller chose, so the ledger is asked each time."""
        if (gap := self._untold_gap) is not None:
            self._number_afresh()
            raise GapError(f"nothing was sent: {gap}", [None] * count)
        expected = following = self._next_sequence
        if following is None or self._keeps_name:
            following = self._courier.last_sequence(self.name, deadline) + 1
        if following <= self._used_through:
            expected = self._used_through + 1
        if expected not in (None, following):
            error = not_next(self.name, expected, following, count)
            self._number_afresh()
            raise error
        self._next_sequence = following
        return following

    def _number_afresh(self) -> None:
        """The caller is told that the ledger has gone back, or that it has another sender."""
        self._next_sequence, self._used_through, self._untold_gap = None, 0, None
        if not self._keeps_name:
            self._left_name, self.name = self.name, _random_name()

    def _finish(self, submission: Submission, deadline: float) -> Ending:
        if submission.ending is not None:
            return submission.ending
        if submission.is_set_aside and submission.process == os.getpid():
            submission.is_set_aside = False
            self._put_off.append(submission)
        while submission in self._put_off:
            self._open = first = self._open or self._put_off[0]
            if first in self._put_off:
                self._put_off.remove(first)
            earlier = None if first is submission else self._finish(first, deadline)
            if isinstance(earlier, InDoubt) and not first.is_set_aside:
                return self._in_doubt(submission, earlier.cause)
        if submission.process != os.getpid():
            return InDoubt(errors.InvalidError("only the process that sent it can settle it"))
        try:
            ending = self._courier.deliver(submission, deadline)
        except errors.TallyfoldError as error:
            if isinstance(error, errors.EarlyError):
                submission.is_set_aside, self._open = True, None
                if submission.may_repeat:
                    self._reserved.add(submission)
            elif isinstance(error, errors.PrunedError):
                return self._after_pruning(submission, error, deadline)
            return self._in_doubt(submission, error)
        if isinstance(ending, Refused):
            self._refused.append(submission)
            submission.refusal, self._open = ending.cause, None
            return Refused(ending.cause, partial(self._adopt, submission))
        self._number_after(submission, ending)
        if isinstance(ending, DidNotRun):
            self._refused = [each for each in self._refused if each is not submission]
        submission.ending, self._open = ending, None if self._open is submission else self._open
        return ending

    def _after_pruning(
        self, submission: Submission, cause: errors.PrunedError, deadline: float
    ) -> InDoubt:
        last = 0
        with suppress(errors.TallyfoldError):
            last = self._courier.last_sequence(submission.name, deadline)
        is_used_up = last >= submission.numbers[-1]
        # Only its caller can say whether the rest of a replay should run, by replaying that alone.
        if is_used_up or (submission.may_repeat and last in submission.numbers):
            submission.is_set_aside, self._open, self._next_sequence = True, None, None
            if not is_used_up:
                self._reserved.add(submission)
        return replace(self._in_doubt(submission, cause), forgotten=is_used_up)

    def _number_after(self, submission: Submission, ending: Ran | DidNotRun) -> None:
        """Only what tells the caller of a surprise may make the client forget its numbers."""
        last = submission.numbers[-1]
        self._untold_gap = self._untold_gap or submission.gap
        if isinstance(ending, DidNotRun) and isinstance(ending.cause, GapError):
            self._number_afresh()
        elif isinstance(ending, Ran) and all(r and not r.contested for r in ending.receipts):
            self._used_through = max(self._used_through, last)
            # The caller's numbers may be old ones.
            self._next_sequence = None if submission.may_repeat else last + 1
        elif submission.refusal is None or submission.may_repeat or submission.has_lapsed:
            self._next_sequence = None
        elif isinstance(ending, DidNotRun) and self._next_sequence == submission.numbers.start:
            self._next_sequence = last + 1
