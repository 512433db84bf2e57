"""Banks that pay through the Python client, and an operator who tampers with signed batches."""

import contextlib
import time
from collections.abc import Sequence
from random import Random

import grpc
import tallyfold as tf
from tallyfold.v1 import ledger_pb2 as pb

from ..cluster import Cluster
from ..verdicts import PATIENCE_SECONDS, require
from .deals import KEYS, draw_batch, draw_signers


class Bank:
    """One thread at a time may call it."""

    def __init__(self, cluster: Cluster, label: str, random: Random) -> None:
        self._label, self._random = label, random
        self.rules = 1
        self.client = tf.Client(
            cluster.directory, name=f"{label}/pay", signers=[KEYS[label]], timeout_seconds=2
        )
        # From number 1. None stands for an empty write, by which the client gave that number up.
        self.told: list[tuple[tf.Operation, tf.Receipt] | None] = []

    def send(self) -> None:
        batch, first = draw_batch(self._random, self.rules), len(self.told) + 1
        receipts = self._insist(batch, self._random.choice([None, first]))
        if receipts is None:
            self.told += [None] * len(batch)
            return
        self.told += zip(batch, receipts, strict=True)
        if self._random.random() < 0.2:
            require(self._insist(batch, first) == receipts, "replay", f"{self.client.name} {first}")

    def _insist(self, batch: Sequence[tf.Operation], first: int | None) -> list[tf.Receipt] | None:
        """None if the nodes refused the batch, and settling that has used up its numbers."""
        cosigners = draw_signers(self._random, "ABCER".replace(self._label, ""))
        deadline = time.monotonic() + PATIENCE_SECONDS
        doubt, was_refused = None, False
        while True:
            try:
                if doubt is not None:
                    return doubt.settle()
                return self.client.submit(batch, first_sequence=first, cosigners=cosigners)
            except (tf.UnsettledError, tf.UnavailableError) as error:
                require(time.monotonic() < deadline, "progress", str(error))
                doubt = error if isinstance(error, tf.UnsettledError | tf.RefusedError) else None
                was_refused = was_refused or isinstance(error, tf.RefusedError)
                if was_refused and doubt is None:
                    return None


class Meddler:
    """One thread at a time may call it. Only the model judges what its blocks do."""

    def __init__(self, cluster: Cluster, random: Random) -> None:
        self._cluster, self._random = cluster, random
        self.rules = 1
        self.client = tf.Client(cluster.directory, timeout_seconds=PATIENCE_SECONDS)
        self._ledger = self.client.header().ledger

    def send(self) -> None:
        random, block = self._random, []
        for name in random.sample(["C/c", "/c", "U/c", "c"], 3):
            signed = self._sign(name)
            block += self._tampered(signed) + signed * random.choice([0, 1, 1, 1, 2])
        connection = self._cluster.connections[random.choice(self._cluster.validators)]
        with contextlib.suppress(grpc.RpcError):
            connection.call(
                "Submit", pb.SubmitRequest(transactions=block, as_block=True), pb.SubmitReply
            )

    def _sign(self, name: str) -> list[pb.Transaction]:
        random = self._random
        first = max(1, self.client.last_sequence(name) + random.choice([0, 2, *[1] * 8]))
        expires = time.time_ns() // 10**6 + random.choice([-5000, *[60_000] * 5])
        signers = draw_signers(random, "ABCER") or [KEYS["C"]]
        keys = [signer.public_key for signer in signers]
        batch = tf.Batch(self._ledger, name, first, draw_batch(random, self.rules), expires, keys)
        request = pb.SubmitRequest.FromString(batch.to_bytes().removeprefix(self._ledger))
        request.transactions[0].cover.signatures.extend(signer.sign(batch) for signer in signers)
        return list(request.transactions)

    def _tampered(self, signed: list[pb.Transaction]) -> list[pb.Transaction]:
        head, *batch = pb.SubmitRequest(transactions=signed).transactions
        match self._random.choice(["strip", "cut", "reorder", "edit", "prolong", "drop a signer"]):
            case "strip":
                return batch
            case "cut":
                batch.pop()
            case "reorder":
                batch.reverse()
            case "edit":
                batch[-1].write.SetInParent()
            case "drop a signer" if len(head.cover.keys) > 1:
                del head.cover.keys[0], head.cover.signatures[0]
            case _:
                head.cover.expires += 1
        return [head, *batch]
