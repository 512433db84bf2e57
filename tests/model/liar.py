"""A follower that lies: it passes calls on to a real node, and changes what a test tells it to."""

import shutil
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import grpc
import tallyfold
from google.protobuf.message_factory import GetMessageClass
from tallyfold.v1 import ledger_pb2 as pb

from .api import Connection
from .program import Exit
from .world import World

NAME = "liar"

# Takes a request and a function that puts one to a real node, and gives the replies.
Ask = Callable[[Any], Iterator[Any]]
Lie = Callable[[Any, Ask], Iterable[Any]]


class Refusal(Exception):
    """A lie raises this to end its call with an error."""

    def __init__(self, code: grpc.StatusCode, cause: str) -> None:
        super().__init__(f"{cause}: so says the liar")
        self.code = code


@dataclass(frozen=True)
class Liar:
    view: Path  # A payer's copy of the network's files, which lists the liar.

    def at(self) -> tuple[object, ...]:
        return ("--cluster", self.view, "--node", NAME, "--timeout", "1s")

    def client(self) -> tallyfold.Client:
        """One that can reach only the liar."""
        whole = tallyfold.Network.load(self.view)
        network = replace(whole, endpoints=whole.endpoints[-1:])
        return tallyfold.Client(network, timeout_seconds=1, attempt_seconds=1)


class _Handler(grpc.GenericRpcHandler):
    def __init__(self, honest: Connection, lies: dict[str, Lie]) -> None:
        self._honest, self._lies = honest, lies

    def service(self, details: grpc.HandlerCallDetails) -> "grpc.RpcMethodHandler[Any, Any]":
        name = details.method.rpartition("/")[2]
        method: Any = pb.DESCRIPTOR.services_by_name["Ledger"].methods_by_name[name]
        request_type: Any = GetMessageClass(method.input_type)
        lie: Lie = self._lies.get(name, lambda request, ask: ask(request))

        def ask(request: Any) -> Iterator[Any]:
            return self._honest.stream(name, request, GetMessageClass(method.output_type), 10)

        def handle(request: Any, context: grpc.ServicerContext) -> Iterator[bytes]:
            try:
                yield from (reply.SerializeToString() for reply in lie(request, ask))
            except Refusal as refusal:
                context.abort(refusal.code, str(refusal))
            except grpc.RpcError as error:
                context.abort(error.code(), error.details() or "")

        return grpc.unary_stream_rpc_method_handler(handle, request_type.FromString)


@contextmanager
def lying(world: World, honest: str, **lies: Lie) -> Iterator[Liar]:
    """Listens on loopback. Each keyword names the method that it lies about."""
    view = world.scratch("view")
    keys, cluster = view / NAME, world.cluster
    shutil.copytree(cluster.directory / "client", view / "client")
    for file in (cluster.directory / "genesis.toml", *cluster.directory.glob("members.cards")):
        shutil.copy(file, view)
    address = f"127.0.0.1:{world.spare_port}"
    options = ("--dir", keys, "--name", NAME, "--role", "follower", "--address", address)
    world.program.run("keygen", *options).expect(Exit.OK)
    shutil.copy(keys / "member.toml", view / "followers.toml")

    world.record.note("liar", lies={method: lie.__name__ for method, lie in lies.items()})
    server = grpc.server(ThreadPoolExecutor(8), [_Handler(cluster.connections[honest], lies)])
    pair = (keys / "tls.key").read_bytes(), (keys / "tls.crt").read_bytes()
    server.add_secure_port(address, grpc.ssl_server_credentials([pair]))
    server.start()
    try:
        yield Liar(view)
    finally:
        server.stop(None).wait()
