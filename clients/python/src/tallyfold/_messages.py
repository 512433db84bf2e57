"""Converts between the client's values and protobuf messages."""

from collections.abc import Iterable, Mapping
from typing import SupportsFloat

from tallyfold.errors import InvalidError, VerificationError
from tallyfold.ledger import (
    Event,
    EventKind,
    Header,
    Open,
    Operation,
    Outcome,
    Receipt,
    Transaction,
    Transfer,
    Write,
)
from tallyfold.v1 import confirmation_pb2
from tallyfold.v1 import ledger_pb2 as pb

_MAX_NAME_BYTES = 4 << 10
_MAX_VALUE_BYTES = 4 << 20
# Three years. gRPC takes a deadline that overflows its clock for one that has passed.
_MAX_SECONDS = 1e8


def check_unsigned(number: int, *, bits: int = 64) -> None:
    if type(number) is not int or not 0 <= number < 2**bits:
        raise InvalidError(f"{number!r} is not an unsigned {bits}-bit integer")


def check_version(version: int | None) -> None:
    if version is not None:
        check_unsigned(version)


def check_seconds(name: str, seconds: float) -> float:
    if not isinstance(seconds, SupportsFloat) or not seconds > 0:
        raise InvalidError(f"{name} is a number above zero, not {seconds!r}")
    return float(min(seconds, _MAX_SECONDS))


def check_header(header: Header) -> None:
    if not isinstance(header, Header):
        raise InvalidError(f"expected a Header, not a {type(header).__name__}")
    header.to_bytes()


def check_name(name: str) -> str:
    # Protobuf would leave a field unset for None, and take bytes for text.
    if not isinstance(name, str):
        raise InvalidError(f"a name is a str, not a {type(name).__name__}")
    try:
        size = len(name.encode())
    except UnicodeEncodeError:
        raise InvalidError(f"the name {name[:80]!r} is not UTF-8") from None
    if not 0 < size <= _MAX_NAME_BYTES:
        raise InvalidError("a name is empty" if size == 0 else "a name is longer than 4 KiB")
    return name


def _check_value(value: bytes) -> bytes:
    if not isinstance(value, bytes | bytearray | memoryview):
        raise InvalidError(f"a value is bytes, not a {type(value).__name__}")
    if len(value := bytes(value)) > _MAX_VALUE_BYTES:
        raise InvalidError("a value is longer than 4 MiB")
    return value


def to_transaction(operation: Operation) -> pb.Transaction:
    match operation:
        case Open(account, balance):
            check_unsigned(balance)
            return pb.Transaction(open=pb.Open(account=check_name(account), balance=balance))
        case Transfer(source, target, amount):
            check_unsigned(amount)
            names = {"from": check_name(source), "to": check_name(target)}
            return pb.Transaction(transfer={**names, "amount": amount})
        case Write(puts, deletes):
            if not isinstance(puts, Mapping):
                raise InvalidError(f"puts is a mapping, not a {type(puts).__name__}")
            pairs = [
                pb.Write.Put(key=check_name(key), value=_check_value(value))
                for key, value in puts.items()
            ]
            return pb.Transaction(write=pb.Write(puts=pairs, deletes=names_of(deletes)))
    raise InvalidError(f"a {type(operation).__name__} is not an Open, a Transfer or a Write")


def names_of(names: Iterable[str]) -> list[str]:
    # A string is an iterable of strings too, and would pass for a list of its letters.
    if isinstance(names, str) or not isinstance(names, Iterable):
        raise InvalidError(f"expected a list of names, not {names!r}")
    return list(map(check_name, names))


def from_header(header: confirmation_pb2.Header) -> Header:
    return Header(
        ledger=header.ledger,
        validators=header.validators,
        version=header.version,
        parent=header.parent,
        block=header.block,
        state_root=header.state_root,
        accumulator_root=header.accumulator_root,
        accumulator_size=header.accumulator_size,
    )


def from_outcome(number: int) -> Outcome:
    if not 1 <= number <= len(Outcome):
        raise VerificationError(f"{number} is not an outcome")
    return Outcome(number - 1)


def from_event_kind(number: int) -> EventKind:
    if not 1 <= number <= len(EventKind):
        raise VerificationError(f"{number} is not a kind of event")
    return EventKind(number)


def from_receipt(receipt: pb.Receipt) -> Receipt:
    return Receipt(receipt.version, receipt.index, from_outcome(receipt.outcome))


def _from_operation(transaction: pb.Transaction) -> Operation:
    if transaction.HasField("open"):
        return Open(transaction.open.account, transaction.open.balance)
    if transaction.HasField("transfer"):
        transfer = transaction.transfer
        return Transfer(getattr(transfer, "from"), transfer.to, transfer.amount)
    if not transaction.HasField("write"):
        raise VerificationError("a transaction has an operation that this client does not know")
    write = transaction.write
    return Write({put.key: put.value for put in write.puts}, tuple(write.deletes))


def _from_event(event: pb.Event) -> Event:
    kind = from_event_kind(event.kind)
    return Event(kind, event.name, event.amount if kind.has_amount else None)


def from_executed(version: int, index: int, executed: pb.ExecutedTransaction) -> Transaction:
    transaction = executed.transaction
    return Transaction(
        version=version,
        index=index,
        operation=_from_operation(transaction),
        client=transaction.client or None,
        sequence=transaction.sequence if transaction.client else None,
        outcome=from_outcome(executed.outcome),
        events=tuple(map(_from_event, executed.events)),
        write_set=tuple(
            (write.key, write.value if write.HasField("value") else None)
            for write in executed.write_set
        ),
    )
