"""Single questions to one node, each with the check of its answer.

With no verifier they ask for no proof, and take the node's word.
"""

from collections.abc import Sequence

from tallyfold._abridged import claimed_hash
from tallyfold._coding import (
    Reader,
    encode_field,
    encode_verdict,
    header_hash,
    read_verdict,
    transaction_leaf,
    varint,
)
from tallyfold._messages import failed_step, first_outcome, from_header, from_outcome, from_receipt
from tallyfold._nodes import Node
from tallyfold._verifier import Verifier, tree_of
from tallyfold.accumulator import LeafHash, verify_consistency
from tallyfold.errors import (
    DeniedError,
    NotFoundError,
    NotYetCommittedError,
    PrunedError,
    VerificationError,
)
from tallyfold.ledger import Account, Header, Held, Owner, Paid, Receipt, Rules, Supply, VersionAt
from tallyfold.operations import Blocked
from tallyfold.state_proof import verify_state_proof
from tallyfold.v1 import ledger_pb2 as pb
from tallyfold.v1.confirmation_pb2 import Confirmation

_STATE_PREFIXES = {
    "account": b"a/",
    "record": b"r/",
    "client": b"c/",
    "owner": b"o/",
    "payment": b"p/",
    "supply": b"s/",
}
_RECORD_TAG = b"\x01"
_STANDING_TAG = b"\xff"
_BLOCK_FLAGS, _DECLARED_FLAG, _CLOSED_FLAG, _SALT_FLAG = 3, 4, 8, 16
_SALT_BYTES = 16
ERA_SHIFT = 24
TIME = pb.Key(time=True)
RULES = pb.Key(rules=True)


def stored_value(key: pb.Key, entry: pb.Entry) -> bytes | None:
    """What the state holds under `key`, according to `entry`."""
    if not entry.found:
        return None
    if key.HasField("record"):
        return _RECORD_TAG + entry.value
    if key.HasField("account"):
        return entry.balance.to_bytes(8, "big") + _stored_standing(entry) + entry.asset.encode()
    if key.HasField("hold"):
        return (
            entry.hold.amount.to_bytes(8)
            + entry.hold.expires.to_bytes(8)
            + b"\x01" * entry.hold.counted
        )
    if key.HasField("payment"):
        paid = entry.payment
        place = b"".join(map(varint, (paid.version, paid.index, paid.time)))
        verdict = encode_verdict(
            from_outcome(paid.outcome), paid.step if paid.HasField("step") else None
        )
        return paid.keep_until.to_bytes(8) + paid.content + place + verdict
    if key.HasField("supply"):
        return entry.supply.amount.to_bytes(8) + varint(entry.supply.scale)
    if key.HasField("owner"):
        return _stored_owner(entry.owner)
    if key.HasField("rules"):
        return varint(entry.rules.number) + _stored_owner(entry.rules.registrar)
    return (entry.time if key.HasField("time") else entry.sequence).to_bytes(8, "big")


def _stored_standing(entry: pb.Entry) -> bytes:
    if not entry.HasField("standing"):
        return b""
    own = entry.standing
    flags = own.block & _BLOCK_FLAGS | own.declared * _DECLARED_FLAG | own.closed * _CLOSED_FLAG
    return _STANDING_TAG + b"".join(
        map(varint, (flags, own.credit, own.drawn, own.held, own.holds))
    )


def _stored_owner(owner: pb.Entry.Owner) -> bytes:
    return varint(owner.threshold) + encode_field("keys", owner.keys)


def _read_owner(reader: Reader) -> Owner | None:
    owner = Owner(reader.varint(), tuple(reader.raw(32) for _ in range(reader.varint())))
    return owner if owner.keys else None


def as_owner(stored: bytes | None) -> Owner | None:
    return None if stored is None else _read_owner(Reader(stored))


