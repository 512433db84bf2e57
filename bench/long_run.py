#!/usr/bin/env python3
"""Ages a state, and then holds one rate on it for half an hour, with retention on.

It leaves report.md, run.svg, result.json and the second-by-second series.jsonl in --out.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from comparison import timeline
from comparison.machine_time import MachineTime
from comparison.results import LATENCY_GOAL_MS, markdown
from comparison.systems import BUILD, NAME_DIGITS, ROOT
from comparison.timeline import Line

# Aging goes in runs that grow to this length, each sized by the rate of the one before.
LONGEST_AGING_SECONDS = 300
SECONDS_PER_NOTE = 60


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--rate", type=int, default=80_000, help="transfers offered a second; 0 is flat out")
    add("--seconds", type=int, default=1800, help="the measured length of the run")
    add("--warmup", type=float, default=20, help="seconds flat out before the measurement")
    add("--age", type=int, default=150_000_000, help="transfers that the state has had before")
    add("--accounts", type=int, default=100_000_000, help="accounts in the state")
    add("--memory", default="1GiB", help="the bound on the process")
    add("--cores", type=int, default=16, help="the processors that it is held to")
    add("--block", type=int, default=2000, help="transfers in a block")
    add("--retain-versions", type=int, default=10_000, help="versions that are not pruned")
    add("--program", type=Path, help="a build of tallyfold to use, and not this tree's")
    add("--data", type=Path, default=BUILD / "compare-data", help="where the state goes")
    add("--keep", action="store_true", help="leave the aged state for another time")
    add("--out", type=Path, default=BUILD / "long-run", help="where the results go")
    options = parser.parse_args()
    if options.seconds < 1 or options.cores < 1:
        parser.error("--seconds and --cores must be 1 or more")
    return options


def state_of(options: argparse.Namespace) -> Path:
    return Path(options.data, f"long-run-{options.accounts}-{options.block}")


def bench(options: argparse.Namespace, *flags: object) -> Iterator[tuple[int, Line]]:
    """Gives each line as it is printed, after the process's id. The last is of the whole run."""
    command = [options.program, "bench", "--json", "--data", state_of(options)]
    command += ["--accounts", options.accounts, "--name-digits", NAME_DIGITS]
    command += ["--memory", options.memory, "--block", options.block]
    command += ["--retain-versions", options.retain_versions, "--seed", random.getrandbits(32)]
    words = [str(word) for word in (*command, *flags)]
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        for text in process.stdout:
            yield process.pid, json.loads(text)
    if process.returncode != 0:
        sys.exit(f"the benchmark failed with status {process.returncode}")


def age(options: argparse.Namespace) -> int:
    """Loads the state if it is new. It goes by transfers, so that a slow build is no younger."""
    seconds = 0.0
    while True:
        ((_, figures),) = bench(options, "--seconds", seconds)
        transfers: int = figures["version"] * options.block
        print(f"the state has had {transfers:,} transfers", file=sys.stderr)
        if transfers >= options.age:
            return transfers
        needed = (options.age - transfers) / max(figures["txns_per_second"], 1)
        seconds = min(needed + 0.1, 10 * seconds + 1, LONGEST_AGING_SECONDS)


def measure(options: argparse.Namespace) -> tuple[list[Line], Line]:
    flags = ["--rate", options.rate, "--seconds", options.seconds, "--warmup", options.warmup]
    series: list[Line] = []
    with (options.out / "series.jsonl").open("w") as file:
        for process, line in bench(options, *flags, "--interval", 1):
            if "seconds" not in line:
                figures = line
                continue
            if not series:
                machine = MachineTime(process, state_of(options))
            machine.sample()
            series.append(line)
            print(json.dumps(line), file=file, flush=True)
            if len(series) % SECONDS_PER_NOTE == 0:
                worst = max(one["max_ms"] or 0 for one in series[-SECONDS_PER_NOTE:])
                print(f"{line['seconds']:.0f} s: worst block {worst:,.0f} ms", file=sys.stderr)
    figures["processors"] = machine.processors()
    figures["threads"] = machine.threads()
    figures["device"] = machine.device()
    return series, figures


def limits(options: argparse.Namespace, figures: Line) -> dict[str, dict[str, float]]:
    """The rate at which each part of the machine would be full, at this run's costs."""
    cores = min(options.cores, len(os.sched_getaffinity(0)))
    rates = {"processors": cores * 1e6 / figures["cpu_us_per_txn"]}
    page_reads = figures["io_per_txn"]["commit_reads"]["reads"]
    if page_reads and figures["disk_reads_per_second"]:
        rates["the disk, doing only commits' reads"] = figures["disk_reads_per_second"] / page_reads
    return {
        part: {"transfers a second": rate, "reached, %": 100 * figures["txns_per_second"] / rate}
        for part, rate in rates.items()
    }


def table_of(title: str, rows: dict[str, dict[str, float]]) -> str:
    titles = [title, *next(iter(rows.values()))]
    cells = [
        [name, *(f"{value:,.0f}" if value >= 1000 else f"{value:.3g}" for value in row.values())]
        for name, row in rows.items()
    ]
    return markdown(titles, cells)


def report(options: argparse.Namespace, aged: int, series: list[Line], figures: Line) -> str:
    slow = sum(line["max_ms"] is None or line["max_ms"] > LATENCY_GOAL_MS for line in series)
    offered = f"{options.rate:,}" if options.rate else "flat out"
    disk_rate = figures["disk_reads_per_second"]
    rows = {
        "Transfers before the run": f"{aged:,}",
        "Transfers a second": f"{figures['txns_per_second']:,} (offered: {offered})",
        "p50, p99 and the worst block, ms": "{p50_ms:,.0f}, {p99_ms:,.0f}, {max_ms:,.0f}",
        f"Seconds with a block over {LATENCY_GOAL_MS} ms, or none": f"{slow} of {len(series)}",
        "Processor time for a transfer, µs": "{cpu_us_per_txn:.1f}",
        "Versions not yet sealed": "{unsealed_versions_at_start:,}, then {unsealed_versions:,}",
        "Peak memory, MiB": f"{figures['peak_rss_bytes'] / 2**20:,.0f}",
        "The disk's own reads a second": "unknown" if disk_rate is None else f"{disk_rate:,}",
    }
    tables = [
        markdown(["Measure", ""], [[name, cell.format(**figures)] for name, cell in rows.items()]),
        table_of("Blocks, ms", figures["stage_ms"]),
        table_of("For a transfer", figures["io_per_txn"]),
        table_of("The limit of", limits(options, figures)),
        table_of("Time, %", {"processors": figures["processors"]}),
        table_of("Threads, cores", figures["threads"]),
        table_of("Device", {"of the state": figures["device"]}),
    ]
    return "\n\n".join(tables) + "\n"


def main() -> None:
    options = parse_arguments()
    if options.program is None:
        subprocess.run([ROOT / "scripts/build"], check=True, stdout=sys.stderr)
        options.program = BUILD / "tallyfold"
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
    options.data.mkdir(parents=True, exist_ok=True)
    options.out.mkdir(parents=True, exist_ok=True)
    try:
        aged = age(options)
        series, figures = measure(options)
    finally:
        if not options.keep:
            shutil.rmtree(state_of(options), ignore_errors=True)
    summary = report(options, aged, series, figures)
    (options.out / "result.json").write_text(json.dumps(figures) + "\n")
    (options.out / "report.md").write_text(summary)
    (options.out / "run.svg").write_text(timeline.draw(series))
    print(summary, end="")


if __name__ == "__main__":
    main()
