"""Whom the client trusts, where it connects, and who it is."""

import codecs
import os
import re
import tomllib
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

from cryptography import x509
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from tallyfold.errors import InvalidError

StrPath = str | os.PathLike[str]

HANDOVER_MARK = "handover:"
_PUBLIC_KEY_BYTES = 32


@dataclass(frozen=True)
class Endpoint:
    address: str  # "host:port".
    certificate: bytes = field(repr=False)  # The node's own, as PEM.
    name: str = ""
    # With the node's Ed25519 key, the client follows it to a new address or certificate.
    public_key: bytes = field(default=b"", repr=False)

    def __post_init__(self) -> None:
        _require("an address", self.address, str)
        _require("a public key", self.public_key, bytes)
        with _naming(f"the certificate of {self.name or self.address}"):
            x509.load_pem_x509_certificate(self.certificate)
        _drop_byte_order_marks(self, "certificate")


@dataclass(frozen=True)
class Identity:
    """A TLS certificate and its key, as PEM. Nodes list the certificates that may call."""

    certificate: bytes = field(repr=False)
    private_key: bytes = field(repr=False)

    def __post_init__(self) -> None:
        with _naming("the TLS identity"):
            certified = x509.load_pem_x509_certificate(self.certificate).public_key()
            if load_pem_private_key(self.private_key, None).public_key() != certified:
                raise ValueError("the key is not the certificate's")
        _drop_byte_order_marks(self, "certificate", "private_key")

    @classmethod
    def load(cls, certificate: StrPath, private_key: StrPath) -> Self:
        with _naming("the TLS identity"):
            files = Path(certificate).read_bytes(), Path(private_key).read_bytes()
        return cls(*files)


@dataclass(frozen=True)
class Validator:
    public_key: bytes  # Ed25519.
    endpoint: Endpoint

    def __post_init__(self) -> None:
        _require("a validator's endpoint", self.endpoint, Endpoint)
        if not isinstance(self.public_key, bytes) or len(self.public_key) != _PUBLIC_KEY_BYTES:
            raise InvalidError(f"the public key of {self.endpoint.name} is not 32 bytes")


@dataclass(frozen=True)
class Genesis:
    ledger_id: str
    validators: Sequence[Validator]  # The first. The client follows their handovers.
    stubs: Sequence[Endpoint] = ()  # They are asked only for cards and handovers.

    def __post_init__(self) -> None:
        _require("the ledger's id", self.ledger_id, str)
        _require_each("validator", self.validators, Validator)
        _require_each("stub", self.stubs, Endpoint)

    @classmethod
    def load(cls, path: StrPath) -> Self:
        with _naming(path):
            file = _read_toml(path)
            validators = [
                Validator(bytes.fromhex(entry["public_key"]), _endpoint_of(entry))
                for entry in file["validator"]
            ]
            stubs = list(map(_endpoint_of, file.get("stub", [])))
            return cls(file.get("ledger", "tallyfold-dev"), validators, stubs)


@dataclass(frozen=True)
class Network:
    genesis: Genesis
    endpoints: Sequence[Endpoint]  # The validators and followers to ask.
    identity: Identity | None = None  # Needed unless the nodes let anyone read.
    cards: Sequence[bytes] = field(default=(), repr=False)  # Any that the members have signed.
    handovers: Sequence[bytes] = field(default=(), repr=False)  # In order, from the genesis on.
    # The client adds each handover that it learns of to this file, as `load` reads them.
    cards_file: StrPath | None = field(default=None, repr=False)

    def __post_init__(self) -> None:
        _require("the genesis", self.genesis, Genesis)
        _require_each("endpoint", self.endpoints, Endpoint)
        _require_each("card", self.cards, bytes)
        _require_each("handover", self.handovers, bytes)
        if self.identity is not None:
            _require("the identity", self.identity, Identity)

    @classmethod
    def load(cls, directory: StrPath) -> Self:
        """Reads genesis.toml and, where they exist, followers.toml, members.cards and client/."""
        with _naming("the cluster's directory"):
            followers, key = Path(directory, "followers.toml"), Path(directory, "client", "tls.key")
            has_followers, has_key = followers.exists(), key.exists()
        genesis = Genesis.load(Path(directory, "genesis.toml"))
        endpoints = [validator.endpoint for validator in genesis.validators]
        if has_followers:
            with _naming(followers):
                endpoints += map(_endpoint_of, _read_toml(followers).get("follower", []))
        identity = Identity.load(key.with_name("tls.crt"), key) if has_key else None
        saved = Path(directory, "members.cards").absolute()
        cards, handovers = _read_cards(saved, ""), _read_cards(saved, HANDOVER_MARK)
        return cls(genesis, endpoints, identity, cards, handovers, saved)


def _require(what: str, value: object, kind: type) -> None:
    if not isinstance(value, kind):
        raise InvalidError(f"{what} is of type {type(value).__name__}, not {kind.__name__}")


def _require_each(what: str, values: Sequence[object], kind: type) -> None:
    _require(f"the list of {what}s", values, Collection)
    for value in values:
        _require(f"one {what}", value, kind)


@contextmanager
def _naming(source: StrPath) -> Iterator[None]:
    """Turns whatever is wrong with a file or a key into an InvalidError that names it."""
    try:
        yield
    except KeyError as error:
        raise InvalidError(f"{source}: {error} is missing") from None
    except Exception as error:  # The libraries that parse them have many kinds of their own.
        raise InvalidError(f"{source}: {error}") from None


def _read_toml(path: StrPath) -> dict[str, Any]:
    return tomllib.loads(Path(path).read_text(encoding="utf-8-sig"))


def _read_cards(path: Path, mark: str) -> list[bytes]:
    with _naming(path):
        saved = path.read_bytes() if path.exists() else b""
    # The text is ASCII, so this undoes a byte-order mark and UTF-16.
    lines = saved.decode("ascii", "ignore").replace("\0", "").split()
    whole = (line for line in lines if re.fullmatch(mark + "([0-9a-f]{2})+", line))
    return [bytes.fromhex(line.removeprefix(mark)) for line in whole]


def _endpoint_of(entry: dict[str, Any]) -> Endpoint:
    key = bytes.fromhex(entry.get("public_key", "")) if entry.get("cards") is True else b""
    return Endpoint(entry["address"], entry["certificate"].encode(), entry["name"], key)


def _drop_byte_order_marks(frozen: Endpoint | Identity, *names: str) -> None:
    """Some editors add one, and gRPC takes no PEM that has it."""
    for name in names:
        object.__setattr__(frozen, name, bytes(getattr(frozen, name)).removeprefix(codecs.BOM_UTF8))
