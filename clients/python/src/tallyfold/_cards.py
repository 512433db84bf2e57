"""Finds a node that has renewed its certificate or moved, by the card that its listed key signed.
The handovers come the same way, and say which keys validate now.

docs/reference/links.md has the bytes."""

import io
import logging
import queue
import random
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import NamedTuple

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from tallyfold._coding import varint
from tallyfold._epochs import SIGNATURE_BYTES, Epochs
from tallyfold.config import HANDOVER_MARK, Endpoint, Network
from tallyfold.errors import InvalidError

_log = logging.getLogger("tallyfold")

_PROTOCOL = "tallyfold-cards/1"
_DOMAIN = b"tallyfold-card-1"
_OWN_KIND = b"\0"
_HANDOVER_KIND = b"\2"
_MORE_FOLLOWS = b"\4"
_MAX_ANSWER_BYTES = 256 << 10
_ASKED_AT_ONCE = 4
_PATIENCE_SECONDS = 2.0
# Once one member has answered, any that knows more gets this long.
_GRACE_SECONDS = 0.1
_PAUSE_SECONDS = 1.0


class _Card(NamedTuple):
    serial: int
    address: str
    certificate: bytes
    name: str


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
        whole = b""
        while True:
            kind, size = answer.read(1), int.from_bytes(answer.read(4))
            whole += (part := answer.read(min(size, _MAX_ANSWER_BYTES - len(whole))))
            if kind != _MORE_FOLLOWS or not part:
                return whole


