"""Single questions to one node, each with the check of its answer.

With no verifier they ask for no proof, and take the node's word.
"""

from collections.abc import Sequence

from tallyfold._coding import header_hash
from tallyfold._messages import from_header, from_outcome, from_receipt
from tallyfold._nodes import Node
from tallyfold._verifier import Verifier, tree_of
from tallyfold.accumulator import verify_consistency
from tallyfold.errors import NotFoundError, NotYetCommittedError, VerificationError
from tallyfold.ledger import Header, Receipt
from tallyfold.state_proof import verify_state_proof
from tallyfold.v1 import ledger_pb2 as pb
from tallyfold.v1.confirmation_pb2 import Confirmation

_STATE_PREFIXES = {"account": b"a/", "record": b"r/", "client": b"c/"}
_RECORD_TAG = b"\x01"


def stored_value(key: pb.Key, entry: pb.Entry) -> bytes | None:
    """What the state holds under `key`, according to `entry`."""
    if not entry.found:
        return None
    if key.HasField("record"):
        return _RECORD_TAG + entry.value
    if key.HasField("account"):
        return entry.balance.to_bytes(8, "big") + entry.asset.encode()
    return entry.sequence.to_bytes(8, "big")


def as_number(stored: bytes | None) -> int | None:
    """An account's asset follows its balance."""
    return None if stored is None else int.from_bytes(stored[:8], "big")


def as_record(stored: bytes | None) -> bytes | None:
    return None if stored is None else stored.removeprefix(_RECORD_TAG)


def state_key(key: pb.Key) -> bytes:
    kind = key.WhichOneof("name") or ""
    name: str = getattr(key, kind)
    return _STATE_PREFIXES[kind] + name.encode()


def check_receipt(
    receipt: Receipt, client: str, sequence: int, committed: pb.ExecutedTransaction
) -> None:
    """Checks a receipt against the proved transaction that it points at."""
    found = committed.transaction.client, committed.transaction.sequence
    if found != (client, sequence) or from_outcome(committed.outcome) is not receipt.outcome:
        raise VerificationError("a receipt does not match the transaction that it points at")


class Reads:
    """Any thread may call it."""

    def __init__(self, verifier: Verifier | None) -> None:
        self.verifier = verifier

    def confirm(self, confirmation: Confirmation, version: int) -> Header:
        if self.verifier is None:
            return from_header(confirmation.header)
        return self.verifier.confirm(confirmation, version)

    def values(
        self, node: Node, seconds: float, keys: Sequence[pb.Key], version: int | None
    ) -> tuple[int, list[bytes | None]]:
        version, _, values = self.values_with_header(node, seconds, keys, version)
        return version, values

    def values_with_header(
        self, node: Node, seconds: float, keys: Sequence[pb.Key], version: int | None
    ) -> tuple[int, Header | None, list[bytes | None]]:
        """The header is the one that proves them, if anything does."""
        request = pb.GetBatchRequest(keys=keys, version=version, prove=self.verifier is not None)
        reply = node.call("GetBatch", request, pb.GetBatchReply, seconds)
        if len(reply.entries) != len(keys):
            raise VerificationError(f"{len(keys)} keys got {len(reply.entries)} answers")
        version = reply.version if version is None else version
        pairs = zip(keys, reply.entries, strict=True)
        if self.verifier is None:
            return version, None, [stored_value(key, entry) for key, entry in pairs]
        header = self.verifier.confirm(reply.confirmation, version)
        root = header.state_root
        values = [verify_state_proof(root, state_key(key), entry.proof) for key, entry in pairs]
        return version, header, values

    def receipt(self, node: Node, seconds: float, client: str, sequence: int) -> Receipt:
        """The receipt of a sequence number that is known to be used."""
        request = pb.GetReceiptRequest(client=client, sequence=sequence)
        reply = node.call("GetReceipt", request, pb.GetReceiptReply, seconds)
        if not reply.HasField("receipt"):
            raise NotYetCommittedError(f"sequence {sequence} of {client!r} is not known here")
        receipt = from_receipt(reply.receipt)
        if self.verifier is not None:
            try:
                found = self.transaction(node, seconds, receipt.version, receipt.index)
            except NotFoundError:
                raise VerificationError("a receipt points at no transaction") from None
            check_receipt(receipt, client, sequence, found)
            if not receipt.outcome.uses_sequence:
                raise VerificationError("a receipt points at a retry, not at the original")
        return receipt

    def header(self, node: Node, seconds: float, version: int | None) -> Header:
        request = pb.GetHeaderRequest(version=version)
        reply = node.call("GetHeader", request, pb.GetHeaderReply, seconds)
        return self.confirm(reply.confirmation, reply.version if version is None else version)

    def transaction(
        self, node: Node, seconds: float, version: int, index: int
    ) -> pb.ExecutedTransaction:
        prove = self.verifier is not None
        request = pb.GetTransactionRequest(version=version, index=index, prove=prove)
        reply = node.call("GetTransaction", request, pb.GetTransactionReply, seconds)
        if self.verifier is not None:
            self.verifier.check_transaction(reply, version, index)
        return reply.executed

    def extension(self, node: Node, seconds: float, older: Header, version: int) -> Header:
        """A header's leaf is the next version's first, so the proof must start from that one."""
        start = older.version + 1 if older.version < version else older.version
        request = pb.GetConsistencyRequest(older_version=start, version=version)
        reply = node.call("GetConsistency", request, pb.GetConsistencyReply, seconds)
        newer = self.confirm(reply.newer, version)
        if start == older.version:
            continues = newer == older
        else:
            child = self.confirm(reply.older, start)
            verify_consistency(tree_of(child), tree_of(newer), reply.path)
            continues = child.parent == header_hash(older)
        if not continues:
            raise VerificationError(f"its version {older.version} is not the one that was seen")
        return newer
