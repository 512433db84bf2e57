#!/usr/bin/env python3
"""Shows where the time of a network's commits went, as Markdown tables.

It takes each host's folder from record.py. The loads are named by their traces in those folders:
`tallyfold load --trace FOLDER/NAME.csv`. It fails if two members showed different roots.
"""

import argparse
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import fmean, median

from record import CPU_STATES
from records import Host, Stages, Usage

# A validator's way through one version: the stage that ends each step, what it is, and its kind.
# Two of the stages are the stub's, and the waits for those include its own message's way there.
# A step that had ended before its turn takes no time.
STEPS = (
    ("received", "The block's way from the stub", "sending"),
    ("started", "Queued behind earlier blocks", "waiting"),
    ("read", "Hashing keys, reading pages", "computing and disk"),
    ("executed", "Executing, and the roots", "computing"),
    ("synced", "The 22 syncs", "disk"),
    ("voted", "The vote log, and signing", "disk"),
    ("quorum_voted", "Until the stub has a quorum's votes", "waiting"),
    ("certified", "The certificate's way", "sending"),
    ("checked", "Checking it, after the last marker", "computing"),
    ("marked", "The marker", "disk"),
    ("reported", "The pin", "disk"),
    ("quorum_reported", "Until the stub has a quorum's reports", "waiting"),
)
PHASES = ("received", "read", "executed", "synced", "voted", "certified", "marked", "reported")
REQUEST_STAGES = ("due", "sent", "cut", "quorum_voted", "quorum_reported", "answered")


@dataclass
class Version:
    stub: Stages
    validators: dict[str, Stages]

    def since_cut(self, stage: str) -> list[float]:
        """In order. One that skipped a phase, as a late voter may, had ended it by its marker."""
        ends = (one.get(stage, one["marked"]) for one in self.validators.values())
        return sorted(end - self.stub["cut"] for end in ends)

    def steps(self, name: str) -> list[float]:
        ends, reached, steps = self.stub | self.validators[name], self.stub["cut"], []
        for stage, _, _ in STEPS:
            end = max(reached, ends.get(stage, reached))
            steps.append(end - reached)
            reached = end
        return steps

    def in_order(self) -> list[str]:
        """The validators, by when they had done their part."""
        ends = self.validators
        return sorted(ends, key=lambda name: ends[name].get("reported", ends[name]["marked"]))


def quantile(ordered: Sequence[float], fraction: float) -> float:
    return ordered[max(0, math.ceil(fraction * len(ordered)) - 1)]


def spread(values: Iterable[float], *fractions: float) -> list[float]:
    ordered = sorted(values)
    return [quantile(ordered, fraction) for fraction in fractions]


def column_means(rows: Iterable[Sequence[float]]) -> list[float]:
    return [fmean(column) for column in zip(*rows, strict=True)]


