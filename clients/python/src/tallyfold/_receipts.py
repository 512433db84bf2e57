"""Checks a node's reply to a submission against the transactions that the ledger holds."""

import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from tallyfold import errors
from tallyfold._abridged import is_abridged
from tallyfold._coding import Reader, counted, encode_transaction, read_verdict, varint
from tallyfold._layouts import HAS_SENDER
from tallyfold._messages import failed_step, first_outcome, from_outcome
from tallyfold._nodes import Node
from tallyfold._verifier import Verifier
from tallyfold.ledger import Outcome
from tallyfold.v1 import ledger_pb2 as pb


class _Recorded(NamedTuple):
    transaction: bytes
    outcome: Outcome
    step: int | None
    first: Outcome | None
    is_abridged: bool  # Then nothing proves its client and number.

    def uses_number_of(self, sent: pb.Transaction) -> bool:
        sender = counted(sent.client.encode()) + varint(sent.sequence)
        has_number = self.transaction[0] >= HAS_SENDER and self.transaction.startswith(sender, 1)
        return has_number and self.outcome.uses_sequence


def _split(leaf: bytes) -> _Recorded:
    """What a proved leaf opens with."""
    parts = Reader(leaf[1:])
    return _Recorded(parts.string(), *read_verdict(Reader(parts.string())), is_abridged(leaf))


class ReplyCheck:
    """Asks the node that gave the reply. It raises VerificationError for a false one."""

    def __init__(self, verifier: Verifier, node: Node, seconds: float) -> None:
        self._verifier = verifier
        self._node = node
        self._seconds = seconds

    def check(self, request: pb.SubmitRequest, reply: pb.SubmitReply) -> None:
        conflicts = []
        for sent, receipt, recorded in zip(
            request.transactions, reply.receipts, self._named_by(reply.receipts), strict=True
        ):
            is_conflict = receipt.outcome == pb.OUTCOME_CONFLICT
            claimed = Outcome.DUPLICATE if is_conflict else from_outcome(receipt.outcome)
            # The ledger's true record of a retry must not hide the attempt that ran.
            hides = claimed is Outcome.DUPLICATE and not is_conflict
            if hides or recorded != (
                encode_transaction(sent),
                claimed,
                failed_step(receipt),
                first_outcome(receipt),
                recorded.is_abridged,
            ):
                raise errors.VerificationError(
                    "a receipt does not match the transaction that it points at"
                )
            if is_conflict:
                conflicts.append(sent)
        self._check_conflicts(conflicts)

    def _check_conflicts(self, conflicts: Sequence[pb.Transaction]) -> None:
        following: Iterator[_Recorded] = iter(())
        for done, sent in enumerate(conflicts):
            use = next(following, None)
            if use is None or not use.uses_number_of(sent):
                request = pb.GetReceiptRequest(client=sent.client, sequence=sent.sequence)
                at = self._node.call(
                    "GetReceipt", request, pb.GetReceiptReply, self._seconds
                ).receipt
                following = iter(self._page(at.version, at.index, len(conflicts) - done))
                use = next(following)
            if not use.uses_number_of(sent) or use.transaction == encode_transaction(sent):
                raise errors.VerificationError(f"sequence {sent.sequence} is in no conflict")
            if use.is_abridged:
                raise errors.VerificationError(
                    f"only an abridged payment shows that sequence {sent.sequence} was taken"
                )

    def _named_by(self, receipts: Sequence[pb.Receipt]) -> Iterator[_Recorded]:
        # Receipts for consecutive places share a proof.
        runs = itertools.groupby(
            enumerate(receipts), lambda item: (item[1].version, item[1].index - item[0])
        )
        for (version, _), run in runs:
            indexes = [receipt.index for _, receipt in run]
            while indexes:
                page = self._page(version, indexes[0], len(indexes))
                yield from page
                del indexes[: len(page)]

    def _page(self, version: int, first_index: int, count: int) -> list[_Recorded]:
        request = pb.GetLeavesRequest(version=version, first_index=first_index, count=count)
        reply = self._node.call("GetLeaves", request, pb.GetLeavesReply, self._seconds)
        if not 0 < len(reply.leaves) <= count:
            raise errors.VerificationError("a receipt points at no transaction")
        self._verifier.check_leaves(reply, version, first_index)
        return list(map(_split, reply.leaves))
