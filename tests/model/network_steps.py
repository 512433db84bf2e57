"""Faults of the whole network."""

import shutil
import signal
from random import Random

from . import orders
from .cluster import FOLLOWER, STUBS
from .node_steps import put_back
from .submit_command import Payroll
from .verdicts import watch
from .world import World


def lose_power_everywhere(world: World, random: Random) -> None:
    payroll = Payroll(world, random, orders.operations(random))
    sending = payroll.start()
    world.record.note("fault", fault="blackout")
    cluster = world.cluster
    cluster.cut_power(*cluster.members)
    cluster.restart(*random.sample(cluster.members, len(cluster.members)))
    payroll.judge(sending.result())
    payroll.finish()


def forget_in_turn(world: World, random: Random) -> None:
    """Only the follower commits a version, and then each validator in turn forgets its vote."""
    cluster = world.cluster
    images = {node: world.scratch("image") for node in cluster.validators}
    held = {}
    for node, image in images.items():
        cluster.kill(node)
        held[node] = world.holdings.owed(node)
        shutil.copytree(cluster.data(node), image)
        cluster.start(node)
        world.audit()
    Payroll(world, random, [orders.payment(random)]).finish()
    world.audit()

    version = world.witness.catch_up() + 1
    for node in cluster.validators:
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
    cluster.restart(*cluster.validators)

    for node in cluster.validators:
        world.wait_until_serving(node)
    for node in random.sample(cluster.validators, len(cluster.validators)):
        cluster.kill(node)
        put_back(world, node, images[node], held[node])
        if random.random() < 0.5:
            cluster.empty_disk(node)
            world.holdings.forget(node)
        cluster.start(node)
        world.wait_until_serving(node)
    cluster.start(*STUBS)
    Payroll(world, random, [orders.payment(random)]).finish()
    cluster.send(signal.SIGCONT, FOLLOWER)
    payroll.finish()
