"""Restores: of one member, and of a network that has lost everything."""

import contextlib
import shutil
import time
from pathlib import Path
from random import Random

import tallyfold

from . import orders
from .backup_steps import check_restored, create
from .outages import killed
from .program import Exit, Result
from .python_client import connect, insist
from .submit_command import Payroll, advance
from .verdicts import Violation, require, watch
from .world import World


def restore_killed(world: World, random: Random) -> None:
    """A restore is killed, perhaps loses one of its writes, and is run again."""
    _back_up_a_chain(world, random)
    data = world.scratch("restored")
    target = ("--data", data)
    data.mkdir()
    _kill_partway(world, random, data, *target)
    if world.program.run("verify", *target).code == Exit.OK:
        found = world.program.run("inspect", *target, "--json")
        require(found.json()["version"] == world.shelf.newest, "restore", f"it is whole: {found}")
    if (pages := sorted(data.glob("state_*/pages_*"))) and random.random() < 0.5:
        with random.choice(pages).open("r+b") as file:
            file.write(bytes(512))
    result = _restore(world, *target, "--yes").expect(Exit.OK)
    check_restored(world, data, world.shelf.newest, result)
    shutil.rmtree(data)


def restore_beside_own_files(world: World, random: Random) -> None:
    """The directory holds an operator's `archive`. A restore may refuse, but may not delete it."""
    create(world, None).expect(Exit.OK)
    data, elsewhere = world.scratch("restored"), world.scratch("elsewhere")
    data.mkdir()
    (elsewhere / "2025").mkdir(parents=True)
    (elsewhere / "2025/payments.csv").write_text("mine\n")
    if random.random() < 0.5:
        (data / "archive").symlink_to(elsewhere)
    else:
        elsewhere.rename(data / "archive")
    result = _restore(world, "--data", data, *random.choice([(), ("--yes",)]))
    require((data / "archive/2025/payments.csv").exists(), "own-files", str(result))
    shutil.rmtree(data)


def restore_member(world: World, random: Random) -> None:
    """One node gets a new disk and a backup, and its machine may restart halfway."""
    _back_up_a_chain(world, random)
    cluster, node = world.cluster, random.choice(world.cluster.nodes)
    target = ("--config", cluster.config(node))
    with killed(world, node):
        cluster.empty_disk(node)
        world.holdings.forget(node)
        _kill_partway(world, random, cluster.data(node), *target)
        cluster.manage("start", node)
        watch(lambda: cluster.status(node).state == "serving", seconds=1)
        cluster.kill(node)
        _restore(world, *target, "--yes").expect(Exit.OK)


def restore_network(world: World, random: Random) -> None:
    """Every disk is lost. Whatever the operators then do, no backed-up payment is lost."""
    _back_up_a_chain(world, random)
    advance(world, random, 3)
    cluster, newest = world.cluster, world.shelf.newest
    saved = _lose_every_disk(world, newest)
    world.shelf.before_permits = world.shelf.folders[-1]

    # One operator restores it all, and the others begin without waiting for that one.
    careful, *others = random.sample(world.cluster.validators, len(world.cluster.validators))
    choices = random.sample(["empty", "killed", "older"], random.choice([1, 3]))
    plans = {node: random.choice(choices) for node in others}
    world.record.note("disaster", version=newest, careful=careful, plans=plans)
    for node, plan in plans.items():
        target = ("--config", cluster.config(node))
        if plan == "killed":
            _kill_partway(world, random, cluster.data(node), *target)
        elif plan == "older":
            # This asks for an older version, and not for the network to go back to it.
            older = random.choice(world.shelf.folders[-3:-1]).version
            _restore(world, *target, "--version", older).expect(Exit.OK)
    _restore(world, "--config", cluster.config(careful)).expect(Exit.OK)
    for member in world.cluster.members:
        if member != careful:
            cluster.manage("start", member)
    payroll = Payroll(world, random, [orders.payment(random)])
    early = payroll.start(*cluster.at(), "--timeout", "2s").result()
    versions = [line["version"] for line in early.lines()]
    require(all(each > newest for each in versions), "restore", f"{newest} is backed up: {early}")
    payroll.judge(early)

    for node in [node for node, plan in plans.items() if plan == "killed"]:
        cluster.kill(node)
        _restore(world, "--config", cluster.config(node), "--yes").expect(Exit.OK)
    _go_on(world)
    payroll.finish()
    _check_resuming_is_refused(world, random, saved)


def go_back_on_purpose(world: World, random: Random) -> None:
    """Every operator agrees to give up the newest backup."""
    _back_up_a_chain(world, random)
    version = world.shelf.folders[-2].version
    saved = _lose_every_disk(world, version)
    for node in world.cluster.validators:
        command = ("--config", world.cluster.config(node), "--version", version, "--go-back")
        _restore(world, *command).expect(Exit.CANCELLED)
        _restore(world, *command, "--yes").expect(Exit.OK)
    world.shelf.clear()
    _go_on(world)
    _check_resuming_is_refused(world, random, saved)


def _lose_every_disk(world: World, kept: int) -> tallyfold.Header:
    """Takes the model back to a version, and returns the last header that a reader had saved."""
    with connect(world.cluster.directory) as client:
        saved = insist(client.header)
    world.cluster.kill(*world.cluster.members)
    world.witness.go_back(kept)
    for node in world.cluster.nodes:
        world.cluster.empty_disk(node)
        world.holdings.forget(node)
    return saved


def _go_on(world: World) -> None:
    world.cluster.start(*world.cluster.members)
    world.cluster.manage("permit").expect(Exit.OK)
    world.audit()


def _check_resuming_is_refused(world: World, random: Random, saved: tallyfold.Header) -> None:
    """The ledger passes the saved header's version again, with other payments."""
    advance(world, random, max(saved.version + 1 - world.history.newest, 1))
    with connect(world.cluster.directory) as client, contextlib.suppress(tallyfold.DivergedError):
        block = insist(lambda: next(client.blocks(after=saved)))
        raise Violation("stream", f"version {block.version} follows a header that was lost")


def _back_up_a_chain(world: World, random: Random) -> None:
    for _ in range(3):
        advance(world, random, random.randint(1, 6))
        create(world, None).expect(Exit.OK)


def _restore(world: World, *options: object) -> Result:
    return world.program.run("restore", "--from", world.shelf.directory, "--json", *options)


def _kill_partway(world: World, random: Random, data: Path, *target: object) -> None:
    """Kills a restore once it has written a drawn share of what a whole one writes."""
    whole = world.scratch("restored")
    _restore(world, "--data", whole).expect(Exit.OK)
    share = random.uniform(0.2, 1) * _metadata_bytes(whole)
    shutil.rmtree(whole)
    running = world.program.start("restore", "--from", world.shelf.directory, *target)
    while running.process.poll() is None and _metadata_bytes(data) < share:
        time.sleep(0.001)
    running.process.kill()
    running.result()


def _metadata_bytes(data: Path) -> int:
    try:
        return sum(file.stat().st_size for file in data.glob("metadata/*"))
    except FileNotFoundError:
        return 0
