"""Backups in a real S3 server, and restores from a published copy. Every address is loopback."""

import functools
import itertools
import json
import os
import random
import shutil
import ssl
import subprocess
import threading
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest
from harness import (
    DENIED,
    INVALID,
    LOCKED,
    MISMATCH,
    NOT_FOUND,
    PATIENCE_SECONDS,
    UNAVAILABLE,
    open_account,
    spawn,
    tallyfold,
    transfer,
    wait_for,
)
from known_issues import known_issue, promised
from revival import open_one
from s3_server import (
    CUT_REPLY,
    KEY,
    LOSE_REPLY,
    MINIO,
    SECRET,
    SPOIL_BODY,
    Gate,
    run_s3,
    serving,
)
from test_backup import CORRUPT, replay, restore
from test_encrypted_backups import make_key

URL = "s3://ledger/north é+1"
PREFIX = URL.removeprefix("s3://")
# With this, a file holds some dozens of these blocks.
SMALL = ("--memory", "64MiB")
LAST = 201


def make_blocks():
    pick = random.Random(1).randrange
    names = [f"account-{n:04}-{'x' * 20}" for n in range(500)]
    payments = [
        [transfer(names[pick(500)], names[pick(500)], 1 + pick(9)) for _ in range(200)]
        for _ in range(LAST - 1)
    ]
    return [[open_account(name, 10**6) for name in names], *payments]


BLOCKS = make_blocks()


@pytest.fixture(autouse=True)
def only_loopback(monkeypatch):
    for name in list(os.environ):
        if name.startswith("AWS_") or name.lower().endswith("_proxy"):
            monkeypatch.delenv(name)


@pytest.fixture
def s3(tmp_path, cleanup, base_port):
    if not MINIO.exists():
        pytest.skip("scripts/install-s3-server has not installed an S3 server")
    server = cleanup.enter_context(run_s3(tmp_path, base_port))
    server.call("PUT", "ledger")
    return server


@pytest.fixture
def gate(s3, cleanup, monkeypatch):
    """The program reaches the server only through it."""
    gate = Gate(s3)
    port = cleanup.enter_context(serving(gate))
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{port}")
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", KEY)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET)
    return gate


@pytest.fixture
def source(tmp_path):
    return tmp_path / "source"


@pytest.fixture
def roots(source):
    return replay(source, BLOCKS)


def creating(source, *options, to=URL):
    return "backup", "create", "--data", source, "--to", to, *SMALL, *options


def listed(url=URL):
    return json.loads(tallyfold("backup", "list", url, "--json").stdout)["backups"]


def assert_restores(tmp_path, roots, *versions, url=URL):
    tallyfold("backup", "verify", url)
    for version in versions or [LAST]:
        restored = restore(url, "--data", tmp_path / "restored", "--version", version)
        assert restored["state_root"] == roots[version]
        shutil.rmtree(tmp_path / "restored")


class Hold:
    """A rule that holds back the requests that it is given, until they are let go."""

    def __init__(self, method, part, then=None):
        self.method, self.part, self.then = method, part, then
        self.reached, self.released = threading.Event(), threading.Event()

    def __call__(self, method, path):
        if method != self.method or self.part not in path:
            return None
        self.reached.set()
        self.released.wait(PATIENCE_SECONDS)
        return self.then

    def catch(self, gate, *command):
        """Gives a job that is held at such a request. Later requests pass."""
        gate.rule = self
        job = spawn(*command, "--timeout", f"{PATIENCE_SECONDS}s")
        wait_for(lambda: self.reached.is_set() or job.poll() is not None, self.part)
        assert self.reached.is_set(), job.communicate()
        gate.rule = lambda method, path: None
        return job


def test_a_bucket_holds_every_version_in_little_room(tmp_path, gate, s3, source):
    roots = replay(source, BLOCKS[:50])
    tallyfold(*creating(source, "--since", 1))
    roots |= replay(source, BLOCKS)
    tallyfold(*creating(source, to=URL + "/"))

    backups = listed()
    assert [(b["oldest_version"], b["version"]) for b in backups] == [(1, 50), (1, LAST)]
    names_bytes = 2 * len(BLOCKS[0][0]["open"]["account"]) * sum(map(len, BLOCKS[50:]))
    assert 3 * backups[1]["bytes"] < names_bytes
    assert_restores(tmp_path, roots, 1, 77, LAST)

    # A copy of the objects is a folder of backups.
    for key in s3.keys("ledger"):
        (tmp_path / key).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / key).write_bytes(s3.call("GET", f"ledger/{key}"))
    assert_restores(tmp_path, roots, url=tmp_path / PREFIX.removeprefix("ledger/"))


