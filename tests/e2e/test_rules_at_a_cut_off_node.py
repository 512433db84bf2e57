"""A node that is behind does not judge a request by rules that have changed since."""

import grpc
import pytest
from harness import open_account
from tallyfold import Network
from tallyfold.v1 import ledger_pb2 as pb
from test_members import members, submit
from test_readers import SERVICE


def test_a_cut_off_node_does_not_call_a_valid_request_invalid(make_cluster, tmp_path):
    cluster = make_cluster("--allow-faults", validators=1, followers=1)
    cluster.fault("f0", "partition peers=all")
    members(cluster, "v0", "propose", "--rules", 1, proposal := tmp_path / "rules.toml")
    members(cluster, "v0", "sign", "--yes", proposal)
    submit(cluster, "v0", proposal)

    network = Network.load(cluster.directory)
    follower, identity = network.endpoints[1], network.identity
    keys = grpc.ssl_channel_credentials(
        follower.certificate, identity.private_key, identity.certificate
    )
    options = [("grpc.ssl_target_name_override", "tallyfold"), ("grpc.enable_http_proxy", 0)]
    request = pb.SubmitRequest(transactions=[{"group": {"steps": [open_account("new", 5)]}}])
    with grpc.secure_channel(follower.address, keys, options) as channel:
        grpc.channel_ready_future(channel).result()
        with pytest.raises(grpc.RpcError) as failed:
            channel.unary_unary(SERVICE + "Submit")(request.SerializeToString(), timeout=2)
    assert failed.value.code() != grpc.StatusCode.INVALID_ARGUMENT
