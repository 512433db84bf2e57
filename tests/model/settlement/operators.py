"""The validators' operators, who reorder their list, raise the rules and replace a spare key."""

import hashlib
from random import Random

import grpc
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from tallyfold.v1 import ledger_pb2 as pb

from ..cluster import LEDGER, Cluster
from ..verdicts import PATIENCE_SECONDS, require, wait_for
from .deals import KEYS
from .rules import change_message, member_record


class Operators:
    def __init__(self, cluster: Cluster, random: Random) -> None:
        self._cluster, self._random = cluster, random
        seeds = [
            (cluster.directory / name / "signing.key").read_text()
            for name in self._cluster.validators
        ]
        keys = [Ed25519PrivateKey.from_private_bytes(bytes.fromhex(seed)) for seed in seeds]
        self._keys = {key.public_key().public_bytes_raw(): key for key in keys}
        self.founders = list(self._keys)
        self._last = pb.Change(validators=self.founders)
        self._named = b"".join(self.founders)

    def change(self, rules: int) -> None:
        change = pb.Change(
            epoch=self._last.epoch + 1,
            validators=self._random.sample(self.founders, len(self.founders)),
            rules=rules,
            registrar_threshold=1,
            registrar_keys=[KEYS["R"].public_key, self._random.choice(self.founders)],
            previous=self._last.validators,
        )
        message = change_message(LEDGER.encode(), hashlib.sha256(self._named).digest(), change)
        for key in self._random.sample(self.founders, 3):
            change.consents.append(key + self._keys[key].sign(message))
        wait_for(lambda: self._submit(change), f"epoch {change.epoch}")
        self._last, self._named = change, member_record(change)

    def _submit(self, change: pb.Change) -> bool:
        node = self._cluster.connections[self._random.choice(self._cluster.validators)]
        request = pb.SubmitRequest(transactions=[pb.Transaction(change=change)])
        try:
            (receipt,) = node.call("Submit", request, pb.SubmitReply, PATIENCE_SECONDS).receipts
        except grpc.RpcError:
            return False  # Too few may have healed since the last kills.
        require(receipt.outcome == pb.OUTCOME_OK, "receipt", f"epoch {change.epoch}: {receipt}")
        return True
