"""Short chaos runs, tested by the separate checker, and the checker's own planted violations."""

import json
import signal
import subprocess
import time

import pytest
from harness import DENIED, EXISTS, INVALID, PATIENCE_SECONDS, ROOT, spawn, wait_for

CHECKER = ROOT / "tools/checker"
SHAPE = ("--accounts", 2000, "--block-interval", "50ms")
FAULTS = {
    *("kill", "power-cut", "full-disk", "failed-write", "failed-sync", "slow-disk", "pause"),
    *("partition", "one-way-partition", "no-quorum", "corruption", "empty-disk", "old-image"),
    *("wrong-execution", "stub-kill", "stub-pause", "stub-partition", "blackout"),
}


@pytest.fixture
def record(tmp_path):
    return tmp_path / "record"


def start(mode, cluster, record, *options):
    """Starts a run that lasts until `finish`."""
    limits = ("--seconds", 1000, "--patience", f"{PATIENCE_SECONDS}s", "--rate", 300)
    where = ("--cluster", cluster.directory, "--record", record)
    return spawn("chaos", mode, *where, *limits, *options)


def finish(run):
    run.send_signal(signal.SIGINT)
    _, errors = run.communicate(timeout=5 * PATIENCE_SECONDS)
    assert run.returncode == 0, errors


def notes(record):
    path = record / "notes.jsonl"
    whole_lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [json.loads(line) for line in whole_lines]


def check(record):
    """Gives the checker's summary, with its checks by name."""
    # Tests run side by side, and one at a time may build.
    subprocess.run(["flock", CHECKER / "build", CHECKER / "build"], check=True)
    result = subprocess.run([CHECKER / "checker", record], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    summary = json.loads(result.stdout)
    return summary | {"checks": {entry["name"]: entry["made"] for entry in summary["checks"]}}


def test_the_promises_hold_through_every_fault_and_planted_violations_are_caught(
    make_cluster, record, cleanup
):
    cluster = make_cluster("--allow-faults", *SHAPE, followers=2)
    run = start("run", cluster, record, "--gap", "300ms")
    cleanup.callback(run.kill)
    for kind in sorted(FAULTS):
        ended = {"event": "fault-end", "kind": kind}.items()
        wait_for(lambda ended=ended: any(ended <= note.items() for note in notes(record)), kind)
    finish(run)

    summary = check(record)
    assert FAULTS <= set(summary["faults"])
    assert not [name for name in ("stores", "votes", "fresh") if summary["checks"][name] == 0]
    assert "No violation" in (record / "report.html").read_text()
    subprocess.run(
        ["go", "test", "-count=1", ".", "-args", "-record", record], cwd=CHECKER, check=True
    )


def test_a_network_is_observed_while_others_break_it(make_cluster, record, cleanup):
    cluster = make_cluster("--allow-faults", *SHAPE)
    run = start("observe", cluster, record)
    cleanup.callback(run.kill)
    wait_for(lambda: (cluster.nodes()["v0"]["version"] or 0) > 10, "some commits")

    def tell(event):
        note = {
            "time_us": time.time_ns() // 1000,
            "event": event,
            "node": "v1",
            "kind": "power-cut",
        }
        with open(record / "notes-test.jsonl", "a") as file:
            print(json.dumps(note), file=file)

    tell("fault")
    cluster.fault("v1", "power-cut")
    wait_for(lambda: not cluster.pid("v1"), "v1 to go down")
    cluster.start("v1")
    tell("fault-end")
    finish(run)
    cluster.run("chaos", "collect", "--record", record)

    summary = check(record)
    assert summary["faults"] == {"power-cut": 1}
    assert summary["checks"]["quorum-durable"] == 1


def test_a_cluster_or_a_record_that_does_not_suit_is_refused(make_cluster, record):
    refusal = make_cluster(validators=1).run("chaos", "run", "--record", record, code=INVALID)
    assert "--accounts" in refusal.stderr

    cluster = make_cluster(*SHAPE, validators=1)
    assert "--allow-faults" in cluster.run("chaos", "run", "--record", record, code=DENIED).stderr
    cluster.run("chaos", "observe", "--record", record, "--seconds", 0.1)
    cluster.run("chaos", "observe", "--record", record, code=EXISTS)
