"""A deployment that swaps the link to a key's folder does not drop its pin."""

import shutil

from harness import INVALID, tallyfold
from test_access import edit
from test_pins import set_pin


def expect_refusal(config):
    for command in (("config", "check"), ("node",)):
        assert "set keys.pin" in tallyfold(*command, config, code=INVALID).stderr


def test_a_key_behind_a_linked_folder_needs_a_place_for_its_pin(
    make_cluster, tmp_path, monkeypatch
):
    cluster = make_cluster(validators=1)
    own, linked = cluster.directory / "v0", tmp_path / "linked"
    cluster.down()

    # Nobody can swap this link and keep the data, until that lies elsewhere.
    linked.symlink_to(own)
    tallyfold("config", "check", linked / "node.toml")
    (own / "data").symlink_to(shutil.move(own / "data", tmp_path / "data"))
    tallyfold("config", "check", own / "node.toml")
    expect_refusal(linked / "node.toml")
    with monkeypatch.context() as shell:
        shell.chdir(linked)
        shell.setenv("PWD", str(linked))
        expect_refusal("node.toml")
    (own / "data").unlink()
    shutil.move(tmp_path / "data", own / "data")

    (tmp_path / "release").mkdir()
    shutil.copy(own / "signing.key", tmp_path / "release")
    (own / "current").symlink_to(tmp_path / "release")
    edit(own / "node.toml", 'signing.key"', 'current/signing.key"')
    expect_refusal(own / "node.toml")
    tallyfold("config", "check", set_pin(cluster, own / "signing.key.pin"))
