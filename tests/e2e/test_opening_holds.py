"""No ledger has a hold that could pay out an asset which it never took."""

import hashlib
import json
import shutil

import pytest
from covers import LEDGER
from harness import (
    INVALID,
    UNSETTLED,
    block_lines,
    json_lines,
    open_account,
    tallyfold,
    transfer,
    wait_for,
)
from saved_data import install, rewind_pin, unpack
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
    new = Ledger(lambda **options: make_cluster("--ledger", LEDGER, "--rules", 1, **options))
    new.open_with((saved / "state.jsonl").read_bytes())
    edit(new.genesis, 'public_key = ".*"', (saved / "key.toml").read_text().strip())
    shutil.copyfile(saved / "signing.key", new.cluster.directory / "v0/signing.key")
    rewind_pin(new.cluster, "v0")
    install(saved / "data", new.cluster, "v0")
    return new


ORPHAN = {"id": "h", "from": "gone", "to": "lost"}
SOUND = {"id": "h", "from": "a", "to": "b"}
NAMESAKE = {
    "id": "h",
    "from": "c",
    "to": "d",
}  # It is funded, and follows an orphan that has ended.
ONLY_THE_ORPHAN = 'orphan_holds = [{hold = "h", from = "gone", to = "lost"}]'


def assert_barred(cluster, name, cause):
    void, post = {"void": name}, {"post": name | {"amount": 5}}
    place = {"hold": name | {"amount": 1, "expires": 2**62}}
    before = cluster.run("export").stdout
    for operation in (void, post, place, {"group": {"reference": "", "steps": [void]}}):
        for options in ((), ("--as-blocks",)):
            lines = block_lines([[operation]])
            refused = cluster.run("submit", "-", *options, input=lines, code=UNSETTLED)
            assert cause in refused.stderr and "opening.orphan_holds" in refused.stderr
    assert cluster.run("export").stdout == before
    assert (cluster.balance("gone"), cluster.balance("lost")) == (0, 0)


def assert_pays(cluster, name):
    cluster.submit([[{"void": name}]])
    assert cluster.balance(name["from"]) == 5


def assert_only_the_sound_hold_pays(cluster):
    assert_barred(cluster, ORPHAN, "without two accounts")
    assert_pays(cluster, SOUND)


def marked(cluster):
    return {line["from"] for line in json_lines(cluster.run("export").stdout) if "orphan" in line}


def prune(cluster):
    add_below(cluster.directory / "v0/node.toml", "data_dir =", "retain_versions = 4")
    cluster.up()
    cluster.submit([[]] * 30, "--as-blocks")
    wait_for(lambda: floor_of(cluster, "v0") > 20, "the accounts' openings to be pruned")


def restart(cluster):
    cluster.down()
    cluster.up()


def test_an_earlier_releases_orphan_hold_pays_nothing(inherited):
    cluster = inherited.cluster
    prune(cluster)
    assert_barred(cluster, ORPHAN, "without two accounts")
    inherited.file.unlink()  # The members remember what it said.
    restart(cluster)
    assert_only_the_sound_hold_pays(cluster)


@pytest.mark.parametrize("pruned", [False, True])
@pytest.mark.parametrize("way_out", ["the file", "a list"])
def test_no_hold_ends_while_nothing_tells_of_the_orphans(inherited, pruned, way_out):
    cluster, contents = inherited.cluster, inherited.file.read_bytes()
    inherited.file.unlink()
    prune(cluster) if pruned else cluster.up()
    for name in (ORPHAN, SOUND):
        assert_barred(cluster, name, "cannot tell which holds are funded")
    assert marked(cluster) == {"a", "c", "gone"}
    (receipt,) = cluster.submit([[transfer("a", "b", 1)]])
    assert receipt["outcome"] == "short"  # All else still runs.

    if way_out == "the file":
        inherited.file.write_bytes(contents)
    else:
        add_below(inherited.genesis, "file =", ONLY_THE_ORPHAN)
    restart(cluster)
    assert "a" not in marked(cluster)
    assert_only_the_sound_hold_pays(cluster)


