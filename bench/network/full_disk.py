#!/usr/bin/env python3
"""Under load, gives one validator a full disk at each of its 22 writers in turn.

Each time the validator must report `disk_full`, and once space returns must serve again with the
certified root. The network must have been started with --allow-faults. Prints JSON lines.
"""

import argparse
import contextlib
import errno
import json
import os
import sys
import tempfile
import time
from collections.abc import Iterator

from members import Json, Load, Network, describe, intervals, parse_arguments


@contextlib.contextmanager
def failing_writer(network: Network, victim: str, store: str) -> Iterator[None]:
    fault = ["fail", "op=write", f"store={store}", "error=full", "effect=partial", "times=forever"]
    network.run("fault", "--node", victim, *fault)
    try:
        yield
    finally:
        network.run("fault", "--node", victim, "clear")


@contextlib.contextmanager
def filled_file_system(directory: str) -> Iterator[None]:
    with tempfile.TemporaryFile(dir=directory) as filler:
        size, step = 0, 1 << 30
        while step >= 4096:
            try:
                os.posix_fallocate(filler.fileno(), size, step)
                size += step
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                step //= 2
        yield


def wait_for(network: Network, name: str, state: str, timeout: float, version: int = 0) -> float:
    """Returns the seconds until the member was in the state, at the version or later."""
    began = time.monotonic()
    while True:
        status = network.status(name)
        waited = time.monotonic() - began
        if status["state"] == state and int(status.get("version") or 0) >= version:
            return round(waited, 2)
        if waited > timeout:
            raise TimeoutError(f"{name} is {status['state']}, not {state}: {status['reason']}")
        time.sleep(0.05)


def strike(
    network: Network, arguments: argparse.Namespace, fault: contextlib.AbstractContextManager[None]
) -> Json:
    victim, timeout = arguments.victim, arguments.timeout
    with fault:
        noticed = wait_for(network, victim, "disk_full", timeout)
        time.sleep(arguments.hold)
    version = int(network.status(arguments.witness)["version"])
    rejoined = wait_for(network, victim, "serving", timeout, version)
    # The proof ties the victim's own tree to a certificate from the others.
    network.run("get", "--node", victim, "--prove", "account", "n0000000000")
    return {"noticed_s": noticed, "rejoined_s": rejoined}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--victim", default="v1")
    parser.add_argument("--witness", default="v0", help="a validator that is left alone")
    parser.add_argument("--hold", type=float, default=1, help="seconds that the disk stays full")
    parser.add_argument("--timeout", type=float, default=60, help="seconds to wait for a state")
    parser.add_argument(
        "--fill",
        metavar="DIR",
        help="instead, really fill the local file system that holds DIR and the victim's data",
    )
    network, arguments = parse_arguments(parser)

    before = network.statuses()
    faults = {
        store["name"]: failing_writer(network, arguments.victim, store["name"])
        for store in before[arguments.victim]["storage"]["stores"]
    }
    if arguments.fill:
        faults = {"file system": filled_file_system(arguments.fill)}
    load = Load(network, ["--seconds", "86400", *arguments.load])
    try:
        for name, fault in faults.items():
            time.sleep(arguments.hold)
            print(json.dumps({"full": name, **strike(network, arguments, fault)}), flush=True)
    finally:
        load.interrupt()
        summary = load.summary()

    wait_for(network, arguments.victim, "serving", arguments.timeout, summary["version"])
    after = network.statuses()
    validators = {
        name: one
        for name, one in intervals(before, after).items()
        if one.after["role"] == "validator"
    }
    roots = {one.after["header"]["state_root"] for one in validators.values()}
    crashed = [
        name
        for name, status in before.items()
        if status["role"] == "validator" and name not in validators
    ]
    if crashed:
        sys.exit(f"these validators ended or restarted unasked: {', '.join(crashed)}")
    victim = validators.pop(arguments.victim)
    report = {
        "load": summary,
        "others": describe(list(validators.values())),
        "rollbacks": int(victim.change("counters", "rollbacks")),
        "same_root": len(roots) == 1,
    }
    print(json.dumps(report))
    return 0 if summary["audited"] and report["same_root"] else 1


if __name__ == "__main__":
    sys.exit(main())
