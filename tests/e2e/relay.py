"""A stand-in for a node, which passes calls on to a real one and may tamper with its replies."""

from collections.abc import Generator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import grpc
from google.protobuf.message_factory import GetMessageClass
from tallyfold import Endpoint, Identity, Network
from tallyfold.v1 import ledger_pb2

ANY_SIZE = ("grpc.max_receive_message_length", -1)


class Refusal(grpc.RpcError):
    """Raised by `tamper` or `rewrite`, it ends the call as a node's error of this cause would."""

    def __init__(self, cause):
        self._cause = cause

    def code(self):
        return grpc.StatusCode.UNKNOWN

    def details(self):
        return f"{self._cause}: no"


def failing(method, error):
    """A `tamper` or a `rewrite` that ends every call of one method."""

    def fail(called, message):
        if called == method:
            raise error

    return fail


def honest(method, message):
    """A `tamper` or a `rewrite` that changes nothing."""


class Relay(grpc.GenericRpcHandler):
    """Set `tamper` to a function of the method's name and the reply. It may change the reply,
    return a generator of others, or raise to lose it. `rewrite` may change each request, or raise.
    `delay` may hold a call up, and gets a function that says whether the caller still waits. It
    listens at `address`, with `keys` or else the identity's."""

    def __init__(self, endpoint, identity, address="127.0.0.1:0", keys=None):
        self.tamper = self.rewrite = self.delay = honest
        self.turn_to(endpoint, identity)
        self._server = grpc.server(ThreadPoolExecutor(8), [self], options=[ANY_SIZE])
        keys = keys or identity
        credentials = grpc.ssl_server_credentials([(keys.private_key, keys.certificate)])
        port = self._server.add_secure_port(address, credentials)
        self._server.start()
        self.endpoint = Endpoint(f"127.0.0.1:{port}", keys.certificate, f"relay-{port}")

    def turn_to(self, endpoint, identity):
        """Later calls go to this node."""
        self._channel = grpc.secure_channel(
            endpoint.address,
            grpc.ssl_channel_credentials(
                endpoint.certificate, identity.private_key, identity.certificate
            ),
            [
                ("grpc.ssl_target_name_override", "tallyfold"),
                ("grpc.enable_http_proxy", 0),
                ANY_SIZE,
            ],
        )

    def close(self):
        self._server.stop(None)
        self._channel.close()

    def service(self, details):
        name = details.method.rpartition("/")[2]
        method = ledger_pb2.DESCRIPTOR.services_by_name["Ledger"].methods_by_name.get(name)
        if method is None:  # A ping needs only some answer.
            return None
        # On the wire, a single reply is a stream of one.
        send = self._channel.unary_stream(details.method)

        def handle(request, context):
            try:
                self.delay(name, context.is_active)
                self.rewrite(name, request)
                seconds = min(context.time_remaining(), 10**6)  # No deadline reads as a vast one.
                replies = send(request.SerializeToString(), timeout=seconds)
                context.add_callback(replies.cancel)
                for reply in map(GetMessageClass(method.output_type).FromString, replies):
                    instead = self.tamper(name, reply)
                    for each in instead if isinstance(instead, Generator) else [reply]:
                        yield each.SerializeToString()
            except grpc.RpcError as error:
                context.abort(error.code(), error.details())
            except ConnectionError as error:
                context.abort(grpc.StatusCode.UNAVAILABLE, str(error))

        parse = GetMessageClass(method.input_type).FromString
        return grpc.unary_stream_rpc_method_handler(handle, parse)


def in_place_of_follower(cluster):
    """Stops f0, and passes the calls to its address on to the only validator."""
    network = Network.load(cluster.directory)
    cluster.stop("f0")
    keys = Identity.load(cluster.directory / "f0/tls.crt", cluster.directory / "f0/tls.key")
    validator, stopped = network.endpoints
    return closing(Relay(validator, network.identity, stopped.address, keys))
