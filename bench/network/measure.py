#!/usr/bin/env python3
"""Runs `tallyfold load`, and prints what the clients saw and what it cost the members, as JSON."""

import argparse
import json
import sys
from collections import Counter

from members import Json, Load, describe, intervals, parse_arguments


def main() -> int:
    network, arguments = parse_arguments(argparse.ArgumentParser(description=__doc__))
    before = network.statuses()
    report: Json = {"load": Load(network, arguments.load).summary()}
    after = network.statuses()

    unbroken = intervals(before, after).values()
    for role in ("validator", "follower"):
        if group := [one for one in unbroken if one.after["role"] == role]:
            report[role] = describe(group)
    if stubs := [one for one in unbroken if one.change("counters", "blocks_ordered") > 0]:
        report["stub"] = describe(stubs)
        for counter in ("blocks_ordered", "terms_taken", "reminders_sent", "retries_shared"):
            report["stub"][counter] = sum(int(one.change("counters", counter)) for one in stubs)
    report["states"] = Counter(status["state"] for status in after.values())
    print(json.dumps(report))
    return 0 if report["load"]["audited"] else 1


if __name__ == "__main__":
    sys.exit(main())
