#!/usr/bin/env python3
"""Syncs a follower from validators under load, and prints what it measured as JSON lines.

The steps are: measure the disk, age the state, sync once undisturbed, catch up by replay, sync
again through kills and power cuts, prune, and back up and restore. It fails if the follower ever
answers before it has verified its snapshot, or ends at another root than its sources.

It needs fio, and room for a copy of the state and its history for each node.
"""

import argparse
import base64
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]
SYNCER = "f0"
MEGA = 1e6
NEVER = 10**12


def report(step: str, **figures: object) -> None:
    rounded = {k: round(v, 2) if isinstance(v, float) else v for k, v in figures.items()}
    print(json.dumps({"step": step, **rounded}), flush=True)


@contextlib.contextmanager
def killed_at_exit(process: subprocess.Popen[bytes]) -> Iterator[None]:
    try:
        yield
    finally:
        process.kill()


class DiskLimits:
    """What the disk does with direct I/O and nothing else running."""

    def __init__(self, directory: Path) -> None:
        path = directory / "fio.data"

        def measure(*job: str) -> Any:
            command = ["fio", "--name=limit", f"--filename={path}", "--size=2G", "--direct=1"]
            command += ["--ioengine=io_uring", "--end_fsync=1", "--output-format=json"]
            return json.loads(subprocess.check_output([*command, *job]))["jobs"][0]

        large = ("--bs=1M", "--iodepth=32")
        self.write_bytes: float = measure("--rw=write", *large)["write"]["bw_bytes"]
        self.read_bytes: float = measure("--rw=read", *large)["read"]["bw_bytes"]
        small = ("--bs=4k", "--iodepth=128", "--runtime=3")
        self.reads: float = measure("--rw=randread", *small)["read"]["iops"]
        path.unlink()

    def seconds_for(self, reads: int, read_bytes: int, written_bytes: int) -> float:
        reading = max(reads / self.reads, read_bytes / self.read_bytes)
        return reading + written_bytes / self.write_bytes


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory: Path = options.dir / "cluster"
        self.data = self.directory / SYNCER / "data"
        self.sources = [f"v{index}" for index in range(options.sources)]
        self.started = self.shown = time.monotonic()

    def polls(self, what: str) -> Iterator[float]:
        """Gives the seconds so far, again and again, and ends the run when patience does."""
        started = time.monotonic()
        while (seconds := time.monotonic() - started) < self.options.patience:
            yield seconds
            time.sleep(0.02)
        raise SystemExit(f"gave up waiting for {what}")

    def command(self, *arguments: object) -> list[str]:
        return [str(part) for part in (self.options.binary, *arguments)]

    def run(self, *arguments: object) -> str:
        return subprocess.check_output(self.command(*arguments), text=True)

    def manage(self, verb: str, *arguments: object) -> str:
        return self.run("cluster", verb, "--dir", self.directory, *arguments)

    def ask(self, node: str, *arguments: object) -> Json:
        """The node's answer, which is empty if it refuses or is down."""
        command = self.command(*arguments, "--cluster", self.directory, "--node", node)
        output = subprocess.run(command, capture_output=True, text=True).stdout
        return dict(json.loads(output)) if output.startswith("{") else {}

    def status(self, node: str) -> Json:
        status = self.ask(node, "status", "--json")
        if (now := time.monotonic()) > self.shown + 10:
            self.shown = now
            fields = (node, status.get("state"), status.get("reason"), status.get("sync", ""))
            print(f"{now - self.started:.0f} s:", *fields, file=sys.stderr)
        return status

    def counters(self, *nodes: str) -> Counter[str]:
        total: Counter[str] = Counter()
        for node in nodes:
            total.update({k: int(v) for k, v in self.status(node)["counters"].items()})
        return total

    def pid(self, node: str) -> int:
        return int((self.directory / node / "node.pid").read_text())

    def processor_seconds(self, *nodes: str) -> float:
        ticks = 0
        for node in nodes:
            fields = Path(f"/proc/{self.pid(node)}/stat").read_text().rpartition(")")[2].split()
            ticks += int(fields[11]) + int(fields[12])
        return ticks / os.sysconf("SC_CLK_TCK")

    def up(self) -> None:
        options = self.options
        shape = [
            "--validators",
            options.sources,
            "--followers",
            1,
            "--base-port",
            options.base_port,
        ]
        shape += ["--accounts", options.accounts, "--records", options.records]
        shape += ["--name-digits", options.name_digits]
        shape += ["--memory", options.memory, "--threads", options.threads]
        # Any retention window keeps the follower from building a second copy for older history.
        shape += ["--retain", options.retain, "--replay-limit", NEVER]
        if options.bad_sources:
            shape.append("--allow-faults")
        self.manage("up", *shape, "--no-wait")
        if options.steps == ["catch-up"]:
            self.wait_until_serving(SYNCER)
        self.manage("stop", SYNCER)
        for node in self.sources:
            self.wait_until_serving(node)

    def resume(self) -> None:
        for member in ("stub0", "stub1", *self.sources):
            self.manage("start", member)
        for node in self.sources:
            self.wait_until_serving(node)

    def wait_until_serving(self, node: str) -> None:
        for _ in self.polls(f"{node} to serve"):
            if self.status(node).get("state") == "serving":
                return

    def wipe_syncer(self) -> None:
        self.manage("stop", SYNCER)
        shutil.rmtree(self.data)
        self.data.mkdir()

    @contextlib.contextmanager
    def load(self, rate: int, skew: str = "zipf") -> Iterator[Json]:
        """Runs transfers while the block does, and then fills in their summary."""
        arguments = ("--rate", rate, "--skew", skew, "--seconds", 10**6, "--json", "--quiet")
        command = self.command("load", "--cluster", self.directory, "--node", "v0", *arguments)
        summary: Json = {}
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                yield summary
            finally:
                process.send_signal(signal.SIGINT)
            summary.update(json.loads(process.communicate()[0]))

    def check_roots(self) -> str:
        for _ in self.polls("one root"):
            headers = [self.status(node).get("header") for node in (*self.sources, SYNCER)]
            if headers[0] and all(header == headers[0] for header in headers):
                break
        return str(json.loads(self.manage("status", "--json"))["nodes"][0]["state_root"])


