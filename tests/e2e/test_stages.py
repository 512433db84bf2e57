"""The runner behind scripts/test, on stand-in stages."""

import os
import re
import subprocess
import sys

import pytest
from harness import PATIENCE_SECONDS, ROOT


@pytest.fixture
def run(tmp_path):
    """Gives the exit code, each stage's result in the summary, and the output."""

    def run(table, *names, cores=8):
        (tmp_path / "table").write_text(table)
        ran = subprocess.run(
            [sys.executable, ROOT / "scripts/stages.py", "--stages", "table", *names],
            cwd=tmp_path,
            env=os.environ | {"JOBS": str(cores)},
            capture_output=True,
            text=True,
            timeout=PATIENCE_SECONDS,
        )
        results = re.findall(r"(?m)^(\S+) +(passed|FAILED|NOT RUN) +\d+:\d\d ", ran.stdout)
        return ran.returncode, dict(results), ran.stdout + ran.stderr

    return run


@pytest.mark.parametrize("cores", [2, 32])
def test_one_run_shows_every_failure_and_keeps_the_logs(run, tmp_path, cores):
    table = """
        a = {run = ["echo first; false | true", "echo second; exit 3", "echo third"]}
        b = {run = ["true"], needs = ["a"]}
        c = {run = ["true"], needs = ["b"], priority = "quiet"}
        d = {run = ["echo killed; kill -KILL $$"], priority = "idle"}
        e = {run = ["echo fine"], priority = "quiet"}
    """
    code, results, output = run(table, cores=cores)
    assert code == 1
    assert results == {"a": "FAILED", "b": "NOT RUN", "c": "NOT RUN", "d": "FAILED", "e": "passed"}
    assert output.count("Failed with code") == 3 and "third" in output
    assert (tmp_path / "build-logs/e.log").read_text() == "fine\n"


def test_a_name_selects_its_stages_and_what_they_need(run):
    table = """
        base = {run = ["true"]}
        a-one = {run = ["test $JOBS = 2"], needs = ["base"], share = 0.25}
        a-two = {run = ["test $JOBS = 1"], share = 0.01}
        another = {run = ["false"]}
    """
    assert run(table, "a")[:2] == (0, dict.fromkeys(["base", "a-one", "a-two"], "passed"))
    code, results, output = run(table, "an")
    assert code == 1 and not results and "There is no stage an." in output


def test_stages_run_side_by_side_and_the_quiet_one_last(run, tmp_path):
    os.mkfifo(tmp_path / "meeting")
    table = """
        last = {run = ["ls one two three"], priority = "quiet"}
        one = {run = ["echo >meeting; touch one"]}
        two = {run = ["cat meeting; chrt -p $$ | grep IDLE; touch two"], priority = "idle"}
        three = {run = ["touch three"], needs = ["one", "two"]}
    """
    code, results, output = run(table)
    assert code == 0 and len(results) == 4, output
