"""Draws operations, and spells them as block files."""

import base64
import itertools
import json
from collections.abc import Sequence
from random import Random
from typing import Any

from .rules import Open, Operation, Transaction, Transfer, Write

ACCOUNTS = ("alice", "bob", "carol", "zoë", "-dash", "名前")
RECORDS = ("terms", "rates", "mémo")
OPENING_BALANCE = 10**12

Lines = Sequence[Sequence[Transaction]]

# Every operation holds one of these, which makes it differ from all the others.
_serials = itertools.count(1)


def unique_name(prefix: str) -> str:
    return f"{prefix}-{next(_serials)}"


def opening(account: str) -> Open:
    return Open(account, next(_serials))


def payment(random: Random) -> Transfer:
    """A transfer that succeeds."""
    source, target = random.sample(ACCOUNTS, 2)
    return Transfer(source, target, next(_serials))


def refused_payment(random: Random) -> Transfer:
    source, target = random.sample(ACCOUNTS, 2)
    amount = next(_serials)
    short = Transfer(source, target, 100 * OPENING_BALANCE + amount)
    invalid, missing = Transfer(source, source, amount), Transfer(source, "nobody", amount)
    return random.choice([short, invalid, missing])


def operation(random: Random) -> Operation:
    kept, deleted = random.sample(RECORDS, 2)
    puts = ((kept, str(next(_serials)).encode()),)
    others: list[Operation] = [
        refused_payment(random),
        opening(random.choice([unique_name("account"), "alice"])),
        Write(puts, random.choice([(), (deleted,), (kept,)])),
    ]
    return payment(random) if random.random() < 0.7 else random.choice(others)


def operations(random: Random, most: int = 8) -> list[Operation]:
    return [operation(random) for _ in range(random.randint(1, most))]


def split(random: Random, content: Sequence[Operation]) -> Lines:
    """Cuts operations into lines at random places."""
    lines: list[list[Transaction]] = []
    for each in content:
        if not lines or random.random() < 0.4:
            lines.append([])
        lines[-1].append(Transaction(each))
    return lines


def spell(random: Random, lines: Lines) -> bytes:
    """One of the many files that mean these lines."""
    ending = random.choice(["\n", "\r\n", "\n\n"])
    style: dict[str, Any] = {
        "sort_keys": random.random() < 0.5,
        "ensure_ascii": random.random() < 0.5,
        "separators": random.choice([(",", ":"), (", ", ": ")]),
    }
    quoted = random.random() < 0.5
    blocks = [{"txns": [as_json(each, quoted) for each in line]} for line in lines]
    text = ending.join(json.dumps(block, **style) for block in blocks)
    return (random.choice(["", "\ufeff"]) + text + random.choice(["", ending])).encode()


def as_json(transaction: Transaction, quoted: bool = False) -> dict[str, Any]:
    """The form of a block file, which is also the API's."""

    def integer(value: int) -> int | str:
        return str(value) if quoted else value

    spelled: dict[str, Any]
    match transaction.operation:
        case Open(account, balance):
            spelled = {"open": {"balance": integer(balance), "account": account}}
        case Transfer(source, target, amount):
            spelled = {"transfer": {"from": source, "to": target, "amount": integer(amount)}}
        case Write(puts, deletes):
            listed = [{"key": key, "value": base64.b64encode(data).decode()} for key, data in puts]
            spelled = {"write": {"puts": listed, "deletes": list(deletes)}}
    if number := transaction.number:
        spelled |= {"client": number.client, "sequence": integer(number.sequence)}
    return spelled
