#!/usr/bin/env python3
"""Prints a client's worst wait through each ordinary failure, among validators at three sites.

Each site runs `tallyfold load` at its own validators, and a row gives the worst site's figures.
It needs root, and exits with 1 if a load's audit fails.
"""

import argparse
import json
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from signal import SIGKILL, SIGTERM

from members import Json, Load, Network
from sites import SITES, Deployment, wait_until

Event = Callable[[Deployment], None]

# Load runs for this long before an event, and after it.
MARGIN_SECONDS = 2.5
OUTAGE_SECONDS = 3


def restart(members: Deployment, name: str = "v1") -> None:
    members.end(SIGTERM, name)
    members.start(name)


def kill(members: Deployment) -> None:
    members.end(SIGKILL, "v1")
    time.sleep(1)
    members.start("v1")


def restart_all(members: Deployment) -> None:
    for name in members.validators:
        restart(members, name)


def lose_a_third(members: Deployment) -> None:
    lost = members.validators[1 : 1 + (len(members.validators) - 1) // 3]
    members.cut_power(*lost)
    time.sleep(5)
    members.start(*lost)


EVENTS: dict[str, Event] = {
    "nothing": lambda _: time.sleep(OUTAGE_SECONDS),
    "restart": restart,
    "kill": kill,
    "restart-all": restart_all,
    "node-pause": lambda members: members.pause("v1", OUTAGE_SECONDS),
    "node-power": lambda members: members.cut_power("v1"),
    "stub-stop": lambda members: members.end(SIGTERM, "stub0"),
    "stub-kill": lambda members: members.end(SIGKILL, "stub0"),
    "stub-pause": lambda members: members.pause("stub0", OUTAGE_SECONDS),
    "third": lose_a_third,
}


def reset(members: Deployment) -> None:
    """Every event begins with all members up, and with the first stub ordering."""
    members.start(*(name for name in members.hosts if name not in members.running))
    wait_until(lambda: bool(members.terms()), "a term")
    time.sleep(1)
    if members.terms()[-1] != "stub0":
        members.end(SIGTERM, "stub1")
        wait_until(lambda: members.terms()[-1] == "stub0", "stub0 ordering")
        members.start("stub1")
        time.sleep(2)


def measure(members: Deployment, event: Event, rate: int) -> Json:
    network = Network(members.binary, str(members.plan))
    loads = []
    for bank in members.banks:
        options = ["--quiet", "--seconds", "600", "--rate", str(rate // SITES), "--clients", "100"]
        options += ["--trace", str(members.plan / f"trace-{bank.site}.csv")]
        for name in members.validators[bank.site :: SITES]:
            options += ["--start-at", name]
        loads.append(bank.run(Load, network, [*options, "--seed", str(1 + bank.site)]))
    terms_before = len(members.terms())
    try:
        time.sleep(MARGIN_SECONDS)
        event(members)
        time.sleep(MARGIN_SECONDS)
    finally:
        for load in loads:
            load.interrupt()
    sites = [load.summary() for load in loads]
    row: Json = {key: round(max(site[key] for site in sites)) for key in ("max_ms", "p50_ms")}
    return row | {
        "pause_ms": round(min(site["longest_pause_ms"] for site in sites)),
        "retries": sum(site["retries"] for site in sites),
        "terms": len(members.terms()) - terms_before,
        "audited": all(site["audited"] for site in sites),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/tallyfold")
    parser.add_argument("--validators", type=int, default=10)
    parser.add_argument("--round-trip", type=float, default=80, help="between sites, in ms")
    parser.add_argument("--rate", type=int, default=3000, help="transfers a second, in all")
    parser.add_argument("--runs", type=int, default=3, help="of each event")
    parser.add_argument("--events", nargs="+", choices=EVENTS, default=list(EVENTS))
    parser.add_argument("--dir", type=Path, help="a new folder that keeps the logs and last traces")
    arguments = parser.parse_args()

    audited = True
    with tempfile.TemporaryDirectory() as scratch:
        plan = arguments.dir or Path(scratch) / "plan"
        binary = str(Path(arguments.binary).resolve())
        members = Deployment(binary, plan, arguments.validators, arguments.round_trip / 1000)
        try:
            for name in arguments.events * arguments.runs:
                reset(members)
                row = measure(members, EVENTS[name], arguments.rate)
                print(json.dumps({"event": name} | row), flush=True)
                audited = audited and row["audited"]
        finally:
            members.end(SIGKILL, *members.running)
    return 0 if audited else 1


if __name__ == "__main__":
    raise SystemExit(main())
