"""Numbers transactions, and sends them until their outcome is known.

Sending again is safe because the ledger runs each of a client's sequence numbers once, and answers
a retry with the original's receipt. That receipt says nothing of what used the number, so the
transaction that it points at is compared with the one that was sent.
"""

import itertools
import threading
from collections.abc import Callable, Sequence
from contextlib import closing
from functools import partial

from tallyfold import errors
from tallyfold._coding import encode_transaction
from tallyfold._messages import from_receipt, to_transaction
from tallyfold._nodes import Node, Nodes
from tallyfold._reads import Reads, check_receipt
from tallyfold._stream import Stream
from tallyfold.ledger import Operation, Receipt
from tallyfold.v1 import ledger_pb2 as pb

_MAX_TRANSACTIONS = 100_000
_MAX_BYTES = 64 << 20
_FULL_SUBMISSION_SECONDS = 20
# For more receipts than this in one version, it is quicker to fetch the version whole.
_MAX_SINGLE_PROOFS = 4


class Submitter:
    """Any thread may call it. Submissions go one at a time, since each follows the last."""

    def __init__(
        self, nodes: Nodes, reads: Reads, name: str, read_last_sequence: Callable[[], int]
    ) -> None:
        self._nodes = nodes
        self._reads = reads
        self._name = name
        self._read_last_sequence = read_last_sequence
        self._lock = threading.Lock()
        # All guarded by _lock.
        self._next_sequence: int | None = None  # None until the ledger has been asked.
        self._unsettled: pb.SubmitRequest | None = None
        self._maybe_ordered = False  # Whether any attempt at _unsettled may have got through.
        # The newest version that holds one of its transactions. Read without the lock.
        self.acknowledged = 0

    def submit(self, operations: Sequence[Operation], first_sequence: int | None) -> list[Receipt]:
        request = pb.SubmitRequest(transactions=map(to_transaction, operations))
        with self._lock:
            if self._unsettled is not None:
                raise errors.UnsettledError("call settle() first: a submission is still open")
            if not operations:
                return []
            if first_sequence is None:
                first_sequence = self._next_sequence or self._read_last_sequence() + 1
                self._next_sequence = first_sequence
            else:
                self._next_sequence = None  # The caller's numbers may be old ones.
            for sequence, transaction in enumerate(request.transactions, first_sequence):
                transaction.client = self._name
                transaction.sequence = sequence
            if len(operations) > _MAX_TRANSACTIONS or request.ByteSize() > _MAX_BYTES:
                raise errors.InvalidError("a submission holds 100,000 operations or 64 MiB at most")
            self._unsettled = request
            self._maybe_ordered = False
            return self._settle(request)

    def settle(self) -> list[Receipt]:
        with self._lock:
            return [] if self._unsettled is None else self._settle(self._unsettled)

    def _settle(self, request: pb.SubmitRequest) -> list[Receipt]:
        # Giving up on a large submission too soon would send all of it to every node in turn.
        fullness = request.ByteSize() / _MAX_BYTES + len(request.transactions) / _MAX_TRANSACTIONS
        attempt = partial(self._attempt, request)
        try:
            receipts = self._nodes.ask(
                attempt, committed=True, work_seconds=fullness * _FULL_SUBMISSION_SECONDS
            )
        except errors.TallyfoldError as error:
            if self._maybe_ordered:
                raise errors.UnsettledError(f"the outcome is not known: {error}") from error
            self._unsettled = None
            raise
        self._unsettled = None

        ran = [receipt for receipt in receipts if receipt is not None]
        self.acknowledged = max([self.acknowledged, *(receipt.version for receipt in ran)])
        if len(ran) != len(receipts):
            self._next_sequence = None
            sequence = request.transactions[receipts.index(None)].sequence
            message = f"sequence {sequence} of {self._name!r} was not the next one unused"
            raise errors.SequenceError(message, receipts)
        if self._next_sequence is not None:
            self._next_sequence += len(ran)
        return ran

    def _attempt(
        self, request: pb.SubmitRequest, node: Node, seconds: float
    ) -> list[Receipt | None]:
        maybe_ordered_before, self._maybe_ordered = self._maybe_ordered, True
        try:
            reply = node.call("Submit", request, pb.SubmitReply, seconds)
        except errors.DeniedError:
            self._maybe_ordered = maybe_ordered_before
            raise
        except errors.InvalidError:
            self._maybe_ordered = False  # No node would have taken it.
            raise
        if len(reply.receipts) != len(request.transactions):
            raise errors.VerificationError("a submission got the wrong number of receipts")
        receipts = [from_receipt(receipt) for receipt in reply.receipts]
        if self._reads.verifier is None:
            return [receipt if receipt.outcome.uses_sequence else None for receipt in receipts]

        committed: list[pb.ExecutedTransaction] = []
        for version, group in itertools.groupby(receipts, lambda receipt: receipt.version):
            committed += self._fetch(node, seconds, version, [receipt.index for receipt in group])
        return list(map(_receipt_if_ran, request.transactions, receipts, committed))

    def _fetch(
        self, node: Node, seconds: float, version: int, indexes: list[int]
    ) -> list[pb.ExecutedTransaction]:
        try:
            if len(indexes) <= _MAX_SINGLE_PROOFS:
                return [self._reads.transaction(node, seconds, version, i) for i in indexes]
            # Once the version is known to exist, any node can send it, or carry on sending it.
            self._reads.header(node, seconds, version)
            with closing(Stream(self._nodes, self._reads.verifier, version, version)) as stream:
                _, transactions = self._nodes.ask(stream.read_from, committed=True)
            return [transactions[index] for index in indexes]
        except (errors.NotFoundError, errors.InvalidError, IndexError):
            raise errors.VerificationError("a receipt points at no transaction") from None


def _receipt_if_ran(
    sent: pb.Transaction, receipt: Receipt, committed: pb.ExecutedTransaction
) -> Receipt | None:
    check_receipt(receipt, sent.client, sent.sequence, committed)
    same = encode_transaction(committed.transaction) == encode_transaction(sent)
    return receipt if same and receipt.outcome.uses_sequence else None
