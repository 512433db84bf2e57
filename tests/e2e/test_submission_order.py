"""One node orders its submissions as it received them."""

from harness import wait_for
from tallyfold.v1 import ledger_pb2 as pb
from test_readers import Connection


def test_a_whole_block_with_no_after_version_takes_its_place_without_a_quorum(cluster):
    node = Connection(cluster)
    node.call("Submit", transactions=[{"open": {"account": "alice", "balance": 10}}])
    cluster.pause("v2")
    cluster.pause("v3")
    try:
        block = node.start("Submit", transactions=[{"open": {"account": "bob"}}], as_block=True)
        wait_for(lambda: node.call("GetStatus").gauges["pending_submissions"], "the block to queue")
        transfer = {"from": "alice", "to": "bob", "amount": 5}
        payment = node.start(
            "Submit", transactions=[{"transfer": transfer, "client": "teller", "sequence": 1}]
        )
    finally:
        cluster.resume("v2")
        cluster.resume("v3")
    assert payment.result().receipts[0].outcome == pb.OUTCOME_OK
    assert payment.result().receipts[0].version > block.result().version
