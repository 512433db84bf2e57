"""Converts between the client's values and protobuf messages."""

from collections.abc import Iterable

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


def check_unsigned(number: int | None, *, bits: int = 64) -> None:
    if number is not None and (type(number) is not int or not 0 <= number < 2**bits):
        raise InvalidError(f"{number!r} is not an unsigned {bits}-bit integer")


def to_transaction(operation: Operation) -> pb.Transaction:
    match operation:
        case Open(account, balance):
            check_unsigned(balance)
            return pb.Transaction(open=pb.Open(account=account, balance=balance))
        case Transfer(source, target, amount):
            check_unsigned(amount)
            return pb.Transaction(transfer={"from": source, "to": target, "amount": amount})
        case Write(puts, deletes):
            pairs = [pb.Write.Put(key=key, value=value) for key, value in puts.items()]
            return pb.Transaction(write=pb.Write(puts=pairs, deletes=names_of(deletes)))
    raise InvalidError(f"a {type(operation).__name__} is not an Open, a Transfer or a Write")


def names_of(names: Iterable[str]) -> list[str]:
    # A string is an iterable of strings too, and would pass for a list of its letters.
    if isinstance(names, str):
        raise InvalidError(f"expected a list of names, not the one string {names!r}")
    return list(names)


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
