"""The settlement rules, from their description alone, with none of the node's or client's code."""

import hashlib
from collections import ChainMap
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from tallyfold.v1 import ledger_pb2 as pb

from ..rules import LARGEST_BALANCE, account_key, client_key, record_key, stored_number

KINDS = [
    *"open transfer write change tick cover group open_asset hold post void owner".split(),
    *"payment forget terms close declare mint burn".split(),
]
OUTCOMES = [
    *"ok exists invalid missing short overflow duplicate out_of_order unsigned".split(),
    *"unauthorized wrong_asset expired repeated id_conflict blocked not_empty".split(),
]
TWENTY_YEARS_MS = 7305 * 86_400_000
DEBITS, CREDITS, DECLARED, CLOSED, SALTED = 1, 2, 4, 8, 16

Ended = tuple[str, int | None]  # The outcome, as in "repeated short", and any step that failed.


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


def _numbers(data: bytes, most: int) -> tuple[list[int], bytes]:
    numbers: list[int] = []
    while data and len(numbers) < most:
        size = next(at for at, byte in enumerate(data, 1) if byte < 128)
        numbers.append(sum((byte & 127) << 7 * at for at, byte in enumerate(data[:size])))
        data = data[size:]
    return numbers, data


@dataclass
class Account:
    net: int = 0  # Below zero if credit is drawn.
    asset: bytes = b""
    flags: int = CLOSED
    credit: int = 0
    held: int = 0
    holds: int = 0
    salt: bytes = b""

    @staticmethod
    def of(stored: bytes) -> "Account":
        balance = int.from_bytes(stored[:8])
        if stored[8:9] != b"\xff":
            return Account(balance, stored[8:], 0) if stored else Account()
        (flags, credit, drawn, held, holds), rest = _numbers(stored[9:], 5)
        salt = rest[:16] if flags & SALTED else b""
        return Account(
            balance - drawn, rest[len(salt) :], flags & ~SALTED, credit, held, holds, salt
        )

    def stored(self) -> bytes:
        flags = self.flags | SALTED * bool(self.salt)
        numbers = flags, self.credit, max(-self.net, 0), self.held, self.holds
        standing = b"\xff" + b"".join(map(encode, numbers)) if any(numbers) else b""
        return stored_number(max(self.net, 0)) + standing + self.salt + self.asset


