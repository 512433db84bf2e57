"""The ledger's canonical bytes, which are what is hashed and signed."""

import hashlib

from tallyfold._messages import from_event_kind, from_outcome
from tallyfold.errors import VerificationError
from tallyfold.ledger import Header
from tallyfold.v1 import ledger_pb2 as pb

HASH_BYTES = 32
ZERO_HASH = bytes(HASH_BYTES)
_HAS_SENDER = 0x80


def sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def varint(number: int) -> bytes:
    out = bytearray()
    while number >= 0x80:
        out.append(number & 0x7F | 0x80)
        number >>= 7
    out.append(number)
    return bytes(out)


def counted(data: bytes) -> bytes:
    return varint(len(data)) + data


def encode_header(header: Header) -> bytes:
    try:
        return header.to_bytes()
    except ValueError:
        raise VerificationError("a header is missing or malformed") from None


def header_hash(header: Header) -> bytes:
    return sha256(encode_header(header))


def header_leaf(header: Header) -> bytes:
    return b"\x00" + encode_header(header)


def _name(text: str) -> bytes:
    return counted(text.encode())


def _encode_operation(transaction: pb.Transaction) -> tuple[int, bytes]:
    match transaction.WhichOneof("operation"):
        case "open":
            return 1, _name(transaction.open.account) + varint(transaction.open.balance)
        case "transfer":
            transfer = transaction.transfer
            names = _name(getattr(transfer, "from")) + _name(transfer.to)
            return 2, names + varint(transfer.amount)
        case "write":
            write = transaction.write
            puts = [_name(put.key) + counted(put.value) for put in write.puts]
            deletes = [_name(key) for key in write.deletes]
            return 3, b"".join([varint(len(puts)), *puts, varint(len(deletes)), *deletes])
    raise VerificationError("a transaction has no operation that this client knows")


def encode_transaction(transaction: pb.Transaction) -> bytes:
    kind, operation = _encode_operation(transaction)
    if not transaction.client:
        return bytes([kind]) + operation
    sender = _name(transaction.client) + varint(transaction.sequence)
    return bytes([kind | _HAS_SENDER]) + sender + operation


def _encode_event(event: pb.Event) -> bytes:
    amount = varint(event.amount) if from_event_kind(event.kind).has_amount else b""
    return bytes([event.kind]) + _name(event.name) + amount


def _encode_write(write: pb.StateWrite) -> bytes:
    if not write.HasField("value"):
        return counted(write.key) + varint(0)
    return counted(write.key) + varint(len(write.value) + 1) + write.value


def transaction_leaf(executed: pb.ExecutedTransaction) -> bytes:
    parts = (
        encode_transaction(executed.transaction),
        bytes([from_outcome(executed.outcome).value]),
        b"".join(map(_encode_event, executed.events)),
        b"".join(map(_encode_write, executed.write_set)),
    )
    return b"\x01" + b"".join(map(counted, parts))
