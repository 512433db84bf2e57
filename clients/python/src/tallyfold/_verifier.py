"""Follows a node's answers back to the genesis file, which is all that the client trusts."""

import functools
from collections import Counter
from collections.abc import Callable
from contextlib import closing

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from tallyfold._cards import Cards
from tallyfold._coding import (
    encode_header,
    header_hash,
    header_leaf,
    sha256,
    transaction_leaf,
)
from tallyfold._messages import from_header
from tallyfold._nodes import Node, ask_each
from tallyfold.accumulator import Frontier, TreeHead, verify_consistency, verify_inclusion
from tallyfold.config import Genesis, Validator
from tallyfold.errors import TallyfoldError, UnavailableError, VerificationError
from tallyfold.ledger import Header
from tallyfold.v1 import ledger_pb2 as pb
from tallyfold.v1.confirmation_pb2 import Certificate, Confirmation

_VOTE_DOMAIN = b"tallyfold-vote-1"
_FIRST_HEADER_SECONDS = 5.0


def tree_of(header: Header) -> TreeHead:
    return TreeHead(header.accumulator_size, header.accumulator_root)


class Verifier:
    """Any thread may call it."""

    def __init__(
        self, genesis: Genesis, cards: Cards, witness: Callable[[Header, int], None]
    ) -> None:
        """`witness` gets the header and term of each sound certificate, and may refuse it."""
        self._witness = witness
        keys = [validator.public_key for validator in genesis.validators]
        self._genesis = genesis
        self._cards = cards
        self._keys = [Ed25519PublicKey.from_public_bytes(key) for key in keys]
        self._ledger = sha256(genesis.ledger_id.encode()), sha256(b"".join(keys))
        self._first_header: Header | None = None
        # A certificate of 120 validators takes milliseconds to check, and many replies share one.
        self._check_once = functools.lru_cache(maxsize=64)(self._check_certificate)

    def confirm(self, confirmation: Confirmation, version: int) -> Header:
        """Returns the header of `version`, if the confirmation proves it."""
        header = from_header(confirmation.header)
        if header.version != version:
            raise VerificationError(f"version {version} came with the header of {header.version}")
        if (header.ledger, header.validators) != self._ledger:
            raise VerificationError(f"version {version} belongs to another genesis")
        if version == 0 and not confirmation.HasField("certificate"):
            self._first_header = self._first_header or self._ask_for_first_header()
            if header != self._first_header:
                raise VerificationError("version 0 differs from the validators'")
            return header
        certified = self._check_once(confirmation.certificate.SerializeToString())
        if header != certified:
            leaf = header_leaf(header)
            verify_inclusion(tree_of(certified), header.accumulator_size, leaf, confirmation.path)
        self._witness(certified, confirmation.certificate.term)
        return header

    def check_transaction(self, reply: pb.GetTransactionReply, version: int, index: int) -> None:
        tree, first_leaf = self._confirm_with_parent(reply, version)
        verify_inclusion(tree, first_leaf + index, transaction_leaf(reply.executed), reply.path)

    def check_leaves(self, reply: pb.GetLeavesReply, version: int, first_index: int) -> None:
        tree, first_leaf = self._confirm_with_parent(reply, version)
        frontier = Frontier(first_leaf + first_index, reply.frontier)
        for leaf in reply.leaves:
            frontier.append(leaf)
        verify_consistency(frontier.head(), tree, reply.path)

    def _confirm_with_parent(
        self, reply: pb.GetTransactionReply | pb.GetLeavesReply, version: int
    ) -> tuple[TreeHead, int]:
        """The version's accumulator, and the place of its first transaction there."""
        header = self.confirm(reply.confirmation, version)
        parent = from_header(reply.parent)
        if header_hash(parent) != header.parent:
            raise VerificationError(f"version {version} came with the wrong parent")
        return tree_of(header), parent.accumulator_size + 1

    def is_quorum(self, count: int) -> bool:
        return 3 * count > 2 * len(self._keys)

    def _ask_for_first_header(self) -> Header:
        """Nothing is signed before the first block, and an opening state may be too large to hash
        here. But TLS proves which validator is speaking, so a quorum can simply be asked."""

        def ask(validator: Validator) -> Header | None:
            request = pb.GetHeaderRequest(version=0)
            try:
                with closing(Node(validator.endpoint, None, self._cards)) as node:
                    reply = node.call(
                        "GetHeader", request, pb.GetHeaderReply, _FIRST_HEADER_SECONDS
                    )
            except TallyfoldError:
                return None
            return from_header(reply.confirmation.header)

        for header, count in Counter(ask_each(ask, self._genesis.validators)).items():
            if header is not None and self.is_quorum(count):
                return header
        raise UnavailableError("no quorum of validators confirmed version 0")

    def _check_certificate(self, serialized: bytes) -> Header:
        certificate = Certificate.FromString(serialized)
        header = from_header(certificate.header)
        message = _VOTE_DOMAIN + encode_header(header) + certificate.term.to_bytes(8, "big")
        what = f"the certificate of version {header.version}"
        voters = {vote.validator for vote in certificate.votes}
        if not self.is_quorum(len(voters)):
            raise VerificationError(f"{what} has only {len(voters)} of {len(self._keys)} votes")
        if len(voters) != len(certificate.votes) or max(voters) >= len(self._keys):
            raise VerificationError(f"{what} has a repeated or unknown voter")
        for vote in certificate.votes:
            try:
                self._keys[vote.validator].verify(vote.signature, message)
            except InvalidSignature:
                raise VerificationError(f"{what} has a forged vote") from None
        return header
