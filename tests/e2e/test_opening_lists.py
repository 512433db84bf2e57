"""A genesis that lists millions of accounts is built within the bound, or refused."""

import pytest
from harness import INVALID, tallyfold
from test_readers import SANITIZED, Connection
from test_sync import wipe

ACCOUNTS = 1_500_000


def name(index):
    return f"DE89-3704-0044-0532-{index:012}"


def with_long_list(make_cluster, memory):
    cluster = make_cluster("--memory", memory, validators=1)
    cluster.down()
    wipe(cluster, "v0")
    with open(cluster.directory / "genesis.toml", "a") as genesis:
        genesis.write("[opening.accounts]\n")
        genesis.writelines(f'"{name(i)}" = {1_000_000 + i}\n' for i in range(ACCOUNTS))
    return cluster


@pytest.mark.skipif(SANITIZED, reason="a sanitizer takes memory of its own")
def test_a_first_start_on_a_long_opening_list_stays_within_the_bound(make_cluster):
    cluster = with_long_list(make_cluster, "256MiB")
    tallyfold("permit", "--config", cluster.directory / "v0/node.toml", "--version", 0)
    cluster.up()
    node = Connection(cluster)
    for index in range(0, ACCOUNTS, 49_999):
        assert node.call("GetAccount", account=name(index)).entry.balance == 1_000_000 + index
    node.check_peak()


def test_a_list_that_cannot_fit_is_refused_with_the_memory_that_it_needs(make_cluster):
    config = with_long_list(make_cluster, "192MiB").directory / "v0/node.toml"
    assert "lists need 225MiB" in tallyfold("node", "--config", config, code=INVALID).stderr
