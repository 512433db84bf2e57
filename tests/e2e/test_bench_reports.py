"""What the benchmark says of where time and I/O go. Nothing here depends on how fast it runs."""

import json
import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

import pytest
from harness import BINARY, tallyfold

LONG_RUN = Path(__file__).parents[2] / "bench/long_run.py"
STAGES = ["queue", "read_and_hash", "execute", "syncs", "certificate", "marker"]


def test_stages_and_purposes_account_for_the_whole_run(tmp_path):
    shape = ("--data", tmp_path / "data", "--accounts", 300_000, "--memory", "128MiB")
    run = ("--name-digits", 64, "--skew", "uniform", "--block", 200, "--seconds", 1, "--rate", 2000)
    output = tallyfold("bench", *shape, *run, "--interval", 0.5, "--json").stdout
    *series, figures = map(json.loads, output.splitlines())

    for times in figures["stage_ms"].values():
        assert list(times) == [*STAGES, "total"]
        assert sum(times[stage] for stage in STAGES) == pytest.approx(times["total"], abs=0.01)
    assert all(figures["stage_ms"]["typical"][stage] > 0 for stage in STAGES)
    assert figures["stage_ms"]["worst"]["total"] == figures["max_ms"]
    assert 0 < figures["worst_block_seconds"] <= 1

    io = figures["io_per_txn"]
    assert io["commit_reads"]["reads"] > 0 and io["commit_reads"]["writes"] == 0
    assert io["logs"]["syncs"] > 0 and io["votes_marker_pin"]["syncs"] > 0
    assert io["other"]["syncs"] < io["logs"]["syncs"]
    assert figures["cpu_us_per_txn"] > 0 and figures["disk_reads_per_second"] > 0
    assert figures["unsealed_versions_at_start"] == 0
    assert len(series) >= 2
    assert all(list(line["io_per_second"]) == list(io) for line in series)


def test_the_long_run_ages_a_state_and_leaves_a_report_and_a_plot(tmp_path):
    data, out = tmp_path / "data", tmp_path / "out"
    options = ["--program", BINARY, "--data", data, "--out", out, "--cores", 2, "--warmup", 0]
    options += ["--accounts", 1000, "--memory", "256MiB", "--block", 50, "--retain-versions", 5]
    options += ["--age", 500, "--rate", 1000, "--seconds", 2]
    done = subprocess.run(
        [sys.executable, LONG_RUN, *map(str, options)], capture_output=True, text=True
    )
    assert done.returncode == 0, done.stderr

    assert done.stdout == (out / "report.md").read_text()
    assert "| sealing |" in done.stdout and "| slowest |" in done.stdout
    figures = json.loads((out / "result.json").read_text())
    assert figures["version"] > 500 / 50
    assert "worker" in figures["threads"] and "| worker |" in done.stdout
    assert "| The limit of |" in done.stdout
    seconds = len((out / "series.jsonl").read_text().splitlines())
    assert seconds >= 2
    rates = ElementTree.parse(out / "run.svg").find(".//{*}polyline")
    assert len(rates.get("points").split()) == seconds
    assert not list(data.iterdir())
