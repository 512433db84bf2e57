"""Derives an account's entries from a transaction's leaf, which must have been proved first."""

from collections.abc import Iterator
from typing import Any

from tallyfold._coding import Reader
from tallyfold._layouts import BY_KIND, HAS_SENDER, RAW_BYTES, Form
from tallyfold._reads import as_net
from tallyfold.errors import VerificationError
from tallyfold.ledger import Entry, EventKind

_OPENED, _DEBITED, _CREDITED, _RELEASED, _MINTED, _TERMS_SET, _CLOSED = 1, 2, 3, 7, 10, 12, 13
_OF_AN_ACCOUNT = {_OPENED, _DEBITED, _CREDITED, _TERMS_SET, _CLOSED}
# Each step that writes an account begins with one of these events, and has no second.
_BEGINS_STEP = {_OPENED, _DEBITED, _RELEASED, _MINTED, _TERMS_SET, _CLOSED}
_WITH_AMOUNT = {kind.value for kind in EventKind if kind.has_amount}


def _read_field(form: Form, reader: Reader) -> Any:
    match form:
        case "name" | "optional name" | "reference":
            return reader.string()
        case "number" | "block":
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
    fields = {name: _read_field(form, transaction) for _, name, form in layout.fields}
    return fields | {"kind": layout.name}


def _movements(
    account: bytes, operation: dict[str, Any], events: Reader
) -> Iterator[tuple[int, int, dict[str, Any]]]:
    """The kind, amount and step of each of the account's events, in their order."""
    steps = (
        step
        for step in operation.get("steps", [operation])
        if step.keys() & {"account", "from", "to"}
    )
    step = None
    while events.has_more():
        kind, name = events.byte(), events.string()
        amount = events.varint() if kind in _WITH_AMOUNT else 0
        if kind in _BEGINS_STEP:
            step = next(steps, None)
        if kind in _OF_AN_ACCOUNT and name == account:
            if step is None:
                raise VerificationError("an operation with no account moved money")
            yield kind, amount, step


def _written_balance(account: bytes, writes: Reader) -> int | None:
    balance, wanted = None, b"a/" + account
    while writes.has_more():
        key, value = writes.string(), writes.raw(max(writes.varint() - 1, 0))
        if key == wanted:
            balance = as_net(value)
    return balance


def entries_of(
    account: bytes, version: int, index: int, leaf: bytes
) -> tuple[list[Entry], int | None]:
    """The entries, newest first, and the net balance before them: None before an opening."""
    parts = Reader(leaf[1:])
    transaction, _outcome, events = parts.string(), parts.string(), parts.string()
    operation = _read_fields(Reader(transaction))
    payment = operation["id"] if operation["kind"] == "payment" else b""
    reference = operation.get("reference", payment).decode()
    movements = list(_movements(account, operation, Reader(events)))
    balance = _written_balance(account, Reader(parts.string()))
    if balance is None or not movements:
        raise VerificationError(f"transaction {index} of version {version} is not the account's")
    entries = []
    for kind, amount, step in reversed(movements):
        counterparty = None
        if "from" in step and "to" in step:
            counterparty = step["to" if step["from"] == account else "from"].decode()
        signed = -amount if kind == _DEBITED else amount
        named = reference, step["kind"], step.get("id", payment).decode()
        entries.append(
            Entry(
                version,
                index,
                signed,
                counterparty,
                max(balance, 0),
                None,
                *named,
                max(-balance, 0),
            )
        )
        balance -= signed
    return entries, None if movements[0][0] == _OPENED else balance
