"""Under a limit on tasks, listed callers and strangers share the places for streams."""

import grpc
from control_group import task_group
from harness import wait_for
from tallyfold.v1 import ledger_pb2 as pb
from test_access import connect, edit
from test_readers import SERVICE, Connection, is_overloaded


def test_strangers_stalled_streams_make_way_for_a_listed_subscriber(make_cluster, cleanup):
    cluster = make_cluster("--memory", "2GiB", validators=1)
    cluster.stop("v0")
    edit(cluster.directory / "v0/node.toml", "read = []", 'read = "anyone"')
    group = cleanup.enter_context(task_group(256))
    cleanup.callback(cluster.manage, "stop", "v0", code=None)
    group.run("cluster", "start", "--dir", cluster.directory, "v0")
    cluster.converge()
    node = Connection(cluster)
    node.put("k", b"v")

    request = pb.SubscribeRequest(from_version=1).SerializeToString()
    strangers = cleanup.enter_context(connect(cluster))
    for _ in range(64):
        stream = strangers.unary_stream(SERVICE + "Subscribe")(request)
        cleanup.callback(stream.cancel)
        next(stream)

    def is_served():
        node.put("k", bytes(256 << 10))  # The strangers read no more, and so stall in the end.
        try:
            return next(node.subscribe(from_version=1)).version == 1
        except grpc.RpcError as error:
            assert is_overloaded(error), error
            return False

    wait_for(is_served, "a place for the listed subscriber")
