"""Makes each client take the steps of client_scenarios.py, and answer in its words."""

import base64
import json
import subprocess
import threading
from contextlib import closing
from dataclasses import replace

import harness
import tallyfold
from client_clock import PATIENT, pass_time
from covers import sha256


def outcome_of(outcome, step=None, **_):
    return outcome if step is None else f"{outcome} at {step}"


def text_of(data):
    return base64.b64encode(data).decode()


class Go:
    lacks = set()

    def __init__(self, cluster, endpoints):
        command = [harness.ROOT / "clients/go/driver", cluster.directory]
        members = [{"address": e.address, "certificate": e.certificate.decode()} for e in endpoints]
        command += [json.dumps(members)] if members else []
        pipe = subprocess.PIPE
        self._process = subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True)
        self._calls, self._lock = 0, threading.Lock()
        self._answered = threading.Event()

    def close(self):
        self._process.communicate()
        assert self._process.returncode == 0

    def _tell(self, do, **fields):
        with self._lock:
            line = json.dumps({"id": self._calls, "do": do, **fields})
            print(line, file=self._process.stdin, flush=True)

    def _call(self, do, **fields):
        self._calls += 1
        self._answered = threading.Event()
        self._tell(do, **fields)
        answer = self._process.stdout.readline()
        self._answered.set()
        return json.loads(answer)

    def expire(self):
        """It waits, or a copy for a second node could arrive once the nodes behave again."""
        answered = self._answered  # The next call may begin before this wakes.
        self._tell("expire")
        answered.wait(harness.PATIENCE_SECONDS)

    def hurry(self, seconds):
        self._tell("hurry", count=int(1000 * seconds))

    def take_abridged(self):
        self._tell("scope")

    def submit(self, operations, name, first, signers, **more):
        def as_protobuf(fields):
            if "keys" in fields:
                fields["keys"] = [text_of(bytes.fromhex(key)) for key in fields["keys"]]
            return fields

        operations = json.loads(json.dumps(operations), object_hook=as_protobuf)
        seeds = [text_of(sha256(label.encode())) for label in signers]
        return self._call(
            "submit", operations=operations, name=name, first=first, seeds=seeds, **more
        )

    def pay(self, steps, name, signers, prefix):
        """Each step is a payment, with a caller of its own."""
        seeds = [text_of(sha256(label.encode())) for label in signers]
        return self._call("pay", operations=steps, name=name, seeds=seeds, prefix=prefix)

    def entries(self, account, since=0):
        return self._call("entries", account=account, since=since)

    def read(self, name):
        return self._call("read", name=name)

    def settle(self):
        return self._call("settle")

    def balance(self, account):
        return self._call("balance", account=account)

    def stream(self, count, prefix=""):
        return self._call("stream", count=count, prefix=prefix)


class Python:
    lacks = set()
    _WORDS = {
        tallyfold.RefusedError: "refused",
        tallyfold.ForgottenError: "forgotten",
        tallyfold.UnsettledError: "in doubt",
        tallyfold.BlockedError: "blocked",
        tallyfold.DeniedError: "denied",
        tallyfold.DivergedError: "went back",
        tallyfold.SequenceError: "conflict",
        tallyfold.VerificationError: "false",
    }
    _OPERATIONS = {
        "open": tallyfold.Open,
        "transfer": tallyfold.Transfer,
        "open_asset": tallyfold.OpenAsset,
        "hold": tallyfold.Hold,
        "post": tallyfold.Post,
        "void": tallyfold.Void,
        "owner": lambda prefix, threshold, keys: tallyfold.SetOwner(
            prefix, threshold, list(map(bytes.fromhex, keys))
        ),
        "group": lambda reference, steps: tallyfold.Group(
            Python._batch_of(steps), reference=reference
        ),
    }

    def __init__(self, cluster, endpoints):
        whole = tallyfold.Network.load(cluster.directory)
        self._network = replace(whole, endpoints=endpoints or whole.endpoints)
        self._clients = {}
        self._client = self._client_for("payer", "")
        self._doubt = self._streamed = None

    def _client_for(self, name, signers):
        if (name, signers) not in self._clients:
            keys = [tallyfold.SigningKey(sha256(label.encode())) for label in signers]
            client = tallyfold.Client(self._network, name=name, signers=keys, **PATIENT)
            self._clients[name, signers] = client
        return self._clients[name, signers]

    def close(self):
        for client in self._clients.values():
            client.close()

    def expire(self):
        pass_time(10 * harness.PATIENCE_SECONDS)

    def hurry(self, seconds):
        hurried = tallyfold.Client(self._network, **PATIENT | {"attempt_seconds": seconds})
        self._client = self._clients["hurried"] = hurried

    def _answer(self, call):
        try:
            return call()
        except tuple(self._WORDS) as error:
            if isinstance(error, tallyfold.RefusedError | tallyfold.UnsettledError):
                self._doubt = error
            if isinstance(error, tallyfold.SequenceError) and "went back" in str(error):
                return "went back"
            if isinstance(error, tallyfold.DeniedError) and "of an owner" in str(error):
                return "unsigned"
            return next(word for kind, word in self._WORDS.items() if isinstance(error, kind))

    def _outcomes(self, call):
        return self._answer(
            lambda: [outcome_of(each.outcome.name.lower(), each.step) for each in call()]
        )

    @classmethod
    def _batch_of(cls, operations):
        return [
            cls._OPERATIONS[kind](*fields.values())
            for each in operations
            for kind, fields in each.items()
        ]

    def submit(self, operations, name, first, signers):
        client, batch = self._client_for(name, signers), self._batch_of(operations)
        return self._outcomes(lambda: client.submit(batch, first_sequence=first))

    def settle(self):
        return self._outcomes(self._doubt.settle)

    def balance(self, account):
        return self._answer(lambda: self._client.balance(account).value)

    def stream(self, count, prefix=""):
        def read():
            credits, credited = [], tallyfold.EventKind.CREDITED
            after = self._streamed or self._client.header(0)
            with closing(self._client.blocks(after=after, account_prefix=prefix)) as blocks:
                while len(credits) < count:
                    block = next(blocks)
                    events = [event for each in block.transactions for event in each.events]
                    credits += [event.amount for event in events if event.kind is credited]
            self._streamed = block.header
            return credits

        return self._answer(read)


class Command:
    # It keeps nothing between runs, and asks only the members of the genesis.
    lacks = {"settle", "stream", "relays"}

    def __init__(self, cluster, endpoints):
        self._cluster = cluster
        self.balance = cluster.balance

    def close(self):
        pass

    def submit(self, operations, name, first, signers):
        options = ["--timeout", f"{harness.PATIENCE_SECONDS}s"]
        for label in signers:
            key = self._cluster.directory / f"{label}.key"
            key.touch(0o600)
            key.write_text(sha256(label.encode()).hex())
            options += ["--sign", key]
        if first in (None, 1):
            options += ["--client", name]
        else:
            numbered = enumerate(operations, first)
            operations = [{**each, "client": name, "sequence": at} for at, each in numbered]
        lines = harness.block_lines([operations])
        result = self._cluster.run("submit", "-", *options, input=lines, code=None)
        outcomes = [outcome_of(**receipt) for receipt in harness.json_lines(result.stdout)]
        if "unsigned" in outcomes:
            assert result.returncode == harness.DENIED, result
            return "unsigned"
        if result.returncode == 0:
            return outcomes
        # It leaves the rest of a conflicting file's numbers free, and so calls that file unsettled.
        assert result.returncode == harness.UNSETTLED and "in conflict" in result.stderr, result
        return "conflict"
