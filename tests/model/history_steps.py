"""What moves a node's history about: retention, gaps, and discards of its state."""

import re
import shutil
import signal
from pathlib import Path
from random import Random

from .holdings import spans_of, versions_in
from .inventory import back_up_set_aside, restorable, take_inventory
from .node_steps import resync
from .outages import harming, killed, stopped
from .program import Exit
from .rules import Transaction, Write
from .submit_command import advance, judge_blocks, start_blocks
from .verdicts import require, wait_for, watch
from .world import WINDOW_VERSIONS, World, served_in

BULK_BYTES = 64 << 10


def lift_window(world: World, random: Random) -> None:
    """A node that pruned now keeps all, and fills in. Another may begin to prune meanwhile."""
    keeper = random.choice(sorted(world.holdings.keepers()))
    with stopped(world, node := random.choice(sorted(world.holdings.windows))):
        world.set_window(node, None)
    world.audit()
    if not world.holdings.windows or random.random() < 0.3:
        with stopped(world, keeper):
            world.set_window(keeper, WINDOW_VERSIONS)


def outgrow_size(world: World, random: Random) -> None:
    """A size takes the oldest versions, and none of those that fill a quarter of it."""
    node, versions = random.choice(sorted(world.holdings.keepers())), 32
    floor = world.floor(node)
    with stopped(world, node):
        world.cluster.configure(node, retain_size=f"{versions * BULK_BYTES >> 10}KiB")
        world.holdings.windows[node] = versions // 4
    _add_bulk(world, random, versions + 8)

    def pruned() -> bool:
        _add_bulk(world, random, 2)
        seal(world, node)
        return world.floor(node) > floor

    wait_for(pruned, f"{node} to keep to its size")
    with stopped(world, node):
        world.cluster.configure(node, retain_size=None)
        world.set_window(node, None)
    world.reached["size"] += 1


def discard_within_size(world: World, random: Random) -> None:
    """A node's history fits its size, so no restore or resync may cost it a version."""
    node = leave_one_keeper(world, random)
    _add_bulk(world, random, WINDOW_VERSIONS + 20)
    seal(world, node)
    size = world.cluster.status(node).storage.sealed_bytes * 5 // 4 + (1 << 20)
    backups = back_up_from(world, node, "--since", world.floor(node))
    with stopped(world, node):
        world.cluster.configure(node, retain_size=f"{size >> 10}KiB")
        restore_over(world, node, backups)
    seal(world, node)
    take_inventory(world)
    resync(world, node, insist=True)
    advance(world, random, 1)
    seal(world, node)
    take_inventory(world)
    with stopped(world, node):
        world.cluster.configure(node, retain_size=None)


def restore_over_history(world: World, random: Random) -> None:
    """A node is restored to some of the versions that it holds, and keeps the others."""
    node = random.choice(world.cluster.nodes)
    since = world.witness.catch_up()
    advance(world, random, random.randint(1, 5))
    backups = back_up_from(world, min(world.holdings.keepers()), "--since", since)
    advance(world, random, random.choice([1, 5, WINDOW_VERSIONS + 15]))
    with random.choice([stopped, killed])(world, node):
        restore_over(world, node, backups, *random.choice([(), ("--version", since)]))


def resync_last_copy(world: World, random: Random) -> None:
    """`--last-copy` gives up nothing that is whole, even if sealing fails for a while."""
    node = random.choice([*world.cluster.nodes, *world.holdings.keepers()])
    error = random.choice(["io", "full"])
    with harming(world, node, f"sealing fails with {error}"):
        world.cluster.fault(node, f"fail error={error} path=.sealed times=forever")
        advance(world, random, 5)
        world.floor(node)
        asking = world.program.start("resync", *world.cluster.at(node), "--yes", "--last-copy")
        watch(lambda: world.cluster.status(node).state == "syncing", seconds=1)
        if random.random() < 0.5:
            world.cluster.restart(node)
        else:
            world.cluster.fault(node, "clear")
        asking.result()


def sleep_past_windows(world: World, random: Random) -> None:
    """The only node that keeps history is away until no peer can join that to the present."""
    node = leave_one_keeper(world, random)
    with random.choice([stopped, killed])(world, node):
        _outrun_windows(world, random)
        # They would otherwise have the blocks in memory.
        world.cluster.restart(*(each for each in world.cluster.members if each != node))


def restore_past_windows(world: World, random: Random) -> None:
    """The same node is restored from a backup that begins after its history ends."""
    with random.choice([stopped, killed])(world, node := leave_one_keeper(world, random)):
        _outrun_windows(world, random)
        restore_over(world, node, back_up_from(world, random.choice(world.well())))
        complaints: list[str] = []
        unsaved = world.holdings.owed(node) - back_up_set_aside(world, node, complaints)
        require(not unsaved, "kept", f"{node} cannot back up {spans_of(unsaved)}: {complaints}")


