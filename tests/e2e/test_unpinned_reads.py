"""What is shown of a commit that no pin holds."""

import shutil

import pytest
from harness import open_account, wait_for
from known_issues import known_issue, promised
from revival import STUBS, start
from tallyfold import Client, InDoubt, Transfer, UnsettledError


@pytest.mark.quiet
@known_issue("Old data directories take back a payment that was read before it was pinned")
def test_a_payment_that_was_proved_goes_only_by_a_permit(make_cluster, tmp_path):
    cluster = make_cluster("--allow-faults", validators=1)
    names = ["v0"]
    cluster.submit([[open_account("alice", 100), open_account("bob", 0)]], "--node", "v0")
    cluster.converge()
    cluster.down()
    for name in names:
        shutil.copytree(cluster.directory / name / "data", tmp_path / name)
    cluster.up()
    cluster.converge()
    cluster.ordering_stub()
    for name in names:
        cluster.fault(name, "fail path=signing.key.pin times=forever")
    payment = [Transfer("alice", "bob", 7)]
    with Client(cluster.directory, name="payer", timeout_seconds=3) as client:
        ending = client.send(payment)
        wait_for(lambda: cluster.balance("bob") == 7, "a proved, fresh read of the payment")
        assert client.receipt(1).ok
        assert isinstance(ending, InDoubt)
        with pytest.raises(UnsettledError):
            ending.settle()
    cluster.kill(*names, *STUBS)
    for name in names:
        shutil.rmtree(cluster.directory / name / "data")
        shutil.move(tmp_path / name, cluster.directory / name / "data")
    start(cluster, *STUBS, *names)

    def decided():
        node = cluster.nodes()["v0"]
        return node if node["state"] == "serving" or "blank disks" in node["reason"] else None

    if wait_for(decided, "v0 to serve or wait for permits")["state"] == "serving":
        balance = cluster.balance("bob")
        with promised():
            assert balance == 7
