"""What operators do with backups, short of restoring a member."""

import re
import shutil
from pathlib import Path
from random import Random

from .cluster import GENESIS_BALANCE
from .outages import cut_off
from .program import Exit, Result
from .submit_command import advance, outrun_retention
from .verdicts import require
from .world import World


def back_up(world: World, random: Random) -> None:
    result = create(world, random.choice([None, *world.well()]))
    _check_restores(world, random, result)


def back_up_in_full(world: World, random: Random) -> None:
    """The manual's way to free space: a full backup, after which the older folders go."""
    for _ in range(2):
        advance(world, random, 1)
        create(world, None)
    result = create(world, None, "--full")
    if result.code == Exit.OK:
        for folder in [each for each in world.shelf.folders if each.name != result.json()["name"]]:
            world.shelf.delete(folder)
    _check_restores(world, random, result)


def back_up_after_pruning(world: World, random: Random) -> None:
    """The node no longer has what follows the last backup, and a gap must be an error."""
    create(world, None)
    missed = world.shelf.newest + 1
    result = create(world, outrun_retention(world, random))
    if world.shelf.folders[0].version < missed:
        check_restore(world, missed, missed)
    _check_restores(world, random, result)


def back_up_from_cut_off_node(world: World, random: Random) -> None:
    node = random.choice(world.cluster.nodes)
    with cut_off(world, node):
        advance(world, random, 3)
        known = world.witness.acknowledged
        result = world.program.run(*_creating(world, node), "--timeout", "1s")
        if result.code == Exit.OK:
            _note_created(world, result, known)


def back_up_killed(world: World, random: Random) -> None:
    """Running it again must finish. Whether the first run did is not known, so it starts afresh."""
    world.shelf.clear()
    running = world.program.start(*_creating(world, None))
    running.result(kill_after_seconds=random.uniform(0.02, 0.2))
    known = world.witness.acknowledged
    result = world.program.insist(*_creating(world, None)).expect(Exit.OK)
    world.witness.check_fresh(result.json()["version"], known, result)
    check_restore(world, None, result.json()["version"])
    world.shelf.clear()


def damage_backup(world: World, random: Random) -> None:
    """Damage is found, never restored, and no hindrance to the backups that do not need it."""
    for options in ((), random.choice([(), ("--full",)]), ()):
        advance(world, random, 1)
        create(world, None, *options)
    shelf, folder = world.shelf, random.choice(world.shelf.folders)
    if random.random() < 0.25:
        shelf.delete(folder)
    else:
        _damage(world, random, random.choice(sorted((shelf.directory / folder.name).iterdir())))
        folder.whole = False
    if any(not each.whole or each.version not in shelf.restorable() for each in shelf.folders):
        verified = world.program.run("backup", "verify", shelf.directory)
        require(verified.code != Exit.OK, "backup", f"{folder.name} is damaged: {verified}")
    listed = world.program.run("backup", "list", shelf.directory)
    for each in shelf.folders:
        shown = each.version not in shelf.restorable() or each.name in listed.output
        require(shown, "backup", f"{each.name} is not listed: {listed}")
    check_restore(world, None, shelf.newest, must_work=shelf.newest in shelf.restorable())

    _check_restores(world, random, create(world, None))
    _check_restores(world, random, create(world, None, "--full").expect(Exit.OK))
    for folder in shelf.folders[:-1]:
        shelf.delete(folder)


def verify_strangers(world: World, random: Random) -> None:
    """An empty directory is not whole, and a backup does not fit other opening balances."""
    empty, genesis = world.scratch("empty"), world.scratch("genesis")
    empty.mkdir()
    text = (world.cluster.directory / "genesis.toml").read_text()
    genesis.write_text(text.replace(f"balance = {GENESIS_BALANCE}", "balance = 5"))
    world.shelf.clear()
    create(world, random.choice(world.cluster.nodes))
    backups, other = world.shelf.directory, ("--genesis", genesis)
    commands: list[tuple[object, ...]] = [
        ("verify", "--data", empty),
        ("backup", "verify", empty),
        ("backup", "verify", backups, *other),
        ("restore", "--from", backups, "--data", world.scratch("restored"), *other),
    ]
    for command in random.sample(commands, len(commands)):
        result = world.program.run(*command)
        require(result.code != Exit.OK, "backup", str(result))


