"""The Python client's proof checks, against trees built here from their definitions."""

import hashlib
import itertools

import pytest
from tallyfold import VerificationError
from tallyfold.accumulator import (
    EMPTY_ROOT,
    Frontier,
    TreeHead,
    frontier_from_consistency,
    verify_consistency,
    verify_inclusion,
)
from tallyfold.state_proof import verify_state_proof


def sha256(data):
    return hashlib.sha256(data).digest()


def split(leaves):
    middle = 1 << (len(leaves) - 1).bit_length() - 1
    return leaves[:middle], leaves[middle:]


def log_root(leaves):
    if len(leaves) < 2:
        return sha256(b"\0" + leaves[0] if leaves else b"")
    return sha256(b"\1" + b"".join(map(log_root, split(leaves))))


def log_path(count, leaves, stop, whole=True):
    """RFC 6962's PATH to the last of `count` leaves, or its PROOF for that many."""
    if len(leaves) == (1 if stop == "leaf" else count):
        return [] if whole or stop == "leaf" else [log_root(leaves)]
    left, right = split(leaves)
    if count <= len(left):
        return [*log_path(count, left, stop, whole), log_root(right)]
    return [*log_path(count - len(left), right, stop, False), log_root(left)]


def altered(path):
    yield [*path, bytes(32)]
    for i, item in enumerate(path):
        yield path[:i] + path[i + 1 :]
        yield [*path[:i], sha256(item), *path[i + 1 :]]


@pytest.mark.parametrize("size", [1, 2, 3, 7, 8, 13, 22])
def test_accumulator_proofs(size):
    leaves = [b"leaf %d" % i for i in range(size)]
    tree = TreeHead(size, log_root(leaves))
    for count in range(1, size + 1):
        older = TreeHead(count, log_root(leaves[:count]))
        path, proof = log_path(count, leaves, "leaf"), log_path(count, leaves, "edge")
        verify_inclusion(tree, count - 1, leaves[count - 1], path)
        verify_consistency(older, tree, proof)
        with pytest.raises(VerificationError):
            verify_inclusion(tree, count, leaves[count - 1], path)
        with pytest.raises(VerificationError):
            verify_consistency(TreeHead(count, bytes(32)), tree, proof)
        for wrong in altered(path):
            with pytest.raises(VerificationError):
                verify_inclusion(tree, count - 1, leaves[count - 1], wrong)
        for wrong in altered(proof):
            with pytest.raises(VerificationError):
                verify_consistency(older, tree, wrong)

        frontier = frontier_from_consistency(older, tree, proof) if count < size else Frontier()
        for leaf in leaves[count % size :]:
            frontier.append(leaf)
        assert frontier.head() == tree


def test_an_empty_accumulator_has_only_one_root():
    empty, wrong, one = TreeHead(0, EMPTY_ROOT), TreeHead(0, bytes(32)), TreeHead(1, bytes(32))
    verify_consistency(empty, empty, [])
    verify_consistency(empty, one, [])
    for older, newer in ((wrong, wrong), (empty, wrong), (wrong, empty), (wrong, one)):
        with pytest.raises(VerificationError):
            verify_consistency(older, newer, [])


def field(number, data):
    length = bytes([len(data)] if len(data) < 128 else [len(data) % 128 + 128, len(data) // 128])
    return bytes([number << 3 | 2]) + length + data if data else b""


def state_tree(keys, depth=0):
    """The root, and each key's ExistenceProof up to it. Every key is its own value."""
    if not keys:
        return bytes(32), {}
    if len(keys) == 1:
        (key,) = keys
        proof = field(1, key) + field(2, key) + field(3, b"\x08\1\x10\1\x18\1" + field(5, b"\0"))
        return sha256(b"\0" + sha256(key) * 2), {key: proof}
    right_keys = {key for key in keys if int.from_bytes(sha256(key)) >> 255 - depth & 1}
    left, lefts = state_tree(keys - right_keys, depth + 1)
    right, rights = state_tree(right_keys, depth + 1)
    from_left = field(4, b"\x08\1" + field(2, b"\1") + field(3, right))
    from_right = field(4, b"\x08\1" + field(2, b"\1" + left))
    proofs = {key: proof + from_left for key, proof in lefts.items()}
    proofs |= {key: proof + from_right for key, proof in rights.items()}
    return sha256(b"\1" + left + right), proofs


# ICS-23's own vectors name the absent key by its hash, and a node names it as it is.
@pytest.mark.parametrize("name", [bytes, sha256])
@pytest.mark.parametrize("size", [1, 2, 3, 12])
def test_only_the_true_neighbours_show_absence(size, name):
    keys = sorted((b"key %d" % i for i in range(size)), key=sha256)
    root, proofs = state_tree(set(keys))
    for key in (b"key %d" % i for i in range(size + 12)):
        before = [None] + [other for other in keys if sha256(other) < sha256(key)]
        after = [other for other in keys if sha256(other) > sha256(key)] + [None]
        for left, right in itertools.product([None, *keys], repeat=2):
            neighbours = field(2, proofs.get(left, b"")) + field(3, proofs.get(right, b""))
            proof = field(2, field(1, name(key)) + neighbours)
            if key not in keys and (left, right) == (before[-1], after[0]):
                assert verify_state_proof(root, key, proof) is None
            else:
                with pytest.raises(VerificationError):
                    verify_state_proof(root, key, proof)


def test_no_changed_or_shortened_proof_shows_presence():
    root, proofs = state_tree({b"key %d" % i for i in range(12)})
    proof = field(1, proofs[b"key 0"])
    assert verify_state_proof(root, b"key 0", proof) == b"key 0"
    wrong = [field(1, proofs[b"key 1"]), proof + b"\0"]
    for i in range(len(proof)):
        wrong += [proof[:i], proof[:i] + bytes([proof[i] ^ 1]) + proof[i + 1 :]]
    for attempt in wrong:
        with pytest.raises(VerificationError):
            verify_state_proof(root, b"key 0", attempt)
