"""Settlement rules 1, from their description alone, with no code of the node's or the client's."""

import hashlib
from collections import ChainMap
from collections.abc import Iterator, Sequence
from typing import Any

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from tallyfold.v1 import ledger_pb2 as pb

from ..rules import LARGEST_BALANCE, account_key, client_key, record_key, stored_number

KINDS = "open transfer write change tick cover group open_asset hold post void owner".split()

Ended = tuple[str, int | None]  # The outcome, and any step that failed.


def encode(value: Any) -> bytes:
    """Messages declare their fields in the order of the canonical bytes."""
    if isinstance(value, int):
        return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode(value >> 7)
    if isinstance(value, str | bytes):
        data = value.encode() if isinstance(value, str) else value
        return encode(len(data)) + data
    if isinstance(value, Sequence):
        items = (each if isinstance(each, bytes) else encode(each) for each in value)
        return encode(len(value)) + b"".join(items)
    if not isinstance(value, pb.Transaction | pb.Group.Step):
        return b"".join(encode(getattr(value, field.name)) for field in value.DESCRIPTOR.fields)
    name = str(value.WhichOneof("operation"))
    kind, fields = KINDS.index(name) + 1, encode(getattr(value, name))
    if isinstance(value, pb.Transaction) and value.client:
        return bytes([kind | 128]) + encode(value.client) + encode(value.sequence) + fields
    return bytes([kind]) + fields


def cover_message(ledger: bytes, cover: pb.Cover, batch: Sequence[pb.Transaction]) -> bytes:
    signed = b"".join(map(encode, (cover.count, cover.expires, cover.keys, *map(encode, batch))))
    return b"tallyfold-cover-1" + hashlib.sha256(ledger).digest() + hashlib.sha256(signed).digest()


def member_record(change: pb.Change) -> bytes:
    return encode(change.epoch) + encode(change.validators) + _rules_in(change)


def _rules_in(change: pb.Change) -> bytes:
    return b"".join(map(encode, (change.rules, change.registrar_threshold, change.registrar_keys)))


def change_message(ledger: bytes, validators_hash: bytes, change: pb.Change) -> bytes:
    named = hashlib.sha256(ledger).digest() + validators_hash
    return b"tallyfold-change-1" + named + member_record(change)


