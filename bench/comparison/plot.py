"""Throughput against the 99th percentile of latency, as SVG, on logarithmic axes."""

import math
from collections import defaultdict
from dataclasses import dataclass
from html import escape

from comparison.results import LATENCY_GOAL_MS, Run, by_setting, median_of

PANEL_WIDTH = 460
PANEL_HEIGHT = 320
LEGEND_HEIGHT = 56
COLUMNS = 2
COLOURS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"]


@dataclass(frozen=True, order=True)
class Point:
    is_flat_out: bool
    throughput: float
    p99_ms: float


class Axis:
    """Maps values to pixels, between round values that enclose them all."""

    def __init__(self, values: list[float], first_pixel: int, last_pixel: int) -> None:
        rounds = [digit * 10.0**power for power in range(-2, 9) for digit in (1, 3)]
        low = max(value for value in rounds if value < min(values))
        high = min(value for value in rounds if value > max(values))
        self.ticks = [value for value in rounds if low <= value <= high]
        self.first_pixel = first_pixel
        self.last_pixel = last_pixel

    def pixel(self, value: float) -> float:
        fraction = math.log(value / self.ticks[0], self.ticks[-1] / self.ticks[0])
        return round(self.first_pixel + fraction * (self.last_pixel - self.first_pixel), 1)


def text(x: float, y: float, words: str, attributes: str = 'text-anchor="middle"') -> str:
    return f'<text x="{x}" y="{y}" {attributes}>{escape(words)}</text>'


def document(width: int, height: int, shapes: list[str]) -> str:
    start = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}"'
        ' font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="white"/>',
    ]
    return "\n".join([*start, *shapes, "</svg>", ""])


def grid(x: Axis, y: Axis) -> list[str]:
    shapes = [
        text((x.first_pixel + x.last_pixel) / 2, y.first_pixel + 34, "transactions a second"),
        text(x.first_pixel - 6, y.last_pixel - 14, "p99 ms", 'text-anchor="end"'),
    ]
    for tick in x.ticks:
        shapes.append(f'<path d="M{x.pixel(tick)} {y.first_pixel}V{y.last_pixel}" stroke="#ddd"/>')
        shapes.append(text(x.pixel(tick), y.first_pixel + 16, f"{tick:,.0f}"))
    for tick in y.ticks:
        stroke = "#666" if tick == LATENCY_GOAL_MS else "#ddd"
        line = f"M{x.first_pixel} {y.pixel(tick)}H{x.last_pixel}"
        shapes.append(f'<path d="{line}" stroke="{stroke}"/>')
        shapes.append(text(x.first_pixel - 6, y.pixel(tick) + 4, f"{tick:g}", 'text-anchor="end"'))
    return shapes


def panel(title: str, curves: dict[str, list[Point]], colours: dict[str, str]) -> list[str]:
    points = [point for curve in curves.values() for point in curve]
    x = Axis([point.throughput for point in points], 60, PANEL_WIDTH - 40)
    y = Axis([point.p99_ms for point in points] + [LATENCY_GOAL_MS], PANEL_HEIGHT - 50, 40)
    shapes = [text(PANEL_WIDTH / 2, 24, title, 'text-anchor="middle" font-weight="bold"')]
    shapes += grid(x, y)
    for system, curve in curves.items():
        stroke = f'stroke="{colours[system]}" stroke-width="2"'
        path = " ".join(f"{x.pixel(p.throughput)},{y.pixel(p.p99_ms)}" for p in sorted(curve))
        shapes.append(f'<polyline points="{path}" fill="none" {stroke}/>')
        for point in curve:
            centre = f'cx="{x.pixel(point.throughput)}" cy="{y.pixel(point.p99_ms)}"'
            fill = "white" if point.is_flat_out else colours[system]
            shapes.append(f'<circle {centre} r="4" fill="{fill}" {stroke}/>')
    return shapes


def draw(runs: list[Run]) -> str:
    """One panel for each case and skew, with one curve for each system."""
    panels: dict[str, dict[str, list[Point]]] = defaultdict(lambda: defaultdict(list))
    colours: dict[str, str] = {}
    for setting, group in by_setting(runs).items():
        colours.setdefault(setting.system, COLOURS[len(colours) % len(COLOURS)])
        panels[f"{setting.case}, {setting.skew}"][setting.system].append(
            Point(
                setting.rate is None,
                median_of(group, "txns_per_second"),
                median_of(group, "p99_ms"),
            )
        )

    width = COLUMNS * PANEL_WIDTH
    height = LEGEND_HEIGHT + math.ceil(len(panels) / COLUMNS) * PANEL_HEIGHT
    shapes = [
        text(20, 44, "Filled points are at a fixed offered rate. Hollow ones are flat out.", ""),
    ]
    for index, (system, colour) in enumerate(colours.items()):
        shapes.append(text(20 + 150 * index, 24, system, f'fill="{colour}" font-weight="bold"'))
    for index, (title, curves) in enumerate(panels.items()):
        row, column = divmod(index, COLUMNS)
        corner = f"{column * PANEL_WIDTH} {LEGEND_HEIGHT + row * PANEL_HEIGHT}"
        shapes += [f'<g transform="translate({corner})">', *panel(title, curves, colours), "</g>"]
    return document(width, height, shapes)