def rewrite_records(cluster: Cluster, count: int) -> None:
    command = cluster.command("submit", "--cluster", cluster.directory, "--as-blocks", "-")
    for start in range(0, count, 200_000):
        lines = []
        for first in range(start, min(start + 200_000, count), 2000):
            puts = [
                {"key": f"n{index:010}", "value": base64.b64encode(os.urandom(512)).decode()}
                for index in range(first, min(first + 2000, count))
            ]
            lines.append(json.dumps({"txns": [{"write": {"puts": puts}}]}))
        subprocess.run(command, input="\n".join(lines), text=True, capture_output=True, check=True)


def age(cluster: Cluster) -> None:
    options = cluster.options
    rewrite_records(cluster, int(options.records * options.age_records))
    if options.new_accounts:
        everyone = ("--accounts", options.accounts + options.new_accounts)
        cluster.run("load", "--cluster", cluster.directory, *everyone, "--seconds", 1, "--quiet")
    aging = {"transactions": 0}
    if options.age_seconds > 0:
        with cluster.load(rate=0, skew="uniform") as aging:
            time.sleep(options.age_seconds)
    report("age", transfers=aging["transactions"])


def wait_for_sealing(cluster: Cluster) -> None:
    """Aging outruns sealing, where a ledger that took years would have sealed nearly all."""
    started = time.monotonic()
    aged = int(cluster.status("v0").get("version", 0))
    for node in cluster.sources:
        for _ in cluster.polls(f"{node} to seal"):
            if int(cluster.status(node)["storage"].get("sealed_version", 0)) >= aged:
                break
            time.sleep(0.5)
    report("seal", seconds=time.monotonic() - started)


def timed_load(cluster: Cluster) -> None:
    """What clients see with no sync, once the first seconds have warmed the caches."""
    for seconds in (3, 5):
        with cluster.load(cluster.options.rate) as load:
            time.sleep(seconds)
    report("load", load_p99_ms=load["p99_ms"])


