"""Loopback HTTP CONNECT proxies that partition members and capture what sites send."""

import asyncio
import contextlib
import functools
import itertools
import json
import multiprocessing
import re
import socket
import ssl
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from .api import CREDENTIAL_FILES, NODE_NAME, load_certificate
from .history import Recorder

BUFFER_SIZE = 1 << 20
FAILURE_BODY = re.compile(rb'\r\n\r\n(\{"code":.*\})\s*$')


@dataclass
class Capture:
    """Decrypts one site's connections, with the keys of the test's own cluster."""

    site_profile: Path
    node_profiles: Path
    output_directory: Path
    recorder: Recorder

    def record_refusal(self, response: bytes) -> None:
        if match := FAILURE_BODY.search(response):
            self.recorder.record_event("site_refusal", **json.loads(match[1]))


class Network:
    """The partitions between members, in memory that the proxy processes share."""

    _side_ids = itertools.count(1)

    def __init__(
        self, node_names_by_address: dict[str, str], site_names: list[str]
    ) -> None:
        self.node_names = node_names_by_address
        members = [*node_names_by_address.values(), *site_names]
        self._indexes = {name: index for index, name in enumerate(members)}
        self._sides = multiprocessing.RawArray("i", len(members))
        self._blocked_counts = multiprocessing.RawArray("i", len(members))
        # Set for the two ends of the one link that is cut.
        self._is_link_end = multiprocessing.RawArray("b", len(members))
        self._is_storage_refused = multiprocessing.RawValue("b")

    def start_partition(self, side: list[str]) -> None:
        """Delay all bytes between side and the other members until heal_partition."""
        side_id = next(self._side_ids)
        for name in side:
            self._blocked_counts[self._indexes[name]] = 0
            self._sides[self._indexes[name]] = side_id

    def heal_partition(self, side: list[str]) -> int:
        """Deliver the delayed bytes. Return the approximate number of blocked transfers."""
        for name in side:
            self._sides[self._indexes[name]] = 0
        return sum(self._blocked_counts[self._indexes[name]] for name in side)

    def cut_link(self, ends: list[str]) -> None:
        """Delay all bytes between two members until heal_link."""
        for name in ends:
            self._blocked_counts[self._indexes[name]] = 0
            self._is_link_end[self._indexes[name]] = True

    def heal_link(self, ends: list[str]) -> int:
        """Deliver the delayed bytes. Return the approximate number of blocked transfers."""
        for name in ends:
            self._is_link_end[self._indexes[name]] = False
        return self._blocked_counts[self._indexes[ends[0]]]

    @contextlib.contextmanager
    def refuse_storage_calls(self) -> Iterator[None]:
        """Refuse the coordinators' new connections to storage nodes, which can still poll the leader."""
        self._is_storage_refused.value = True
        yield
        self._is_storage_refused.value = False

    def is_refused(self, source: str, destination: str) -> bool:
        roles = source.partition("-")[0], destination.partition("-")[0]
        return self._is_storage_refused.value and roles == ("coordinator", "storage")

    def _is_blocked(self, first: int, second: int) -> bool:
        is_cut = self._is_link_end[first] and self._is_link_end[second]
        is_partitioned = self._sides[first] != self._sides[second]
        return is_partitioned or (is_cut and first != second)

    async def wait_for_link(self, source: str, destination: str) -> None:
        first, second = self._indexes[source], self._indexes[destination]
        if self._is_blocked(first, second):
            self._blocked_counts[first] += 1
            self._blocked_counts[second] += 1
        while self._is_blocked(first, second):
            await asyncio.sleep(0.05)


@dataclass
class Proxy:
    """One member's proxy. It connects only to the exchange's nodes."""

    network: Network
    member: str
    capture: Capture | None = None

    def start_process(self) -> str:
        """Return the URL for the proxy field of the member's profile."""
        with socket.create_server(("127.0.0.1", 0)) as listener:
            context = multiprocessing.get_context("spawn")
            context.Process(
                target=self._run_server, args=(listener,), daemon=True
            ).start()
            return f"http://127.0.0.1:{listener.getsockname()[1]}"

    def _run_server(self, listener: socket.socket) -> None:
        loop = asyncio.new_event_loop()
        loop.run_until_complete(
            asyncio.start_server(
                self._serve_tunnel, sock=listener, limit=BUFFER_SIZE, backlog=1024
            )
        )
        loop.run_forever()

    async def _serve_tunnel(
        self, from_client: asyncio.StreamReader, to_client: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError, EOFError), contextlib.ExitStack() as stack:
            stack.callback(to_client.close)
            address = (await from_client.readuntil(b"\r\n\r\n")).split()[1].decode()
            node = self.network.node_names.get(address)
            if node is None or self.network.is_refused(self.member, node):
                to_client.write(b"HTTP/1.1 403 Forbidden\r\n\r\n")
                return
            await self.network.wait_for_link(self.member, node)
            host, _, port = address.rpartition(":")
            from_node, to_node = await asyncio.open_connection(
                host, port, limit=BUFFER_SIZE
            )
            stack.callback(to_node.close)
            observe_request = observe_response = None
            to_client.write(b"HTTP/1.1 200 OK\r\n\r\n")
            if self.capture:
                node_profile = self.capture.node_profiles / node
                node_times = get_modification_times(node_profile)
                await to_client.start_tls(load_server_context(node_profile, node_times))
                # A site follows a key rotation with anonymous calls.
                has_certificate = to_client.get_extra_info("peercert")
                site_profile = self.capture.site_profile if has_certificate else None
                site_times = (
                    get_modification_times(site_profile) if site_profile else ()
                )
                context = load_node_context(
                    node_profile, site_profile, node_times + site_times
                )
                await to_node.start_tls(context, server_hostname=NODE_NAME)
                path = self.capture.output_directory / uuid.uuid4().hex
                output = stack.enter_context(path.open("wb", buffering=0))
                observe_request = output.write
                observe_response = self.capture.record_refusal
            await asyncio.gather(
                self._relay_bytes(from_client, to_node, node, observe_request),
                self._relay_bytes(from_node, to_client, node, observe_response),
            )

    async def _relay_bytes(
        self,
        source: asyncio.StreamReader,
        destination: asyncio.StreamWriter,
        node: str,
        observe_bytes: Callable[[bytes], object] | None,
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(destination):
            while True:
                data = await source.read(BUFFER_SIZE)
                await self.network.wait_for_link(self.member, node)
                if not data:
                    return
                if observe_bytes:
                    observe_bytes(data)
                destination.write(data)
                await destination.drain()


def get_modification_times(profile: Path) -> tuple[int, ...]:
    return tuple((profile / name).stat().st_mtime_ns for name in CREDENTIAL_FILES)


# Loading a context blocks every connection of the proxy. The files' modification times are only cache keys.
@functools.cache
def load_node_context(
    node_profile: Path, site_profile: Path | None, _times: tuple[int, ...]
) -> ssl.SSLContext:
    """Return the context with which the proxy calls a node."""
    context = ssl.create_default_context(cafile=node_profile / "ca.pem")
    if site_profile:
        load_certificate(context, site_profile)
    return context


@functools.cache
def load_server_context(node_profile: Path, _times: tuple[int, ...]) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.verify_mode = ssl.CERT_OPTIONAL
    # Every connection presents its certificate again.
    context.num_tickets = 0
    context.load_verify_locations(node_profile / "ca.pem")
    load_certificate(context, node_profile)
    return context
