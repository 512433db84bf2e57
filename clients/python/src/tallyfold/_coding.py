"""The ledger's canonical bytes, which are what is hashed and signed."""

import hashlib
from typing import Any

from tallyfold._layouts import HAS_SENDER, Form
from tallyfold._messages import failed_step, first_outcome, from_event_kind, from_outcome, layout_of
from tallyfold.errors import VerificationError
from tallyfold.ledger import Header, Outcome
from tallyfold.v1 import ledger_pb2 as pb

HASH_BYTES = 32
ZERO_HASH = bytes(HASH_BYTES)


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


class Reader:
    """It checks nothing, so what it reads must be proved, before or after."""

    __slots__ = ("_at", "_data")

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._at = 0

    def has_more(self) -> bool:
        return self._at < len(self._data)

    def so_far(self) -> bytes:
        return self._data[: self._at]

    def rest(self) -> bytes:
        return self.raw(len(self._data) - self._at)

    def byte(self) -> int:
        self._at += 1
        return self._data[self._at - 1]

    def varint(self) -> int:
        byte = self._data[self._at]
        self._at += 1
        return byte if byte < 0x80 else byte & 0x7F | self.varint() << 7

    def raw(self, length: int) -> bytes:
        self._at += length
        return self._data[self._at - length : self._at]

    def string(self) -> bytes:
        return self.raw(self.varint())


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


def encode_field(form: Form, value: Any) -> bytes:
    match form:
        case "name" | "optional name" | "reference":
            return _name(value)
        case "number" | "block":
            if value < 0:
                raise VerificationError(f"{value} is not a block")
            return varint(value)
        case "puts":
            value = [_name(put.key) + counted(put.value) for put in value]
        case "names":
            value = list(map(_name, value))
        case "steps":
            value = [bytes([kind]) + fields for kind, fields in map(_encode_operation, value)]
    return varint(len(value)) + b"".join(value)


def _encode_operation(message: pb.Transaction | pb.Group.Step) -> tuple[int, bytes]:
    layout = layout_of(message)
    operation = getattr(message, layout.name)
    fields = [encode_field(form, getattr(operation, name)) for _, name, form in layout.fields]
    return layout.kind, b"".join(fields)


def encode_transaction(transaction: pb.Transaction) -> bytes:
    kind, operation = _encode_operation(transaction)
    if not transaction.client:
        return bytes([kind]) + operation
    sender = _name(transaction.client) + varint(transaction.sequence)
    return bytes([kind | HAS_SENDER]) + sender + operation


def _encode_event(event: pb.Event) -> bytes:
    amount = varint(event.amount) if from_event_kind(event.kind).has_amount else b""
    return bytes([event.kind]) + _name(event.name) + amount


def _encode_write(write: pb.StateWrite) -> bytes:
    if not write.HasField("value"):
        return counted(write.key) + varint(0)
    return counted(write.key) + varint(len(write.value) + 1) + write.value


def encode_verdict(outcome: Outcome, step: int | None, first: Outcome | None = None) -> bytes:
    outcomes = [outcome.value] if first is None else [outcome.value, first.value]
    return bytes(outcomes) + (b"" if step is None else varint(step))


def read_verdict(reader: Reader) -> tuple[Outcome, int | None, Outcome | None]:
    outcome = Outcome(reader.byte())
    first = Outcome(reader.byte()) if outcome is Outcome.REPEATED else None
    return outcome, reader.varint() if reader.has_more() else None, first


def transaction_leaf(executed: pb.ExecutedTransaction) -> bytes:
    parts = (
        encode_transaction(executed.transaction),
        encode_verdict(
            from_outcome(executed.outcome), failed_step(executed), first_outcome(executed)
        ),
        b"".join(map(_encode_event, executed.events)),
        b"".join(map(_encode_write, executed.write_set)),
    )
    return b"\x01" + b"".join(map(counted, parts))
