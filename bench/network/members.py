"""Drives a running network through the `tallyfold` program, and sums up its members' counters."""

import argparse
import json
import signal
import statistics
import subprocess
from dataclasses import dataclass
from typing import Any

Json = dict[str, Any]


@dataclass(frozen=True)
class Network:
    binary: str
    directory: str

    def command(self, *words: str) -> list[str]:
        return [self.binary, *words, "--cluster", self.directory]

    def run(self, *words: str) -> str:
        return subprocess.check_output(self.command(*words), text=True)

    def status(self, name: str) -> Json:
        status: Json = json.loads(self.run("status", "--json", "--node", name))
        return status

    def statuses(self) -> dict[str, Json]:
        """Leaves out the members that do not answer."""
        done = subprocess.run(self.command("status", "--json"), capture_output=True, text=True)
        members = map(json.loads, done.stdout.splitlines())
        return {member["name"]: member for member in members if "process" in member}


class Load:
    """One run of `tallyfold load`, which starts at once and shows its progress on stderr."""

    def __init__(self, network: Network, options: list[str]) -> None:
        command = network.command("load", "--json", *options)
        self._process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)

    def interrupt(self) -> None:
        self._process.send_signal(signal.SIGINT)

    def summary(self) -> Json:
        """Waits for the end. `audited` says that the ledger ran just what it acknowledged."""
        output, _ = self._process.communicate()
        return {**json.loads(output or "{}"), "audited": self._process.returncode == 0}


def parse_arguments(parser: argparse.ArgumentParser) -> tuple[Network, argparse.Namespace]:
    parser.add_argument("--binary", default="build/tallyfold")
    parser.add_argument("--cluster", required=True, help="a directory from `cluster plan` or `up`")
    parser.add_argument("load", nargs="*", help="after --, the options for `tallyfold load`")
    arguments = parser.parse_args()
    return Network(arguments.binary, arguments.cluster), arguments


@dataclass(frozen=True)
class Interval:
    """What one process did between two of its statuses."""

    before: Json
    after: Json

    def change(self, group: str, key: str) -> float:
        return float(self.after[group].get(key, 0)) - float(self.before[group].get(key, 0))

    def per_second(self, group: str, key: str) -> float:
        return self.change(group, key) / self.change("process", "uptime_seconds")

    def latency_counts(self) -> list[int]:
        new, old = (status["commit_latency"]["counts"] for status in (self.after, self.before))
        return [int(now) - int(then) for now, then in zip(new, old, strict=True)]


def intervals(before: dict[str, Json], after: dict[str, Json]) -> dict[str, Interval]:
    """Leaves out the members that restarted, since their counters did too."""
    return {
        name: Interval(before[name], status)
        for name, status in after.items()
        if name in before and status["process"]["pid"] == before[name]["process"]["pid"]
    }


def latency_ms(group: list[Interval], fraction: float) -> float:
    """A quantile of ordered-to-committed over the whole group, as its bucket's upper bound."""
    counts = [sum(column) for column in zip(*(one.latency_counts() for one in group), strict=True)]
    remaining = fraction * sum(counts)
    for bound, count in zip(
        group[0].after["commit_latency"]["bounds_seconds"], counts, strict=False
    ):
        remaining -= count
        if remaining <= 0:
            return round(1000 * float(bound), 1)
    return float("inf")


def describe(group: list[Interval]) -> Json:
    """Each list is the median member's figure and then the highest."""

    def spread(values: list[float]) -> list[float]:
        return [round(statistics.median(values), 2), round(max(values), 2)]

    def rate(section: str, key: str, unit: float = 1) -> list[float]:
        return spread([one.per_second(section, key) / unit for one in group])

    return {
        "members": len(group),
        "p50_ms": latency_ms(group, 0.5),
        "p99_ms": latency_ms(group, 0.99),
        "max_ms": latency_ms(group, 1),
        "member_p99_ms": spread([latency_ms([one], 0.99) for one in group]),
        "cores": rate("process", "cpu_seconds"),
        "sent_mb_s": rate("counters", "peer_sent_bytes", 1e6),
        "received_mb_s": rate("counters", "peer_received_bytes", 1e6),
        "written_mb_s": rate("counters", "disk_written_bytes", 1e6),
        "peak_rss_mb": spread(
            [int(one.after["process"]["peak_resident_bytes"]) / 1e6 for one in group]
        ),
    }