def as_rules(stored: bytes | None) -> Rules | None:
    if stored is None:
        return None
    reader = Reader(stored)
    return Rules(reader.varint(), _read_owner(reader))


def as_account(stored: bytes | None) -> Account | None:
    if stored is None:
        return None
    balance = int.from_bytes(stored[:8])
    if not stored.startswith(_STANDING_TAG, 8):
        return Account(balance, stored[8:].decode())
    reader = Reader(stored[9:])
    flags, credit, drawn, held, holds = (reader.varint() for _ in range(5))
    if flags & _SALT_FLAG:
        reader.raw(_SALT_BYTES)
    marks = Blocked(flags & _BLOCK_FLAGS), bool(flags & _DECLARED_FLAG), bool(flags & _CLOSED_FLAG)
    return Account(balance, reader.rest().decode(), credit, drawn, held, holds, *marks)


def as_net(stored: bytes | None) -> int | None:
    """An account's balance, less the credit that it has drawn."""
    account = as_account(stored)
    return None if account is None else account.balance - account.drawn


def as_paid(stored: bytes | None) -> Paid | None:
    if stored is None:
        return None
    reader = Reader(stored[40:])
    version, index, time = reader.varint(), reader.varint(), reader.varint()
    outcome, step, _ = read_verdict(reader)
    return Paid(
        Receipt(version, index, outcome, step=step), time, int.from_bytes(stored[:8]), stored[8:40]
    )


def as_supply(stored: bytes | None) -> Supply | None:
    return None if stored is None else Supply(int.from_bytes(stored[:8]), stored[8])


def as_held(stored: bytes | None) -> Held | None:
    return (
        None if stored is None else Held(int.from_bytes(stored[:8]), int.from_bytes(stored[8:16]))
    )


def as_number(stored: bytes | None) -> int | None:
    """An account's asset follows its balance."""
    return None if stored is None else int.from_bytes(stored[:8], "big")


def as_record(stored: bytes | None) -> bytes | None:
    return None if stored is None else stored.removeprefix(_RECORD_TAG)


def state_key(key: pb.Key) -> bytes:
    kind = key.WhichOneof("name") or ""
    if kind in ("time", "rules"):
        return b"m/" + kind.encode()
    if kind == "hold":
        accounts = (encode_field("name", getattr(key.hold, side)) for side in ("from", "to"))
        return b"h/" + b"".join(accounts) + key.hold.id.encode()
    name: str = getattr(key, kind)
    return _STATE_PREFIXES[kind] + name.encode()


def check_receipt(
    receipt: Receipt, client: str, sequence: int, committed: pb.ExecutedTransaction
) -> None:
    """Checks a receipt against the proved transaction that it points at."""
    found = committed.transaction.client, committed.transaction.sequence
    ended = from_outcome(committed.outcome), failed_step(committed), first_outcome(committed)
    if found != (client, sequence) or ended != (receipt.outcome, receipt.step, receipt.first):
        raise VerificationError("a receipt does not match the transaction that it points at")


