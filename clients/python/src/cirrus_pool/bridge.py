"""Calls `cirrus-reader`, the Go client, which does all networking, verifying and rendering.

It is a child process, because a Go library hangs after `fork`. Forks share their parent's.
`internal/reader/bridge` in the repository describes the protocol.
"""

import atexit
import contextlib
import json
import os
import socket
import struct
import subprocess
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

from .errors import CirrusError, create_error

Message = dict[str, Any]

PROTOCOL_VERSION = 2
PROGRAM_NAME = "cirrus-reader.exe" if os.name == "nt" else "cirrus-reader"
HEADER = struct.Struct("<QQ")
HANDSHAKE_TIMEOUT_SECONDS = 30
EXIT_TIMEOUT_SECONDS = 2


def find_program() -> Path:
    """Return the program in the installed package, or else in a clone's `bin`."""
    package_directory = Path(__file__).resolve().parent
    candidates = [package_directory / PROGRAM_NAME]
    if package_directory.parent.name == "src":
        candidates.append(package_directory.parents[3] / "bin" / PROGRAM_NAME)
    for path in candidates:
        if path.is_file():
            return path
    raise CirrusError(
        f"{candidates[-1]} is missing; run 'make build' in a clone, or reinstall cirrus-pool",
        "failed",
    )


def _receive_into(connection: socket.socket, buffer: memoryview) -> None:
    while buffer:
        # One system call for all of it, since each further one waits for the interpreter lock.
        size = connection.recv_into(buffer, 0, socket.MSG_WAITALL)
        if size == 0:
            raise ConnectionResetError(f"{PROGRAM_NAME} closed the connection")
        buffer = buffer[size:]


def _receive_bytes(connection: socket.socket, size: int) -> bytearray:
    content = bytearray(size)
    _receive_into(connection, memoryview(content))
    return content


class _Server:
    """One running `cirrus-reader`. It exits once its input has no writer."""

    def __init__(self) -> None:
        # In its own session, it does not get the interrupt that stops a notebook cell.
        self._process = subprocess.Popen(
            [find_program()],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,
        )
        self.process_id = self._process.pid
        assert self._process.stdout
        with self._process.stdout as output:
            self._greeting = json.loads(output.readline() or "{}")
        if self._greeting.get("protocol_version") != PROTOCOL_VERSION:
            self.stop()
            raise CirrusError(
                f"{find_program()} failed to start, or belongs to another release; rebuild it",
                "failed",
            )
        self.idle_connections: list[socket.socket] = []

    def take_connection(self) -> socket.socket:
        with contextlib.suppress(IndexError):
            return self.idle_connections.pop()
        address = ("127.0.0.1", self._greeting["port"])
        connection = socket.create_connection(address, HANDSHAKE_TIMEOUT_SECONDS)
        try:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.sendall(self._greeting["client_secret"].encode())
            expected = self._greeting["server_secret"].encode()
            if _receive_bytes(connection, len(expected)) != expected:
                raise ConnectionRefusedError(f"another program listens at {address}")
            connection.settimeout(None)
        except BaseException:
            connection.close()
            raise
        return connection

    def close_idle_connections(self) -> None:
        with contextlib.suppress(IndexError):
            while True:
                self.idle_connections.pop().close()

    def stop(self) -> None:
        """Let the program save the profile's state and exit, unless a fork still uses it."""
        assert self._process.stdin
        self._process.stdin.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(EXIT_TIMEOUT_SECONDS)


class _Supervisor:
    """Keeps one server for this process."""

    def __init__(self) -> None:
        self.server: _Server | None = None
        self._lock = threading.Lock()

    def get_server(self, failed: _Server | None = None) -> _Server:
        with self._lock:
            if self.server is failed:
                self.stop_server()
            if self.server is None:
                self.server = _Server()
            return self.server

    def stop_server(self) -> None:
        if self.server:
            self.server.close_idle_connections()
            self.server.stop()
        self.server = None

    def reset_after_fork(self) -> None:
        self._lock = threading.Lock()
        if self.server:
            self.server.close_idle_connections()


supervisor = _Supervisor()
atexit.register(supervisor.stop_server)
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=supervisor.reset_after_fork)


def call_reader(
    request: Message, allocate_payload: Callable[[int], memoryview] | None = None
) -> Any:
    """Return the result of `request`. Its payload goes to `allocate_payload(size)`.

    If the program has died, a new one repeats the call.
    """
    line = json.dumps(request).encode() + b"\n"
    server = supervisor.get_server()
    try:
        response = _send_request(server, line, allocate_payload)
    except ConnectionError:
        try:
            response = _send_request(
                supervisor.get_server(failed=server), line, allocate_payload
            )
        except ConnectionError as error:
            raise CirrusError(f"{PROGRAM_NAME} stopped twice: {error}") from error
    if "error" in response:
        raise create_error(response["error"]["message"], response["error"]["code"])
    return response["result"]


def _send_request(
    server: _Server, line: bytes, allocate_payload: Callable[[int], memoryview] | None
) -> Message:
    connection = server.take_connection()
    try:
        connection.sendall(line)
        header = _receive_bytes(connection, HEADER.size)
        document_size, payload_size = HEADER.unpack(header)
        response: Message = json.loads(_receive_bytes(connection, document_size))
        if payload_size:
            assert allocate_payload
            _receive_into(connection, allocate_payload(payload_size))
    except BaseException:
        # Closing also cancels the call, after an interrupt for example.
        connection.close()
        raise
    server.idle_connections.append(connection)
    return response