def leave_gap(world: World, random: Random) -> None:
    """A restore skips some versions, and the peers prune them before the node can fetch them."""
    cluster, node = world.cluster, leave_one_keeper(world, random)
    peers = [each for each in cluster.nodes if each != node]
    with stopped(world, node):
        advance(world, random, 10)
        restore_over(world, node, back_up_from(world, random.choice(peers)))
        cluster.send(signal.SIGSTOP, *peers)
    cluster.fault(node, "fail error=full path=.sealed times=forever")
    cluster.send(signal.SIGCONT, *peers)
    world.audit()
    wait_for(lambda: cluster.status(node).history.older, f"{node} to serve below its gap")
    with harming(world, node, "no room to fill in"):
        _outrun_windows(world, random)
        cluster.fault(node, "clear")


def drop_history(world: World, random: Random) -> None:
    """Only what lies below the last snapshot may go, and no last copy unless that is asked for."""
    node = random.choice(sorted(world.holdings.keepers()))
    options = [option for option in ("--attached", "--last-copy") if random.random() < 0.5]
    resync(world, node, insist=True)
    take_inventory(world)
    with harming(world, node, "drop history"):
        result = world.program.run("history", "drop", *world.cluster.at(node), "--yes", *options)
        if result.code != Exit.OK:
            return
        spans = re.findall(r"(\d+) to (\d+)|version (\d+)", result.output)
        named = versions_in((int(first or one), int(last or one)) for first, last, one in spans)
        if "--last-copy" not in options:
            world.check_held_by_others(node, named & world.holdings.owed(node), result)
        # It may fetch them again at once, so only a restart shows when the drop is over.
        world.cluster.restart(node)
        world.holdings.give_up(node, named)


def back_up_every_span(world: World, random: Random) -> None:
    """Whatever a node serves, a backup saves."""
    node, backups = random.choice(sorted(world.holdings.keepers())), world.scratch("backups")
    served = served_in(world.wait_until_serving(node))
    command = ("backup", "create", "--to", backups, "--since", min(served))
    # Beside a gap it saves the rest, and exits with an error.
    if random.random() < 0.5:
        result = world.program.run(*command, *world.cluster.at(node))
    else:
        with stopped(world, node):
            result = world.program.run(*command, "--data", world.cluster.data(node))
    left_out = served - restorable(world, backups)
    require(not left_out, "kept", f"{node} serves {spans_of(left_out)}, but {result}")
    shutil.rmtree(backups)


def leave_one_keeper(world: World, random: Random) -> str:
    keepers = sorted(world.holdings.keepers())
    last, *others = random.sample(keepers, len(keepers))
    for node in others:
        with stopped(world, node):
            world.set_window(node, WINDOW_VERSIONS)
        world.audit()
    return last


def last_holder(world: World, random: Random) -> str:
    """A node with the last copy of some sealed versions, so that no peer can hide their loss."""
    node = leave_one_keeper(world, random)
    advance(world, random, 5)
    seal(world, node)
    _outrun_windows(world, random)
    world.audit()
    return node


def seal(world: World, node: str) -> None:
    """Waits until the node has sealed all that is committed now."""
    version = world.witness.catch_up()
    world.wait_until_serving(node, version)
    wait_for(
        lambda: world.cluster.status(node).storage.sealed_version >= version, f"{node} to seal"
    )


def back_up_from(world: World, node: str, *options: object) -> Path:
    backups = world.scratch("backups")
    command = ("backup", "create", *world.cluster.at(node), "--to", backups, *options)
    world.program.insist(*command).expect(Exit.OK)
    return backups


def restore_over(world: World, node: str, backups: Path, *options: object) -> None:
    """Restores a stopped node. It must keep all that it can seal, with `--last-copy` or without."""
    command = ("restore", "--from", backups, "--config", world.cluster.config(node), "--yes")
    if world.program.run(*command, *options).expect(Exit.OK, Exit.DENIED).code == Exit.DENIED:
        world.program.run(*command, *options, "--last-copy").expect(Exit.OK)
    shutil.rmtree(backups)
    world.reached["restore over history"] += 1


def _outrun_windows(world: World, random: Random) -> None:
    newest = world.witness.catch_up()
    while behind := [node for node in world.holdings.windows if world.floor(node) <= newest + 1]:
        # A killed peer's lease would last for minutes.
        if leased := [node for node in behind if world.cluster.status(node).history.leases]:
            world.cluster.restart(leased[0])
            world.wait_until_serving(leased[0])
        advance(world, random, 15)
        require(world.history.newest < newest + 1000, "progress", "a window prunes nothing")


def _add_bulk(world: World, random: Random, versions: int) -> None:
    """Adds versions that do not compress, so that they outweigh the files' own overhead."""
    for left in range(versions, 0, -15):
        writes = [Write((("bulk", random.randbytes(BULK_BYTES)),)) for _ in range(min(left, 15))]
        lines = [[Transaction(write)] for write in writes]
        target = world.cluster.at(random.choice(world.well()))
        judge_blocks(world, lines, start_blocks(world, random, lines, *target).result())