@pytest.mark.parametrize("fault", [500, 503, LOSE_REPLY, CUT_REPLY, SPOIL_BODY])
def test_every_request_may_fail_once(tmp_path, gate, source, roots, fault):
    tries = {}

    def fail_every_other_try(method, path):
        return fault if next(tries.setdefault((method, path), itertools.count())) % 2 == 0 else None

    gate.rule = fail_every_other_try
    tallyfold(*creating(source, "--since", 1))
    assert len(listed()) == 1
    assert_restores(tmp_path, roots)


def test_a_store_that_stays_away_is_not_taken_for_damage(tmp_path, gate, s3, source, roots):
    brief = ("--timeout", "1s")
    gate.rule = lambda method, path: 503 if method == "PUT" and "manifest" in path else None
    tallyfold(*creating(source, "--since", 1, *brief), code=UNAVAILABLE)
    assert [backup["finished"] for backup in listed()] == [False]

    before = s3.keys("ledger")
    gate.rule = lambda method, path: 503 if "/history-" in path else None
    tallyfold(*creating(source, "--since", 1, *brief), code=UNAVAILABLE)
    assert s3.keys("ledger") == before

    gate.rule = lambda method, path: None
    tallyfold(*creating(source, "--since", 1))
    gate.rule = lambda method, path: 503 if "/history-" in path else None
    tallyfold("backup", "verify", URL, *brief, code=UNAVAILABLE)
    tallyfold("restore", "--from", URL, "--data", tmp_path / "new", *brief, code=UNAVAILABLE)


def test_a_job_that_is_killed_at_each_step_goes_on(tmp_path, gate, s3, source, roots):
    command = creating(source, "--since", 1)
    steps = ["/plan", "/records", "/chunk-50", f"/history-{2:020}", "/manifest"]
    for method, part in [
        *(("PUT", step) for step in steps),
        ("DELETE", "/plan"),
        ("PUT", "/index"),
    ]:
        hold = Hold(method, part, then=500)
        job = hold.catch(gate, *command)
        if "history" in part:
            wait_for(lambda: any("/history-" in key for key in s3.keys("ledger")), "a later file")
        job.kill()
        job.communicate()
        hold.released.set()
    tallyfold(*command)
    assert [(b["oldest_version"], b["version"]) for b in listed()] == [(1, LAST)]
    assert_restores(tmp_path, roots, 2, LAST)


@pytest.mark.parametrize("part", ["/plan", "/chunk-50", f"/history-{2:020}", "/manifest", "/index"])
def test_a_job_that_wakes_after_another_has_run_spoils_nothing(tmp_path, gate, s3, source, part):
    roots = replay(source, BLOCKS[:-1])
    shutil.copytree(source, tmp_path / "ahead")
    roots |= replay(tmp_path / "ahead", BLOCKS)
    hold = Hold("PUT", part)
    job = hold.catch(gate, *creating(source, "--since", 1))
    # With more memory, it cuts its files elsewhere.
    tallyfold("backup", "create", "--data", tmp_path / "ahead", "--to", URL, "--since", 1)
    hold.released.set()
    errors = job.communicate()[1]
    assert job.returncode == 0, errors
    assert_restores(tmp_path, roots, 100, LAST)
    assert f"backup-{LAST:020}/manifest".encode() in s3.call("GET", f"{PREFIX}/index")


@pytest.mark.parametrize("part", ["/plan", "/manifest"])
def test_two_first_backups_at_once_leave_no_gap(tmp_path, gate, make_cluster, part):
    cluster = make_cluster(validators=1)
    command = ("backup", "create", "--cluster", cluster.directory, "--to", URL)
    first = open_one(cluster, "first")
    plan = Hold("PUT", "/plan")
    jobs = [(plan, plan.catch(gate, *command))]
    for name in ("second", "third", "fourth"):
        last = open_one(cluster, name)
    later = Hold("PUT", part)
    jobs.append((later, later.catch(gate, *command)))
    for hold, job in jobs if part == "/plan" else reversed(jobs):
        hold.released.set()
        errors = job.communicate()[1]
        assert job.returncode == 0, errors
    tallyfold("backup", "verify", URL)
    assert (listed()[-1]["oldest_version"], listed()[-1]["version"]) == (first, last)
    restore(URL, "--data", tmp_path / "restored", "--version", first + 1)