@pytest.mark.parametrize("fault", ["edited", "cannot be sorted"])
def test_nor_if_the_file_is_of_no_use(inherited, monkeypatch, fault):
    if fault == "edited":
        inherited.file.write_bytes(file_of([account("gone"), account("lost")]))
    else:
        listed = [account(f"n{number}") for number in range(400_000)]
        inherited.file.write_bytes(contents := file_of([*listed, hold("gone", "lost")]))
        digest = hashlib.sha256(contents).hexdigest()
        edit(inherited.genesis, "^file_sha256.*", f'file_sha256 = "{digest}"')
        monkeypatch.setenv("TMPDIR", str(inherited.file))  # That is no directory.
    inherited.cluster.up()
    assert_barred(inherited.cluster, ORPHAN, "cannot tell which holds are funded")


@pytest.mark.parametrize(
    ("ending", "cause"),
    [("\n", "without two accounts"), (" in part\n", "cannot tell"), ("", "cannot tell")],
)
def test_only_a_whole_note_of_the_last_release_counts(inherited, ending, cause):
    digest = hashlib.sha256(inherited.file.read_bytes()).hexdigest()
    key, value = b"h/\4gone\4losth", (5 << 64 | 2**62).to_bytes(16, "big")
    for stub in ("stub0", "stub1"):
        note = inherited.cluster.directory / stub / f"{stub}.holds"
        note.write_text(f"{key.hex()} {value.hex()}\nfile_sha256 {digest}{ending}")
    inherited.file.unlink()
    inherited.cluster.up()
    assert_barred(inherited.cluster, ORPHAN, cause)


def test_the_operators_list_frees_a_funded_hold_that_has_an_orphans_name(inherited):
    cluster = inherited.cluster
    cluster.up()
    assert_barred(cluster, NAMESAKE, "without two accounts")
    add_below(inherited.genesis, "file =", ONLY_THE_ORPHAN)
    restart(cluster)
    assert_barred(cluster, ORPHAN, "without two accounts")
    assert_pays(cluster, NAMESAKE)


def test_a_sound_ledger_that_lost_its_file_goes_on_with_an_empty_list(make_cluster):
    new = Ledger(lambda **options: make_cluster("--rules", 1, **options))
    new.open_with(file_of([account("a"), account("b"), hold("a", "b")]))
    new.start()
    new.cluster.submit([[open_account("c", 0)]])
    new.cluster.down()
    for gone in [new.file, *new.cluster.directory.glob("*/*.holds")]:
        gone.unlink()
    add_below(new.genesis, "file =", "orphan_holds = []")
    new.cluster.up()
    assert_pays(new.cluster, SOUND)

    for mistake in ("false", '["h"]', '[{hold = "h", from = "a"}]', '[{id = "h"}]'):
        edit(new.genesis, "^orphan_holds = .*", f"orphan_holds = {mistake}")
        assert ".toml, line" in tallyfold("config", "check", new.config, code=INVALID).stderr


@pytest.mark.parametrize("has_file", [True, False])
def test_no_ledger_opens_with_its_export(inherited, make_cluster, has_file):
    if not has_file:
        inherited.file.unlink()
    prune(inherited.cluster)
    assert marked(inherited.cluster) == ({"c", "gone"} if has_file else {"a", "c", "gone"})
    exported = inherited.cluster.run("export").stdout
    new = Ledger(lambda **options: make_cluster("--rules", 1, **options))
    new.open_with(exported.encode())
    assert "could not show that anybody paid for it" in new.refusal(INVALID)

    audited = [line for line in json_lines(exported) if line.get("from") != "gone"]
    new.open_with(file_of({k: v for k, v in line.items() if k != "orphan"} for line in audited))
    new.start()
    new.cluster.submit([[{"void": ORPHAN}, {"void": NAMESAKE}]])
    assert (new.cluster.balance("gone"), new.cluster.balance("c")) == (0, 5)


def test_a_node_with_no_file_prunes_though_its_oldest_version_is_lost(make_cluster):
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
    cluster.up()
    cluster.submit([[]] * 20, "--as-blocks")
    wait_for(lambda: floor_of(cluster, "v0") > 0, "pruning")
