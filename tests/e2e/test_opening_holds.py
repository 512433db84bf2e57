"""No ledger has a hold that could pay out an asset which it never took."""

import json
import shutil

import pytest
from harness import INVALID, UNSETTLED, block_lines, tallyfold, wait_for
from known_issues import known_issue, promised
from saved_data import install, unpack
from test_opening_file import Ledger
from test_operator import edit
from test_sync import wipe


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


def test_an_earlier_releases_orphan_hold_pays_nothing(inherited):
    cluster = inherited.cluster
    cluster.up()
    cluster.down()
    inherited.file.unlink()  # The stubs remember what it said.
    cluster.up()
    void, post = {"void": ORPHAN}, {"post": ORPHAN | {"amount": 5}}
    for operation in (void, post, {"group": {"reference": "", "steps": [void]}}):
        for options in ((), ("--as-blocks",)):
            lines = block_lines([[operation]])
            refused = cluster.run("submit", "-", *options, input=lines, code=UNSETTLED)
            assert "can never be used" in refused.stderr
    assert (cluster.balance("gone"), cluster.balance("lost")) == (0, 0)
    cluster.submit([[{"void": {"id": "h", "from": "a", "to": "b"}}]])
    assert cluster.balance("a") == 5


def test_a_stub_that_cannot_sort_the_file_orders_nothing(inherited, monkeypatch):
    listed = [account(f"n{number}") for number in range(400_000)]
    inherited.open_with(file_of([*listed, hold("gone", "lost")]))
    monkeypatch.setenv("TMPDIR", str(inherited.file))  # That is no directory.
    refused = tallyfold("node", inherited.cluster.directory / "stub0/node.toml", code=None)
    assert refused.returncode != 0 and "TMPDIR" in refused.stderr


@known_issue("Only the stubs know an old orphan hold, and only by its name")
def test_nor_does_it_if_the_opening_file_went_before_the_upgrade(inherited):
    inherited.file.unlink()
    inherited.cluster.up()
    assert "cannot bar" in inherited.cluster.log("stub0")
    inherited.cluster.run("submit", "-", input=block_lines([[{"void": ORPHAN}]]), code=None)
    balance = inherited.cluster.balance("gone")
    with promised():
        assert balance == 0


@known_issue("Only the stubs know an old orphan hold, and only by its name")
def test_nor_in_a_ledger_that_opens_with_its_export(inherited, make_cluster):
    inherited.cluster.up()
    new = Ledger(lambda **options: make_cluster("--rules", 1, **options))
    new.open_with(inherited.cluster.run("export").stdout.encode())
    new.start()
    new.cluster.run("submit", "-", input=block_lines([[{"void": ORPHAN}]]), code=None)
    balance = new.cluster.balance("gone")
    with promised():
        assert balance == 0


@known_issue("Only the stubs know an old orphan hold, and only by its name")
def test_a_funded_hold_that_took_an_ended_orphans_name_can_be_voided(inherited):
    cluster = inherited.cluster
    void = block_lines([[{"void": {"id": "h", "from": "c", "to": "d"}}]])
    cluster.up()
    cluster.run("submit", "-", "--as-blocks", input=void, code=None)
    balance = cluster.balance("c")
    cluster.down()
    for listed in cluster.directory.glob("stub*/*.holds"):
        edit(listed, b"h/\x01c\x01dh".hex(), "")
    cluster.up()
    cluster.run("submit", "-", "--as-blocks", input=void)
    assert cluster.balance("c") == 5
    with promised():
        assert balance == 5
