"""The payers and the reader that go on beside the steps. Their answers are checked too."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from random import Random

import grpc
from tallyfold.v1 import ledger_pb2 as pb

from . import orders
from .python_client import connect, submit
from .rules import account_key, number_in
from .verdicts import require
from .world import World

PAYERS = 2
PAYER_PAUSE_SECONDS = 0.3
READER_PAUSE_SECONDS = 0.03


class Load:
    def __init__(self, world: World, seed: str) -> None:
        self._world, self._random = world, Random(seed)
        self._stopping = threading.Event()
        self._is_paused = False
        self._threads: list[threading.Thread] = []
        self._failures: list[Exception] = []

    def start(self) -> None:
        """Does nothing if it runs already."""
        if self._threads:
            return
        self._stopping.clear()
        for name, work in [*(("payer", self._pay) for _ in range(PAYERS)), ("reader", self._read)]:
            arguments = work, Random(self._random.random())
            self._threads.append(threading.Thread(None, self._guard, name, arguments, daemon=True))
            self._threads[-1].start()

    def stop(self) -> None:
        """Returns once every payment that was begun is settled."""
        self.abandon()
        while self._threads:
            self._threads.pop().join()
        self.check()

    @contextmanager
    def paused(self) -> Iterator[None]:
        """The payers begin nothing, or a long history would grow while it is read."""
        self._is_paused = True
        yield
        self._is_paused = False

    def abandon(self) -> None:
        self._stopping.set()

    def check(self) -> None:
        if self._failures:
            raise self._failures[0]

    def _guard(self, work: Callable[[Random], None], random: Random) -> None:
        try:
            work(random)
        except Exception as failure:
            self._failures.append(failure)

    def _pay(self, random: Random) -> None:
        with connect(self._world.cluster.directory) as client:
            while not self._stopping.wait(random.uniform(0, PAYER_PAUSE_SECONDS)):
                if self._is_paused:
                    continue
                batch = orders.operations(random, most=4)
                self._world.history.allow(batch)
                submit(self._world, client, batch)

    def _read(self, random: Random) -> None:
        """Asks harmed nodes too, since they may refuse but may not answer wrongly."""
        while not self._stopping.wait(READER_PAUSE_SECONDS):
            read_balances(self._world, random.choice(self._world.cluster.nodes), seconds=0.5)


def read_balances(world: World, node: str, seconds: float) -> bool:
    """Checks one fresh read of every account, and says whether the node answered."""
    request = pb.GetBatchRequest(keys=[pb.Key(account=name) for name in orders.ACCOUNTS])
    known = world.witness.acknowledged
    try:
        reply = world.cluster.connections[node].call("GetBatch", request, pb.GetBatchReply, seconds)
    except grpc.RpcError:
        return False
    world.witness.check_fresh(reply.version, known, node)
    world.witness.reach(reply.version)
    for name, entry in zip(orders.ACCOUNTS, reply.entries, strict=True):
        expected = number_in(world.history.value(account_key(name), reply.version))
        balance = entry.balance if entry.found else None
        require(balance == expected, "reads", f"{node}: {name} has {balance} at {reply.version}")
    return True