def table(title: str, heads: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    def text(cell: object) -> str:
        if not isinstance(cell, float):
            return str(cell)
        return (
            f"{cell:,.0f}"
            if abs(cell) >= 20
            else f"{cell:.1f}"
            if abs(cell) >= 2
            else f"{cell:.2f}"
        )

    print(f"\n| {' | '.join([title, *heads])} |\n{'|---' * (len(heads) + 1)}|")
    for row in rows:
        print(f"| {' | '.join(map(text, row))} |")


def share(machine: Counter[str], *states: str) -> float:
    """Percent of the host's processors."""
    return 100 * sum(machine[s] for s in states) / max(1, sum(machine[s] for s in CPU_STATES))


def withheld(machine: Counter[str]) -> float:
    """Percent of the time in which it wanted a processor."""
    return 100 * share(machine, "steal") / max(1e-9, 100 - share(machine, "idle", "iowait"))


def show_clients(loads: dict[Host, list[Stages]], start: float, end: float) -> None:
    def row(name: str, requests: list[Stages]) -> list[object]:
        last = max(one["answered"] for one in requests)
        rate = (
            1000
            * sum(one["transfers"] for one in requests)
            / (last - min(one["due"] for one in requests))
        )
        return [
            name,
            rate,
            *spread((one["answered"] - one["due"] for one in requests), 0.5, 0.9, 0.99, 1),
        ]

    rows = [
        [*row(host.folder.name, requests), host.round_trip_ms, withheld(host.machine(start, end))]
        for host, requests in loads.items()
    ]
    rows.append([*row("All", [one for requests in loads.values() for one in requests]), "", ""])
    heads = ("Transfers a second", "Median", "90%", "99%", "Worst", "Round trip", "Withheld, %")
    table("Clients' waits, ms", heads, rows)


def show_requests(requests: list[Stages], versions: dict[int, Version]) -> None:
    def steps(request: Stages) -> list[float]:
        ends = versions[int(request["version"])].stub | request
        return [ends[after] - ends[before] for before, after in pairwise(REQUEST_STAGES)]

    ordered = sorted((steps(one) for one in requests if one["version"] in versions), key=sum)
    count = len(ordered)
    typical = column_means(ordered[count // 4 : count - count // 4])
    slowest = column_means(ordered[-math.ceil(count / 100) :])
    heads = (
        "For a free client",
        "Until cut",
        "To a quorum's votes",
        "To its reports",
        "Answer",
        "In all",
    )
    rows = [["Typical", *typical, sum(typical)], ["Slowest 1%", *slowest, sum(slowest)]]
    table("A request, ms", heads, rows)


def show_phases(versions: list[Version], quorum: int) -> None:
    def ranks(version: Version, stage: str) -> list[float]:
        ends = version.since_cut(stage)
        return [
            quantile(ends, 0.5),
            ends[min(quorum, len(ends)) - 1],
            quantile(ends, 0.9),
            ends[-1],
        ]

    def medians(rows: Iterable[Sequence[float]]) -> list[float]:
        return [median(column) for column in zip(*rows, strict=True)]

    ordered = sorted(versions, key=lambda one: one.stub["quorum_reported"] - one.stub["cut"])
    slowest = ordered[-math.ceil(len(ordered) / 100) :]
    rows = [
        [
            stage,
            *medians(ranks(one, stage) for one in versions),
            *medians(ranks(one, stage) for one in slowest),
        ]
        for stage in (*PHASES, "acknowledged")
    ]
    heads = ("Half", "A quorum", "90%", "The last")
    table(
        "Ms after the cut, median version",
        [*heads, *(f"Slowest 1%: {h.lower()}" for h in heads)],
        rows,
    )
    stages = ("offered", "sent", "quorum_voted", "quorum_reported")
    stub = [
        [
            stage,
            *spread(
                (v.stub.get(stage, v.stub["cut"]) - v.stub["cut"] for v in versions), 0.5, 0.9, 0.99
            ),
        ]
        for stage in stages
    ]
    table("The stub, ms after the cut", ("Median", "90%", "99%"), stub)


def show_steps(versions: list[Version], usages: dict[str, Usage]) -> None:
    first, last = [], []
    as_last: dict[str, list[list[float]]] = defaultdict(list)
    for version in versions:
        names = version.in_order()
        for place, name in enumerate(names):
            steps = version.steps(name)
            if place < len(names) * 9 // 10 or len(names) == 1:
                first.append(steps)
            if place >= len(names) * 9 // 10:
                last.append(steps)
                as_last[name].append(steps)
    usual, late = column_means(first), column_means(last)
    kinds: dict[str, float] = defaultdict(float)
    rows: list[list[object]] = []
    for (_, step, kind), ms, late_ms in zip(STEPS, usual, late, strict=True):
        kinds[kind] += ms
        rows.append([step, kind, ms, 100 * ms / sum(usual), late_ms])
    rows += [["**In all**", kind, ms, 100 * ms / sum(usual), ""] for kind, ms in kinds.items()]
    table(
        "A validator's steps",
        ("Kind", "The first 90%, mean ms", "%", "The last 10%, mean ms"),
        rows,
    )

    rows = []
    for name in sorted(as_last.keys() & usages, key=lambda name: -len(as_last[name]))[:8]:
        excess = [own - ms for own, ms in zip(column_means(as_last[name]), usual, strict=True)]
        usage = usages[name]
        rows.append(
            [
                name,
                100 * len(as_last[name]) / len(versions),
                STEPS[excess.index(max(excess))][1],
                max(excess),
                usage.host.round_trip_ms,
                withheld(usage.machine),
                cost_us(usage),
                read_ms(usage),
            ]
        )
    heads = (
        "% of versions",
        "It lost most in",
        "By ms",
        "Round trip",
        "Withheld, %",
        "µs a transfer",
        "Ms a read",
    )
    table("Most often in the last 10%", heads, rows)


def cost_us(usage: Usage) -> float:
    return 1000 * usage.counters["cpu_ms"] / max(1, usage.counters["transactions_committed"])


def read_ms(usage: Usage) -> float:
    return usage.machine["read_ms"] / max(1, usage.machine["reads"])


MACHINE_FIGURES: dict[str, Callable[[Usage], float]] = {
    "Programs, % of the processors": lambda u: share(u.machine, "user", "nice"),
    "The kernel, %": lambda u: share(u.machine, "system", "irq", "softirq"),
    "Withheld, %": lambda u: share(u.machine, "steal"),
    "Idle, %": lambda u: share(u.machine, "idle", "iowait"),
    "Withheld, % of busy time": lambda u: withheld(u.machine),
    "The member's cores": lambda u: u.counters["cpu_ms"] / u.ms,
    "Its threads queued for a core": lambda u: u.queued_ms.total() / u.ms,
    "Its µs a transfer": lambda u: cost_us(u) if u.counters["transactions_committed"] else 0.0,
    "It sent, MB/s": lambda u: u.counters["peer_sent_bytes"] / u.ms / 1000,
    "TCP segments sent again, %": lambda u: 100
    * u.machine["resent"]
    / max(1, u.machine["segments"]),
    "Disk busy, %": lambda u: 100 * u.machine["disk_busy_ms"] / u.machine["ms"],
    "Reads a second": lambda u: 1000 * u.machine["reads"] / u.machine["ms"],
    "Ms a read": read_ms,
    "Writes a second": lambda u: 1000 * u.machine["writes"] / u.machine["ms"],
    "Ms a write": lambda u: u.machine["write_ms"] / max(1, u.machine["writes"]),
    "Written, MB/s": lambda u: u.machine["written_bytes"] / u.machine["ms"] / 1000,
    "Unsealed versions at first": lambda u: float(u.first["version"] - u.first["sealed"]),
    "And at the end": lambda u: float(u.last["version"] - u.last["sealed"]),
    "Stored, GB": lambda u: u.last["disk_bytes"] / 1e9,
}


def show_machines(validators: list[Usage], stub: Usage) -> None:
    rows = [
        [name, *spread(map(figure, validators), 0, 0.5, 0.9, 1), figure(stub)]
        for name, figure in MACHINE_FIGURES.items()
    ]
    table("Validators' machines", ("Least", "Median", "90%", "Most", "The stub"), rows)
    ran = sum((usage.ran_ms for usage in validators), Counter[str]())
    queued = sum((usage.queued_ms for usage in validators), Counter[str]())
    ms = sum(usage.ms for usage in validators)
    threads = [[name, ran_ms / ms, queued[name] / ms] for name, ran_ms in ran.most_common(12)]
    ended_ms = sum(usage.counters["cpu_ms"] for usage in validators) - ran.total()
    threads.append(["Threads that ended between samples", ended_ms / ms, ""])
    table("A validator's threads", ("Running, cores", "Queued for a core"), threads)


def show_load(name: str, hosts: list[Host]) -> None:
    loads = {host: requests for host in hosts if (requests := host.requests(name))}
    requests = [one for own in loads.values() for one in own]
    if not requests:
        raise SystemExit(f"no folder has requests in {name}.csv")
    start, end = min(one["due"] for one in requests), max(one["answered"] for one in requests)
    low, high = spread((one["version"] for one in requests), 0, 1)
    usages = {name: one for host in hosts for name, one in host.usages(start, end).items()}
    validators = {name: one for name, one in usages.items() if one.last["role"] == "validator"}
    stubs = [one for one in usages.values() if one.last["role"] == "stub"]
    if not validators or not stubs:
        raise SystemExit(f"{name} needs two samples of a stub and of the validators")

    found: dict[int, Version] = defaultdict(lambda: Version({}, {}))
    for host in hosts:
        for (member, number), ends in host.timelines(range(int(low), int(high) + 1)).items():
            if {"cut", "quorum_voted", "quorum_reported"} <= ends.keys():
                found[number].stub = ends
            elif member in validators and "marked" in ends:
                found[number].validators[member] = ends
    versions = {number: one for number, one in found.items() if one.stub and one.validators}

    print(f"\n## {name}\n\n{len(validators)} validators, {(end - start) / 1000:.0f} s,", end=" ")
    print(
        f"{len(versions)} versions, {sum(one.counters['terms_taken'] for one in stubs)} new terms."
    )
    show_clients(loads, start, end)
    show_requests(requests, versions)
    show_phases(list(versions.values()), 2 * len(validators) // 3 + 1)
    show_steps(list(versions.values()), validators)
    show_machines(list(validators.values()), max(stubs, key=lambda one: one.counters["cpu_ms"]))


def roots_agree(hosts: list[Host]) -> bool:
    roots: dict[int, Counter[str]] = defaultdict(Counter)
    for host in hosts:
        for sample in host.samples:
            for member in sample["members"].values():
                if member["root"]:
                    roots[member["version"]][member["root"]] += 1
    split = sorted(version for version, seen in roots.items() if len(seen) > 1)
    compared = sum(seen.total() > 1 for seen in roots.values())
    print(f"\nRoots were compared at {compared} versions, and differ at {split or 'none'}.")
    return not split


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path, help="one for each host")
    parser.add_argument("--load", action="append", required=True, help="a trace's name")
    arguments = parser.parse_args()
    hosts = [Host(folder) for folder in arguments.folders]
    for name in arguments.load:
        show_load(name, hosts)
    return 0 if roots_agree(hosts) else 1


if __name__ == "__main__":
    sys.exit(main())
