"""No choice of names takes a repair past the memory bound."""

import base64
import hashlib
import itertools
import random
import re
import shutil
from pathlib import Path

from harness import wait_for
from test_sync import data_of, floor_of


def is_in_the_crowd(name):
    return hashlib.sha256(f"r/{name}".encode()).digest()[:2] == b"\x48\x00"


def test_a_shard_whose_large_records_share_a_prefix_is_fetched_in_parts(make_cluster):
    cluster = make_cluster("--retain", 20, "--memory", "256MiB", validators=1, followers=1)
    for name in itertools.islice(filter(is_in_the_crowd, itertools.count()), 30):
        put = {"key": str(name), "value": base64.b64encode(random.randbytes(4 << 20)).decode()}
        cluster.submit([[{"write": {"puts": [put]}}]])
    cluster.submit([[]] * 150, "--as-blocks")
    wait_for(lambda: floor_of(cluster, "f0") > 100, "pruning")
    cluster.stop("f0")
    shutil.rmtree(data_of(cluster, "f0") / "state_04")
    cluster.start("f0")
    cluster.wait_for_state("f0", "serving")
    peak = re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{cluster.pid('f0')}/status").read_text())
    assert int(peak[1]) <= 256 << 10