@known_issue("Two first backups at once can leave a gap if one is killed")
def test_the_next_job_joins_first_backups_that_a_killed_one_did_not(tmp_path, gate, make_cluster):
    cluster = make_cluster(validators=1)
    command = ("backup", "create", "--cluster", cluster.directory, "--to", URL)
    first = open_one(cluster, "first")
    plan, joining = Hold("PUT", "/plan"), Hold("PUT", "/plan", 503)
    job = plan.catch(gate, *command)
    for name in ("second", "third", "fourth"):
        open_one(cluster, name)
    tallyfold(*command)
    open_one(cluster, "fifth")
    gate.rule = joining
    plan.released.set()
    wait_for(joining.reached.is_set, "the job to begin joining them")
    job.kill()
    job.communicate()
    gate.rule = lambda method, path: None
    joining.released.set()
    tallyfold(*command)
    with promised():
        restore(URL, "--data", tmp_path / "restored", "--version", first + 1)


def test_a_backup_that_another_job_gave_up_is_never_finished(tmp_path, gate, s3, source, roots):
    hold = Hold("PUT", "/manifest")
    job = hold.catch(gate, *creating(source))
    s3.call("PUT", f"{PREFIX}/backup-{LAST:020}/chunk-50-4", b"spoiled")
    shutil.copytree(source, tmp_path / "twin")
    tallyfold(*creating(tmp_path / "twin"))
    hold.released.set()
    assert "another job" in job.communicate()[1] and job.returncode == LOCKED
    assert [backup["name"] for backup in listed()] == [f"backup-{LAST:020}-2"]
    assert_restores(tmp_path, roots)


@pytest.mark.parametrize("part", ["/chunk-50", "/history-", "/manifest"])
def test_a_spoiled_object_is_named_and_made_needless(tmp_path, gate, s3, source, roots, part):
    tallyfold(*creating(source, "--since", 1))
    key = "ledger/" + [key for key in s3.keys("ledger") if part in key][-1]
    whole = s3.call("GET", key)
    for spoiled in (whole[:-1] + bytes([whole[-1] ^ 1]), whole[:5], b"", None):
        s3.call("DELETE" if spoiled is None else "PUT", key, spoiled or b"")
        refusal = tallyfold("backup", "verify", URL, code=CORRUPT).stderr
        assert key[: key.index(part) + len(part)] in refusal
    tallyfold("restore", "--from", URL, "--data", tmp_path / "refused", code=CORRUPT)
    tallyfold(*creating(source, "--since", 1))
    for version in (2, LAST):
        restored = restore(URL, "--data", tmp_path / f"at {version}", "--version", version)
        assert restored["state_root"] == roots[version]


def test_a_bucket_of_encrypted_backups_grows_and_restores(tmp_path, gate, source):
    public, secret = make_key(tmp_path / "key")
    for count in (100, LAST):
        roots = replay(source, BLOCKS[:count])
        tallyfold(*creating(source, "--since", 1, "--encrypt-to", public))
    tallyfold("backup", "verify", URL, code=DENIED)
    restored = restore(URL, "--data", tmp_path / "restored", "--key", secret)
    assert restored["state_root"] == roots[LAST]


def test_backups_on_a_later_page_of_the_listing_are_found(tmp_path, gate, s3, source, roots):
    for number in range(1001):
        s3.call("PUT", f"{PREFIX}/a-note-{number}")
    paths = []
    gate.rule = lambda method, path: paths.append(path)
    tallyfold(*creating(source))
    assert_restores(tmp_path, roots)
    assert any("continuation-token" in path for path in paths)


def test_a_store_with_no_conditional_writes_serves_one_job(tmp_path, gate, source, roots):
    tries = {"plan": itertools.count(), "manifest": itertools.count()}

    def refuse_first(method, path):
        name = path.rpartition("/")[2]
        return 501 if method == "PUT" and name in tries and next(tries[name]) == 0 else None

    gate.rule = refuse_first
    tallyfold(*creating(source))
    assert_restores(tmp_path, roots)


