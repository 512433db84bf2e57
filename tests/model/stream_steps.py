"""What readers of the stream do."""

import contextlib
import itertools
import urllib.error
import urllib.request
from random import Random

import grpc
import tallyfold
from tallyfold.v1 import ledger_pb2 as pb

from .load import read_balances
from .outages import cut_off
from .python_client import connect, insist
from .read_steps import check_block
from .submit_command import advance
from .verdicts import require, watch
from .world import World

# "Within seconds", with room for a busy machine.
NOTICE_SECONDS = 40


def stream_and_resume(world: World, random: Random) -> None:
    """A reader stops now and then, and a new one goes on from the header that it saved."""
    start = max(world.witness.catch_up() - random.randint(0, 5), 0)
    with connect(world.cluster.directory) as client:
        saved = insist(lambda: client.header(start))
    for _ in range(2):
        with connect(world.cluster.directory) as client:
            # A client may give up on nodes that fail, and the pruning nodes may pass its place.
            with contextlib.suppress(tallyfold.UnavailableError, tallyfold.PrunedError):
                for block in itertools.islice(client.blocks(after=saved), random.randint(1, 5)):
                    gap = f"version {block.version} follows {saved.version}"
                    require(block.version == saved.version + 1, "stream", gap)
                    check_block(world, block)
                    saved = block.header


def stream_from_cut_off_node(world: World, random: Random) -> None:
    """A node that is cut off ends its streams, and is not ready."""
    node = random.choice(world.cluster.nodes)
    connection = world.cluster.connections[node]
    parts = connection.stream("Subscribe", pb.SubscribeRequest(), pb.VersionPart, NOTICE_SECONDS)
    with cut_off(world, node):
        advance(world, random, 3)
        read_balances(world, node, seconds=0.5)
        try:
            for part in parts:
                world.witness.check_root(part.version, part.header.state_root, node)
        except grpc.RpcError as error:
            silent = error.code() == grpc.StatusCode.DEADLINE_EXCEEDED
            require(not silent, "cut-off", f"a stream from {node} stays open and silent")
        unready = watch(lambda: not _is_ready(world, node), NOTICE_SECONDS)
        require(unready, "cut-off", f"{node} is ready")


def _is_ready(world: World, node: str) -> bool:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(f"http://{world.cluster.monitors[node]}/readyz"):
            return True
    except urllib.error.HTTPError:
        return False
