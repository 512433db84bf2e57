"""Changes of the validators."""

from random import Random

from .cluster import SEAL_INTERVAL
from .outages import harming, stopped
from .program import Exit, Result
from .rules import Change
from .verdicts import PATIENCE_SECONDS
from .world import WINDOW_VERSIONS, World

_PATIENTLY = ("--timeout", f"{PATIENCE_SECONDS}s")


def replace_keys(world: World, random: Random) -> None:
    with harming(world, node := random.choice(world.cluster.validators), "new keys"):
        _change(world, "rotate", node, *_PATIENTLY).expect(Exit.OK)


def replace_validator(world: World, random: Random) -> None:
    """One joins and one leaves. It may not take the last copy of a version with it unasked."""
    cluster, holdings = world.cluster, world.holdings
    keepers = [node for node in cluster.validators if node not in holdings.windows]
    leaver = random.choice(keepers or cluster.validators)
    added = _change(world, "add", "--role", "validator", *_PATIENTLY).expect(Exit.OK)
    newcomer = added.output.strip()
    with stopped(world, newcomer):
        cluster.configure(newcomer, seal_interval=SEAL_INTERVAL, cold_path=None)
        world.set_window(newcomer, WINDOW_VERSIONS if leaver in holdings.windows else None)
    world.audit()
    owed = holdings.owed(leaver) if leaver in keepers else set()
    with harming(world, leaver, "departure"):
        result = _change(world, "remove", leaver).expect(Exit.OK, Exit.DENIED)
        if result.code == Exit.DENIED:
            _change(world, "remove", leaver, "--last-copy").expect(Exit.OK)
    holdings.forget(leaver)
    holdings.windows.pop(leaver, None)
    world.audit()
    if result.code == Exit.OK:
        world.check_held_by_others(leaver, owed, result)


def _change(world: World, *command: object) -> Result:
    change = Change(world.reached["change of validators"] + 1)
    world.history.allow([change])
    result = world.cluster.manage(*map(str, command))
    if result.code == Exit.OK:
        world.reached["change of validators"] += 1
        world.cluster.connect()
    elif result.code == Exit.DENIED:
        world.history.forbid([change], str(result))
    return result
