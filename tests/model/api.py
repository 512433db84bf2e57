"""Calls a node with stock gRPC, so that the model learns nothing through the product's clients."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any, TypeVar

import grpc
from google.protobuf.message import Message
from tallyfold.v1 import ledger_pb2 as pb
from tallyfold.v1.status_pb2 import NodeStatus

from .history import Receipt
from .rules import Change, Number, Open, Operation, Transaction, Transfer, Write

Reply = TypeVar("Reply", bound=Message)

OPTIONS = [
    ("grpc.ssl_target_name_override", "tallyfold"),
    ("grpc.enable_http_proxy", 0),
    # Nodes restart all the time, and gRPC would wait up to two minutes before it dials again.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 100),
]


class Connection:
    """Any thread may call it. A failed call raises grpc.RpcError."""

    def __init__(self, address: str, certificate: Path, identity: Path) -> None:
        files = certificate, identity / "tls.key", identity / "tls.crt"
        credentials = grpc.ssl_channel_credentials(*(file.read_bytes() for file in files))
        self._channel = grpc.secure_channel(address, credentials, OPTIONS)

    def close(self) -> None:
        self._channel.close()

    def stream(
        self, method: str, request: Message, reply: type[Reply], seconds: float
    ) -> Iterator[Reply]:
        """Starts the call at once. On the wire, a single reply is a stream of one."""
        call: Any = self._channel.unary_stream(f"/tallyfold.v1.Ledger/{method}")
        return map(reply.FromString, call(request.SerializeToString(), timeout=seconds))

    def call(self, method: str, request: Message, reply: type[Reply], seconds: float = 3) -> Reply:
        (answer,) = self.stream(method, request, reply, seconds)
        return answer

    def status(self) -> NodeStatus:
        try:
            return self.call("GetStatus", pb.GetStatusRequest(), NodeStatus)
        except grpc.RpcError as error:
            return NodeStatus(state="unreachable", reason=str(error.details()))


def outcome_of(number: int) -> str:
    return str(pb.Outcome.Name(number)).removeprefix("OUTCOME_").lower()


def receipt_of(receipt: pb.Receipt) -> Receipt:
    return Receipt(receipt.version, receipt.index, outcome_of(receipt.outcome))


def transaction_of(message: pb.Transaction) -> Transaction:
    number = Number(message.client, message.sequence) if message.HasField("client") else None
    return Transaction(_operation_of(message), number)


def _operation_of(message: pb.Transaction) -> Operation:
    if message.HasField("open"):
        return Open(message.open.account, message.open.balance)
    if message.HasField("change"):
        return Change(message.change.epoch, tuple(message.change.validators))
    if message.HasField("transfer"):
        transfer = message.transfer
        return Transfer(getattr(transfer, "from"), transfer.to, transfer.amount)
    puts = tuple((put.key, put.value) for put in message.write.puts)
    return Write(puts, tuple(message.write.deletes))
