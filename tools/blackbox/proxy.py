"""Loopback HTTP CONNECT proxies that partition members and capture what sites send."""

import contextlib
import select
import socket
import ssl
import threading
import time
import uuid
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

from .api import NODE_NAME, load_client_context, open_socket


@dataclass
class Capture:
    """Decrypts one site's connections, with the keys of the test's own cluster."""

    site_profile: Path
    node_profiles: Path
    output_directory: Path


class Network:
    """Gives each member its own proxy, which connects only to the exchange's nodes."""

    def __init__(self, node_names_by_address: dict[str, str]) -> None:
        self._node_names = node_names_by_address
        self._partitions: list[frozenset[str]] = []
        self._blocked_counts: Counter[frozenset[str]] = Counter()

    def start_proxy(self, member: str, capture: Capture | None = None) -> str:
        """Return the URL for the proxy field of member's profile."""
        listener = socket.create_server(("127.0.0.1", 0), backlog=512)

        def accept_connections() -> None:
            while True:
                arguments = (listener.accept()[0], member, capture)
                threading.Thread(
                    target=self._serve_tunnel, args=arguments, daemon=True
                ).start()

        threading.Thread(target=accept_connections, daemon=True).start()
        return f"http://127.0.0.1:{listener.getsockname()[1]}"

    def start_partition(self, side: frozenset[str]) -> None:
        """Delay all bytes between side and the other members until heal_partition."""
        self._partitions.append(side)

    def heal_partition(self, side: frozenset[str]) -> int:
        """Deliver the delayed bytes. Return the number of connections that were blocked."""
        self._partitions.remove(side)
        return self._blocked_counts.pop(side, 0)

    def _wait_for_link(self, source: str, destination: str) -> None:
        for side in list(self._partitions):
            if (source in side) != (destination in side):
                self._blocked_counts[side] += 1
                while side in self._partitions:
                    time.sleep(0.05)

    def _serve_tunnel(
        self, client: socket.socket, member: str, capture: Capture | None
    ) -> None:
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.enter_context(client)
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            address = read_connect_address(client)
            if address not in self._node_names:
                client.sendall(b"HTTP/1.1 403 Forbidden\r\n\r\n")
                return
            node = self._node_names[address]
            self._wait_for_link(member, node)
            server = stack.enter_context(open_socket(address, 10))
            server.settimeout(None)
            client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            output = None
            if capture:
                client = stack.enter_context(
                    accept_tls(client, capture.node_profiles / node)
                )
                context = load_client_context(capture.site_profile)
                server = stack.enter_context(
                    context.wrap_socket(server, server_hostname=NODE_NAME)
                )
                path = capture.output_directory / uuid.uuid4().hex
                output = stack.enter_context(path.open("wb", buffering=0))
            self._relay_bytes(client, server, (member, node), output)

    def _relay_bytes(
        self,
        client: socket.socket,
        server: socket.socket,
        link: tuple[str, str],
        output: BinaryIO | None,
    ) -> None:
        routes = {client.fileno(): (client, server), server.fileno(): (server, client)}
        poller = select.poll()
        for descriptor in routes:
            poller.register(descriptor, select.POLLIN)
        while True:
            for descriptor, _ in poller.poll():
                source, destination = routes[descriptor]
                source.setblocking(False)
                try:
                    data = source.recv(1 << 16)
                except ssl.SSLWantReadError:  # A partial record or a session ticket.
                    continue
                self._wait_for_link(*link)
                if not data:
                    return
                if output and source is client:
                    output.write(data)
                destination.setblocking(True)
                destination.sendall(data)


def read_connect_address(client: socket.socket) -> str:
    header = b""
    while not header.endswith(b"\r\n\r\n"):
        data = client.recv(4096)
        if not data:
            raise ConnectionError("connection closed within the CONNECT header")
        header += data
    return header.split()[1].decode()


def accept_tls(client: socket.socket, node_profile: Path) -> ssl.SSLSocket:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(node_profile / "certificate.pem", node_profile / "key.pem")
    return context.wrap_socket(client, server_side=True)
