"""The transactions that nodes show a scoped certificate only part of."""

from tallyfold._coding import HASH_BYTES, Reader, sha256, varint
from tallyfold._layouts import BY_NAME, HAS_SENDER
from tallyfold.accumulator import LeafHash
from tallyfold.errors import VerificationError
from tallyfold.ledger import Header
from tallyfold.state_proof import verify_state_proof

_ABRIDGED_KIND = b"\x02"
_OK = b"\x00"
_NUMBER_BYTES = 8


def is_abridged(leaf: bytes) -> bool:
    return leaf.startswith(_ABRIDGED_KIND)


def claimed_hash(leaf: bytes) -> LeafHash:
    """What an abridged leaf says that the true one hashes to."""
    return LeafHash(leaf[-HASH_BYTES:])


def check_paid(leaf: bytes, header: Header, index: int, proof: bytes) -> None:
    """Checks that the state shows the leaf's payment to have been made at its place."""
    try:
        parts = Reader(leaf[1:])
        content, outcome = Reader(parts.string()), parts.string()
        kind = content.byte()
        if kind & HAS_SENDER:
            content.string()
            content.varint()
        key, keep_until = b"p/" + content.string(), content.varint()
        kept = Reader(verify_state_proof(header.state_root, key, proof) or b"")
        kept_until = int.from_bytes(kept.raw(_NUMBER_BYTES), "big")
        expected = sha256(content.rest()) + varint(header.version) + varint(index)
        is_same = kept.raw(len(expected)) == expected and kept_until >= keep_until
        kept.varint()  # When it ran.
        is_payment = kind & ~HAS_SENDER == BY_NAME["payment"].kind
        if is_payment and is_same and outcome == kept.rest() == _OK:
            return
    except (IndexError, RecursionError):
        pass
    raise VerificationError("the state does not show the payment of an abridged leaf")
