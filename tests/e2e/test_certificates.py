"""Certificates that their owners made themselves, which may lapse or be of no use to gRPC."""

import datetime
import json
import re
from contextlib import closing

import harness
import pytest
from client_drivers import Command, Go, Python
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, rsa
from harness import block_lines, open_account, tallyfold, wait_for
from tallyfold import Client, UnavailableError
from test_access import edit

PEM = serialization.Encoding.PEM


def reissue(
    cluster, holder, *, days_left=30, key=None, host="tallyfold", issuer="own", signer=None
):
    """Gives a member or the client a new identity, and lists it wherever the old one was."""
    key = key or ec.generate_private_key(ec.SECP256R1())
    now = datetime.datetime.now(datetime.UTC)
    builder, subject = x509.CertificateBuilder(), "own"
    if host:
        builder = builder.add_extension(x509.SubjectAlternativeName([x509.DNSName(host)]), False)
    else:
        subject = issuer = "tallyfold"
    certificate = (
        builder.subject_name(x509.Name.from_rfc4514_string(f"CN={subject}"))
        .issuer_name(x509.Name.from_rfc4514_string(f"CN={issuer}"))
        .public_key(key.public_key())
        .serial_number(1)
        .not_valid_before(now - datetime.timedelta(days=60))
        .not_valid_after(now + datetime.timedelta(days=days_left))
        .sign(
            signer or key, None if isinstance(key, ed25519.Ed25519PrivateKey) else hashes.SHA256()
        )
    )
    directory, text = cluster.directory / holder, certificate.public_bytes(PEM).decode()
    if holder != "client":
        listing = "followers.toml" if holder.startswith("f") else "genesis.toml"
        edit(cluster.directory / listing, (directory / "tls.crt").read_text(), text)
    (directory / "tls.crt").write_text(text)
    plain = (serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    (directory / "tls.key").write_bytes(key.private_bytes(PEM, *plain))


@pytest.fixture
def stopped(make_cluster):
    cluster = make_cluster(validators=1)
    cluster.down()
    return cluster


def check(cluster, **options):
    return tallyfold("config", "check", cluster.directory / "v0/node.toml", **options)


def test_config_check_refuses_what_has_expired_or_grpc_would(stopped):
    for holder, flaw, named in [
        ("v0", {"days_left": -1}, "v0: the certificate expired at"),
        ("stub1", {"days_left": -1}, "stub1: the certificate expired at"),
        ("client", {"days_left": -1}, "tls.crt: the certificate expired at"),
        ("v0", {"host": "ledger.example"}, "hostname mismatch"),
        ("v0", {"issuer": "another"}, "self-signed"),
        ("v0", {"key": ed25519.Ed25519PrivateKey.generate()}, "needs a key that is"),
        ("client", {"key": ec.generate_private_key(ec.SECP256K1())}, "needs a key that is"),
    ]:
        reissue(stopped, holder, **flaw)
        assert named in check(stopped, code=harness.INVALID).stderr
        reissue(stopped, holder)
        check(stopped)


def test_what_config_check_passes_works(stopped):
    reissue(stopped, "v0", key=ec.generate_private_key(ec.SECP384R1()))
    reissue(stopped, "stub0", key=rsa.generate_private_key(65537, 2048))
    reissue(stopped, "client", key=rsa.generate_private_key(65537, 2048))
    check(stopped)
    stopped.up()
    with Client(stopped.directory) as client:
        assert client.open("a").ok


@pytest.mark.parametrize("kind", [Go, Python, Command])
def test_every_client_takes_the_name_as_a_common_name(stopped, kind):
    reissue(stopped, "v0", host=None)
    stopped.up()
    with closing(kind(stopped, [])) as client:
        assert client.submit([open_account("a", 1)], "payer", None, "") == ["ok"]


def test_an_expired_client_is_denied_and_told_why(stopped):
    reissue(stopped, "client", days_left=-1)
    stopped.up()
    lines = block_lines([[open_account("a", 1)]])
    for command in (("submit", "-"), ("get", "account", "a")):
        assert "expired at" in stopped.run(*command, input=lines, code=harness.DENIED).stderr
    assert stopped.converge()["version"] == 0


def test_an_expired_member_is_named_at_both_ends(stopped):
    reissue(stopped, "v0", days_left=-1)
    for name in ("v0", "stub0"):
        stopped.start(name)

    def problems():
        status = stopped.run("status", "--node", "stub0", "--json", code=None).stdout
        return [peer["problem"] for peer in json.loads(status or '{"peers": []}')["peers"]]

    wait_for(lambda: any("expired at" in problem for problem in problems()), "the stub to say why")
    assert "down: the certificate expired at" in stopped.run("status", "--node", "stub0").stdout
    assert "expired at" in stopped.log("stub0") and "expired at" in stopped.log("v0")
    asked = stopped.run("get", "account", "a", "--node", "v0", code=harness.UNAVAILABLE)
    date = re.search(r"expired at \S+Z", asked.stderr)[0]
    with Client(stopped.directory, timeout_seconds=2) as client:
        wait_for(lambda: date in client.status()[0].reason, "the client to say why")
        with pytest.raises(UnavailableError, match=date):
            client.balance("a")


def test_a_member_loses_its_links_when_its_certificate_expires(make_cluster):
    cluster = make_cluster(validators=1, followers=1)
    cluster.down()
    reissue(cluster, "f0", days_left=30 / 86_400)
    cluster.up()
    cluster.submit([[open_account("before", 1)]], "--node", "f0")
    wait_for(lambda: "expired at" in cluster.log("f0"), "the follower to lose its link")
    cluster.submit([[open_account("after", 1)]], "--node", "v0")
    peers = json.loads(cluster.run("status", "--node", "v0", "--json").stdout)["peers"]
    assert [peer["linked"] for peer in peers if peer["name"] == "f0"] == [False]


def test_every_certificate_in_an_access_file_counts(stopped, tmp_path):
    tallyfold("keygen", "--role", "client", "--dir", tmp_path / "old", "--name", "old")
    old, listed = (tmp_path / "old/tls.crt").read_text(), stopped.directory / "client/tls.crt"
    both = tmp_path / "both.crt"
    config = stopped.directory / "v0/node.toml"
    config.write_text(re.sub(r'"[^"]*client/tls.crt"', f'"{both}"', config.read_text()))

    both.write_text(old + listed.read_text()[:200])
    assert "malformed" in check(stopped, code=harness.INVALID).stderr
    reissue(stopped, "client", days_left=-1)
    both.write_text(old + listed.read_text())
    assert "both.crt: the certificate expired" in check(stopped, code=harness.INVALID).stderr

    reissue(stopped, "client")
    both.write_text(old + listed.read_text())
    stopped.up()
    stopped.submit([[open_account("a", 1)]])
    assert stopped.balance("a", "--identity", tmp_path / "old") == 1


@pytest.mark.parametrize("order", ["client ca", "client other ca", "other ca client"])
def test_an_issuer_in_an_access_file_gets_no_rights(stopped, tmp_path, order):
    for name in ("ca", "other"):
        tallyfold("keygen", "--role", "client", "--dir", tmp_path / name, "--name", name)
    signer = serialization.load_pem_private_key((tmp_path / "ca/tls.key").read_bytes(), None)
    reissue(stopped, "client", issuer="ca", signer=signer)
    holders = {"client": stopped.directory, "ca": tmp_path, "other": tmp_path}
    bundle = tmp_path / "bundle.crt"
    bundle.write_text("".join((holders[n] / n / "tls.crt").read_text() for n in order.split()))
    config = stopped.directory / "v0/node.toml"
    config.write_text(re.sub(r'"[^"]*client/tls.crt"', f'"{bundle}"', config.read_text()))
    stopped.up()
    stopped.submit([[open_account("a", 1)]])
    stopped.run("get", "account", "a", "--identity", tmp_path / "ca", code=harness.DENIED)


def test_a_member_has_one_certificate(stopped):
    own, other = ((stopped.directory / name / "tls.crt").read_text() for name in ("v0", "client"))
    edit(stopped.directory / "genesis.toml", own, own + other)
    assert "holds 2 certificates" in check(stopped, code=harness.INVALID).stderr
