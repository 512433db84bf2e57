"""Short episodes of the model-based test in tests/model, which share its kinds of step."""

import json
import subprocess
import sys

import pytest
from harness import BINARY, ROOT

SHARES = 6
RISKS_TO_HISTORY = (
    *("go_cold", "leave_gap", "lose_catalog", "lose_markers", "outgrow_size", "replace_validator"),
    *(
        "lose_sealed_file",
        "restore_past_windows",
        "resync_last_copy",
        "run_clone",
        "seed_from_copy",
    ),
)


@pytest.fixture
def run_episode(tmp_path, base_port):
    def run(*episode):
        options = ("--program", BINARY, "--base-port", base_port, "--dir", tmp_path)
        command = [sys.executable, "-m", "tests.model", *map(str, (*options, *episode))]
        result = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True)
        assert result.returncode == 0, result.stdout
        return json.loads(result.stdout)

    return run


@pytest.mark.parametrize("share", range(1, SHARES + 1))
def test_the_commands_and_the_client_claim_only_what_the_model_has(share, run_episode):
    assert "sealed read" in run_episode("--seed", share, "--share", share, SHARES)["reached"]


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_each_held_version_outlasts_every_risk_to_it_in_one_episode(seed, run_episode):
    assert run_episode("--seed", seed, "--kinds", *RISKS_TO_HISTORY)["reached"].keys() >= {
        *("change of validators", "cold files", "copied directory", "gap"),
        *("restore over history", "sealed read", "set-aside backup", "size", "window"),
    }


def test_settlement_rules_agree_with_their_model_through_kills(tmp_path, base_port):
    options = ("--program", BINARY, "--base-port", base_port, "--dir", tmp_path)
    command = [sys.executable, "-m", "tests.model.settlement", *map(str, options)]
    seen = json.loads(subprocess.check_output(command, cwd=ROOT))
    operations = ("cover", "group", "hold", "transfer", "payment", "terms")
    assert seen.keys() >= {f"{each} {end}" for each in operations for end in ("ok", "unauthorized")}
