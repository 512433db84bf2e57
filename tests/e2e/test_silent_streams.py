"""A stream that has versions to send does not stay silent."""

import grpc
from tallyfold.v1 import ledger_pb2 as pb
from test_readers import BOUND, SERVICE, SMALL_WINDOW, Connection, insist, is_overloaded, value_at


def test_a_stream_behind_stalled_ones_is_served_or_ends(make_cluster, cleanup):
    cluster = make_cluster("--memory", BOUND, validators=1)
    node, idle = Connection(cluster), Connection(cluster, SMALL_WINDOW)

    def begin(connection, version, seconds=None):
        subscribe = connection.channel.unary_stream(SERVICE + "Subscribe")
        stream = subscribe(pb.SubscribeRequest(from_version=version).SerializeToString(), seconds)
        cleanup.callback(stream.cancel)
        assert pb.VersionPart.FromString(next(stream)).version == version
        return stream

    first = node.put("small", b"").version
    for _ in range(60):
        insist(lambda: begin(idle, first))
    # Each of those takes the room in turn, and keeps it for 3.5 s.
    puts = [{"key": key, "value": value_at(1)} for key in "ab"]
    node.call("Submit", transactions=[{"write": {"puts": puts}}])
    small = node.put("small", b"").version
    reader = insist(lambda: begin(node, small, seconds=100))
    large = node.put("large", value_at(2)).version
    try:
        assert pb.VersionPart.FromString(next(reader)).version == large
    except grpc.RpcError as error:
        assert is_overloaded(error), error
