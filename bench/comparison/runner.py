"""Loads stores, makes single runs within a case's cores and memory, and keeps their figures."""

import argparse
import json
import os
import random
import resource
import shutil
import subprocess
import sys
import time
from dataclasses import asdict
from pathlib import Path

from comparison import disk, limits
from comparison.results import Run, Setting, table
from comparison.systems import BUILD, CASES, System


def new_parser(description: str | None, name: str) -> argparse.ArgumentParser:
    """With the options that a Runner reads."""
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--cores", type=int, default=16, help="the processors that every system is held to")
    add("--runs", type=int, default=3, help="runs of each setting")
    add("--seconds", type=float, default=30, help="the measured length of a run")
    add("--warmup", type=float, default=20, help="seconds before each run's measurement")
    add("--data", type=Path, default=BUILD / "compare-data", help="where the stores go")
    add("--growth", type=float, default=40, help="GB that a store may grow until it is loaded anew")
    add("--keep", action="store_true", help="leave the loaded stores for another time")
    add("--no-build", action="store_true", help="use the programs as they are")
    add("--out", type=Path, default=BUILD / name, help="where the results go")
    return parser


def stored_bytes(directory: Path) -> int:
    return sum(512 * path.stat().st_blocks for path in directory.rglob("*"))


class Runner:
    """Holds this process, and so every run, to the cores. Stores may be loaded side by side."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.runs: list[Run] = []
        self.failures = 0
        self.loaded_bytes: dict[Path, int] = {}
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: options.cores])
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        options.data.mkdir(parents=True, exist_ok=True)
        options.out.mkdir(parents=True, exist_ok=True)
        rate = disk.reads_per_second(options.data)
        self.disk_report = f"The disk gives {rate:,.0f} random reads of 4 KiB a second."
        print(self.disk_report, file=sys.stderr)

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
            for command in system.load_commands(CASES[case], data):
                limits.output_of(command)
            size = self.loaded_bytes[data] = stored_bytes(data)
            seconds = time.monotonic() - start
            print(f"loaded {data.name}: {size / 1e9:.1f} GB in {seconds:.0f} s", file=sys.stderr)

    def unload(self, system: System, case: str) -> None:
        if not self.options.keep:
            shutil.rmtree(self.directory(system, case), ignore_errors=True)

    def measure(self, system: System, setting: Setting, seconds: float) -> Run | None:
        """Returns nothing if the program fails, as it does on any wrong answer."""
        self.load(system, setting.case)
        case = CASES[setting.case]
        data = self.directory(system, setting.case)
        command = system.command(case, data) + setting.flags()
        command += ["--seconds", str(seconds), "--warmup", str(self.options.warmup)]
        command += ["--seed", str(random.getrandbits(32))]
        limits.forget_cached_pages(data)
        try:
            output = limits.output_within(command, system.memory_limit_bytes(case))
        except subprocess.CalledProcessError as error:
            print(f"{setting} failed with status {error.returncode}", file=sys.stderr)
            self.failures += 1
            return None
        run = Run(setting, json.loads(output))
        self.runs.append(run)
        print(table([run]).splitlines()[-1], file=sys.stderr)
        rows = [json.dumps(asdict(run.setting) | run.figures) + "\n" for run in self.runs]
        (self.options.out / "runs.jsonl").write_text("".join(rows))
        (self.options.out / "table.md").write_text(self.report() + "\n")
        return run

    def report(self) -> str:
        return f"{table(self.runs)}\n\n{self.disk_report}"

    def finish(self) -> None:
        print(self.report())
        if self.failures:
            sys.exit(f"{self.failures} runs failed")
