"""Makes covers, and finds out why one failed.

The outcome `unsigned` shows nothing, since any node can strip a cover and keep the signed copy. So
the reason is taken from the state, which also shows when no signed copy can run any more.
"""

import time
from collections.abc import Sequence
from dataclasses import dataclass

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from tallyfold._messages import check_keys, from_operation
from tallyfold._reads import RULES, TIME, as_number, as_owner, as_rules
from tallyfold.errors import DeniedError, InvalidError
from tallyfold.ledger import Owner
from tallyfold.signing import Batch, Signer
from tallyfold.v1 import ledger_pb2 as pb


@dataclass(frozen=True)
class Standing:
    """A client's name at one version."""

    last_sequence: int = 0
    time: int = 0
    owner: Owner | None = None

    def accepts(self, keys: Sequence[bytes]) -> bool:
        return self.owner is not None and len({*keys} & {*self.owner.keys}) >= self.owner.threshold


def standing_keys(name: str) -> list[pb.Key]:
    prefix = name.partition("/")[0]
    return [pb.Key(client=name), TIME, pb.Key(owner=prefix) if prefix else RULES]


def as_standing(name: str, stored: Sequence[bytes | None]) -> Standing:
    owner = None
    if name.startswith("/"):
        owner = rules.registrar if (rules := as_rules(stored[2])) else None
    elif "/" in name:
        owner = as_owner(stored[2])
    return Standing(as_number(stored[0]) or 0, as_number(stored[1]) or 0, owner)


class NoCoverError(DeniedError):
    """No good cover can be made, so the request was not sent."""


class UnsignedError(DeniedError):
    """A request ended as unsigned, for a reason that `standing` shows."""

    standing: Standing


def cannot_sign(name: str) -> str:
    return f"the client's signers are not those of an owner of {name!r}"


@dataclass(frozen=True)
class Covers:
    ledger: bytes
    signers: Sequence[Signer]
    seconds: float

    @property
    def keys(self) -> list[bytes]:
        return [signer.public_key for signer in self.signers]

    def check(self, cosigners: Sequence[Signer]) -> None:
        if not isinstance(self.signers, Sequence) or not isinstance(cosigners, Sequence):
            raise InvalidError("expected a list of signers")
        if self.signers:
            check_keys([getattr(each, "public_key", b"") for each in (*self.signers, *cosigners)])
        elif cosigners:
            raise InvalidError("only a client that has signers takes cosigners")

    def make(
        self, transactions: Sequence[pb.Transaction], cosigners: Sequence[Signer], ledger_time: int
    ) -> pb.Cover:
        signers, first = [*self.signers, *cosigners], transactions[0]
        keys = tuple(signer.public_key for signer in signers)
        expires = max(time.time_ns() // 10**6, ledger_time) + int(self.seconds * 1000)
        operations = tuple(map(from_operation, transactions))
        batch = Batch(self.ledger, first.client, first.sequence, operations, expires, keys)
        cover, message = (
            pb.Cover(count=len(operations), expires=expires, keys=keys),
            batch.message(),
        )
        for key, signer in zip(keys, signers, strict=True):
            try:
                cover.signatures.append(signer.sign(batch))
                Ed25519PublicKey.from_public_bytes(key).verify(cover.signatures[-1], message)
            except Exception as error:
                raise NoCoverError(f"the key {key.hex()} did not sign: {error!r}") from error
        return cover
