"""Backups, restores and permits follow the handovers, and never go back beyond one."""

import contextlib
import json

from harness import DENIED, INVALID, spawn, tallyfold, wait_for
from revival import STUBS, empty, open_one, permit, restore, start
from saved_data import checksum
from test_cards import outsider
from test_monitoring import fetch

CORRUPT = 10


def makes_directory(path):
    with contextlib.suppress(FileExistsError):
        path.mkdir()
    return path.is_dir()


def has_closed(cluster, name):
    """Only a closing puts a header and a quorum's signatures in the first epoch's pin."""
    return (cluster.directory / name / "signing.key.pin").stat().st_size > 500


def back_up(cluster, backups):
    return json.loads(cluster.run("backup", "create", "--to", backups, "--json").stdout)["version"]


def test_a_network_that_lost_every_disk_goes_on_with_its_later_validators(make_cluster, tmp_path):
    cluster = make_cluster(validators=2)
    backups, early = tmp_path / "backups", tmp_path / "early"
    open_one(cluster, "before")
    before = back_up(cluster, backups)
    back_up(cluster, early)
    added = cluster.manage("add", "--role", "validator").stdout.strip()
    cluster.manage("remove", "v0")
    open_one(cluster, "after")
    kept = back_up(cluster, backups)
    open_one(cluster, "given up")
    cluster.down()
    tallyfold("backup", "verify", backups, "--genesis", cluster.directory / "genesis.toml")

    # The last byte is of the newest handover's last closing.
    genesis = outsider(cluster, tmp_path).directory / "genesis.toml"
    manifest = max(backups.glob("*/manifest"))
    whole = manifest.read_bytes()
    for forged in (whole[8:-1], whole[8:-1] + bytes([whole[-1] ^ 1])):
        manifest.write_bytes(checksum(forged) + forged)
        tallyfold("backup", "verify", backups, "--genesis", genesis, code=CORRUPT)
        into = "--data", tmp_path / "refused", "--genesis", genesis
        refusal = tallyfold("restore", "--from", backups, *into, code=CORRUPT)
    assert "forged or repeated closing" in refusal.stderr
    manifest.write_bytes(whole)

    # These commands have no genesis, and so know of the changes only from what they read.
    bare = tmp_path / "bare"
    going_back = "--go-back", "--yes", "--version", before
    tallyfold("restore", "--from", backups, "--data", bare, *going_back, code=DENIED)
    tallyfold("restore", "--from", backups, "--data", bare)
    tallyfold("verify", "--data", bare)
    tallyfold("backup", "create", "--data", bare, "--to", tmp_path / "again")
    for copy in bare.glob("handovers.*"):
        copy.unlink()
    tallyfold("verify", "--data", bare, code=CORRUPT)

    empty(cluster, "v1", added)
    refusal = cluster.run("restore", "--from", early, "--node", "v1", *going_back, code=DENIED)
    assert "never goes back beyond a change" in refusal.stderr
    restore(cluster, early, "v1")
    assert "never goes back beyond a change" in permit(cluster, "v1", before, code=DENIED).stderr

    empty(cluster, "v1")
    for name in ("v1", added):
        restore(cluster, tmp_path / "again", name, "--go-back", "--version", kept)
    cluster.manage("permit")
    cluster.up()
    assert cluster.balance("after", "--prove") == 1
    assert cluster.submit([[{"open": {"account": "given up", "balance": 2}}]])
    assert cluster.balance("given up", "--prove") == 2


def test_a_backup_that_ends_at_a_change_holds_its_handover(make_cluster, tmp_path):
    cluster = make_cluster(validators=2)
    keeper = outsider(cluster, tmp_path)
    open_one(cluster, "before")
    cluster.manage("remove", "v0")
    # That version's header still names the founders.
    keeper.run("backup", "create", "--node", "v1", "--to", tmp_path / "backups")
    cluster.down()

    (cluster.directory / "v0/signing.key").unlink()
    for trace in [*cluster.directory.rglob("*.cards"), *cluster.directory.rglob("*.pin")]:
        trace.unlink()
    empty(cluster, "v0", "v1")
    restore(cluster, tmp_path / "backups", "v1", "--go-back")
    assert (cluster.directory / "v1/data/handovers.a").exists()
    cluster.manage("permit")
    start(cluster, "v1", *STUBS)
    cluster.wait_for_state("v1", "serving")
    assert open_one(cluster, "after")
    assert cluster.balance("before") == 1


def test_an_epoch_that_too_many_have_closed_takes_only_permits_to_close(make_cluster, cleanup):
    cluster = make_cluster()
    before = open_one(cluster, "before")
    cluster.converge()
    backups = cluster.directory.parent / "backups"
    back_up(cluster, backups)
    # A validator that cannot write its pin does not close.
    drafts = [cluster.directory / name / "signing.key.pin.new" for name in ("v2", "v3")]

    def two_have_closed():
        return has_closed(cluster, "v0") and has_closed(cluster, "v1")

    def pins_work():
        pages = [fetch(cluster.nodes()[name], "/metrics")[1] for name in ("v2", "v3")]
        return all("\ntallyfold_pin_failing 0\n" in page for page in pages)

    def order_the_change():
        """The stub refuses it if a write was due, and has failed already."""
        for draft in drafts:
            wait_for(lambda draft=draft: makes_directory(draft), "a pin to be written")
        removal = spawn("cluster", "remove", "--dir", cluster.directory, "v3")
        cleanup.callback(removal.kill)
        wait_for(lambda: two_have_closed() or removal.poll() is not None, "two to close")
        removal.kill()
        errors = removal.communicate()[1]
        if not two_have_closed():
            assert "cannot write its pin" in errors
            for draft in drafts:
                draft.rmdir()
            wait_for(pins_work, "the pins to be written")
        return two_have_closed()

    wait_for(order_the_change, "the change to be ordered")

    # One closing comes from an answer, and the other from a pin.
    cluster.stop("v1")
    going_back = "restore", "--from", backups, "--node", "v1", "--go-back", "--yes"
    assert "has closed the epoch" in cluster.run(*going_back, code=DENIED).stderr
    assert "can only end" in permit(cluster, "v2", before, code=DENIED).stderr
    permit(cluster, "v2", before + 1, "--close", "--without", "v0", code=INVALID)
    refusal = permit(cluster, "v2", before, "--close", code=DENIED)
    assert f"is at version {before + 1}" in refusal.stderr
    assert "may close the epoch" in permit(cluster, "v2", before + 1, "--close").stdout
    drafts[0].rmdir()
    cluster.start("v1")
    assert open_one(cluster, "after") > before + 1
