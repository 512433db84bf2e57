"""The values that the client takes and returns."""

import enum
import struct
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Generic, Self, TypeVar

from tallyfold._outcomes import Outcome as Outcome
from tallyfold._outcomes import Receipt as Receipt
from tallyfold.errors import InvalidError
from tallyfold.operations import Blocked, Change, Cover, Tick
from tallyfold.operations import Open as Open
from tallyfold.operations import Operation as Operation
from tallyfold.operations import Transfer as Transfer
from tallyfold.operations import Write as Write

T = TypeVar("T")

_HEADER = struct.Struct(">32s32sQ32s32s32s32sQ")
HEADER_BYTES = _HEADER.size


class EventKind(enum.Enum):
    OPENED = 1
    DEBITED = 2
    CREDITED = 3
    PUT = 4
    DELETED = 5
    HELD = 6
    RELEASED = 7
    OWNED = 8
    CHANGED = 9
    MINTED = 10
    BURNED = 11
    TERMS_SET = 12
    CLOSED = 13
    DECLARED = 14
    FORGOTTEN = 15

    @property
    def has_amount(self) -> bool:
        without = (EventKind.PUT, EventKind.DELETED, EventKind.OWNED)
        return self not in without and self.value < EventKind.TERMS_SET.value


@dataclass(frozen=True, slots=True)
class Event:
    kind: EventKind
    name: str  # An account, a record's key, an id, a prefix or an asset.
    amount: int | None


@dataclass(frozen=True, slots=True)
class Transaction:
    """A committed transaction, with all that it did."""

    version: int
    index: int
    operation: Operation | Tick | Cover | Change
    client: str | None
    sequence: int | None
    outcome: Outcome
    events: tuple[Event, ...]
    # State keys with their stored values, or None for a deletion.
    write_set: tuple[tuple[bytes, bytes | None], ...]
    step: int | None = None  # The one that made a group fail, from 0.
    first: Outcome | None = None  # As in a Receipt.
    abridged: bool = False  # A scoped reader was shown only part of it, which nothing proves.


@dataclass(frozen=True, slots=True)
class Header:
    """What the validators sign for a version."""

    ledger: bytes
    validators: bytes
    version: int
    parent: bytes
    block: bytes
    state_root: bytes
    accumulator_root: bytes
    accumulator_size: int

    def to_bytes(self) -> bytes:
        """The canonical bytes, which are also the form to save it in."""
        before = (self.ledger, self.validators)
        after = (self.parent, self.block, self.state_root, self.accumulator_root)
        # `struct` would pad or cut a hash of the wrong length, so two headers had one encoding.
        try:
            if any(len(digest) != 32 for digest in before + after):
                raise InvalidError("a header's hashes are 32 bytes each")
            return _HEADER.pack(*before, self.version, *after, self.accumulator_size)
        except (TypeError, struct.error) as error:
            raise InvalidError(f"a header is malformed: {error}") from None

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        try:
            if len(data) != _HEADER.size:
                raise InvalidError(f"a header is {_HEADER.size} bytes, not {len(data)}")
            return cls(*_HEADER.unpack(data))
        except TypeError:
            raise InvalidError(f"a saved header is bytes, not a {type(data).__name__}") from None


@dataclass(frozen=True, slots=True)
class Block:
    """One committed version."""

    header: Header
    transactions: tuple[Transaction, ...]

    @property
    def version(self) -> int:
        return self.header.version


@dataclass(frozen=True, slots=True)
class Versioned(Generic[T]):
    """What a key held at a version. The value is None if the key was absent."""

    version: int
    value: T | None


@dataclass(frozen=True, slots=True)
class Entry:
    """A debit, a credit, or an account's opening, terms or closing."""

    version: int
    index: int  # Of its transaction.
    amount: int  # Negative for a debit.
    counterparty: str | None  # Only transfers and holds have one.
    balance: int  # After this entry.
    time: int | None = None  # The ledger time of its version, if there is any.
    reference: str = ""  # Its group's, or its payment's id.
    kind: str = field(default="", compare=False)  # Its operation, such as "transfer" or "void".
    id: str = field(default="", compare=False)  # Its hold's, or else its payment's.
    drawn: int = 0  # The credit that is drawn after this entry.


@dataclass(frozen=True, slots=True)
class Account:
    balance: int
    asset: str  # Empty for the unnamed asset.
    credit: int = 0
    drawn: int = 0  # The balance is zero unless this is.
    held: int = 0  # By the holds from it that were placed under rules 2.
    holds: int = 0  # How many such holds are from it or to it.
    block: Blocked = Blocked.NONE
    declared: bool = False  # It counts towards its asset's supply.
    closed: bool = False


@dataclass(frozen=True, slots=True)
class Paid:
    """A payment that has run, and so was paid or refused for good."""

    receipt: Receipt
    time: int
    keep_until: int
    content: bytes  # The SHA-256 of its count and steps.


@dataclass(frozen=True, slots=True)
class Supply:
    amount: int
    scale: int


@dataclass(frozen=True, slots=True)
class Held:
    amount: int
    expires: int


@dataclass(frozen=True, slots=True)
class Owner:
    threshold: int  # How many of the keys must sign.
    keys: tuple[bytes, ...]


@dataclass(frozen=True, slots=True)
class Rules:
    number: int
    registrar: Owner | None


@dataclass(frozen=True, slots=True)
class VersionAt:
    """The last version by some time."""

    version: int
    time: int  # Its own.
    final: bool  # A later version is past the time that was asked for.


@dataclass(frozen=True, slots=True)
class Snapshot:
    """Several keys at one version. An absent key maps to None."""

    version: int
    accounts: Mapping[str, int | None]
    records: Mapping[str, bytes | None]
    clients: Mapping[str, int | None]  # Each one's last sequence number.


@dataclass(frozen=True, slots=True)
class NodeStatus:
    """What a node says of itself. Nothing proves it."""

    name: str
    # "serving" if it answers reads, "denied" if it refuses this identity, and "down" if it did not
    # answer at all.
    state: str
    reason: str
    version: int | None
