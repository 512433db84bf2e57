"""Whom the client trusts, where it connects, and who it is."""

import os
import tomllib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

from cryptography import x509
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from tallyfold.errors import InvalidError

StrPath = str | os.PathLike[str]

_PUBLIC_KEY_BYTES = 32


@dataclass(frozen=True)
class Endpoint:
    address: str  # "host:port".
    certificate: bytes = field(repr=False)  # The node's own, as PEM.
    name: str = ""

    def __post_init__(self) -> None:
        with _naming(f"the certificate of {self.name or self.address}"):
            x509.load_pem_x509_certificate(self.certificate)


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
        if len(self.public_key) != _PUBLIC_KEY_BYTES:
            raise InvalidError(f"the public key of {self.endpoint.name} is not 32 bytes")


@dataclass(frozen=True)
class Genesis:
    ledger_id: str
    validators: Sequence[Validator]

    @classmethod
    def load(cls, path: StrPath) -> Self:
        with _naming(path):
            file = _read_toml(path)
            validators = [
                Validator(bytes.fromhex(entry["public_key"]), _endpoint_of(entry))
                for entry in file["validator"]
            ]
            return cls(file.get("ledger", "tallyfold-dev"), validators)


@dataclass(frozen=True)
class Network:
    genesis: Genesis
    endpoints: Sequence[Endpoint]  # The validators and followers to ask.
    identity: Identity | None = None  # Needed unless the nodes let anyone read.

    @classmethod
    def load(cls, directory: StrPath) -> Self:
        """Reads genesis.toml and, where they exist, followers.toml and the identity in client/."""
        genesis = Genesis.load(Path(directory, "genesis.toml"))
        endpoints = [validator.endpoint for validator in genesis.validators]
        if (followers := Path(directory, "followers.toml")).exists():
            with _naming(followers):
                endpoints += map(_endpoint_of, _read_toml(followers).get("follower", []))
        key = Path(directory, "client", "tls.key")
        identity = Identity.load(key.with_name("tls.crt"), key) if key.exists() else None
        return cls(genesis, endpoints, identity)


@contextmanager
def _naming(source: StrPath) -> Iterator[None]:
    """Turns whatever is wrong with a file or a key into an InvalidError that names it."""
    try:
        yield
    except KeyError as error:
        raise InvalidError(f"{source}: {error} is missing") from None
    except (OSError, ValueError, TypeError, AttributeError) as error:
        raise InvalidError(f"{source}: {error}") from None


def _read_toml(path: StrPath) -> dict[str, Any]:
    return tomllib.loads(Path(path).read_text(encoding="utf-8-sig"))


def _endpoint_of(entry: dict[str, Any]) -> Endpoint:
    return Endpoint(entry["address"], entry["certificate"].encode(), entry["name"])
