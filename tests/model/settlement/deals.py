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
# Under rules 2 these are declared before any account is opened in them. The others may be later.
DECLARED = {"chf": "E/CHF", "ore": "ore"}
PAYMENT_PERIOD_MS = 2000


def set_up() -> tf.Group:
    owners = [tf.SetOwner(label, 1, [KEYS[label].public_key]) for label in "ABCE"]
    accounts = [
        tf.OpenAsset(f"{prefix}/{kind}", asset, LARGEST_BALANCE - 40 if kind == "gold" else 300)
        for prefix in "ABCU"
        for kind, asset in ASSETS.items()
    ]
    return tf.Group([*owners, *accounts])


def set_up_declared() -> tf.Group:
    steps: list[tf.Step] = [tf.Declare(asset, 2) for asset in DECLARED.values()]
    steps += [
        tf.OpenAsset(f"{prefix}/{kind}", asset, 100)
        for prefix in "ABC"
        for kind, asset in DECLARED.items()
    ]
    return tf.Group([*steps, tf.Mint("ore", "A/ore", LARGEST_BALANCE - 400)])


def draw_signers(random: Random, labels: str) -> list[tf.SigningKey]:
    return [KEYS[label] for label in labels if random.random() < 0.75]


def draw_batch(random: Random, rules: int) -> list[tf.Operation]:
    return [_draw_operation(random, rules) for _ in range(random.randint(1, 12))]


def _draw_operation(random: Random, rules: int) -> tf.Operation:
    now = time.time_ns() // 10**6
    if rules > 1 and random.random() < 0.1:
        payer, payee = random.sample("ABC", 2)
        steps = [tf.Transfer(f"{payer}/chf", f"{payee}/chf", 1)]
        return tf.Payment(f"{payer}/{payee}{random.randrange(100)}", now + 10**6, steps)
    if rules > 1 and random.random() < 0.2:
        # Whoever draws an id within one period most often draws the same steps for it.
        id, period = _draw_id(random), now // PAYMENT_PERIOD_MS
        content = Random(f"{id} {period} {random.random() < 0.2}")
        keep_until = now + random.choice([-1000, 300, 300, 1000, 1000, 2000, 10**15])
        return tf.Payment(id, keep_until, _draw_steps(content, rules, period * PAYMENT_PERIOD_MS))
    if random.random() < 0.6:
        return _draw_step(random, rules, now, *_draw_accounts(random, rules))
    return tf.Group(_draw_steps(random, rules, now), reference=f"ref-{random.randrange(100)}")


def _draw_id(random: Random) -> str:
    return f"{random.choice(PREFIXES)}/pay{random.randrange(4)}"


def _draw_steps(random: Random, rules: int, now: int) -> list[tf.Step]:
    """They often share accounts, so that each depends on the earlier ones."""
    pairs = [_draw_accounts(random, rules) for _ in range(2)]
    return [
        _draw_step(random, rules, now, *random.choice(pairs)) for _ in range(random.randint(1, 4))
    ]


def _draw_accounts(random: Random, rules: int) -> list[str]:
    kinds = [random.choice(["eur", *ASSETS, *(["chf", "chf", *DECLARED] if rules > 1 else [])])] * 2
    if random.random() < 0.1:
        kinds[1] = random.choice([*ASSETS, f"new{random.randrange(30)}"])
    return [
        f"{prefix}/{kind}" for prefix, kind in zip(random.sample(PREFIXES, 2), kinds, strict=True)
    ]


def _draw_step(random: Random, rules: int, now: int, source: str, target: str) -> tf.Step:
    amount = random.choice([0, 400, *random.sample(range(1, 60), 12)])
    expires = now + random.choice([-1000, 100, 400, 2000, 10**6, 10**6, 10**15])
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
    if rules > 1:
        asset = (ASSETS | DECLARED)[source[2:]]
        block = random.choice([*tf.Blocked, *[tf.Blocked.NONE] * 8])
        weighted += [
            (
                tf.Terms(
                    source,
                    random.choice([0, 100, LARGEST_BALANCE]),
                    block,
                    random.choice(["", asset, asset, "ore"]),
                ),
                3,
            ),
            (tf.OpenAsset(fresh, asset, balance), 1),
            (tf.Close(random.choice([fresh, fresh, source])), 2),
            (tf.Declare(asset, 2), 1),
            (tf.Mint(asset, target, amount), 2),
            (tf.Burn(asset, source, amount), 2),
            (tf.Forget(_draw_id(random)), 3),
        ]
    return random.choice([step for step, weight in weighted for _ in range(weight)])
