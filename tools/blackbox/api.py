"""An HTTPS client of the read protocol in docs/reference/protocol.md."""

import http.client
import json
import random
import socket
import ssl
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from .history import Json

NODE_NAME = "node.cirrus.internal"
Result = TypeVar("Result")
CREDENTIAL_FILES = ("ca.pem", "certificate.pem", "key.pem")
# By profile: the modification times of its CREDENTIAL_FILES, and their context.
_client_contexts: dict[Path, tuple[list[int], ssl.SSLContext]] = {}


class CallError(Exception):
    """A refusal by the product, or a transport failure (code "transport")."""

    def __init__(
        self, code: str, message: str, leader: str = "", retry_after_ms: int = 0
    ) -> None:
        super().__init__(f"{code}: {message}")
        self.code, self.leader, self.retry_after_ms = code, leader, retry_after_ms


def retry_call(call: Callable[[], Result], timeout_s: float = 90) -> Result:
    """Repeat call while it raises CallError, for at most timeout_s."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            return call()
        except CallError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def read_profile(directory: Path) -> Json:
    return json.loads((directory / "profile.json").read_text())


def get_client_context(profile: Path) -> ssl.SSLContext:
    """Return the context of the profile's files, or the last one while they are being replaced."""
    loaded_times, context = _client_contexts.get(profile, ([], None))
    try:
        times = [(profile / name).stat().st_mtime_ns for name in CREDENTIAL_FILES]
        if times != loaded_times:
            context = load_client_context(profile)
            _client_contexts[profile] = times, context
    except OSError:
        if context is None:
            raise
    assert context is not None
    return context


def load_client_context(profile: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.load_verify_locations(profile / "ca.pem")
    load_certificate(context, profile)
    return context


def load_certificate(context: ssl.SSLContext, profile: Path) -> None:
    context.load_cert_chain(profile / "certificate.pem", profile / "key.pem")


def open_socket(address: str, timeout_s: float) -> socket.socket:
    host, _, port = address.rpartition(":")
    connection = socket.create_connection((host, int(port)), timeout_s)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return connection


class Client:
    """Keeps one connection to each node. It is not thread-safe."""

    def __init__(
        self, profile: Path, coordinators: list[str], timeout_s: float = 10
    ) -> None:
        self._profile = profile
        self._coordinators = coordinators
        self._timeout_s = timeout_s
        self._connections: dict[str, http.client.HTTPConnection] = {}
        self.leader = random.choice(coordinators)

    def send_request(
        self, address: str, path: str, request: Json | None = None
    ) -> tuple[bytes, http.client.HTTPMessage]:
        """POST request, or GET path if request is None. Return the body and headers."""
        connection = self._connections.setdefault(
            address, http.client.HTTPConnection(address)
        )
        try:
            context = get_client_context(self._profile)
            # A member that has joined again stops using its connections with the old key.
            if getattr(connection.sock, "context", None) is not context:
                connection.close()
                connection.sock = context.wrap_socket(
                    open_socket(address, self._timeout_s), server_hostname=NODE_NAME
                )
            if request is None:
                connection.request("GET", path)
            else:
                headers = {"Content-Type": "application/json"}
                connection.request("POST", path, json.dumps(request), headers)
            response = connection.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            raise CallError("transport", f"{address}{path}: {error!r}") from error
        if response.status != http.HTTPStatus.OK:
            raise parse_failure(body)
        return body, response.headers

    def call_node(self, address: str, name: str, request: Json) -> Any:
        return json.loads(self.send_request(address, f"/v1/{name}", request)[0])

    def call_leader(self, name: str, request: Json) -> Any:
        """Call the presumed leader, and try at most two others after a failure."""
        remaining_attempts = 3
        while True:
            try:
                return self.call_node(self.leader, name, request)
            except CallError as error:
                if error.code == "not_found":
                    raise
                self.leader = error.leader or random.choice(self._coordinators)
                remaining_attempts -= 1
                if remaining_attempts == 0:
                    raise


def parse_failure(body: bytes) -> CallError:
    try:
        failure = json.loads(body)
        return CallError(
            failure["code"],
            failure["message"],
            failure.get("leader", ""),
            failure.get("retry_after_ms", 0),
        )
    except (ValueError, KeyError):
        return CallError("malformed", repr(body[:200]))
