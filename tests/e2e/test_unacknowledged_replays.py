"""A rerun or a replay, which only reads, never ends well before its payment is acknowledged."""

import threading
from contextlib import closing

from client_drivers import Go
from harness import UNAVAILABLE, block_lines, open_account, transfer, wait_for
from test_readers import Connection

PAYMENT = [transfer("alice", "bob", 7)]


def test_neither_ends_while_no_pin_holds_it(make_cluster):
    cluster = make_cluster("--allow-faults", validators=1)
    cluster.submit([[open_account("alice", 100), open_account("bob", 0)]])
    cluster.fault("v0", "fail path=signing.key.pin times=forever")
    node = Connection(cluster)
    first = node.start("Submit", transactions=[PAYMENT[0] | {"client": "payer", "sequence": 1}])
    wait_for(lambda: cluster.nodes()["v0"]["version"] == 2, "the commit")
    rerun = ("submit", "-", "--client", "payer", "--timeout", "3s")
    assert not cluster.run(*rerun, input=block_lines([PAYMENT]), code=UNAVAILABLE).stdout
    with closing(Go(cluster, [])) as go:
        assert go.balance("bob") == 0
        (expiry := threading.Timer(3, go.expire)).start()
        assert go.submit(PAYMENT, "payer", 1, "") == "in doubt"
        expiry.join()
        cluster.fault("v0", "clear")
        assert go.settle() == ["ok"]
    first.cancel()
    assert cluster.balance("bob") == 7
