"""What an unset shell variable leaves of an option is refused, and never means "not given"."""

import re

import harness
import pytest
from harness import tallyfold
from test_payments import PAYMENT


def options_with_values(*command):
    """Those of a command and all of its subcommands, each after its command's words."""
    options, _, subcommands = tallyfold(*command, "--help").stdout.partition("\nSubcommands:\n")
    for option in re.findall(r"^  (--[a-z-]+) \S", options, re.MULTILINE):
        yield *command, option
    for name in re.findall(r"^  ([a-z-]+) ", subcommands, re.MULTILINE):
        yield from options_with_values(*command, name)


def test_no_option_takes_an_empty_value(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    found = list(options_with_values())
    assert {("get", "--save"), ("backup", "verify", "--genesis")} <= set(found)
    for *command, option in found:
        for words in ([option, ""], [f"{option}="]):
            assert f"{option}: " in tallyfold(*command, *words, code=harness.INVALID).stderr


@pytest.mark.parametrize(
    "words", [("--client", ""), ("--client=", "--as-blocks"), ("--client", "--as-blocks")]
)
def test_a_missing_client_name_pays_nobody(bank, words):
    refused = bank.run("submit", "-", *words, input=PAYMENT, code=harness.INVALID)
    assert "--client: " in refused.stderr and bank.balance("bob") == 0


def test_a_key_may_look_like_an_option(bank):
    for key in ("--prove", "--save="):
        assert key in tallyfold("get", "--cluster", bank.directory, "--", "account", key).stdout


def test_nan_is_no_number(bank):
    for option in ("--seconds", "--rate"):
        assert "not a number" in bank.run("load", option, "nan", code=harness.INVALID).stderr
