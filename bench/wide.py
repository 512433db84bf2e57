#!/usr/bin/env python3
"""Times every kind of work beside the main job, small and at ten times that, and prints a table.

Each row gives wall time, and the CPU time, peak memory and disk traffic of the process that holds
the data. `growth` is the CPU time of one unit at the large size over the same at the small size, so
a figure well above 1 is work that scales badly. It fails if any answer is wrong.

Run it with build-venv/bin/python, which has the client. It needs GNU time and 2 GB of disk.
"""

import argparse
import base64
import contextlib
import json
import os
import random
import re
import shutil
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tallyfold import Client

Json = dict[str, Any]
Block = list[Json]
MIB = 1 << 20
SCALES = (1, 10)
BALANCE = 10**9


@dataclass(frozen=True)
class Cost:
    seconds: float
    cpu_seconds: float
    peak_bytes: int
    read_bytes: int
    written_bytes: int


def open_account(number: int) -> Json:
    return {"open": {"account": f"account-{number}", "balance": BALANCE}}


def transfer(source: int, target: int) -> Json:
    return {"transfer": {"from": f"account-{source}", "to": f"account-{target}", "amount": 1}}


def put(number: int, value: bytes) -> Json:
    encoded = base64.b64encode(value).decode()
    return {"write": {"puts": [{"key": f"record-{number}", "value": encoded}]}}


def delete(number: int) -> Json:
    return {"write": {"deletes": [f"record-{number}"]}}


def blocks_of(size: int, count: int, make: Callable[[int], Json]) -> Iterator[Block]:
    for first in range(0, count, size):
        yield [make(number) for number in range(first, min(first + size, count))]


def append_blocks(path: Path, blocks: Iterable[Block]) -> None:
    with path.open("a") as file:
        file.writelines(json.dumps({"txns": block}) + "\n" for block in blocks)


def require(condition: object, what: str) -> None:
    if not condition:
        raise SystemExit(f"wrong answer: {what}")


def wait_for(condition: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + 600
    while not condition():
        if time.monotonic() > deadline:
            raise SystemExit(f"gave up waiting for {what}")
        time.sleep(0.05)


def cost_so_far(pid: int) -> Cost:
    def field(file: str, name: str) -> int:
        return int(Path(f"/proc/{pid}/{file}").read_text().split(f"\n{name}:")[1].split()[0])

    ticks = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13]
    return Cost(
        time.monotonic(),
        sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK"),
        field("status", "VmHWM") * 1024,
        field("io", "read_bytes"),
        field("io", "write_bytes"),
    )