def timed_sync(cluster: Cluster, limits: DiskLimits) -> None:
    cluster.wipe_syncer()
    began: dict[str, float] = {}
    resident: dict[str, float] = {}
    payload = 0
    with cluster.load(cluster.options.rate) as load:
        before = cluster.counters(*cluster.sources)
        source_seconds = -cluster.processor_seconds(*cluster.sources)
        started = time.monotonic()
        cluster.manage("start", SYNCER)
        for _ in cluster.polls("the follower to serve"):
            status = cluster.status(SYNCER)
            sync = status.get("sync", {})
            phase = "live" if "version" in status else sync.get("phase", "starting")
            began.setdefault(phase, time.monotonic() - started)
            resident_mb = int(status.get("process", {}).get("resident_bytes", 0)) // 10**6
            resident[phase] = max(resident.get(phase, 0), resident_mb)
            if phase == "snapshot":
                payload = int(sync.get("total", 0))
            if status.get("state") == "serving":
                break
        seconds = time.monotonic() - started
        source_seconds += cluster.processor_seconds(*cluster.sources)
        own_seconds = cluster.processor_seconds(SYNCER)
        theirs, ours = cluster.counters(*cluster.sources) - before, cluster.counters(SYNCER)
    cluster.check_roots()
    both = theirs + ours
    disk_seconds = limits.seconds_for(
        both["disk_reads"], both["disk_read_bytes"], ours["disk_written_bytes"]
    )
    report(
        "sync",
        payload_mb=payload / MEGA,
        seconds=seconds,
        verifying_at=began.get("verifying"),
        live_at=began.get("live"),
        payload_mb_per_second=payload / seconds / MEGA,
        caught_up_per_second=ours["transactions_committed"] / max(seconds - began["live"], 0.02),
        source_processor_seconds=source_seconds,
        processor_seconds=own_seconds,
        source_reads=theirs["disk_reads"],
        source_read_mb=theirs["disk_read_bytes"] / MEGA,
        written_mb=ours["disk_written_bytes"] / MEGA,
        read_back_mb=ours["disk_read_bytes"] / MEGA,
        share_of_disk_limit=disk_seconds / seconds,
        peak_rss_mb=int(status["process"]["peak_resident_bytes"]) / MEGA,
        rss_mb_by_phase=resident,
        load_per_second=load["txns_per_second"],
        load_p99_ms=load["p99_ms"],
    )


def timed_catch_up(cluster: Cluster) -> None:
    cluster.manage("stop", SYNCER)
    with cluster.load(cluster.options.absent_rate) as missed:
        time.sleep(cluster.options.absent_seconds)
    started = time.monotonic()
    cluster.manage("start", SYNCER)
    cluster.wait_until_serving(SYNCER)
    seconds = time.monotonic() - started
    count = cluster.counters(SYNCER)["transactions_committed"]
    own_seconds = cluster.processor_seconds(SYNCER)
    cluster.check_roots()
    report(
        "catch_up",
        transactions=count,
        seconds=seconds,
        per_second=count / seconds,
        processor_seconds=own_seconds,
        committed_per_second=missed["txns_per_second"],
    )


def watch_until(cluster: Cluster, share: float) -> Json:
    """Returns the first progress seen at `share` of the snapshot or beyond."""
    sync: Json = {}
    for _ in cluster.polls("the snapshot to advance"):
        answered = cluster.ask(SYNCER, "get", "--json", "account", "n0000000000")
        status = cluster.status(SYNCER)
        if "version" in status:
            raise SystemExit("the snapshot ended between two looks: use a larger state")
        if answered:
            raise SystemExit(f"the follower answered while it was syncing: {answered}")
        sync = status.get("sync", {})
        if sync.get("phase") == "snapshot" and int(sync.get("total", 0)) > 0:
            sync["share"] = int(sync.get("done", 0)) / int(sync["total"])
        if sync.get("phase") == "verifying" or sync.get("share", -1) >= share:
            break
    return sync


