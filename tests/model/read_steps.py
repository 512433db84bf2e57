"""What readers do, with the commands and with the Python client."""

import base64
import re
from collections.abc import Sequence
from functools import partial
from random import Random

import tallyfold

from . import orders
from .history import NOT_RUN, Receipt
from .program import Exit, Result
from .python_client import connect, connect_to_well, insist, transaction_of
from .rules import (
    LARGEST_BALANCE,
    Change,
    Open,
    Operation,
    Transfer,
    account_key,
    client_key,
    number_in,
    record_key,
    stored_number,
)
from .submit_command import Payroll, receipt_in
from .verdicts import require
from .world import World


def read_key(world: World, random: Random) -> None:
    """Reads fresh, old and future versions."""
    node = random.choice(world.well())
    _get(world, random, None, None)
    _get(world, random, node, None)
    newest = world.witness.catch_up()
    for version in (random.randint(0, newest) for _ in range(3)):
        _check_held(world, node, version, _get(world, random, node, version))
    future = ("--version", newest + 10**6, "account", "alice")
    result = world.program.run("get", *world.cluster.at(node), *future)
    require(result.code != Exit.OK, "reads", str(result))


def read_transaction(world: World, random: Random) -> None:
    node = random.choice(world.well())
    read_version(world, random, node, random.randint(0, world.witness.catch_up()))


def read_oldest(world: World, random: Random) -> None:
    """All of the oldest version that a node keeps can be read and proved."""
    for node in world.well():
        read_version(world, random, node, world.floor(node))


def read_version(world: World, random: Random, node: str, version: int) -> None:
    _check_held(world, node, version, _get(world, random, node, version))
    block = world.history.blocks[version]
    if not block.transactions:
        return
    index = random.randrange(len(block.transactions))
    target = (*world.cluster.at(node), "--json")
    result = world.program.insist("transaction", *target, "--prove", version, index)
    if _check_held(world, node, version, result):
        printed, ran = result.json(), block.transactions[index]
        if isinstance(change := ran.operation, Change):
            same = int(printed["transaction"]["change"]["epoch"]) == change.epoch
        else:
            same = printed["transaction"] == orders.as_json(ran)
        require(same and printed["outcome"] == block.outcomes[index], "reads", str(result))
    number, outcome = block.transactions[index].number, block.outcomes[index]
    if number and outcome not in NOT_RUN:
        result = world.program.insist("receipt", *target, number.client, number.sequence)
        if _check_held(world, node, version, result):
            same = receipt_in(result.json()) == Receipt(version, index, outcome)
            require(same, "reads", str(result))


def read_statement(world: World, random: Random) -> None:
    account, node = random.choice(orders.ACCOUNTS), random.choice(world.well())
    newest = world.witness.catch_up()
    options = ("--json", "--version", newest, "--limit", 10_000, "account", "--", account)
    result = world.program.insist("statement", *world.cluster.at(node), *options)
    entries = [(int(line["version"]), int(line["balance"])) for line in result.lines()]
    if result.expect(Exit.OK, Exit.PRUNED).code == Exit.PRUNED:
        require(world.floor(node) > 1, "history", str(result))
    check_statement(
        world, account, newest, entries, None if result.code == Exit.OK else result.errors, result
    )


def export_state(world: World, random: Random) -> None:
    version = world.witness.catch_up()
    result = world.program.insist("export", *world.cluster.at(), "--version", version)
    exported = [_stored_form(line) for line in result.expect(Exit.OK).lines()]
    expected = [item for item in world.history.state(version).items() if item[0][:2] != b"m/"]
    wrong = set(exported) ^ set(expected)
    require(sorted(exported) == sorted(expected), "reads", f"wrong at {wrong}: {result}")


def client_reads(world: World, random: Random) -> None:
    account, record = random.choice(orders.ACCOUNTS), random.choice(orders.RECORDS)
    known = world.witness.acknowledged
    with connect(world.cluster.directory) as client:
        found = insist(lambda: client.read(accounts=[account], records=[record]))
        world.record.note("read", found=found)
        world.witness.check_fresh(found.version, known, "the Python client")
        world.witness.reach(found.version)
        balance = number_in(world.history.value(account_key(account), found.version))
        stored = world.history.value(record_key(record), found.version)
        expected = balance, stored and stored[1:]
        require((found.accounts[account], found.records[record]) == expected, "reads", str(found))
    _check_client_statement(world, account, found.version)


