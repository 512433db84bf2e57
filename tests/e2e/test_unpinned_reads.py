"""No client is shown a commit that old data directories could take back with no permit."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import NOT_YET_COMMITTED, PATIENCE_SECONDS, open_account, wait_for
from tallyfold import Client, InDoubt, Transfer


@pytest.mark.quiet
def test_a_payment_is_shown_only_once_it_is_pinned(make_cluster, cleanup):
    cluster = make_cluster("--allow-faults", validators=1)
    opened = cluster.submit([[open_account("alice", 100), open_account("bob", 0)]])
    paid = opened[-1]["version"] + 1
    pool = cleanup.enter_context(ThreadPoolExecutor())
    reader = cleanup.enter_context(Client(cluster.directory, timeout_seconds=PATIENCE_SECONDS))
    streamed = pool.submit(lambda: next(iter(reader.blocks(paid))))
    cleanup.callback(cluster.fault, "v0", "clear")

    cluster.fault("v0", "fail path=signing.key.pin times=forever")
    with Client(cluster.directory, name="payer", timeout_seconds=3) as payer:
        assert isinstance(payer.send([Transfer("alice", "bob", 7)]), InDoubt)
    wait_for(lambda: cluster.nodes()["v0"]["version"] == paid, "the commit to go on")
    assert cluster.balance("bob") == 0
    assert reader.receipt(1, client="payer") is None
    cluster.run("get", "account", "bob", "--version", paid, "--node", "v0", code=NOT_YET_COMMITTED)
    assert not streamed.done()

    waiting = pool.submit(cluster.balance, "bob", "--version", paid, "--node", "v0")
    time.sleep(1)
    cluster.fault("v0", "clear")
    assert waiting.result(PATIENCE_SECONDS) == 7
    streamed.result(PATIENCE_SECONDS)
    assert cluster.balance("bob") == 7
    assert reader.receipt(1, client="payer").ok
