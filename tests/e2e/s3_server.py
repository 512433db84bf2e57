"""A real S3 server on loopback, and a gate in front of it that spoils chosen requests."""

import contextlib
import hashlib
import hmac
import http.client
import os
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import quote
from xml.etree import ElementTree

from harness import PATIENCE_SECONDS, ROOT, wait_for

MINIO = ROOT / "build-tools/s3/bin/minio"
KEY, SECRET = "the-test-key", "the-test-secret/+="


class S3:
    """Signs its own requests, so that it shares nothing with the program under test."""

    def __init__(self, port: int) -> None:
        self.port = port

    def call(self, method: str, path: str, body: bytes = b"", query: str = "") -> bytes:
        now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        digest = hashlib.sha256(body).hexdigest()
        headers = {
            "host": f"127.0.0.1:{self.port}",
            "x-amz-content-sha256": digest,
            "x-amz-date": now,
        }
        path, names, scope = quote(f"/{path}"), ";".join(headers), f"{now[:8]}/us-east-1/s3"
        lines = "".join(f"{name}:{value}\n" for name, value in headers.items())
        request = "\n".join([method, path, query, lines, names, digest]).encode()
        text = f"AWS4-HMAC-SHA256\n{now}\n{scope}/aws4_request\n"
        key = f"AWS4{SECRET}".encode()
        for part in [*scope.split("/"), "aws4_request", text + hashlib.sha256(request).hexdigest()]:
            key = hmac.digest(key, part.encode(), "sha256")
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={KEY}/{scope}/aws4_request, "
            f"SignedHeaders={names}, Signature={key.hex()}"
        )
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port)) as connection:
            connection.request(method, f"{path}?{query}", body, headers)
            reply = connection.getresponse()
            data = reply.read()
        if reply.status >= 300:
            raise OSError(reply.status, data)
        return data

    def keys(self, bucket: str) -> list[str]:
        """The first thousand."""
        page = ElementTree.fromstring(self.call("GET", bucket, query="list-type=2"))
        return [key.text or "" for key in page.iterfind("{*}Contents/{*}Key")]

    def is_ready(self) -> bool:
        with contextlib.suppress(OSError):
            return bool(self.call("GET", ""))
        return False


@contextlib.contextmanager
def run_s3(directory: Path, port: int) -> Iterator[S3]:
    settings = {
        "MINIO_ROOT_USER": KEY,
        "MINIO_ROOT_PASSWORD": SECRET,
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",  # It would ask its makers for news.
        "MINIO_CI_CD": "on",
        "GOMAXPROCS": "4",
        "HOME": str(directory),
        "PATH": os.environ["PATH"],
    }
    command = [str(MINIO), "server", "--quiet", "--address", f"127.0.0.1:{port}", f"{directory}/s3"]
    with subprocess.Popen(command, env=settings) as process:
        try:
            s3 = S3(port)
            wait_for(lambda: process.poll() is not None or s3.is_ready(), "the S3 server")
            assert process.poll() is None
            yield s3
        finally:
            process.kill()


# Gets a request's method and path. It may block, and gives None to let the request pass, a status
# to answer with, or one of these.
Rule = Callable[[str, str], int | str | None]
LOSE_REPLY = "the store acts, and its reply is lost"
CUT_REPLY = "half of the reply comes"
SPOIL_BODY = "a bit of the request changes on its way"


class Gate(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, s3: S3) -> None:
        super().__init__(("127.0.0.1", 0), Forwarder)
        self.s3 = s3
        self.rule: Rule = lambda method, path: None

    def handle_error(self, request: object, client_address: object) -> None:
        """Callers are killed in mid-request."""


class Forwarder(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Gate

    def forward(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        verdict = self.server.rule(self.command, self.path)
        if isinstance(verdict, int):
            # Real stores repeat what they were sent.
            status = verdict
            data = f"<Error><Code>Gate</Code><Message>{self.headers}</Message></Error>".encode()
        else:
            if verdict == SPOIL_BODY and body:
                body = body[:-1] + bytes([body[-1] ^ 1])
            store = http.client.HTTPConnection("127.0.0.1", self.server.s3.port, PATIENCE_SECONDS)
            with contextlib.closing(store):
                store.request(self.command, self.path, body, dict(self.headers))
                reply = store.getresponse()
                status, data = reply.status, reply.read()
        self.close_connection = verdict in (LOSE_REPLY, CUT_REPLY)
        if verdict != LOSE_REPLY:
            self.send_response(status)
            self.send_header("Content-Length", str(len(data)))
            self.end_headers()
            self.wfile.write(data[: len(data) // 2] if verdict == CUT_REPLY else data)

    do_GET = do_PUT = do_DELETE = forward  # noqa: N815

    def log_message(self, format: str, *args: object) -> None:
        pass


@contextlib.contextmanager
def serving(server: ThreadingHTTPServer) -> Iterator[int]:
    """Gives the server's port."""
    thread = threading.Thread(target=server.serve_forever, args=(0.02,))
    thread.start()
    try:
        yield server.server_port
    finally:
        server.shutdown()
        thread.join()
        server.server_close()