def interrupted_sync(cluster: Cluster) -> None:
    """The follower accepts fault commands here, so that its power cuts lose unsynced writes."""
    count = cluster.options.interruptions
    cluster.wipe_syncer()
    config = cluster.directory / SYNCER / "node.toml"
    command = cluster.command("node", "--config", config, "--allow-faults")
    targets = set()
    phases = []
    written = 0
    bad_sources = cluster.options.bad_sources
    if bad_sources:
        cluster.run("fault", "export-wrongly", "--cluster", cluster.directory, "--node", "v3")
    with cluster.load(cluster.options.rate) as load, open(config.with_name("node.log"), "a") as log:
        log_start = log.tell()
        for turn in range(count):
            with subprocess.Popen(command, stdout=log, stderr=log) as process:
                try:
                    # The last interruption strikes the read-back.
                    seen = watch_until(cluster, 2 if turn == count - 1 else 0.9 * turn / count)
                    targets.add(seen["target"])
                    phases.append(seen["phase"])
                    if bad_sources and turn == count // 2:
                        os.kill(cluster.pid("v2"), signal.SIGKILL)
                        watch_until(cluster, 0.9 * (turn + 0.5) / count)
                    if turn % 2 == 0:
                        cluster.ask(SYNCER, "fault", "power-cut")
                finally:
                    os.kill(process.pid, signal.SIGKILL)
                # Its counters stay readable until it is reaped.
                os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
                counters = Path(f"/proc/{process.pid}/io").read_text().split()
                written += int(counters[counters.index("write_bytes:") + 1])
        cluster.manage("start", SYNCER)
        cluster.wait_until_serving(SYNCER)
    logged = Path(log.name).read_bytes()[log_start:].decode()
    lies = len(re.findall(r"sync: dropping peer 3: chunk-", logged))
    if bad_sources:
        if lies == 0:
            raise SystemExit("the follower met no false chunk")
        cluster.manage("start", "v2")
    root = cluster.check_roots()
    print("one root:", root, file=sys.stderr)
    cluster.manage("stop", SYNCER)
    cluster.run("verify", "--data", cluster.data)
    kept = sum(path.stat().st_size for path in cluster.data.glob("state_*/base_*"))
    report(
        "interrupted_sync",
        interruptions=count,
        power_cuts=len(re.findall(r"fault command: .power-cut", logged)),
        lies_caught=lies,
        during_snapshot=phases.count("snapshot"),
        targets=len(targets),
        repeated_mb_per_interruption=(written - kept) / count / MEGA,
        load_per_second=load["txns_per_second"],
        load_p99_ms=load["p99_ms"],
        state_root=root,
    )


def timed_pruning(cluster: Cluster) -> None:
    """Gives the second validator a short window, and watches until its disk use stops falling."""

    def disk_bytes() -> int:
        return int(cluster.status("v1")["storage"]["disk_bytes"])

    before = last = disk_bytes()
    config = cluster.directory / "v1/node.toml"
    config.write_text(re.sub(r"(?m)^(retain_versions =).*", r"\1 500", config.read_text()))
    cluster.manage("stop", "v1")
    cluster.manage("start", "v1")
    started = changed = time.monotonic()
    cluster.wait_until_serving("v1")
    with cluster.load(cluster.options.rate) as load:
        for _ in cluster.polls("pruning to end"):
            if time.monotonic() > changed + 10:
                break
            time.sleep(0.2)
            if (now := disk_bytes()) < last - 100 * MEGA:
                changed = time.monotonic()
            last = now
    report(
        "pruning",
        before_mb=before / MEGA,
        after_mb=last / MEGA,
        seconds=changed - started,
        load_p99_ms=load["p99_ms"],
    )


def timed_command(cluster: Cluster, step: str, *arguments: object) -> None:
    command = cluster.command(*arguments, "--memory", cluster.options.memory)
    started = time.monotonic()
    peak_kib = 0
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process, killed_at_exit(process):
        for _ in cluster.polls(step):
            if process.poll() is not None:
                break
            status = Path(f"/proc/{process.pid}/status").read_text()
            peak_kib = max([peak_kib, *map(int, re.findall(r"VmHWM:\s*(\d+)", status))])
    if process.returncode != 0:
        raise SystemExit(f"{step} failed")
    report(step, seconds=time.monotonic() - started, peak_rss_mb=peak_kib * 1024 / MEGA)


