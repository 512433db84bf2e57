"""What the runs measured, and its summary."""

from collections import defaultdict
from dataclasses import dataclass
from statistics import median

LATENCY_GOAL_MS = 100


@dataclass(frozen=True)
class Setting:
    case: str
    skew: str
    system: str
    rate: int | None = None  # Transactions offered each second, or flat out.
    block: int = 2000
    reads_per_txn: int = 0

    def flags(self) -> list[str]:
        words = ["--skew", self.skew, "--block", str(self.block)]
        if self.rate is not None:
            words += ["--rate", str(self.rate)]
        if self.reads_per_txn:
            words += ["--reads-per-txn", str(self.reads_per_txn)]
        return words


@dataclass(frozen=True)
class Run:
    setting: Setting
    figures: dict[str, float]


def by_setting(runs: list[Run]) -> dict[Setting, list[Run]]:
    groups: dict[Setting, list[Run]] = defaultdict(list)
    for run in runs:
        groups[run.setting].append(run)
    return groups


def median_of(runs: list[Run], figure: str) -> float:
    return median(run.figures[figure] for run in runs)


def markdown(titles: list[str], rows: list[list[str]]) -> str:
    lines = [f"| {' | '.join(cells)} |" for cells in (titles, *rows)]
    lines.insert(1, "|" + "---|" * len(titles))
    return "\n".join(lines)


def table(runs: list[Run]) -> str:
    """Medians in Markdown, with the worst run in brackets."""
    titles = ["Case", "Traffic", "Block", "System", "Offered", "tx/s", "p99 ms"]
    titles += ["Reads/tx", "Written B/tx", "Cores", "RSS MiB"]
    rows = []
    for setting, group in by_setting(runs).items():
        slowest = min(run.figures["txns_per_second"] for run in group)
        longest = max(run.figures["p99_ms"] for run in group)
        cells = [
            setting.case,
            setting.skew + (" with proof reads" if setting.reads_per_txn else ""),
            f"{setting.block:,}",
            setting.system,
            "flat out" if setting.rate is None else f"{setting.rate:,}",
            f"{median_of(group, 'txns_per_second'):,.0f} ({slowest:,.0f})",
            f"{median_of(group, 'p99_ms'):,.0f} ({longest:,.0f})",
            f"{median_of(group, 'disk_reads_per_txn'):.2f}",
            f"{median_of(group, 'bytes_written_per_txn'):,.0f}",
            f"{median_of(group, 'cpu_cores'):.1f}",
            f"{median_of(group, 'peak_rss_bytes') / 2**20:,.0f}",
        ]
        rows.append(cells)
    return markdown(titles, rows)
