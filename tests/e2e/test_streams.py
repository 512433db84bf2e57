"""Where a stream may resume, when it must end, and how large its parts are."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import asdict, replace

import grpc
import pytest
from harness import PATIENCE_SECONDS
from relay import Relay
from saved_data import rewind_pin
from tallyfold import (
    Client,
    DivergedError,
    Header,
    Network,
    NotYetCommittedError,
    Open,
    UnavailableError,
    Write,
)
from test_readers import MIB, Connection, transactions_in

STOCK_LIMIT = ("grpc.max_receive_message_length", 4 * MIB)


def refusal(stream):
    with pytest.raises(grpc.RpcError) as refused:
        next(stream)
    return refused.value.details().partition(":")[0]


def test_a_stream_resumes_only_on_the_history_that_it_left(make_cluster, tmp_path):
    cluster = make_cluster(validators=1)
    data, image = cluster.directory / "v0/data", tmp_path / "image"

    def restart(between):
        cluster.down()
        between()
        cluster.up()

    def go_back():
        shutil.rmtree(data)
        shutil.copytree(image, data)
        rewind_pin(cluster, "v0")

    with Client(cluster.directory) as client:
        client.open("kept")
        kept = client.header()
    restart(lambda: shutil.copytree(data, image))
    with Client(cluster.directory) as client:
        client.open("lost")
        client.open("lost too")
        saved = Header.from_bytes(list(client.blocks(after=kept, last=3))[-1].header.to_bytes())
        assert saved == client.header(3)
    restart(go_back)

    node = Connection(cluster)
    with Client(cluster.directory) as client, Client(cluster.directory, verify=False) as trusting:
        for start in ({"first": 4}, {"after": saved}):
            with pytest.raises(NotYetCommittedError):
                next(client.blocks(**start))
        # The new history reaches the saved version, and then passes it.
        client.open("new")
        for account in ("level", "beyond"):
            client.open(account)
            assert refusal(node.subscribe(after=asdict(saved))) == "mismatch"
            for reader in (client, trusting):
                with pytest.raises(DivergedError):
                    next(reader.blocks(after=saved))
        assert next(client.blocks(after=kept)).transactions[0].operation == Open("new")

    def ignore_the_header(method, request):
        request.ClearField("after")
        request.from_version = saved.version + 1

    network = Network.load(cluster.directory)
    with closing(Relay(network.endpoints[0], network.identity)) as relay:
        relay.rewrite = ignore_the_header
        careless = replace(network, endpoints=[relay.endpoint])
        with Client(careless) as client, pytest.raises(DivergedError):
            next(client.blocks(after=saved))

    assert refusal(node.subscribe(after=asdict(kept), from_version=2)) == "invalid"
    assert refusal(node.subscribe(after={"version": 1})) == "invalid"


def test_a_stream_from_a_node_that_is_cut_off_ends(make_cluster):
    cluster = make_cluster("--allow-faults")
    network = Network.load(cluster.directory)
    node = Connection(cluster)
    node.put("k", b"")
    stream = node.subscribe(from_version=1)
    assert next(stream).version == 1
    cluster.fault("v0", "partition")
    with ThreadPoolExecutor() as threads:
        try:
            ended = threads.submit(refusal, stream)
            with Client(
                replace(network, endpoints=network.endpoints[:1]), timeout_seconds=2
            ) as cut:
                with pytest.raises(UnavailableError):
                    threads.submit(next, cut.blocks(2)).result(PATIENCE_SECONDS)
            assert ended.result(PATIENCE_SECONDS) == "unavailable"
        finally:
            stream.cancel()
    # What it holds, it still sends.
    assert [part.version for part in node.subscribe(from_version=0, to_version=1)] == [0, 1]


def test_the_python_client_gives_up_on_nodes_that_are_all_paused(make_cluster):
    cluster = make_cluster(validators=1)
    cluster.pause("v0")
    try:
        with (
            ThreadPoolExecutor() as threads,
            Client(cluster.directory, attempt_seconds=0.2, timeout_seconds=1) as client,
            pytest.raises(UnavailableError),
        ):
            threads.submit(next, client.blocks(1)).result(PATIENCE_SECONDS)
    finally:
        cluster.resume("v0")


def test_every_part_fits_a_stock_client(make_cluster):
    cluster = make_cluster(validators=1)
    sizes = [10, 400_000, 400_000, 4 * MIB, 10, MIB // 2, 2_200_000]
    writes = [Write({"k": bytes([n]) * size}) for n, size in enumerate(sizes)]
    writes.append(Write({f"{n}": b"" for n in range(60_000)}))
    with Client(cluster.directory, timeout_seconds=PATIENCE_SECONDS) as client:
        version = client.submit(writes)[0].version
    asked = {"from_version": version, "to_version": version, "prove": True}
    whole = list(transactions_in(Connection(cluster).subscribe(**asked, whole_transactions=True)))
    assert len(whole) == len(writes)

    stock = Connection(cluster, STOCK_LIMIT)
    for index in (0, 3, len(writes)):
        parts = list(stock.subscribe(**asked, from_index=index))
        assert max(part.ByteSize() for part in parts) < MIB + 4096
        assert list(transactions_in(parts)) == whole[index:]
        assert [part.last for part in parts] == [False] * (len(parts) - 1) + [True]
