"""The Python client takes the TLS files that the commands take."""

import codecs

from client_clock import PATIENT
from tallyfold import Client


def test_they_may_have_a_byte_order_mark(bank):
    for file in (bank.directory / "client").glob("tls.*"):
        file.write_bytes(codecs.BOM_UTF8 + file.read_bytes())
    with Client(bank.directory, **PATIENT) as client:
        assert client.balance("alice").value == bank.balance("alice") == 1000
