"""Uses the Python client as a payer would, and turns its values into the model's."""

from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path
from typing import TypeVar

import tallyfold

from .history import Receipt
from .rules import Change, Number, Open, Operation, Transaction, Transfer, Write
from .verdicts import PATIENCE_SECONDS, Violation, wait_for, watch
from .world import World

T = TypeVar("T")


def connect(network: Path | tallyfold.Network, name: str | None = None) -> tallyfold.Client:
    return tallyfold.Client(network, name=name, timeout_seconds=15, attempt_seconds=1)


def connect_to_well(world: World) -> tallyfold.Client:
    cluster = world.cluster
    network = tallyfold.Network.load(cluster.directory)
    well = [
        tallyfold.Endpoint(cluster.addresses[node], cluster.certificate(node).read_bytes(), node)
        for node in world.well()
    ]
    return connect(replace(network, endpoints=well))


def insist(call: Callable[[], T]) -> T:
    """Repeats a call while no node answers in time."""

    errors: list[Exception] = []

    def attempt() -> tuple[T] | None:
        try:
            return (call(),)
        except tallyfold.UnavailableError as error:
            errors.append(error)
            return None

    if answer := watch(attempt, PATIENCE_SECONDS):
        return answer[0]
    raise Violation("progress", f"the Python client gets no answer: {errors[-1]}")


def submit(
    world: World,
    client: tallyfold.Client,
    content: Sequence[Operation],
    first_sequence: int | None = None,
    give_up: Callable[[], bool] = lambda: False,
) -> list[Receipt]:
    """Submits as the client's manual says, and checks the receipts. `give_up` is asked while the
    nodes that answer have pruned what the client needs."""
    sent = [for_client(each) for each in content]
    unsettled = False

    def attempt() -> list[tallyfold.Receipt] | None:
        nonlocal unsettled
        try:
            if unsettled:
                return client.settle()
            return client.submit(sent, first_sequence=first_sequence)
        except (tallyfold.UnsettledError, tallyfold.UnavailableError) as error:
            world.record.note("error", client=client.name, error=repr(error))
            if "pruned: " in str(error) and give_up():
                raise
            if isinstance(error, tallyfold.RefusedError):
                world.history.allow([Write(())] * len(sent))  # The next call gives it up.
            unsettled |= isinstance(error, tallyfold.UnsettledError)
            return None

    world.record.note("submit", client=client.name, content=content, first=first_sequence)
    receipts = [receipt_of(each) for each in wait_for(attempt, "a submission to be settled")]
    world.record.note("receipts", client=client.name, receipts=receipts)
    for operation, receipt in zip(content, receipts, strict=True):
        world.witness.check_receipt(operation, receipt, f"the Python client {client.name}")
    return receipts


def submit_once(world: World, client: tallyfold.Client, operation: Operation) -> int:
    """Lets the client's errors through, and returns the version at which it ran."""
    world.history.allow([operation])
    (receipt,) = map(receipt_of, client.submit([for_client(operation)]))
    world.witness.check_receipt(operation, receipt, "the Python client")
    return receipt.version


def receipt_of(receipt: tallyfold.Receipt) -> Receipt:
    return Receipt(receipt.version, receipt.index, receipt.outcome.name.lower())


def for_client(operation: Operation) -> tallyfold.Operation:
    match operation:
        case Open(account, balance):
            return tallyfold.Open(account, balance)
        case Transfer(source, target, amount):
            return tallyfold.Transfer(source, target, amount)
        case Write(puts, deletes):
            return tallyfold.Write(dict(puts), deletes)
    raise TypeError(f"no client sends {operation}")


def transaction_of(transaction: tallyfold.Transaction) -> Transaction:
    operation: Operation
    match transaction.operation:
        case tallyfold.Open(account, balance):
            operation = Open(account, balance)
        case tallyfold.Transfer(source, target, amount):
            operation = Transfer(source, target, amount)
        case tallyfold.Change(epoch):
            operation = Change(epoch)
        case tallyfold.Write(puts, deletes):
            operation = Write(tuple(puts.items()), tuple(deletes))
    if transaction.client is None or transaction.sequence is None:
        return Transaction(operation)
    return Transaction(operation, Number(transaction.client, transaction.sequence))
