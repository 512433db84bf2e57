#!/usr/bin/env python3
"""Spoils a running validator's files, and times the longest wait for a commit until each is mended.

Run it with build-venv's Python. The scrub finds the damage. A follower has the other copy.
"""

import argparse
import json
import os
import re
import shutil
import time
from pathlib import Path
from typing import Any

from statements import run
from tallyfold import Client

SECTOR = 4096
FOOTER_BYTES = 166  # Before its magic. It starts with the kind of file.
MARKS = 3
MENDED = "checked and mended|beside commits in"
# What is spoiled: one of these files, how many sectors or 0 for all, and what the log then says.
HARMS = {
    "sealed sector": ("state_03/*.sealed", 1, "parity has mended"),
    "table": ("state_04/*.sealed", 3, "damage in the sealed|made again from the logs"),
    "records": ("transactions/*.sealed", 3, "damage in the sealed|made again from the logs"),
    "page": ("state_07/pages_*", 1, "bad pages of|checked and mended"),
    "log sector": ("state_06/*.log", 1, MENDED),
    "merkle sector": ("merkle/*.log", 1, MENDED),
    "checkpoint": ("merkle/tree_08_*[0-9]", 1, MENDED),
    "base sector": ("state_09/base_[0-9]*", 1, MENDED + "|base_.* was mended"),
    "base patch": ("state_10/base_[0-9]*", 4, MENDED),
    "folder": ("state_11", 0, "repaired|checked and mended"),
}


def holds_marks(path: Path) -> bool:
    with path.open("rb") as file:
        file.seek(-3 * SECTOR, os.SEEK_END)
        last = file.read(SECTOR)
    return last[last.rindex(b"TFSEALED") - FOOTER_BYTES] == MARKS


def spoil(data: Path, pattern: str, sectors: int) -> None:
    if sectors == 0:
        shutil.rmtree(data / pattern)
        return
    if pattern.endswith(".sealed"):
        paths = [path for path in data.glob(pattern) if not holds_marks(path)]
        path, offset = max(paths, key=os.path.getsize), 0
    elif "base_" in pattern:
        path = max(data.glob(pattern), key=os.path.getsize)
        offset = path.stat().st_size // SECTOR // 2 * SECTOR
    else:
        # The end of the newest file is still in use.
        path = max(data.glob(pattern), key=os.path.getmtime)
        offset = max(path.stat().st_size // SECTOR - 2, 0) * SECTOR
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), b"\xff" * SECTOR * sectors, offset)
        os.fsync(file.fileno())


def status(options: argparse.Namespace, node: str) -> dict[str, Any]:
    return dict(
        json.loads(
            run(options.program, "status", "--cluster", options.dir, "--node", node, "--json")
        )
    )


def storage(options: argparse.Namespace) -> dict[str, Any]:
    return dict(status(options, "v0").get("storage", {}))


def counters(options: argparse.Namespace) -> dict[str, int]:
    # The follower sends little else.
    return {
        "rollbacks": int(status(options, "v0")["counters"]["rollbacks"]),
        "follower_sent_bytes": int(status(options, "f0")["counters"]["peer_sent_bytes"]),
    }


def measure(options: argparse.Namespace, harm: str | None) -> dict[str, float]:
    log = options.dir / "v0/node.log"
    seen = log.stat().st_size

    def is_mended() -> bool:
        if harm is None:
            return time.monotonic() > began + 5
        if not re.search(HARMS[harm][2].encode(), log.read_bytes()[seen:]):
            return False
        return bool(storage(options).get("damage") == [])

    before = counters(options)
    with Client(options.dir) as client:
        client.transfer("n0000000000", "n0000000001", 1)
        if harm is not None:
            spoil(options.dir / "v0/data", *HARMS[harm][:2])
        began, longest, done = time.monotonic(), 0.0, False
        while not done:
            done, sent = is_mended(), time.monotonic()
            if sent > began + 120:
                raise SystemExit(f"the {harm} was not mended")
            client.transfer("n0000000000", "n0000000001", 1)
            longest = max(longest, time.monotonic() - sent)
    grown = {name: count - before[name] for name, count in counters(options).items()}
    return {"longest_wait_ms": round(1000 * longest), "seconds": round(sent - began, 1), **grown}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="for the cluster")
    parser.add_argument("--program", default="build/tallyfold")
    parser.add_argument("--seconds", type=int, nargs="+", default=[20, 180], help="of each load")
    parser.add_argument("--rate", type=int, default=50_000)
    parser.add_argument("--accounts", type=int, default=1_000_000)
    parser.add_argument("--records", type=int, default=0)
    parser.add_argument("--retain-versions", type=int, help="on the validator")
    parser.add_argument("--seal-seconds", type=int, default=5, help="0 keeps all of the logs")
    parser.add_argument("--harms", nargs="+", choices=HARMS, default=list(HARMS))
    options = parser.parse_args()

    def cluster(command: str, *words: object) -> None:
        run(options.program, "cluster", command, "--dir", options.dir, *words)

    state = ("--accounts", options.accounts, "--records", options.records)
    cluster("up", "--validators", 1, "--followers", 1, *state, "--memory", "1GiB")
    try:
        cluster("stop", "v0")
        config = options.dir / "v0/node.toml"
        settings = (
            f'scrub_per_second = "256MiB"\nseal_interval = "{options.seal_seconds or 3600}s"\n'
        )
        if options.retain_versions:
            settings += f"retain_versions = {options.retain_versions}\n"
        text = re.sub(r"(?m)^(scrub_per_second|seal_interval) = .*$", "", config.read_text())
        config.write_text(text.replace("data_dir =", settings + "data_dir ="))
        cluster("start", "v0")
        for seconds in options.seconds:
            load = ("--seconds", seconds, "--rate", options.rate, "--quiet")
            run(options.program, "load", "--cluster", options.dir, *load)
            loaded = int(storage(options)["stores"][0]["synced"])
            # A build from before horizons has none to wait for.
            while (
                options.seal_seconds and int(storage(options).get("log_horizon", loaded)) < loaded
            ):
                measure(options, None)
            print(json.dumps({"more_transfers": seconds * options.rate}), flush=True)
            for harm in [None, *options.harms]:
                print(json.dumps({"harm": harm} | measure(options, harm)), flush=True)
    finally:
        cluster("down")


if __name__ == "__main__":
    main()
