"""Runs the stages of scripts/test side by side, and reports every failure and each stage's time.

A table of stages is a TOML file, whose keys are the fields of `Stage`. The reasons for the schedule
are in journal/decisions/ci-schedule.md.
"""

import argparse
import ctypes
import os
import resource
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path
from typing import NoReturn

import tomllib

LOGS = Path("build-logs")
MEMORY_PER_CORE_BYTES = 3 << 30
# With fewer cores, a stage at idle priority would get next to nothing.
LEAST_CORES_FOR_SIDE_BY_SIDE = 8
# One fills the cores that the other leaves as it ends. More would only take memory.
IDLE_STAGES_AT_ONCE = 2
LAST_LINES_OF_A_PASS = 4
PR_SET_CHILD_SUBREAPER = 36


class Priority(StrEnum):
    NORMAL = "normal"
    IDLE = "idle"  # It takes only spare processor time, so no clock may decide its result.
    QUIET = "quiet"  # It runs last, and alone.


@dataclass(frozen=True)
class Stage:
    name: str
    # Bash commands. Each runs even if an earlier one failed.
    run: Sequence[str]
    # The stages that must have passed first.
    needs: Sequence[str] = ()
    priority: Priority = Priority.NORMAL
    # The commands get this share of the cores as $JOBS, rounded to one or more.
    share: float = 1
    # It repeats a part of other stages, so it runs only if it is named.
    on_request: bool = False

    @property
    def log(self) -> Path:
        return LOGS / f"{self.name}.log"


@dataclass(frozen=True)
class Outcome:
    verdict: str
    began_seconds: float = 0
    seconds: float = 0
    processor_seconds: float = 0

    @property
    def passed(self) -> bool:
        return self.verdict == "passed"


def read_stages(tables: Iterable[Path]) -> dict[str, Stage]:
    """A stage takes the place of an earlier table's stage of the same name."""
    stages = {}
    for table in tables:
        for name, fields in tomllib.loads(table.read_text()).items():
            priority = Priority(fields.pop("priority", Priority.NORMAL))
            stages[name] = Stage(name, priority=priority, **fields)
    return stages


def select(stages: dict[str, Stage], names: Sequence[str]) -> list[Stage]:
    """Gives the named stages and all that they need. `asan` names every `asan-*` as well."""
    wanted = set()

    def want(name: str) -> None:
        wanted.add(name)
        for needed in stages[name].needs:
            want(needed)

    if not names:
        return [stage for stage in stages.values() if not stage.on_request]
    for name in names:
        matches = [each for each in stages if f"{each}-".startswith(f"{name}-")]
        if not matches:
            sys.exit(f"There is no stage {name}. The stages are: {' '.join(stages)}")
        for match in matches:
            want(match)
    return [stage for stage in stages.values() if stage.name in wanted]


