"""Short episodes of the model-based test in tests/model, which share its kinds of step."""

import json
import subprocess
import sys

import pytest
from harness import BINARY, ROOT

SHARES = 4


@pytest.mark.parametrize("share", range(1, SHARES + 1))
def test_the_commands_and_the_client_claim_only_what_the_model_has(share, tmp_path, base_port):
    options = ("--program", BINARY, "--base-port", base_port, "--dir", tmp_path)
    episode = ("--seed", share, "--share", share, SHARES)
    command = [sys.executable, "-m", "tests.model", *map(str, (*options, *episode))]
    subprocess.run(command, cwd=ROOT, check=True)


def test_settlement_rules_agree_with_their_model_through_kills(tmp_path, base_port):
    options = ("--program", BINARY, "--base-port", base_port, "--dir", tmp_path)
    command = [sys.executable, "-m", "tests.model.settlement", *map(str, options)]
    seen = json.loads(subprocess.check_output(command, cwd=ROOT))
    operations = ("cover", "group", "hold", "transfer")
    assert seen.keys() >= {f"{each} {end}" for each in operations for end in ("ok", "unauthorized")}
