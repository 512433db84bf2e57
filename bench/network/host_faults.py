#!/usr/bin/env python3
"""Strikes this host's members with seeded faults, and notes each one for the checker.

Run it on every host of a network while `tallyfold chaos observe` records the clients. It heals
everything before it ends. The members must have been started with --allow-faults.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from members import Json, Network

STORES = ["transactions", "events", "write_sets", "accumulator", "metadata", "merkle"]
STORES += [f"state_{shard:02}" for shard in range(16)]


def is_validator(member: Json) -> bool:
    return str(member["name"]).startswith("v")


@dataclass
class Strike:
    """One fault on one member."""

    network: Network
    notes: Path
    member: Json
    dice: random.Random
    timeout: float

    @property
    def name(self) -> str:
        return str(self.member["name"])

    def note(self, event: str, **details: str) -> None:
        line = {"time_us": time.time_ns() // 1000, "event": event, "node": self.name, **details}
        with self.notes.open("a") as file:
            file.write(json.dumps(line) + "\n")

    def pick_store(self) -> str:
        return self.dice.choice([*STORES, "votes"] if is_validator(self.member) else STORES)

    def pid(self) -> int:
        return int((Path(self.network.directory) / self.name / "node.pid").read_text().split()[0])

    def running(self) -> bool:
        try:
            return bool(Path(f"/proc/{self.pid()}/cmdline").read_bytes())
        except OSError:
            return False

    def command(self, text: str) -> None:
        """Repeats the fault command until the member takes it, or its process has ended."""
        words = self.network.command("fault", "--node", self.name, *text.split())
        deadline = time.monotonic() + self.timeout
        while self.running() and subprocess.run(words, capture_output=True).returncode != 0:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{self.name} did not take `{text}`")
            time.sleep(0.1)

    def hold(self) -> None:
        time.sleep(self.dice.uniform(0.1, 10 if self.dice.random() < 1 / 8 else 3))

    def for_a_while(self, fault: str, undo: str = "clear") -> None:
        self.command(fault)
        self.hold()
        self.command(undo)

    def manage(self, verb: str) -> None:
        words = [self.network.binary, "cluster", verb, "--dir", self.network.directory, self.name]
        subprocess.run(words, check=True, capture_output=True)

    def restart(self, meanwhile: Callable[[], None] = lambda: None) -> None:
        self.manage("stop")
        meanwhile()
        self.hold()
        self.manage("start")


def kill(strike: Strike) -> None:
    os.kill(strike.pid(), signal.SIGKILL)
    strike.restart()


def power_cut(strike: Strike) -> None:
    strike.command(f"power-cut after={strike.dice.randrange(40)}")
    time.sleep(1)
    strike.command("power-cut")  # An idle member may not have reached the chosen operation.
    strike.restart()


def pause(strike: Strike) -> None:
    os.kill(strike.pid(), signal.SIGSTOP)
    strike.hold()
    os.kill(strike.pid(), signal.SIGCONT)


def fail(strike: Strike, operation: str) -> None:
    effect = strike.dice.choice(["none", "partial", "full"])
    strike.for_a_while(f"fail op={operation} effect={effect} store={strike.pick_store()}")


def corrupt(strike: Strike) -> None:
    store = strike.pick_store()
    strike.note("damaged", store=store)
    strike.command(f"corrupt store={store}")
    kill(strike)


def empty_disk(strike: Strike) -> None:
    def empty() -> None:
        shutil.rmtree(strike.member["data_dir"])
        os.mkdir(strike.member["data_dir"])

    strike.note("disk-replaced")
    strike.restart(empty)


Faults = dict[str, Callable[[Strike], None]]
ON_ANY_MEMBER: Faults = {
    "kill": kill,
    "pause": pause,
    "partition": lambda strike: strike.for_a_while("partition peers=all", "heal"),
    "one-way-partition": lambda strike: strike.for_a_while(
        f"partition peers=all direction={strike.dice.choice(['in', 'out'])}", "heal"
    ),
}
ON_A_DISK: Faults = {
    "power-cut": power_cut,
    "full-disk": lambda strike: strike.for_a_while("full"),
    "failed-write": lambda strike: fail(strike, "write"),
    "failed-sync": lambda strike: fail(strike, "sync"),
    "slow-disk": lambda strike: strike.for_a_while("slow op=all delay=40ms"),
}
LOSING_DATA: Faults = {"corruption": corrupt, "empty-disk": empty_disk}


def play(strike: Strike, kind: str, fault: Callable[[Strike], None]) -> None:
    if not strike.running():
        strike.note("crash", error="its process ended unasked")
        return strike.manage("start")
    strike.note("fault", kind=kind)
    fault(strike)
    strike.note("fault-end", kind=kind)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/tallyfold")
    parser.add_argument("--cluster", required=True, help="this host's directory of the plan")
    parser.add_argument("--notes", type=Path, required=True, help="a notes-NAME.jsonl to append to")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--gap", type=float, default=3, help="mean seconds between faults")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--timeout", type=float, default=60, help="seconds for one fault command")
    arguments = parser.parse_args()

    network = Network(arguments.binary, arguments.cluster)
    listing = [arguments.binary, "cluster", "status", "--json", "--dir", arguments.cluster]
    cluster = json.loads(subprocess.check_output(listing))
    everyone = cluster["nodes"] + cluster["stubs"]
    members = [member for member in everyone if Path(arguments.cluster, member["name"]).is_dir()]
    # Only a quarter of each host's validators ever lose data, so under a third are lost at once.
    validators = [member for member in members if is_validator(member)]
    spared = validators[len(validators) // 4 :]

    dice = random.Random(arguments.seed)
    latest: dict[str, Future[None]] = {}
    end = time.monotonic() + arguments.seconds
    with ThreadPoolExecutor(len(members)) as pool:
        while time.monotonic() < end:
            member = dice.choice(members)
            faults = dict(ON_ANY_MEMBER)
            if member in cluster["nodes"]:
                faults |= ON_A_DISK if member in spared else ON_A_DISK | LOSING_DATA
            kind = dice.choice(list(faults))
            own_dice = random.Random(dice.random())
            strike = Strike(network, arguments.notes, member, own_dice, arguments.timeout)
            previous = latest.get(strike.name)
            if previous is None or (previous.done() and previous.exception() is None):
                latest[strike.name] = pool.submit(play, strike, kind, faults[kind])
            time.sleep(dice.uniform(0, 2 * arguments.gap))
    for future in latest.values():
        future.result()
    return 0


if __name__ == "__main__":
    sys.exit(main())
