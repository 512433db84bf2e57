"""One seeded episode: a new cluster, and steps that are each followed by an audit."""

import contextlib
import threading
from collections import Counter
from collections.abc import Iterator, Sequence
from random import Random

from . import orders
from .cluster import SEAL_INTERVAL
from .inventory import take_inventory
from .load import Load
from .outages import OUTAGES, stopped
from .rules import Open
from .steps import STEPS, Beside, Step
from .submit_command import Payroll
from .verdicts import PATIENCE_SECONDS, require
from .world import WINDOW_VERSIONS, World

OUTAGE_CHANCE = 0.4


def draw_kinds(seed: int, kinds: Sequence[str]) -> Iterator[str]:
    """Shuffles the kinds again and again, so that each comes once before any comes twice."""
    random = Random(seed)
    while True:
        yield from random.sample(kinds, len(kinds))


class Episode:
    """The seed fixes what is drawn. The timing, and so the order of transactions, can differ."""

    def __init__(self, world: World, seed: int) -> None:
        self._world, self._seed = world, seed
        self._load = Load(world, f"{seed}/load")
        self.taken: list[str] = []  # The last one may not have ended.
        self.outages: Counter[str] = Counter()

    def run(self, base_port: int, kinds: Sequence[str]) -> None:
        world = self._world
        try:
            self._set_up(base_port)
            for number, kind in enumerate(kinds):
                self.taken.append(kind)
                world.record.note("step", number=number + 1, kind=kind)
                self._take_with_deadline(STEPS[kind], Random(f"{self._seed}/{number}"))
            self._load.stop()
            world.witness.catch_up()
            world.audit()
            world.cluster.check_logs()
        finally:
            self._load.abandon()
            world.cluster.close()

    def _set_up(self, base_port: int) -> None:
        world, random = self._world, Random(f"{self._seed}/set-up")
        world.cluster.create(base_port)
        nodes = world.cluster.nodes
        pruning = random.sample(nodes, random.choice([1, 2, len(nodes) - 1]))
        for node in nodes:
            with stopped(world, node):
                world.cluster.configure(node, seal_interval=SEAL_INTERVAL)
                if node in pruning:
                    world.set_window(node, WINDOW_VERSIONS)
                if random.random() < 0.5:
                    world.give_cold_volume(node)
            world.audit()
        accounts = [Open(name, orders.OPENING_BALANCE) for name in orders.ACCOUNTS]
        Payroll(world, random, accounts).finish()
        world.audit()

    def _take_with_deadline(self, step: Step, random: Random) -> None:
        """A call of the Python client can hang, and only another thread can notice."""
        failures: list[Exception] = []

        def take() -> None:
            try:
                self._take(step, random)
            except Exception as failure:
                failures.append(failure)

        thread = threading.Thread(target=take, name="step", daemon=True)
        thread.start()
        thread.join(3 * PATIENCE_SECONDS)
        if failures:
            raise failures[0]
        self._load.check()
        require(not thread.is_alive(), "progress", "the step does not end")

    def _take(self, step: Step, random: Random) -> None:
        if step.beside is Beside.NOTHING:
            self._load.stop()
        else:
            self._load.start()
        with contextlib.ExitStack() as stack:
            if step.beside is Beside.LOAD_AND_OUTAGE and random.random() < OUTAGE_CHANCE:
                outage = random.choice(OUTAGES)
                self.outages[outage.__name__] += 1
                stack.enter_context(outage(self._world, random.choice(self._world.cluster.members)))
            step.take(self._world, random)
        self._world.audit()
        while self._world.owed:
            self._world.owed.pop()()
        with self._load.paused():
            take_inventory(self._world)
