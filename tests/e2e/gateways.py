"""Runs gateways, and checks each of their answers against the OpenAPI file."""

import http.client
import json
import re
import subprocess
from urllib.parse import urlencode

from covers import sha256
from harness import PATIENCE_SECONDS, ROOT, json_lines, wait_for

GATEWAY = ROOT / "build/tallyfold-gateway"
OPENAPI = json.loads((ROOT / "gateway/web/openapi.json").read_text())
TYPES = {"object": dict, "array": list, "string": str, "integer": int, "boolean": bool}


def resolved(part):
    if "$ref" not in part:
        return part
    *_, kind, name = part["$ref"].split("/")
    return OPENAPI["components"][kind][name]


def check_shape(value, schema):
    schema = resolved(schema)
    assert type(value) is TYPES[schema["type"]], (value, schema)
    if isinstance(value, dict):
        assert {*schema["required"]} <= {*value} <= {*schema["properties"]}, value
        for key, each in value.items():
            check_shape(each, schema["properties"][key])
    elif isinstance(value, list):
        for each in value:
            check_shape(each, schema["items"])
    elif isinstance(value, str):
        assert value in schema.get("enum", [value]) and re.search(schema.get("pattern", ""), value)


class Gateway:
    """It signs with the key of each label in `signers`, the first of which is its prefix."""

    def __init__(self, cluster_directory, directory, port, signers, *options):
        self.directory, self.port = directory, port
        directory.mkdir(exist_ok=True)
        self.command = [GATEWAY, "--cluster", cluster_directory, "--dir", directory, *options]
        self.command += ["--listen", f"127.0.0.1:{port}", "--prefix", signers[0]]
        for label in signers:
            (directory / label).write_text(sha256(label.encode()).hex())
            self.command += ["--sign", directory / label]
        self.start()
        self.token = (directory / "pay.tokens").read_text().strip()

    def start(self):
        before = self.log().count("serving")
        with open(self.directory / "log", "a") as log:
            self.process = subprocess.Popen(self.command, stderr=log)
        wait_for(lambda: self.log().count("serving") > before or self.process.poll(), "the gateway")
        assert self.process.poll() is None, self.log()

    def log(self):
        path = self.directory / "log"
        return path.read_text() if path.exists() else ""

    def kill(self):
        self.process.kill()
        self.process.wait()

    def close(self):
        self.process.terminate()
        code = self.process.wait()
        print(f"--- {self.directory}", self.log(), sep="\n")  # Shown if the test failed.
        assert code in (0, -9) and "panic" not in self.log()

    def connect(self):
        return http.client.HTTPConnection("127.0.0.1", self.port, timeout=PATIENCE_SECONDS)

    def call(self, path, body=None, token=None, **parameters):
        """Gives the status, and the answer."""
        method = "GET" if body is None else "POST"
        body = json.dumps(body).encode() if isinstance(body, dict) else body
        connection = self.connect()
        try:
            headers = {"Authorization": f"Bearer {token or self.token}"}
            connection.request(method, f"/v1/{path}?{urlencode(parameters, True)}", body, headers)
            response = connection.getresponse()
            text = response.read().decode()
        finally:
            connection.close()
        described = OPENAPI["paths"][f"/v1/{path}"][method.lower()]
        if response.status == 200:
            assert {*parameters} <= {resolved(p)["name"] for p in described.get("parameters", [])}
        responses = described["responses"]
        content = resolved(responses.get(str(response.status), responses["default"]))["content"]
        kind = response.getheader("Content-Type").split(";")[0]
        answer = json.loads(text) if kind == "application/json" else text
        check_shape(answer, content[kind]["schema"])
        return response.status, answer

    def get(self, path, body=None, **parameters):
        """Tries again while the gateway says to, or is down."""

        def attempt():
            try:
                status, answer = self.call(path, body, **parameters)
            except (OSError, http.client.HTTPException):
                return None
            assert status in (200, 503), answer
            return status == 200 and answer

        return wait_for(attempt, f"an answer to {path}")

    def pay(self, id, *steps):
        return self.get("payments", {"id": id, "steps": steps})

    def items(self, path, **parameters):
        """Of all the pages."""
        found = []
        while True:
            page = self.get(path, **parameters)
            found += page["items"]
            if "next" not in page:
                return found
            parameters["after"] = page["next"]

    def assert_mirrors(self, cluster, *prefixes):
        """Its accounts and holds must be those of the export, which must not be changing."""

        def is_own(*names):
            return any(name.partition("/")[0] in prefixes for name in names)

        plain = {"asset": "", "drawn": 0, "credit": 0, "held": 0, "block": "none"}
        plain |= {"declared": False, "closed": False}
        accounts, holds = [], []
        for line in json_lines(cluster.run("export").stdout):
            if "account" in line and is_own(line["account"]):
                accounts.append(
                    {key: (plain | line)[key] for key in (*plain, "account", "balance")}
                )
            elif "hold" in line and is_own(line["from"], line["to"]):
                line["id"] = line["hold"]
                holds.append({key: line[key] for key in ("id", "from", "to", "amount", "expires")})

        def comparable(lines):
            return sorted(sorted((key, str(each[key])) for key in each) for each in lines)

        assert comparable(self.items("accounts", limit=7)) == comparable(accounts)
        assert comparable(self.items("holds", limit=2)) == comparable(holds)
        totals = self.items("trial-balance")
        assert sum(each["accounts"] for each in totals) == len(accounts)
        for each in totals:
            for key in ("balance", "drawn", "held"):
                in_asset = [int(a[key]) for a in accounts if a["asset"] == each["asset"]]
                assert int(each[key]) == sum(in_asset)
            change = int(each["credits"]) - int(each["debits"])
            assert int(each["opening"]) + change == int(each["balance"]) - int(each["drawn"])
