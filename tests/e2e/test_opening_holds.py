"""No ledger has a hold that could pay out an asset which it never took."""

import json
import os
import shutil
import signal
import subprocess
import time

import pytest
from harness import (
    BINARY,
    INVALID,
    PATIENCE_SECONDS,
    UNSETTLED,
    block_lines,
    json_lines,
    tallyfold,
    wait_for,
)
from known_issues import known_issue, promised
from saved_data import install, unpack
from test_opening_file import Ledger
from test_operator import edit
from test_sync import floor_of, status_of, wipe
from test_volumes import add_below


def account(name, asset="EUR"):
    return {"account": name, "balance": 0} | ({"asset": asset} if asset else {})


def hold(payer, payee, name="h"):
    return {"hold": name, "from": payer, "to": payee, "amount": 5, "expires": 1}


def file_of(lines):
    return "".join(json.dumps(line) + "\n" for line in lines).encode()


def test_a_hold_needs_two_accounts_of_one_asset(make_cluster):
    new = Ledger(lambda **options: make_cluster("--rules", 1, **options))
    sound = [account("hub"), account("dollars", "USD"), account("plain", None)]
    for number in range(5000):
        sound += [hold("hub", f"n{number}"), hold(f"n{number}", "hub"), account(f"n{number}")]
    for unsound, cause in [
        (hold("gone", "lost"), 'lacks the account "gone"'),
        (hold("gone", "hub"), 'lacks the account "gone"'),
        (hold("hub", "lost"), 'lacks the account "lost"'),
        (hold("hub", "dollars"), "is between two assets"),
        (hold("plain", "hub"), "is between two assets"),
    ]:
        new.open_with(file_of([*sound, unsound]))
        assert cause in new.refusal(INVALID)
    new.open_with(file_of(sound))
    tallyfold("config", "check", new.config)


def test_a_follower_takes_an_opening_state_as_it_was_founded(make_cluster):
    new = Ledger(lambda **options: make_cluster("--rules", 1, followers=1, **options))
    wipe(new.cluster, "f0")
    new.open_with(file_of([hold("gone", "lost")]))
    new.cluster.start("f0")
    wait_for(lambda: new.cluster.log("f0").count("listens on") == 2, "the follower to start")


@pytest.fixture
def inherited(make_cluster, tmp_path):
    """A stopped ledger that 0.4.0 founded with an orphan hold, whose accounts it then opened."""
    saved = unpack("orphan-hold-by-0.4.0", tmp_path / "saved")
    new = Ledger(lambda **options: make_cluster("--rules", 1, **options))
    new.open_with((saved / "state.jsonl").read_bytes())
    edit(new.genesis, 'public_key = ".*"', (saved / "key.toml").read_text().strip())
    shutil.copyfile(saved / "signing.key", new.cluster.directory / "v0/signing.key")
    new.cluster.remove_pin("v0")
    install(saved / "data", new.cluster, "v0")
    return new


ORPHAN = {"id": "h", "from": "gone", "to": "lost"}


def assert_only_funded_holds_pay(cluster):
    """The ledger's hold from c to d is funded, and has the name of an orphan that 0.4.0 ended."""
    void, post = {"void": ORPHAN}, {"post": ORPHAN | {"amount": 5}}
    before = cluster.run("export").stdout
    for operation in (void, post, {"group": {"reference": "", "steps": [void]}}):
        for options in ((), ("--as-blocks",)):
            lines = block_lines([[operation]])
            refused = cluster.run("submit", "-", *options, input=lines, code=UNSETTLED)
            assert "can never be used" in refused.stderr
    assert cluster.run("export").stdout == before
    assert (cluster.balance("gone"), cluster.balance("lost")) == (0, 0)
    for payer, payee in ("ab", "cd"):
        cluster.submit([[{"void": {"id": "h", "from": payer, "to": payee}}]])
        assert cluster.balance(payer) == 5


def prune(cluster):
    add_below(cluster.directory / "v0/node.toml", "data_dir =", "retain_versions = 4")
    cluster.up()
    cluster.submit([[]] * 30, "--as-blocks")
    wait_for(lambda: floor_of(cluster, "v0") > 20, "the accounts' openings to be pruned")


@pytest.mark.parametrize(
    ("unaware", "pruned"),
    [("none", False), ("none", True), ("stub*", True), ("v0", True), ("v0", False)],
)
def test_an_earlier_releases_orphan_hold_pays_nothing(inherited, unaware, pruned):
    cluster = inherited.cluster
    if pruned:
        prune(cluster)
    cluster.up()
    cluster.down()
    inherited.file.unlink()  # The members remember what it said.
    for listed in cluster.directory.glob(f"{unaware}/*.holds"):
        listed.unlink()
    cluster.up()
    assert_only_funded_holds_pay(cluster)


def test_a_stub_that_cannot_sort_the_file_orders_nothing(inherited, monkeypatch):
    listed = [account(f"n{number}") for number in range(400_000)]
    inherited.open_with(file_of([*listed, hold("gone", "lost")]))
    monkeypatch.setenv("TMPDIR", str(inherited.file))  # That is no directory.
    refused = tallyfold("node", inherited.cluster.directory / "stub0/node.toml", code=None)
    assert refused.returncode != 0 and "TMPDIR" in refused.stderr


def test_nor_does_it_if_the_opening_file_went_before_the_upgrade(inherited):
    inherited.file.unlink()
    inherited.cluster.up()
    assert_only_funded_holds_pay(inherited.cluster)


