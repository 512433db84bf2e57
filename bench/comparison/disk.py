"""The disk's own rate of small reads, which bounds the large case."""

import json
from pathlib import Path

from comparison.limits import output_of

JOBS = 4
DEPTH = 64


def reads_per_second(directory: Path) -> float:
    """Random reads of 4 KiB past the page cache, with nothing being written."""
    file = directory / "fio"
    command = ["fio", "--name=reads", f"--filename={file}", "--size=2g", "--output-format=json"]
    command += ["--rw=randread", "--bs=4k", "--direct=1", "--ioengine=io_uring"]
    command += [f"--numjobs={JOBS}", f"--iodepth={DEPTH}", "--group_reporting"]
    command += ["--time_based", "--ramp_time=1", "--runtime=4"]
    try:
        return float(json.loads(output_of(command))["jobs"][0]["read"]["iops"])
    finally:
        file.unlink(missing_ok=True)
