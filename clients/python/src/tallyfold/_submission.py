"""Sends one numbered submission until its outcome is known.

Sending again is safe because the ledger runs each of a client's sequence numbers once, and answers
a retry with the original's receipt. Another sender under the same name could have made that receipt
with an identical payment. So each request has a random id, and the node says whose receipt it is.
Any node can change an id, so that word only marks a receipt as contested, and never withholds it.

A request that was sent cannot be called back, and no refusal shows that it will not run. Nor does a
gap that going back has left before it, since anyone may fill that, and a false node may pass the
request on in any era. So the client gives one up by using its numbers, and those of the gap, for
writes of nothing. A caller that chooses numbers may need the gap for its replays, so there the
submission stays in doubt. A replay counts an earlier process's attempt as in doubt.

A signed submission keeps its cover until a version is proved in which that has expired with the
numbers unused. Only then is it signed again, or said not to have run.
"""

import os
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import partial

from tallyfold import errors
from tallyfold._coding import encode_transaction
from tallyfold._covers import (
    Covers,
    NoCoverError,
    Standing,
    UnsignedError,
    as_standing,
    cannot_sign,
    standing_keys,
)
from tallyfold._freshness import Freshness, Mark
from tallyfold._messages import from_receipt
from tallyfold._nodes import Doubt, Existence, Node, Nodes, Pace, SilenceError
from tallyfold._reads import ERA_SHIFT, Reads, as_number
from tallyfold._receipts import ReplyCheck
from tallyfold.endings import DidNotRun, Ran, Refused
from tallyfold.ledger import Receipt
from tallyfold.signing import Signer
from tallyfold.v1 import ledger_pb2 as pb
from tallyfold.v1 import status_pb2

MAX_TRANSACTIONS = 100_000
MAX_BYTES = 64 << 20
_FULL_SUBMISSION_SECONDS = 20
# Within every network's limit on a block.
_BLANKS_PER_REQUEST = 1000
_MOST_FAILED_COVERS = 3
_EMPTY = pb.Write()


class GapError(errors.SequenceError):
    """The ledger has gone back to before the number that a request follows."""


@dataclass(eq=False)
class Submission:
    request: pb.SubmitRequest
    # The caller chose its numbers, so an earlier process may have sent some of it.
    may_repeat: bool
    era: int  # The one that its requests name.
    cosigners: Sequence[Signer] = ()
    cover: pb.Cover | None = None  # The one that may still run.
    # It was given up by its cover's expiry, which uses no numbers.
    has_lapsed: bool = False
    process: int = field(default_factory=os.getpid)
    doubt: Doubt = field(default_factory=Doubt)
    # What used each number that has been compared, as far as the era `compared_in` knows.
    compared: dict[int, Receipt | None] = field(default_factory=dict)
    compared_in: int = 0
    # The nodes refused it, so it is never sent again. It has no ending until it is given up.
    refusal: errors.TallyfoldError | None = None
    # The ledger went back to before it, so it too is never sent again, and must be given up.
    gap: GapError | None = None
    # It is in doubt, but holds up nothing: its gap must be filled first, or its uses are pruned.
    is_set_aside: bool = False
    ending: Ran | DidNotRun | None = None
    # Another call was refused while it was open, and that caller may ask to settle too.
    has_rivals: bool = False
    # Another thread has asked to settle it, so its own may by now be working for someone else.
    adopted: bool = False
    # Whether a call has returned that ending.
    told: bool = False

    @property
    def name(self) -> str:
        return self.request.transactions[0].client

    @property
    def numbers(self) -> range:
        transactions = self.request.transactions
        return range(transactions[0].sequence, transactions[-1].sequence + 1)

    @property
    def why_given_up(self) -> errors.TallyfoldError | None:
        return self.gap or self.refusal

    @property
    def ran_untold(self) -> bool:
        return not self.told and isinstance(self.ending, Ran) and any(self.ending.receipts)

    @property
    def holds_up_nothing(self) -> bool:
        return self.told or self.is_set_aside or (self.refusal is not None and not self.ran_untold)


def not_next(name: str, sequence: int | None, following: int, count: int) -> errors.SequenceError:
    message = f"the next sequence of {name!r} is {following}, not {sequence}"
    return errors.SequenceError(f"nothing was sent: {message}", [None] * count)


