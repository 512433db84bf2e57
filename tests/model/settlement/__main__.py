"""Sends random operations in signed batches to a new cluster while its members are killed, at first
under rules 1 and then under rules 2. It then compares the cluster with the model, and prints how
often each operation had each outcome."""

import argparse
import json
import threading
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from random import Random

import tallyfold as tf

from ..cluster import LEDGER, SEAL_INTERVAL, Cluster
from ..program import Program
from ..record import Record
from ..verdicts import PATIENCE_SECONDS, require, wait_for
from .audit import Audit
from .deals import KEYS, set_up, set_up_declared
from .operators import Operators
from .senders import Bank, Meddler

SENDS_BETWEEN_KILLS = 10
KILLS_UNDER_RULES_1 = 3  # Of one member, of three, and of all.
DISK_FAULTS = ("fail op=write times=3", "fail op=sync times=3", "fail error=full times=3")


def run_set_up(cluster: Cluster, name: str, group: tf.Group) -> None:
    with tf.Client(
        cluster.directory, name=name, signers=[*KEYS.values()], timeout_seconds=PATIENCE_SECONDS
    ) as registrar:
        (receipt,) = registrar.submit([group])
    require(receipt.ok, "rules", str(receipt))


def send_through_kills(
    cluster: Cluster,
    senders: Sequence[Bank | Meddler],
    operators: Operators,
    kills: int,
    random: Random,
) -> None:
    stop = threading.Event()
    sent = Counter(dict.fromkeys(senders, 0))

    def keep_sending(sender: Bank | Meddler) -> None:
        try:
            while not stop.is_set():
                sender.send()
                sent[sender] += 1
        finally:
            stop.set()

    def let_all_send() -> None:
        goal = Counter({each: sent[each] + SENDS_BETWEEN_KILLS for each in senders})
        wait_for(lambda: stop.is_set() or sent >= goal, "payments")

    with ThreadPoolExecutor(len(senders)) as pool:
        results = pool.map(keep_sending, senders)
        try:
            let_all_send()
            for kill in range(kills):
                operators.change(rules=1 if kill < KILLS_UNDER_RULES_1 else 2)
                if kill == KILLS_UNDER_RULES_1:
                    run_set_up(cluster, "/declared", set_up_declared())
                    for sender in senders:
                        sender.rules = 2
                harmed = random.sample(cluster.members, (1, 3, len(cluster.members))[kill % 3])
                cluster.fault(random.choice(cluster.nodes), random.choice(DISK_FAULTS))
                let_all_send()
                cluster.cut_power(*harmed[::2])
                cluster.restart(*harmed)
                let_all_send()
        finally:
            stop.set()
        list(results)


def run(cluster: Cluster, seed: int, kills: int) -> Counter[str]:
    run_set_up(cluster, "/r", set_up())
    banks = [Bank(cluster, label, Random(f"{seed}/{label}")) for label in "AB"]
    meddler = Meddler(cluster, Random(f"{seed}/meddler"))
    senders: list[Bank | Meddler] = [*banks, meddler]
    operators = Operators(cluster, Random(f"{seed}/operators"))
    send_through_kills(cluster, senders, operators, kills, Random(seed))
    last = meddler.client.header()
    for sender in senders:
        sender.client.close()

    def are_level() -> bool:
        statuses = map(cluster.status, cluster.nodes)
        return all(
            each.state == "serving" and each.storage.sealed_version >= last.version
            for each in statuses
        )

    wait_for(are_level, "every node to catch up, and to seal its history")
    for node in cluster.nodes:
        audit = Audit(cluster.connections[node], last.version, operators.founders)
        for bank in banks:
            audit.check_told(bank, last.ledger)
    cluster.check_logs()
    return audit.seen


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m tests.model.settlement", description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="a new directory, which is kept")
    parser.add_argument("--program", type=Path, default=Path("build/tallyfold"))
    parser.add_argument("--base-port", type=int, default=17000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--kills", type=int, default=2 * KILLS_UNDER_RULES_1)
    options = parser.parse_args()
    options.dir.mkdir(exist_ok=True)
    program = Program(options.program, Record(options.dir / "record.jsonl"), lambda _: None)
    with closing(Cluster(program, options.dir / "cluster")) as cluster:
        rules = "--ledger", LEDGER, "--rules", 1, "--registrar", KEYS["R"].public_key.hex()
        # No node may skip versions by taking a snapshot, since each one's history is audited.
        cluster.create(options.base_port, *rules, replay_limit_versions=10**6)
        for node in cluster.nodes:
            cluster.configure(node, seal_interval=SEAL_INTERVAL)
        cluster.restart(*cluster.nodes)
        print(json.dumps(run(cluster, options.seed, options.kills), sort_keys=True))


main()
