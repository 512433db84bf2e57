"""What payers must make of a node that lies, or that loses their requests and its replies.

A client may fail in any way here. Whatever it does report is checked as always.
"""

import contextlib
from collections.abc import Iterator
from random import Random

import grpc
import tallyfold
from tallyfold.v1 import ledger_pb2 as pb

from . import orders
from .liar import Ask, Lie, Refusal, lying
from .python_client import submit, submit_once
from .rules import Transaction
from .submit_command import REFUSALS, Payroll, judge_blocks, outrun_retention, start_blocks
from .verdicts import require
from .world import World


def lie_about_outcomes(world: World, random: Random) -> None:
    """It says `ok` for a payment that failed, or that one which it held back has run."""

    def invent(request: pb.SubmitRequest, ask: Ask) -> Iterator[pb.SubmitReply]:
        version, indexes = world.history.newest, range(len(request.transactions))
        receipts = [pb.Receipt(version=version, index=i, outcome=pb.OUTCOME_OK) for i in indexes]
        yield pb.SubmitReply(version=version, receipts=receipts)

    def flatter(request: pb.SubmitRequest, ask: Ask) -> Iterator[pb.SubmitReply]:
        (reply,) = ask(request)
        reply.receipts[-1].outcome = pb.OUTCOME_OK
        yield reply

    def cry_pruned(request: pb.SubmitRequest, ask: Ask) -> list[pb.SubmitReply]:
        raise Refusal(grpc.StatusCode.FAILED_PRECONDITION, "pruned")

    lie: Lie = random.choice([invent, flatter, cry_pruned])
    with lying(world, random.choice(world.well()), Submit=lie) as liar:
        payroll = Payroll(world, random, [orders.payment(random), orders.refused_payment(random)])
        payroll.send(*liar.at())
        with liar.client() as client, contextlib.suppress(tallyfold.TallyfoldError):
            submit_once(world, client, orders.refused_payment(random))
    payroll.finish()


def repeat_old_receipt(world: World, random: Random) -> None:
    """It answers a block with the true receipt of an equal block that ran before."""
    replies: list[pb.SubmitReply] = []

    def repeat(request: pb.SubmitRequest, ask: Ask) -> list[pb.SubmitReply]:
        replies.extend(() if replies else ask(request))
        return replies

    lines, receipts = [[Transaction(orders.payment(random))]], []
    with lying(world, random.choice(world.well()), Submit=repeat) as liar:
        for _ in range(2):
            result = start_blocks(world, random, lines, *liar.at()).result()
            receipts += judge_blocks(world, lines, result)
    require(len(set(receipts)) == len(receipts), "receipt", f"two blocks share a run: {receipts}")


def lose_replies(world: World, random: Random) -> None:
    """A client's own retry must neither pay again, nor be taken for an earlier run's doing."""
    seen: set[bytes] = set()

    def lose_first(request: pb.SubmitRequest, ask: Ask) -> list[pb.SubmitReply]:
        replies, first = list(ask(request)), request.transactions[0].SerializeToString()
        if first in seen:
            return replies
        seen.add(first)
        raise Refusal(grpc.StatusCode.UNAVAILABLE, "unavailable")

    lines = orders.split(random, orders.operations(random, most=3))
    with lying(world, random.choice(world.well()), Submit=lose_first) as liar:
        Payroll(world, random, orders.operations(random)).finish(*liar.at())
        judge_blocks(world, lines, start_blocks(world, random, lines, *liar.at()).result())
        with liar.client() as client:
            world.history.allow(batch := orders.operations(random))
            submit(world, client, batch)


def refuse_after_doubt(world: World, random: Random) -> None:
    """It passes the first attempt on and loses the reply or refuses it, and refuses every other."""
    refusal = random.choice(
        [
            Refusal(grpc.StatusCode.PERMISSION_DENIED, "denied"),
            Refusal(grpc.StatusCode.INVALID_ARGUMENT, "invalid"),
            Refusal(grpc.StatusCode.RESOURCE_EXHAUSTED, "overloaded"),
        ]
    )
    first_answer = random.choice([refusal, Refusal(grpc.StatusCode.UNAVAILABLE, "unavailable")])
    seen: set[str] = set()

    def lose_then_refuse(request: pb.SubmitRequest, ask: Ask) -> list[pb.SubmitReply]:
        if request.transactions[0].client in seen:
            raise refusal
        seen.add(request.transactions[0].client)
        list(ask(request))
        raise first_answer

    with lying(world, random.choice(world.well()), Submit=lose_then_refuse) as liar:
        payroll = Payroll(world, random, [orders.payment(random)])
        result = payroll.send(*liar.at())
        require(result.code not in REFUSALS or not seen, "refusal", str(result))
        with liar.client() as client:
            try:
                submit_once(world, client, orders.payment(random))
            except tallyfold.TallyfoldError as error:
                unsettled = isinstance(error, tallyfold.UnsettledError | tallyfold.RefusedError)
                require(unsettled or client.name not in seen, "refusal", repr(error))
    payroll.finish()


def finish_after_pruning(world: World, random: Random) -> None:
    """Only half of a file gets through, and its receipts are pruned before it is sent again."""

    def cut_short(request: pb.SubmitRequest, ask: Ask) -> list[pb.SubmitReply]:
        del request.transactions[3:]
        if request.transactions[0].sequence == 1:
            list(ask(request))
        raise Refusal(grpc.StatusCode.UNAVAILABLE, "unavailable")

    payroll = Payroll(world, random, [orders.payment(random) for _ in range(6)])
    with lying(world, random.choice(world.well()), Submit=cut_short) as liar:
        payroll.send(*liar.at())
    payroll.finish(*world.cluster.at(outrun_retention(world, random)))
