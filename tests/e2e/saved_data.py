"""Unpacks the data that earlier releases wrote, and puts it into clusters."""

import ctypes
import hashlib
import json
import re
import shutil
import tarfile

import tomllib
from harness import ROOT, tallyfold


def unpack(name, folder):
    with tarfile.open(ROOT / f"tests/fixtures/{name}.tar.xz") as archive:
        for member in archive:
            archive.extract(member, folder, set_attrs=False)
    return folder


def network_of(saved, make_cluster, followers):
    """A stopped network with the saved genesis and validator, but new addresses."""
    cluster = make_cluster("--accounts", 300, "--records", 100, validators=1, followers=followers)
    cluster.down()
    genesis = cluster.directory / "genesis.toml"
    ledger = json.loads((saved / "ledger.json").read_text())
    key = f'public_key = "{ledger["public_key"]}"'
    genesis.write_text(re.sub('public_key = ".*"', key, genesis.read_text(), count=1))
    shutil.copyfile(saved / "signing.key", cluster.directory / "v0/signing.key")
    cluster.remove_pin("v0")
    # Pins came with format 4, and not every fixture has kept its own.
    if any(marker.read_bytes()[8:12] == bytes([0, 0, 0, 4]) for marker in saved.glob("*/marker.0")):
        rewind_pin(cluster, "v0")
    return cluster


def install(source, cluster, name):
    shutil.rmtree(cluster.directory / name / "data")
    return shutil.copytree(source, cluster.directory / name / "data")


def inspect(data):
    return json.loads(tallyfold("inspect", "--data", data, "--json").stdout)


def checksum(data):
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.argtypes, xxh3.restype = (ctypes.c_char_p, ctypes.c_size_t), ctypes.c_uint64
    return xxh3(data, len(data)).to_bytes(8, "big")


def rewind_pin(cluster, name):
    """Lets an old copy of a stopped validator's data pass, as an image of its machine would."""
    pin = cluster.directory / name / "signing.key.pin"
    genesis = tomllib.loads((cluster.directory / "genesis.toml").read_text())
    (key,) = (entry["public_key"] for entry in genesis["validator"] if entry["name"] == name)
    owner = hashlib.sha256(genesis["ledger"].encode()).digest() + bytes.fromhex(key)
    first = bytes([1, len(owner)]) + owner + bytes(35)
    pin.write_bytes(checksum(first) + first)


def formats_of(data):
    return [int.from_bytes((data / f"marker.{copy}").read_bytes()[8:12], "big") for copy in (0, 1)]
