"""Signs covers by docs/reference/settlement.md alone, with none of the node's code."""

import hashlib

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

LEDGER = "tallyfold-dev"  # What they are signed for.
KINDS = "open transfer write change tick cover group open_asset hold post void owner".split()


def sha256(data):
    return hashlib.sha256(data).digest()


def private_key(label):
    return Ed25519PrivateKey.from_private_bytes(sha256(label.encode()))


def public_key(label):
    return private_key(label).public_key().public_bytes_raw().hex()


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def string(data):
    return varint(len(data)) + data


def field(value):
    if isinstance(value, list):
        items = [encode(each) if isinstance(each, dict) else bytes.fromhex(each) for each in value]
        return varint(len(items)) + b"".join(items)
    return varint(value) if isinstance(value, int) else string(value.encode())


def encode(transaction):
    """Of any but a write. The operation comes first, with its fields in order."""
    (name, fields), *number = transaction.items()
    kind = KINDS.index(name) + 1 | (0x80 if number else 0)
    return bytes([kind]) + b"".join(map(field, [*dict(number).values(), *fields.values()]))


def cover(labels, batch, expires):
    keys = list(map(public_key, labels))
    signed = [*map(field, (len(batch), expires, keys)), *(string(encode(each)) for each in batch)]
    message = b"tallyfold-cover-1" + sha256(LEDGER.encode()) + sha256(b"".join(signed))
    signatures = [private_key(label).sign(message).hex() for label in labels]
    return {
        "cover": {"count": len(batch), "expires": expires, "keys": keys, "signatures": signatures}
    }
