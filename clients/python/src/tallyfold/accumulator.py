"""Checks RFC 6962 proofs about the accumulator. Proofs list their hashes from the bottom up."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass

from tallyfold._coding import HASH_BYTES, sha256
from tallyfold.errors import VerificationError

EMPTY_ROOT = sha256(b"")


@dataclass(frozen=True)
class TreeHead:
    size: int
    root: bytes


class LeafHash(bytes):
    """Stands for a leaf of which only the hash is known."""


def _leaf_hash(leaf: bytes) -> bytes:
    return bytes(leaf) if isinstance(leaf, LeafHash) else sha256(b"\x00" + leaf)


def _node_hash(left: bytes, right: bytes) -> bytes:
    if len(left) != HASH_BYTES or len(right) != HASH_BYTES:
        raise VerificationError("an accumulator proof holds something that is not a hash")
    return sha256(b"\x01" + left + right)


class Frontier:
    """The roots of a tree's largest complete subtrees, which are enough to go on appending."""

    def __init__(self, size: int = 0, peaks: Sequence[bytes] = ()) -> None:
        if len(peaks) != size.bit_count():
            raise VerificationError(
                f"an accumulator of {size} leaves cannot have {len(peaks)} peaks"
            )
        self._size = size
        self._peaks = list(peaks)

    def copy(self) -> "Frontier":
        return Frontier(self._size, self._peaks)

    def append(self, leaf: bytes) -> None:
        self._add(_leaf_hash(leaf), 1)

    def fill_to(self, size: int, roots: Iterator[bytes]) -> None:
        """Grows by the largest complete subtrees that fit, taking a root for each."""
        if size < self._size:
            raise VerificationError("the leaves of an accumulator proof are out of order")
        while self._size < size:
            bits = self._size | 1 << (size - self._size).bit_length() - 1
            self._add(next(roots, b""), bits & -bits)

    def _add(self, node: bytes, width: int) -> None:
        carry = self._size // width
        while carry & 1:
            node = _node_hash(self._peaks.pop(), node)
            carry >>= 1
        self._peaks.append(node)
        self._size += width

    def head(self) -> TreeHead:
        root = self._peaks[-1] if self._peaks else EMPTY_ROOT
        for peak in reversed(self._peaks[:-1]):
            root = _node_hash(peak, root)
        return TreeHead(self._size, root)


def _climb(
    node: bytes, index: int, last_index: int, proof: Sequence[bytes]
) -> tuple[bytes, list[bytes]]:
    """Climbs from one node of a level. Returns the root, and the siblings met on the left."""
    siblings = list(reversed(proof))
    on_left = []
    while last_index > 0:
        # The last node of a level moves up alone if it has no sibling.
        if index & 1 or index < last_index:
            if not siblings:
                raise VerificationError("an accumulator proof is too short")
            sibling = siblings.pop()
            if index & 1:
                on_left.append(sibling)
            node = _node_hash(sibling, node) if index & 1 else _node_hash(node, sibling)
        index >>= 1
        last_index >>= 1
    if siblings:
        raise VerificationError("an accumulator proof is too long")
    return node, on_left


def verify_inclusion(tree: TreeHead, index: int, leaf: bytes, proof: Sequence[bytes]) -> None:
    """Checks that `leaf`, which is bytes and not their hash, lies at `index`."""
    if index >= tree.size or _climb(_leaf_hash(leaf), index, tree.size - 1, proof)[0] != tree.root:
        raise VerificationError(f"the proof does not place leaf {index} in the accumulator")


def verify_leaves(tree: TreeHead, leaves: Iterable[tuple[int, bytes]], between: bytes) -> None:
    """Checks leaves at ascending indexes, given the roots of the subtrees around them."""
    roots = (between[at : at + HASH_BYTES] for at in range(0, len(between), HASH_BYTES))
    frontier = Frontier()
    for index, leaf in leaves:
        frontier.fill_to(index, roots)
        frontier.append(leaf)
    frontier.fill_to(tree.size, roots)
    if next(roots, None) is not None or frontier.head() != tree:
        raise VerificationError("the proof does not place the leaves in the accumulator")


def frontier_from_consistency(older: TreeHead, newer: TreeHead, proof: Sequence[bytes]) -> Frontier:
    """Checks that `newer` extends a smaller `older`, and returns the frontier of `older`."""
    if older == TreeHead(0, EMPTY_ROOT) and not proof and (newer.size > 0 or newer == older):
        return Frontier()
    if 0 < older.size < newer.size and proof:
        # The proof opens with the old tree's last peak, unless that is the old root itself.
        peak, *siblings = [older.root, *proof] if older.size.bit_count() == 1 else proof
        level = (older.size & -older.size).bit_length() - 1
        root, peaks = _climb(peak, (older.size - 1) >> level, (newer.size - 1) >> level, siblings)
        frontier = Frontier(older.size, [*reversed(peaks), peak])
        if root == newer.root and frontier.head() == older:
            return frontier
    raise VerificationError(
        f"the proof does not extend the accumulator from {older.size} leaves to {newer.size}"
    )


def verify_consistency(older: TreeHead, newer: TreeHead, proof: Sequence[bytes]) -> None:
    """Checks that the leaves of `older` are the first leaves of `newer`."""
    if older != newer or proof or older.size == 0:
        frontier_from_consistency(older, newer, proof)
