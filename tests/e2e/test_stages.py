"""The runner behind scripts/test, on stand-in stages, and the memory of clang-tidy's passes."""

import itertools
import json
import os
import re
import shutil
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


def test_a_stage_on_request_runs_only_if_it_is_named(run):
    table = """
        usual = {run = ["true"]}
        extra = {run = ["true"], on_request = true}
    """
    assert run(table)[:2] == (0, {"usual": "passed"})
    assert run(table, "extra")[:2] == (0, {"extra": "passed"})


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


@pytest.mark.skipif(not shutil.which("clang-tidy-19"), reason="only .ci/run installs clang-tidy")
def test_clang_tidy_skips_only_what_it_has_passed_as_it_is(tmp_path):
    clean = {
        ".clang-tidy": "{Checks: '-*,modernize-use-nullptr', WarningsAsErrors: '*', "
        "HeaderFilterRegex: '.*'}",
        "late/a.h": "int* excused = 0;  // NOLINT\n",
        "a.cc": '#include "a.h"\ntypedef int Old;\n#ifdef BAD\nint* bad = 0;\n#endif\n',
    }
    checkouts = (tmp_path / f"checkout{number}" for number in itertools.count())

    def tidy(changes, flags=""):
        """Gives the exit code, and how many sources were checked, in a new checkout."""
        root = next(checkouts)
        command = f"c++ -I{root}/early -I{root}/late {flags} -o a.o -c {root}/a.cc"
        entry = {"directory": f"{root}/build", "command": command, "file": f"{root}/a.cc"}
        database = {"build/compile_commands.json": json.dumps([entry])}
        for name, text in (clean | database | changes).items():
            (root / name).parent.mkdir(parents=True, exist_ok=True)
            (root / name).write_text(text)
        ran = subprocess.run(
            [sys.executable, ROOT / "scripts/tidy.py", "a.cc"],
            cwd=root,
            env=os.environ | {"XDG_CACHE_HOME": str(tmp_path)},
            stdout=subprocess.PIPE,
            text=True,
        )
        return ran.returncode, int(re.search(r"(\d+) checked anew", ran.stdout)[1])

    assert tidy({}) == (0, 1)
    assert tidy({}) == (0, 0)
    for _ in range(2):
        assert tidy({"late/a.h": "int* excused = 0;\n"}) == (1, 1)
    assert tidy({"early/a.h": "int* in_front = 0;\n"}) == (1, 1)
    assert tidy({"late/a.h": '#include "missing.h"\n'}) == (1, 1)
    assert tidy({".clang-tidy": clean[".clang-tidy"].replace("nullptr", "using")}) == (1, 1)
    assert tidy({}, "-DBAD") == (1, 1)
