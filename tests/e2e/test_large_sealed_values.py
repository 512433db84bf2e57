"""Reads of sealed versions keep within the memory bound, however large the values beside them."""

import base64
import random
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from test_readers import Connection
from test_sealing import seal_all
from test_volumes import add_below


def test_a_crowd_of_old_reads_beside_large_records_keeps_within_the_bound(make_cluster):
    cluster = make_cluster("--accounts", 100, "--memory", "192MiB", validators=1)
    for name in range(12):
        put = {"key": str(name), "value": base64.b64encode(random.randbytes(3 << 20)).decode()}
        cluster.submit([[{"write": {"puts": [put]}}]])
    cluster.submit([[]] * 80, "--as-blocks")
    cluster.stop("v0")
    add_below(cluster.directory / "v0/node.toml", "data_dir =", 'seal_interval = "1h"')
    seal_all(cluster, "v0")
    cluster.start("v0")
    cluster.converge()
    node = Connection(cluster)

    def is_answered(number):
        key = (
            {"record": b"%d" % (number % 12)} if number % 5 == 0 else {"account": f"n{number:010}"}
        )
        if number % 3 == 0:
            call = node.start("GetStatement", key=key, version=20)
        else:
            call = node.start("GetBatch", keys=[key], version=20, prove=number % 3 == 1)
        refusal = call.exception()
        assert refusal is None or refusal.details().startswith("overloaded: ")
        return refusal is None

    with ThreadPoolExecutor(50) as readers:
        assert sum(readers.map(is_answered, range(100))) > 0
    peak = re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{cluster.pid('v0')}/status").read_text())
    assert int(peak[1]) <= 192 << 10
