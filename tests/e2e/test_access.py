"""What the gRPC port allows and refuses, seen by a plain gRPC client."""

import shutil

import grpc
import harness
import pytest
import tomllib
from harness import block_lines, open_account, tallyfold
from tallyfold.v1 import ledger_pb2

Code = grpc.StatusCode
LEDGER = ledger_pb2.DESCRIPTOR.services_by_name["Ledger"]
ADMIN_CALLS = [
    "Admin/ClearHalt",
    "Admin/Resync",
    "Admin/DropHistory",
    "Admin/Export",
    "Admin/InjectFault",
]


def entry_of(cluster, index=0):
    return tomllib.loads((cluster.directory / "genesis.toml").read_text())["validator"][index]


def connect(cluster, identity=None, trusted=0):
    """A channel to v0, as the owner of the keys in the directory `identity`."""
    keys = [(identity / name).read_bytes() for name in ("tls.key", "tls.crt")] if identity else []
    credentials = grpc.ssl_channel_credentials(
        entry_of(cluster, trusted)["certificate"].encode(), *keys
    )
    options = [("grpc.ssl_target_name_override", "tallyfold"), ("grpc.enable_http_proxy", 0)]
    return grpc.secure_channel(entry_of(cluster)["address"], credentials, options)


def call(channel, method, request=b""):
    path = method if method.startswith("/") else f"/tallyfold.v1.{method}"
    data = request if isinstance(request, bytes) else request.SerializeToString()
    return channel.unary_unary(path)(data, timeout=harness.PATIENCE_SECONDS)


def refusal(channel, method, request=b""):
    with pytest.raises(grpc.RpcError) as raised:
        call(channel, method, request)
    return raised.value


def submission(**fields):
    return ledger_pb2.SubmitRequest(transactions=[fields])


def test_each_certificate_gets_only_its_own_rights(cluster, tmp_path):
    # The stranger's certificate has the same subject as the operator's.
    tallyfold("keygen", "--dir", tmp_path / "stranger", "--name", "operator", "--role", "client")
    writes = ["Ledger/Submit", *ADMIN_CALLS]
    reads = [f"Ledger/{method.name}" for method in LEDGER.methods if method.name != "Submit"]
    for identity, refused in [
        (None, [*reads, *writes, "Peer/Call", "Peer/Link"]),
        (tmp_path / "stranger", [*reads, *writes, "Peer/Call", "Peer/Link"]),
        (cluster.directory / "v1", writes),
        (cluster.directory / "client", ["Peer/Call", "Peer/Link"]),
    ]:
        with connect(cluster, identity) as channel:
            call(channel, "Ledger/GetHeader", ledger_pb2.GetHeaderRequest(version=0))
            if "Ledger/GetAccount" not in refused:
                call(channel, "Ledger/GetAccount", ledger_pb2.GetAccountRequest(account="a"))
            for method in refused:
                assert refusal(channel, method).code() == Code.PERMISSION_DENIED, method

    lines = block_lines([[open_account("a", 1)]])
    cluster.run(
        "submit", "-", "--identity", tmp_path / "stranger", input=lines, code=harness.DENIED
    )
    assert cluster.converge()["version"] == 0


def edit(path, old, new):
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new))


def restart(cluster):
    cluster.down()
    cluster.up()