class Courier:
    """One thread at a time may call it."""

    def __init__(self, nodes: Nodes, reads: Reads, freshness: Freshness, covers: Covers) -> None:
        self._covers = covers
        self._standing = Standing()  # As it was last read.
        self._nodes = nodes
        self._reads = reads
        self._freshness = freshness
        self._read_pace, self._submit_pace = Pace(), Pace()
        # A node's word, since an idle ledger has no certificate of its era.
        self._told_era = 0
        # That of the last sequence that was read.
        self.era = 0
        self.caller_numbers = False  # Some submission has come with its own numbers.

    def last_sequence(self, name: str, deadline: float) -> int:
        last = self._nodes.ask(
            partial(self._read_sequence, name),
            version=Existence.KNOWN,
            pace=self._read_pace,
            deadline=deadline,
        )
        self.era = max(self._told_era, self._freshness.era)
        return last

    def deliver(self, submission: Submission, deadline: float) -> Ran | DidNotRun | Refused:
        """Raises if the outcome is not known. It may then be called again. A call after `Refused`
        gives the submission up."""
        for _ in range(_MOST_FAILED_COVERS):
            try:
                return self._deliver_in_any_era(submission, deadline)
            except UnsignedError as error:
                self._standing = error.standing
            except NoCoverError:
                if self._standing.accepts(self._covers.keys):
                    raise  # A signer declined. Otherwise the standing has just been read.
            if (ending := self._after_unsigned(submission, deadline)) is not None:
                return ending
        raise errors.UnavailableError("each cover expired or was overtaken before it was ordered")

    def _after_unsigned(self, submission: Submission, deadline: float) -> Ran | DidNotRun | None:
        """Returns None if it is worth sending again."""
        standing, transactions = self._standing, submission.request.transactions
        used = standing.last_sequence + 1 - submission.numbers.start
        if used > 0 and not submission.may_repeat:
            # A cover is good only while its first number is free.
            receipts = self._compare(submission, transactions[:used], deadline)
            if submission.why_given_up is None or any(receipts):
                return Ran([*receipts, *[None] * len(transactions[used:])])
            submission.cover = None
        if submission.cover is not None and submission.cover.expires <= standing.time:
            submission.cover = None
        if standing.accepts(self._covers.keys):
            return None
        # Nothing tells when an earlier process's cover expires.
        if submission.may_repeat or submission.cover is not None:
            raise errors.DeniedError(
                f"{cannot_sign(submission.name)}, but a signed copy may yet run"
            )
        submission.has_lapsed = True
        return DidNotRun(
            submission.why_given_up or errors.DeniedError(cannot_sign(submission.name))
        )

    def _sign(
        self, transactions: Sequence[pb.Transaction], cosigners: Sequence[Signer], deadline: float
    ) -> pb.Cover | None:
        if not transactions or not self._covers.signers:
            return None
        name = transactions[0].client
        if not self._standing.accepts(self._covers.keys):
            read = partial(self._read_standing, name)
            self._standing = self._nodes.ask(read, version=Existence.KNOWN, deadline=deadline)
        # Under a name with no owner, the batch would run without its cover.
        if not self._standing.accepts(self._covers.keys):
            raise NoCoverError(cannot_sign(name))
        return self._covers.make(transactions, cosigners, self._standing.time)

    def _cover(self, submission: Submission, request: pb.SubmitRequest, deadline: float) -> None:
        """The request is all of the submission, or its end."""
        if submission.cover is None or submission.cover.count != len(request.transactions):
            submission.cover = self._sign(request.transactions, submission.cosigners, deadline)

    def _deliver_in_any_era(
        self, submission: Submission, deadline: float
    ) -> Ran | DidNotRun | Refused:
        while True:
            try:
                if submission.gap is not None:
                    lost = self.last_sequence(submission.name, deadline) + 1
                    self._use_up(submission, range(lost, submission.numbers.start), deadline)
                if (cause := submission.why_given_up) is not None:
                    return self._give_up(submission, cause, deadline)
                if submission.may_repeat:
                    return self._deliver_repeat(submission, deadline)
                return self._deliver_new(submission, submission.request, deadline)
            except errors.NotFoundError:  # Its era has ended.
                self._told_era = self._nodes.ask(
                    partial(_era_after, submission.era), version=Existence.KNOWN, deadline=deadline
                )
                submission.era = max(self._told_era, self.era)
            except GapError as gap:
                if self.caller_numbers:
                    raise errors.EarlyError(f"{gap}. It may run once the gap is filled") from None
                submission.gap = _gap_before(submission.request)
                self._standing = Standing()  # The name's owner may have been lost too.

    def _give_up(
        self, submission: Submission, cause: errors.TallyfoldError, deadline: float
    ) -> Ran | DidNotRun:
        if self._use_up(submission, submission.numbers, deadline):
            return DidNotRun(cause)
        return Ran(self._compare(submission, submission.request.transactions, deadline))

    def _deliver_new(
        self, submission: Submission, request: pb.SubmitRequest, deadline: float
    ) -> Ran | DidNotRun | Refused:
        try:
            self._cover(submission, request, deadline)
        except errors.TallyfoldError as error:
            return DidNotRun(error)
        try:
            return Ran(
                self._send(request, submission.era, submission.doubt, deadline, submission.cover)
            )
        except (UnsignedError, GapError):
            raise
        except errors.TallyfoldError as error:
            if submission.doubt.attempts == 0:
                return Refused(error)
            if not isinstance(error, errors.InvalidError):
                raise
            return self._give_up(submission, error, deadline)

    def _deliver_repeat(self, submission: Submission, deadline: float) -> Ran | DidNotRun | Refused:
        transactions, doubt = submission.request.transactions, submission.doubt
        name, first = submission.name, submission.numbers.start
        following = self.last_sequence(name, deadline) + 1
        if not 0 < first <= following:
            if doubt.attempts > 0:
                raise errors.EarlyError(f"the next sequence of {name!r} fell to {following}")
            refusal = not_next(name, first, following, len(transactions))
            if first == 0:
                return DidNotRun(refusal)
            # An earlier process may have sent it before the ledger went back.
            raise errors.EarlyError(f"{refusal}. An earlier attempt may run once the gap is filled")

        submission.era = max(submission.era, self.era)
        used, rest = transactions[: following - first], transactions[following - first :]
        receipts = self._compare(submission, used, deadline)
        if None in receipts:
            why = (
                f"conflict: sequence {first + receipts.index(None)} of {name!r} was used for "
                "another transaction, so nothing was run"
            )
        else:
            request = pb.SubmitRequest(transactions=rest)
            try:
                self._cover(submission, request, deadline)
                sent = self._send(request, submission.era, doubt, deadline, submission.cover)
                return Ran([*receipts, *sent])
            except NoCoverError as error:
                if self._standing.owner is None:
                    raise  # It can be signed once the name has an owner.
                if not receipts:
                    return self._give_up(submission, error, deadline)
                why = f"the first {len(receipts)} had run, and the rest were not signed: {error}"
            except errors.InvalidError as error:
                if not receipts and doubt.attempts == 0:
                    return Refused(error)
                if not receipts:
                    return self._give_up(submission, error, deadline)
                why = f"the first {len(receipts)} had run, and the rest were refused: {error}"
        # An attempt may still be on its way, perhaps an earlier process's, and would run the rest.
        free = range(following, submission.numbers.stop)
        if not self._use_up(submission, free, deadline) or doubt.attempts > 0:
            return Ran(self._compare(submission, transactions, deadline))
        return DidNotRun(errors.SequenceError(why, [*receipts, *[None] * len(rest)]))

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
                receipts = self._send(request, submission.era, Doubt(), deadline)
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
        found = self._reads.transaction(node, seconds, receipt.version, receipt.index, whole=True)
        if encode_transaction(found.transaction) != encode_transaction(used):
            return None
        self._freshness.note(Mark.ACKNOWLEDGED, receipt.version)
        return replace(receipt, replayed=True)

    def _use_up(self, submission: Submission, numbers: range, deadline: float) -> bool:
        """Leaves none of the numbers free. Returns whether writes of nothing took them all."""
        took_all = True
        while numbers:
            blanks = [
                pb.Transaction(write=_EMPTY, client=submission.name, sequence=sequence)
                for sequence in numbers[:_BLANKS_PER_REQUEST]
            ]
            request = pb.SubmitRequest(transactions=blanks)
            cover, used = None, len(blanks)
            try:
                cover = self._sign(blanks, (), deadline)
            except NoCoverError:
                # Unsigned blanks run under an unowned name. Elsewhere they let ledger time move on.
                if self._standing.accepts(self._covers.keys):
                    raise
            try:
                took_all &= None not in self._send(
                    request, submission.era, Doubt(), deadline, cover
                )
            except UnsignedError as error:
                took_all, used = False, error.standing.last_sequence + 1 - numbers.start
                if used <= 0:
                    raise
            numbers = numbers[used:]
        return took_all

    def _read_standing(self, name: str, node: Node, seconds: float) -> Standing:
        check = self._freshness.expect(Mark.NUMBERED, seconds)
        version, stored = self._reads.values(node, seconds, standing_keys(name), None)
        check(version)
        return as_standing(name, stored)

    def _read_sequence(self, name: str, node: Node, seconds: float) -> int:
        check = self._freshness.expect(Mark.NUMBERED, seconds)
        version, (stored,) = self._reads.values(node, seconds, [pb.Key(client=name)], None)
        check(version)
        return as_number(stored) or 0

    def _send(
        self,
        request: pb.SubmitRequest,
        era: int,
        doubt: Doubt,
        deadline: float,
        cover: pb.Cover | None = None,
    ) -> list[Receipt | None]:
        if not request.transactions:
            return []
        request.era = era
        # Giving up on a large submission too soon would send all of it to every node in turn.
        fullness = request.ByteSize() / MAX_BYTES + len(request.transactions) / MAX_TRANSACTIONS
        claimed = self._nodes.ask(
            partial(self._attempt, request, cover),
            version=Existence.KNOWN,
            work_seconds=fullness * _FULL_SUBMISSION_SECONDS,
            pace=self._submit_pace,
            doubt=doubt,
            deadline=deadline,
        )
        if isinstance(claimed, Standing):
            if claimed.last_sequence + 1 < request.transactions[0].sequence:
                raise _gap_before(request)
            unsigned = UnsignedError("the request has no good cover")
            unsigned.standing = claimed
            raise unsigned
        if claimed[0].outcome == pb.OUTCOME_OUT_OF_ORDER:
            self._freshness.note(Mark.ACKNOWLEDGED, claimed[0].version)
            raise _gap_before(request)
        receipts = list(map(_receipt_if_ran, claimed))
        versions = [receipt.version for receipt in receipts if receipt is not None]
        self._freshness.note(Mark.ACKNOWLEDGED, max(versions, default=0))
        return receipts

    def _attempt(
        self, request: pb.SubmitRequest, cover: pb.Cover | None, node: Node, seconds: float
    ) -> list[pb.Receipt] | Standing:
        sent = request
        if cover is not None:
            covered = [pb.Transaction(cover=cover), *request.transactions]
            sent = pb.SubmitRequest(
                transactions=covered, request_id=request.request_id, era=request.era
            )
        reply = node.call("Submit", sent, pb.SubmitReply, seconds)
        if len(reply.receipts) != len(sent.transactions):
            raise errors.VerificationError("a submission got the wrong number of receipts")
        if cover is not None:
            del reply.receipts[0]
        outcomes = {receipt.outcome for receipt in reply.receipts}
        # From here on, no error may pass for a refusal of the submission.
        try:
            if pb.OUTCOME_UNSIGNED in outcomes:
                return self._explain_unsigned(request, cover, node, seconds)
            if self._reads.verifier is not None:
                ReplyCheck(self._reads.verifier, node, seconds).check(request, reply)
                if pb.OUTCOME_OUT_OF_ORDER in outcomes:
                    self._check_gap_before(request.transactions[0], node, seconds)
        except (errors.NotFoundError, errors.InvalidError):
            raise errors.VerificationError("a receipt points at no transaction") from None
        except SilenceError:
            raise
        except (errors.DeniedError, errors.UnavailableError) as error:
            raise errors.UnavailableError(f"checking the receipts: {error}") from None
        return list(reply.receipts)

    def _explain_unsigned(
        self, request: pb.SubmitRequest, cover: pb.Cover | None, node: Node, seconds: float
    ) -> Standing:
        first, last = request.transactions[0], request.transactions[-1]
        standing = self._read_standing(first.client, node, seconds)
        if standing.last_sequence >= last.sequence:
            raise errors.UnavailableError("the numbers of an unsigned request have since been used")
        is_good = (
            cover is not None and standing.accepts(cover.keys) and standing.time < cover.expires
        )
        if standing.owner is None or (is_good and first.sequence == standing.last_sequence + 1):
            raise errors.VerificationError("a transaction that can run is called unsigned")
        return standing

    def _check_gap_before(self, first: pb.Transaction, node: Node, seconds: float) -> None:
        """A request follows a number that was proved used, so it is out of order only if the
        ledger has gone back. Otherwise the record is of a copy that a node sent out of turn."""
        if first.sequence <= self._read_sequence(first.client, node, seconds) + 1:
            raise errors.VerificationError("a transaction that was in order is called out of order")


def _era_after(ended: int, node: Node, seconds: float) -> int:
    status = node.call("GetStatus", pb.GetStatusRequest(), status_pb2.NodeStatus, seconds)
    if (era := status.term >> ERA_SHIFT) <= ended:
        raise errors.UnavailableError(f"era {ended} is said to be over, and it knows no later")
    return era


def _gap_before(request: pb.SubmitRequest) -> GapError:
    first = request.transactions[0]
    message = f"the ledger went back to before sequence {first.sequence - 1} of {first.client!r}"
    return GapError(message, [None] * len(request.transactions))


def _receipt_if_ran(claimed: pb.Receipt) -> Receipt | None:
    if claimed.outcome == pb.OUTCOME_CONFLICT:
        return None
    receipt = from_receipt(claimed)
    if claimed.replayed and claimed.origin != pb.Receipt.ORIGIN_THIS_REQUEST:
        contested = claimed.origin == pb.Receipt.ORIGIN_OTHER_REQUEST
        receipt = replace(receipt, replayed=True, contested=contested)
    return receipt if receipt.outcome.uses_sequence else None
