"""Faults of one member that lose no data. Each lasts for a `with` block, and is then healed."""

import signal
from collections.abc import Iterator
from contextlib import contextmanager

from .world import World


@contextmanager
def harming(world: World, member: str, fault: str) -> Iterator[None]:
    """The member stays marked as harmed until the next audit."""
    world.record.note("fault", member=member, fault=fault)
    world.harmed |= {member}
    yield
    world.record.note("healed", member=member, fault=fault)


@contextmanager
def stopped(world: World, member: str) -> Iterator[None]:
    with harming(world, member, "stop"):
        world.cluster.stop(member)
        yield
        world.cluster.start(member)


@contextmanager
def killed(world: World, member: str) -> Iterator[None]:
    with harming(world, member, "kill"):
        world.cluster.kill(member)
        yield
        world.cluster.start(member)


@contextmanager
def without_power(world: World, member: str) -> Iterator[None]:
    with harming(world, member, "power-cut"):
        world.cluster.cut_power(member)
        world.cluster.kill(member)
        yield
        world.cluster.start(member)


@contextmanager
def paused(world: World, member: str) -> Iterator[None]:
    with harming(world, member, "pause"):
        world.cluster.send(signal.SIGSTOP, member)
        yield
        world.cluster.send(signal.SIGCONT, member)


@contextmanager
def cut_off(world: World, member: str) -> Iterator[None]:
    with harming(world, member, "partition"):
        world.cluster.fault(member, "partition peers=all")
        yield
        world.cluster.fault(member, "heal")


OUTAGES = (stopped, killed, without_power, paused, cut_off)
