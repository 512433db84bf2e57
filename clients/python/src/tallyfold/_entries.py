"""Derives an account's entries from a transaction's leaf, which must have been proved first."""

from collections.abc import Iterator

from tallyfold.errors import VerificationError
from tallyfold.ledger import Entry

_TRANSFER = 2
_HAS_SENDER = 0x80
_OPENED, _DEBITED, _CREDITED = 1, 2, 3


class _Reader:
    __slots__ = ("_at", "_data")

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._at = 0

    def has_more(self) -> bool:
        return self._at < len(self._data)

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


def _movements(
    account: bytes, transaction: _Reader, events: _Reader
) -> Iterator[tuple[int, int, str | None]]:
    """The kind, amount and counterparty of each of the account's events, in their order."""
    operation = transaction.byte()
    if operation & _HAS_SENDER:
        transaction.string()
        transaction.varint()
    if operation & ~_HAS_SENDER > _TRANSFER:
        raise VerificationError("an entry is of an operation that this client does not know")
    counterparty = None
    if operation & ~_HAS_SENDER == _TRANSFER:
        source, target = transaction.string(), transaction.string()
        counterparty = (target if source == account else source).decode()
    while events.has_more():
        kind, name = events.byte(), events.string()
        if kind <= _CREDITED:
            amount = events.varint()
            if name == account:
                yield kind, amount, counterparty


def _written_balance(account: bytes, writes: _Reader) -> int | None:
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
    parts = _Reader(leaf[1:])
    transaction, _outcome, events = parts.string(), parts.string(), parts.string()
    movements = list(_movements(account, _Reader(transaction), _Reader(events)))
    balance = _written_balance(account, _Reader(parts.string()))
    if balance is None or not movements:
        raise VerificationError(f"transaction {index} of version {version} is not the account's")
    entries = []
    for kind, amount, counterparty in reversed(movements):
        if counterparty is None and kind != _OPENED:
            raise VerificationError("an operation with no counterparty moved money")
        signed = -amount if kind == _DEBITED else amount
        entries.append(Entry(version, index, signed, counterparty, balance))
        balance -= signed
    return entries, None if movements[0][0] == _OPENED else balance
