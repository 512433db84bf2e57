"""Short chaos runs, tested by the separate checker, and the checker's own planted violations."""

import json
import os
import signal
import subprocess
import time

import pytest
from harness import (
    BINARY,
    DENIED,
    EXISTS,
    INVALID,
    PATIENCE_SECONDS,
    PRUNED,
    ROOT,
    spawn,
    tallyfold,
    wait_for,
)
from tallyfold import Client
from test_settlement import RULES
from test_volumes import add_below

CHECKER = ROOT / "tools/checker"
HOST = ROOT / "bench/network/host"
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


def await_note(record, **facts):
    wait_for(lambda: any(facts.items() <= note.items() for note in notes(record)), facts)


def await_every_fault(record):
    for kind in sorted(FAULTS):
        await_note(record, event="fault-end", kind=kind)


def await_every_operation(cluster, *more):
    unseen = {*more, "Tick", "Cover", "Group", "OpenAsset", "Hold", "Post", "Void", "SetOwner"}
    with Client(cluster.directory, timeout_seconds=PATIENCE_SECONDS) as client:
        blocks = client.blocks(1)

        def all_have_succeeded():
            ran = [each for each in next(blocks).transactions if each.outcome.name == "OK"]
            unseen.difference_update(type(each.operation).__name__ for each in ran)
            return not unseen

        wait_for(all_have_succeeded, "every kind of operation")


def run_checker(record, *archives):
    # Tests run side by side, and one at a time may build.
    subprocess.run(["flock", CHECKER / "build", CHECKER / "build"], check=True)
    return subprocess.run([HOST, "check", record, *archives], capture_output=True, text=True)


def check(record, *archives):
    """Gives the checker's summary, with its checks by name."""
    result = run_checker(record, *archives)
    assert result.returncode == 0, result.stderr
    summary = json.loads(result.stdout)
    return summary | {"checks": {entry["name"]: entry["made"] for entry in summary["checks"]}}


def test_the_promises_hold_through_every_fault_and_planted_violations_are_caught(
    make_cluster, record, cleanup
):
    cluster = make_cluster("--allow-faults", *SHAPE, followers=2)
    run = start("run", cluster, record, "--gap", "300ms")
    cleanup.callback(run.kill)
    await_every_fault(record)
    finish(run)

    summary = check(record)
    assert FAULTS <= set(summary["faults"])
    needed = ("stores", "votes", "fresh", "conflicts", "history", "healing")
    assert not [name for name in needed if summary["checks"][name] == 0]
    assert summary["unhealed_looks"] > 0
    assert "No violation" in (record / "report.html").read_text()
    subprocess.run(
        ["go", "test", "-count=1", ".", "-args", "-record", record], cwd=CHECKER, check=True
    )


def test_the_promises_hold_while_the_keys_of_all_members_change_amid_faults(
    make_cluster, record, cleanup
):
    cluster = make_cluster("--allow-faults", *SHAPE)
    faults = ("--faults", "kill", "stub-kill")
    run = start("run", cluster, record, "--gap", "300ms", "--change-members", *faults)
    cleanup.callback(run.kill)
    for founder in ("v0", "v1", "v2", "v3"):
        await_note(record, event="new-key", node=founder)
    finish(run)
    assert check(record)["checks"]["history"] > 0


def test_groups_holds_and_signed_batches_are_checked(make_cluster, record, cleanup):
    cluster = make_cluster("--allow-faults", *SHAPE, *RULES)
    run = start("observe", cluster, record)
    cleanup.callback(run.kill)
    await_every_operation(cluster)
    finish(run)
    cluster.run("chaos", "collect", "--record", record)
    assert check(record)["checks"]["history"] > 0


def test_payments_terms_and_supplies_are_checked_through_every_fault(make_cluster, record, cleanup):
    cluster = make_cluster("--allow-faults", *SHAPE, "--rules", 2, *RULES[2:])
    run = start("run", cluster, record, "--gap", "300ms")
    cleanup.callback(run.kill)
    # The one declaration that succeeds may be a step, but no mint can succeed without it.
    await_every_operation(cluster, "Payment", "Forget", "Terms", "Close", "Mint", "Burn")
    await_every_fault(record)
    finish(run)
    assert check(record)["checks"]["history"] > 0


