"""A running node fetches lost marks from its peers."""

from harness import tallyfold, transfer, wait_for
from test_readers import Connection
from test_sealing import PAYEE, PAYER, VERSIONS, seal_all
from test_sync import data_of
from test_volumes import add_below

# Where a description lies before the end of its file, with the footer, a checksum and parity.
DESCRIPTION = -(174 + 8 + 2 * 4096)
MARKS = 3


def first_marks(data):
    """The files of marks that start with version 1."""
    found = []
    for path in data.glob("state_*/*.sealed"):
        try:
            description = path.read_bytes()[DESCRIPTION:]
        except FileNotFoundError:
            continue
        if description[0] == MARKS and int.from_bytes(description[34:42], "big") == 1:
            found.append(path)
    return found


def test_lost_marks_come_back(make_cluster):
    cluster = make_cluster("--accounts", 200_000, validators=1, followers=1)
    node = Connection(cluster)
    for _ in range(VERSIONS):
        node.call("Submit", transactions=[transfer(PAYER, PAYEE, 1)])
    cluster.converge()
    cluster.stop("f0")
    add_below(cluster.directory / "f0/node.toml", "data_dir =", 'seal_interval = "1h"')
    seal_all(cluster, "f0")
    cluster.start("f0")
    cluster.converge()

    data = data_of(cluster, "f0")
    lost = first_marks(data)
    assert len(lost) == 16
    for path in lost:
        path.unlink()
    wait_for(lambda: len(first_marks(data)) == 16, "the marks to be fetched")
    cluster.run("get", "--node", "f0", "--version", 5, "--prove", "account", PAYER)
    cluster.stop("f0")
    tallyfold("verify", "--data", data)