class Suite:
    """The work at one scale. Each public method without arguments is a group of rows."""

    def __init__(self, options: argparse.Namespace, scale: int) -> None:
        self.options = options
        self.scale = scale
        self.random = random.Random(scale)
        self.directory: Path = options.directory / "work"
        self.file = self.directory / "blocks.jsonl"
        self.data = self.directory / "data"
        self.rows: dict[str, tuple[int, Cost]] = {}

    def run(self, *arguments: object) -> tuple[list[str], Cost]:
        # A child of this process would inherit its peak memory, and a child of `time` does not.
        report = self.directory / "cost"
        command = ["time", "-o", report, "-f", "%e %U %S %M %I %O", self.options.binary, *arguments]
        output = subprocess.check_output(list(map(str, command)), text=True)
        wall, user, system, peak, read, written = map(float, report.read_text().split())
        cost = Cost(wall, user + system, int(peak) * 1024, int(read) * 512, int(written) * 512)
        return output.splitlines(), cost

    def measure(self, row: str, units: int, *arguments: object) -> list[str]:
        lines, cost = self.run(*arguments, "--memory", self.options.memory)
        self.rows[row] = units, cost
        return lines

    def replay(self, row: str, units: int, blocks: Iterable[Block]) -> list[Json]:
        """Adds the blocks to the file, so the time includes a check of those already there."""
        append_blocks(self.file, blocks)
        lines = self.measure(row, units, "replay", "--data", self.data, self.file)
        versions = [json.loads(line) for line in lines]
        require(not any(version["failed"] for version in versions), f"{row} had failures")
        return versions

    def verify(self, row: str, units: int) -> None:
        self.measure(row, units, "verify", "--data", self.data)

    def back_up_and_restore(self, what: str, units: int, root: str, *options: object) -> None:
        backup, copy = self.directory / "backup", self.directory / "copy"
        create = ("backup", "create", "--data", self.data, "--to", backup, *options)
        self.measure(f"backup, {what}", units, *create)
        restore = ("restore", "--from", backup, "--data", copy, "--json")
        (line,) = self.measure(f"restore, {what}", units, *restore)
        require(json.loads(line)["state_root"] == root, "a restore gave another root")
        shutil.rmtree(backup)
        shutil.rmtree(copy)

    def accounts(self) -> None:
        count = 200_000 * self.scale
        last = self.replay("open accounts", count, blocks_of(2000, count, open_account))[-1]
        require(not self.replay("replay again, accounts", count, []), "a block ran twice")
        self.verify("verify, accounts", count)
        self.back_up_and_restore("accounts", count, last["state_root"])
        self.back_up_and_restore("accounts' history", count, last["state_root"], "--since", 0)

    def values(self) -> None:
        count = 30 * self.scale
        blocks = blocks_of(2, count, lambda number: put(number, self.random.randbytes(MIB)))
        last = self.replay("put 1 MiB values", count, blocks)[-1]
        self.verify("verify, 1 MiB values", count)
        self.back_up_and_restore("1 MiB values", count, last["state_root"])

    def deletes(self) -> None:
        count = 50_000 * self.scale
        (empty,) = self.replay("start and stop", 1, [[]])
        blocks = blocks_of(2000, count, lambda number: put(number, self.random.randbytes(200)))
        self.replay("put 200 B values", count, blocks)
        last = self.replay("delete them all", count, blocks_of(2000, count, delete))[-1]
        require(last["state_root"] == empty["state_root"], "deletes left something behind")

    def small_blocks(self) -> None:
        count = 1000 * self.scale
        append_blocks(self.file, blocks_of(2, 2, open_account))
        last = self.replay("blocks of 1", count, blocks_of(1, count, lambda _: transfer(0, 1)))[-1]
        require(not self.replay("replay again, blocks of 1", count, []), "a block ran twice")
        self.verify("verify, blocks of 1", count)
        self.back_up_and_restore("blocks of 1", count, last["state_root"], "--since", 0)

    def large_blocks(self) -> None:
        size = 100_000
        append_blocks(self.file, blocks_of(size, size, open_account))
        count = size * self.scale
        blocks = blocks_of(size, count, lambda _: transfer(*self.random.sample(range(size), 2)))
        self.replay("blocks of 100,000", count + size, blocks)
        self.verify("verify, blocks of 100,000", count + size)

    def node(self) -> None:
        accounts, versions, size = 50_000 * self.scale, 100 * self.scale, 200
        opening = list(blocks_of(2000, accounts, open_account))
        payees = [self.random.randrange(1, accounts) for _ in range(versions * size)]
        append_blocks(self.file, opening)
        append_blocks(self.file, blocks_of(size, len(payees), lambda i: transfer(0, payees[i])))
        cluster = self.directory / "cluster"
        shape = ("--validators", 1, "--memory", self.options.memory, "--segment-size", "256KiB")
        try:
            self.run("cluster", "up", "--dir", cluster, "--base-port", self.options.port, *shape)
            with self.watch("submit as blocks", accounts + len(payees), cluster):
                self.run("submit", "--cluster", cluster, "--as-blocks", self.file)
            with Client(cluster, verify=False) as client:
                self.read_history(client, cluster, len(opening), versions, payees)
            with Client(cluster) as client, self.watch("old proofs", 200, cluster):
                for payee in self.random.choices(payees, k=200):
                    version = len(opening) + self.random.randrange(versions)
                    require(client.balance(f"account-{payee}", version=version).value, "a proof")
            self.restart(cluster)
            with Client(cluster, verify=False) as client:
                self.statements("statement, after a restart", client, cluster, versions)
            self.prune(cluster, len(opening) + versions, accounts + len(payees))
            with self.watch("submit, numbered", accounts + len(payees), cluster):
                receipts, _ = self.run("submit", "--cluster", cluster, self.file)
            require(len(receipts) == accounts + len(payees), "the receipts")
        finally:
            self.run("cluster", "down", "--dir", cluster)

    def read_history(
        self, client: Client, cluster: Path, opened: int, versions: int, payees: list[int]
    ) -> None:
        size = len(payees) // versions
        with self.watch("old reads", 200 * 100, cluster):
            for age in self.random.choices(range(versions), k=200):
                names = [f"account-{payee}" for payee in (0, *self.random.choices(payees, k=99))]
                found = client.read(accounts=names, version=opened + age).accounts
                require(found["account-0"] == BALANCE - age * size, "an old balance")
        self.statements("statement", client, cluster, versions)
        with self.watch("stream", len(payees), cluster):
            blocks = client.blocks(opened + 1, opened + versions)
            require(sum(len(block.transactions) for block in blocks) == len(payees), "the stream")

    def statements(self, row: str, client: Client, cluster: Path, versions: int) -> None:
        with self.watch(row, 10 * versions, cluster):
            for _ in range(10):
                require(len(list(client.statement("account-0"))) == versions + 1, "a statement")

    def restart(self, cluster: Path) -> None:
        self.run("cluster", "stop", "--dir", cluster, "v0")
        self.run("cluster", "start", "--dir", cluster, "v0")

    def prune(self, cluster: Path, newest: int, units: int) -> None:
        def logs() -> int:
            return len(list((cluster / "v0/data/state_15").glob("*.log")))

        config = cluster / "v0/node.toml"
        config.write_text(
            re.sub("# *retain_versions.*", "retain_versions = 10", config.read_text())
        )
        before = logs()
        self.restart(cluster)
        with self.watch("prune all but 10 versions", units, cluster), Client(cluster) as client:
            # Shards go in order, and a shard's log goes once its next checkpoint is durable.
            wait_for(lambda: logs() < before, "pruning")
            require(client.header().version == newest, "the version after pruning")

    @contextlib.contextmanager
    def watch(self, row: str, units: int, cluster: Path) -> Iterator[None]:
        pid = int((cluster / "v0/node.pid").read_text())
        start = cost_so_far(pid)
        yield
        end = cost_so_far(pid)
        spent = Cost(
            end.seconds - start.seconds,
            end.cpu_seconds - start.cpu_seconds,
            end.peak_bytes,
            end.read_bytes - start.read_bytes,
            end.written_bytes - start.written_bytes,
        )
        self.rows[row] = units, spent


