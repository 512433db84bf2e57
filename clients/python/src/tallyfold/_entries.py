"""Derives an account's entries from a transaction's leaf, which must have been proved first."""

from collections.abc import Iterator
from typing import Any

from tallyfold._coding import Reader
from tallyfold._layouts import BY_KIND, HAS_SENDER, RAW_BYTES, Form
from tallyfold.errors import VerificationError
from tallyfold.ledger import Entry, EventKind

_OPENED, _DEBITED, _CREDITED, _RELEASED = 1, 2, 3, 7
_WITH_AMOUNT = {kind.value for kind in EventKind if kind.has_amount}


def _read_field(form: Form, reader: Reader) -> Any:
    match form:
        case "name" | "reference":
            return reader.string()
        case "number":
            return reader.varint()
        case "puts":
            return [(reader.string(), reader.string()) for _ in range(reader.varint())]
        case "names":
            return [reader.string() for _ in range(reader.varint())]
        case "steps":
            return [_read_fields(reader) for _ in range(reader.varint())]
    return reader.raw(reader.varint() * RAW_BYTES[form])


def _read_fields(transaction: Reader) -> dict[str, Any]:
    kind = transaction.byte()
    if kind & HAS_SENDER:
        transaction.string()
        transaction.varint()
    if (layout := BY_KIND.get(kind & ~HAS_SENDER)) is None:
        raise VerificationError("an entry is of an operation that this client does not know")
    return {name: _read_field(form, transaction) for _, name, form in layout.fields}


def _movements(
    account: bytes, operation: dict[str, Any], events: Reader
) -> Iterator[tuple[int, int, str | None]]:
    """The kind, amount and counterparty of each of the account's events, in their order."""
    steps = (step for step in operation.get("steps", [operation]) if "from" in step)
    counterparty = None
    while events.has_more():
        kind, name = events.byte(), events.string()
        amount = events.varint() if kind in _WITH_AMOUNT else 0
        # Each step that has two parties begins with one of these events.
        if kind in (_DEBITED, _RELEASED) and (step := next(steps, None)):
            counterparty = step["to" if step["from"] == account else "from"].decode()
        if kind <= _CREDITED and name == account:
            yield kind, amount, None if kind == _OPENED else counterparty


def _written_balance(account: bytes, writes: Reader) -> int | None:
    balance, wanted = None, b"a/" + account
    while writes.has_more():
        key, value = writes.string(), writes.raw(max(writes.varint() - 1, 0))
        if key == wanted:
            balance = int.from_bytes(value[:8], "big")
    return balance


def entries_of(
    account: bytes, version: int, index: int, leaf: bytes
) -> tuple[list[Entry], int | None]:
    """The entries, newest first, and the balance before them, which is None before an opening."""
    parts = Reader(leaf[1:])
    transaction, _outcome, events = parts.string(), parts.string(), parts.string()
    operation = _read_fields(Reader(transaction))
    reference = operation.get("reference", b"").decode()
    movements = list(_movements(account, operation, Reader(events)))
    balance = _written_balance(account, Reader(parts.string()))
    if balance is None or not movements:
        raise VerificationError(f"transaction {index} of version {version} is not the account's")
    entries = []
    for kind, amount, counterparty in reversed(movements):
        if counterparty is None and kind != _OPENED:
            raise VerificationError("an operation with no counterparty moved money")
        signed = -amount if kind == _DEBITED else amount
        entries.append(Entry(version, index, signed, counterparty, balance, None, reference))
        balance -= signed
    return entries, None if movements[0][0] == _OPENED else balance
