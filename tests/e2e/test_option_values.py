"""What an unset shell variable leaves of an option is refused, and never means "not given"."""

import re

import harness
import pytest
from harness import tallyfold
from test_payments import PAYMENT


def options_with_values(*command, placeholder=r"\S"):
    """Those of a command and all of its subcommands, each after its command's words."""
    options, _, subcommands = tallyfold(*command, "--help").stdout.partition("\nSubcommands:\n")
    for option in re.findall(rf"^  (--[a-z-]+) {placeholder}", options, re.MULTILINE):
        yield *command, option
    for name in re.findall(r"^  ([a-z-]+) ", subcommands, re.MULTILINE):
        yield from options_with_values(*command, name, placeholder=placeholder)


def test_no_option_takes_an_empty_value(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    found = list(options_with_values())
    assert {("get", "--save"), ("backup", "verify", "--genesis")} <= set(found)
    for *command, option in found:
        for words in ([option, ""], [f"{option}="]):
            assert f"{option}: " in tallyfold(*command, *words, code=harness.INVALID).stderr


URL = "s3://ledger/north"


def test_no_path_may_be_a_url(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    found = list(options_with_values(placeholder=r"[A-Z]*(?:DIR|FILE|PATH)\b"))
    assert {("backup", "create", "--data"), ("restore", "--data"), ("get", "--save")} <= set(found)
    positional = ["replay --data d", "submit", "sign", "adopt"]
    positional += ["verify-proof", "node", "config check", "members propose"]
    for words in found + [each.split() for each in positional]:
        assert "looks like a URL" in tallyfold(*words, URL, code=harness.INVALID).stderr, words
    for words in ("backup create --data d --to", "backup list", "backup verify", "restore --from"):
        for url in ("gs://ledger/north", "s3:ledger", "host:folder"):
            assert "looks like a URL" in tallyfold(*words.split(), url, code=harness.INVALID).stderr
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("setting", ["data_dir", "cold_path", "paths.events", "volume"])
def test_nor_may_one_in_a_configuration(tmp_path, setting):
    file = tmp_path / "node.toml"
    keys = 'keys = {tls_key = "k", tls_certificate = "c"}\nlisten.grpc = "127.0.0.1:1"'
    file.write_text(f'name = "v0"\ngenesis = "g"\n{keys}\nstorage.{setting} = "{URL}"\n')
    for command in (["config", "check"], ["node"]):
        refusal = tallyfold(*command, file, code=harness.INVALID).stderr
        assert "line 5" in refusal and "looks like a URL" in refusal
    assert list(tmp_path.iterdir()) == [file]


def test_a_key_may_be_a_url(bank):
    assert not bank.get("account", URL)["found"]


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
