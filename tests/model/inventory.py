"""The check after every step: each version that a node owes can be read there, or backed up."""

import hashlib
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
from tallyfold.v1 import ledger_pb2 as pb

from . import orders
from .backup_steps import check_restored
from .cluster import GENESIS_ACCOUNTS
from .holdings import spans_of, versions_in
from .outages import stopped
from .program import Exit
from .rules import account_key, number_in, record_key
from .verdicts import PATIENCE_SECONDS, Violation, require
from .witness import blocks_from
from .world import World

_BY_SHARD = {
    hashlib.sha256(account_key(name)).digest()[0] >> 4: name
    for name in (f"n{index:010}" for index in range(GENESIS_ACCOUNTS))
}
_ACCOUNTS = (*orders.ACCOUNTS, *_BY_SHARD.values())
_KEYS = [pb.Key(account=name) for name in _ACCOUNTS] + [
    pb.Key(record=name) for name in orders.RECORDS
]


def take_inventory(world: World) -> None:
    """Believes no status: it reads every version's transactions, and its state in every shard."""
    nodes = world.cluster.nodes
    with ThreadPoolExecutor(len(nodes)) as threads:
        found = list(threads.map(lambda node: unread(world, node), nodes))
    for node, missing in zip(nodes, found, strict=True):
        _account_for(world, node, missing)
        world.note_reached(node)
    for node in sorted(world.holdings.mending):
        world.wait_until_mended(node)


def unread(world: World, node: str, among: set[int] | None = None) -> dict[int, str]:
    """The versions that the node owes and does not give now, each with its error."""
    owed = world.holdings.owed(node)
    errors: dict[int, str] = {}
    for first, last in spans_of(owed if among is None else owed & among):
        errors.update(_read_transactions(world, node, first, last))
        for version in set(range(first, last + 1)) - errors.keys():
            try:
                _read_state(world, node, version, prove=version in (first, last))
            except grpc.RpcError as error:
                errors[version] = str(error.details())
    world.holdings.expire(node, world.cluster.status(node).version)
    return {version: errors[version] for version in errors.keys() & world.holdings.owed(node)}


def restorable(world: World, backups: Path) -> set[int]:
    """The versions that a directory of backups holds. Restoring one replays those before it."""
    listed = world.program.run("backup", "list", backups, "--json")
    folders = listed.json()["backups"] if listed.code == Exit.OK else []
    versions = versions_in(
        (each["oldest_version"], each["version"]) for each in folders if each["finished"]
    )
    for _, last in spans_of(versions):
        data = world.scratch("restored")
        # A node that lacks the oldest versions may have no proof of version 0.
        options = ["--version", last, "--json", "--accept-unproved-opening"]
        options += ["--accept-unproved-gap"] * (last < max(versions))
        result = world.program.run("restore", "--from", backups, "--data", data, *options)
        require(result.code == Exit.OK, "kept", f"{spans_of(versions)} are saved, but {result}")
        check_restored(world, data, last, result)
        shutil.rmtree(data)
    return versions


def _account_for(world: World, node: str, missing: dict[int, str]) -> None:
    """Waits for what the node has yet to mend, or to prove an ancestor of its state."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    back_up_at = time.monotonic()
    complaints: list[str] = []
    while missing:
        why = [missing[min(missing)], *complaints]
        evidence = f"{node} can neither read nor back up the versions {spans_of(missing)}: {why}"
        require(time.monotonic() < deadline, "kept", evidence)
        time.sleep(0.3)
        missing = unread(world, node, set(missing))
        listed = world.wait_until_serving(node).history.set_aside
        set_aside = versions_in((span.first, span.last) for span in listed)
        if set_aside.intersection(missing) and time.monotonic() > back_up_at:
            complaints.clear()
            with stopped(world, node):
                saved = back_up_set_aside(world, node, complaints)
            world.audit()
            missing = unread(world, node, missing.keys() - saved)
            back_up_at = time.monotonic() + 10


def back_up_set_aside(world: World, node: str, complaints: list[str]) -> set[int]:
    """The backup of a range takes in those that lead up to it, so this begins with the newest."""
    data, saved = ("--data", world.cluster.data(node)), set[int]()
    found = world.program.run("inspect", *data, "--json").expect(Exit.OK).json()
    ranges = [(span["first"], span["last"]) for span in found["set_aside"]]
    runs = spans_of(versions_in(ranges))
    for first, last in sorted(ranges, key=lambda span: -span[1]):
        for since in sorted({max(start for start, _ in runs if start <= first), first}):
            if saved.issuperset(range(first, last + 1)):
                break
            backups = world.scratch("set-aside")
            options = ("--set-aside", last, "--since", since, "--to", backups)
            complaints.append(str(world.program.run("backup", "create", *data, *options)))
            saved |= restorable(world, backups)
            shutil.rmtree(backups, ignore_errors=True)
            world.reached["set-aside backup"] += 1
    return saved


def _read_transactions(world: World, node: str, first: int, last: int) -> Iterator[tuple[int, str]]:
    """Yields the versions that fail."""
    version = max(first, 1)
    while version <= last:
        try:
            for block in blocks_from(world.cluster.connections[node], version, last, seconds=30):
                same = block == world.history.blocks[version]
                require(same, "reads", f"{node} gives {str(block)[:500]} as version {version}")
                version += 1
            require(version > last, "stream", f"{node} ends a stream before version {version}")
        except grpc.RpcError as error:
            yield version, str(error.details())
            version += 1


def _read_state(world: World, node: str, version: int, prove: bool) -> None:
    request = pb.GetBatchRequest(keys=_KEYS, version=version, prove=prove)
    entries = world.cluster.connections[node].call("GetBatch", request, pb.GetBatchReply).entries
    for key, entry in zip(_KEYS, entries, strict=True):
        if key.account:
            stored = world.history.value(account_key(key.account), version)
            same = entry.balance == (number_in(stored) or 0)
        else:
            stored = world.history.value(record_key(key.record), version)
            same = entry.value == (stored or b"")[1:]
        if not same or entry.found != (stored is not None):
            raise Violation("reads", f"{node} gives {entry} for {key} at version {version}")
