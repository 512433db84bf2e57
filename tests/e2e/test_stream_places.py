"""Under a limit on tasks, listed callers and strangers share the places for streams."""

import grpc
from control_group import task_group
from harness import wait_for
from tallyfold.v1 import ledger_pb2 as pb
from test_access import edit, entry_of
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
    entry = entry_of(cluster)
    trust = grpc.ssl_channel_credentials(entry["certificate"].encode())
    options = [
        ("grpc.ssl_target_name_override", "tallyfold"),
        ("grpc.enable_http_proxy", 0),
        ("grpc.http2.bdp_probe", 0),  # Its windows stay small.
    ]
    strangers = cleanup.enter_context(grpc.secure_channel(entry["address"], trust, options))
    for _ in range(64):
        stream = strangers.unary_stream(SERVICE + "Subscribe")(request)
        cleanup.callback(stream.cancel)
        next(stream)
    node.put("k", bytes(512 << 10))  # The strangers read no more, and so stall on this.

    def is_served():
        try:
            return next(node.subscribe(from_version=1)).version == 1
        except grpc.RpcError as error:
            assert is_overloaded(error), error
            return False

    wait_for(is_served, "a place for the listed subscriber")
