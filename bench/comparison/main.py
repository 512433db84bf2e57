"""Loads one data set at a time, runs it flat out and at fixed rates, and writes the results."""

import argparse
import json
import os
import random
import resource
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from pathlib import Path

from comparison import disk, limits, plot
from comparison.results import Run, Setting, by_setting, median_of, table
from comparison.systems import BUILD, CASES, SYSTEMS, System, build


def other_build(argument: str) -> System:
    name, _, program = argument.partition("=")
    if not name or not Path(program).is_file():
        raise argparse.ArgumentTypeError(f"{argument} is not NAME=PROGRAM with a program's path")
    return System(name, Path(program).resolve())


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    skews = ["zipf", "uniform"]
    add("--systems", nargs="*", choices=SYSTEMS, default=list(SYSTEMS), help="what to compare")
    add(
        "--also",
        nargs="*",
        type=other_build,
        default=[],
        metavar="NAME=PROGRAM",
        help="other builds of tallyfold to compare",
    )
    add("--cases", nargs="+", choices=CASES, default=["cached", "large"], help="the data sets")
    add("--skews", nargs="+", choices=skews, default=skews, help="how keys are picked")
    add("--cores", type=int, default=16, help="the processors that every system is held to")
    add("--block", type=int, default=2000, help="transactions in a block")
    add("--runs", type=int, default=3, help="runs of each setting")
    add("--seconds", type=float, default=15, help="the measured length of a run")
    add("--warmup", type=float, default=5, help="seconds before each run's measurement")
    add(
        "--loads",
        nargs="*",
        type=float,
        default=[0.3, 0.6, 0.85],
        help="the fixed rates, as fractions of each system's own rate flat out",
    )
    add("--data", type=Path, default=BUILD / "compare-data", help="where the stores go")
    add("--growth", type=float, default=8, help="GB that a store may grow before it is loaded anew")
    add("--keep", action="store_true", help="leave the loaded stores for another comparison")
    add("--no-build", action="store_true", help="use the programs as they are")
    add("--out", type=Path, default=BUILD / "compare", help="where the results go")
    options = parser.parse_args()
    names = options.systems + [system.name for system in options.also]
    if len(set(names)) < len(names):
        parser.error(f"each system needs a name of its own: {' '.join(names)}")
    return options


def stored_bytes(directory: Path) -> int:
    return sum(512 * path.stat().st_blocks for path in directory.rglob("*"))


class Comparison:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.runs: list[Run] = []
        self.failures = 0
        self.loaded_bytes: dict[Path, int] = {}

    def compare(self, systems: list[System], case: str) -> None:
        """The systems take turns, so that a slow spell of the machine falls on them all."""
        try:
            with ThreadPoolExecutor() as loaders:
                list(loaders.map(lambda system: self.load(system, case), systems))
            for skew in self.options.skews:
                self.take_turns(case, skew, dict.fromkeys(systems))
                peaks = {system: self.peak(system, case, skew) for system in systems}
                for load in self.options.loads:
                    rates = {system: round(load * peak) for system, peak in peaks.items() if peak}
                    self.take_turns(case, skew, dict(rates))
        finally:
            if not self.options.keep:
                for system in systems:
                    shutil.rmtree(self.directory(system, case), ignore_errors=True)

    def directory(self, system: System, case: str) -> Path:
        return Path(self.options.data, f"{system.name}-{case}")

    def load(self, system: System, case: str) -> None:
        """Loading is not compared, so it has no memory limit."""
        data = self.directory(system, case)
        if data.exists():
            size = stored_bytes(data)
            if size > self.loaded_bytes.setdefault(data, size) + self.options.growth * 1e9:
                shutil.rmtree(data)
        if not data.exists():
            start = time.monotonic()
            limits.output_of(system.command(CASES[case], data) + ["--seconds", "0.1"])
            size = self.loaded_bytes[data] = stored_bytes(data)
            seconds = time.monotonic() - start
            print(f"loaded {data.name}: {size / 1e9:.1f} GB in {seconds:.0f} s", file=sys.stderr)

    def peak(self, system: System, case: str, skew: str) -> float | None:
        runs = by_setting(self.runs).get(Setting(case, skew, system.name, None))
        return median_of(runs, "txns_per_second") if runs else None

    def take_turns(self, case: str, skew: str, rates: dict[System, int | None]) -> None:
        for _ in range(self.options.runs):
            for system, rate in rates.items():
                self.measure(system, Setting(case, skew, system.name, rate))

    def measure(self, system: System, setting: Setting) -> None:
        self.load(system, setting.case)
        case = CASES[setting.case]
        data = self.directory(system, setting.case)
        command = system.command(case, data)
        command += ["--skew", setting.skew, "--block", str(self.options.block)]
        command += ["--seconds", str(self.options.seconds), "--warmup", str(self.options.warmup)]
        command += ["--seed", str(random.getrandbits(32))]
        if setting.rate is not None:
            command += ["--rate", str(setting.rate)]
        limits.forget_cached_pages(data)
        try:
            output = limits.output_within(command, system.memory_limit_bytes(case))
        except subprocess.CalledProcessError as error:
            print(f"{setting} failed with status {error.returncode}", file=sys.stderr)
            self.failures += 1
            return
        run = Run(setting, json.loads(output))
        self.runs.append(run)
        print(table([run]).splitlines()[-1], file=sys.stderr)
        self.save()

    def save(self) -> None:
        out = self.options.out
        rows = [json.dumps(asdict(run.setting) | run.figures) + "\n" for run in self.runs]
        (out / "runs.jsonl").write_text("".join(rows))
        (out / "table.md").write_text(table(self.runs) + "\n")
        (out / "throughput-p99.svg").write_text(plot.draw(self.runs))


def main() -> None:
    options = parse_arguments()
    systems = [SYSTEMS[name] for name in options.systems]
    if not options.no_build:
        build(systems)
    systems += options.also
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    options.data.mkdir(parents=True, exist_ok=True)
    options.out.mkdir(parents=True, exist_ok=True)

    print(disk.describe(options.data), flush=True)
    comparison = Comparison(options)
    for case in options.cases:
        comparison.compare([system for system in systems if system.runs(CASES[case])], case)
    print(table(comparison.runs))
    if comparison.failures:
        sys.exit(f"{comparison.failures} runs failed")
