"""Known issues of the stores and of a node's start."""

import re
from pathlib import Path

from harness import tallyfold
from known_issues import known_issue, promised
from test_mending import flip_middle, segments
from test_sync import open_accounts, pay_bob, wipe


@known_issue("A repair pauses its node")
def test_a_node_answers_while_it_repairs_an_old_version(make_cluster):
    cluster = make_cluster("--allow-faults", "--segment-size", "64KiB")
    open_accounts(cluster)
    pay_bob(cluster, 40)
    cluster.converge()
    cluster.fault("v0", "hold op=write store=transactions")
    flip_middle(segments(cluster, "v0", "transactions")[0])
    cluster.wait_for_state("v0", "recovering")
    read = cluster.run("get", "--node", "v0", "--timeout", "2s", "account", "bob", code=None)
    cluster.fault("v0", "release")
    cluster.converge()
    with promised():
        assert read.returncode == 0


@known_issue("A long list of opening accounts passes the memory bound")
def test_a_first_start_on_a_long_opening_list_stays_within_the_bound(make_cluster):
    cluster = make_cluster("--memory", "256MiB", validators=1)
    cluster.down()
    wipe(cluster, "v0")
    with open(cluster.directory / "genesis.toml", "a") as genesis:
        genesis.write("[opening.accounts]\n")
        genesis.writelines(f'"DE89-3704-0044-0532-{i:012}" = 1234567\n' for i in range(1_500_000))
    tallyfold("permit", "--config", cluster.directory / "v0/node.toml", "--version", 0)
    cluster.up()
    status = Path(f"/proc/{cluster.pid('v0')}/status").read_text()
    peak_kib = int(re.search(r"VmHWM:\s+(\d+)", status)[1])
    with promised():
        assert peak_kib <= 256 << 10
