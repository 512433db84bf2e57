"""A reader that is taken off the list is told why its calls end."""

import grpc
import pytest
from harness import Cluster, tallyfold, wait_for
from test_access import edit
from test_readers import Connection


class Reader:
    def __init__(self, cluster, folder):
        self.cluster, self.folder = cluster, folder
        self.config = cluster.directory / "v0/node.toml"
        self.unlisted = self.config.read_text()
        tallyfold("keygen", "--role", "client", "--dir", folder / "client", "--name", "reader")
        (folder / "genesis.toml").write_text((cluster.directory / "genesis.toml").read_text())

    def admit(self):
        edit(self.config, "read = []", f'read = ["{self.folder}/client/tls.crt"]')
        self.cluster.run("reload", "--node", "v0")
        return Connection(Cluster(self.folder))

    def withdraw(self):
        self.config.write_text(self.unlisted)
        self.cluster.run("reload", "--node", "v0")


def test_its_stream_ends_as_denied(bank, tmp_path):
    reader = Reader(bank, tmp_path / "reader")
    connection = reader.admit()
    stream = connection.subscribe(from_version=1)
    next(stream)
    reader.withdraw()
    with pytest.raises(grpc.RpcError) as ended:
        next(stream)
    assert ended.value.code() == grpc.StatusCode.PERMISSION_DENIED


def test_so_does_a_read_that_waits_for_a_quorum(make_cluster, tmp_path):
    cluster = make_cluster(validators=2)
    reader = Reader(cluster, tmp_path / "reader")
    cluster.stop("v1")

    def ending_of_a_read():
        connection = reader.admit()
        read = connection.start("GetAccount", account="a")
        connection.call("GetStatus")  # It follows the read on one connection.
        reader.withdraw()
        # On a busy machine the node may give the read up before the reload.
        return not read.details().startswith("unavailable:") and read.code()

    assert (
        wait_for(ending_of_a_read, "a reload to meet a read") == grpc.StatusCode.PERMISSION_DENIED
    )