def usable_cores() -> int:
    if "JOBS" in os.environ:
        return int(os.environ["JOBS"])
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return max(1, min(len(os.sched_getaffinity(0)), memory_bytes // MEMORY_PER_CORE_BYTES))


def may_start(stage: Stage, waiting: list[Stage], running: list[Stage], cores: int) -> bool:
    unfinished = [*waiting, *running]
    if any(other.name in stage.needs for other in unfinished):
        return False
    if stage.priority is Priority.QUIET:
        return not running and all(other.priority is Priority.QUIET for other in waiting)
    if cores < LEAST_CORES_FOR_SIDE_BY_SIDE:
        return not running
    if stage.priority is Priority.IDLE:
        return sum(other.priority is Priority.IDLE for other in running) < IDLE_STAGES_AT_ONCE
    return True


def become_stage(stage: Stage, cores: int) -> NoReturn:
    """Runs in a child. It adopts the members that tests detach, so that their time is counted."""
    failed = False
    try:
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        if stage.priority is Priority.IDLE and cores >= LEAST_CORES_FOR_SIDE_BY_SIDE:
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        environment = os.environ | {"JOBS": str(max(1, round(cores * stage.share)))}
        with stage.log.open("w") as output:
            for command in stage.run:
                shell = subprocess.Popen(
                    ["bash", "-euo", "pipefail", "-c", command],
                    env=environment,
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                )
                while (ended := os.wait())[0] != shell.pid:
                    pass
                if code := os.waitstatus_to_exitcode(ended[1]):
                    print(f"Failed with code {code}: {command}", file=output, flush=True)
                    failed = True
    except BaseException as error:
        print(f"{stage.name}: {error!r}", file=sys.stderr, flush=True)
        failed = True
    os._exit(failed)


def minutes(seconds: float) -> str:
    return f"{int(seconds) // 60}:{int(seconds) % 60:02}"


def show_ending(stage: Stage, outcome: Outcome) -> None:
    lines = stage.log.read_text(errors="replace").splitlines() if stage.log.exists() else []
    print(f"== {stage.name} {outcome.verdict} after {minutes(outcome.seconds)}")
    for line in lines[-LAST_LINES_OF_A_PASS:] if outcome.passed else lines:
        print(line)


def run(stages: list[Stage], cores: int) -> dict[str, Outcome]:
    """Of the stages that may start, the first in the list does."""
    origin = time.monotonic()
    waiting = list(stages)
    running: dict[int, tuple[Stage, float]] = {}
    outcomes: dict[str, Outcome] = {}

    def next_stage() -> Stage | None:
        busy = [stage for stage, _ in running.values()]
        return next((each for each in waiting if may_start(each, waiting, busy, cores)), None)

    def finish(pid: int, status: int, usage: resource.struct_rusage) -> None:
        stage, began = running.pop(pid)
        verdict, seconds = "FAILED" if status else "passed", time.monotonic() - origin - began
        outcomes[stage.name] = Outcome(verdict, began, seconds, usage.ru_utime + usage.ru_stime)
        show_ending(stage, outcomes[stage.name])

    while waiting or running:
        stage = next_stage()
        if stage is None:
            finish(*os.wait4(-1, 0))
            continue
        waiting.remove(stage)
        if not all(outcomes[name].passed for name in stage.needs):
            outcomes[stage.name] = Outcome("NOT RUN")
            continue
        print(f"== {stage.name} began, and writes to {stage.log}", flush=True)
        pid = os.fork()
        if pid == 0:
            become_stage(stage, cores)
        running[pid] = (stage, time.monotonic() - origin)
    return outcomes


def show_summary(outcomes: dict[str, Outcome]) -> None:
    row = "{:20} {:8} {:>6} {:>6} {:>10}".format
    print("\n" + row("STAGE", "RESULT", "BEGAN", "TOOK", "PROCESSOR"))
    for name, each in sorted(outcomes.items(), key=lambda item: item[1].began_seconds):
        times = (each.began_seconds, each.seconds, each.processor_seconds)
        print(row(name, each.verdict, *map(minutes, times)))
    end = max(each.began_seconds + each.seconds for each in outcomes.values())
    processor = sum(each.processor_seconds for each in outcomes.values())
    print(row("all", "", "", minutes(end), minutes(processor)))
    passed = sum(each.passed for each in outcomes.values())
    print(f"stages: {passed} passed, {len(outcomes) - passed} failed")


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/test")
    parser.add_argument("--stages", type=Path, action="append", required=True, metavar="TABLE")
    parser.add_argument("names", nargs="*", metavar="STAGE", help="all, if none is named")
    options = parser.parse_args()
    stages = select(read_stages(options.stages), options.names)
    LOGS.mkdir(exist_ok=True)
    for stage in stages:
        stage.log.unlink(missing_ok=True)
    outcomes = run(stages, usable_cores())
    show_summary(outcomes)
    return 0 if all(each.passed for each in outcomes.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
