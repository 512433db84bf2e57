"""Members that independent operators set up by hand, and the mistakes that they make."""

import json
import re
import shutil
import signal

import harness
import pytest
from harness import block_lines, open_account, spawn, tallyfold, wait_for

MEMBERS = {"north": "validator", "clerk": "stub", "watcher": "follower"}


@pytest.fixture
def network(tmp_path, base_port):
    """Each member has its own directory, and they share nothing but their public entries."""
    for index, (name, role) in enumerate(MEMBERS.items()):
        member = ("--dir", tmp_path / name, "--name", name, "--role", role)
        tallyfold(
            "init", *member, "--new-ledger", "--address", f"127.0.0.1:{base_port + 2 * index}"
        )
    entry = {name: (tmp_path / name / "member.toml").read_text() for name in MEMBERS}
    opening = '[opening.accounts]\n"zoë" = "18446744073709551615"\n[opening.records]\nk = "aGk="\n'
    head = 'ledger = "operated"\n' + opening
    for name in MEMBERS:
        (tmp_path / name / "genesis.toml").write_text(head + entry["north"] + entry["clerk"])
        (tmp_path / name / "followers.toml").write_text(entry["watcher"])
        edit(tmp_path / name / "node.toml", "^(# )?followers =", "followers =")
    return tmp_path


@pytest.fixture
def run_node(cleanup):
    def run(config, *options):
        process = cleanup.enter_context(spawn("node", "--config", config, *options))
        cleanup.callback(process.kill)
        return process

    return run


def edit(path, pattern, replacement):
    text, count = re.subn(pattern, replacement, path.read_text(), count=1, flags=re.MULTILINE)
    assert count == 1
    path.write_text(text)
    return text[: text.index(replacement)].count("\n") + 1


def await_answer(config, *question):
    def answer():
        return tallyfold(
            "get", "--config", config, "--json", "--prove", *question, code=None
        ).stdout

    return json.loads(wait_for(answer, f"{config} to answer"))


def test_a_network_from_init_to_sigterm(network, run_node):
    north, watcher = network / "north/node.toml", network / "watcher/node.toml"
    (network / "elsewhere").mkdir()
    edit(north, r"^# state_15 = .*", 'state_15 = "../elsewhere"')
    for path in (north, network / "north/genesis.toml"):
        path.write_bytes(b"\xef\xbb\xbf" + path.read_bytes().replace(b"\n", b"\r\n").rstrip())
    for name in MEMBERS:
        assert "is good" in tallyfold("config", "check", network / name / "node.toml").stdout
    processes = [run_node(network / name / "node.toml", "--json-logs") for name in MEMBERS]

    assert await_answer(watcher, "account", "zoë")["balance"] == str(2**64 - 1)
    assert await_answer(north, "record", "k")["value"] == "aGk="
    lines = block_lines([[open_account("a", 7)]])
    refused = tallyfold("submit", "--config", watcher, "-", input=lines, code=None)
    assert refused.returncode == 17 and "may_submit" in refused.stderr
    tallyfold("submit", "--config", north, "-", input=lines)
    assert await_answer(north, "account", "a")["balance"] == 7
    assert list((network / "elsewhere/state_15").iterdir())
    tallyfold("node", "--config", north, code=harness.LOCKED)

    for process in processes:
        process.send_signal(signal.SIGTERM)
        log = process.communicate(timeout=harness.PATIENCE_SECONDS)[1]
        assert process.returncode == 0
        assert harness.json_lines(log)[-1]["message"] == "stopped cleanly"
        assert (network / "north/signing.key").read_text().strip() not in log


@pytest.mark.parametrize(
    "pattern, replacement, cause",
    [
        (r"^memory = .*", 'memroy = "1GiB"', 'unknown key "memroy"'),
        (r"^memory = .*", 'memory = "plenty"', "resources.memory"),
        (r"^memory = .*", 'memory = "1MiB"', "too little"),
        (r"^heartbeat = .*", "heartbeat = 100", "unit"),
        (r"^grpc = .*", 'grpc = "nowhere"', "not an address"),
        (r"^# state_15 = .*", 'state_99 = "x"', 'unknown key "state_99"'),
        (r"^level = .*", "level = = 3", ""),
        (r"^listen = .*", 'listen = "0.0.0.0:7401"', "loopback"),
    ],
)
def test_a_mistake_is_named_with_its_line(network, pattern, replacement, cause):
    config = network / "north/node.toml"
    line = edit(config, pattern, replacement)
    for command in (("config", "check"), ("node",)):
        error = tallyfold(*command, config, code=harness.INVALID).stderr
        assert f"line {line}:" in error and cause in error