def test_credentials_come_from_a_private_file_and_are_never_shown(tmp_path, gate, monkeypatch):
    replay(tmp_path / "source", BLOCKS[:2])
    file = tmp_path / "bucket.env"
    names = [name for name in os.environ if name.startswith("AWS_")]
    good = "# The bucket.\n" + "".join(f'{name}="{os.environ[name]}"\n' for name in names)
    for name in names:
        monkeypatch.delenv(name)
    command = creating(tmp_path / "source", "--credentials", file, "--timeout", "1s")

    def run(text, code, mode=0o600):
        file.write_text(text)
        file.chmod(mode)
        result = tallyfold(*command, code=code)
        shown = result.stdout + result.stderr
        assert KEY not in shown and SECRET[:-3] not in shown and "a-token" not in shown
        return shown

    assert "AWS_ENDPOINT_URL" in tallyfold("backup", "list", URL, code=INVALID).stderr
    assert "AWS_SECRET_ACCESS_KEY" in run(good.replace("AWS_SECRET", "#"), INVALID)
    assert "line 5" in run(good + "a-token\n", INVALID)
    assert "SignatureDoesNotMatch" in run(good.replace(SECRET, SECRET + "x"), DENIED)
    run(good.replace("http://", "http://me:a-token@"), INVALID)
    run(good, DENIED, mode=0o644)
    run(good, 0)
    missing = tallyfold("backup", "list", "s3://other", "--credentials", file, code=NOT_FOUND)
    assert "NoSuchBucket" in missing.stderr
    for status, code in ((403, DENIED), (500, UNAVAILABLE), (301, INVALID)):
        gate.rule = lambda method, path, status=status: status
        assert str(status) in run(good + "AWS_SESSION_TOKEN=a-token\n", code)


@pytest.mark.parametrize("url", ["s3://", "s3://a//b", "s3://a/../b", "s3://me:word@a", "gs://a"])
def test_a_malformed_url_is_refused(tmp_path, monkeypatch, url):
    monkeypatch.chdir(tmp_path)
    for name in ("AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
        monkeypatch.setenv(name, "http://127.0.0.1:1")
    assert "word@" not in tallyfold(*creating("data", to=url), code=INVALID).stderr
    assert not list(tmp_path.iterdir())


@pytest.fixture
def site(tmp_path, cleanup, monkeypatch):
    """Publishes the test's folder over HTTPS."""
    key, certificate = tmp_path / "site.key", tmp_path / "site.crt"
    request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=site"
    request += " -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*request.split(), "-keyout", key, "-out", certificate], check=True)
    handler = functools.partial(SimpleHTTPRequestHandler, directory=tmp_path)
    server = ThreadingHTTPServer(("127.0.0.1", 0), handler)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    server.socket = context.wrap_socket(server.socket, server_side=True)
    monkeypatch.setenv("AWS_CA_BUNDLE", str(certificate))
    return f"https://127.0.0.1:{cleanup.enter_context(serving(server))}"


def test_a_published_copy_is_proved_against_the_genesis(
    tmp_path, site, bank, make_cluster, monkeypatch
):
    def refusal(url, code, *options):
        command = ("restore", "--from", url, "--data", tmp_path / "refused", *options)
        return tallyfold(*command, code=code).stderr

    genesis = ("--genesis", bank.directory / "genesis.toml")
    url, folder = f"{site}/copy", tmp_path / "copy"
    bank.run("backup", "create", "--to", folder)
    assert "--publish" in refusal(url, NOT_FOUND, *genesis)
    bank.run("backup", "create", "--to", folder, "--publish")
    bank.submit([[transfer("alice", "bob", 5)]])
    newest = json.loads(bank.run("backup", "create", "--to", folder, "--json").stdout)
    restored = restore(url, "--data", tmp_path / "restored", *genesis)
    assert restored == {name: newest[name] for name in ("version", "state_root")}

    assert "--genesis" in refusal(url, INVALID)
    bank.run("backup", "create", "--to", url, code=INVALID)
    make_cluster(validators=1).run("backup", "create", "--to", tmp_path / "other", "--publish")
    refusal(f"{site}/other", MISMATCH, *genesis)

    [history] = folder.glob("*/history-*")
    whole = history.read_bytes()
    for spoiled in (whole[:-1], whole + bytes(1 << 20)):
        history.write_bytes(spoiled)
        assert history.name in refusal(url, CORRUPT, *genesis)
    history.unlink()
    assert history.name in refusal(url, CORRUPT, *genesis)
    monkeypatch.delenv("AWS_CA_BUNDLE")
    refusal(url, DENIED, *genesis)


def test_a_node_gives_the_age_of_its_backup(tmp_path, bank):
    def age():
        status = json.loads(bank.run("status", "--node", "v0", "--json").stdout)
        return int(status["gauges"]["backup_age_seconds"])

    assert age() == 0
    bank.run("backup", "create", "--node", "v0", "--to", URL, code=INVALID)
    wait_for(age, "a job that fails to start the clock")
    [note] = bank.directory.glob("v0/*.backup")
    note.write_text("1000\n")
    wait_for(lambda: age() > 10**9, "an old backup")
    bank.run("backup", "create", "--node", "v0", "--to", URL, code=INVALID)
    assert note.read_text() == "1000\n"
    bank.run("backup", "create", "--node", "v0", "--to", tmp_path / "backups")
    wait_for(lambda: 0 < age() < 10**9, "a new backup")
