"""Runs each of the goals for one node, on a state that ages from run to run."""

import argparse
from collections.abc import Callable
from dataclasses import replace

from comparison.results import LATENCY_GOAL_MS, Run, Setting, median_of
from comparison.runner import Runner, new_parser
from comparison.systems import TALLYFOLD, build

LARGE = Setting("large", "zipf", TALLYFOLD.name)
CACHED = Setting("cached", "zipf", TALLYFOLD.name)
FIXED_ROWS = {
    "uniform": replace(LARGE, skew="uniform", rate=30_000, reads_per_txn=1),
    "small-blocks": replace(LARGE, rate=15_000, block=150),
    "cached": replace(CACHED, block=20_000),
}


def parse_arguments() -> argparse.Namespace:
    parser = new_parser(__doc__, "goals")
    add = parser.add_argument
    rows = ["main", *FIXED_ROWS]
    add("--rows", nargs="+", choices=rows, default=rows, help="what to measure")
    add("--rate", type=int, default=150_000, help="where the search for the main number starts")
    add("--step", type=int, default=10_000, help="the distance between the rates that it tries")
    add("--tries", type=int, default=10, help="the most rates that it tries")
    return parser.parse_args()


def repeat(runner: Runner, setting: Setting) -> list[Run]:
    options = runner.options
    runs = [runner.measure(TALLYFOLD, setting, options.seconds) for _ in range(options.runs)]
    return [run for run in runs if run]


def highest_rate(holds: Callable[[int], bool], rate: int, step: int, tries: int) -> int | None:
    """Climbs from a rate that holds, or descends from one that does not."""
    verdicts: dict[int, bool] = {}
    while rate > 0 and rate not in verdicts and len(verdicts) < tries:
        verdicts[rate] = holds(rate)
        rate += step if verdicts[rate] else -step
    return max((rate for rate, held in verdicts.items() if held), default=None)


def measure_main_number(runner: Runner) -> None:
    # A block is timed from when it was due, so a rate that is not kept up fails on its p99.
    def holds(rate: int) -> bool:
        runs = repeat(runner, replace(LARGE, rate=rate))
        return len(runs) == options.runs and median_of(runs, "p99_ms") <= LATENCY_GOAL_MS

    options = runner.options
    rate = highest_rate(holds, options.rate, options.step, options.tries)
    found = "none that was tried" if rate is None else f"{rate:,} a second"
    print(f"The highest rate with a median p99 within {LATENCY_GOAL_MS} ms: {found}.\n")


def main() -> None:
    options = parse_arguments()
    if not options.no_build:
        build([TALLYFOLD])
    runner = Runner(options)
    try:
        for row in options.rows:
            if row == "main":
                measure_main_number(runner)
            else:
                repeat(runner, FIXED_ROWS[row])
    finally:
        for setting in (LARGE, CACHED):
            runner.unload(TALLYFOLD, setting.case)
    runner.finish()
