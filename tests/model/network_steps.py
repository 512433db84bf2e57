"""Faults of the whole network."""

import shutil
import signal
from random import Random

from . import orders
from .cluster import FOLLOWER, MEMBERS, STUBS, VALIDATORS
from .submit_command import Payroll
from .verdicts import watch
from .world import World


def lose_power_everywhere(world: World, random: Random) -> None:
    payroll = Payroll(world, random, orders.operations(random))
    sending = payroll.start()
    world.record.note("fault", fault="blackout")
    cluster = world.cluster
    for cut in [world.program.start("fault", *cluster.at(each), "power-cut") for each in MEMBERS]:
        cut.result()
    cluster.restart(*random.sample(MEMBERS, len(MEMBERS)))
    payroll.judge(sending.result())
    payroll.finish()


def forget_in_turn(world: World, random: Random) -> None:
    """Only the follower commits a version, and then each validator in turn forgets its vote."""
    cluster = world.cluster
    images = {node: world.scratch("image") for node in VALIDATORS}
    for node, image in images.items():
        cluster.kill(node)
        shutil.copytree(cluster.data(node), image)
        cluster.start(node)
        world.audit()
    Payroll(world, random, [orders.payment(random)]).finish()
    world.audit()

    version = world.witness.catch_up() + 1
    for node in VALIDATORS:
        cluster.fault(node, "hold path=marker op=write")
    payroll = Payroll(world, random, [orders.payment(random)])
    sending = payroll.start()
    if watch(lambda: cluster.status(FOLLOWER).version >= version, seconds=10):
        world.witness.stream_from(cluster.connections[FOLLOWER], version)
    sending.process.kill()
    sending.result()
    world.record.note("fault", fault="forgetting", version=version, seen=world.history.newest)
    world.harmed = frozenset([FOLLOWER])
    cluster.send(signal.SIGSTOP, FOLLOWER)
    cluster.kill(*STUBS)
    cluster.restart(*VALIDATORS)

    for node in VALIDATORS:
        world.wait_until_serving(node)
    for node in random.sample(VALIDATORS, len(VALIDATORS)):
        cluster.kill(node)
        shutil.rmtree(cluster.data(node))
        images[node].rename(cluster.data(node))
        if random.random() < 0.5:
            cluster.empty_disk(node)
        world.holdings.forget(node)
        cluster.start(node)
        world.wait_until_serving(node)
    cluster.start(*STUBS)
    Payroll(world, random, [orders.payment(random)]).finish()
    cluster.send(signal.SIGCONT, FOLLOWER)
    payroll.finish()
