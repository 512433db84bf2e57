"""Reads what record.py and `tallyfold load --trace` wrote, in milliseconds of one clock."""

import bisect
import csv
import json
import lzma
from collections import Counter
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

from members import Json

Stages = dict[str, float]
# Clocks drift, so each time is corrected by the quickest comparison among this many nearby.
NEARBY_COMPARISONS = 30


def read_lines(path: Path) -> list[str]:
    """The file may have been compressed with xz, or be missing."""
    packed = path.with_name(path.name + ".xz")
    if packed.exists():
        return lzma.decompress(packed.read_bytes()).decode().splitlines()
    return path.read_text().splitlines() if path.exists() else []


@dataclass
class Usage:
    """What a member and its host did while a load ran."""

    host: "Host"
    machine: Counter[str]
    first: Json
    last: Json
    ms: float = 0
    counters: Counter[str] = field(default_factory=Counter)
    ran_ms: Counter[str] = field(default_factory=Counter)
    queued_ms: Counter[str] = field(default_factory=Counter)


class Host:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        # A loss of power may have torn a line.
        lines = read_lines(folder / "record.jsonl")
        self.samples: list[Json] = []
        for line in lines:
            try:
                self.samples.append(json.loads(line))
            except ValueError:
                continue
        compared = [sample for sample in self.samples if sample["clock"]]
        if not compared:
            raise SystemExit(f"{folder} has no record with a comparison of clocks")
        clocks = [sample["clock"] for sample in compared]
        self.round_trip_ms: float = min(clocks)[0] / 1000
        self._compared_at: list[int] = [sample["at_us"] for sample in compared]
        half = NEARBY_COMPARISONS // 2
        self._offsets: list[int] = [
            min(clocks[max(0, i - half) : i + half])[1] for i in range(len(clocks) + 1)
        ]

    def to_ms(self, own_us: int) -> float:
        return (own_us + self._offsets[bisect.bisect(self._compared_at, own_us)]) / 1000

    def requests(self, load: str) -> list[Stages]:
        return [
            {name: self.to_ms(int(row[name])) for name in ("due", "sent", "answered")}
            | {name: int(row[name]) for name in ("version", "transfers")}
            for row in csv.DictReader(read_lines(self.folder / f"{load}.csv"))
        ]

    def timelines(self, versions: range) -> dict[tuple[str, int], Stages]:
        """By member and version."""
        found: dict[tuple[str, int], Stages] = {}
        for sample in self.samples:
            for name, member in sample["members"].items():
                for row in member["timeline"]:
                    if row["version"] in versions:
                        at = self.to_ms(100 * row["at"])
                        ends = {
                            s: at + t / 10 for s, t in row.items() if s not in ("version", "at")
                        }
                        found.setdefault((name, row["version"]), ends)
        return found

    def between(self, start_ms: float, end_ms: float) -> list[Json]:
        return [one for one in self.samples if start_ms <= self.to_ms(one["at_us"]) <= end_ms]

    def machine(self, start_ms: float, end_ms: float) -> Counter[str]:
        samples = self.between(start_ms, end_ms)
        if len(samples) < 2:
            return Counter()
        first, last = samples[0], samples[-1]
        changes = {name: value - first["host"][name] for name, value in last["host"].items()}
        return Counter(changes | {"ms": (last["at_us"] - first["at_us"]) // 1000})

    def usages(self, start_ms: float, end_ms: float) -> dict[str, Usage]:
        """A member's counts leave out the intervals in which it was down or restarted."""
        machine = self.machine(start_ms, end_ms)
        usages: dict[str, Usage] = {}
        for before, after in pairwise(self.between(start_ms, end_ms)):
            for name, now in after["members"].items():
                then = before["members"].get(name)
                if not then or then["pid"] != now["pid"]:
                    continue
                usage = usages.setdefault(name, Usage(self, machine, then, now))
                usage.last = now
                usage.ms += (after["at_us"] - before["at_us"]) / 1000
                usage.counters.update(now["counters"])
                usage.counters.subtract(then["counters"])
                for thread, (ran, queued) in now["threads"].items():
                    usage.ran_ms[thread] += ran
                    usage.queued_ms[thread] += queued
        return usages
