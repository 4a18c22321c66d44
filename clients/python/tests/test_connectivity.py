"""Reads through a proxy, through a cache, and across a certificate's expiry."""

import contextlib
import http.server
import select
import socket
import subprocess
import threading
import time
from base64 import b64encode
from datetime import UTC, datetime, timedelta

import cirrus_pool
import pytest
from conftest import CIRRUS, Alliance, choose_address, run_cirrus, wait_until
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization


class TunnelHandler(http.server.BaseHTTPRequestHandler):
    def do_CONNECT(self):
        credentials = b64encode(b"ada:p@ss").decode()
        if self.headers["Proxy-Authorization"] != f"Basic {credentials}":
            self.send_error(407)
            return
        with (
            socket.create_connection(self.path.split(":")) as upstream,
            contextlib.suppress(ConnectionError),
        ):
            self.send_response(200)
            self.end_headers()
            peers = {upstream: self.connection, self.connection: upstream}
            while data := (source := select.select(peers, [], [])[0][0]).recv(1 << 16):
                self.server.chunk_sizes.append(len(data))
                peers[source].sendall(data)


@pytest.fixture
def join_member(alliance, tmp_path):
    def redeem_invitation(name, role, *flags):
        invitation = tmp_path / f"{name}.invitation"
        alliance.run_as(
            "operator",
            "alliance",
            "invite",
            f"--name={name}",
            f"--role={role}",
            f"--output={invitation}",
        )
        run_cirrus("join", "--invitation", invitation, "--dir", tmp_path / name, *flags)
        return tmp_path / name

    return redeem_invitation


def open_uncached_view(profile, version, kind="published"):
    pinned = cirrus_pool.open_version(profile, version.number, cache_bytes=0)
    return pinned.open_view("labs", view=kind)


def is_listening(address):
    with (
        contextlib.suppress(ConnectionError),
        socket.create_connection(address.split(":")),
    ):
        return True
    return False


def backdate_certificate(alliance, profile, age, remaining_time):
    path, now = profile / "certificate.pem", datetime.now(UTC)
    current = x509.load_pem_x509_certificate(path.read_bytes())
    builder = (
        x509.CertificateBuilder()
        .issuer_name(current.issuer)
        .subject_name(current.subject)
        .public_key(current.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - age)
        .not_valid_after(now + remaining_time)
    )
    for extension in current.extensions:
        builder = builder.add_extension(extension.value, extension.critical)
    key = serialization.load_pem_private_key(
        (alliance.directory / "operator/ca-key.pem").read_bytes(), None
    )
    path.write_bytes(
        builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM)
    )


def test_every_file_passes_through_the_proxy(version, join_member):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), TunnelHandler) as proxy:
        proxy.chunk_sizes = []
        threading.Thread(target=proxy.serve_forever).start()
        try:
            profile = join_member(
                "proxied",
                "reader",
                f"--proxy=http://ada:p%40ss@127.0.0.1:{proxy.server_port}",
            )
            view = open_uncached_view(profile, version)
            expected = version.open_view("labs", view="published").to_arrow()
            assert view.to_arrow().equals(expected)
        finally:
            proxy.shutdown()
    assert sum(proxy.chunk_sizes) > sum(batch["file_size"] for batch in view.batches)


def test_both_clients_use_a_cache_and_survive_its_failure(
    version, join_member, tmp_path
):
    address, expected = choose_address(), version.open_view("labs").to_arrow()
    cache = join_member("cache", "cache")
    profile = join_member("cached", "reader", "--cache", address)

    def count_cached_files():
        return sum(
            path.is_file()
            for path in (cache / "data").rglob("*")
            if len(path.name) >= 64
        )

    def pull_published_view(output):
        run_cirrus(
            "pool",
            "pull",
            "--table=labs",
            "--view=published",
            f"--profile={profile}",
            f"--output={tmp_path / output}",
        )

    with subprocess.Popen(
        [CIRRUS, "cache", "--dir", cache, "--listen", address]
    ) as process:
        try:
            wait_until(lambda: is_listening(address))
            view = open_uncached_view(profile, version, "consensus")
            assert view.to_arrow().equals(expected)
            assert count_cached_files() == 1
            pull_published_view("through-cache")
            wait_until(lambda: count_cached_files() > len(view.batches))
        finally:
            process.kill()
    assert view.to_arrow().equals(expected)
    pull_published_view("direct")


def test_pinned_read_survives_certificate_expiry_growth_and_a_dead_node(
    alliance, version, join_member
):
    profile, remaining_seconds = join_member("expiring", "reader"), 6
    backdate_certificate(
        alliance, profile, timedelta(hours=1), timedelta(seconds=remaining_seconds)
    )
    view = open_uncached_view(profile, version)
    expected = view.to_arrow()
    alliance.run_at_site(3, "publish", "--table", "scans")
    time.sleep(remaining_seconds)
    with alliance.kill_processes("storage-1"):
        assert view.to_arrow().equals(expected)


def test_open_view_survives_the_replacement_of_every_storage_node(tmp_path):
    small = Alliance(tmp_path)
    try:
        small.train_sites("labs", "--coordinators=1", "--storage-nodes=1")
        small.run_at_site(1, "publish", "--table=labs")
        view = small.open_version(cache_bytes=0).open_view("labs", view="published")
        expected = view.to_arrow()
        small.run_as(
            "operator",
            *("alliance", "add-node", "--role=storage", "--name=storage-2"),
            f"--address={choose_address()}",
            f"--output={tmp_path / 'storage-2'}",
        )
        small.run_cluster_command("up")
        small.run_as("operator", "alliance", "status", "--nodes-only", "--wait=3m")
        small.run_as("operator", "alliance", "remove-node", "--name=storage-1")
        small.kill_process("storage-1")
        assert view.to_arrow().equals(expected)
    finally:
        small.run_cluster_command("down")
