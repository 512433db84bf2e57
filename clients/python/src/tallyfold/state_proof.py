"""Checks ICS-23 proofs of presence and absence under the stock SmtSpec."""

from dataclasses import dataclass

from tallyfold._coding import HASH_BYTES, ZERO_HASH, sha256
from tallyfold.errors import VerificationError

_PATH_BITS = 256

# SmtSpec leaves no choice in these protobuf bytes: the LeafOp, and each InnerOp up to its sibling.
_LEAF_OP = bytes.fromhex("0801 1001 1801 2a0100")
_HASHED_LEAF_OP = bytes.fromhex("0801 2a0100")  # A scoped reader gets only its neighbours' hashes.
_BEFORE_LEFT_SIBLING = bytes.fromhex("2225 0801 122101")
_BEFORE_RIGHT_SIBLING = bytes.fromhex("2227 0801 120101 1a20")


class _Reader:
    """Reads untrusted bytes. Running out of them is a VerificationError."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self._position = 0

    @property
    def done(self) -> bool:
        return self._position == len(self._data)

    def take(self, count: int) -> bytes:
        start = self._position
        self._position += count
        if self._position > len(self._data):
            raise VerificationError("a state proof is cut short")
        return self._data[start : self._position]

    def take_if(self, expected: bytes) -> bool:
        found = self._data.startswith(expected, self._position)
        if found:
            self._position += len(expected)
        return found

    def varint(self) -> int:
        number = 0
        for shift in range(0, 64, 7):
            byte = self.take(1)[0]
            number |= (byte & 0x7F) << shift
            if byte < 0x80:
                return number
        raise VerificationError("a state proof holds an overlong number")


@dataclass(frozen=True)
class _Leaf:
    key: bytes
    value: bytes
    path: int
    siblings: list[bytes]  # From the root's children down.

    def goes_right(self, depth: int) -> bool:
        return bool(self.path >> (_PATH_BITS - 1 - depth) & 1)

    def is_outermost(self, top: int, *, right: bool) -> bool:
        """Whether nothing lies further to that side in the subtree at depth `top`."""
        return all(
            self.goes_right(depth) == right or self.siblings[depth] == ZERO_HASH
            for depth in range(top, len(self.siblings))
        )


def _path_of(key: bytes) -> int:
    return int.from_bytes(sha256(key), "big")


def _field(reader: _Reader, number: int) -> bytes:
    """Reads a length-delimited field if it comes next. Protobuf leaves an empty one out."""
    return reader.take(reader.varint()) if reader.take_if(bytes([number << 3 | 2])) else b""


def _require(condition: bool, complaint: str) -> None:
    if not condition:
        raise VerificationError(f"a state proof {complaint}")


def _verify_leaf(root: bytes, existence_proof: bytes, *, is_neighbour: bool = False) -> _Leaf:
    reader = _Reader(existence_proof)
    key, value, leaf_op = _field(reader, 1), _field(reader, 2), _field(reader, 3)
    are_hashes = (
        is_neighbour and leaf_op == _HASHED_LEAF_OP and len(key) == len(value) == HASH_BYTES
    )
    _require(are_hashes or leaf_op == _LEAF_OP, "does not follow SmtSpec")
    key_hash, value_hash = (key, value) if are_hashes else (sha256(key), sha256(value))
    node = sha256(b"\x00" + key_hash + value_hash)
    siblings = []
    while not reader.done:
        on_left = reader.take_if(_BEFORE_LEFT_SIBLING)
        _require(on_left or reader.take_if(_BEFORE_RIGHT_SIBLING), "does not follow SmtSpec")
        sibling = reader.take(HASH_BYTES)
        node = sha256(b"\x01" + (sibling + node if on_left else node + sibling))
        siblings.append(sibling)
    _require(node == root, "does not lead to the state root")
    return _Leaf(key, value, int.from_bytes(key_hash, "big"), siblings[::-1])


def _verify_absence(root: bytes, key: bytes, non_existence_proof: bytes) -> None:
    reader = _Reader(non_existence_proof)
    # ICS-23 gives this field no meaning. Some provers put the key there, and some its hash.
    _field(reader, 1)
    left, right = (
        _verify_leaf(root, proof, is_neighbour=True) if proof else None
        for proof in (_field(reader, 2), _field(reader, 3))
    )
    _require(reader.done and bool(left or right), "is malformed")

    path = _path_of(key)
    below_fork = _PATH_BITS + 1 - (left.path ^ right.path).bit_length() if left and right else 0
    if left:
        adjacent = left.path < path and left.is_outermost(below_fork, right=True)
        _require(adjacent, "has the wrong left neighbour")
    if right:
        adjacent = path < right.path and right.is_outermost(below_fork, right=False)
        _require(adjacent, "has the wrong right neighbour")


def verify_state_proof(root: bytes, key: bytes, commitment_proof: bytes) -> bytes | None:
    """Returns the stored value that the proof shows for a state key, or None for its absence."""
    reader = _Reader(commitment_proof)
    existence = _field(reader, 1)
    non_existence = b"" if existence else _field(reader, 2)
    _require(reader.done, "is malformed")
    if not existence:
        _verify_absence(root, key, non_existence)
        return None
    leaf = _verify_leaf(root, existence)
    _require(leaf.key == key, "is for another key")
    return leaf.value
