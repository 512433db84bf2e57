"""A reader that is taken off the list is told why its stream ends."""

import grpc
import pytest
from harness import Cluster, tallyfold
from test_access import edit
from test_readers import Connection


def test_its_stream_ends_as_denied(bank, tmp_path):
    reader, config = tmp_path / "reader", bank.directory / "v0/node.toml"
    reader.mkdir()
    tallyfold("keygen", "--role", "client", "--dir", reader / "client", "--name", "reader")
    (reader / "genesis.toml").write_text((bank.directory / "genesis.toml").read_text())
    unlisted = config.read_text()
    edit(config, "read = []", f'read = ["{reader}/client/tls.crt"]')
    bank.run("reload", "--node", "v0")
    connection = Connection(Cluster(reader))
    stream = connection.subscribe(from_version=1)
    next(stream)
    config.write_text(unlisted)
    bank.run("reload", "--node", "v0")
    with pytest.raises(grpc.RpcError) as ended:
        next(stream)
    assert ended.value.code() == grpc.StatusCode.PERMISSION_DENIED
