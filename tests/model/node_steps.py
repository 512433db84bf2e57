"""What operators and accidents do to one node's data."""

import shutil
import time
from pathlib import Path
from random import Random

from .cluster import REPLAY_LIMIT_VERSIONS
from .outages import harming, killed, stopped
from .program import Exit
from .read_steps import read_version
from .submit_command import advance
from .verdicts import PATIENCE_SECONDS, require, watch
from .world import WINDOW_VERSIONS, World

# Moving so short a history would otherwise end before the next node is told to resync.
SLOW_HISTORY = "slow path=.sealed op=sync delay=100ms"
# An empty node replays a shorter ledger, and so has nothing to fill in.
SNAPSHOT_VERSIONS = 65


def prune(world: World, random: Random) -> None:
    """One more node gets a retention window, though never the last that has none."""
    keepers = sorted(world.holdings.keepers())
    if len(keepers) > 1:
        with stopped(world, node := random.choice(keepers)):
            world.set_window(node, WINDOW_VERSIONS)
    advance(world, random, 10)


def fall_behind(world: World, random: Random) -> None:
    """The audit then checks that the node has kept its history."""
    with killed(world, random.choice(sorted(world.holdings.keepers()))):
        advance(world, random, REPLAY_LIMIT_VERSIONS + 5)


def resync_in_turn(world: World, random: Random) -> None:
    """Each node that keeps history is told to resync as soon as the last one serves."""
    keepers = world.holdings.keepers()
    for node in random.sample(sorted(keepers), len(keepers)):
        own = plant_file(world.cluster.data(node))
        world.cluster.fault(node, SLOW_HISTORY)
        resync(world, node)
        require(own.exists(), "own-files", f"a resync deleted {own}")
    for node in keepers:
        world.cluster.fault(node, "clear")
    _check_still_held(world, random, min(keepers.values()))


def resync_beside_fill(world: World, random: Random) -> None:
    """The same, while a node with a new disk is fetching their history."""
    pruning = world.holdings.windows
    keeper = min(world.holdings.keepers(), key=world.floor)
    node = random.choice(
        [each for each in world.cluster.nodes if each not in (keeper, min(pruning))]
    )
    advance(world, random, max(SNAPSHOT_VERSIONS - world.history.newest, 1))
    with killed(world, node):
        world.set_window(node, None)
        world.cluster.empty_disk(node)
        world.holdings.forget(node)
    world.cluster.fault(node, SLOW_HISTORY)
    world.audit()
    resync_in_turn(world, random)


def resync_together(world: World, random: Random) -> None:
    """They are all told at once, one of them while it is stopped, and one is killed meanwhile."""
    cluster, keepers = world.cluster, world.holdings.keepers()
    nodes = sorted(keepers)
    with stopped(world, random.choice(nodes)):
        asking = [("resync", "--config", cluster.config(node), "--yes") for node in nodes]
        results = [run.result() for run in [world.program.start(*command) for command in asking]]
    time.sleep(random.uniform(0, 0.5))
    with harming(world, node := random.choice(nodes), "kill"):
        cluster.restart(node)
    agreed = [node for node, result in zip(nodes, results, strict=True) if result.code == Exit.OK]
    _wait_until_resynced(world, *agreed)
    _check_still_held(world, random, min(keepers.values()))


def empty_disk(world: World, random: Random) -> None:
    with killed(world, node := random.choice(world.cluster.nodes)):
        world.cluster.empty_disk(node)
        world.holdings.forget(node)


def bring_back_old_image(world: World, random: Random) -> None:
    node, image = random.choice(world.cluster.nodes), world.scratch("image")
    with killed(world, node):
        shutil.copytree(world.cluster.data(node), image)
        held = world.holdings.owed(node)
    world.audit()
    advance(world, random, 5)
    with killed(world, node):
        put_back(world, node, image, held)


def delete_vote_log(world: World, random: Random) -> None:
    """A validator whose vote log is deleted under it must not go on as if it had one."""
    node = random.choice(world.cluster.validators)
    votes = world.cluster.data(node) / "votes"

    def noticed() -> bool:
        return any(votes.rglob("*.log")) or world.cluster.status(node).state != "serving"

    with harming(world, node, "delete the vote log"):
        for file in list(votes.rglob("*.log")):
            file.unlink()
        require(watch(noticed, seconds=40), "vote-log", f"{node} serves with no vote log on disk")


def flip_bit(world: World, random: Random) -> None:
    """Damage to old transactions, of which there may be no other copy, costs no other version."""
    node, floor = min(world.holdings.keepers().items(), key=lambda keeper: keeper[1])
    with stopped(world, node):
        file = min(world.cluster.data(node).glob("transactions/*.log"))
        good = file.read_bytes()
        at = random.choice([at for at, byte in enumerate(good) if byte])
        bad = good[:at] + bytes([good[at] ^ 1]) + good[at + 1 :]
        world.record.note("damage", file=file, at=at)
        file.write_bytes(bad)
    world.wait_until_serving(node)
    for version in range(floor, min(floor + 40, world.history.newest)):
        result = world.program.run("transaction", *world.cluster.at(node), version, 0)
        if result.code == Exit.CORRUPT:
            break
    advance(world, random, 5)
    world.audit()
    # If nobody could mend it, later steps would meet it.
    with stopped(world, node):
        if file.exists() and (now := file.read_bytes())[at : at + 1] == bad[at : at + 1]:
            file.write_bytes(now[:at] + good[at : at + 1] + now[at + 1 :])


def put_back(world: World, node: str, image: Path, held: set[int]) -> None:
    """A copy takes the place of a stopped node's directory, and of its cold folder's owner."""
    world.replace_data(node, image, held)
    if volume := world.cold_volumes.get(node):
        world.holdings.mending.add(node)
        for stamp in volume.glob("*/stamp"):
            stamp.unlink()


def resync(world: World, node: str, insist: bool = False) -> None:
    """It may refuse, when it has the last copy of something, unless its operator insists."""
    command = ("resync", *world.cluster.at(node), "--yes")
    with harming(world, node, "resync"):
        result = world.program.run(*command)
        if insist and result.code != Exit.OK:
            result = world.program.insist(*command, "--last-copy").expect(Exit.OK)
        if result.code == Exit.OK:
            _wait_until_resynced(world, node)
            world.reached["resync"] += 1
    world.harmed -= {node}


def plant_file(directory: Path) -> Path:
    """Puts a file of the operator's own where the program keeps its files."""
    file = directory / "operator-notes.txt"
    file.write_text("Do not delete.\n")
    return file


def _wait_until_resynced(world: World, *nodes: str) -> None:
    # The command may return before the node has begun.
    watch(lambda: all(world.cluster.status(node).state != "serving" for node in nodes), seconds=2)
    for node in nodes:
        world.wait_until_serving(node)


def _check_still_held(world: World, random: Random, oldest: int) -> None:
    holder = watch(lambda: _holder_of(world, oldest), PATIENCE_SECONDS)
    require(holder, "history", f"after resyncs, no node that keeps history holds version {oldest}")
    read_version(world, random, str(holder), oldest)


def _holder_of(world: World, version: int) -> str | None:
    keepers = [node for node in world.cluster.nodes if node not in world.holdings.windows]
    return next((node for node in keepers if world.floor(node) <= version), None)
