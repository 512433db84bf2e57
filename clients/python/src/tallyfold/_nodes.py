"""Connections to the nodes, and the choice of which to ask."""

import enum
import logging
import math
import os
import queue
import random
import sys
import threading
import time
import weakref
from collections import Counter, defaultdict
from collections.abc import Callable, Generator, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from functools import partial
from typing import Generic, TypeVar

import grpc
from cryptography import x509
from google.protobuf.message import Message

from tallyfold import errors
from tallyfold._cards import Cards
from tallyfold._liveness import LOOK_GAP_SECONDS, QUIET_SECONDS, Liveness, find_witness
from tallyfold.config import Endpoint, Identity
from tallyfold.v1 import ledger_pb2 as pb

T = TypeVar("T")
Member = TypeVar("Member")
Reply = TypeVar("Reply", bound=Message)

_log = logging.getLogger("tallyfold")

_MAX_THREADS = 32
_SERVICE = "/tallyfold.v1.Ledger/"
# Its empty request asks about the whole node.
_PING = "/grpc.health.v1.Health/Check"
# Any other ending of a call is the node's own.
_UNANSWERED = (
    grpc.StatusCode.UNAVAILABLE,
    grpc.StatusCode.DEADLINE_EXCEEDED,
    grpc.StatusCode.CANCELLED,
)
_CHANNEL_OPTIONS = (
    # Every node's certificate carries this name. A node is known by its whole certificate.
    ("grpc.ssl_target_name_override", "tallyfold"),
    ("grpc.max_receive_message_length", -1),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_http_proxy", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # A node may come back at another address under the same name.
    ("grpc.dns_min_time_between_resolutions_ms", 1000),
)

_SLOW_FOR_SECONDS = 30
# An answer is late after twice the usual time, within these bounds.
_LEAST_LATENESS_SECONDS = 0.1
_FIRST_LATENESS_SECONDS = 0.5
# More would only add to the load of a network that is slow everywhere.
_MOST_ATTEMPTS_AT_ONCE = 4
# After this many attempts in a row have run out of time, they may be crowding one thin link.
_SILENCES_OF_A_CROWD = 2
# A copy of a request of this much work, about 1 MiB, fills such a link long after it is given up.
# So it gets one second copy at most, and none once an attempt is lost.
_LARGE_WORK_SECONDS = 0.3


class SilenceError(errors.UnavailableError):
    """The time for one attempt ran out."""


class TooSlowError(SilenceError):
    """The time ran out at a node that is well and has the answer, so the answer needs more."""


class TurnedAwayError(errors.UnavailableError):
    """The node did nothing with the request, or was never reached."""


class MovedError(TurnedAwayError):
    """The node was not reached, and a newer card says how it can be."""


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
# Every honest node would say the same, so a second node's word is enough.
_FINAL = (errors.InvalidError, errors.NotFoundError)
# Another node may do better, but asking this one again will not.
_REFUSALS = (
    errors.PrunedError,
    errors.DivergedError,
    errors.DeniedError,
    errors.HaltedError,
    errors.VerificationError,
)
# One node alone may keep old history, or list this client, so these say nothing of any other.
_OWN_REFUSALS = (errors.PrunedError, errors.DeniedError)


class Existence(enum.Enum):
    """What is known of the version that a request needs, and so what `not_yet_committed` means."""

    UNKNOWN = enum.auto()  # It is the answer.
    CLAIMED = enum.auto()  # It is a refusal, since one node may commit before the others.
    KNOWN = enum.auto()  # That node is behind.


def _lapse_of(pem: bytes) -> str | None:
    """TLS refuses a certificate that is out of date without giving the date."""
    certificate, now = x509.load_pem_x509_certificate(pem), datetime.now(UTC)
    if now > (until := certificate.not_valid_after_utc):
        return f"the certificate expired at {until:%Y-%m-%dT%H:%M:%SZ}"
    if now < (since := certificate.not_valid_before_utc):
        return f"the certificate is not valid until {since:%Y-%m-%dT%H:%M:%SZ}"
    return None