def test_settlement_sealing_cold_volumes_and_new_keys_meet_every_fault(
    make_cluster, record, cleanup, tmp_path
):
    cluster = make_cluster(
        "--allow-faults", "--segment-size", "256KiB", *SHAPE, *RULES, followers=1
    )
    cluster.down()
    for name in ("v0", "v1", "v2", "v3", "f0"):
        (cold := tmp_path / "cold" / name).mkdir(parents=True)
        settings = f'seal_interval = "1s"\ncold_path = "{cold}"\nhot_versions = 20'
        add_below(cluster.directory / name / "node.toml", "data_dir =", settings)
    cluster.up()
    run = start("run", cluster, record, "--gap", "300ms", "--change-members")
    cleanup.callback(run.kill)
    await_every_operation(cluster)
    await_every_fault(record)
    await_note(record, event="new-key")
    wait_for(lambda: any(tmp_path.glob("cold/*/*/*.sealed")), "cold files")
    earlier = len(notes(record))
    wait_for(
        lambda: sum(note["event"] == "fault" for note in notes(record)[earlier:]) >= 10,
        "faults beside cold files",
    )
    finish(run)

    summary = check(record)
    assert FAULTS <= set(summary["faults"])
    assert min(summary["sealed_nodes"], summary["cold_nodes"], summary["epoch"]) > 0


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
    incomplete = run_checker(record)
    assert incomplete.returncode == 1
    assert "v0's final stores were not verified" in incomplete.stderr
    cluster.run("chaos", "collect", "--record", record)

    summary = check(record)
    assert summary["faults"] == {"power-cut": 1}
    assert summary["checks"]["quorum-durable"] == 1


def test_each_host_strikes_its_own_members_and_all_lose_power_together(
    tmp_path, record, base_port, adopt, cleanup
):
    hosts, plan = ("127.0.0.2", "127.0.0.3"), tmp_path / "plan"
    shape = ("--validators", 7, "--followers", 2, "--threads", 2, "--base-port", base_port, *SHAPE)
    tallyfold("cluster", "plan", "--dir", plan, "--hosts", ",".join(hosts), *shape)
    environment = os.environ | {"TALLYFOLD_BINARY": str(BINARY)}
    options = ("--seconds", "1000", "--gap", "500ms", "--round", "20s")
    strikes = []
    for host in hosts:
        command = [HOST, "strike", plan / host, adopt(tmp_path / host).directory, *options]
        strikes.append(subprocess.Popen(command, env=environment, stderr=subprocess.PIPE))
        cleanup.callback(strikes[-1].kill)
    run = start("observe", adopt(plan), record)
    cleanup.callback(run.kill)

    def all_were_dark():
        texts = [path.read_text() for path in tmp_path.glob("*/notes/*")]
        lines = [json.loads(line) for text in texts for line in text.split("\n")[:-1]]
        dark = set()
        for note in sorted(lines, key=lambda note: note["time_us"]):
            if note["event"] == "start":
                dark.discard(note["node"])
            elif note["event"] == "fault-end" and note["kind"] == "blackout":
                dark.add(note["node"])
            if len(dark) == 11:
                return True
        return False

    wait_for(all_were_dark, "a blackout")
    for strike in strikes:
        finish(strike)
    finish(run)
    archives = [tmp_path / f"{host}.tar.gz" for host in hosts]
    for host, archive in zip(hosts, archives, strict=True):
        subprocess.run([HOST, "collect", tmp_path / host, archive], env=environment, check=True)

    summary = check(record, *archives)
    assert summary["faults"]["blackout"] >= 11
    times = [note["time_us"] for note in notes(record)]
    ended = summary["longest_pause_ended_us"]
    assert times[0] < ended - 1000 * summary["longest_pause_ms"] < ended < times[-1]
    assert summary["checks"]["quorum-durable"] >= 2


@pytest.mark.quiet
def test_a_run_ends_and_says_why_when_the_ledger_was_pruned_before_it(make_cluster, record):
    cluster = make_cluster(*SHAPE, "--retain", 5, validators=1)
    wait_for(
        lambda: cluster.run("load", "--seconds", 1, "--rate", 100)
        and cluster.run("get", "--version", 0, "account", "a", code=None).returncode == PRUNED,
        "version 0 to be pruned",
    )
    run = cluster.run("chaos", "observe", "--record", record, "--seconds", 1000, "--patience", "2s")
    assert "Ending early" in run.stdout
    assert [note for note in notes(record) if "pruned version 0" in note.get("error", "")]


def test_a_cluster_or_a_record_that_does_not_suit_is_refused(make_cluster, record):
    refusal = make_cluster(validators=1).run("chaos", "run", "--record", record, code=INVALID)
    assert "--accounts" in refusal.stderr

    cluster = make_cluster(*SHAPE, validators=1)
    assert "--allow-faults" in cluster.run("chaos", "run", "--record", record, code=DENIED).stderr
    cluster.run("chaos", "observe", "--record", record, "--seconds", 0.1)
    cluster.run("chaos", "observe", "--record", record, code=EXISTS)