def timed_backup(cluster: Cluster) -> None:
    """The backup takes the follower's room, and the restore takes the second validator's."""
    cluster.wipe_syncer()
    backups = cluster.options.dir / "backups"
    create = ("backup", "create", "--cluster", cluster.directory, "--to", backups)
    timed_command(cluster, "backup", *create)
    with cluster.load(cluster.options.rate):
        time.sleep(10)
    timed_command(cluster, "incremental_backup", *create)
    cluster.manage("down")
    shutil.rmtree(cluster.directory / "v1/data")
    timed_command(cluster, "backup_verify", "backup", "verify", backups)
    timed_command(cluster, "restore", "restore", "--from", backups, "--data", cluster.data)
    listed = json.loads(cluster.run("backup", "list", backups, "--json"))["backups"]
    report("backup_sizes", mb=[round(backup["bytes"] / MEGA) for backup in listed])


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--dir", type=Path, required=True, help="a new directory, which is removed afterwards")
    add("--keep", action="store_true", help="keep the directory, and reuse one that was kept")
    add("--binary", type=Path, default=Path(__file__).parents[1] / "build/tallyfold")
    add("--sources", type=int, default=2, help="validators: pruning and backup need two")
    add("--patience", type=float, default=1800, help="seconds to wait for any one thing")
    add("--accounts", type=int, default=1_000_000)
    add("--new-accounts", type=int, default=0, help="opened after genesis, so no base has them")
    add("--records", type=int, default=2_000_000, help="of 512 bytes each")
    add("--name-digits", type=int, default=0, help="of random names, in place of counted ones")
    add("--memory", default="1GiB", help="for each process")
    add("--threads", type=int, default=8)
    add("--rate", type=int, default=15_000, help="transfers a second meanwhile")
    add("--age-seconds", type=float, default=5, help="of uniform transfers, flat out")
    add("--age-records", type=float, default=0, help="the share of the records to rewrite")
    add("--seal-first", action="store_true", help="wait until the aged state is sealed")
    add("--absent-seconds", type=float, default=20, help="that the follower must catch up on")
    add("--absent-rate", type=int, default=15_000, help="transfers a second then, or 0: flat out")
    add("--interruptions", type=int, default=20)
    add("--bad-sources", action="store_true", help="among the interruptions, v3 lies and v2 dies")
    add("--retain", type=int, default=NEVER, help="versions, to bound the history")
    add("--base-port", type=int, default=7400)
    steps = ["sync", "catch-up", "interrupted", "pruning", "backup"]
    add(
        "--steps",
        nargs="*",
        choices=steps,
        default=steps,
        help="catch-up needs sync, or to be alone",
    )
    options = parser.parse_args()
    if options.name_digits and options.age_records:
        parser.error("--age-records rewrites only counted names")
    if options.bad_sources and options.sources < 4:
        parser.error("--bad-sources needs four sources, to keep a quorum")
    return options


def main() -> None:
    options = parse_options()
    options.dir.mkdir(exist_ok=options.keep)
    # The nodes are stopped on this signal too.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    cluster = Cluster(options)
    try:
        limits = DiskLimits(options.dir)
        report(
            "disk",
            read_mb=limits.read_bytes / MEGA,
            write_mb=limits.write_bytes / MEGA,
            reads=limits.reads,
        )
        if cluster.directory.exists():
            cluster.resume()
        else:
            cluster.up()
            age(cluster)
        if options.seal_first:
            wait_for_sealing(cluster)
        if options.steps:
            timed_load(cluster)
        if "sync" in options.steps:
            timed_sync(cluster, limits)
        if "catch-up" in options.steps:
            timed_catch_up(cluster)
        if "interrupted" in options.steps:
            interrupted_sync(cluster)
        if "pruning" in options.steps:
            timed_pruning(cluster)
        if "backup" in options.steps:
            timed_backup(cluster)
    finally:
        subprocess.run(cluster.command("cluster", "down", "--dir", cluster.directory))
    if not options.keep:
        shutil.rmtree(options.dir)


if __name__ == "__main__":
    main()
