"""Connections to the nodes, and the choice of which to ask."""

import logging
import random
import threading
import time
from collections.abc import Callable, Generator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import grpc
from google.protobuf.message import Message

from tallyfold import errors
from tallyfold.config import Endpoint, Identity
from tallyfold.v1 import ledger_pb2 as pb

T = TypeVar("T")
Member = TypeVar("Member")
Reply = TypeVar("Reply", bound=Message)

_log = logging.getLogger("tallyfold")

_MAX_THREADS = 32
_SERVICE = "/tallyfold.v1.Ledger/"
_CHANNEL_OPTIONS = (
    # Every node's certificate carries this name. A node is known by its whole certificate.
    ("grpc.ssl_target_name_override", "tallyfold"),
    ("grpc.max_receive_message_length", -1),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_http_proxy", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
)

# A node's error message starts with its cause. Any other is worth trying again.
_CAUSES: dict[str, type[errors.TallyfoldError]] = {
    "invalid": errors.InvalidError,
    "not_found": errors.NotFoundError,
    "not_yet_committed": errors.NotYetCommittedError,
    "pruned": errors.PrunedError,
    "mismatch": errors.DivergedError,
    "denied": errors.DeniedError,
    "halted": errors.HaltedError,
}
# Every honest node would say the same.
_FINAL = (errors.InvalidError, errors.NotFoundError, errors.NotYetCommittedError)
# Another node may do better, but asking this one again will not.
_REFUSALS = (
    errors.PrunedError,
    errors.DivergedError,
    errors.DeniedError,
    errors.HaltedError,
    errors.VerificationError,
)


class SilenceError(errors.UnavailableError):
    """The time for one attempt ran out."""


def _translate(error: grpc.RpcError) -> errors.TallyfoldError:
    details = error.details() or ""
    if error.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
        return SilenceError("no answer in time")
    cause, _, message = details.partition(": ")
    return _CAUSES[cause](message) if cause in _CAUSES else errors.UnavailableError(details)


def ask_each(ask: Callable[[Member], T], members: Sequence[Member]) -> list[T]:
    """Asks many at once, so that the silent ones do not add up."""
    with ThreadPoolExecutor(_MAX_THREADS) as threads:
        return list(threads.map(ask, members))


class Node:
    """One node's connection, which is made on first use. Any thread may call it."""

    def __init__(self, endpoint: Endpoint, identity: Identity | None) -> None:
        self.name = endpoint.name or endpoint.address
        credentials = grpc.ssl_channel_credentials(
            root_certificates=endpoint.certificate,
            private_key=identity.private_key if identity else None,
            certificate_chain=identity.certificate if identity else None,
        )
        # Naming the scheme keeps an address from choosing another, such as a Unix socket.
        target = f"dns:///{endpoint.address}"
        self._channel = grpc.secure_channel(target, credentials, _CHANNEL_OPTIONS)

    def close(self) -> None:
        self._channel.close()

    def call(self, method: str, request: Message, reply: type[Reply], seconds: float) -> Reply:
        send: grpc.UnaryUnaryMultiCallable[bytes, Reply] = self._channel.unary_unary(
            _SERVICE + method, response_deserializer=reply.FromString
        )
        try:
            return send(request.SerializeToString(), timeout=seconds)
        except grpc.RpcError as error:
            raise _translate(error) from None

    def subscribe(
        self, request: pb.SubscribeRequest, seconds: float
    ) -> Generator[pb.VersionPart, None, None]:
        send: grpc.UnaryStreamMultiCallable[bytes, pb.VersionPart] = self._channel.unary_stream(
            _SERVICE + "Subscribe", response_deserializer=pb.VersionPart.FromString
        )
        parts = send(request.SerializeToString(), timeout=seconds)
        try:
            yield from parts
        except grpc.RpcError as error:
            raise _translate(error) from None
        finally:
            parts.cancel()


class Nodes:
    """Stays with one node until it fails, then moves to the next. Any thread may call it."""

    def __init__(
        self, nodes: Sequence[Node], timeout_seconds: float, attempt_seconds: float
    ) -> None:
        self.all = nodes
        self._attempt_seconds = attempt_seconds
        self._timeout_seconds = timeout_seconds
        self._closed = False
        self._lock = threading.Lock()
        # Clients start at different nodes, which spreads them over the network.
        self._current = random.randrange(len(nodes))  # Guarded by _lock.

    def _in_turn(self) -> list[Node]:
        with self._lock:
            return [*self.all[self._current :], *self.all[: self._current]]

    def close(self) -> None:
        self._closed = True
        for node in self.all:
            node.close()

    def leave(self, node: Node) -> None:
        with self._lock:
            if self.all[self._current] is node:
                self._current = (self._current + 1) % len(self.all)

    def ask(
        self,
        attempt: Callable[[Node, float], T],
        *,
        committed: bool = False,
        work_seconds: float = 0,
    ) -> T:
        """Calls attempt(node, seconds) on one node after another, until one succeeds.

        `committed` says that the version asked for exists, so a node without it is only behind.
        `work_seconds` is allowed on top of the usual limits, for a request that is large.
        """
        deadline = time.monotonic() + self._timeout_seconds + work_seconds
        attempt_seconds = self._attempt_seconds + work_seconds
        pause_seconds = 0.02
        failures: dict[str, errors.TallyfoldError] = {}
        while True:
            for node in self._in_turn():
                if self._closed:
                    raise errors.UnavailableError("the client is closed")
                if (seconds_left := deadline - time.monotonic()) <= 0:
                    raise self._give_up(failures)
                try:
                    return attempt(node, min(attempt_seconds, seconds_left))
                except errors.TallyfoldError as error:
                    behind = committed and isinstance(error, errors.NotYetCommittedError)
                    if isinstance(error, _FINAL) and not behind:
                        raise
                    # An attempt that the deadline cut short says less than the one before it.
                    if time.monotonic() < deadline or node.name not in failures:
                        failures[node.name] = error
                    lied = isinstance(error, errors.VerificationError)
                    _log.log(logging.WARNING if lied else logging.INFO, "%s: %s", node.name, error)
                    self.leave(node)

            refusals = [error for error in failures.values() if isinstance(error, _REFUSALS)]
            if 2 * len(refusals) > len(self.all):
                raise refusals[0]
            # The nodes may simply be slow.
            if any(isinstance(error, SilenceError) for error in failures.values()):
                attempt_seconds *= 2
            time.sleep(pause_seconds * random.uniform(0.5, 1))
            pause_seconds = min(2 * pause_seconds, 0.5)

    def _give_up(self, failures: dict[str, errors.TallyfoldError]) -> errors.UnavailableError:
        shown = "; ".join(f"{name}: {error}" for name, error in list(failures.items())[:8])
        return errors.UnavailableError(f"no answer in {self._timeout_seconds:g} s ({shown})")
