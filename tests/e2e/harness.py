"""Runs the real program, and clusters of it on loopback, for the end-to-end tests."""

import contextlib
import fcntl
import json
import os
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).parents[2]
BINARY = Path(os.environ.get("TALLYFOLD_BINARY", ROOT / "build/tallyfold")).resolve()

# Only a hang reaches this, even on a small and busy machine.
PATIENCE_SECONDS = 180

# The program's exit codes.
INVALID = 2
NOT_FOUND = 3
NOT_YET_COMMITTED = 4
PRUNED = 5
NOT_READY = 6
HALTED = 7
MISMATCH = 11
NEWER_FORMAT = 12
LOCKED = 13
UNAVAILABLE = 14
CANCELLED = 16
DENIED = 17
EXISTS = 18
UNSETTLED = 19


def tallyfold(*arguments, code=0, input=""):
    """Runs the program and checks its exit code, unless `code` is None."""
    result = subprocess.run(
        [BINARY, *map(str, arguments)],
        input=input,
        capture_output=True,
        text=True,
        timeout=2 * PATIENCE_SECONDS,
    )
    assert code is None or result.returncode == code, (arguments, result.returncode, result.stderr)
    return result


def spawn(*arguments):
    """Starts the program in the background."""
    pipe = subprocess.PIPE
    command = [BINARY, *map(str, arguments)]
    return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe, text=True)


def json_lines(text):
    return [json.loads(line) for line in text.splitlines()]


def wait_for(condition, what):
    """Returns the first true value that `condition` gives."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (value := condition()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.05)
    return value


def open_account(account, balance):
    return {"open": {"account": account, "balance": balance}}


def transfer(source, target, amount):
    return {"transfer": {"from": source, "to": target, "amount": amount}}


def block_lines(blocks):
    return "".join(json.dumps({"txns": block}, ensure_ascii=False) + "\n" for block in blocks)


@contextlib.contextmanager
def reserved_ports():
    """Gives the first of 100 free ports. A lock file keeps other tests off them meanwhile."""
    # Above these lie the ports that `cluster up` picks for itself, and then the kernel's own.
    for base in range(10_000, 20_000, 100):
        with open(Path(tempfile.gettempdir(), f"tallyfold-ports-{base}.lock"), "a") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
                for port in range(base, base + 100):
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            yield base
            return
    raise AssertionError("no range of ports is free")


class Cluster:
    """A cluster directory. Its members are v0, v1, ..., f0, ..., stub0 and stub1."""

    def __init__(self, directory):
        self.directory = Path(directory)
        self.options = ()

    def up(self, *options):
        """Without options, it repeats those of the last call."""
        self.options = options or self.options
        self.manage("up", "--timeout", f"{PATIENCE_SECONDS}s", *self.options)

    def down(self):
        self.manage("down")

    def start(self, name):
        self.manage("start", name)

    def stop(self, name):
        self.manage("stop", name)

    def manage(self, command, *arguments, **options):
        return tallyfold("cluster", command, "--dir", self.directory, *arguments, **options)

    def run(self, *arguments, **options):
        """Runs any command that takes --cluster."""
        return tallyfold(*arguments, "--cluster", self.directory, **options)

    def status(self):
        return json.loads(self.manage("status", "--json").stdout)

    def nodes(self):
        """The validators and followers by name, as `cluster status` shows them."""
        return {node["name"]: node for node in self.status()["nodes"]}

    def ordering_stub(self):
        def ordering():
            stubs = [stub for stub in self.status()["stubs"] if stub["state"] == "ordering"]
            return max(stubs, key=lambda stub: stub["term"])["name"] if stubs else None

        return wait_for(ordering, "a stub to order")

    def pid(self, name):
        """The process that holds the member's pid file, or None."""
        with open(self.directory / name / "node.pid") as file:
            try:
                fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except OSError:
                return int(file.read())
        return None

    def kill(self, *names):
        for pid in filter(None, map(self.pid, names)):
            os.kill(pid, signal.SIGKILL)
        wait_for(lambda: not any(map(self.pid, names)), f"{names} to die")

    def remove_pin(self, name):
        """Lets an old copy of a stopped validator's data pass, as an image of its machine would."""
        (self.directory / name / "signing.key.pin").unlink(missing_ok=True)

    def pause(self, name):
        os.kill(self.pid(name), signal.SIGSTOP)

    def resume(self, name):
        os.kill(self.pid(name), signal.SIGCONT)

    def fault(self, name, command, **options):
        return self.run("fault", "--node", name, *command.split(), **options)

    def forbid_sealing(self, name):
        """Until a restart, so that sealing does not free a full disk."""
        self.fault(name, "fail error=full path=.sealed times=forever")

    def log(self, name):
        return (self.directory / name / "node.log").read_text(errors="replace")

    def wait_for_state(self, name, state):
        wait_for(lambda: self.nodes()[name]["state"] == state, f"{name} to be {state}")

    def wait_until_serving(self):
        def serving():
            return all(node["state"] == "serving" for node in self.nodes().values())

        wait_for(serving, "every node to serve")

    def converge(self):
        """Waits until every node serves one version, checks that they agree, and returns one."""

        def level():
            nodes = list(self.nodes().values())
            found = {(node["state"], node["version"]) for node in nodes}
            return nodes if found == {("serving", nodes[0]["version"])} else None

        nodes = wait_for(level, "every node to serve the same version")
        assert len({node["state_root"] for node in nodes}) == 1, nodes
        return nodes[0]

    def submit(self, blocks, *options, code=0):
        """Submits lists of transactions, and returns their receipts."""
        patience = ("--timeout", f"{PATIENCE_SECONDS}s")
        result = self.run("submit", "-", *patience, *options, input=block_lines(blocks), code=code)
        return json_lines(result.stdout)

    def get(self, kind, key, *options):
        return json.loads(self.run("get", "--json", kind, key, *options).stdout)

    def balance(self, account, *options):
        return self.get("account", account, "--prove", *options).get("balance")

    def start_load(self, *options):
        """Starts `tallyfold load`, which runs until finish_load."""
        limits = ("--seconds", 1000, "--timeout", f"{PATIENCE_SECONDS}s")
        return spawn("load", "--cluster", self.directory, "--json", "--quiet", *limits, *options)


def finish_load(load):
    """Ends a load, which checks that nothing was lost or doubled, and returns its summary."""
    load.send_signal(signal.SIGINT)
    output, errors = load.communicate(timeout=2 * PATIENCE_SECONDS)
    assert load.returncode == 0, errors
    return json.loads(output)