def steps_of(transaction: pb.Transaction) -> Sequence[pb.Transaction | pb.Group.Step]:
    return [*transaction.group.steps, *transaction.payment.steps] or [transaction]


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
        self._signatures = b""  # Of the last good cover.
        self._step: int | None = None
        self._client, self._version, self._index = "", 0, 0

    def run_block(self, block: Sequence[pb.Transaction]) -> Iterator[Ended]:
        covered: dict[int, Sequence[bytes]] = {}
        self._version += 1
        for index, transaction in enumerate(block):
            self._client, self._index = transaction.client, index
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
            _fail_if(not self._signers and not self._may_use(client), "unsigned")
            _fail_if(transaction.sequence > last + 1, "out_of_order")
            self.state[client_key(client)] = stored_number(last + 1)
        kinds = (each.WhichOneof("operation") for each in (transaction, *steps_of(transaction)))
        _fail_if(self._rules < 2 and {*kinds} & {*KINDS[12:]}, "invalid")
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
        self._signatures = b"".join(cover.signatures)

    def _run_tick(self, tick: pb.Tick) -> None:
        self._view[b"m/time"] = stored_number(max(tick.time, self._number(b"m/time")))

    def _run_group(self, group: pb.Group | pb.Payment) -> None:
        for index, step in enumerate(group.steps):
            self._step = index
            self._operate(step)

    def _run_open(self, opening: pb.Open) -> None:
        self._run_open_asset(pb.OpenAsset(account=opening.account, balance=opening.balance))

    def _run_open_asset(self, opening: pb.OpenAsset) -> None:
        self._need_owner(opening.account)
        is_declared = b"s/" + opening.asset.encode() in self._view
        if opening.balance or is_declared:
            self._need_issuer(opening.asset)
        key = account_key(opening.account)
        _fail_if(key in self._view, "exists")
        if is_declared:
            self._issue(opening.asset, opening.balance)
        account = Account(opening.balance, opening.asset.encode(), DECLARED * is_declared)
        if is_declared and self._signers:
            account.salt = hashlib.sha256(self._signatures + opening.account.encode()).digest()[:16]
        self._view[key] = account.stored()

    def _run_write(self, write: pb.Write) -> None:
        values = {put.key: b"\x01" + put.value for put in write.puts}
        values |= dict.fromkeys(write.deletes, b"")
        for name, value in values.items():
            _fail_if(not self._may_use(name), "unauthorized")
            self._view[record_key(name)] = value
        _fail_if(len(values) < len(write.puts) + len(write.deletes), "invalid")

    def _run_transfer(self, transfer: pb.Transfer) -> None:
        source, target = self._checked_parties(transfer)
        self._add(source, -transfer.amount)
        self._add(target, transfer.amount)

    def _run_hold(self, hold: pb.Hold) -> None:
        source, target = self._checked_parties(hold)
        _fail_if(self._view.get(hold_key(hold)), "exists")
        self._check_expiry(hold.expires)
        self._add(source, -hold.amount)
        self._view[hold_key(hold)] = stored_number(hold.amount) + stored_number(hold.expires)
        if self._rules > 1:
            self._view[hold_key(hold)] += b"\x01"
            self._count_hold(source, target, hold.amount, 1)

    def _run_post(self, post: pb.Post) -> None:
        held, has_expired = self._take_hold(post)
        source = parties(post)[0]
        self._need_owner(post.to)
        _fail_if(has_expired, "expired")
        _fail_if(not 0 < post.amount <= held, "invalid")
        _fail_if(self._account(post.to).flags & CLOSED, "missing")
        self._check_blocks(source, post.to)
        self._add(post.to, post.amount)
        self._add(source, held - post.amount)

    def _run_void(self, void: pb.Void) -> None:
        held, has_expired = self._take_hold(void)
        if not has_expired:
            self._need_owner(void.to)
        self._add(parties(void)[0], held)

    def _run_payment(self, payment: pb.Payment) -> None:
        """What it writes to `state` itself outlasts a failure."""
        self._need_owner(payment.id)
        self._check_expiry(payment.keep_until)
        key, content = b"p/" + payment.id.encode(), hashlib.sha256(encode(payment.steps)).digest()
        if kept := self.state.get(key):
            _fail_if(kept[8:40] != content, "id_conflict")
            self.state[key] = stored_number(max(payment.keep_until, self._number(key))) + kept[8:]
            outcome, *step = _numbers(kept[40:], 5)[0][3:]
            self._step = step[0] if step else None
            raise _Failure(f"repeated {OUTCOMES[outcome]}")
        place = self._version, self._index, self._number(b"m/time")
        kept = stored_number(payment.keep_until) + content + b"".join(map(encode, place))
        try:
            self._run_group(payment)
        except _Failure as failure:
            self.state[key] = kept + encode(OUTCOMES.index(str(failure))) + encode(self._step)
            raise
        self._view[key] = kept + encode(0)

    def _run_forget(self, forget: pb.Forget) -> None:
        key = b"p/" + forget.id.encode()
        _fail_if(not self._view.get(key), "missing")
        _fail_if(not self._has_passed(self._number(key)), "unauthorized")
        self._view[key] = b""

    def _run_terms(self, terms: pb.Terms) -> None:
        account = self._account(terms.account)
        asset = account.asset.decode()
        _fail_if(account.flags & CLOSED, "missing")
        _fail_if(terms.asset not in ("", asset), "wrong_asset")
        if not terms.asset and asset.find("/") > 0:
            _fail_if(not self._client.startswith(asset.split("/")[0] + "/"), "unauthorized")
        self._need_issuer(asset)
        account.credit, account.flags = terms.credit, account.flags & DECLARED | terms.block
        self._view[account_key(terms.account)] = account.stored()

    def _run_close(self, close: pb.Close) -> None:
        self._need_owner(close.account)
        account = self._account(close.account)
        _fail_if(account.flags & CLOSED, "missing")
        _fail_if(account.net or account.holds, "not_empty")
        account.credit, account.flags = 0, account.flags | CLOSED
        self._view[account_key(close.account)] = account.stored()

    def _run_declare(self, declare: pb.Declare) -> None:
        self._need_owner(declare.asset)
        _fail_if(b"s/" + declare.asset.encode() in self._view, "exists")
        self._view[b"s/" + declare.asset.encode()] = stored_number(0) + bytes([declare.scale])

    def _run_mint(self, mint: pb.Mint) -> None:
        account = self._checked_holder(mint, mint.to)
        _fail_if(not account.flags & DECLARED, "wrong_asset")
        _fail_if(account.flags & CREDITS, "blocked")
        self._issue(mint.asset, mint.amount)
        self._add(mint.to, mint.amount)

    def _run_burn(self, burn: pb.Burn) -> None:
        source = getattr(burn, "from")
        self._need_owner(source)
        account = self._checked_holder(burn, source)
        _fail_if(account.flags & DEBITS, "blocked")
        _fail_if(account.net < burn.amount, "short")
        if account.flags & DECLARED:
            self._issue(burn.asset, -burn.amount)
        self._add(source, -burn.amount)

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
        self._need_owner(source)
        _fail_if(source == target or not payment.amount, "invalid")
        has, gets = self._account(source), self._account(target)
        _fail_if((has.flags | gets.flags) & CLOSED, "missing")
        _fail_if(has.asset != gets.asset or (has.flags ^ gets.flags) & DECLARED, "wrong_asset")
        self._check_blocks(source, target)
        return source, target

    def _checked_holder(self, issue: pb.Mint | pb.Burn, name: str) -> Account:
        self._need_owner(issue.asset)
        _fail_if(not issue.amount, "invalid")
        account = self._account(name)
        _fail_if(
            b"s/" + issue.asset.encode() not in self._view or account.flags & CLOSED, "missing"
        )
        _fail_if(account.asset != issue.asset.encode(), "wrong_asset")
        return account

    def _check_blocks(self, source: str, target: str) -> None:
        _fail_if(
            self._account(source).flags & DEBITS or self._account(target).flags & CREDITS, "blocked"
        )

    def _check_expiry(self, time: int) -> None:
        _fail_if(self._has_passed(time), "expired")
        _fail_if(self._rules > 1 and not self._has_passed(time - TWENTY_YEARS_MS), "invalid")

    def _take_hold(self, ending: pb.Post | pb.Void) -> tuple[int, bool]:
        stored = self._view.get(hold_key(ending), b"")
        _fail_if(not stored, "missing")
        self._view[hold_key(ending)] = b""
        if stored[16:]:
            self._count_hold(*parties(ending), int.from_bytes(stored[:8]), -1)
        return int.from_bytes(stored[:8]), self._has_passed(int.from_bytes(stored[8:16]))

    def _count_hold(self, source: str, target: str, amount: int, sign: int) -> None:
        for name, held in (source, amount), (target, 0):
            account = self._account(name)
            account.held, account.holds = account.held + sign * held, account.holds + sign
            _fail_if(account.held > LARGEST_BALANCE, "overflow")
            self._view[account_key(name)] = account.stored()

    def _account(self, name: str) -> Account:
        return Account.of(self._view.get(account_key(name), b""))

    def _add(self, name: str, amount: int) -> None:
        account = self._account(name)
        account.net += amount
        _fail_if(amount < 0 and account.net < -account.credit, "short")
        _fail_if(account.net + account.held > LARGEST_BALANCE, "overflow")
        if amount > 0:
            account.flags &= ~CLOSED
        self._view[account_key(name)] = account.stored()

    def _issue(self, asset: str, amount: int) -> None:
        key = b"s/" + asset.encode()
        supply = self._number(key) + amount
        _fail_if(supply < 0, "short")
        _fail_if(supply > LARGEST_BALANCE, "overflow")
        self._view[key] = stored_number(supply) + self._view[key][8:]

    @property
    def _rules(self) -> int:
        return self.state[b"m/rules"][0]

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

    def _may_use(self, name: str) -> bool:
        """The model's ledger always has a registrar."""
        owner = self._owner_of(name)
        return self._has_signed(owner) or (owner is None and (self._rules < 2 or "/" not in name))

    def _need_owner(self, name: str) -> None:
        _fail_if(not self._may_use(name if self._rules < 2 or "/" in name else "/"), "unauthorized")

    def _need_issuer(self, asset: str) -> None:
        _fail_if(not self._has_signed(self._owner_of(asset) or self._owner_of("/")), "unauthorized")
