"""A deployment that swaps the link to a key's folder does not drop its pin."""

import shutil

from harness import INVALID, tallyfold, wait_for
from known_issues import known_issue, promised
from revival import STUBS, open_one, start
from test_access import edit


@known_issue("A key in a linked folder loses its pin at a deployment")
def test_a_key_behind_a_linked_folder_keeps_its_pin(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    own = cluster.directory / "v0"

    def deploy(release):
        (tmp_path / release).mkdir()
        shutil.copy(own / "signing.key", tmp_path / release)
        (own / "current").unlink(missing_ok=True)
        (own / "current").symlink_to(tmp_path / release)

    def decided():
        node = cluster.nodes()["v0"]
        return node if node["state"] == "serving" or "blank disks" in node["reason"] else None

    open_one(cluster, "early")
    cluster.down()
    shutil.copytree(own / "data", tmp_path / "image")
    deploy("release1")
    edit(own / "node.toml", 'signing.key"', 'current/signing.key"')
    checked = tallyfold("config", "check", own / "node.toml", code=None)
    if checked.returncode == INVALID and "keys.pin" in checked.stderr:
        return
    cluster.up()
    open_one(cluster, "acknowledged")
    cluster.down()
    deploy("release2")
    shutil.rmtree(own / "data")
    shutil.move(tmp_path / "image", own / "data")
    start(cluster, *STUBS, "v0")
    if wait_for(decided, "v0 to serve or wait for a permit")["state"] == "serving":
        balance = cluster.balance("acknowledged")
        with promised():
            assert balance == 1
