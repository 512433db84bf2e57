"""Compares a node's whole history with the model, and what the banks were told with both."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

import tallyfold as tf
from tallyfold.v1 import ledger_pb2 as pb

from ..api import Connection, outcome_of
from ..cluster import GENESIS_ACCOUNTS, GENESIS_BALANCE, LEDGER
from ..rules import client_key, genesis_state, number_in, state_root
from ..verdicts import PATIENCE_SECONDS, Violation, require
from .deals import KEYS
from .rules import DECLARED, Account, Ended, Ledger, cover_message, steps_of
from .senders import Bank


def _totals(state: Mapping[bytes, bytes], flags: int = 0) -> Counter[bytes]:
    """Each asset's money, in the accounts that have those flags and in their holds."""
    totals: Counter[bytes] = Counter()
    for key, value in state.items():
        if key.startswith((b"a/", b"h/")):
            is_hold = key.startswith(b"h/")
            account = Account.of(state[b"a/" + key[3 : 3 + key[2]]] if is_hold else value)
            if account.flags & flags == flags:
                totals[account.asset] += int.from_bytes(value[:8]) if is_hold else account.net
    return totals


def _supplies(state: Mapping[bytes, bytes]) -> Counter[bytes]:
    supplies = {key: value for key, value in state.items() if key.startswith(b"s/")}
    return Counter({key[2:]: int.from_bytes(value[:8]) for key, value in supplies.items()})


def _versions(node: Connection, last: int) -> Iterator[pb.VersionPart]:
    request = pb.SubscribeRequest(from_version=1, to_version=last, whole_transactions=True)
    whole = pb.VersionPart()
    for part in node.stream("Subscribe", request, pb.VersionPart, PATIENCE_SECONDS):
        whole.MergeFrom(part)
        if part.last:
            yield whole
            whole = pb.VersionPart()


class Audit:
    def __init__(self, node: Connection, last: int, founders: Sequence[bytes]) -> None:
        opening = genesis_state(LEDGER, GENESIS_ACCOUNTS, GENESIS_BALANCE)
        rules = bytes([1, 1, 1]) + KEYS["R"].public_key
        self._model = Ledger({**opening, b"m/rules": rules}, founders)
        # From the node's own write sets, so that the totals do not rest on the model.
        self._written, self._issued = opening, _totals(opening)
        self._places: dict[tuple[int, int], tuple[pb.Transaction, Ended]] = {}
        self.seen: Counter[str] = Counter()
        for version in _versions(node, last):
            self._check_version(version)

    def _check_version(self, version: pb.VersionPart) -> None:
        where = f"version {version.version}"
        require(version.header.validators == self._model.validators_hash, "one-ledger", where)
        endings = self._model.run_block([each.transaction for each in version.transactions])
        for index, (each, ended) in enumerate(zip(version.transactions, endings, strict=True)):
            said = " ".join(map(outcome_of, filter(None, (each.outcome, each.first))))
            if ended != (said, each.step if each.HasField("step") else None):
                raise Violation("rules", f"{version.version}.{index} must end as {ended}: {each}")
            self._places[version.version, index] = each.transaction, ended
            self.seen[f"{each.transaction.WhichOneof('operation')} {ended[0]}"] += 1
            self._written.update((write.key, write.value) for write in each.write_set)
            if ended[0] == "ok":
                for step in steps_of(each.transaction):
                    minted = step.open.balance + step.open_asset.balance
                    self._issued[step.open_asset.asset.encode()] += minted
                    self._issued[step.mint.asset.encode()] += step.mint.amount
                    self._issued[step.burn.asset.encode()] -= step.burn.amount
        require(state_root(self._model.state) == version.header.state_root, "one-ledger", where)
        require(_totals(self._written) == self._issued, "totals", where)
        require(_totals(self._written, DECLARED) == _supplies(self._written), "totals", where)

    def check_told(self, bank: Bank, ledger: bytes) -> None:
        name = bank.client.name
        require(number_in(self._model.state[client_key(name)]) == len(bank.told), "once", name)
        users = {
            each.sequence: each
            for each, (outcome, _) in self._places.values()
            if each.client == name and outcome not in ("duplicate", "unsigned", "out_of_order")
        }
        for sequence, said in enumerate(bank.told, 1):
            if said is None:
                blank = pb.Transaction(write=pb.Write(), client=name, sequence=sequence)
                require(users[sequence] == blank, "once", f"{name} {sequence} was given up")
                continue
            operation, receipt = said
            transaction, ended = self._places[receipt.version, receipt.index]
            meant = tf.Batch(ledger, name, sequence, [operation], 0, []).message()
            is_same = cover_message(LEDGER.encode(), pb.Cover(count=1), [transaction]) == meant
            outcomes = (
                each.name.lower() for each in (receipt.outcome, receipt.first) if each is not None
            )
            told = " ".join(outcomes), receipt.step
            require(is_same and told == ended, "receipt", f"{name} {sequence}: {receipt}")
