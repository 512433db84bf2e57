import contextlib
import itertools
import shutil

import pytest

pytest.register_assert_rewrite("gateways", "harness")

from harness import Cluster, open_account, reserved_ports  # noqa: E402

# What a member prints when an assertion or a sanitizer ends it.
CRASH_SIGNS = ("check failed", "Sanitizer", "runtime error:", "terminate called")

# Tests whose file or name holds one of these words take half a minute or more. They begin first, so
# that no worker is left alone with one at the end. A word that matches nothing does no harm.
LONG = (
    "its_own_volume",
    "filling_in",
    "block_limit",
    "TestMemory",
    "takes_slowly",
    "freeing_space",
    "test_model",
    "long_in_crossing",
    "edges_to_the_same_roots",
)


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: not any(word in item.nodeid for word in LONG))


def retire(cluster):
    cluster.manage("down", code=None)
    logs = {path: path.read_text(errors="replace") for path in cluster.directory.glob("*/node.log")}
    for path, text in sorted(logs.items()):
        print(f"--- {path}", *text.splitlines()[-25:], sep="\n")  # Shown if the test failed.
    for data in cluster.directory.glob("*/data"):
        shutil.rmtree(data)
    assert not [path for path, text in logs.items() if any(sign in text for sign in CRASH_SIGNS)]


@pytest.fixture
def cleanup():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def base_port(cleanup):
    return cleanup.enter_context(reserved_ports())


@pytest.fixture
def adopt(cleanup):
    """Gives a Cluster for a directory, and stops its members when the test ends."""

    def adopt(directory):
        cluster = Cluster(directory)
        cleanup.callback(retire, cluster)
        return cluster

    return adopt


@pytest.fixture
def make_cluster(tmp_path, cleanup, adopt):
    """Starts a cluster, with any options of `cluster up`."""
    numbers = itertools.count()

    def make(*options, validators=4, followers=0):
        port = cleanup.enter_context(reserved_ports())
        cluster = adopt(tmp_path / f"cluster{next(numbers)}")
        shape = ("--validators", validators, "--followers", followers, "--threads", 2)
        cluster.up(*shape, "--base-port", port, *options)
        return cluster

    return make


@pytest.fixture
def cluster(make_cluster):
    """Four validators and a follower at version 0, which accept fault commands."""
    return make_cluster("--allow-faults", followers=1)


@pytest.fixture
def bank(make_cluster):
    """One validator, a follower and three accounts."""
    cluster = make_cluster(validators=1, followers=1)
    accounts = [open_account("alice", 1000), open_account("bob", 0), open_account("carol", 0)]
    cluster.submit([accounts], "--node", "v0")  # A copy sent to a second node could make version 2.
    return cluster
