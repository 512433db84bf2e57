#!/usr/bin/env python3
"""Founds a large node on the thin disk, loads it, syncs a follower from it, and strikes it.

It prints one line of JSON for each step, and fails unless the two nodes end at one root.
"""

import argparse
import contextlib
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


class Cluster:
    """The validator v0, its stub, and in time the follower f0."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory: Path = options.dir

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
        time.sleep(min(2, self.options.seconds))

    @contextlib.contextmanager
    def load(self) -> Iterator[Figures]:
        """Runs the load, and fills in its figures at the end."""
        figures: Figures = {}
        settings = ("--rate", self.options.rate, "--seconds", 10**6, "--json", "--quiet")
        request = self.request("load", *settings, "--timeout", f"{self.options.patience}s")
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
        cluster.fault("fail", "op=write", "store=events")
        status = cluster.serving(past=("recoveries", before))
    return figures | {"recovery_ms": int(status["storage"]["recovery_ms"])}


def bad_sector(cluster: Cluster) -> Figures:
    before = cluster.serving()
    with cluster.load() as figures:
        cluster.fault("bad-sector", "path=state_00/base_0", f"offset={BAD_BYTE}")
        quiet = subprocess.DEVNULL
        with subprocess.Popen(cluster.request("export"), stdout=quiet, stderr=quiet) as export:
            try:
                log = cluster.directory / "v0/node.log"
                cluster.wait("parity to mend it", lambda: "was mended" in log.read_text())
                status = cluster.serving()
            finally:
                export.kill()
    read_bytes = count(status, "disk_read_bytes") - count(before, "disk_read_bytes")
    return figures | {"read_bytes": read_bytes}


def compare_roots(cluster: Cluster) -> Figures:
    headers: list[Figures] = []

    def are_level() -> bool:
        headers[:] = [cluster.serving(node)["header"] for node in ("v0", "f0")]
        return bool(headers[0]["version"] == headers[1]["version"])

    cluster.wait("the follower to catch up", are_level)
    if headers[0] != headers[1]:
        raise SystemExit(f"the nodes differ: {headers}")
    return {"version": int(headers[0]["version"]), "state_root": headers[0]["state_root"]}


STEPS = (found, steady_load, sync, kill, allow_faults, failed_write, bad_sector, compare_roots)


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
    parser.add_argument("--patience", type=int, default=6 * 3600, help="seconds for any one wait")
    parser.add_argument("--base-port", type=int, help="as for `cluster up`")
    parser.add_argument("--keep", action="store_true", help="the directory, as after a failure")
    options = parser.parse_args()
    if options.dir.exists():
        parser.error(f"{options.dir} exists")

    cluster = Cluster(options)
    print(json.dumps({"caveat": CAVEAT}), flush=True)
    try:
        for step in STEPS:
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