class Reads:
    """Any thread may call it."""

    def __init__(self, verifier: Verifier | None, *, scoped: bool = False) -> None:
        self.verifier = verifier
        self.scoped = scoped  # Whether it takes a node's word for abridged transactions.

    def leaf_of(self, executed: pb.ExecutedTransaction) -> bytes:
        return self.accept(executed.abridged) if executed.abridged else transaction_leaf(executed)

    def accept(self, abridged: bytes) -> LeafHash:
        """Takes an abridged leaf, or only the hash that ends it."""
        if not self.scoped:
            raise DeniedError(
                "the node abridges transactions for this certificate, so pass scoped=True"
            )
        return claimed_hash(abridged)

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
        return self._check_values(reply, keys, version)

    def _check_values(
        self, reply: pb.GetBatchReply, keys: Sequence[pb.Key], version: int | None
    ) -> tuple[int, Header | None, list[bytes | None]]:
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

    def await_time(self, node: Node, seconds: float, time: int) -> None:
        """Returns once the node says that ledger time has passed this one."""
        request = pb.FindVersionRequest(time=time, wait=True)
        node.call("FindVersion", request, pb.FindVersionReply, seconds)

    def version_at(
        self, node: Node, seconds: float, time: int, head: Header, *, needs_link: bool = True
    ) -> tuple[VersionAt, Header | None] | None:
        """None if the ledger opened later. Time never falls, so two reads in the history of `head`
        prove the answer. The header is the answer's, if it is proved."""
        newest = head.version
        request = pb.FindVersionRequest(time=time, version=newest, prove=self.verifier is not None)
        try:
            reply = node.call("FindVersion", request, pb.FindVersionReply, seconds)
        except NotFoundError:
            if (as_number(self.values(node, seconds, [TIME], 0)[1][0]) or 0) > time:
                return None
            raise VerificationError(f"the ledger did not open after the time {time}") from None

        def time_in(read: pb.GetBatchReply, version: int) -> tuple[Header | None, int]:
            _, header, (stored,) = self._check_values(read, [TIME], version)
            return header, as_number(stored) or 0

        version = reply.found.version
        header, own = time_in(reply.found, version)
        child, is_last = None, version == newest
        if version < newest:
            child, later = time_in(reply.next, version + 1)
            is_last = later > time and not (
                header and child and child.parent != header_hash(header)
            )
        if own > time or not is_last:
            raise VerificationError(f"version {version} is not the last by the time {time}")
        latest = child or header
        shown = (reply.next if child else reply.found).confirmation
        try:
            if latest and latest != head and self._later(node, seconds, shown, newest) != head:
                raise VerificationError(f"its version {newest} is not the one that was seen")
        except PrunedError:
            if needs_link:
                raise
        return VersionAt(version, own, final=version < newest), header

    def _later(self, node: Node, seconds: float, older: Confirmation, version: int) -> Header:
        """That version's header in the history of a confirmation that has been checked."""
        try:
            return self.extension(node, seconds, from_header(older.header), version)
        except PrunedError:
            # No consistency proof crosses a gap, but both certificates are from above it.
            request = pb.GetHeaderRequest(version=version)
            newer = node.call("GetHeader", request, pb.GetHeaderReply, seconds).confirmation
            certified = (from_header(each.certificate.header) for each in (older, newer))
            first, last = sorted(certified, key=lambda header: header.version)
            if self.extension(node, seconds, first, last.version) != last:
                raise VerificationError("its answers are of two histories") from None
            return self.confirm(newer, version)

    def receipt(self, node: Node, seconds: float, client: str, sequence: int) -> Receipt:
        """The receipt of a sequence number that is known to be used."""
        request = pb.GetReceiptRequest(client=client, sequence=sequence)
        try:
            reply = node.call("GetReceipt", request, pb.GetReceiptReply, seconds)
        except NotFoundError:
            raise PrunedError(f"sequence {sequence} was used, and it does not show where") from None
        if not reply.HasField("receipt"):
            raise NotYetCommittedError(f"sequence {sequence} of {client!r} is not known here")
        receipt = from_receipt(reply.receipt)
        if self.verifier is not None:
            try:
                found = self.transaction(node, seconds, receipt.version, receipt.index, whole=True)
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
        self, node: Node, seconds: float, version: int, index: int, *, whole: bool = False
    ) -> pb.ExecutedTransaction:
        prove = self.verifier is not None
        request = pb.GetTransactionRequest(version=version, index=index, prove=prove)
        reply = node.call("GetTransaction", request, pb.GetTransactionReply, seconds)
        if self.verifier is not None:
            if whole and reply.executed.abridged:
                raise DeniedError("nothing proves an abridged payment's number: read it by its id")
            self.verifier.check_transaction(reply, version, index, self.leaf_of(reply.executed))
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
