"""Unpacks the data that earlier releases wrote, and puts it into clusters."""

import ctypes
import json
import re
import shutil
import tarfile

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


def formats_of(data):
    return [int.from_bytes((data / f"marker.{copy}").read_bytes()[8:12], "big") for copy in (0, 1)]