GROUPS = ("accounts", "values", "deletes", "small_blocks", "large_blocks", "node")


def print_rows(suites: list[Suite]) -> None:
    for row, (small_units, small) in suites[0].rows.items():
        for suite in suites:
            units, cost = suite.rows[row]
            growth = cost.cpu_seconds / units / (max(small.cpu_seconds, 0.01) / small_units)
            sizes = (cost.peak_bytes, cost.read_bytes, cost.written_bytes)
            cells = [row, f"{units:,}", f"{cost.seconds:.2f}", f"{cost.cpu_seconds:.2f}"]
            cells += [*(str(size // MIB) for size in sizes), f"{growth:.1f}"]
            print("|", " | ".join(cells), "|", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="where to put the data meanwhile")
    parser.add_argument("--binary", default=Path(__file__).parents[1] / "build/tallyfold")
    parser.add_argument("--memory", default="256MiB")
    parser.add_argument("--port", type=int, default=7400, help="the first of a few free ports")
    parser.add_argument("--only", nargs="+", choices=GROUPS, default=GROUPS)
    options = parser.parse_args()

    print("| Work | Units | Seconds | CPU seconds | Peak MiB | Read MiB | Written MiB | Growth |")
    print("|---|" + "---:|" * 7)
    for group in options.only:
        suites = [Suite(options, scale) for scale in SCALES]
        for suite in suites:
            suite.directory.mkdir(parents=True)
            try:
                getattr(suite, group)()
            finally:
                shutil.rmtree(suite.directory)
        print_rows(suites)


if __name__ == "__main__":
    main()