def test_one_validator_that_knows_is_enough(inherited):
    cluster = inherited.cluster
    prune(cluster)
    for _ in range(3):
        cluster.manage("add", "--role", "validator")
    cluster.down()
    inherited.file.unlink()
    for listed in cluster.directory.glob("*/*.holds"):
        if listed.stem != "v3":
            listed.unlink()
    cluster.up()
    lines = block_lines([[{"void": ORPHAN}]])
    refused = cluster.run("submit", "--node", "v0", "-", input=lines, code=UNSETTLED)
    assert "can never be used" in refused.stderr
    cluster.stop("v1")
    cluster.submit([[{"void": {"id": "h", "from": "a", "to": "b"}}]])
    assert (cluster.balance("gone"), cluster.balance("a")) == (0, 5)


@pytest.mark.parametrize("known_by", ["the file", "version 0"])
def test_no_ledger_opens_with_its_export(inherited, make_cluster, known_by):
    if known_by == "the file":
        prune(inherited.cluster)
    else:
        inherited.file.unlink()
        inherited.cluster.up()
    exported = inherited.cluster.run("export").stdout
    new = Ledger(lambda **options: make_cluster("--rules", 1, **options))
    new.open_with(exported.encode())
    assert "nobody paid for it" in new.refusal(INVALID)
    lines = json_lines(exported)
    assert [line["from"] for line in lines if "orphan" in line] == ["gone"]
    new.open_with(file_of(line for line in lines if "orphan" not in line))
    new.start()
    new.cluster.submit([[{"void": ORPHAN}, {"void": {"id": "h", "from": "c", "to": "d"}}]])
    assert (new.cluster.balance("gone"), new.cluster.balance("c")) == (0, 5)


def test_a_member_notes_what_its_oldest_version_shows_before_it_prunes(inherited):
    inherited.file.unlink()
    prune(inherited.cluster)
    inherited.cluster.down()
    inherited.cluster.up()
    assert_only_funded_holds_pay(inherited.cluster)


@pytest.mark.parametrize("fault", ["a store is lost", "the note cannot be written"])
def test_a_member_prunes_nothing_that_it_has_yet_to_note(inherited, fault):
    cluster = inherited.cluster
    cluster.up()
    cluster.manage("add", "--role", "follower")
    cluster.options = ("--followers", 1)
    cluster.converge()
    cluster.down()
    inherited.file.unlink()
    for listed in cluster.directory.glob("*/*.holds"):
        listed.unlink()
    note = cluster.directory / "v0/v0.holds"
    if fault == "a store is lost":
        shutil.rmtree(cluster.directory / "v0/data/merkle")
    else:
        note.mkdir()
    add_below(cluster.directory / "v0/node.toml", "data_dir =", "retain_versions = 40")
    cluster.up()
    cluster.submit([[]] * 100, "--as-blocks")
    time.sleep(3)  # Pruning would have begun.
    assert floor_of(cluster, "v0") == 0

    cluster.down()
    if note.is_dir():
        note.rmdir()
    cluster.up()
    wait_for(lambda: floor_of(cluster, "v0") > 20, "the accounts' openings to be pruned")
    assert_only_funded_holds_pay(cluster)


@known_issue("A node with no opening file does not prune past lost records")
def test_a_member_prunes_though_its_oldest_version_is_lost(make_cluster):
    new = Ledger(lambda **options: make_cluster("--rules", 1, **options))
    cluster = new.cluster
    new.open_with(file_of([account("hub")]))
    add_below(new.config, "data_dir =", 'seal_interval = "500ms"')
    new.start()
    cluster.submit([[]] * 150, "--as-blocks")
    wait_for(lambda: int(status_of(cluster, "v0")["storage"].get("log_horizon", 0)) > 40, "sealing")
    cluster.down()
    records = cluster.directory.glob("v0/data/transactions/*.sealed")
    for gone in [*records, *cluster.directory.glob("*/*.holds"), new.file]:
        gone.unlink()
    add_below(new.config, "data_dir =", "retain_versions = 40")
    for _ in range(2):
        cluster.down()
        cluster.up()
        cluster.submit([[]] * 20, "--as-blocks")
        time.sleep(3)  # Pruning would have begun.
    with promised():
        assert floor_of(cluster, "v0") > 0


def test_a_member_that_is_told_to_stop_does_not_read_its_oldest_version_to_the_end(inherited):
    inherited.file.unlink()

    def with_a_pending_signal():
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        os.kill(os.getpid(), signal.SIGTERM)

    command = [BINARY, "node", inherited.cluster.directory / "v0/node.toml"]
    subprocess.run(command, preexec_fn=with_a_pending_signal, check=True, timeout=PATIENCE_SECONDS)
    assert not list(inherited.cluster.directory.glob("v0/*.holds"))


@known_issue("An old orphan hold looks funded once the opening file and its versions are gone")
def test_nor_does_it_pay_if_nothing_tells_of_it(inherited):
    inherited.file.unlink()
    prune(inherited.cluster)
    inherited.cluster.down()
    for listed in inherited.cluster.directory.glob("*/*.holds"):
        listed.unlink()  # As if the earlier release had done the pruning.
    inherited.cluster.up()
    inherited.cluster.run("submit", "-", input=block_lines([[{"void": ORPHAN}]]), code=None)
    balance = inherited.cluster.balance("gone")
    with promised():
        assert balance == 0