def _failed_to_connect(error: grpc.RpcError) -> bool:
    return (error.details() or "").startswith("failed to connect")


def _translate(error: grpc.RpcError, certificate: bytes) -> errors.TallyfoldError:
    details = error.details() or ""
    if error.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
        return SilenceError("no answer in time")
    if _failed_to_connect(error):
        return TurnedAwayError(_lapse_of(certificate) or details)
    cause, _, message = details.partition(": ")
    return _CAUSES[cause](message) if cause in _CAUSES else errors.UnavailableError(details)


def _describe(error: errors.TallyfoldError) -> str:
    return f"pruned: {error}" if isinstance(error, errors.PrunedError) else str(error)


@contextmanager
def _keeping_interrupts() -> Iterator[None]:
    """An interrupt that strikes inside one of `threading`'s waits can leave its lock released.
    Releasing that again raises RuntimeError, in place of the interrupt."""
    handled = sys.exception()
    try:
        yield
    except RuntimeError as error:
        hidden = error.__context__
        if hidden is None or hidden is handled or isinstance(hidden, Exception):
            raise
        raise hidden from None


def ask_each(ask: Callable[[Member], T], members: Sequence[Member]) -> list[T]:
    """Asks many at once, so that the silent ones do not add up."""
    with _keeping_interrupts(), ThreadPoolExecutor(_MAX_THREADS) as threads:
        return list(threads.map(ask, members))


class Node:
    """One node's connection, which is made on first use. Any thread may call it."""

    def __init__(self, endpoint: Endpoint, identity: Identity | None, cards: Cards) -> None:
        self.name = endpoint.name or endpoint.address
        self.endpoint = endpoint
        self.liveness = Liveness()
        self._identity = identity
        self._cards = cards
        self._closed = False
        # By process id. A forked process leaves its parent's alone, since it may be locked.
        self._channels: dict[int, grpc.Channel] = {}
        # Those that were left, with their process ids, for as long as some call still uses them.
        self._left: weakref.WeakKeyDictionary[grpc.Channel, int] = weakref.WeakKeyDictionary()
        self._endpoints = weakref.WeakKeyDictionary[grpc.Channel, Endpoint]()

    def close(self) -> None:
        self._closed = True
        if (channel := self._channels.get(os.getpid())) is not None:
            channel.close()
        for reference in self._left.keyrefs():
            if (channel := reference()) is not None and self._left[channel] == os.getpid():
                channel.close()

    def _leave(self, channel: grpc.Channel) -> None:
        """A firewall may have forgotten a silent connection, so the next call makes another."""
        self._left[channel] = os.getpid()
        if self._channels.get(os.getpid()) is channel:
            self._channels.pop(os.getpid(), None)

    def _connect(self, endpoint: Endpoint) -> grpc.Channel:
        credentials = grpc.ssl_channel_credentials(
            root_certificates=endpoint.certificate,
            private_key=self._identity.private_key if self._identity else None,
            certificate_chain=self._identity.certificate if self._identity else None,
        )
        # Naming the scheme keeps an address from choosing another, such as a Unix socket.
        channel = grpc.secure_channel(f"dns:///{endpoint.address}", credentials, _CHANNEL_OPTIONS)
        self._endpoints[channel] = endpoint
        return channel

    @contextmanager
    def _channel(self, seconds: float) -> Iterator[grpc.Channel]:
        deadline = time.monotonic() + seconds
        if (channel := self._channels.get(os.getpid())) is None:
            made = self._connect(self._cards.current(self.endpoint))
            channel = self._channels.setdefault(os.getpid(), made)
        if self._closed:
            channel.close()
            raise TurnedAwayError("the client is closed")
        try:
            yield channel
        except grpc.RpcError as error:
            tried = self._endpoints[channel]
            if _failed_to_connect(error):
                with _keeping_interrupts():
                    self._cards.seek(self.endpoint, deadline - time.monotonic())
                if self._cards.current(self.endpoint) != tried:
                    self._leave(channel)
                    raise MovedError("it has a new address or certificate") from None
            raise _translate(error, tried.certificate) from None
        except ValueError:
            if self._closed:
                raise errors.UnavailableError("the client is closed") from None
            raise

    def call(self, method: str, request: Message, reply: type[Reply], seconds: float) -> Reply:
        deadline = time.monotonic() + seconds
        try:
            return self._call(method, request, reply, seconds)
        except MovedError:
            if (left := deadline - time.monotonic()) <= 0:
                raise
        return self._call(method, request, reply, left)

    def _call(self, method: str, request: Message, reply: type[Reply], seconds: float) -> Reply:
        with self._channel(seconds) as channel:
            send: grpc.UnaryUnaryMultiCallable[bytes, Reply] = channel.unary_unary(
                _SERVICE + method, response_deserializer=reply.FromString
            )
            try:
                answer = send(request.SerializeToString(), timeout=seconds)
            except grpc.RpcError as error:
                if error.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
                    self._leave(channel)
                    # The old host of a node that has moved may be silent too.
                    seek = partial(self._cards.seek, self.endpoint, math.inf)
                    with _keeping_interrupts():
                        threading.Thread(target=seek, name="tallyfold", daemon=True).start()
                raise
        self.liveness.heard = time.monotonic()
        return answer

    def ping(self, seconds: float) -> None:
        """Sends one on another thread, if that is due."""

        def send() -> None:
            was_answered = False
            with suppress(errors.TallyfoldError), self._channel(seconds) as channel:
                check: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(_PING)
                try:
                    check(b"", timeout=seconds)
                    was_answered = True
                except grpc.RpcError as error:
                    was_answered = error.code() not in _UNANSWERED
            self.liveness.end_ping(was_answered=was_answered)

        if self.liveness.begin_ping(seconds):
            with _keeping_interrupts():
                threading.Thread(target=send, name="tallyfold", daemon=True).start()

    def subscribe(
        self, request: pb.SubscribeRequest, seconds: float
    ) -> Generator[pb.VersionPart, None, None]:
        with self._channel(seconds) as channel:
            send: grpc.UnaryStreamMultiCallable[bytes, pb.VersionPart] = channel.unary_stream(
                _SERVICE + "Subscribe", response_deserializer=pb.VersionPart.FromString
            )
            parts = send(request.SerializeToString(), timeout=seconds)
            try:
                yield from parts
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
    # What they have shown of the link, for when the request is sent again.
    silences: int = 0
    attempt_seconds: float = 0


