"""Runs seeded episodes against real processes, and prints one JSON line for each.

It exits with 1 if any failed. A failed episode's directory stays, with its record and its logs.
"""

import argparse
import itertools
import json
import shutil
import sys
import tempfile
import time
import traceback
from pathlib import Path

from .episode import Episode, draw_kinds
from .steps import HISTORY_KINDS, LEFT_OUT, STEPS
from .verdicts import Violation
from .world import World

# The cluster takes the first of them, and the node that lies takes the last.
PORTS = 100


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.model", description=__doc__)
    program = Path(__file__).parents[2] / "build/tallyfold"
    parser.add_argument("--program", type=Path, default=program, help="the tallyfold to test")
    parser.add_argument("--seed", type=int, default=1, help="of the first episode; they count up")
    parser.add_argument("--minutes", type=float, default=0, help="start episodes for this long")
    parser.add_argument("--steps", type=int, help="in an episode; by default one of each kind")
    parser.add_argument("--kinds", nargs="+", choices=STEPS, metavar="KIND")
    parser.add_argument("--history", action="store_true", help="draw only what puts it at risk")
    parser.add_argument(
        "--share",
        type=int,
        nargs=2,
        default=(1, 1),
        metavar=("I", "N"),
        help="draw only every Nth of the kinds, from the Ith on",
    )
    parser.add_argument("--base-port", type=int, default=7600, help=f"of {PORTS} on loopback")
    parser.add_argument("--dir", type=Path, help="where episodes keep their files")
    options = parser.parse_args()
    drawn = HISTORY_KINDS if options.history else STEPS
    options.kinds = options.kinds or [kind for kind in drawn if kind not in LEFT_OUT]
    return options


def run_episode(options: argparse.Namespace, seed: int) -> bool:
    """Says whether it passed."""
    directory = Path(tempfile.mkdtemp(prefix=f"tallyfold-model-{seed}-", dir=options.dir))
    world = World(options.program.resolve(), directory.resolve(), options.base_port + PORTS - 1)
    share = options.kinds[options.share[0] - 1 :: options.share[1]]
    kinds = itertools.islice(draw_kinds(seed, share), options.steps or len(share))
    episode, began = Episode(world, seed), time.monotonic()
    failure: dict[str, object] = {}
    try:
        episode.run(options.base_port, list(kinds))
        shutil.rmtree(directory)
    except Exception as error:
        traceback.print_exc()
        rule = error.rule if isinstance(error, Violation) else "unexpected"
        failure = {
            "rule": rule,
            "in": episode.taken[-1:],
            "after": episode.taken[:-1],
            "evidence": str(error) if isinstance(error, Violation) else repr(error),
            "dir": directory,
        }
    summary = {
        "seed": seed,
        "seconds": round(time.monotonic() - began),
        "steps": len(episode.taken),
        "outages": episode.outages.total(),
        "versions": world.history.newest,
        "reached": world.reached,
    }
    print(json.dumps(summary | failure, default=str, ensure_ascii=False), flush=True)
    return not failure


def main() -> int:
    options = parse_options()
    deadline, passed = time.monotonic() + 60 * options.minutes, True
    for seed in itertools.count(options.seed):
        passed &= run_episode(options, seed)
        if time.monotonic() > deadline:
            break
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
