"""What payers do with `tallyfold submit`."""

import os
import time
from random import Random

import grpc
from google.protobuf.json_format import ParseDict
from tallyfold.v1 import ledger_pb2 as pb

from . import orders
from .program import PASSING, Exit
from .rules import Number, Transaction
from .submit_command import Payroll, judge_blocks, save, start_blocks
from .verdicts import require
from .world import World


def draw_payroll(world: World, random: Random, most: int = 8) -> Payroll:
    client = random.choice([None, orders.unique_name("payroll")])
    return Payroll(world, random, orders.operations(random, most), client)


def submit_file(world: World, random: Random) -> None:
    draw_payroll(world, random).finish()


def submit_again(world: World, random: Random) -> None:
    """Saves a file another way, and sends it again."""
    payroll = draw_payroll(world, random)
    for _ in range(3):
        payroll.finish()


def submit_killed(world: World, random: Random) -> None:
    payroll = draw_payroll(world, random, most=60)
    for _ in range(2):
        payroll.judge(payroll.start().result(kill_after_seconds=random.uniform(0.01, 0.15)))
    payroll.finish()


def submit_together(world: World, random: Random) -> None:
    """Several senders have the same file."""
    payroll = draw_payroll(world, random)
    for result in [run.result() for run in [payroll.start() for _ in range(3)]]:
        payroll.judge(result.expect(Exit.OK, Exit.EXISTS, *PASSING))
    payroll.finish()


def submit_blocks_together(world: World, random: Random) -> None:
    """Several senders have the same unnumbered line, so each that is told `ok` has paid."""
    lines = [[Transaction(orders.payment(random))]]
    results = [run.result() for run in [start_blocks(world, random, lines) for _ in range(3)]]
    receipts = [each for result in results for each in judge_blocks(world, lines, result)]
    require(len(set(receipts)) == len(receipts), "receipt", f"senders share a run: {receipts}")


def submit_slow_pipe(world: World, random: Random) -> None:
    """The file comes through a non-blocking pipe, whose writer pauses after the first line."""
    payroll = Payroll(world, random, [orders.payment(random) for _ in range(3)])
    text = orders.spell(random, [[Transaction(each)] for each in payroll.content])
    reading, writing = os.pipe()
    os.set_blocking(reading, False)
    with open(reading, "rb") as source, open(writing, "wb", buffering=0) as sink:
        sink.write(text[: text.index(b"\n") + 1])
        running = world.program.start(*payroll.arguments(), "-", source=source)
        time.sleep(0.5)
        sink.write(text[text.index(b"\n") + 1 :])
    payroll.judge(running.result())


def submit_malformed(world: World, random: Random) -> None:
    """A bad last line refuses the whole file, so the model allows none of it to run."""
    path = save(world, random, orders.split(random, orders.operations(random)))
    bad = [b'{"txns":[{"pay":{}}]}', b'{"txns":[', b'{"txns":[{"open":{"account":""}}]}']
    path.write_bytes(path.read_bytes() + b"\n" + random.choice(bad))
    result = world.program.run("submit", *world.cluster.at(), path).expect(Exit.INVALID)
    require(not result.output, "output", str(result))


def reuse_name(world: World, random: Random) -> None:
    """Another file comes under a used name. The model allows none of its new lines to run."""
    first = Payroll(world, random, orders.operations(random), orders.unique_name("payroll"))
    first.finish()
    other = list(first.content)
    at = random.randrange(len(other))
    other[at : at + random.randint(0, 1)] = [orders.payment(random)]
    path = save(world, random, orders.split(random, [*other, orders.payment(random)]))
    result = world.program.insist(*first.arguments(), path)
    require(result.code != Exit.OK and not result.output, "conflict", str(result))


def reuse_number(world: World, random: Random) -> None:
    """Other content comes under a used number, in a file and through the API."""
    number = Number(orders.unique_name("teller"), 1)
    Payroll(world, random, [orders.payment(random)], number.client).finish()
    other = Transaction(orders.payment(random), number)
    result = world.program.insist("submit", *world.cluster.at(), save(world, random, [[other]]))
    require(all(line["outcome"] != "ok" for line in result.lines()), "conflict", str(result))

    request = ParseDict({"transactions": [orders.as_json(other)]}, pb.SubmitRequest())
    try:
        node = world.cluster.connections[random.choice(world.well())]
        reply = node.call("Submit", request, pb.SubmitReply)
    except grpc.RpcError:
        return
    require(reply.receipts[0].outcome != pb.OUTCOME_OK, "conflict", f"{other} gets {reply}")
