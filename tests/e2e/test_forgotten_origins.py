"""A whole block's retry, once no validator remembers whose request made that version."""

import shutil

import grpc
from harness import transfer
from known_issues import known_issue, promised
from test_readers import Connection


def answer_to_request_7(make_cluster, tmp_path, maker):
    """The version that it gets after a restore, if request `maker` made version 1 of its block."""
    cluster, backups = make_cluster(validators=1), tmp_path / "backups"
    block = {"transactions": [transfer("a", "b", 1)], "as_block": True, "after_version": 0}
    assert Connection(cluster).call("Submit", **block, request_id=maker).version == 1
    cluster.run("backup", "create", "--to", backups, "--since", 0)
    cluster.down()
    shutil.rmtree(cluster.directory / "v0/data")
    (cluster.directory / "v0/data").mkdir()
    cluster.run("restore", "--from", backups, "--node", "v0")
    cluster.manage("permit")
    cluster.up()
    try:
        return Connection(cluster).call("Submit", **block, request_id=7).version
    except grpc.RpcError as error:
        assert "no validator can say" in error.details()
        return None


@known_issue("A whole block stays in doubt once its origin is forgotten")
def test_a_whole_blocks_retry_is_answered_after_a_restore(make_cluster, tmp_path):
    version = answer_to_request_7(make_cluster, tmp_path, maker=7)
    assert version in (None, 1)
    with promised():
        assert version == 1


def test_another_senders_block_is_never_taken_for_it(make_cluster, tmp_path):
    assert answer_to_request_7(make_cluster, tmp_path, maker=8) in (None, 2)
