"""A node seals its history by itself, and the API's old reads then come from the sealed files."""

import random

from harness import tallyfold, transfer, wait_for
from test_monitoring import fetch
from test_readers import Connection
from test_sync import status_of
from test_volumes import add_below

PAYER, PAYEE = "n0000000000", "n0000000001"
VERSIONS = 100
LOGGED_VERSIONS = 64


def seal_all(cluster, name):
    """Lets a stopped node replace its logs with sealed files, and stops it again."""
    config = cluster.directory / name / "node.toml"
    settings = config.read_text()
    config.write_text(settings.replace('seal_interval = "1h"', 'seal_interval = "1s"'))
    cluster.start(name)
    last = cluster.converge()["version"]

    def horizon():
        return int(status_of(cluster, name)["storage"]["log_horizon"])

    wait_for(lambda: horizon() >= last - LOGGED_VERSIONS, "the logs to go")
    cluster.stop(name)
    config.write_text(settings)


def test_old_values_and_receipts_come_from_sealed_files(make_cluster):
    cluster = make_cluster("--accounts", 100, "--memory", "256MiB", validators=1)
    node = Connection(cluster)
    for sequence in range(1, VERSIONS + 1):
        payment = transfer(PAYER, PAYEE, 1) | {"client": "busy", "sequence": sequence}
        node.call("Submit", transactions=[payment])
    reads = [
        # While the logs hold a version too, they give its value, and the files its changes.
        lambda: (
            node.call("GetBatch", keys=[{"account": PAYER}], version=5).entries[0],
            list(node.call("GetStatement", key={"account": PAYER}, version=5).changes),
        ),
        lambda: node.call("GetReceipt", client="busy", sequence=5).receipt,
    ]
    unsealed = [read() for read in reads]

    # More than a sixteenth of the memory, so that it does not wait for the minute.
    for number in range(40):
        puts = [{"key": f"doc{n}", "value": random.randbytes(50_000).hex()} for n in range(10)]
        cluster.submit([[{"write": {"puts": puts}, "client": "filer", "sequence": number + 1}]])
    wait_for(lambda: node.call("GetStatus").storage.sealed_version >= VERSIONS, "sealing")
    cluster.stop("v0")
    cluster.start("v0")
    cluster.converge()
    node = Connection(cluster)

    for read, answer in zip(reads, unsealed, strict=True):
        before = node.call("GetStatus").counters["sealed_reads"]
        assert read() == answer
        assert node.call("GetStatus").counters["sealed_reads"] > before
    assert "through version" in cluster.run("status", "--node", "v0").stdout
    assert "\ntallyfold_sealed_version 1" in fetch(cluster.nodes()["v0"], "/metrics")[1]


def test_a_quiet_node_gets_the_space_of_its_logs_back(make_cluster):
    cluster = make_cluster("--accounts", 100, "--memory", "256MiB", validators=1)
    node = Connection(cluster)
    for _ in range(4 * VERSIONS):
        node.call("Submit", transactions=[transfer(PAYER, PAYEE, 1)])

    def proved():
        keys = [{"account": PAYER}]
        return Connection(cluster).call("GetBatch", keys=keys, version=5, prove=True).entries

    def log_blocks():
        return sum(path.stat().st_blocks for path in data.glob("*/*.log"))

    data = cluster.directory / "v0/data"
    answer, blocks = proved(), log_blocks()
    cluster.stop("v0")
    add_below(cluster.directory / "v0/node.toml", "data_dir =", 'seal_interval = "1s"')
    cluster.start("v0")
    wait_for(lambda: log_blocks() < blocks / 3, "the logs to shrink")
    cluster.stop("v0")
    tallyfold("verify", "--data", data)
    cluster.start("v0")
    cluster.converge()
    assert proved() == answer