def test_readers_are_listed_or_anyone_by_choice(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    cluster.submit([[open_account("a", 1)]])
    reader, config = tmp_path / "reader", cluster.directory / "v0/node.toml"
    tallyfold("keygen", "--dir", reader, "--name", "reader", "--role", "client")
    listed = f'read = ["{reader}/tls.crt"]'
    newest = ledger_pb2.GetHeaderRequest(version=1)

    edit(config, "read = []", listed)
    restart(cluster)
    with connect(cluster, reader) as known, connect(cluster) as anonymous:
        call(known, "Ledger/GetHeader", newest)
        assert refusal(known, "Ledger/Submit").code() == Code.PERMISSION_DENIED
        assert "access.read" in refusal(anonymous, "Ledger/GetHeader", newest).details()

    edit(config, listed, 'read = "anyone"')
    restart(cluster)
    with connect(cluster) as anonymous:
        call(anonymous, "Ledger/GetHeader", newest)
        assert refusal(anonymous, "Ledger/Submit").code() == Code.PERMISSION_DENIED

    edit(config, '= "anyone"', '= "everyone"')
    assert "access.read" in tallyfold("config", "check", config, code=harness.INVALID).stderr


def test_a_member_that_denies_the_caller_is_not_called_down(make_cluster, tmp_path):
    cluster = make_cluster(validators=1, followers=1)
    cluster.stop("f0")
    # Another operator has the network's files, and none of its members' keys.
    theirs = tmp_path / "theirs"
    tallyfold("keygen", "--dir", theirs / "client", "--name", "reader", "--role", "client")
    for name in ("genesis.toml", "followers.toml"):
        shutil.copy(cluster.directory / name, theirs)
    shown = harness.json_lines(tallyfold("status", "--cluster", theirs, "--json").stdout)
    members = {member["name"]: member for member in shown}
    assert (members["v0"]["state"], members["f0"]["state"]) == ("denied", "down")
    assert "access.read" in members["v0"]["reason"]


def test_only_the_networks_files_let_a_follower_pass_on_submissions(make_cluster):
    cluster = make_cluster(validators=1, followers=1)
    followers = cluster.directory / "followers.toml"
    marked = followers.read_text()
    cluster.submit([[open_account("a", 1)]], "--node", "f0")
    lines = block_lines([[open_account("b", 1)]])

    edit(followers, "may_submit = true", "")
    restart(cluster)
    refused = cluster.run("submit", "-", "--node", "f0", input=lines, code=harness.DENIED)
    assert "may_submit" in refused.stderr

    # The follower's operator marks it in a copy of the file, which the stubs do not read.
    (cluster.directory / "f0/followers.toml").write_text(marked)
    edit(cluster.directory / "f0/node.toml", "../followers.toml", "followers.toml")
    restart(cluster)
    late = cluster.run("submit", "-", "--node", "f0", "--timeout", "2s", input=lines, code=None)
    assert late.returncode not in (0, harness.DENIED)
    cluster.submit([[open_account("c", 1)]], "--node", "v0")
    assert cluster.balance("b") is None


def test_both_ends_insist_on_tls(cluster):
    options = [("grpc.enable_http_proxy", 0)]
    with grpc.insecure_channel(entry_of(cluster)["address"], options) as channel:
        assert refusal(channel, "Ledger/GetStatus").code() == Code.UNAVAILABLE

    # A client that is given v1's certificate for v0's address gets no answer from v0.
    genesis = cluster.directory / "genesis.toml"
    first, second = (f'"{entry_of(cluster, index)["address"]}"' for index in (0, 1))
    swapped = genesis.read_text().replace(first, "@").replace(second, first).replace("@", second)
    genesis.write_text(swapped)
    cluster.run("get", "account", "a", "--node", "v1", code=harness.UNAVAILABLE)


def test_a_proof_is_checked_against_the_clients_own_genesis(cluster, tmp_path):
    genesis = (cluster.directory / "genesis.toml").read_text()
    (tmp_path / "client").symlink_to(cluster.directory / "client")
    (tmp_path / "genesis.toml").write_text(genesis.replace("accounts = 0", "accounts = 1"))
    result = tallyfold("get", "--cluster", tmp_path, "--prove", "account", "a", code=None)
    assert result.returncode == 10 and result.stdout == ""

    cluster.submit([[open_account("a", 1)]])
    first, second = (entry_of(cluster, index)["public_key"] for index in (0, 1))
    swapped = genesis.replace(first, "@").replace(second, first).replace("@", second)
    (tmp_path / "genesis.toml").write_text(swapped)
    result = tallyfold("get", "--cluster", tmp_path, "--prove", "account", "a", code=None)
    assert result.returncode == 10 and result.stdout == ""


def test_faults_need_the_flag(make_cluster):
    cluster = make_cluster(validators=1)
    assert "--allow-faults" in cluster.fault("v0", "kill", code=harness.DENIED).stderr


def test_bad_requests_are_refused_by_name(cluster):
    good = {"account": "a", "balance": 1}
    too_large = {"puts": [{"key": "k", "value": bytes((4 << 20) + 1)}]}
    invalid = [
        ("Submit", ledger_pb2.SubmitRequest()),
        ("Submit", submission()),
        ("Submit", submission(open={"account": ""})),
        ("Submit", submission(open=good, client="c")),
        ("Submit", submission(write=too_large)),
        ("Submit", submission(write={"puts": [{}], "deletes": [""]})),
        ("Submit", ledger_pb2.SubmitRequest(transactions=[{"open": good}] * 100_001)),
        ("GetAccount", ledger_pb2.GetAccountRequest(account="a" * 4097)),
        ("GetBatch", ledger_pb2.GetBatchRequest(keys=[{}])),
        ("GetBatch", ledger_pb2.GetBatchRequest(keys=[{"account": "a"}] * 10_001)),
        ("GetStatement", ledger_pb2.GetStatementRequest(key={"account": "a"}, limit=10_001)),
        ("GetReceipt", ledger_pb2.GetReceiptRequest()),
        ("GetEntries", ledger_pb2.GetEntriesRequest()),
    ]
    with connect(cluster, cluster.directory / "client") as channel:
        for method, request in invalid:
            error = refusal(channel, f"Ledger/{method}", request)
            assert error.code() == Code.INVALID_ARGUMENT, method
            assert error.details().startswith("invalid: ")
        refusal(channel, "Ledger/Submit", b"\xff" * 100)
        assert refusal(channel, "Admin/Export", b"\x0a\x01\x01").code() == Code.INVALID_ARGUMENT

        future = ledger_pb2.GetAccountRequest(account="a", version=2**64 - 1)
        assert refusal(channel, "Ledger/GetAccount", future).code() == Code.OUT_OF_RANGE
        missing = ledger_pb2.GetTransactionRequest(version=0, index=0)
        assert refusal(channel, "Ledger/GetTransaction", missing).code() == Code.NOT_FOUND
        assert cluster.converge()["version"] == 0

        largest = {"puts": [{"key": "k", "value": bytes(4 << 20)}]}
        call(channel, "Ledger/Submit", submission(write=largest))
        greedy = ledger_pb2.GetBatchRequest(keys=[{"record": "k"}] * 10_000)
        assert "fewer keys" in refusal(channel, "Ledger/GetBatch", greedy).details()


def test_streams_are_bounded_and_stalled_ones_hold_nothing_up(cluster):
    value = {"write": {"puts": [{"key": "k", "value": "AAAA" * 20_000}]}}
    with connect(cluster, cluster.directory / "client") as channel:
        subscribe = channel.unary_stream("/tallyfold.v1.Ledger/Subscribe")
        request = ledger_pb2.SubscribeRequest(from_version=0).SerializeToString()
        streams = [subscribe(request) for _ in range(64)]
        for stream in streams:
            next(stream)
        error = refusal(channel, "Ledger/Subscribe", request)
        assert error.code() == Code.RESOURCE_EXHAUSTED

        cluster.submit([[value]] * 100, "--as-blocks")
        assert cluster.converge()["version"] == 100
        parts = (ledger_pb2.VersionPart.FromString(next(streams[0])) for _ in range(100))
        assert [part.version for part in parts] == list(range(1, 101))
        cluster.stop("v0")
        assert "stopped cleanly" in cluster.log("v0")


def test_health_and_reflection(cluster):
    serving, not_serving = b"\x08\x01", b"\x08\x02"
    with connect(cluster) as channel:
        assert call(channel, "/grpc.health.v1.Health/Check") == serving
        list_services = b"\x3a\x00"
        path = "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo"
        assert b"tallyfold.v1.Ledger" in next(channel.stream_stream(path)(iter([list_services])))

    # Alone, a node cannot hear a quorum, and so never starts to serve.
    cluster.down()
    cluster.start("v0")
    cluster.wait_for_state("v0", "starting")
    with connect(cluster) as channel:
        assert call(channel, "/grpc.health.v1.Health/Check") == not_serving
    cluster.run("get", "account", "a", "--node", "v0", "--version", 0, code=harness.NOT_READY)
