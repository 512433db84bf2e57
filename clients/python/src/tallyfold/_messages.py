"""Converts between the client's values and protobuf messages."""

from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, datetime, timedelta
from types import UnionType
from typing import Any, SupportsFloat

from tallyfold._layouts import BY_NAME, BY_TYPE, RAW_BYTES, Form, Layout
from tallyfold.errors import InvalidError, VerificationError
from tallyfold.ledger import (
    Event,
    EventKind,
    Header,
    Operation,
    Outcome,
    Receipt,
    Transaction,
)
from tallyfold.operations import Blocked, Step
from tallyfold.v1 import confirmation_pb2
from tallyfold.v1 import ledger_pb2 as pb

_MAX_NAME_BYTES = 4 << 10
_MAX_VALUE_BYTES = 4 << 20
_MAX_REFERENCE_BYTES = 128
_MAX_STEPS = 256
_MAX_KEYS = 16
_OUTCOMES = {getattr(pb, f"OUTCOME_{outcome.name}"): outcome for outcome in Outcome}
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


def to_milliseconds(time: int | datetime, *, round_up: bool = False) -> int:
    if isinstance(time, datetime):
        if time.utcoffset() is None:
            raise InvalidError(f"the time {time} has no zone")
        time, rest = divmod(time - datetime.fromtimestamp(0, UTC), timedelta(milliseconds=1))
        time += round_up and bool(rest)
    check_unsigned(time)
    return time


def _check_list(items: Any, what: str, most: int) -> None:
    if not isinstance(items, Sequence) or not 0 < len(items) <= most:
        raise InvalidError(f"expected a list of 1 to {most} {what}")


def _to_field(form: Form, value: Any) -> Any:
    match form:
        case "name":
            return check_name(value)
        case "number":
            check_unsigned(value)
        case "optional name":
            return value if value == "" else check_name(value)
        case "block":
            if not isinstance(value, Blocked):
                raise InvalidError(f"a block is one of Blocked, not {value!r}")
            return value.value
        case "reference":
            if value != "" and len(check_name(value).encode()) > _MAX_REFERENCE_BYTES:
                raise InvalidError(f"a reference is longer than {_MAX_REFERENCE_BYTES} bytes")
        case "puts":
            if not isinstance(value, Mapping):
                raise InvalidError(f"puts is a mapping, not a {type(value).__name__}")
            return [{"key": check_name(key), "value": _check_value(value[key])} for key in value]
        case "names":
            return names_of(value)
        case "steps":
            _check_list(value, form, _MAX_STEPS)
            return [_to_fields(step, Step, "a step of a group") for step in value]
        case _:
            check_keys(value)
    return value


def check_keys(keys: Sequence[bytes]) -> None:
    _check_list(keys, "keys", _MAX_KEYS)
    if not all(isinstance(key, bytes) and len(key) == RAW_BYTES["keys"] for key in keys):
        raise InvalidError("a public key is 32 bytes")
    if len(set(keys)) < len(keys):
        raise InvalidError("a key is listed twice")


def _to_fields(operation: object, allowed: UnionType, what: str) -> dict[str, Any]:
    kind = type(operation)
    if not isinstance(operation, allowed):
        raise InvalidError(f"a {kind.__name__} is not {what}")
    layout = BY_TYPE.get(kind) or next(filter(None, map(BY_TYPE.get, kind.__mro__)))
    return {
        layout.name: {
            name: _to_field(form, getattr(operation, own)) for own, name, form in layout.fields
        }
    }


def to_transaction(operation: Operation) -> pb.Transaction:
    return pb.Transaction(**_to_fields(operation, Operation, "an operation that can be submitted"))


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
    if number not in _OUTCOMES:
        raise VerificationError(f"{number} is not an outcome")
    return _OUTCOMES[number]


def failed_step(ended: pb.Receipt | pb.ExecutedTransaction) -> int | None:
    return ended.step if ended.HasField("step") else None


def first_outcome(ended: pb.Receipt | pb.ExecutedTransaction) -> Outcome | None:
    if (ended.outcome == pb.OUTCOME_REPEATED) != bool(ended.first):
        raise VerificationError("a repeated payment has a first outcome, and nothing else has")
    return from_outcome(ended.first) if ended.first else None


def from_event_kind(number: int) -> EventKind:
    if not 1 <= number <= len(EventKind):
        raise VerificationError(f"{number} is not a kind of event")
    return EventKind(number)


def from_receipt(receipt: pb.Receipt) -> Receipt:
    return Receipt(
        receipt.version,
        receipt.index,
        from_outcome(receipt.outcome),
        step=failed_step(receipt),
        first=first_outcome(receipt),
    )


def layout_of(message: pb.Transaction | pb.Group.Step) -> Layout:
    if (name := message.WhichOneof("operation")) not in BY_NAME:
        raise VerificationError("a transaction has an operation that this client does not know")
    return BY_NAME[name]


def _from_field(form: Form, value: Any) -> Any:
    match form:
        case "name" | "optional name" | "number" | "reference":
            return value
        case "block":
            return Blocked(value)
        case "puts":
            return {put.key: put.value for put in value}
        case "steps":
            return tuple(map(from_operation, value))
    return tuple(value)


def from_operation(message: pb.Transaction | pb.Group.Step) -> Any:
    layout = layout_of(message)
    operation = getattr(message, layout.name)
    return layout.type(
        **{own: _from_field(form, getattr(operation, name)) for own, name, form in layout.fields}
    )


def _from_event(event: pb.Event) -> Event:
    kind = from_event_kind(event.kind)
    return Event(kind, event.name, event.amount if kind.has_amount else None)


def from_executed(version: int, index: int, executed: pb.ExecutedTransaction) -> Transaction:
    transaction = executed.transaction
    return Transaction(
        version=version,
        index=index,
        operation=from_operation(transaction),
        client=transaction.client or None,
        sequence=transaction.sequence if transaction.client else None,
        outcome=from_outcome(executed.outcome),
        step=failed_step(executed),
        first=first_outcome(executed),
        abridged=bool(executed.abridged),
        events=tuple(map(_from_event, executed.events)),
        write_set=tuple(
            (write.key, write.value if write.HasField("value") else None)
            for write in executed.write_set
        ),
    )