def test_no_node_runs_without_tls(network):
    config = network / "north/node.toml"
    edit(config, r"^tls_key = .*", "# gone")
    assert "tls_key" in tallyfold("node", config, code=harness.INVALID).stderr


def test_keys_are_private_and_must_be_the_listed_ones(network):
    north = network / "north"
    for key in (north / "signing.key", north / "tls.key"):
        assert key.stat().st_mode & 0o777 == 0o600
        key.chmod(0o644)
        assert key.name in tallyfold("node", north / "node.toml", code=harness.DENIED).stderr
        key.chmod(0o600)

    secret = (north / "signing.key").read_text()
    tallyfold("keygen", "--dir", north, "--name", "north", code=harness.EXISTS)
    tallyfold("init", "--dir", north, "--name", "north", code=harness.EXISTS)
    assert (north / "signing.key").read_text() == secret
    shutil.copy(network / "clerk/signing.key", north)
    tallyfold("node", north / "node.toml", code=harness.MISMATCH)


def test_the_monitors_key_is_checked_like_the_others(network):
    north = network / "north"
    config, key = north / "node.toml", north / "monitor.key"
    edit(config, r"^# certificate = .*", 'certificate = "tls.crt"')
    edit(config, r"^# key = .*", 'key = "monitor.key"')

    def expect_refusal(code):
        for command in (("config", "check"), ("node",)):
            assert key.name in tallyfold(*command, config, code=code).stderr

    expect_refusal(harness.NOT_FOUND)
    shutil.copy(network / "clerk/tls.key", key)
    expect_refusal(harness.MISMATCH)
    shutil.copy(north / "tls.key", key)
    tallyfold("config", "check", config)
    key.chmod(0o644)
    expect_refusal(harness.DENIED)


@pytest.mark.parametrize(
    "grpc, monitor, code",
    [
        ("127.0.0.1", "127.0.0.1", harness.INVALID),
        ("0.0.0.0", "127.0.0.1", harness.INVALID),
        ("[::]", "[::1]", harness.INVALID),
        ("127.0.0.2", "127.0.0.1", 0),
    ],
)
def test_the_listeners_cannot_share_an_address(network, grpc, monitor, code):
    config = network / "north/node.toml"
    edit(config, r"^grpc = .*", f'grpc = "{grpc}:7400"')
    edit(config, r"^listen = .*", f'listen = "{monitor}:7400"')
    error = tallyfold("config", "check", config, code=code).stderr
    assert code == 0 or "listen.grpc" in error


def test_an_unmounted_volume_is_not_taken_for_a_new_node(network):
    config, data = network / "north/node.toml", network / "north/data"
    shutil.rmtree(data)
    assert "mount" in tallyfold("node", config, code=harness.NOT_FOUND).stderr
    assert not data.exists()

    data.mkdir()
    edit(config, r"^# volume = .*", 'volume = "data"')
    assert "mounted" in tallyfold("node", config, code=harness.NOT_FOUND).stderr
    assert not list(data.iterdir())


def test_a_genesis_cannot_list_a_member_twice(network):
    genesis = network / "north/genesis.toml"
    entry = (network / "north/member.toml").read_text()
    genesis.write_text(genesis.read_text() + entry.replace('"north"', '"south"'))
    error = tallyfold("config", "check", network / "north/node.toml", code=harness.INVALID).stderr
    assert "another member" in error


def test_init_does_not_promise_a_new_validator_that_it_can_join(tmp_path):
    said = {
        role: tallyfold("init", "--dir", tmp_path / role, "--name", "late", "--role", role).stdout
        for role in ("validator", "follower")
    }
    assert "members propose" in said["validator"]
    assert "join" not in said["validator"]
    assert "members propose" not in said["follower"]