def _is_signed(key: bytes, signature: bytes, message: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
    except InvalidSignature:
        return False
    return True


def parties(operation: Any) -> tuple[str, str]:
    return getattr(operation, "from"), operation.to


def hold_key(operation: Any) -> bytes:
    return b"".join([b"h/", *map(encode, parties(operation)), operation.id.encode()])


class _Failure(Exception):
    pass


def _fail_if(condition: object, outcome: str) -> None:
    if condition:
        raise _Failure(outcome)


class Ledger:
    def __init__(self, state: dict[bytes, bytes], founders: Sequence[bytes]) -> None:
        self.state = state
        self.validators_hash = hashlib.sha256(b"".join(founders)).digest()  # For the next header.
        self._members = pb.Change(validators=founders)
        # The running transaction's writes are in front. An empty value is a deleted key.
        self._view = ChainMap({}, state)
        self._signers: Sequence[bytes] = ()
        self._step: int | None = None

    def run_block(self, block: Sequence[pb.Transaction]) -> Iterator[Ended]:
        covered: dict[int, Sequence[bytes]] = {}
        for index, transaction in enumerate(block):
            self._signers, self._step, self._view.maps[0] = covered.get(index, ()), None, {}
            try:
                _fail_if(transaction.HasField("change") and len(block) > 1, "invalid")
                self._run(transaction, block[index + 1 :])
            except _Failure as failure:
                yield str(failure), self._step
                continue
            for key, value in self._view.maps[0].items():
                self.state[key] = value
                if not value:
                    del self.state[key]
            for offset in range(transaction.cover.count):
                covered[index + 1 + offset] = transaction.cover.keys
            yield "ok", None

    def _run(self, transaction: pb.Transaction, rest: Sequence[pb.Transaction]) -> None:
        if transaction.HasField("cover"):
            return self._cover(transaction.cover, rest[: transaction.cover.count])
        if client := transaction.client:
            last = self._number(client_key(client))
            _fail_if(transaction.sequence <= last, "duplicate")
            _fail_if(self._owner_of(client) and not self._signers, "unsigned")
            _fail_if(transaction.sequence > last + 1, "out_of_order")
            self.state[client_key(client)] = stored_number(last + 1)
        return self._operate(transaction)

    def _operate(self, message: pb.Transaction | pb.Group.Step) -> None:
        name = str(message.WhichOneof("operation"))
        getattr(self, f"_run_{name}")(getattr(message, name))

    def _cover(self, cover: pb.Cover, batch: Sequence[pb.Transaction]) -> None:
        _fail_if(not batch or len(batch) < cover.count or not batch[0].client, "invalid")
        client, first = batch[0].client, batch[0].sequence
        for sequence, each in enumerate(batch, first):
            _fail_if((each.client, each.sequence) != (client, sequence), "invalid")
        message = cover_message(self.state[b"m/ledger"], cover, batch)
        for key, signature in zip(cover.keys, cover.signatures, strict=True):
            _fail_if(not _is_signed(key, signature, message), "unauthorized")
        self._signers = cover.keys
        _fail_if(not self._has_signed(self._owner_of(client)), "unauthorized")
        _fail_if(first <= self._number(client_key(client)), "duplicate")
        _fail_if(first > self._number(client_key(client)) + 1, "out_of_order")
        _fail_if(self._has_passed(cover.expires), "expired")

    def _run_tick(self, tick: pb.Tick) -> None:
        self._view[b"m/time"] = stored_number(max(tick.time, self._number(b"m/time")))

    def _run_group(self, group: pb.Group) -> None:
        for index, step in enumerate(group.steps):
            self._step = index
            self._operate(step)

    def _run_open(self, opening: pb.Open) -> None:
        self._run_open_asset(pb.OpenAsset(account=opening.account, balance=opening.balance))

    def _run_open_asset(self, opening: pb.OpenAsset) -> None:
        self._need(self._owner_of(opening.account))
        if opening.balance:
            self._need(self._owner_of(opening.asset) or self._owner_of("/"))
        key = account_key(opening.account)
        _fail_if(key in self._view, "exists")
        self._view[key] = stored_number(opening.balance) + opening.asset.encode()

    def _run_write(self, write: pb.Write) -> None:
        values = {put.key: b"\x01" + put.value for put in write.puts}
        values |= dict.fromkeys(write.deletes, b"")
        for name, value in values.items():
            self._need(self._owner_of(name))
            self._view[record_key(name)] = value
        _fail_if(len(values) < len(write.puts) + len(write.deletes), "invalid")

    def _run_transfer(self, transfer: pb.Transfer) -> None:
        source, target = self._checked_parties(transfer)
        self._add(source, -transfer.amount)
        self._add(target, transfer.amount)

    def _run_hold(self, hold: pb.Hold) -> None:
        source, _ = self._checked_parties(hold)
        _fail_if(self._view.get(hold_key(hold)), "exists")
        _fail_if(self._has_passed(hold.expires), "expired")
        self._add(source, -hold.amount)
        self._view[hold_key(hold)] = stored_number(hold.amount) + stored_number(hold.expires)

    def _run_post(self, post: pb.Post) -> None:
        held, has_expired = self._take_hold(post)
        self._need(self._owner_of(post.to))
        _fail_if(has_expired, "expired")
        _fail_if(not 0 < post.amount <= held, "invalid")
        self._add(post.to, post.amount)
        self._add(parties(post)[0], held - post.amount)

    def _run_void(self, void: pb.Void) -> None:
        held, has_expired = self._take_hold(void)
        if not has_expired:
            self._need(self._owner_of(void.to))
        self._add(parties(void)[0], held)

    def _run_owner(self, owner: pb.SetOwner) -> None:
        deciders = self._owner_of(f"{owner.prefix}/"), self._owner_of("/")
        _fail_if(not any(map(self._has_signed, deciders)), "unauthorized")
        self._view[b"o/" + owner.prefix.encode()] = encode(owner.threshold) + encode(owner.keys)

    def _run_change(self, change: pb.Change) -> None:
        before, after = set(change.previous), set(change.validators)
        message = change_message(self.state[b"m/ledger"], self.validators_hash, change)
        signers = {one[:32] for one in change.consents if _is_signed(one[:32], one[32:], message)}
        is_valid = (
            change.epoch == self._members.epoch + 1
            and change.previous == self._members.validators
            and len(after) == len(change.validators)
            and len(signers) == len(change.consents)
            and after - before <= signers <= after | before
            and all(3 * len(signers & keys) > 2 * len(keys) for keys in (before, after))
            and change.rules >= self.state[b"m/rules"][0]
            and (change.registrar_keys or not self._owner_of("/"))
        )
        _fail_if(not is_valid, "invalid")
        self._members, self.validators_hash = change, hashlib.sha256(member_record(change)).digest()
        self._view.update({b"m/members": member_record(change), b"m/rules": _rules_in(change)})

    def _checked_parties(self, payment: pb.Transfer | pb.Hold) -> tuple[str, str]:
        source, target = parties(payment)
        self._need(self._owner_of(source))
        _fail_if(source == target or not payment.amount, "invalid")
        has, gets = (self._view.get(account_key(name), b"") for name in (source, target))
        _fail_if(not has or not gets, "missing")
        _fail_if(has[8:] != gets[8:], "wrong_asset")
        return source, target

    def _take_hold(self, ending: pb.Post | pb.Void) -> tuple[int, bool]:
        stored = self._view.get(hold_key(ending), b"")
        _fail_if(not stored, "missing")
        self._view[hold_key(ending)] = b""
        return int.from_bytes(stored[:8]), self._has_passed(int.from_bytes(stored[8:]))

    def _add(self, account: str, amount: int) -> None:
        key = account_key(account)
        balance = self._number(key) + amount
        _fail_if(balance < 0, "short")
        _fail_if(balance > LARGEST_BALANCE, "overflow")
        self._view[key] = stored_number(balance) + self._view[key][8:]

    def _number(self, key: bytes) -> int:
        return int.from_bytes(self._view.get(key, b"")[:8])

    def _has_passed(self, time: int) -> bool:
        return self._number(b"m/time") >= time

    def _owner_of(self, name: str) -> bytes | None:
        if name.startswith("/"):
            return self.state[b"m/rules"][1:] if self.state[b"m/rules"][1] else None
        return self._view.get(b"o/" + name.split("/")[0].encode()) if "/" in name else None

    def _has_signed(self, owner: bytes | None) -> bool:
        if owner is None:
            return False
        return (
            sum(owner[at : at + 32] in self._signers for at in range(2, len(owner), 32)) >= owner[0]
        )

    def _need(self, owner: bytes | None) -> None:
        _fail_if(owner and not self._has_signed(owner), "unauthorized")
