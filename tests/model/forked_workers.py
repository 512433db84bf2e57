"""Forks two workers from one unused client, and prints the receipts of the payments they make.

It is a program of its own, because a process whose gRPC is busy cannot safely fork.
Usage: forked_workers.py CLUSTER SOURCE TARGET AMOUNT TURNS
"""

import json
import multiprocessing
import sys
from multiprocessing.connection import Connection

import tallyfold


def work(client: tallyfold.Client, turns: "Connection[bool, bool]") -> None:
    source, target, amount = sys.argv[2:5]
    while turns.recv():
        try:
            paid = client.transfer(source, target, int(amount))
            print(json.dumps([paid.version, paid.index, paid.outcome.name.lower()]), flush=True)
        except tallyfold.TallyfoldError as error:
            print(repr(error), file=sys.stderr)
        turns.send(True)


def main() -> None:
    client = tallyfold.Client(sys.argv[1])
    context = multiprocessing.get_context("fork")
    pipes = [context.Pipe() for _ in range(2)]
    for _, theirs in pipes:
        context.Process(target=work, args=(client, theirs), daemon=True).start()
    for turn in range(int(sys.argv[5])):
        ours = pipes[turn % 2][0]
        ours.send(True)
        ours.recv()


if __name__ == "__main__":
    main()
