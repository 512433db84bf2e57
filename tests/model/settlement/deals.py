"""Draws what banks send, over so few names that every kind of failure is common."""

import hashlib
import time
from random import Random

import tallyfold as tf

from ..rules import LARGEST_BALANCE

KEYS = {label: tf.SigningKey(hashlib.sha256(label.encode()).digest()) for label in "ABCER"}
# The owner of C keeps changing, and U never has one.
PREFIXES = "AABBCU"
ASSETS = {"eur": "E/EUR", "usd": "C/USD", "gold": "gold"}


def set_up() -> tf.Group:
    owners = [tf.SetOwner(label, 1, [KEYS[label].public_key]) for label in "ABCE"]
    accounts = [
        tf.OpenAsset(f"{prefix}/{kind}", asset, LARGEST_BALANCE - 40 if kind == "gold" else 300)
        for prefix in "ABCU"
        for kind, asset in ASSETS.items()
    ]
    return tf.Group([*owners, *accounts])


def draw_signers(random: Random, labels: str) -> list[tf.SigningKey]:
    return [KEYS[label] for label in labels if random.random() < 0.75]


def draw_batch(random: Random) -> list[tf.Operation]:
    return [_draw_operation(random) for _ in range(random.randint(1, 12))]


def _draw_operation(random: Random) -> tf.Operation:
    if random.random() < 0.6:
        return _draw_step(random, *_draw_accounts(random))
    # Steps often share accounts, so that each depends on the earlier ones.
    pairs = [_draw_accounts(random) for _ in range(2)]
    steps = [_draw_step(random, *random.choice(pairs)) for _ in range(random.randint(1, 4))]
    return tf.Group(steps, reference=f"ref-{random.randrange(100)}")


def _draw_accounts(random: Random) -> list[str]:
    kinds = [random.choice(["eur", *ASSETS])] * 2
    if random.random() < 0.1:
        kinds[1] = random.choice([*ASSETS, f"new{random.randrange(30)}"])
    return [
        f"{prefix}/{kind}" for prefix, kind in zip(random.sample(PREFIXES, 2), kinds, strict=True)
    ]


def _draw_step(random: Random, source: str, target: str) -> tf.Step:
    amount = random.choice([0, 400, *random.sample(range(1, 60), 12)])
    expires = time.time_ns() // 10**6 + random.choice([-1000, 100, 400, 2000, 10**6])
    fresh, balance = f"{source[0]}/new{random.randrange(30)}", random.choice([0, amount])
    keys = [KEYS[label].public_key for label in random.sample("ABCE", random.randint(1, 3))]
    weighted: list[tuple[tf.Step, int]] = [
        (tf.Transfer(source, target, amount), 6),
        (tf.Hold("h", source, target, amount, expires), 6),
        (tf.Post("h", source, target, amount // random.randint(1, 3)), 4),
        (tf.Void("h", source, target), 2),
        (tf.Open(fresh, balance), 1),
        (tf.OpenAsset(fresh, random.choice([*ASSETS.values()]), balance), 1),
        (tf.Write({source: random.randbytes(amount % 3)}, [target]), 1),
        (tf.SetOwner("C", random.randint(1, len(keys)), keys), 1),
    ]
    return random.choice([step for step, weight in weighted for _ in range(weight)])
