"""Data that 0.1.0 (format 1) and 0.2.0 (format 2) wrote. It must open whole, so never remake it."""

import json
import shutil

import pytest
from harness import MISMATCH, block_lines, json_lines, open_account, tallyfold
from saved_data import formats_of, inspect, unpack


@pytest.fixture(params=[1, 2], ids="format-{}".format)
def data_format(request):
    return request.param


@pytest.fixture
def saved(data_format, tmp_path):
    return unpack(f"format-{data_format}", tmp_path)


def goes_on(saved, data, name):
    """Replays the saved blocks and one more over `data`, and returns the new version's line."""
    text = (saved / "blocks.jsonl").read_text() + block_lines([[open_account(name, 1)]])
    line = json_lines(tallyfold("replay", "--data", data, "-", input=text).stdout)[-1]
    tallyfold("verify", "--data", data)
    return line


def test_the_blocks_still_give_the_same_roots(saved):
    replayed = tallyfold("replay", "--data", saved / "new", saved / "blocks.jsonl").stdout
    assert replayed == (saved / "roots.jsonl").read_text()


def test_the_data_directory_is_whole_and_goes_on(saved):
    tallyfold("verify", "--data", saved / "data")
    last = json_lines((saved / "roots.jsonl").read_text())[-1]
    assert inspect(saved / "data")["state_root"] == last["state_root"]
    assert goes_on(saved, saved / "data", "later") == goes_on(saved, saved / "new", "later")


def test_the_backup_restores_each_version(saved):
    accept = "--accept-unproved-opening"
    tallyfold("backup", "verify", saved / "backup", accept)
    for line in json_lines((saved / "roots.jsonl").read_text())[9::5]:
        data = saved / f"restored{line['version']}"
        version = ("--version", line["version"])
        tallyfold("restore", "--from", saved / "backup", "--data", data, *version, accept)
        assert inspect(data)["state_root"] == line["state_root"]
    assert goes_on(saved, data, "later") == goes_on(saved, saved / "new", "later")


def test_a_validators_vote_log_and_checkpoints_open(saved, data_format):
    data = saved / "validator"
    tallyfold("verify", "--data", data)
    before = inspect(data)["version"]
    assert formats_of(data) == [data_format] * 2
    command = ("bench", "--data", data, "--accounts", 70000, "--block", 10, "--seconds", 0.1)
    assert json.loads(tallyfold(*command, "--json").stdout)["version"] > before > 0
    assert formats_of(data) == [5, 5]
    tallyfold("verify", "--data", data)


@pytest.mark.parametrize("data_format", [2])
def test_a_halt_record_still_halts_a_node(saved, make_cluster):
    cluster = make_cluster()
    data = cluster.nodes()["v2"]["data_dir"]
    cluster.stop("v2")
    shutil.copy(saved / "halt/halted", data)
    cluster.manage("start", "v2", code=None)
    cluster.wait_for_state("v2", "halted")
    shown = json.loads(cluster.run("halt", "show", "--node", "v2", "--json").stdout)
    assert shown.items() >= json.loads((saved / "halt/shown.json").read_text()).items()


def test_backups_of_format_4_restore_on_both_sides_of_their_gap(tmp_path):
    """Release 0.4.0 took them at versions 1, 2, 162 and 163, and version 159 follows the gap."""
    saved = unpack("backup-format-4", tmp_path / "saved")
    restore = ("restore", "--from", saved / "backup", "--genesis", saved / "genesis.toml")
    tallyfold(*restore, "--data", saved / "newest")
    assert inspect(saved / "newest")["state_root"].startswith("19db7eb03c90aded2a144514ada4837b")
    below = (*restore, "--data", saved / "below", "--version", 2)
    tallyfold(*below, code=MISMATCH)
    tallyfold(*below, "--accept-unproved-gap")
    assert "versions 1 to 2" in tallyfold("verify", "--data", saved / "below").stdout
