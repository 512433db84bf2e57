"""The tables of where a network's time goes, from real members' timelines and a load's trace."""

import json
import subprocess
import sys

from harness import PATIENCE_SECONDS, ROOT, finish_load, wait_for

SCRIPTS = ROOT / "bench/network"


def samples(folder):
    path = folder / "record.jsonl"
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [json.loads(line) for line in lines]


def tables(*folders):
    command = [sys.executable, SCRIPTS / "phases.py", *folders, "--load", "steady"]
    return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_SECONDS)


def test_every_phase_is_timed_and_a_differing_root_is_found(make_cluster, tmp_path, cleanup):
    cluster = make_cluster("--accounts", 100)
    folder = tmp_path / "host"
    recorder = subprocess.Popen(
        [sys.executable, SCRIPTS / "record.py", folder, "--cluster", cluster.directory]
    )
    cleanup.callback(recorder.kill)
    load = cluster.start_load("--rate", 200, "--trace", folder / "steady.csv")

    def whole_samples_under_load():
        members = [sample["members"] for sample in samples(folder)]
        return sum(len(one) == 6 and bool(one["v0"]["timeline"]) for one in members)

    wait_for(lambda: whole_samples_under_load() >= 3, "three samples under load")
    finish_load(load)
    recorder.terminate()
    assert recorder.wait(PATIENCE_SECONDS) == 0

    members = [member for sample in samples(folder) for member in sample["members"].values()]
    rows = [row for member in members for row in member["timeline"]]
    for path in (
        ("offered", "cut", "sent", "quorum_voted", "quorum_reported"),
        ("received", "started", "read", "executed", "synced", "voted"),
        ("certified", "checked", "marked", "reported"),
        ("logged", "voted", "acknowledged"),
    ):
        whole = [[row[stage] for stage in path] for row in rows if set(path) <= row.keys()]
        assert any(ends == sorted(ends) for ends in whole), path

    shown = tables(folder)
    assert shown.returncode == 0, shown.stderr
    assert "4 validators" in shown.stdout and "| The 22 syncs | disk |" in shown.stdout

    forked = tmp_path / "forked"
    forked.mkdir()
    sample = next(one for one in reversed(samples(folder)) if "v0" in one["members"])
    sample["members"]["v0"]["root"] = "another"
    (forked / "record.jsonl").write_text(json.dumps(sample))
    shown = tables(folder, forked)
    assert shown.returncode == 1
    assert f"differ at [{sample['members']['v0']['version']}]" in shown.stdout
