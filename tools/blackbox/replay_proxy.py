"""A loopback HTTP CONNECT proxy that shows or withholds a member's requests, for a later replay."""

import http.client
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from .alliance import Alliance, set_proxy
from .api import read_profile
from .proxy import get_modification_times, load_server_context
from .raw_requests import RawRequest, open_tls_socket, read_request, read_response


class ReplayProxy(ThreadingHTTPServer):
    """Decrypts with the keys of the test's own cluster.

    If intercept_request returns True, the request is withheld and its connection is closed.
    """

    def __init__(
        self,
        alliance: Alliance,
        profile: Path,
        intercept_request: Callable[[RawRequest], bool],
    ) -> None:
        super().__init__(("127.0.0.1", 0), TunnelHandler)
        self.alliance, self.profile = alliance, profile
        self.intercept_request = intercept_request


@contextmanager
def intercept_requests(
    alliance: Alliance, profile: Path, intercept_request: Callable[[RawRequest], bool]
) -> Iterator[None]:
    """Route the programs that start with profile during the block through a ReplayProxy."""
    previous_url = read_profile(profile).get("proxy", "")
    with ReplayProxy(alliance, profile, intercept_request) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        set_proxy(profile, f"http://127.0.0.1:{proxy.server_port}")
        try:
            yield
        finally:
            set_proxy(profile, previous_url)
            proxy.shutdown()


class TunnelHandler(BaseHTTPRequestHandler):
    server: ReplayProxy

    def do_CONNECT(self) -> None:
        alliance = self.server.alliance
        node = alliance.network.node_names.get(self.path)
        if node is None:
            self.send_error(HTTPStatus.FORBIDDEN)
            return
        with (
            suppress(OSError, http.client.HTTPException),
            open_tls_socket(self.server.profile, self.path) as to_node,
        ):
            self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
            context = load_server_context(
                alliance.node_profiles / node,
                get_modification_times(alliance.node_profiles / node),
            )
            with (
                context.wrap_socket(self.connection, server_side=True) as to_client,
                to_client.makefile("rwb") as from_client,
            ):
                while request := read_request(from_client):
                    if self.server.intercept_request(request):
                        return
                    to_node.sendall(request.encode_message())
                    to_client.sendall(read_response(to_node).encode_message())
