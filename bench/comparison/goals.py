"""Runs each of the goals for one node, on a state that ages from run to run."""

import argparse
from collections.abc import Callable
from dataclasses import replace

from comparison.results import LATENCY_GOAL_MS, Run, Setting, median_of
from comparison.runner import Runner, new_parser
from comparison.systems import CASES, TALLYFOLD, build

LARGE = Setting("large", "zipf", TALLYFOLD.name)
CACHED = Setting("cached", "zipf", TALLYFOLD.name)
FIXED_ROWS = {
    "uniform": replace(LARGE, skew="uniform", rate=30_000, reads_per_txn=1),
    "small-blocks": replace(LARGE, rate=15_000, block=150),
    "cached": replace(CACHED, block=20_000),
    "cached-paced": replace(CACHED, rate=500_000),
    "aged": replace(LARGE, case="aged"),
}


def parse_arguments() -> argparse.Namespace:
    parser = new_parser(__doc__, "goals")
    add = parser.add_argument
    rows = ["main", *FIXED_ROWS]
    add("--rows", nargs="+", choices=rows, default=rows, help="what to measure")
    add("--rate", type=int, default=100_000, help="where the search for the main number starts")
    add("--step", type=int, default=40_000, help="how far it moves until it can bisect")
    add("--tries", type=int, default=3, help="how many rates it tries")
    return parser.parse_args()


def repeat(runner: Runner, setting: Setting) -> list[Run]:
    options = runner.options
    runs = [runner.measure(TALLYFOLD, setting, options.seconds) for _ in range(options.runs)]
    return [run for run in runs if run]


def highest_rate(holds: Callable[[int], bool], rate: int, step: int, tries: int) -> int | None:
    """Steps up or down until one rate has held and one has not, and then bisects."""
    held: int | None = None
    failed: int | None = None
    for _ in range(tries):
        if holds(rate):
            held = rate
        else:
            failed = rate
        if held is not None and failed is not None:
            rate = (held + failed) // 2
        else:
            rate = rate + step if failed is None else max(rate - step, rate // 2)
    return held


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
        for case in CASES:
            runner.unload(TALLYFOLD, case)
    runner.finish()
