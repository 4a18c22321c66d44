"""HTTP requests as bytes, for sending them late, twice or in parts."""

import http.client
import io
import json
import ssl
from dataclasses import dataclass
from pathlib import Path

from .api import NODE_NAME, get_client_context, open_socket, parse_failure
from .history import Json

TIMEOUT_S = 30


@dataclass
class RawRequest:
    method: str
    path: str
    headers: dict[str, str]
    body: bytes

    def encode_message(self) -> bytes:
        return (
            encode_head(f"{self.method} {self.path} HTTP/1.1", self.headers) + self.body
        )


@dataclass
class RawResponse:
    status: int
    content_type: str
    body: bytes

    def encode_message(self) -> bytes:
        headers = {
            "Content-Type": self.content_type,
            "Content-Length": str(len(self.body)),
        }
        return encode_head(f"HTTP/1.1 {self.status} ", headers) + self.body


def encode_head(start_line: str, headers: dict[str, str]) -> bytes:
    lines = [start_line, *(f"{name}: {value}" for name, value in headers.items())]
    return "\r\n".join([*lines, "", ""]).encode()


def build_request(call: str, fields: Json) -> RawRequest:
    body = json.dumps(fields).encode()
    headers = {
        "Host": NODE_NAME,
        "Content-Type": "application/json",
        "Content-Length": str(len(body)),
    }
    return RawRequest("POST", f"/v1/{call}", headers, body)


def read_request(file: io.BufferedIOBase) -> RawRequest | None:
    """Return the next request in file, or None unless a complete one follows."""
    line = file.readline()
    if not line.endswith(b" HTTP/1.1\r\n"):
        return None
    method, path, _ = line.decode().split()
    headers = http.client.parse_headers(file)
    if "Expect" in headers:
        del headers["Expect"]
        file.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        file.flush()
    size = int(headers.get("Content-Length", 0))
    body = file.read(size)
    return RawRequest(method, path, dict(headers), body) if len(body) == size else None


def open_tls_socket(profile: Path, address: str) -> ssl.SSLSocket:
    return get_client_context(profile).wrap_socket(
        open_socket(address, TIMEOUT_S), server_hostname=NODE_NAME
    )


def read_response(connection: ssl.SSLSocket) -> RawResponse:
    with http.client.HTTPResponse(connection) as response:
        response.begin()
        while response.status < http.HTTPStatus.OK:
            # begin skips only status 100, and does nothing while headers is set.
            response.headers = None  # type: ignore[assignment]
            response.begin()
        return RawResponse(
            response.status, response.getheader("Content-Type", ""), response.read()
        )


def finish_request(connection: ssl.SSLSocket, remaining_bytes: bytes) -> str:
    """Send remaining_bytes, and close connection. Return "answered", or the failure's code."""
    try:
        with connection:
            connection.sendall(remaining_bytes)
            response = read_response(connection)
    except (OSError, http.client.HTTPException):
        return "transport"
    if response.status == http.HTTPStatus.OK:
        return "answered"
    return parse_failure(response.body).code
