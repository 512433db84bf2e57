"""Finds a node that has renewed its certificate or moved, by the card that its listed key signed.

docs/reference/links.md has the bytes."""

import io
import queue
import random
import socket
import ssl
import threading
import time
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from tallyfold._coding import sha256, varint
from tallyfold.config import Endpoint, Network
from tallyfold.errors import InvalidError

_PROTOCOL = "tallyfold-cards/1"
_DOMAIN = b"tallyfold-card-1"
_OWN_KIND = b"\0"
_SIGNATURE_BYTES = 64
_MAX_ANSWER_BYTES = 32 << 10
_ASKED_AT_ONCE = 4
_PATIENCE_SECONDS = 2.0
# Once one member has answered, any that knows more gets this long.
_GRACE_SECONDS = 0.1
_PAUSE_SECONDS = 1.0


class _Card(NamedTuple):
    serial: int
    address: str
    certificate: bytes


def _read_counted(stream: io.BytesIO) -> bytes:
    size = 0
    for shift in (0, 7, 14):
        byte = int.from_bytes(stream.read(1))
        size |= (byte & 0x7F) << shift
        if byte < 0x80:
            break
    return stream.read(size)


def _ask(address: str, question: bytes) -> bytes:
    """A card proves itself, so it does not matter who answers."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.set_alpn_protocols([_PROTOCOL])
    host, _, port = address.rpartition(":")
    with (
        socket.create_connection((host.strip("[]"), int(port)), _PATIENCE_SECONDS) as plain,
        context.wrap_socket(plain) as secured,
        secured.makefile("rb") as answer,
    ):
        if secured.selected_alpn_protocol() != _PROTOCOL:
            raise ConnectionError("it knows nothing of cards")
        secured.sendall(b"\0" + len(question).to_bytes(4) + question)
        return answer.read(min(int.from_bytes(answer.read(5)[1:]), _MAX_ANSWER_BYTES))


class Cards:
    """The newest known card of each node. Any thread may call it."""

    def __init__(self, network: Network) -> None:
        self._ledger = sha256(network.genesis.ledger_id.encode())
        self._sources = list(network.endpoints)
        listed = [*self._sources, *(each.endpoint for each in network.genesis.validators)]
        # These only grow, so they need no lock that a fork could leave held.
        self._cards: dict[bytes, list[_Card]] = {e.public_key: [] for e in listed if e.public_key}
        self._sought_at: dict[bytes, float] = {}
        for card in network.cards:
            self._learn(card)

    def _newest(self, endpoint: Endpoint) -> _Card | None:
        return max(self._cards.get(endpoint.public_key, ()), default=None)

    def current(self, endpoint: Endpoint) -> Endpoint:
        if (card := self._newest(endpoint)) is None:
            return endpoint
        return replace(endpoint, address=card.address, certificate=card.certificate)

    def _learn(self, encoded: bytes) -> None:
        fields, signature = encoded[:-_SIGNATURE_BYTES], encoded[-_SIGNATURE_BYTES:]
        stream = io.BytesIO(fields)
        kind, key, serial = stream.read(1), stream.read(32), int.from_bytes(stream.read(8))
        if kind != _OWN_KIND or key not in self._cards:
            return
        with suppress(InvalidSignature, InvalidError, ValueError):
            Ed25519PublicKey.from_public_bytes(key).verify(
                signature, _DOMAIN + self._ledger + fields
            )
            named = Endpoint(_read_counted(stream).decode(), _read_counted(stream))
            if all(serial > known.serial for known in self._cards[key]):
                self._cards[key].append(_Card(serial, named.address, named.certificate))

    def seek(self, endpoint: Endpoint, seconds: float) -> None:
        """Asks the node and a few others for its newer card, and more only if none answers."""
        key, now = endpoint.public_key, time.monotonic()
        if not key or (key in self._sought_at and now < self._sought_at[key] + _PAUSE_SECONDS):
            return
        self._sought_at[key] = now
        deadline = now + min(seconds, _PATIENCE_SECONDS)
        known = self._newest(endpoint)
        question = varint(0) + _OWN_KIND + key[:8] + varint(known.serial if known else 0)
        answered: queue.SimpleQueue[bool] = queue.SimpleQueue()

        def ask(source: Endpoint) -> None:
            try:
                self._learn(_read_counted(io.BytesIO(_ask(self.current(source).address, question))))
                answered.put(True)
            except (OSError, ValueError, OverflowError):
                answered.put(False)

        others = [source for source in self._sources if source.public_key not in (key, b"")]
        sources = [endpoint, *random.sample(others, len(others))]
        with suppress(queue.Empty):
            while sources:
                asked, sources = sources[:_ASKED_AT_ONCE], sources[_ASKED_AT_ONCE:]
                for source in asked:
                    threading.Thread(
                        target=ask, args=[source], name="tallyfold", daemon=True
                    ).start()
                for _ in asked:
                    if answered.get(timeout=max(deadline - time.monotonic(), 0)):
                        sources, deadline = [], min(deadline, time.monotonic() + _GRACE_SECONDS)
