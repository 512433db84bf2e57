"""What a transaction can do. Fields are in the order of the ledger's bytes.

All but the first three and the last need settlement rules. Times are milliseconds since 1970.
"""

import enum
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field


@dataclass(frozen=True, slots=True)
class Open:
    account: str
    balance: int = 0


@dataclass(frozen=True, slots=True)
class Transfer:
    source: str
    target: str
    amount: int


@dataclass(frozen=True, slots=True)
class Write:
    """Puts and deletes records, all or none. An empty value is a value."""

    puts: Mapping[str, bytes] = field(default_factory=dict)
    deletes: Sequence[str] = ()


@dataclass(frozen=True, slots=True)
class OpenAsset:
    account: str
    asset: str
    balance: int = 0


@dataclass(frozen=True, slots=True)
class Hold:
    """Debits the source at once, and keeps the money for the target."""

    id: str
    source: str
    target: str
    amount: int
    expires: int


@dataclass(frozen=True, slots=True)
class Post:
    """Ends a hold. The target gets the amount, and the source the rest."""

    id: str
    source: str
    target: str
    amount: int


@dataclass(frozen=True, slots=True)
class Void:
    """Ends a hold, and returns all of it."""

    id: str
    source: str
    target: str


@dataclass(frozen=True, slots=True)
class SetOwner:
    prefix: str
    threshold: int
    keys: Sequence[bytes]


@dataclass(frozen=True, slots=True)
class Forget:
    """Frees a payment's id, once its `keep_until` has passed."""

    id: str


class Blocked(enum.IntEnum):
    NONE = 0
    DEBITS = 1
    CREDITS = 2
    BOTH = 3


@dataclass(frozen=True, slots=True)
class Terms:
    """Replaces an account's credit limit and block. Name the asset unless its issuer sends this."""

    account: str
    credit: int
    block: Blocked
    asset: str = ""


@dataclass(frozen=True, slots=True)
class Close:
    account: str


@dataclass(frozen=True, slots=True)
class Declare:
    asset: str
    scale: int


@dataclass(frozen=True, slots=True)
class Mint:
    asset: str
    target: str
    amount: int


@dataclass(frozen=True, slots=True)
class Burn:
    asset: str
    source: str
    amount: int


Step = (
    Open
    | Transfer
    | Write
    | OpenAsset
    | Hold
    | Post
    | Void
    | SetOwner
    | Forget
    | Terms
    | Close
    | Declare
    | Mint
    | Burn
)


@dataclass(frozen=True, slots=True)
class Group:
    """All of its steps take effect, or none."""

    reference: str = field(default="", kw_only=True)
    steps: Sequence[Step]


@dataclass(frozen=True, slots=True)
class Payment:
    """A group that runs once for its id, even if a step fails. `Client.pay` makes these."""

    id: str
    keep_until: int
    steps: Sequence[Step]


@dataclass(frozen=True, slots=True)
class Tick:
    """Raises the ledger's time. Only the network makes one."""

    time: int


@dataclass(frozen=True, slots=True)
class Cover:
    """Signs the next `count` transactions. A client that has signers makes its own."""

    count: int
    expires: int
    keys: Sequence[bytes]
    signatures: Sequence[bytes]


@dataclass(frozen=True, slots=True)
class Change:
    """Gives the next epoch's validators and rules. Only `tallyfold members` makes one."""

    epoch: int
    validators: Sequence[bytes]
    rules: int  # Plus 65,536 times the members' protocol, once a change has named one.
    registrar_threshold: int
    registrar_keys: Sequence[bytes]
    previous: Sequence[bytes]  # The validators of the epoch that it ends.
    consents: Sequence[bytes]  # Each is a key and its signature.


Operation = Step | Group | Payment