def _check_client_statement(world: World, account: str, newest: int) -> None:
    """While the only holder is away, the others give what they have, and it the rest later."""

    def read(client: tallyfold.Client, asked: Sequence[str]) -> None:
        entries, excuse = [], None
        try:
            for entry in client.statement(account, version=newest):
                entries.append((entry.version, entry.value))
        except tallyfold.PrunedError as error:
            excuse, keepers = str(error), world.holdings.keepers()
            require(0 not in map(keepers.get, asked), "history", f"a node has it: {error}")
        except tallyfold.UnavailableError as error:
            if asked != world.cluster.nodes or not world.way_round(str(error)):
                raise
            world.owed.append(partial(_check_client_statement, world, account, newest))
            with connect_to_well(world) as others:
                return insist(lambda: read(others, world.well()))
        check_statement(world, account, newest, entries, excuse, "the Python client")

    with connect(world.cluster.directory) as client:
        insist(lambda: read(client, world.cluster.nodes))


def check_statement(
    world: World,
    account: str,
    newest: int,
    entries: Sequence[tuple[int, int | None]],
    excuse: str | None,
    who: object,
) -> None:
    """A statement has every change, or else exactly those of the range that its error names."""
    changes = world.history.changes(account_key(account), newest)
    expected = [(version, number_in(value)) for version, value in reversed(changes)]
    oldest = 0
    if excuse is not None:
        named = re.search(r"goes back only to version (\d+)", excuse)
        oldest = int(named[1]) if named else newest + 1
    covered = [change for change in expected if change[0] >= oldest]
    wrong = sorted(set(entries) ^ set(covered), key=str)[:4]
    evidence = f"{len(entries)} of {account}'s {len(expected)} changes, wrong at {wrong}: {who}"
    require(entries == covered, "statement", evidence)


def check_block(world: World, block: tallyfold.Block) -> None:
    world.witness.check_root(block.version, block.header.state_root, "the Python client")
    expected = world.history.blocks[block.version]
    transactions = [transaction_of(each) for each in block.transactions]
    outcomes = [each.outcome.name.lower() for each in block.transactions]
    same = transactions == list(expected.transactions) and outcomes == list(expected.outcomes)
    require(same, "stream", f"the Python client gives {block}")


def large_balances(world: World, random: Random) -> None:
    """Balances that a double cannot hold, up to one that a payment would overflow."""
    name = orders.unique_name("treasury")
    balance = random.choice([2**53 + 1, LARGEST_BALANCE])
    content: list[Operation] = [Open(name, balance), Transfer("alice", name, 2)]
    Payroll(world, random, content).finish()
    result = world.program.insist("get", *world.cluster.at(), "--json", "account", name)
    answer = result.expect(Exit.OK).json()
    world.witness.reach(answer["version"])
    expected = number_in(world.history.value(account_key(name), answer["version"]))
    require(answer["balance"] == str(expected), "reads", str(result))


def check_answer(world: World, kind: str, name: str, result: Result) -> int:
    """Checks what `get --json` printed, and returns its version."""
    answer = result.json()
    version = int(answer["version"])
    world.witness.reach(version)
    if kind == "account":
        expected: object = number_in(world.history.value(account_key(name), version))
    else:
        stored = world.history.value(record_key(name), version)
        expected = stored and base64.b64encode(stored[1:]).decode()
    given = answer.get("balance" if kind == "account" else "value")
    same = given == expected and answer["found"] == (expected is not None)
    require(same, "reads", f"the model has {expected}: {result}")
    return version


def _get(world: World, random: Random, node: str | None, version: int | None) -> Result:
    kind, names = random.choice([("account", orders.ACCOUNTS), ("record", orders.RECORDS)])
    name, known = random.choice([*names, "nobody"]), world.witness.acknowledged
    options = (
        *random.choice([(), ("--prove",)]),
        *(() if version is None else ("--version", version)),
    )
    result = world.program.insist(
        "get", *world.cluster.at(node), "--json", *options, kind, "--", name
    )
    if version is None:
        world.witness.check_fresh(
            check_answer(world, kind, name, result.expect(Exit.OK)), known, result
        )
    elif result.code == Exit.OK:
        require(check_answer(world, kind, name, result) == version, "reads", str(result))
    return result


def _stored_form(line: dict[str, str]) -> tuple[bytes, bytes]:
    if "account" in line:
        return account_key(line["account"]), stored_number(int(line["balance"]))
    if "record" in line:
        return record_key(line["record"]), b"\x01" + base64.b64decode(line["value"])
    return client_key(line["client"]), stored_number(int(line["sequence"]))


def _check_held(world: World, node: str, version: int, result: Result) -> bool:
    """Says whether the node answered. It may refuse only a version below its floor."""
    floor = world.holdings.floors.get(node, 0)
    if result.expect(Exit.OK, Exit.PRUNED).code == Exit.PRUNED:
        require(
            version < max(floor, world.floor(node)), "oldest", f"the floor is {floor}: {result}"
        )
    return result.code == Exit.OK
