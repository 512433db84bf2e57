"""What payers do with the Python client."""

import contextlib
import json
import subprocess
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

import tallyfold

from . import orders
from .history import Receipt
from .python_client import connect, submit
from .rules import Write
from .submit_command import awaits_holder
from .verdicts import PATIENCE_SECONDS, Violation, require
from .world import World


def client_restarts(world: World, random: Random) -> None:
    """A program sends its recorded batch again after a crash, and then another in its place."""
    name, batch = orders.unique_name("program"), orders.operations(random)
    world.history.allow(batch)
    with connect(world.cluster.directory, name) as client:
        submit(world, client, batch, first_sequence=1)
    waits = partial(awaits_holder, world, batch)
    world.history.allow([Write(())])  # It uses up the one free number of the batch in conflict.

    def restart() -> None:
        with connect(world.cluster.directory, name) as client:
            submit(world, client, batch, first_sequence=1, give_up=waits)
        # The model allows neither the line that was inserted to run, nor the last to run again.
        with connect(world.cluster.directory, name) as client:
            with contextlib.suppress(tallyfold.SequenceError):
                other = [orders.payment(random), *batch]
                submit(world, client, other, first_sequence=1, give_up=waits)
                raise Violation("conflict", f"{name} took other content under its used numbers")

    try:
        restart()
    except (tallyfold.UnsettledError, tallyfold.UnavailableError):
        world.owed.append(restart)


def clients_share_name(world: World, random: Random) -> None:
    """Two clients of one name take turns to make equal payments."""
    name, payment = orders.unique_name("shared"), orders.payment(random)
    receipts: list[Receipt] = []
    with connect(world.cluster.directory, name) as one:
        with connect(world.cluster.directory, name) as other:
            for client in (one, other, one, other):
                world.history.allow([payment])
                with contextlib.suppress(tallyfold.SequenceError):
                    receipts += submit(world, client, [payment])
    _check_distinct(receipts)


def clients_race(world: World, random: Random) -> None:
    """Several clients of one name make equal payments at once."""
    name, payment = orders.unique_name("shared"), orders.payment(random)

    def pay(_: int) -> list[Receipt]:
        world.history.allow([payment])
        with connect(world.cluster.directory, name) as client:
            try:
                return submit(world, client, [payment])
            except tallyfold.SequenceError as error:
                world.history.forbid([payment], repr(error))
                return []

    with ThreadPoolExecutor(3) as threads:
        _check_distinct([each for receipts in threads.map(pay, range(6)) for each in receipts])


def client_forks(world: World, random: Random) -> None:
    """Workers that were forked from one client take turns to make equal payments."""
    payment, turns = orders.payment(random), 4
    world.history.allow([payment] * turns)
    arguments = world.cluster.directory, payment.source, payment.target, payment.amount, turns
    command = [sys.executable, Path(__file__).with_name("forked_workers.py"), *arguments]
    output = subprocess.check_output(list(map(str, command)), timeout=PATIENCE_SECONDS, text=True)
    world.record.note("workers", payment=payment, output=output)
    receipts = [Receipt(*json.loads(line)) for line in output.splitlines()]
    for receipt in receipts:
        world.witness.check_receipt(payment, receipt, "a forked worker")
    _check_distinct(receipts)


def _check_distinct(receipts: Sequence[Receipt]) -> None:
    require(len(set(receipts)) == len(receipts), "receipt", f"payments share a run: {receipts}")
