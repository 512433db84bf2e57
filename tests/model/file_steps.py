"""What befalls sealed files, cold folders and copies of a data directory."""

import re
import shutil
from pathlib import Path
from random import Random

from .cluster import FOLLOWER
from .history_steps import back_up_from, last_holder, leave_one_keeper, restore_over, seal
from .node_steps import resync
from .outages import harming, killed, stopped
from .program import Exit
from .submit_command import advance
from .verdicts import wait_for, watch
from .world import WINDOW_VERSIONS, World


def go_cold(world: World, random: Random) -> None:
    """A node's history moves to a cold volume, and then with its folder to another."""
    node = _cold_keeper(world, random)
    old = world.cold_volumes[node]
    with random.choice([stopped, killed])(world, node):
        world.give_cold_volume(node)
    world.wait_until_serving(node)
    for folder in old.iterdir():
        folder.rename(world.cold_volumes[node] / folder.name)


def lose_cold_volume(world: World, random: Random) -> None:
    """It is away for a while, or for good if a peer holds all that was on it."""
    node = _cold_keeper(world, random)
    volume, for_good = world.cold_volumes[node], _peer_can_mend(world, node)
    with stopped(world, node):
        away = volume.rename(world.scratch("away"))
        world.holdings.mending.add(node)
    world.audit()
    _maybe_discard_state(world, random, node)
    if for_good:
        for folder in away.iterdir():
            (volume / folder.name).mkdir(parents=True)
    else:
        away.rename(volume)


def lose_sealed_file(world: World, random: Random) -> None:
    """The node mends it from a peer. If none can help, its operator puts a copy back."""
    node = random.choice(sorted(world.holdings.keepers()))
    advance(world, random, 5)
    seal(world, node)
    for_good = _peer_can_mend(world, node)
    with stopped(world, node):
        data, volume = world.cluster.data(node), world.cold_volumes.get(node)
        places = [data.glob("transactions/*.sealed"), data.glob("state_*/*.sealed")]
        places += [volume.glob("*/*.sealed")] if volume else []
        file = random.choice(random.choice([files for files in map(sorted, places) if files]))
        good, how = file.read_bytes(), random.choice(["delete", "noise", "cut"])
        world.record.note("damage", file=file, how=how, for_good=for_good)
        file.write_bytes(random.randbytes(len(good)) if how == "noise" else good[: len(good) // 2])
        if how == "delete":
            file.unlink()
        world.holdings.mending.add(node)
    world.audit()
    _maybe_discard_state(world, random, node)
    if not for_good:
        with stopped(world, node):
            if world.program.run("verify", "--data", data).code != Exit.OK:
                file.write_bytes(good)


def lose_catalog(world: World, random: Random) -> None:
    """Whole files are enough to make it again."""
    node = random.choice([*world.cluster.nodes, *world.holdings.keepers()])
    with random.choice([stopped, killed])(world, node):
        for file in world.cluster.data(node).glob("catalog-*"):
            file.unlink()


def lose_markers(world: World, random: Random) -> None:
    """The node halts, and the runbook's resync keeps what it had sealed."""
    node = last_holder(world, random)
    seal(world, node)
    _resync_without_markers(world, node)


def lose_markers_before_sealing(world: World, random: Random) -> None:
    node = leave_one_keeper(world, random)
    world.cluster.fault(node, "fail error=full path=.sealed times=forever")
    advance(world, random, 2 * WINDOW_VERSIONS)
    world.audit()
    _resync_without_markers(world, node)


def run_clone(world: World, random: Random) -> None:
    """A copy runs in a node's place with a short window, and must leave its cold files alone."""
    leave_one_keeper(world, random)
    cluster, node = world.cluster, _cold_keeper(world, random)
    data, original = cluster.data(node), world.scratch("original")
    with stopped(world, node):
        owed = world.holdings.owed(node)
        shutil.copytree(data.rename(original), data)
        world.set_window(node, 5)
    _let_prune(world, random, node)
    with stopped(world, node):
        world.set_window(node, None)
        world.replace_data(node, original, owed)


def seed_from_copy(world: World, random: Random) -> None:
    """The follower starts from a copy of a peer's directory. It gets its own cold files or, if
    its operator forgets them and it prunes, leaves the peer's alone."""
    cluster, source = world.cluster, _cold_keeper(world, random)
    node = FOLLOWER if source != FOLLOWER else random.choice(cluster.validators)
    copy, cold = world.scratch("copy"), world.scratch("cold-copy")
    with stopped(world, source):
        owed = world.holdings.owed(source)
        shutil.copytree(cluster.data(source), copy, ignore=shutil.ignore_patterns("votes"))
        shutil.copytree(world.cold_volumes[source], cold)
    world.audit()
    with stopped(world, node):
        world.replace_data(node, copy, owed)
        world.cold_copies[node] = cold
        world.give_cold_volume(node)
        world.holdings.mending.add(node)
    if node in world.holdings.windows:
        _let_prune(world, random, node)
    wait_for(
        lambda: _supply_cold_folder(world, node)
        or not world.wait_until_serving(node).storage.cold_bytes,
        f"{node} to ask for its cold folder",
    )
    world.reached["copied directory"] += 1


def _supply_cold_folder(world: World, node: str) -> bool:
    """Does so if a seeded node's status asks for it."""
    error = world.wait_until_serving(node).storage.cold_error
    move = re.search(r"waiting for (.*) to be moved to (.*), or copied", error)
    if not move or node not in world.cold_copies or Path(move[2]).exists():
        return False
    (world.cold_copies.pop(node) / Path(move[1]).name).rename(move[2])
    return True


def _cold_keeper(world: World, random: Random) -> str:
    """A node that prunes nothing, once some of its files are cold."""
    node = random.choice(sorted(world.holdings.keepers()))
    if node not in world.cold_volumes:
        with stopped(world, node):
            world.give_cold_volume(node)
        world.audit()

    def is_cold() -> bool:
        _supply_cold_folder(world, node)
        advance(world, random, 10)
        seal(world, node)
        return world.cluster.status(node).storage.cold_bytes > 0

    wait_for(is_cold, f"{node} to move files to its cold volume")
    world.audit()
    return node


def _let_prune(world: World, random: Random, node: str) -> None:
    advance(world, random, 10)
    world.audit()
    watch(lambda: not world.cluster.status(node).storage.cold_bytes, seconds=4)


def _peer_can_mend(world: World, node: str) -> bool:
    peers = [floor for peer, floor in world.holdings.keepers().items() if peer != node]
    return 0 in peers and not world.cluster.status(node).history.set_aside


def _maybe_discard_state(world: World, random: Random, node: str) -> None:
    match random.choice(["resync", "restore", None]):
        case "resync":
            resync(world, node, insist=True)
        case "restore":
            with stopped(world, node):
                restore_over(world, node, back_up_from(world, random.choice(world.well())))
    world.audit()


def _resync_without_markers(world: World, node: str) -> None:
    cluster = world.cluster
    with stopped(world, node):
        for file in cluster.data(node).glob("marker.*"):
            file.write_bytes(b"\xff" * file.stat().st_size)
    with harming(world, node, "resync without markers"):
        wait_for(lambda: cluster.status(node).state == "halted", f"{node} to halt")
        world.program.run("resync", *cluster.at(node), "--yes", "--last-copy").expect(Exit.OK)
        wait_for(lambda: cluster.status(node).state != "halted", f"{node} to resync")