class _Failures:
    """What each node last said to one request, and what follows from that."""

    def __init__(self, node_count: int, version: Existence, *, is_read: bool) -> None:
        self._is_read = is_read
        self.by_node: dict[Node, errors.TallyfoldError] = {}
        self._node_count = node_count
        self._version = version

    def _of_kind(self, *kinds: type[errors.TallyfoldError]) -> list[errors.TallyfoldError]:
        return [error for error in self.by_node.values() if isinstance(error, kinds)]

    def _refusals(self) -> list[errors.TallyfoldError]:
        if self._version is Existence.CLAIMED:
            return self._of_kind(*_REFUSALS, errors.NotYetCommittedError)
        return self._of_kind(*_REFUSALS)

    def _most_telling(self) -> errors.TallyfoldError:
        """A node that failed in another way may hold what the others have pruned or deny."""
        refusals = self._refusals()
        others = [error for error in refusals if not isinstance(error, _OWN_REFUSALS)]
        kinds = Counter(map(type, others))
        if others:
            return max(others, key=lambda error: kinds[type(error)])
        return (self._of_kind(errors.PrunedError) or refusals)[0]

    def _final(self, *, round_is_over: bool) -> errors.TallyfoldError | None:
        """One node's word ends a read only if no other can know. A refused submission stays in
        doubt anyway."""
        final = self._of_kind(*_FINAL)
        has_heard_all = len(self._of_kind(*_FINAL, *_OWN_REFUSALS)) == self._node_count
        one_is_enough = has_heard_all if self._is_read else round_is_over
        return final[0] if len(final) >= (1 if one_is_enough else 2) else None

    def raise_if_final(self, *, round_is_over: bool) -> None:
        if final := self._final(round_is_over=round_is_over):
            raise final
        if self._version is Existence.UNKNOWN and (
            too_new := self._of_kind(errors.NotYetCommittedError)
        ):
            raise too_new[0]
        if len(self._refusals()) == self._node_count:
            raise self._most_telling()

    def give_up(self, seconds: float) -> errors.TallyfoldError:
        if final := self._final(round_is_over=True):
            return final
        if 2 * (len(self._refusals()) - len(self._of_kind(*_OWN_REFUSALS))) > self._node_count:
            return self._most_telling()
        # Those that did not refuse are the ones to look into.
        said = sorted(self.by_node.items(), key=lambda item: isinstance(item[1], _REFUSALS))
        shown = "; ".join(f"{node.name}: {_describe(error)}" for node, error in said[:8])
        return errors.UnavailableError(f"no answer in {seconds:g} s ({shown})")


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
            with _keeping_interrupts():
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
        self,
        cards: Cards,
        identity: Identity | None,
        timeout_seconds: float,
        attempt_seconds: float,
    ) -> None:
        self._cards = cards
        self._identity = identity
        changes = cards.changes
        nodes = [Node(endpoint, identity, cards) for endpoint in cards.endpoints()]
        self._ever = list(nodes)
        self._present = changes, nodes
        # However short the timeout, a silent node leaves time for others.
        self._attempt_seconds = min(attempt_seconds, timeout_seconds / min(len(nodes), 3))
        self._timeout_seconds = timeout_seconds
        self._closed = False
        # Clients start at different nodes, which spreads them over the network.
        self._current = random.choice(nodes)
        self._slow_until = defaultdict[Node, float](float)

    @property
    def all(self) -> Sequence[Node]:
        if (changes := self._cards.changes) != self._present[0] and not self._closed:
            known = {node.endpoint: node for node in self._ever}
            nodes = [
                known.get(endpoint) or Node(endpoint, self._identity, self._cards)
                for endpoint in self._cards.endpoints()
            ]
            self._ever += [node for node in nodes if node.endpoint not in known]
            self._present = changes, nodes
        return self._present[1]

    def _in_turn(self) -> list[Node]:
        """The others follow at random, so that a failed node's clients do not crowd one neighbour.
        Those that were slow come last."""
        now, current = time.monotonic(), self._current
        nodes = self.all
        shuffled = random.sample(nodes, len(nodes))
        return sorted(
            shuffled, key=lambda node: (max(self._slow_until[node], now), node is not current)
        )

    def close(self) -> None:
        self._closed = True
        for node in self.all:
            node.close()

    def leave(self, node: Node) -> None:
        """For a while, it is asked only after the others."""
        self._slow_until[node] = time.monotonic() + _SLOW_FOR_SECONDS

    def new_deadline(self) -> float:
        return time.monotonic() + self._timeout_seconds

    def _puts_witness_first(
        self, attempts: _Attempts[T], to_ask: list[Node], work_seconds: float
    ) -> bool:
        """If the latest attempt's node is silent, one that answers is to be asked next."""
        latest = next(reversed(attempts.began))
        witness = find_witness(latest, to_ask, self._attempt_seconds, work_seconds)
        if witness is not None:
            self.leave(latest)
            to_ask.sort(key=lambda node: node is not witness)
        return witness is not None

    def ask(
        self,
        attempt: Callable[[Node, float], T],
        *,
        version: Existence,
        work_seconds: float = 0,
        pace: Pace | None = None,
        may_copy: bool = False,
        doubt: Doubt | None = None,
        deadline: float | None = None,
    ) -> T:
        """Calls attempt(node, seconds) on one node after another, until one succeeds.

        `work_seconds` is allowed on top of the usual limits, for a request that is large.
        With `may_copy`, another node is asked as well, on another thread, if the first is silent.
        With `pace` that happens too, and whenever the answer is late.
        `doubt` is for a submission, which gets one attempt's time however near the deadline is.
        `deadline` is for a request that is only a part of its call.
        """
        start_at = time.monotonic()
        deadline = self.new_deadline() if deadline is None else deadline
        if doubt is not None:
            deadline = max(deadline, start_at + self._attempt_seconds)
        deadline += work_seconds
        tries = doubt or Doubt()
        tries.attempt_seconds = max(tries.attempt_seconds, self._attempt_seconds + work_seconds)
        pause_seconds = 0.02
        nodes = self.all
        no_failures = partial(_Failures, version=version, is_read=doubt is None)
        failures = no_failures(len(nodes))
        may_copy = pace is not None or (may_copy and len(nodes) > 1)
        attempts = _Attempts(attempt, on_threads=may_copy)
        look_at = math.inf
        to_ask = self._in_turn()
        while True:
            now = time.monotonic()
            if self._closed:
                raise errors.UnavailableError("the client is closed")
            if now >= deadline and not attempts.began:
                raise failures.give_up(self._timeout_seconds)
            if now >= look_at:
                look_at = now + LOOK_GAP_SECONDS if attempts.began and to_ask else math.inf
                if look_at < math.inf and self._puts_witness_first(attempts, to_ask, work_seconds):
                    start_at, look_at = now, math.inf
            if work_seconds >= _LARGE_WORK_SECONDS:
                most = 1 if tries.attempts > len(attempts.began) else 2
            else:
                most = 1 if tries.silences >= _SILENCES_OF_A_CROWD else _MOST_ATTEMPTS_AT_ONCE
            if now >= deadline or len(attempts.began) >= most:
                start_at = math.inf
            elif now >= start_at and to_ask:
                tries.attempts += 1
                attempts.start(to_ask.pop(0), min(tries.attempt_seconds, deadline - now))
                start_at = now + pace.lateness_seconds() + work_seconds if pace else math.inf
                if may_copy and work_seconds < _LARGE_WORK_SECONDS:
                    look_at = now + QUIET_SECONDS
            elif now >= start_at:
                if not attempts.began:
                    failures.raise_if_final(round_is_over=True)
                    # The nodes may simply be slow.
                    if not pace and SilenceError in map(type, failures.by_node.values()):
                        tries.attempt_seconds *= 2
                to_ask = [node for node in self._in_turn() if node not in attempts.began]
                start_at = now + pause_seconds * random.uniform(0.5, 1)
                pause_seconds = min(2 * pause_seconds, 0.5)

            if (ended := attempts.wait(min(start_at, look_at))) is None:
                continue
            node, began, result = ended
            start_at = time.monotonic()
            try:
                answer = result.result()
            except errors.TallyfoldError as error:
                tries.attempts -= isinstance(error, _WITHOUT_EFFECT)
                is_silence = isinstance(error, SilenceError)
                tries.silences = tries.silences + 1 if is_silence else 0
                used_it_all = is_silence and start_at - began > 0.75 * tries.attempt_seconds
                if used_it_all and (pace or isinstance(error, TooSlowError)):
                    tries.attempt_seconds *= 2
                # Validators that have retired may still answer, if only to refuse.
                is_last = len(failures.by_node) == len(nodes) - 1 and node not in failures.by_node
                if is_last and isinstance(error, errors.DeniedError | errors.UnavailableError):
                    with _keeping_interrupts():
                        self._cards.seek(node.endpoint, deadline - start_at)
                if nodes != (nodes := self.all):
                    failures, to_ask = no_failures(len(nodes)), []
                if node not in nodes:
                    continue
                # An attempt that the deadline cut short says less than the one before it.
                if start_at < deadline or node not in failures.by_node:
                    failures.by_node[node] = error
                lied = isinstance(error, errors.VerificationError)
                _log.log(logging.WARNING if lied else logging.INFO, "%s: %s", node.name, error)
                failures.raise_if_final(round_is_over=False)
                if not isinstance(error, _FINAL):
                    self.leave(node)
                continue
            self._current, self._slow_until[node] = node, 0.0
            for outrun in (other for other, at in attempts.began.items() if at < began):
                self.leave(outrun)
            if pace:
                pace.note(start_at - began)
            return answer
