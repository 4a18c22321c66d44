"""Calls the exchange over mutual TLS, and fails over between its nodes."""

import contextlib
import functools
import hashlib
import json
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import unquote

import urllib3

from .errors import CirrusError, VerificationError

Message = dict[str, Any]
Result = TypeVar("Result")

FORMAT_VERSION = 1
RETRY_TIMEOUT_SECONDS = 30.0
INITIAL_STALL_SECONDS = 1.0
DEMOTION_SECONDS = 30.0
BACKOFF_SECONDS = 0.1
CONNECTIONS_PER_NODE = 16
REFRESH_INTERVAL_SECONDS = 60.0
REFRESH_TIMEOUT_SECONDS = 2.0
TRANSIENT_CODES = {
    "not_leader",
    "unavailable",
    "outcome_unknown",
    "overloaded",
    "not_found",
}


def read_document(path: Path) -> Message:
    """Return a versioned JSON file of the profile directory."""
    document: Message = json.loads(path.read_bytes())
    if (format_version := document.get("format_version")) != FORMAT_VERSION:
        raise CirrusError(
            f"{path} has format_version {format_version}; expected {FORMAT_VERSION}",
            "invalid",
        )
    return document


@functools.cache
def _get_connections(
    _process_id: int, directory: Path, proxy: str | None, server_name: str
) -> urllib3.PoolManager:
    """Return connections that no forked process shares."""
    options: dict[str, Any] = {
        "num_pools": 64,
        "maxsize": CONNECTIONS_PER_NODE,
        "ca_certs": str(directory / "ca.pem"),
        "cert_file": str(directory / "certificate.pem"),
        "key_file": str(directory / "key.pem"),
        "server_hostname": server_name,
    }
    if not proxy:
        return urllib3.PoolManager(**options)
    if credentials := urllib3.util.parse_url(proxy).auth:
        options["proxy_headers"] = urllib3.make_headers(
            proxy_basic_auth=unquote(credentials)
        )
    return urllib3.ProxyManager(proxy, **options)


class Transport:
    """The calls of the member whose profile is in `directory`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.profile = read_document(directory / "profile.json")
        self.storage_addresses: list[str] = []
        # Takes a timeout, and updates `storage_addresses` and the profile's coordinators.
        self.refresh_addresses: Callable[[float], None] | None = None
        self._refresh_time = time.time()
        self._leader = ""
        self._demoted_until: dict[str, float] = {}

    def call_leader(
        self, endpoint: str, request: Message, timeout: float = RETRY_TIMEOUT_SECONDS
    ) -> Message:
        """Make a control call at the leading coordinator."""
        call = functools.partial(self._call_node, endpoint, request)
        return self._run_with_failover(
            lambda _: self.profile["coordinators"], b"", call, timeout
        )

    def call_storage(self, endpoint: str, request: Message) -> Message:
        """Make a pinned read at the cache or any storage node."""
        call = functools.partial(self._call_node, endpoint, request)
        return self._run_with_failover(
            self._list_data_servers, str(request).encode(), call
        )

    def download_file(self, file_digest: str, model_digest: str | None) -> bytes:
        """Return a verified batch or, with `model_digest`, its consensus view."""
        path = (
            f"views/{model_digest}/{file_digest}"
            if model_digest
            else f"files/{file_digest}"
        )

        def request_file(address: str, timeout: float) -> bytes:
            response = self._send_request("GET", address, path, timeout, None)
            expected = (
                response.headers.get("Cirrus-Digest") if model_digest else file_digest
            )
            if hashlib.sha256(response.data).hexdigest() != expected:
                raise VerificationError(f"{address} sent corrupt content for {path}")
            return response.data

        return self._run_with_failover(
            self._list_data_servers, bytes.fromhex(file_digest), request_file
        )

    def _list_data_servers(self, have_all_failed: bool) -> list[str]:
        is_due = time.time() > self._refresh_time + REFRESH_INTERVAL_SECONDS
        if self.refresh_addresses and (have_all_failed or is_due):
            self._refresh_time = time.time()
            # A pinned read needs no coordinator.
            with contextlib.suppress(CirrusError):
                self.refresh_addresses(REFRESH_TIMEOUT_SECONDS)
        cache = self.profile.get("cache")
        return [*self.storage_addresses, cache] if cache else self.storage_addresses

    def _call_node(
        self, endpoint: str, request: Message, address: str, timeout: float
    ) -> Message:
        response: Message = self._send_request(
            "POST", address, endpoint, timeout, request
        ).json()
        return response

    def _send_request(
        self, method: str, address: str, path: str, timeout: float, body: Message | None
    ) -> urllib3.BaseHTTPResponse:
        if address == self.profile.get("cache"):
            proxy, server_name = None, "cache.cirrus.internal"
        else:
            proxy, server_name = self.profile.get("proxy"), "node.cirrus.internal"
        connections = _get_connections(os.getpid(), self.directory, proxy, server_name)
        try:
            response = connections.request(
                method,
                f"https://{address}/v1/{path}",
                json=body,
                timeout=timeout,
                retries=False,
            )
            if response.status == 200:
                return response
            failure = response.json()
        except (urllib3.exceptions.HTTPError, json.JSONDecodeError) as error:
            raise CirrusError(f"call {address}: {error}") from error
        raise CirrusError(
            failure["message"], failure["code"], failure.get("leader", "")
        )

    def _rank_address(self, key: bytes, address: str) -> tuple[bool, bool, bytes]:
        """Use the Go client's rendezvous order, so that one node caches each file."""
        is_demoted = self._demoted_until.get(address, 0) > time.monotonic()
        is_preferred = address in (self._leader, self.profile.get("cache"))
        return (
            is_demoted,
            not is_preferred,
            hashlib.sha256(key + address.encode()).digest()[1:],
        )

    def _run_with_failover(
        self,
        list_addresses: Callable[[bool], list[str]],
        key: bytes,
        attempt: Callable[[str, float], Result],
        timeout: float = RETRY_TIMEOUT_SECONDS,
    ) -> Result:
        deadline, stall_seconds = time.monotonic() + timeout, INITIAL_STALL_SECONDS
        remaining = set(list_addresses(False))
        while True:
            address = min(remaining, key=functools.partial(self._rank_address, key))
            remaining.remove(address)
            try:
                return attempt(address, stall_seconds)
            except CirrusError as error:
                if error.code not in TRANSIENT_CODES or time.monotonic() > deadline:
                    raise
                if error.leader and error.leader != self._leader:
                    self._leader = error.leader
                    self._demoted_until.pop(error.leader, None)
                    remaining.add(error.leader)
                self._demoted_until[address] = time.monotonic() + DEMOTION_SECONDS
            if not remaining:
                remaining, stall_seconds = (
                    set(list_addresses(True)),
                    min(2 * stall_seconds, timeout / 2),
                )
                time.sleep(BACKOFF_SECONDS)
