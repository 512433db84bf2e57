"""One false validator of four cannot make a command say that a payment did not run."""

from contextlib import closing

import pytest
from covers import public_key
from harness import (
    PATIENCE_SECONDS,
    PRUNED,
    block_lines,
    json_lines,
    open_account,
    transfer,
    wait_for,
)
from relay import Refusal, Relay, failing
from tallyfold import Identity, Network
from tallyfold.v1 import ledger_pb2 as pb
from test_cards import outsider
from test_readers import Connection
from test_signing_submit import key_file

PATIENT = ("--timeout", f"{PATIENCE_SECONDS}s")
OPENINGS = [open_account("alice", 100), open_account("bob", 0)]
PAY = transfer("alice", "bob", 1)


@pytest.fixture
def with_false_v0(make_cluster, tmp_path, cleanup):
    """Gives a cluster at version 1, a client's view of it, and the relay that is v0 there."""

    def make(*options):
        cluster = make_cluster(*options)
        cluster.submit([OPENINGS], "--node", "v0")
        network, seen = Network.load(cluster.directory), outsider(cluster, tmp_path)
        keys = Identity.load(cluster.directory / "v0/tls.crt", cluster.directory / "v0/tls.key")
        real = network.endpoints[0]
        relay = cleanup.enter_context(closing(Relay(real, network.identity, keys=keys)))
        genesis = seen.directory / "genesis.toml"
        genesis.write_text(genesis.read_text().replace(real.address, relay.endpoint.address))
        return cluster, seen, relay

    return make


def read_the_past(method, request):
    if method == "GetBatch" and not request.HasField("version"):
        request.version = 1


def test_a_signed_payment_that_ran_is_not_called_unsigned(with_false_v0):
    cluster, seen, relay = with_false_v0("--rules", 1, "--registrar", public_key("R"))
    stripped = []

    def send_the_last_alone(method, request):
        read_the_past(method, request)
        if method == "Submit" and not stripped:
            reply = Connection(cluster).call("Submit", transactions=request.transactions[-1:])
            stripped.extend(reply.receipts)

    def show_that_copy(method, reply):
        if method == "Submit":
            reply.receipts[-1].CopyFrom(stripped[0])

    relay.rewrite, relay.tamper = send_the_last_alone, show_that_copy
    lines = [open_account(name, 1) for name in ("carol", "dave")]
    receipts = seen.submit([lines], "--client", "/pay", "--sign", key_file(seen, "R"))
    assert [receipt["outcome"] for receipt in receipts] == ["ok", "ok"]


def test_a_payment_that_ran_is_not_called_out_of_order(with_false_v0):
    cluster, seen, relay = with_false_v0()
    first, second = (PAY | {"client": "teller", "sequence": number} for number in (1, 2))
    early = Connection(cluster).call("Submit", transactions=[second])
    cluster.submit([[first]])

    def read_before_the_first(method, request):
        if method == "GetBatch" and not request.HasField("version"):
            request.version = early.version

    relay.rewrite = read_before_the_first
    relay.tamper = lambda method, reply: method == "Submit" and reply.CopyFrom(early)
    assert [receipt["outcome"] for receipt in seen.submit([[second]])] == ["ok"]


def test_an_old_version_does_not_make_a_used_number_unused(with_false_v0):
    cluster, seen, relay = with_false_v0()
    cluster.submit([[PAY]], "--client", "teller")
    relay.rewrite = read_the_past
    assert seen.run("receipt", *PATIENT, "teller", 1).stdout.endswith(": ok\n")


def test_an_error_does_not_make_a_pruned_number_unused(with_false_v0):
    cluster, seen, relay = with_false_v0("--retain", 5)
    cluster.submit([[PAY]], "--client", "teller")

    def is_pruned():
        cluster.submit([[open_account("x" * 4000, 1)] * 20] * 5, "--as-blocks")
        return cluster.run("receipt", "teller", 1, code=None).returncode == PRUNED

    wait_for(is_pruned, "pruning")
    relay.rewrite = failing("GetReceipt", Refusal("not_found"))
    seen.run("receipt", *PATIENT, "teller", 1, code=PRUNED)


def test_version_zero_is_not_taken_without_proof(with_false_v0):
    cluster, seen, relay = with_false_v0("--rules", 1)
    cluster.submit([[PAY]], "--client", "teller")

    def claim_version_zero(method, reply):
        if method == "GetBatch":
            reply.CopyFrom(pb.GetBatchReply(entries=[{}] * len(reply.entries)))

    relay.tamper = claim_version_zero
    listed = seen.run("statement", *PATIENT, "--json", "--entries", "account", "bob")
    assert [entry["balance"] for entry in json_lines(listed.stdout)] == [1, 0]
    seen.run("receipt", *PATIENT, "teller", 1)
    seen.run("submit", "-", *PATIENT, input=block_lines([[{"group": {"steps": [PAY]}}]]))
