#!/usr/bin/env python3
"""Records one host of a network for phases.py, until it is stopped.

Every two seconds it appends a line of JSON to FOLDER/record.jsonl: what the host's processors,
disks and links have done, how its clock differs from the reference host's, and for each of its
members the threads' times, the counters and the new rows of /timeline.
"""

import argparse
import csv
import json
import signal
import socket
import struct
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path

import tomllib
from members import Json

INTERVAL_SECONDS = 2
PATIENCE_SECONDS = 30
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
COUNTERS = ("transactions_committed", "peer_sent_bytes", "terms_taken", "submissions_overloaded")
ROOTS = ("state_root", "accumulator_root")
# A version's row may still grow until this many later ones have reached the last stage.
UNSETTLED_VERSIONS = 16
STAMP = struct.Struct("!qq")


def now_us() -> int:
    return time.monotonic_ns() // 1000


def address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def tell_time(listener: socket.socket) -> None:
    while True:
        question, asker = listener.recvfrom(STAMP.size)
        if len(question) == STAMP.size:
            listener.sendto(STAMP.pack(STAMP.unpack(question)[0], now_us()), asker)


def compare_clock(reference: tuple[str, int]) -> list[int] | None:
    """The round trip, and what to add to this host's times to get the reference's."""
    with socket.socket(type=socket.SOCK_DGRAM) as asker:
        asker.settimeout(0.5)
        try:
            asker.sendto(STAMP.pack(now_us(), 0), reference)
            sent, theirs = STAMP.unpack(asker.recv(STAMP.size))
        except OSError:
            return None
    back = now_us()
    return [back - sent, theirs - (sent + back) // 2]


def host_counters() -> dict[str, int]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = Counter(dict(zip(CPU_STATES, map(int, ticks), strict=False)))
    for disk in Path("/sys/block").iterdir():
        if (disk / "device").exists():
            stat = [int(field) for field in (disk / "stat").read_text().split()]
            counters.update(reads=stat[0], read_ms=stat[3], writes=stat[4], write_ms=stat[7])
            counters.update(written_bytes=512 * stat[6], disk_busy_ms=stat[9])
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
    counters.update(segments=int(tcp["OutSegs"]), resent=int(tcp["RetransSegs"]))
    return counters


class Member:
    def __init__(self, config: Path) -> None:
        self.name = config.parent.name
        self._url = "http://" + tomllib.loads(config.read_text())["monitor"]["listen"]
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self._recorded = 0
        self._threads: dict[str, tuple[int, int]] = {}

    def sample(self, is_last: bool) -> Json | None:
        try:
            status = json.loads(self._fetch("/status.json"))
            return {
                "role": status["role"],
                "state": status["state"],
                "pid": status["process"]["pid"],
                "version": int(status.get("version", 0)),
                "root": "".join(status.get("header", {}).get(root, "")[:8] for root in ROOTS),
                "sealed": int(status.get("storage", {}).get("sealed_version", 0)),
                "disk_bytes": int(status.get("storage", {}).get("disk_bytes", 0)),
                "counters": {name: int(status["counters"].get(name, 0)) for name in COUNTERS}
                | {"cpu_ms": round(1000 * status["process"]["cpu_seconds"])},
                "threads": self._thread_times(status["process"]["pid"]),
                "timeline": self._new_rows(is_last),
            }
        except (OSError, ValueError):
            return None

    def _fetch(self, path: str) -> str:
        with self._opener.open(self._url + path, timeout=PATIENCE_SECONDS) as reply:
            return str(reply.read().decode())

    def _thread_times(self, pid: int) -> dict[str, list[int]]:
        """By name, the milliseconds on a processor and queued for one, since the last sample."""
        before, self._threads = self._threads, {}
        sums: dict[str, list[int]] = {}
        for task in Path(f"/proc/{pid}/task").iterdir():
            try:
                name = (task / "comm").read_text().strip().rstrip("-0123456789")
                ran, queued = (
                    int(ns) // 10**6 for ns in (task / "schedstat").read_text().split()[:2]
                )
            except OSError:
                continue
            self._threads[task.name] = ran, queued
            had_run, had_queued = before.get(task.name, (0, 0))
            if ran > had_run:
                total = sums.setdefault(name, [0, 0])
                total[0] += ran - had_run
                total[1] += queued - had_queued
        return sums

    def _new_rows(self, is_last: bool) -> list[Json]:
        """Stages count from the row's `at`, in tenths of a millisecond, which keeps it small."""
        rows = list(csv.DictReader(self._fetch(f"/timeline?after={self._recorded}").splitlines()))
        ended = [
            int(row["version"])
            for row in rows
            if row["quorum_reported"] or (row["marked"] and row["acknowledged"])
        ]
        settled = max(ended, default=0) - UNSETTLED_VERSIONS
        new = []
        for row in rows:
            version = int(row.pop("version"))
            if version > settled and not is_last:
                break
            ends = {stage: int(end) // 100 for stage, end in row.items() if end}
            at = min(ends.values())
            new.append({"version": version, "at": at} | {s: end - at for s, end in ends.items()})
            self._recorded = version
        return new


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="this host's own, also for its loads' traces")
    parser.add_argument("--cluster", type=Path, help="this host's share, if it has members")
    clock = parser.add_mutually_exclusive_group()
    clock.add_argument("--tell-time", type=address, metavar="HOST:PORT", help="on the reference")
    clock.add_argument("--clock", type=address, metavar="HOST:PORT", help="on the other hosts")
    arguments = parser.parse_args()

    if arguments.tell_time:
        listener = socket.socket(type=socket.SOCK_DGRAM)
        listener.bind(arguments.tell_time)
        threading.Thread(target=tell_time, args=[listener], daemon=True).start()
    configs = sorted(arguments.cluster.glob("*/node.toml")) if arguments.cluster else []
    members = [Member(config) for config in configs]
    stopped = threading.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: stopped.set())

    arguments.folder.mkdir(parents=True, exist_ok=True)
    with (arguments.folder / "record.jsonl").open("a") as record:
        is_first, is_last = True, False
        while not is_last:
            is_last = stopped.wait(0 if is_first else INTERVAL_SECONDS)
            line: Json = {"clock": compare_clock(arguments.clock) if arguments.clock else [0, 0]}
            line |= {"at_us": now_us(), "host": host_counters()}
            samples = {member.name: member.sample(is_last) for member in members}
            line["members"] = {name: sample for name, sample in samples.items() if sample}
            if is_first:  # Its threads' times reach back to the start of each process.
                for sample in line["members"].values():
                    sample["threads"] = {}
            print(json.dumps(line, separators=(",", ":")), file=record, flush=True)
            is_first = False


if __name__ == "__main__":
    main()
