#!/usr/bin/env python3
"""Times statements through the command and the Python client, on a cluster that it makes.

Run it with build-venv's Python. Every answer is compared with the transfers that were sent.
"""

import argparse
import hashlib
import itertools
import json
import random
import subprocess
import time
from collections.abc import Callable
from functools import partial

from tallyfold import Client, Entry

OPENING_BALANCE = 10**12
RANKS = (0, 100, 5000)
MOST_ENTRIES = 30_000
MOST_CHANGES = 200


def run(*command: object, text: str = "") -> str:
    words = [str(word) for word in command]
    return subprocess.run(words, input=text, stdout=subprocess.PIPE, text=True, check=True).stdout


def fill(options: argparse.Namespace, names: list[str]) -> dict[str, list[int]]:
    """Returns each account's amounts, oldest first."""
    draw = random.Random(1)
    weights = list(itertools.accumulate((rank + 1) ** -0.99 for rank in range(len(names))))
    amounts = {name: [OPENING_BALANCE] for name in names}
    sent: list[object] = [{"open": {"account": name, "balance": OPENING_BALANCE}} for name in names]
    for _ in range(options.transfers):
        source, target = draw.choices(names, cum_weights=weights, k=2)
        amount = draw.randint(1, 1000)
        sent.append({"transfer": {"from": source, "to": target, "amount": amount}})
        if source != target:
            amounts[source].append(-amount)
            amounts[target].append(amount)
    starts = range(0, len(sent), options.block)
    lines = "".join(json.dumps({"txns": sent[at : at + options.block]}) + "\n" for at in starts)
    run(options.program, "submit", "--cluster", options.dir, "--as-blocks", "-", text=lines)
    return amounts


def measure(options: argparse.Namespace, name: str, amounts: list[int]) -> dict[str, list[int]]:
    def statement(*flags: object) -> list[str]:
        asked = ("statement", "--cluster", options.dir, "--json", *flags, "account", name)
        return run(options.program, *asked).splitlines()

    def count(entries: list[Entry]) -> int:
        if [entry.amount for entry in entries] != amounts[::-1][:MOST_ENTRIES]:
            raise SystemExit(f"the entries of {name} are wrong")
        return len(entries)

    def by_command() -> int:
        lines = statement("--entries", "--limit", MOST_ENTRIES)
        return count([Entry(**json.loads(line)) for line in lines])

    def by_client(*, verify: bool) -> int:
        with Client(options.dir, verify=verify) as client:
            return count(list(itertools.islice(client.entries(name), MOST_ENTRIES)))

    ways: dict[str, Callable[[], int]] = {
        "command": by_command,
        "python": partial(by_client, verify=True),
        "unverified": partial(by_client, verify=False),
        "balances": lambda: len(statement("--limit", MOST_CHANGES)),
    }
    rates: dict[str, list[int]] = {way: [] for way in ways}
    for _, (way, read) in itertools.product(range(3), ways.items()):
        began = time.monotonic()
        rates[way].append(round(read() / (time.monotonic() - began)))
    return rates


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", required=True, help="for the cluster, which is left there")
    parser.add_argument("--program", default="build/tallyfold")
    parser.add_argument("--transfers", type=int, default=300_000)
    parser.add_argument("--block", type=int, default=2000)
    options = parser.parse_args()
    names = [hashlib.sha256(str(rank).encode()).hexdigest() for rank in range(20_000)]
    shape = ("--validators", 1, "--accounts", 1_000_000, "--name-digits", 64)
    run(options.program, "cluster", "up", "--dir", options.dir, *shape)
    try:
        amounts = fill(options, names)
        for name in (names[rank] for rank in RANKS):
            rates = measure(options, name, amounts[name])
            print(json.dumps({"entries": len(amounts[name]), **rates}), flush=True)
    finally:
        run(options.program, "cluster", "down", "--dir", options.dir)


if __name__ == "__main__":
    main()
