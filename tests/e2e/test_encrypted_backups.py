"""Backups that are encrypted to a public key, by a job that cannot read them."""

import shutil

import pytest
from harness import DENIED, INVALID, open_account, tallyfold, transfer
from saved_data import checksum
from test_backup import CORRUPT, contents, replay, restore

# Compressing alone would leave this name as it is.
NAME = "qZ7-xK2-a-secret-name"
BLOCKS = [[open_account(NAME, 100), open_account("b", 0)]] + [[transfer(NAME, "b", 1)]] * 11


def make_key(folder):
    printed = tallyfold("keygen", "--role", "backup", "--dir", folder, "--name", "backups").stdout
    return printed.strip(), folder / "signing.key"


class Job:
    def __init__(self, folder):
        self.source, self.backups = folder / "source", folder / "backups"
        self.public, self.secret = make_key(folder / "key")
        self.roots = {}
        for count in (4, 8, 12):
            self.roots |= replay(self.source, BLOCKS[:count])
            self.create("--encrypt-to", self.public, "--since", 1)

    def create(self, *options, code=0):
        command = ("backup", "create", "--data", self.source, "--to", self.backups)
        return tallyfold(*command, *options, code=code).stderr

    def verify(self, code=0):
        return tallyfold("backup", "verify", self.backups, "--key", self.secret, code=code).stderr

    def assert_restores(self, *versions):
        data = self.source.parent / "restored"
        for version in versions:
            options = ("--data", data, "--version", version, "--key", self.secret)
            assert restore(self.backups, *options)["state_root"] == self.roots[version]
            shutil.rmtree(data)


@pytest.fixture
def job(tmp_path):
    return Job(tmp_path)


def test_only_the_secret_key_reads_them(tmp_path, job):
    assert not any(NAME.encode() in data for data in contents(job.backups).values())
    assert "restores versions 1 to 12" in tallyfold("backup", "list", job.backups).stdout
    job.verify()
    job.assert_restores(1, 6, 12)

    before = contents(job.source)
    for key in ((), ("--key", make_key(tmp_path / "other")[1])):
        assert job.public in tallyfold("backup", "verify", job.backups, *key, code=DENIED).stderr
        into = ("--data", job.source, "--yes", "--last-copy")
        tallyfold("restore", "--from", job.backups, *into, *key, code=DENIED)
    assert contents(job.source) == before


def test_a_directory_has_one_key_or_none(tmp_path, job):
    before = contents(job.backups)
    other = make_key(tmp_path / "other")[0]
    for options in ((), ("--encrypt-to", other), ("--encrypt-to", other, "--key", job.secret)):
        job.create("--full", *options, code=INVALID)
    assert "00" * 32 not in job.create("--encrypt-to", "00" * 32, code=INVALID)
    assert contents(job.backups) == before

    job.backups = tmp_path / "plain"
    job.create()
    assert "is not encrypted" in job.create("--encrypt-to", job.public, code=INVALID)


@pytest.mark.parametrize("pattern", ["*4/records", "*4/chunk-50-4", "*8/history-*"])
@pytest.mark.parametrize("harm", ["flip", "swap"])
def test_a_job_with_no_secret_key_finds_a_bad_file_and_does_without_it(job, pattern, harm):
    [path], [other] = job.backups.glob(pattern), job.backups.glob("*12/history-*")
    path.write_bytes(other.read_bytes() if harm == "swap" else path.read_bytes()[:-1])
    assert path.name in job.verify(code=CORRUPT)
    assert path.name in job.create("--encrypt-to", job.public, "--since", 1)
    job.assert_restores(2, 6, 12)


def test_a_change_under_a_good_checksum_does_not_decrypt(job):
    [path] = job.backups.glob("*8/history-*")
    forged = bytearray(path.read_bytes()[8:])
    forged[-1] ^= 1
    path.write_bytes(checksum(bytes(forged)) + forged)
    assert "does not decrypt" in job.verify(code=CORRUPT)
    assert "does not decrypt" in job.create("--key", job.secret)
    job.assert_restores(12)


@pytest.mark.parametrize("lost", ["nothing", "history"])
def test_an_interrupted_one_is_finished_with_no_secret_key(job, lost):
    [manifest] = job.backups.glob("*12/manifest")
    manifest.rename(manifest.with_name("plan"))
    for path in manifest.parent.glob(f"{lost}-*"):
        path.unlink()
    job.create("--encrypt-to", job.public)
    assert manifest.exists()
    job.verify()
    job.assert_restores(10)