def create(world: World, node: str | None, *options: object) -> Result:
    """It may fail only over damage, or over versions that the node no longer has."""
    shelf, known = world.shelf, world.witness.acknowledged
    result = world.program.insist(*_creating(world, node), *options)
    # No gap may span two eras. One does not if the node still had the new era's first versions.
    gap = re.search(r"versions (\d+) .*are not backed up", result.errors)
    is_bridged = gap is not None and int(gap[1]) > shelf.newest + 1
    spans_eras = shelf.folders[-1:] == [shelf.before_permits] and not is_bridged
    if result.code == (Exit.MISMATCH if spans_eras else Exit.PRUNED):
        floors = [world.floor(each) for each in ([node] if node else world.well())]
        require(max(floors) > shelf.unbroken, "backup", f"the floors are {floors}: {result}")
        shelf.clear()
        return create(world, node, *options)
    if result.code == Exit.OK:
        _note_created(world, result, known)
    else:
        broken = shelf.folders and shelf.newest not in shelf.restorable()
        require(broken, "backup", f"nothing that it needs is damaged: {result}")
    return result


def check_restore(world: World, asked: int | None, version: int, must_work: bool = True) -> None:
    """Restores into a new directory, which holds a file that the program did not write."""
    data = world.scratch("restored")
    data.mkdir()
    options = () if asked is None else ("--version", asked)
    command = ("restore", "--from", world.shelf.directory, "--data", data, "--json", *options)
    result = world.program.run(*command)
    # A folder that a step deleted may have left a gap, and only that needs the option.
    is_below_gap = not world.shelf.restorable().issuperset(range(version, world.shelf.newest))
    if result.code == Exit.MISMATCH and is_below_gap:
        result = world.program.run(*command, "--accept-unproved-gap")
    require(result.code == Exit.OK or not must_work, "backup", f"{world.shelf.folders}: {result}")
    if result.code == Exit.OK:
        check_restored(world, data, version, result)
    shutil.rmtree(data)


def check_restored(world: World, data: Path, version: int, result: Result) -> None:
    found = world.program.run("inspect", "--data", data, "--json").expect(Exit.OK)
    for claim in (result, found):
        require(claim.json()["version"] == version, "restore", f"not version {version}: {claim}")
        world.witness.check_root(version, bytes.fromhex(claim.json()["state_root"]), claim)
    verified = world.program.run("verify", "--data", data)
    require(verified.code == Exit.OK, "restore", f"after {result}, {verified}")


def _creating(world: World, node: str | None) -> tuple[object, ...]:
    return ("backup", "create", *world.cluster.at(node), "--to", world.shelf.directory, "--json")


def _note_created(world: World, result: Result, known: int) -> None:
    made = result.json()
    world.witness.check_fresh(made["version"], known, result)
    world.witness.check_root(made["version"], bytes.fromhex(made["state_root"]), result)
    world.shelf.note(made["name"], made["version"], made["snapshot_version"])


def _check_restores(world: World, random: Random, created: Result) -> None:
    """A backup that exits 0 restores every version that it says it does."""
    if created.code == Exit.OK:
        made = created.json()
        check_restore(world, None, made["version"])
        older = random.randint(made["oldest_version"], made["version"])
        check_restore(world, older, older)


def _damage(world: World, random: Random, file: Path) -> None:
    content, how = bytearray(file.read_bytes()), random.choice(["delete", "flip", "cut"])
    at = random.randrange(len(content))
    world.record.note("damage", file=file, how=how, at=at)
    if how == "delete":
        file.unlink()
    else:
        content[at] ^= 1 << random.randrange(8)
        file.write_bytes(content if how == "flip" else content[:at])
