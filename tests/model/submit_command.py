"""Runs `tallyfold submit`, and judges every line and exit code of each run."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

from . import orders
from .history import Receipt
from .program import PASSING, Exit, Result, Running
from .rules import Operation, Transaction
from .verdicts import require, wait_for, watch
from .world import WINDOW_VERSIONS, World

# After these, nothing that the command left unreported can still run.
REFUSALS = (Exit.INVALID, Exit.DENIED, Exit.OVERLOADED)


@dataclass
class Payroll:
    """Operations that must run once, however often they are sent and however they are spelled."""

    world: World
    random: Random
    content: Sequence[Operation]
    client: str | None = None
    attempts: int = 0
    # The places that some run has reported as its own doing.
    _claimed: set[Receipt] = field(default_factory=set)

    def __post_init__(self) -> None:
        self.world.history.allow(self.content)

    def save(self) -> Path:
        return save(self.world, self.random, orders.split(self.random, self.content))

    def arguments(self, *target: object) -> tuple[object, ...]:
        """Counts an attempt, and returns its command without the file."""
        self.attempts += 1
        named = ("--client", self.client) if self.client else ()
        return ("submit", *(target or self.world.cluster.at()), *named)

    def start(self, *target: object) -> Running:
        return self.world.program.start(*self.arguments(*target), self.save())

    def ran(self) -> list[Operation]:
        self.world.witness.catch_up()
        return [each for each in self.content if self.world.history.runs(each)]

    def send(self, *target: object) -> Result:
        before = self.ran()
        return self.judge(self.start(*target).result(), before)

    def finish(self, *target: object) -> Result:
        def attempt() -> Result | None:
            nonlocal target
            result = self.send(*target)
            if result.code == Exit.UNAVAILABLE and not target:
                if node := self.world.way_round(result.errors):
                    target = self.world.cluster.at(node)
            return None if result.code in PASSING else result

        result = wait_for(attempt, "a file to be submitted")
        if result.code == Exit.PRUNED and self.client and awaits_holder(self.world, self.content):
            self.world.owed.append(self.finish)
            return result
        return result.expect(Exit.OK, Exit.EXISTS)

    def judge(self, result: Result, before: Sequence[Operation] = ()) -> Result:
        """`before` is what is known to have run before the command began."""
        lines = result.lines()
        require(len(lines) <= len(self.content), "output", str(result))
        if result.code in (Exit.OK, Exit.EXISTS):
            require(len(self.ran()) == len(self.content), "receipt", f"not all ran: {result}")
            require(len(lines) == len(self.content), "output", str(result))
        for operation, line in zip(self.content, lines, strict=False):
            if line["outcome"] is None:
                self._check_pruned(operation, result)
            else:
                self._check_line(operation, line, operation in before, result)
        if result.code == Exit.EXISTS:
            require(self.attempts > 1 and not self.client, "replay", f"it is new: {result}")
        if result.code == Exit.OK and not self.client:
            require(len(before) < len(self.content), "replay", f"it paid nobody: {result}")
        if result.code in REFUSALS and self.attempts == 1:
            self.world.history.forbid(self.content[len(lines) :], str(result))
            self.content = self.content[: len(lines)]
        return result

    def _check_line(
        self, operation: Operation, line: dict[str, object], ran_before: bool, result: Result
    ) -> None:
        receipt = receipt_in(line)
        self.world.witness.check_receipt(operation, receipt, result)
        if not line.get("replayed"):
            new = not ran_before and receipt not in self._claimed
            require(new, "replay", f"{receipt} is not marked as replayed: {result}")
            self._claimed.add(receipt)

    def _check_pruned(self, operation: Operation, result: Result) -> None:
        """Only the default name fixes the content, so only it may skip a lost receipt."""
        runs = self.world.history.runs(operation)
        floor = max(map(self.world.floor, self.world.well()))
        pruned = runs and runs[0].version < floor
        require(pruned and not self.client, "receipt", f"{operation} has {runs}: {result}")


def awaits_holder(world: World, content: Sequence[Operation]) -> bool:
    """Whether it has run, and can be compared with what ran only on a node that is harmed."""
    world.witness.catch_up()
    runs = world.history.runs(content[0])
    return bool(runs) and world.only_harmed_hold(runs[0].version)


def receipt_in(line: dict[str, object]) -> Receipt:
    return Receipt(int(str(line["version"])), int(str(line["index"])), str(line["outcome"]))


def save(world: World, random: Random, lines: orders.Lines) -> Path:
    path = world.scratch("file")
    path.write_bytes(orders.spell(random, lines))
    return path


def start_blocks(world: World, random: Random, lines: orders.Lines, *target: object) -> Running:
    """Sends lines as whole blocks. Each run may pay again."""
    world.history.allow(each.operation for line in lines for each in line)
    path = save(world, random, lines)
    return world.program.start("submit", *(target or world.cluster.at()), "--as-blocks", path)


def judge_blocks(world: World, lines: orders.Lines, result: Result) -> list[Receipt]:
    receipts = [receipt_in(line) for line in result.lines()]
    sent = [(each, line) for line in lines for each in line]
    require(result.code != Exit.OK or len(receipts) == len(sent), "output", str(result))
    for (transaction, line), receipt in zip(sent, receipts, strict=False):
        world.witness.check_receipt(transaction.operation, receipt, result)
        block = world.history.blocks[receipt.version]
        require(block.transactions == line, "receipt", f"the block is not the line: {result}")
    return receipts


def advance(world: World, random: Random, versions: int) -> None:
    """Adds that many versions, a few at a time so that retention cannot overtake the model."""
    target = world.witness.catch_up() + versions
    while world.history.newest < target:
        lines = [[Transaction(orders.payment(random))] for _ in range(min(versions, 15))]
        target_node = world.cluster.at(random.choice(world.well()))
        result = start_blocks(world, random, lines, *target_node).result()
        judge_blocks(world, lines, result.expect(Exit.OK, *PASSING))


def outrun_retention(world: World, random: Random) -> str:
    """Returns a node that has pruned all that is committed now, unless it is slow to do so."""
    node, newest = random.choice(sorted(world.holdings.windows)), world.witness.catch_up()
    advance(world, random, WINDOW_VERSIONS + 10)
    watch(lambda: world.floor(node) > newest + 1, seconds=3)
    return node
