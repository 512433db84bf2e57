"""Short episodes of the model-based test in tests/model, which share its kinds of step."""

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
