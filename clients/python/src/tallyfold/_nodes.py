"""Connections to the nodes, and the choice of which to ask."""

import logging
import math
import queue
import random
import threading
import time
from collections.abc import Callable, Generator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Generic, TypeVar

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

_SLOW_FOR_SECONDS = 30
# An answer is late after twice the usual time, within these bounds.
_LEAST_LATENESS_SECONDS = 0.1
_FIRST_LATENESS_SECONDS = 0.5
# More would only add to the load of a network that is slow everywhere.
_MOST_ATTEMPTS_AT_ONCE = 4


class SilenceError(errors.UnavailableError):
    """The time for one attempt ran out."""


class TurnedAwayError(errors.UnavailableError):
    """The node did nothing with the request, or was never reached."""


# A node's error message starts with its cause. Any other is worth trying again.
_CAUSES: dict[str, type[errors.TallyfoldError]] = {
    "invalid": errors.InvalidError,
    "not_found": errors.NotFoundError,
    "not_yet_committed": errors.NotYetCommittedError,
    "pruned": errors.PrunedError,
    "mismatch": errors.DivergedError,
    "denied": errors.DeniedError,
    "halted": errors.HaltedError,
    "overloaded": TurnedAwayError,
    "not_ready": TurnedAwayError,
}
# After any other error, a submission may have been ordered.
_WITHOUT_EFFECT = (errors.InvalidError, errors.DeniedError, TurnedAwayError)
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


def _translate(error: grpc.RpcError) -> errors.TallyfoldError:
    details = error.details() or ""
    if error.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
        return SilenceError("no answer in time")
    if details.startswith("failed to connect"):
        return TurnedAwayError(details)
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


@dataclass
class Pace:
    """How long one kind of request usually takes."""

    usual_seconds: float | None = None

    def lateness_seconds(self) -> float:
        if self.usual_seconds is None:
            return _FIRST_LATENESS_SECONDS
        return max(2 * self.usual_seconds, _LEAST_LATENESS_SECONDS)

    def note(self, seconds: float) -> None:
        usual = seconds if self.usual_seconds is None else self.usual_seconds
        self.usual_seconds = usual + (seconds - usual) / 8


@dataclass
class Doubt:
    """Counts the attempts at one request that may take effect. A refusal clears only its own."""

    attempts: int = 0


class _Attempts(Generic[T]):
    """One request's attempts that are under way, at most one at each node."""

    def __init__(self, attempt: Callable[[Node, float], T], *, on_threads: bool) -> None:
        self.began: dict[Node, float] = {}
        self._attempt = attempt
        self._on_threads = on_threads
        self._ended: queue.SimpleQueue[tuple[Node, Future[T]]] = queue.SimpleQueue()

    def start(self, node: Node, seconds: float) -> None:
        def run() -> None:
            result: Future[T] = Future()
            try:
                result.set_result(self._attempt(node, seconds))
            except Exception as error:
                result.set_exception(error)
            self._ended.put((node, result))

        self.began[node] = time.monotonic()
        if self._on_threads:
            threading.Thread(target=run, name="tallyfold", daemon=True).start()
        else:
            run()

    def wait(self, until: float) -> tuple[Node, float, Future[T]] | None:
        """The next to end, with the time at which it began."""
        try:
            node, result = self._ended.get(
                timeout=None if until == math.inf else max(until - time.monotonic(), 0)
            )
        except queue.Empty:
            return None
        return node, self.began.pop(node), result


