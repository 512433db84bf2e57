"""A whole block's retry, once no validator remembers whose request made that version."""

import shutil

import grpc
from harness import transfer
from known_issues import known_issue, promised
from test_readers import Connection


@known_issue("A whole block stays in doubt once its origin is forgotten")
def test_a_whole_blocks_retry_is_answered_after_a_restore(make_cluster, tmp_path):
    cluster, backups = make_cluster(validators=1), tmp_path / "backups"
    block = {"transactions": [transfer("a", "b", 1)], "as_block": True, "after_version": 0}
    assert Connection(cluster).call("Submit", **block, request_id=7).version == 1
    cluster.run("backup", "create", "--to", backups, "--since", 0)
    cluster.down()
    shutil.rmtree(cluster.directory / "v0/data")
    (cluster.directory / "v0/data").mkdir()
    cluster.run("restore", "--from", backups, "--node", "v0")
    cluster.manage("permit")
    cluster.up()
    try:
        version = Connection(cluster).call("Submit", **block, request_id=7).version
    except grpc.RpcError as error:
        assert "no validator can say" in error.details()
        version = None
    with promised():
        assert version == 1
