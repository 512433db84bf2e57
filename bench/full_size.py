#!/usr/bin/env python3
"""Founds a large node on the thin disk, gives it a follower, and strikes it under load.

It prints one line of JSON for each step, and fails unless the two nodes end at one root.
"""

import argparse
import bisect
import contextlib
import csv
import itertools
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

Figures = dict[str, Any]
CAVEAT = (
    "These figures have no device's latency for the state's bytes, and include the processor time "
    "of making those bytes again. Confirm each on a real disk."
)
LOAD_FIGURES = ("txns_per_second", "p50_ms", "p99_ms", "longest_pause_ms")
# A window that is never reached. Without one, the follower would also fetch the state of version 0.
ALL_VERSIONS = 10**12
# Past the header of the base's first chunk, among the first values that an export reads.
BAD_BYTE = 8192
STORES = (
    *("events", "state_05", "merkle", "transactions", "write_sets", "accumulator", "metadata"),
    *(f"state_{shard:02}" for shard in range(16) if shard != 5),
)
MICROSECONDS = 10**6


class Cluster:
    """The validator v0, its stub, and in time the follower f0."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory: Path = options.dir
        self.stores_to_fail = itertools.cycle(STORES)

    def words(self, *words: object) -> list[str]:
        return [str(word) for word in (self.options.program, *words)]

    def manage(self, command: str, *words: object) -> None:
        command_line = self.words("cluster", command, "--dir", self.directory, *words)
        done = subprocess.run(command_line, capture_output=True, text=True, check=False)
        if done.returncode != 0:
            raise SystemExit(done.stderr)

    def request(self, command: str, *words: object, node: str = "v0") -> list[str]:
        return self.words(command, "--cluster", self.directory, "--node", node, *words)

    def fault(self, *words: str) -> None:
        subprocess.run(self.request("fault", *words), stdout=subprocess.DEVNULL, check=True)

    def status(self, node: str = "v0") -> Figures:
        request = self.request("status", "--json", "--timeout", "2s", node=node)
        output = subprocess.run(request, capture_output=True, text=True, check=False).stdout
        return dict(json.loads(output or "{}"))

    def members(self) -> dict[str, Figures]:
        request = self.words("cluster", "status", "--dir", self.directory, "--json")
        return {
            member["name"]: member
            for member in json.loads(subprocess.check_output(request))["nodes"]
        }

    def wait(self, what: str, is_done: Callable[[], object]) -> None:
        began = time.monotonic()
        while not is_done():
            waited = time.monotonic() - began
            if waited > self.options.patience:
                raise SystemExit(f"gave up waiting for {what}: see {self.directory}/*/node.log")
            time.sleep(min(2, 0.05 + waited / 50))

    def serving(self, node: str = "v0", past: tuple[str, int] | None = None) -> Figures:
        """Waits until the node serves, and the named counter is past the number."""
        status: Figures = {}

        def serves() -> bool:
            nonlocal status
            status = self.status(node)
            state = status.get("state") or self.members()[node]["state"]
            if state in ("down", "halted"):
                raise SystemExit(f"{node} is {state}: see {self.directory}/{node}/node.log")
            return status.get("state") == "serving" and (
                not past or count(status, past[0]) > past[1]
            )

        self.wait(f"{node} to serve", serves)
        return status

    def commits(self) -> None:
        """Waits for some seconds of load, or until the validator has committed more."""
        self.serving(
            past=("transactions_committed", count(self.serving(), "transactions_committed"))
        )
        time.sleep(min(5, self.options.seconds))

    @contextlib.contextmanager
    def load(self) -> Iterator[Figures]:
        """Runs the load, and fills in its figures at the end."""
        figures: Figures = {}
        settings = ("--rate", self.options.rate, "--seconds", 10**6, "--json", "--quiet")
        trace = self.directory / "trace.csv"
        limits = ("--timeout", f"{self.options.patience}s", "--trace", trace)
        request = self.request("load", *settings, *limits)
        with subprocess.Popen(request, stdout=subprocess.PIPE, text=True) as process:
            try:
                self.commits()
                yield figures
                self.commits()
            except BaseException:
                process.kill()
                raise
            process.send_signal(signal.SIGINT)
            summary = json.loads(process.communicate()[0])
        figures.update({name: summary[name] for name in LOAD_FIGURES})
        figures["seconds_to_90_percent"] = seconds_to_rate(trace, 0.9 * self.options.rate)

    def mentions(self, text: str) -> int:
        return (self.directory / "v0/node.log").read_text().count(text)


def seconds_to_rate(trace: Path, rate: float) -> float | None:
    """From the start of the longest pause to the end of the first second that has this rate."""
    with trace.open() as rows:
        answers = sorted(
            (int(row["answered"]), int(row["transfers"])) for row in csv.DictReader(rows)
        )
    times = [answered for answered, _ in answers]
    totals = [0, *itertools.accumulate(transfers for _, transfers in answers)]
    resumed = max(range(1, len(times)), key=lambda i: times[i] - times[i - 1], default=len(times))
    for end in range(resumed, len(times)):
        begin = max(resumed, bisect.bisect_left(times, times[end] - MICROSECONDS))
        if totals[end + 1] - totals[begin] >= rate:
            return round((times[end] - times[resumed - 1]) / MICROSECONDS, 1)
    return None


def count(status: Figures, counter: str) -> int:
    return int(status["counters"][counter])


def stored_bytes(path: Path) -> int:
    total = 0
    for each in [path, *path.rglob("*")]:
        with contextlib.suppress(FileNotFoundError):  # The node may just have removed it.
            total += each.stat().st_blocks * 512
    return total


def sizes(cluster: Cluster, node: str, status: Figures) -> Figures:
    return {
        "disk_bytes": int(status["storage"]["disk_bytes"]),
        "stored_bytes": stored_bytes(cluster.directory / node / "data"),
        "peak_resident_bytes": int(status["process"]["peak_resident_bytes"]),
    }


def found(cluster: Cluster) -> Figures:
    options = cluster.options
    state = ("--records", options.records, "--accounts", options.accounts, "--name-digits", 16)
    nodes = ("--validators", 1, "--memory", options.memory, "--retain", ALL_VERSIONS)
    ports = ("--base-port", options.base_port) if options.base_port else ()
    began = time.monotonic()
    cluster.manage("up", "--thin", "--no-wait", *state, *nodes, *ports)
    indexed = time.monotonic()
    status = cluster.serving()
    return {
        "keys": int(status["storage"]["key_count"]),
        "index_seconds": round(indexed - began, 1),
        "index_bytes": stored_bytes(cluster.directory / "thin-index"),
    } | sizes(cluster, "v0", status)


def steady_load(cluster: Cluster) -> Figures:
    with cluster.load() as figures:
        time.sleep(cluster.options.seconds)
    return figures


def sync(cluster: Cluster) -> Figures:
    with cluster.load() as figures:
        began = time.monotonic()
        cluster.manage("add", "--role", "follower", "--timeout", f"{cluster.options.patience}s")
        status = cluster.serving("f0")
        figures["serving_seconds"] = round(time.monotonic() - began, 1)
    figures["written_bytes"] = count(status, "disk_written_bytes")
    return figures | sizes(cluster, "f0", status)


def copy(cluster: Cluster) -> Figures:
    """Gives the follower the validator's files, which takes a small part of a sync's time."""
    with contextlib.suppress(SystemExit):  # It starts the follower, and gives up on its sync.
        cluster.manage("add", "--role", "follower", "--timeout", "1s")
    for node in ("f0", "v0"):
        cluster.manage("stop", node)
    data = cluster.directory / "f0/data"
    shutil.rmtree(data)
    subprocess.run(["cp", "-a", cluster.directory / "v0/data", data], check=True)
    cluster.manage("up", "--no-wait")
    return sizes(cluster, "f0", cluster.serving("f0"))


def kill(cluster: Cluster) -> Figures:
    with cluster.load() as figures:
        os.kill(cluster.members()["v0"]["pid"], signal.SIGKILL)
        began = time.monotonic()
        cluster.wait("v0 to die", lambda: cluster.members()["v0"]["pid"] is None)
        cluster.manage("start", "v0")
        status = cluster.serving()
        figures["serving_seconds"] = round(time.monotonic() - began, 1)
    return figures | {"recovery_ms": int(status["storage"]["recovery_ms"])}


def allow_faults(cluster: Cluster) -> Figures:
    # The fault layer remembers every unsynced sector, which a genesis has too many of.
    cluster.manage("stop", "v0")
    cluster.manage("up", "--allow-faults", "--no-wait")
    return {"recovery_ms": int(cluster.serving()["storage"]["recovery_ms"])}


def failed_write(cluster: Cluster) -> Figures:
    before = count(cluster.serving(), "recoveries")
    with cluster.load() as figures:
        store = next(cluster.stores_to_fail)
        # Only a failed write to its log needs a recovery.
        cluster.fault("fail", "op=write", f"path=/{store}/000000")
        status = cluster.serving(past=("recoveries", before))
    return figures | {"store": store, "recovery_ms": int(status["storage"]["recovery_ms"])}


def full_disk(cluster: Cluster) -> Figures:
    with cluster.load() as figures:
        cluster.fault("quota", "bytes=0")
        cluster.wait("the disk to fill", lambda: cluster.status().get("state") != "serving")
        began = time.monotonic()
        time.sleep(min(5, cluster.options.seconds))
        cluster.fault("quota")
        figures["full_seconds"] = round(time.monotonic() - began, 1)
        status = cluster.serving()
    return figures | {"recovery_ms": int(status["storage"]["recovery_ms"])}


def bad_sector(cluster: Cluster, path: str, mended: str) -> Figures:
    before = cluster.serving()
    mentions = cluster.mentions(mended)
    with cluster.load() as figures:
        cluster.fault("bad-sector", f"path={path}", f"offset={BAD_BYTE}")
        quiet = subprocess.DEVNULL
        with subprocess.Popen(cluster.request("export"), stdout=quiet, stderr=quiet) as export:
            try:
                cluster.wait(f"{path} to be mended", lambda: cluster.mentions(mended) > mentions)
                status = cluster.serving()
            finally:
                export.kill()
                cluster.fault("clear")
    read_bytes = count(status, "disk_read_bytes") - count(before, "disk_read_bytes")
    return figures | {"read_bytes": read_bytes}


def bad_base(cluster: Cluster) -> Figures:
    return bad_sector(cluster, "state_00/base_0", "was mended")


def bad_pages(cluster: Cluster) -> Figures:
    return bad_sector(cluster, "state_00/pages_", "bad pages of")


def compare_roots(cluster: Cluster) -> Figures:
    headers: list[Figures] = []

    def are_level() -> bool:
        headers[:] = [cluster.serving(node)["header"] for node in ("v0", "f0")]
        return bool(headers[0]["version"] == headers[1]["version"])

    cluster.wait("the follower to catch up", are_level)
    if headers[0] != headers[1]:
        raise SystemExit(f"the nodes differ: {headers}")
    return {"version": int(headers[0]["version"]), "state_root": headers[0]["state_root"]}


Step = Callable[[Cluster], Figures]
STRIKES = (kill, failed_write, full_disk, failed_write, bad_base)
STEPS = (found, steady_load, sync, copy, allow_faults, *STRIKES, bad_pages, compare_roots)


def steps_of(options: argparse.Namespace) -> Iterator[Step]:
    def wanted(*steps: Step) -> list[Step]:
        return [step for step in steps if step.__name__ not in options.skip]

    yield from wanted(found, steady_load, copy if options.copy else sync, allow_faults, *STRIKES)
    end = time.monotonic() + options.strike_seconds
    strikes = itertools.cycle(wanted(*STRIKES))
    yield from itertools.takewhile(lambda _: time.monotonic() < end, strikes)
    yield from wanted(bad_pages, compare_roots)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--dir", type=Path, required=True, help="a new one, best in memory")
    parser.add_argument("--program", default="build/tallyfold", help="the build to run")
    parser.add_argument("--records", type=int, default=4 * 10**9, help="of 512 bytes")
    parser.add_argument("--accounts", type=int, default=10**7, help="which the load uses")
    parser.add_argument("--memory", default="16GiB", help="for each node")
    parser.add_argument("--rate", type=int, default=15_000, help="transfers a second")
    parser.add_argument("--seconds", type=float, default=60, help="of undisturbed load")
    parser.add_argument("--strike-seconds", type=float, default=0, help="to repeat the strikes for")
    parser.add_argument("--copy", action="store_true", help="the follower's data, with no sync")
    parser.add_argument(
        "--skip",
        nargs="+",
        default=[],
        choices=sorted({step.__name__ for step in STEPS}),
        help="without found, it goes on with a directory that was kept",
    )
    parser.add_argument("--patience", type=int, default=6 * 3600, help="seconds for any one wait")
    parser.add_argument("--base-port", type=int, help="as for `cluster up`")
    parser.add_argument("--keep", action="store_true", help="the directory, as after a failure")
    options = parser.parse_args()
    if options.dir.exists() and "found" not in options.skip:
        parser.error(f"{options.dir} exists")

    cluster = Cluster(options)
    print(json.dumps({"caveat": CAVEAT}), flush=True)
    try:
        if "found" in options.skip:
            cluster.manage("up", "--no-wait")
        for step in steps_of(options):
            began = time.monotonic()
            figures = step(cluster)
            seconds = round(time.monotonic() - began, 1)
            print(json.dumps({"step": step.__name__, "seconds": seconds} | figures), flush=True)
    finally:
        if (options.dir / "genesis.toml").exists():
            cluster.manage("down")
    if not options.keep:
        shutil.rmtree(options.dir)


if __name__ == "__main__":
    main()
