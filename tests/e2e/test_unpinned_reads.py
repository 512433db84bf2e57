"""No client is shown a commit that old data directories could take back with no permit."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import NOT_YET_COMMITTED, PATIENCE_SECONDS, open_account, transfer, wait_for
from tallyfold import Client, InDoubt, Transfer
from test_command_output import verify_proof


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


def test_a_proof_stays_true_if_its_certificates_version_is_taken_back(make_cluster, tmp_path):
    cluster = make_cluster("--allow-faults", validators=1)
    data, saved = cluster.directory / "v0/data", tmp_path / "proof"
    pinned = cluster.submit([[open_account("alice", 100), open_account("bob", 0)]])[-1]["version"]
    cluster.down()
    shutil.copytree(data, tmp_path / "image")
    cluster.up()
    cluster.fault("v0", "fail path=signing.key.pin times=forever")
    with Client(cluster.directory, timeout_seconds=PATIENCE_SECONDS) as reader:
        with Client(cluster.directory, name="payer", timeout_seconds=3) as payer:
            assert isinstance(payer.send([Transfer("alice", "bob", 7)]), InDoubt)
        wait_for(lambda: cluster.nodes()["v0"]["version"] == pinned + 1, "the commit to go on")
        shown = cluster.run("get", "--save", saved, "account", "bob").stdout
        assert reader.balance("bob").value == 0

        for name in ("v0", "stub0", "stub1"):
            cluster.kill(name)
        shutil.rmtree(data)
        shutil.move(tmp_path / "image", data)
        cluster.up()
        assert cluster.submit([[transfer("alice", "bob", 2)]])[0]["version"] == pinned + 1
        assert reader.balance("bob").value == 2
    assert f"at version {pinned}: balance 0" in shown and f"on version {pinned + 1}" in shown
    assert verify_proof(cluster, saved) == shown
    assert cluster.balance("bob", "--version", pinned, "--prove") == 0
