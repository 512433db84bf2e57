"""Follows a node's answers back to the genesis file, which is all that the client trusts."""

import functools
from collections import Counter
from collections.abc import Callable
from contextlib import closing

from tallyfold._abridged import check_paid, claimed_hash, is_abridged
from tallyfold._cards import Cards
from tallyfold._coding import (
    header_hash,
    header_leaf,
)
from tallyfold._messages import from_header
from tallyfold._nodes import Node, ask_each
from tallyfold.accumulator import Frontier, TreeHead, verify_consistency, verify_inclusion
from tallyfold.config import Endpoint
from tallyfold.errors import TallyfoldError, UnavailableError, VerificationError
from tallyfold.ledger import Header
from tallyfold.v1 import ledger_pb2 as pb
from tallyfold.v1.confirmation_pb2 import Certificate, Confirmation

_ASKING_SECONDS = 5.0


def tree_of(header: Header) -> TreeHead:
    return TreeHead(header.accumulator_size, header.accumulator_root)


class Verifier:
    """Any thread may call it."""

    def __init__(self, cards: Cards, witness: Callable[[Header, int], None]) -> None:
        """`witness` gets the header and term of each sound certificate, and may refuse it."""
        self._witness = witness
        self._cards = cards
        self._epochs = cards.epochs
        self._first_header: Header | None = None
        # A certificate of 120 validators takes milliseconds to check, and many replies share one.
        self._check_once = functools.lru_cache(maxsize=64)(self._check_certificate)

    def confirm(self, confirmation: Confirmation, version: int) -> Header:
        """Returns the header of `version`, if the confirmation proves it."""
        header = from_header(confirmation.header)
        if header.version != version:
            raise VerificationError(f"version {version} came with the header of {header.version}")
        self._seek_epoch_of(header)
        if version == 0 and not confirmation.HasField("certificate"):
            self._first_header = self._first_header or self._ask_for_first_header()
            if header != self._first_header:
                raise VerificationError("version 0 differs from the validators'")
            return header
        certificate = confirmation.certificate
        if certificate.header.validators not in (header.validators, b""):
            self._seek_epoch_of(from_header(certificate.header))
        epoch = self._epochs.newest
        certified = self._check_once(certificate.SerializeToString(), epoch.number)
        if header != certified:
            if version >= certified.version:
                raise VerificationError(f"version {version} came with an earlier certificate")
            leaf = header_leaf(header)
            verify_inclusion(tree_of(certified), header.accumulator_size, leaf, confirmation.path)
        # Retired keys could sign the handover's header again, in any era.
        is_last = certified == epoch.handed_over
        self._witness(certified, epoch.handed_over_in if is_last else certificate.term)
        return header

    def check_transaction(
        self, reply: pb.GetTransactionReply, version: int, index: int, leaf: bytes
    ) -> None:
        header, first_leaf = self._confirm_with_parent(reply, version)
        verify_inclusion(tree_of(header), first_leaf + index, leaf, reply.path)

    def check_leaves(self, reply: pb.GetLeavesReply, version: int, first_index: int) -> None:
        header, first_leaf = self._confirm_with_parent(reply, version)
        frontier = Frontier(first_leaf + first_index, reply.frontier)
        payment_proofs = iter(reply.payment_proofs)
        for index, leaf in enumerate(reply.leaves, first_index):
            if is_abridged(leaf):
                check_paid(leaf, header, index, next(payment_proofs, b""))
            frontier.append(claimed_hash(leaf) if is_abridged(leaf) else leaf)
        verify_consistency(frontier.head(), tree_of(header), reply.path)

    def _confirm_with_parent(
        self, reply: pb.GetTransactionReply | pb.GetLeavesReply, version: int
    ) -> tuple[Header, int]:
        """The version's header, and the place of its first transaction there."""
        header = self.confirm(reply.confirmation, version)
        parent = from_header(reply.parent)
        if header_hash(parent) != header.parent:
            raise VerificationError(f"version {version} came with the wrong parent")
        return header, parent.accumulator_size + 1

    def is_quorum(self, count: int) -> bool:
        return self._epochs.newest.is_quorum(count)

    def _ask_for_first_header(self) -> Header:
        """Nothing is signed before the first block, and an opening state may be too large to hash
        here. But TLS proves which validator is speaking, so a quorum can simply be asked."""

        def ask(validator: Endpoint) -> Header | None:
            request = pb.GetHeaderRequest(version=0)
            try:
                with closing(Node(validator, None, self._cards)) as node:
                    reply = node.call("GetHeader", request, pb.GetHeaderReply, _ASKING_SECONDS)
            except TallyfoldError:
                return None
            return from_header(reply.confirmation.header)

        for header, count in Counter(ask_each(ask, self._cards.validators())).items():
            if header is not None and self.is_quorum(count):
                return header
        raise UnavailableError("no quorum of validators confirmed version 0")

    def _seek_epoch_of(self, header: Header) -> None:
        if header.ledger == self._epochs.newest.ledger:
            is_known = functools.partial(self._epochs.knows, header)
            if not is_known() and not self._cards.seek_until(is_known, _ASKING_SECONDS):
                raise UnavailableError("no member says who has certified this")
            if is_known():
                return
        raise VerificationError(f"version {header.version} belongs to another genesis")

    def _check_certificate(self, serialized: bytes, epoch_number: int) -> Header:
        """A retired quorum's keys may have been stolen since, so only the newest epoch counts."""
        certificate, epoch = Certificate.FromString(serialized), self._epochs.all()[epoch_number]
        header = from_header(certificate.header)
        if epoch.handed_over and header.version < epoch.handed_over.version:
            # That node may only be behind, so this is no lie.
            raise UnavailableError("it answers from before the validators changed")
        if header == epoch.handed_over:
            epoch = self._epochs.all()[epoch_number - 1]
        votes = [(vote.validator, vote.signature) for vote in certificate.votes]
        epoch.check_votes(header, certificate.term, votes)
        return header
