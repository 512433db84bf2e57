"""A client that writes HTTP/2 frame by frame, for what gRPC's own never does on demand."""

import contextlib
import itertools
import socket
import ssl
import struct

from harness import PATIENCE_SECONDS
from test_access import entry_of

DATA, HEADERS, RESET, SETTINGS, PING, GOAWAY, WINDOW = 0, 1, 3, 4, 6, 7, 8
END_STREAM, END_HEADERS = 1, 4
CANCEL = 8
GRPC_TYPE = b"\x0f\x10\x10application/grpc"


def frame(kind, flags, stream, body=b""):
    return struct.pack(">IBI", len(body) << 8 | kind, flags, stream) + body


def opening(stream, path):
    """POST, https, an authority, the path and the content type."""
    fields = b"\x83\x87\x01\x01t\x04%c%s" % (len(path), path.encode()) + GRPC_TYPE
    return frame(HEADERS, END_HEADERS, stream, fields)


def message(body):
    return struct.pack(">BI", 0, len(body)) + body


def cancel(stream):
    return frame(RESET, 0, stream, struct.pack(">I", CANCEL))


class RawClient(contextlib.AbstractContextManager):
    """Connects to v0, with the keys in the directory `identity`. `window` is each stream's."""

    def __init__(self, cluster, identity=None, window=1 << 30):
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        tls.set_alpn_protocols(["h2"])
        if identity:
            tls.load_cert_chain(identity / "tls.crt", identity / "tls.key")
        host, _, port = entry_of(cluster)["address"].rpartition(":")
        plain = socket.socket()
        # What the client leaves unread soon fills the connection.
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)
        plain.settimeout(PATIENCE_SECONDS)
        plain.connect((host, int(port)))
        self.link = tls.wrap_socket(plain)
        self.input = self.link.makefile("rb")
        self.streams = itertools.count(1, 2)
        self.send(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + frame(SETTINGS, 0, 0, struct.pack(">HI", 4, window))
            + frame(WINDOW, 0, 0, struct.pack(">I", 1 << 30))
        )

    def __exit__(self, *_):
        self.input.close()
        self.link.close()

    def send(self, data):
        self.link.sendall(data)

    def request(self, path, *bodies):
        """Gives a new stream, and the frames of a whole call on it."""
        stream, data = next(self.streams), b"".join(map(message, bodies))
        return stream, opening(stream, path) + frame(DATA, END_STREAM, stream, data)

    def cancelled_calls(self, path, count):
        streams = itertools.islice(self.streams, count)
        return b"".join(opening(stream, path) + cancel(stream) for stream in streams)

    def frames(self):
        """The kind, stream and body of each frame, until the node closes the connection."""
        while head := self.input.read(9):
            size_and_kind, _, stream = struct.unpack(">IBI", head)
            yield size_and_kind & 0xFF, stream, self.input.read(size_and_kind >> 8)

    def ask(self, path, *bodies):
        """Makes a call, and waits for its reply to begin."""
        stream, frames = self.request(path, *bodies)
        self.send(frames)
        assert any(answered == stream for _, answered, _ in self.frames())

    def ping(self):
        """Waits until the node has read all that was sent."""
        self.send(frame(PING, 0, 0, bytes(8)))
        assert any(kind == PING for kind, _, _ in self.frames())
