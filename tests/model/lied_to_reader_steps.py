"""What readers must make of a node that lies.

A client may fail in any way here. Whatever it does report is checked as always.
"""

import contextlib
import itertools
from collections.abc import Iterator
from random import Random

import tallyfold
from tallyfold.v1 import ledger_pb2 as pb

from . import orders
from .liar import Ask, Lie, lying
from .program import Exit
from .python_client import insist, submit_once
from .read_steps import check_answer, check_block
from .rules import account_key, number_in
from .submit_command import Payroll
from .verdicts import require
from .world import World


def tell_the_truth(world: World, random: Random) -> None:
    """With no lie both clients get through, so it is the lies that fail them in the other steps."""
    with lying(world, random.choice(sorted(world.holdings.keepers()))) as liar:
        Payroll(world, random, orders.operations(random)).finish(*liar.at())
        result = world.program.insist("get", *liar.at(), "--json", "--prove", "account", "alice")
        version = check_answer(world, "account", "alice", result.expect(Exit.OK))
        with liar.client() as client:
            check_block(world, insist(lambda: client.block(version)))


def lie_about_state(world: World, random: Random) -> None:
    """It adds to a balance, or answers from another version than the one that was asked for."""

    def enrich(request: pb.GetBatchRequest | pb.GetAccountRequest, ask: Ask) -> Iterator[object]:
        (reply,) = ask(request)
        for entry in reply.entries if isinstance(reply, pb.GetBatchReply) else [reply.entry]:
            entry.balance += 1
        yield reply

    def go_back(request: pb.GetBatchRequest | pb.GetAccountRequest, ask: Ask) -> Iterator[object]:
        request.version = version - 1
        return ask(request)

    account, version = random.choice(orders.ACCOUNTS), world.witness.catch_up()
    lie: Lie = random.choice([enrich, go_back])
    with lying(world, random.choice(world.well()), GetBatch=lie, GetAccount=lie) as liar:
        options = ("--json", "--prove", "--version", version, "account", "--", account)
        result = world.program.run("get", *liar.at(), *options)
        if result.code == Exit.OK:
            require(
                check_answer(world, "account", account, result) == version, "reads", str(result)
            )
        with liar.client() as client, contextlib.suppress(tallyfold.TallyfoldError):
            found = client.balance(account, version=version)
            balance = number_in(world.history.value(account_key(account), version))
            require((found.version, found.value) == (version, balance), "reads", str(found))


def lie_about_dates(world: World, random: Random) -> None:
    """It dates a payment to a later version, and passes an old header off as the newest."""

    def postdate(request: pb.GetStatementRequest, ask: Ask) -> Iterator[pb.GetStatementReply]:
        (reply,) = ask(request)
        reply.changes[0].version = reply.version
        yield reply

    def stand_still(request: pb.GetConsistencyRequest, ask: Ask) -> Iterator[object]:
        request.version = request.older_version
        return ask(request)

    node, account = random.choice(world.well()), orders.unique_name("payee")
    with lying(world, node, GetStatement=postdate, GetConsistency=stand_still) as liar:
        with liar.client() as client, contextlib.suppress(tallyfold.TallyfoldError):
            saved = client.header()
            opened = submit_once(world, client, orders.opening(account))
            paid = submit_once(world, client, orders.payment(random))
            with contextlib.suppress(tallyfold.TallyfoldError):
                dated = next(client.statement(account)).version
                require(dated == opened, "statement", f"{account} opened at {opened}, not {dated}")
            world.witness.check_fresh(client.extend(saved).version, paid, "extend()")


def lie_in_stream(world: World, random: Random) -> None:
    """It leaves a version or a transaction out, or changes an outcome."""
    newest, how = world.witness.catch_up(), random.choice(["version", "transaction", "outcome"])
    first = max(newest - 3, 1)

    def tamper(request: pb.SubscribeRequest, ask: Ask) -> Iterator[pb.VersionPart]:
        for part in ask(request):
            if part.version == newest - 1 and part.transactions:
                if how == "version":
                    continue
                if how == "transaction":
                    del part.transactions[-1]
                    part.transaction_count -= 1
                else:
                    part.transactions[0].outcome = pb.OUTCOME_OVERFLOW
            yield part

    with lying(world, random.choice(world.well()), Subscribe=tamper) as liar:
        with liar.client() as client, contextlib.suppress(tallyfold.TallyfoldError):
            for version, block in zip(itertools.count(first), client.blocks(first, newest)):
                require(block.version == version, "stream", f"{block.version} for {version}")
                check_block(world, block)
