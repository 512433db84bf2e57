"""The validators of each epoch, each proved by a handover from those before.

docs/reference/member-formats.md has the bytes."""

from collections.abc import Sequence
from dataclasses import dataclass

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from tallyfold._coding import HASH_BYTES, Reader, encode_header, sha256
from tallyfold.config import Genesis
from tallyfold.errors import InvalidError, VerificationError
from tallyfold.ledger import HEADER_BYTES, Header

_VOTE_DOMAIN = b"tallyfold-vote-1"
_CLOSING_DOMAIN = b"tallyfold-close-1"
SIGNATURE_BYTES = 64

Signatures = Sequence[tuple[int, bytes]]  # Each with its validator's place in the list.


@dataclass(frozen=True)
class Epoch:
    number: int
    keys: Sequence[bytes]
    ledger: bytes
    hash: bytes  # What its headers have as `validators`.
    handed_over: Header | None = None  # The last of the epoch before.
    handed_over_in: int = 0  # The term of that one's certificate.

    def is_quorum(self, count: int) -> bool:
        return 3 * count > 2 * len(self.keys)

    def check_votes(self, header: Header, term: int, votes: Signatures) -> None:
        what = f"the certificate of version {header.version}"
        if (header.ledger, header.validators) != (self.ledger, self.hash):
            raise VerificationError(f"{what} is not by the validators of epoch {self.number}")
        if self.handed_over and header.version <= self.handed_over.version:
            raise VerificationError(f"{what} is from before its epoch")
        self.check_quorum(what, _VOTE_DOMAIN + encode_header(header) + term.to_bytes(8), votes)

    def check_quorum(self, what: str, message: bytes, votes: Signatures) -> None:
        voters = {place for place, _ in votes}
        if not self.is_quorum(len(voters)):
            raise VerificationError(f"{what} has only {len(voters)} of {len(self.keys)} votes")
        if len(voters) != len(votes) or max(voters) >= len(self.keys):
            raise VerificationError(f"{what} has a repeated or unknown voter")
        for place, signature in votes:
            try:
                Ed25519PublicKey.from_public_bytes(self.keys[place]).verify(signature, message)
            except InvalidSignature:
                raise VerificationError(f"{what} has a forged vote") from None

    def hand_over(self, handover: bytes) -> "Epoch":
        """The next epoch, if this is a genuine handover to it."""
        reader = Reader(handover)

        def count() -> range:
            return range(min(reader.varint(), len(handover) // HASH_BYTES))

        def signatures() -> Signatures:
            return [(reader.varint(), reader.raw(SIGNATURE_BYTES)) for _ in count()]

        try:
            if reader.varint() != self.number + 1:
                raise VerificationError("the handover is to another epoch")
            keys = [reader.raw(HASH_BYTES) for _ in count()]
            _rules = reader.varint(), reader.varint(), reader.raw(reader.varint() * HASH_BYTES)
            record = reader.so_far()
            header = Header.from_bytes(reader.raw(HEADER_BYTES))
            term = int.from_bytes(reader.raw(8))
            self.check_votes(header, term, signatures())
            closed = _CLOSING_DOMAIN + encode_header(header) + record
            self.check_quorum("the handover", closed, signatures())
        except (IndexError, InvalidError, RecursionError):
            raise VerificationError("the handover is malformed") from None
        return Epoch(self.number + 1, keys, self.ledger, sha256(record), header, term)


class Epochs:
    """Any thread may call it."""

    def __init__(self, genesis: Genesis) -> None:
        keys = [validator.public_key for validator in genesis.validators]
        ledger = sha256(genesis.ledger_id.encode())
        # It only grows, so it needs no lock that a fork could leave held.
        self._by_number = {0: Epoch(0, keys, ledger, sha256(b"".join(keys)))}

    @property
    def newest(self) -> Epoch:
        return self._by_number[len(self._by_number) - 1]

    def all(self) -> list[Epoch]:
        return [self._by_number[number] for number in range(len(self._by_number))]

    def knows(self, header: Header) -> bool:
        return any(epoch.hash == header.validators for epoch in self.all())

    def learn(self, handover: bytes) -> bool:
        """Ignores all but the next genuine one."""
        try:
            epoch = self.newest.hand_over(handover)
        except VerificationError:
            return False
        return self._by_number.setdefault(epoch.number, epoch) is epoch
