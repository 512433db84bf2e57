"""The pin beside a validator's signing key, which shows that its data was put back."""

import os
import shutil

import pytest
from harness import DENIED, INVALID, MISMATCH, NOT_FOUND, open_account, tallyfold, wait_for
from revival import STUBS, empty, open_one, restore, start, wait_for_reason


def set_pin(cluster, path, name="v0"):
    config = cluster.directory / name / "node.toml"
    lines = [line for line in config.read_text().splitlines() if not line.startswith("pin =")]
    lines.insert(lines.index("[keys]") + 1, f'pin = "{path}"')
    config.write_text("\n".join(lines))
    return config


def test_an_old_data_directory_goes_on_only_by_a_permit(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    data = cluster.directory / "v0/data"
    cluster.submit([[open_account("kept", 1)]])
    cluster.down()
    shutil.copytree(data, tmp_path / "image")
    cluster.up()
    cluster.submit([[open_account("lost", 1)]])
    cluster.down()
    shutil.rmtree(data)
    shutil.copytree(tmp_path / "image", data)

    cluster.start("v0")
    wait_for(lambda: "blank disks" in cluster.nodes()["v0"]["reason"], "v0 to wait")
    assert "pin shows that the ledger reached version 2" in cluster.manage("permit").stderr
    cluster.up()
    cluster.kill("v0")
    cluster.up()
    assert cluster.submit([[open_account("new", 1)]])[0]["version"] == 2


@pytest.mark.parametrize("payments", [0, 1])
def test_so_does_one_whose_pin_went_with_its_folder(make_cluster, tmp_path, payments):
    cluster = make_cluster(validators=1)
    data, folder = cluster.directory / "v0/data", tmp_path / "deployed"
    for number in range(payments):
        open_one(cluster, f"kept {number}")
    cluster.down()
    folder.mkdir()
    set_pin(cluster, folder / "v0.pin")
    cluster.up()
    cluster.down()
    shutil.copytree(data, tmp_path / "image")
    cluster.up()
    open_one(cluster, "acknowledged")
    cluster.down()
    shutil.rmtree(folder)
    folder.mkdir()
    shutil.rmtree(data)
    shutil.move(tmp_path / "image", data)

    cluster.start("v0")
    wait_for_reason(cluster, "v0", "blank disks")
    assert "v0.pin is missing" in cluster.log("v0")
    cluster.manage("permit")
    cluster.up()
    assert open_one(cluster, "new") == payments + 1


def test_an_unused_permit_in_an_old_copy_overrides_no_pin(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    data = cluster.directory / "v0/data"
    cluster.submit([[open_account("early", 1)]])
    cluster.down()
    cluster.manage("permit")
    shutil.copytree(data, tmp_path / "image")
    cluster.up()
    cluster.submit([[open_account("acknowledged", 1)]])
    cluster.down()
    shutil.rmtree(data)
    shutil.copytree(tmp_path / "image", data)

    cluster.start("v0")
    ends = ("removing a permit that is older than its pin", "used its permit")
    wait_for(lambda: any(end in cluster.log("v0") for end in ends), "v0 to weigh the permit")
    assert "used its permit" not in cluster.log("v0")
    wait_for(lambda: "blank disks" in cluster.nodes()["v0"]["reason"], "v0 to wait")


@pytest.mark.parametrize("gives_up", [False, True])
def test_an_unused_going_back_in_an_old_copy_gives_up_nothing_newer(
    make_cluster, tmp_path, gives_up
):
    cluster = make_cluster(validators=1, followers=1)
    data, backups = cluster.directory / "v0/data", tmp_path / "backups"
    open_one(cluster, "early")
    cluster.run("backup", "create", "--to", backups)
    cluster.down()
    shutil.copytree(data, tmp_path / "original")
    restore(cluster, backups, "v0", "--go-back", "--last-copy")
    shutil.move(data, tmp_path / "image")
    shutil.move(tmp_path / "original", data)
    cluster.up()
    assert open_one(cluster, "acknowledged") == 2
    cluster.converge()
    cluster.down()
    shutil.rmtree(data)
    shutil.move(tmp_path / "image", data)

    cluster.start("v0")
    wait_for_reason(cluster, "v0", "blank disks")
    assert "restore it again" in cluster.manage("permit", code=DENIED).stderr
    assert not (data / "permit").exists()

    cluster.stop("v0")
    if gives_up:
        restore(cluster, backups, "v0", "--go-back", "--last-copy")
    else:
        empty(cluster, "v0")
    start(cluster, "v0", *STUBS, *([] if gives_up else ["f0"]))
    assert f"once it holds version {1 if gives_up else 2}" in cluster.manage("permit").stdout
    cluster.wait_for_state("v0", "serving")
    assert open_one(cluster, "next", "--node", "v0") == (2 if gives_up else 3)


def test_every_unused_going_back_is_denied_even_short_of_a_quorum(make_cluster, tmp_path):
    cluster, backups = make_cluster(followers=1), tmp_path / "backups"
    folders = {name: cluster.directory / name / "data" for name in ("v0", "v1", "v2", "v3")}
    open_one(cluster, "early")
    cluster.converge()
    cluster.run("backup", "create", "--to", backups)
    cluster.down()
    for name, data in folders.items():
        shutil.copytree(data, tmp_path / "original")
        restore(cluster, backups, name, "--go-back", "--last-copy")
        shutil.move(data, tmp_path / f"image-{name}")
        shutil.move(tmp_path / "original", data)
    cluster.up()
    assert open_one(cluster, "acknowledged") == 2
    cluster.converge()
    cluster.down()
    for name, data in folders.items():
        shutil.rmtree(data)
        shutil.move(tmp_path / f"image-{name}", data)

    for name in folders:
        assert f"{name} was restored to go back" in cluster.manage("permit", code=DENIED).stderr
        empty(cluster, name)
    assert "once it holds version 2" in cluster.manage("permit").stdout
    cluster.up()
    assert open_one(cluster, "next") == 3


def test_a_pin_that_cannot_be_kept_is_refused(make_cluster, tmp_path):
    cluster, other = make_cluster(validators=1), make_cluster("--ledger", "other", validators=1)
    for each in (cluster, other):
        each.submit([[open_account("alice", 1)]])
        each.down()
    (tmp_path / "secret").mkdir(mode=0o500)
    cases = [
        (other.directory / "v0/signing.key.pin", MISMATCH, "another ledger's"),
        (tmp_path / "missing/v0.pin", NOT_FOUND, "cannot keep its pin"),
        ("data/v0.pin", INVALID, "outside data_dir"),
        ("tls.key", INVALID, "ends in .pin"),
    ]
    if os.geteuid() != 0:
        cases.append((tmp_path / "secret/v0.pin", DENIED, "cannot keep its pin"))
    for path, code, words in cases:
        config = set_pin(cluster, path)
        for command in (("config", "check"), ("node",)):
            assert words in tallyfold(*command, "--config", config, code=code).stderr

    set_pin(cluster, tmp_path / "v0.pin")
    cluster.up()
    cluster.down()
    assert (tmp_path / "v0.pin").exists()


def test_a_folder_that_cannot_take_a_halt_is_named(make_cluster, tmp_path):
    cluster = make_cluster(validators=1, followers=1)
    cluster.down()
    folder = tmp_path / "state"
    config = set_pin(cluster, folder / "f0.pin", "f0")
    assert f"write {folder}" in tallyfold("config", "check", "--config", config).stderr
    cluster.up()
    assert "a restart would forget a halt" in cluster.log("f0")
    folder.mkdir()
    assert not tallyfold("config", "check", "--config", config).stderr