class Cards:
    """The handovers, and the newest known card of each node. Any thread may call it."""

    def __init__(self, network: Network) -> None:
        self.epochs = Epochs(network.genesis)
        self._network = network
        self._founders = {each.public_key: each.endpoint for each in network.genesis.validators}
        listed = [*network.endpoints, *self._founders.values(), *network.genesis.stubs]
        self._listed = {endpoint.public_key: endpoint for endpoint in listed if endpoint.public_key}
        # These only grow, so they need no lock that a fork could leave held.
        self._cards: dict[bytes, list[_Card]] = {}
        self._sought_at: dict[bytes, float] = {}
        self._learn(network.handovers, network.cards)
        # The founders among the network's endpoints, which need not name their keys.
        self._given = {
            key: given
            for key, entry in self._founders.items()
            for given in network.endpoints
            if given.certificate == entry.certificate or given.address == entry.address
        }
        self._keys = {
            endpoint: key for key, endpoint in (*self._given.items(), *self._founders.items())
        }
        # A client that was given only some of the nodes keeps to those.
        self._follows = len(self._given) == len(self._founders)

    @property
    def changes(self) -> int:
        """It rises whenever `endpoints` may have changed."""
        return self.epochs.newest.number and self.epochs.newest.number + len(self._cards)

    def _newest(self, key: bytes) -> _Card | None:
        return max(self._cards.get(key, ()), default=None)

    def _key_of(self, endpoint: Endpoint) -> bytes:
        """One with no key of its own stands for whichever validator now has its address."""
        key, validating = self._keys.get(endpoint, b""), self.epochs.newest.keys
        if endpoint.public_key or key in validating:
            return endpoint.public_key or key
        for each in validating:
            if (card := self._newest(each)) and card.address == endpoint.address:
                return each
        return key

    def current(self, endpoint: Endpoint) -> Endpoint:
        if (card := self._newest(key := self._key_of(endpoint))) is None:
            return endpoint
        # The caller may reach a node by another address than its own, until it moves.
        has_stayed = key in self._founders and card.address == self._founders[key].address
        address = endpoint.address if has_stayed else card.address
        return replace(endpoint, address=address, certificate=card.certificate)

    def _entry(self, key: bytes) -> Endpoint | None:
        return self._founders.get(key) or self._listed.get(key)

    def validators(self) -> list[Endpoint]:
        """Those of the newest epoch, less any that has neither an entry nor a card."""
        found = []
        for key in self.epochs.newest.keys:
            if entry := self._entry(key):
                found.append(entry)
            elif cards := self._cards.get(key):
                found.append(Endpoint(cards[0].address, cards[0].certificate, cards[0].name, key))
        return found

    def endpoints(self) -> list[Endpoint]:
        """The network's, with the newest validators in place of those that have retired."""
        given = list(self._network.endpoints)
        if not self._follows or self.epochs.newest.number == 0:
            return given
        instead = {self._founders[key]: each for key, each in self._given.items()}
        validated = {self._entry(key) for epoch in self.epochs.all() for key in epoch.keys}
        others = [each for each in given if each not in validated and each not in self._keys]
        return [instead.get(each, each) for each in self.validators()] + others or given

    def _learn(self, handovers: Iterable[bytes], cards: Iterable[bytes]) -> list[str]:
        """Gives the lines that are worth saving."""
        lines = [HANDOVER_MARK + each.hex() for each in handovers if self.epochs.learn(each)]
        return lines + [each.hex() for each in cards if self._learn_card(each)]

    def _learn_card(self, encoded: bytes) -> bool:
        """Gives whether it is new, and of a validator that joined later."""
        fields, signature = encoded[:-SIGNATURE_BYTES], encoded[-SIGNATURE_BYTES:]
        stream = io.BytesIO(fields)
        kind, key, serial = stream.read(1), stream.read(32), int.from_bytes(stream.read(8))
        epoch = self.epochs.newest
        joined = key in epoch.keys and key not in self._founders
        if kind != _OWN_KIND or not (joined or key in self._listed):
            return False
        with suppress(InvalidSignature, InvalidError, ValueError):
            Ed25519PublicKey.from_public_bytes(key).verify(
                signature, _DOMAIN + epoch.ledger + fields
            )
            address, certificate, _, name = (_read_counted(stream) for _ in range(4))
            named = Endpoint(address.decode(), certificate, name.decode())
            if all(serial > known.serial for known in self._cards.get(key, ())):
                card = _Card(serial, named.address, named.certificate, named.name)
                self._cards.setdefault(key, [card]).append(card)
                return joined
        return False

    def _question(self, first: Endpoint | None) -> bytes:
        epoch = self.epochs.newest
        question = varint(0) + _HANDOVER_KIND + bytes(8) + varint(epoch.number)
        wanted = [key for key in epoch.keys if not self._entry(key) and key not in self._cards]
        if first and (first.public_key or self._key_of(first) in epoch.keys):
            wanted.insert(0, self._key_of(first))
        elif first:
            wanted = list(epoch.keys)  # Any of them may have its address.
        for key in wanted:
            known = self._newest(key)
            question += _OWN_KIND + key[:8] + varint(known.serial if known else 0)
        return question

    def _consult(self, source: Endpoint, first: Endpoint | None) -> None:
        """One answer may not hold every handover, or every new validator's card."""
        changes = None
        while changes != (changes := self.changes):
            stream = io.BytesIO(_ask(self.current(source).address, self._question(first)))
            items = list(iter(partial(_read_counted, stream), b""))
            handovers = [item[1:] for item in items if item.startswith(_HANDOVER_KIND)]
            self._save(self._learn(handovers, items))

    def _save(self, lines: list[str]) -> None:
        if not lines or self._network.cards_file is None:
            return
        try:
            with open(self._network.cards_file, "ab", buffering=0) as file:
                file.write("\n".join(["", *lines, ""]).encode())
        except OSError as error:
            _log.warning("the validators have changed, and that cannot be saved: %s", error)

    def seek(self, endpoint: Endpoint, seconds: float) -> None:
        """Asks the node and a few others for its newer card, once a second at most."""
        key, now = self._key_of(endpoint), time.monotonic()
        if key not in self._sought_at or now >= self._sought_at[key] + _PAUSE_SECONDS:
            self._sought_at[key] = now
            self.seek_until(lambda: True, min(seconds, _PATIENCE_SECONDS), endpoint)

    def seek_until(
        self, is_enough: Callable[[], bool], seconds: float, first: Endpoint | None = None
    ) -> bool:
        """Asks a few members at a time. Gives whether any answered."""
        deadline = time.monotonic() + seconds
        ended: queue.SimpleQueue[bool] = queue.SimpleQueue()

        def ask(source: Endpoint) -> None:
            try:
                self._consult(source, first)
                ended.put(True)
            except (OSError, ValueError, OverflowError):
                ended.put(False)

        members = {*self.endpoints(), *(self._network.genesis.stubs if self._follows else ())}
        sources = [each for each in members if not first or each.address != first.address]
        random.shuffle(sources)
        sources[:0] = [first] if first else []
        answered = False
        with suppress(queue.Empty):
            while sources:
                asked, sources = sources[:_ASKED_AT_ONCE], sources[_ASKED_AT_ONCE:]
                for source in asked:
                    threading.Thread(
                        target=ask, args=[source], name="tallyfold", daemon=True
                    ).start()
                for _ in asked:
                    answered |= ended.get(timeout=max(deadline - time.monotonic(), 0))
                    if answered and is_enough():
                        sources, deadline = [], min(deadline, time.monotonic() + _GRACE_SECONDS)
        return answered
