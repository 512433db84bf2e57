"""Owners' keys, and the batches that they sign."""

import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol, Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from google.protobuf.message import DecodeError

from tallyfold._coding import HASH_BYTES, counted, encode_field, encode_transaction, sha256, varint
from tallyfold._messages import from_operation, to_transaction
from tallyfold.config import StrPath
from tallyfold.errors import InvalidError, VerificationError
from tallyfold.operations import Operation
from tallyfold.v1 import ledger_pb2 as pb

_COVER_DOMAIN = b"tallyfold-cover-1"


@dataclass(frozen=True, slots=True)
class Batch:
    """All that a signature approves."""

    ledger: bytes  # As in a header.
    client: str
    first_sequence: int
    operations: Sequence[Operation]
    expires: int
    keys: Sequence[bytes]  # Of all who sign.

    def message(self) -> bytes:
        """What each key signs, with Ed25519."""
        terms = (
            varint(len(self.operations)) + varint(self.expires) + encode_field("keys", self.keys)
        )
        transactions = b"".join(counted(encode_transaction(each)) for each in self._transactions())
        return _COVER_DOMAIN + self.ledger + sha256(terms + transactions)

    def to_bytes(self) -> bytes:
        """The form in which to send it to a cosigner."""
        cover = pb.Cover(count=len(self.operations), expires=self.expires, keys=self.keys)
        request = pb.SubmitRequest(
            transactions=[pb.Transaction(cover=cover), *self._transactions()]
        )
        return self.ledger + request.SerializeToString()

    @classmethod
    def from_bytes(cls, data: bytes) -> Self:
        try:
            head, first, *rest = pb.SubmitRequest.FromString(data[HASH_BYTES:]).transactions
            operations = tuple(map(from_operation, [first, *rest]))
        except (DecodeError, TypeError, ValueError, VerificationError) as error:
            raise InvalidError(f"a batch is malformed: {error}") from None
        terms = head.cover.expires, tuple(head.cover.keys)
        return cls(data[:HASH_BYTES], first.client, first.sequence, operations, *terms)

    def _transactions(self) -> list[pb.Transaction]:
        transactions = list(map(to_transaction, self.operations))
        for sequence, transaction in enumerate(transactions, self.first_sequence):
            transaction.client, transaction.sequence = self.client, sequence
        return transactions


class Signer(Protocol):
    """A key, which may be in a hardware module or at another bank."""

    @property
    def public_key(self) -> bytes: ...

    def sign(self, batch: Batch) -> bytes:
        """Signs `batch.message()`, or raises to decline."""


class SigningKey:
    """A signer whose secret is in this process."""

    def __init__(self, seed: bytes) -> None:
        if not isinstance(seed, bytes) or len(seed) != 32:
            raise InvalidError("a signing key's seed is 32 bytes")
        self._key = Ed25519PrivateKey.from_private_bytes(seed)
        self.public_key = self._key.public_key().public_bytes_raw()

    @classmethod
    def generate(cls) -> Self:
        return cls(secrets.token_bytes(32))

    @classmethod
    def load(cls, path: StrPath) -> Self:
        """Reads a file that `tallyfold keygen` wrote."""
        try:
            return cls(bytes.fromhex(Path(path).read_text()))
        except (OSError, ValueError) as error:
            raise InvalidError(f"{path}: {error}") from None

    def sign(self, batch: Batch) -> bytes:
        return self._key.sign(batch.message())
