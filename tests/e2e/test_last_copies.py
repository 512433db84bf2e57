"""What `resync` and `restore` count as another copy, and how the last one is saved."""

import re
import shutil

from harness import DENIED, LOCKED, MISMATCH, NOT_FOUND, open_account, tallyfold, wait_for
from saved_data import rewind_pin
from test_sync import status_of


def pay(cluster, name, count):
    cluster.submit([[open_account(f"{name}{number}", 1)] for number in range(count)], "--as-blocks")


def test_a_peer_with_another_history_under_the_same_numbers_holds_nothing(make_cluster, tmp_path):
    cluster = make_cluster(validators=1, followers=1)
    pay(cluster, "early", 1)
    cluster.run("backup", "create", "--to", tmp_path / "backups", "--since", 0)
    cluster.down()
    data = cluster.directory / "v0/data"
    shutil.copytree(data, tmp_path / "image")
    cluster.up()
    pay(cluster, "only here", 2)
    cluster.converge()
    cluster.down()
    shutil.rmtree(data)
    (tmp_path / "image").rename(data)
    rewind_pin(cluster, "v0")
    for name in ("v0", "stub0"):
        cluster.start(name)
    pay(cluster, "other", 4)

    # A status says what is held only as of the last heartbeat.
    def reports_them():
        return int(status_of(cluster, "v0")["history"]["held"].get("last", 0)) >= 3

    wait_for(reports_them, "v0 to report its new versions")

    for command in (("resync",), ("restore", "--from", tmp_path / "backups")):
        refused = cluster.run(*command, "--node", "f0", "--yes", code=DENIED)
        assert "v0 has another history at version 3" in refused.stderr

    # The node asks for itself too, as for a request that was made before the peer went back.
    (cluster.directory / "f0/data/resync").touch()
    cluster.start("f0")
    wait_for(lambda: "the resync is withdrawn" in cluster.log("f0"), "f0 to keep its history")
    assert "has another history at version 3" in cluster.log("f0")


def test_a_node_that_stopped_short_of_a_certificate_can_be_backed_up(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    pay(cluster, "account", 9)
    cluster.run("backup", "create", "--to", tmp_path / "backups9", "--since", 0)
    genesis = ("--genesis", cluster.directory / "genesis.toml")

    # Like a catch-up, each restore leaves only the certificate of version 9. Each backup checks it.
    for newest, version in ((9, 6), (6, 3), (3, 1)):
        data, backups = tmp_path / f"data{version}", tmp_path / f"backups{version}"
        source = ("--from", tmp_path / f"backups{newest}")
        tallyfold("restore", *source, "--data", data, "--version", version, *genesis)
        tallyfold("backup", "create", "--data", data, "--to", backups, "--since", 0, *genesis)
        tallyfold("backup", "verify", backups, *genesis)


def test_a_lagging_follower_does_not_vouch_for_stores_that_cannot_be_read(make_cluster, tmp_path):
    cluster = make_cluster(validators=1, followers=1)
    pay(cluster, "early", 1)
    cluster.converge()
    cluster.run("backup", "create", "--to", tmp_path / "backups", "--since", 0)
    cluster.stop("f0")
    pay(cluster, "only here", 2)
    cluster.down()
    for marker in cluster.directory.glob("v0/data/marker.*"):
        marker.unlink()
    cluster.start("f0")
    wait_for(lambda: cluster.nodes()["f0"]["version"] == 1, "f0 to open its stores")
    for command in (("resync",), ("restore", "--from", tmp_path / "backups")):
        cluster.run(*command, "--node", "v0", "--yes", code=DENIED)


def test_a_copy_is_verified_by_its_own_stores_alone(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    pay(cluster, "account", 2)
    cluster.down()
    data, config = cluster.directory / "v0/data", cluster.directory / "v0/node.toml"
    volume, copy = tmp_path / "volume", tmp_path / "copy"
    volume.mkdir()
    (data / "events").rename(volume / "events")
    placed = f'[storage.paths]\nevents = "{volume}"'
    config.write_text(config.read_text().replace("[storage.paths]", placed))
    cluster.up()
    cluster.down()

    # Without the configuration a restore cannot reach that store, and must leave all as it was.
    tallyfold("backup", "create", "--data", data, "--to", tmp_path / "backups")
    restore = ("restore", "--from", tmp_path / "backups", "--data", data, "--yes", "--last-copy")
    tallyfold(*restore, code=NOT_FOUND)
    tallyfold("verify", "--data", data)

    shutil.copytree(data, copy)
    assert str(volume / "events") in tallyfold("verify", "--data", copy, code=LOCKED).stderr
    shutil.copytree(volume / "events", copy / "events")
    for log in volume.glob("events/*.log"):
        log.unlink()
    tallyfold("verify", "--data", copy)


def test_a_command_reaches_only_the_node_that_its_configuration_describes(make_cluster, tmp_path):
    cluster = make_cluster(validators=1, followers=1)
    drill = cluster.directory / "f0/drill.toml"
    text = (cluster.directory / "f0/node.toml").read_text()
    drill.write_text(re.sub(r"(?m)^data_dir = .*", f'data_dir = "{tmp_path / "drill"}"', text))
    for _ in ("missing", "there"):
        tallyfold("resync", "--config", drill, "--yes", "--last-copy", code=MISMATCH)
        tallyfold("halt", "show", "--config", drill, code=MISMATCH)
        (tmp_path / "drill").mkdir(exist_ok=True)


def test_a_node_that_refuses_or_does_not_answer_is_not_called_sound(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    tallyfold("keygen", "--dir", tmp_path / "stranger", "--name", "stranger", "--role", "client")
    show = ("halt", "show", "--config", cluster.directory / "v0/node.toml")
    tallyfold(*show, "--identity", tmp_path / "stranger", code=DENIED)
    cluster.pause("v0")
    try:
        tallyfold(*show, "--timeout", "1s", code=LOCKED)
    finally:
        cluster.resume("v0")
