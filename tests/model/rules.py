"""The ledger's rules and its state root, from the pages in docs/reference alone."""

import bisect
import hashlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

LARGEST_BALANCE = 2**64 - 1


@dataclass(frozen=True)
class Open:
    account: str
    balance: int


@dataclass(frozen=True)
class Transfer:
    source: str
    target: str
    amount: int


@dataclass(frozen=True)
class Write:
    puts: tuple[tuple[str, bytes], ...]
    deletes: tuple[str, ...] = ()


@dataclass(frozen=True)
class Change:
    """The epoch names it, since the command that makes it also makes the keys."""

    epoch: int
    validators: tuple[bytes, ...] = field(default=(), compare=False)


Operation = Open | Transfer | Write | Change


@dataclass(frozen=True)
class Number:
    client: str
    sequence: int


@dataclass(frozen=True)
class Transaction:
    operation: Operation
    number: Number | None = None


# A state key's stored value, or None for a deletion.
Writes = dict[bytes, bytes | None]


def account_key(name: str) -> bytes:
    return b"a/" + name.encode()


def record_key(name: str) -> bytes:
    return b"r/" + name.encode()


def client_key(name: str) -> bytes:
    return b"c/" + name.encode()


def stored_number(number: int) -> bytes:
    return number.to_bytes(8, "big")


def number_in(stored: bytes | None) -> int | None:
    return None if stored is None else int.from_bytes(stored, "big")


def genesis_state(ledger: str, accounts: int, balance: int) -> dict[bytes, bytes]:
    numbered = {account_key(f"n{index:010}"): stored_number(balance) for index in range(accounts)}
    return {b"m/ledger": ledger.encode(), **numbered}


def execute(state: Mapping[bytes, bytes], transaction: Transaction) -> tuple[str, Writes]:
    """Returns the outcome, and what the transaction writes."""
    if transaction.number is None:
        return _run(state, transaction.operation)
    key = client_key(transaction.number.client)
    expected = (number_in(state.get(key)) or 0) + 1
    if transaction.number.sequence < expected:
        return "duplicate", {}
    if transaction.number.sequence > expected:
        return "out_of_order", {}
    outcome, writes = _run(state, transaction.operation)
    return outcome, {**writes, key: stored_number(expected)}


def _run(state: Mapping[bytes, bytes], operation: Operation) -> tuple[str, Writes]:
    match operation:
        case Open(account, balance):
            if account_key(account) in state:
                return "exists", {}
            return "ok", {account_key(account): stored_number(balance)}
        case Change(epoch, validators):
            no_rules = bytes(3)
            record = bytes([epoch, len(validators)]) + b"".join(validators) + no_rules
            return "ok", {b"m/members": record}
        case Transfer():
            return _transfer(state, operation)
        case Write(puts, deletes):
            writes: Writes = {record_key(key): b"\x01" + value for key, value in puts}
            writes.update({record_key(key): None for key in deletes})
            return ("ok", writes) if len(writes) == len(puts) + len(deletes) else ("invalid", {})


def _transfer(state: Mapping[bytes, bytes], transfer: Transfer) -> tuple[str, Writes]:
    source, target = account_key(transfer.source), account_key(transfer.target)
    if source == target or transfer.amount == 0:
        return "invalid", {}
    has, gets = number_in(state.get(source)), number_in(state.get(target))
    if has is None or gets is None:
        return "missing", {}
    if has < transfer.amount:
        return "short", {}
    if gets + transfer.amount > LARGEST_BALANCE:
        return "overflow", {}
    debited, credited = stored_number(has - transfer.amount), stored_number(gets + transfer.amount)
    return "ok", {source: debited, target: credited}


def state_root(state: Mapping[bytes, bytes]) -> bytes:
    leaves = sorted((_hash(key), _hash(value)) for key, value in state.items())
    return _subtree(leaves, 0)


def _subtree(leaves: Sequence[tuple[bytes, bytes]], depth: int) -> bytes:
    if len(leaves) < 2:
        return _hash(b"\x00" + b"".join(leaves[0])) if leaves else bytes(32)
    split = bisect.bisect_left(leaves, 1, key=lambda leaf: leaf[0][depth // 8] >> 7 - depth % 8 & 1)
    left, right = _subtree(leaves[:split], depth + 1), _subtree(leaves[split:], depth + 1)
    return _hash(b"\x01" + left + right)


def _hash(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()