class Nodes:
    """Stays with one node until it fails or is late. Any thread may call it."""

    def __init__(
        self, nodes: Sequence[Node], timeout_seconds: float, attempt_seconds: float
    ) -> None:
        self.all = nodes
        self._attempt_seconds = attempt_seconds
        self._timeout_seconds = timeout_seconds
        self._closed = False
        # Clients start at different nodes, which spreads them over the network.
        self._current = random.choice(nodes)
        self._slow_until = dict.fromkeys(nodes, 0.0)

    def _in_turn(self) -> list[Node]:
        """The others follow at random, so that a failed node's clients do not crowd one neighbour.
        Those that were slow come last."""
        now, current = time.monotonic(), self._current
        shuffled = random.sample(self.all, len(self.all))
        return sorted(
            shuffled, key=lambda node: (max(self._slow_until[node], now), node is not current)
        )

    def close(self) -> None:
        self._closed = True
        for node in self.all:
            node.close()

    def leave(self, node: Node) -> None:
        self._slow_until[node] = time.monotonic() + _SLOW_FOR_SECONDS

    def ask(
        self,
        attempt: Callable[[Node, float], T],
        *,
        committed: bool = False,
        work_seconds: float = 0,
        pace: Pace | None = None,
        doubt: Doubt | None = None,
    ) -> T:
        """Calls attempt(node, seconds) on one node after another, until one succeeds.

        `committed` says that the version asked for exists, so a node without it is only behind.
        `work_seconds` is allowed on top of the usual limits, for a request that is large.
        With `pace`, another node is asked as well, on another thread, whenever the answer is late.
        `doubt` is for a submission.
        """
        start_at = time.monotonic()
        deadline = start_at + self._timeout_seconds + work_seconds
        attempt_seconds = self._attempt_seconds + work_seconds
        pause_seconds = 0.02
        failures: dict[str, errors.TallyfoldError] = {}
        attempts = _Attempts(attempt, on_threads=pace is not None)
        unsure = doubt or Doubt()
        to_ask = self._in_turn()
        while True:
            now = time.monotonic()
            if self._closed:
                raise errors.UnavailableError("the client is closed")
            if now >= deadline and not attempts.began:
                raise self._give_up(failures)
            if now >= deadline or len(attempts.began) == _MOST_ATTEMPTS_AT_ONCE:
                start_at = math.inf
            elif now >= start_at and to_ask:
                unsure.attempts += 1
                attempts.start(to_ask.pop(0), min(attempt_seconds, deadline - now))
                start_at = now + pace.lateness_seconds() + work_seconds if pace else math.inf
            elif now >= start_at:
                if not attempts.began:
                    self._raise_if_refused(failures, is_submission=doubt is not None)
                    # The nodes may simply be slow.
                    if any(isinstance(error, SilenceError) for error in failures.values()):
                        attempt_seconds *= 2
                to_ask = [node for node in self._in_turn() if node not in attempts.began]
                start_at = now + pause_seconds * random.uniform(0.5, 1)
                pause_seconds = min(2 * pause_seconds, 0.5)

            if (ended := attempts.wait(start_at)) is None:
                continue
            node, began, result = ended
            start_at = time.monotonic()
            try:
                answer = result.result()
            except errors.TallyfoldError as error:
                unsure.attempts -= isinstance(error, _WITHOUT_EFFECT)
                behind = committed and isinstance(error, errors.NotYetCommittedError)
                if isinstance(error, _FINAL) and not behind:
                    raise
                # An attempt that the deadline cut short says less than the one before it.
                if start_at < deadline or node.name not in failures:
                    failures[node.name] = error
                lied = isinstance(error, errors.VerificationError)
                _log.log(logging.WARNING if lied else logging.INFO, "%s: %s", node.name, error)
                self.leave(node)
                continue
            self._current, self._slow_until[node] = node, 0.0
            for outrun in (other for other, at in attempts.began.items() if at < began):
                self.leave(outrun)
            if pace:
                pace.note(start_at - began)
            return answer

    def _raise_if_refused(
        self, failures: dict[str, errors.TallyfoldError], *, is_submission: bool
    ) -> None:
        refusals = [error for error in failures.values() if isinstance(error, _REFUSALS)]
        # Only the payer's own node may list it, so a denial says nothing of a node that is away.
        if is_submission and len(refusals) < len(self.all):
            refusals = [error for error in refusals if not isinstance(error, errors.DeniedError)]
        if 2 * len(refusals) > len(self.all):
            raise refusals[0]

    def _give_up(self, failures: dict[str, errors.TallyfoldError]) -> errors.UnavailableError:
        shown = "; ".join(f"{name}: {error}" for name, error in list(failures.items())[:8])
        return errors.UnavailableError(f"no answer in {self._timeout_seconds:g} s ({shown})")
