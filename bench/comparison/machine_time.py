"""What the processors and the disk did during a run, as the kernel counts it."""

import os
import time
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

# The columns of a processor's line in /proc/stat.
PROCESSOR_STATES = {
    "computing": (0, 1),
    "in the kernel": (2, 5, 6),
    "idle": (3, 4),
    "withheld by the host": (7,),
}
# The columns of a block device's `stat` file, which counts time in ms and bytes in sectors.
DEVICE_COLUMNS = {"reads": 0, "read": 2, "writes": 4, "written": 6, "busy": 9, "queued": 10}
SECTOR_BYTES = 512


def processor_ticks() -> Counter[str]:
    ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    ticks: Counter[str] = Counter()
    for name, *columns in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in ours:
            for state, places in PROCESSOR_STATES.items():
                ticks[state] += sum(int(columns[place]) for place in places)
    return ticks


def device_counts(folder: Path) -> Counter[str]:
    """Empty for a file system with no device of its own, such as a memory disk."""
    device = folder.stat().st_dev
    file = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    if not file.exists():
        return Counter()
    columns = file.read_text().split()
    return Counter({name: int(columns[place]) for name, place in DEVICE_COLUMNS.items()})


@dataclass(frozen=True)
class ThreadTime:
    name: str
    running_ns: int
    ready_ns: int  # It could have run, but had no processor.


def thread_times(process: int) -> dict[str, ThreadTime]:
    times = {}
    for task in Path(f"/proc/{process}/task").glob("*"):
        try:
            name = (task / "comm").read_text().strip().rstrip("0123456789_-")
            running, ready, _ = map(int, (task / "schedstat").read_text().split())
        except (FileNotFoundError, ProcessLookupError):
            continue  # The thread has ended.
        times[task.name] = ThreadTime(name, running, ready)
    return times


class MachineTime:
    """Counts from when it is made until the last `sample`."""

    def __init__(self, process: int, data: Path) -> None:
        self._process = process
        self._data = data
        self._began = time.monotonic()
        self._first = processor_ticks(), device_counts(data), thread_times(process)
        self._threads: dict[str, ThreadTime] = {}
        self.sample()

    def sample(self) -> None:
        self._seconds = time.monotonic() - self._began
        self._ticks = processor_ticks() - self._first[0]
        self._device = device_counts(self._data) - self._first[1]
        self._threads |= thread_times(self._process)

    def processors(self) -> dict[str, float]:
        """Percentages of the time of all the processors that the run may use."""
        total = max(self._ticks.total(), 1)
        return {state: 100 * self._ticks[state] / total for state in PROCESSOR_STATES}

    def device(self) -> dict[str, float]:
        rate = {name: self._device[name] / self._seconds for name in DEVICE_COLUMNS}
        return {
            "busy, %": rate["busy"] / 10,
            "requests under way": rate["queued"] / 1000,
            "reads a second": rate["reads"],
            "writes a second": rate["writes"],
            "MB read a second": rate["read"] * SECTOR_BYTES / 1e6,
            "MB written a second": rate["written"] * SECTOR_BYTES / 1e6,
        }

    def threads(self) -> dict[str, dict[str, float]]:
        """By the threads' names, busiest first, in cores."""
        sums: dict[str, Counter[str]] = {}
        for task, last in self._threads.items():
            first = self._first[2].get(task, ThreadTime(last.name, 0, 0))
            sums.setdefault(last.name, Counter()).update(
                running=last.running_ns - first.running_ns, ready=last.ready_ns - first.ready_ns
            )
        return {
            name: {state: ns / 1e9 / self._seconds for state, ns in sums[name].items()}
            for name in sorted(sums, key=lambda name: -sums[name]["running"])
        }
