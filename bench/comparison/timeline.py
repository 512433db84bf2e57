"""One run's figures against time, as SVG."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from comparison.plot import COLOURS, document, text
from comparison.results import LATENCY_GOAL_MS

WIDTH = 920
PANEL_HEIGHT = 150
LEFT, RIGHT, TOP, BOTTOM = 80, WIDTH - 30, 34, PANEL_HEIGHT - 24
TICKS = 5
BACKGROUND = ["checkpoints", "sealing", "merging", "pruning", "scrub", "warming"]

# One line that `tallyfold bench --interval` prints.
Line = dict[str, Any]
# None where an interval has no such figure, as one with no commit has no latency.
Figure = Callable[[Line], float | None]


@dataclass(frozen=True)
class Panel:
    title: str
    curves: dict[str, Figure]
    goal: float | None = None


def megabytes_moved(purpose: str) -> Figure:
    def figure(line: Line) -> float:
        io = line["io_per_second"][purpose]
        return float(io["read_bytes"] + io["written_bytes"]) / 1e6

    return figure


PANELS = [
    Panel("Transfers a second", {"": lambda line: line["txns_per_second"]}),
    Panel("The slowest block, ms", {"": lambda line: line["max_ms"]}, LATENCY_GOAL_MS),
    Panel("Background I/O, MB/s", {purpose: megabytes_moved(purpose) for purpose in BACKGROUND}),
    Panel("Versions not yet sealed", {"": lambda line: line["unsealed_versions"]}),
    Panel("Resident memory, MiB", {"": lambda line: line["rss_bytes"] / 2**20}),
    Panel("On disk, GB", {"": lambda line: line["disk_bytes"] / 1e9}),
]


def round_ticks(highest: float) -> list[float]:
    """From zero, in round steps, up to the first that reaches `highest`."""
    highest = highest or 1
    power = 10.0 ** math.floor(math.log10(highest / TICKS))
    step = next(digit * power for digit in (1, 2, 5, 10, 20) if digit * power * TICKS >= highest)
    return [step * index for index in range(math.ceil(highest / step) + 1)]


def shapes_of(panel: Panel, lines: list[Line]) -> list[str]:
    curves = {
        name: [(line["seconds"], value) for line in lines if (value := figure(line)) is not None]
        for name, figure in panel.curves.items()
    }
    times = round_ticks(math.floor(lines[-1]["seconds"]))
    values = round_ticks(max([panel.goal or 0] + [v for c in curves.values() for _, v in c]))

    def x(seconds: float) -> float:
        return round(LEFT + seconds / times[-1] * (RIGHT - LEFT), 1)

    def y(value: float) -> float:
        return round(BOTTOM + value / values[-1] * (TOP - BOTTOM), 1)

    shapes = [text(LEFT, TOP - 12, panel.title, 'font-weight="bold"')]
    shapes += [text(x(tick), BOTTOM + 16, f"{tick:,g} s") for tick in times]
    for tick in values:
        shapes.append(f'<path d="M{LEFT} {y(tick)}H{RIGHT}" stroke="#ddd"/>')
        shapes.append(text(LEFT - 6, y(tick) + 4, f"{tick:,.10g}", 'text-anchor="end"'))
    if panel.goal:
        shapes.append(f'<path d="M{LEFT} {y(panel.goal)}H{RIGHT}" stroke="#666"/>')
    for index, (name, curve) in enumerate(curves.items()):
        points = " ".join(f"{x(seconds)},{y(value)}" for seconds, value in curve)
        shapes.append(f'<polyline points="{points}" fill="none" stroke="{COLOURS[index]}"/>')
        shapes.append(text(LEFT + 220 + 95 * index, TOP - 12, name, f'fill="{COLOURS[index]}"'))
    return shapes


def draw(lines: list[Line]) -> str:
    shapes = []
    for index, panel in enumerate(PANELS):
        corner = f"0 {index * PANEL_HEIGHT}"
        shapes += [f'<g transform="translate({corner})">', *shapes_of(panel, lines), "</g>"]
    return document(WIDTH, len(PANELS) * PANEL_HEIGHT, shapes)
