"""Loads one data set at a time, runs it flat out and at fixed rates, and writes the results."""

import argparse
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from comparison import plot
from comparison.results import Setting, by_setting, median_of
from comparison.runner import Runner, new_parser
from comparison.systems import CASES, SYSTEMS, TALLYFOLD, System, build


def other_build(argument: str) -> System:
    name, _, program = argument.partition("=")
    if not name or not Path(program).is_file():
        raise argparse.ArgumentTypeError(f"{argument} is not NAME=PROGRAM with a program's path")
    return System(name, Path(program).resolve())


def parse_arguments() -> argparse.Namespace:
    parser = new_parser(__doc__, "compare")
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
    add("--block", type=int, default=2000, help="transactions in a block")
    add("--other-seconds", type=float, help="another length of run for the peers and baselines")
    add(
        "--loads",
        nargs="*",
        type=float,
        default=[0.3, 0.6, 0.85],
        help="the fixed rates, as fractions of each system's own rate flat out",
    )
    options = parser.parse_args()
    names = options.systems + [system.name for system in options.also]
    if len(set(names)) < len(names):
        parser.error(f"each system needs a name of its own: {' '.join(names)}")
    return options


def take_turns(runner: Runner, settings: dict[System, Setting]) -> None:
    """The systems take turns, so that a slow spell of the machine falls on them all."""
    options = runner.options
    other_seconds = options.other_seconds or options.seconds
    for _ in range(options.runs):
        for system, setting in settings.items():
            seconds = options.seconds if system == TALLYFOLD else other_seconds
            if runner.measure(system, setting, seconds):
                (options.out / "throughput-p99.svg").write_text(plot.draw(runner.runs))


def compare(runner: Runner, systems: list[System], case: str, skew: str) -> None:
    block = runner.options.block
    flat_out = {system: Setting(case, skew, system.name, block=block) for system in systems}
    take_turns(runner, flat_out)
    measured = by_setting(runner.runs)
    peaks = {
        system: median_of(measured[setting], "txns_per_second")
        for system, setting in flat_out.items()
        if setting in measured
    }
    for load in runner.options.loads:
        paced = {
            system: replace(flat_out[system], rate=round(load * peak))
            for system, peak in peaks.items()
        }
        take_turns(runner, paced)


def main() -> None:
    options = parse_arguments()
    named = [SYSTEMS[name] for name in options.systems]
    if not options.no_build:
        build(named)
    runner = Runner(options)
    for case in options.cases:
        systems = [system for system in named + options.also if system.runs(CASES[case])]
        try:
            with ThreadPoolExecutor() as loaders:
                list(loaders.map(runner.load, systems, [case] * len(systems)))
            for skew in options.skews:
                compare(runner, systems, case, skew)
        finally:
            for system in systems:
                runner.unload(system, case)
    runner.finish()
