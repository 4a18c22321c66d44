"""Readers on slow links, and with stale storage nodes."""

import contextlib
import http.server
import json
import select
import shutil
import socket
import subprocess
import threading
import time

from conftest import (
    CIRRUS,
    SITE_COUNT,
    Alliance,
    choose_address,
    run_cirrus,
    wait_until,
)
from test_connectivity import is_listening


class LimitedTunnelHandler(http.server.BaseHTTPRequestHandler):
    """Shares the server's `byte_rate` equally between its connections."""

    def do_CONNECT(self):
        with (
            socket.create_connection(self.path.split(":")) as upstream,
            contextlib.suppress(ConnectionError),
        ):
            self.send_response(200)
            self.end_headers()
            peers = {upstream: self.connection, self.connection: upstream}
            while data := (source := select.select(peers, [], [])[0][0]).recv(4096):
                if source is upstream:
                    self.wait_for_link(len(data))
                peers[source].sendall(data)

    def wait_for_link(self, size):
        with self.server.lock:
            start_time = max(self.server.end_time, time.monotonic())
            end_time = self.server.end_time = start_time + size / self.server.byte_rate
        time.sleep(max(0, end_time - time.monotonic()))

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def start_limited_proxy(byte_rate):
    """Yield the flag of `cirrus join` for a link of `byte_rate` bytes a second."""
    address = ("127.0.0.1", 0)
    with http.server.ThreadingHTTPServer(address, LimitedTunnelHandler) as proxy:
        proxy.byte_rate, proxy.end_time, proxy.lock = byte_rate, 0, threading.Lock()
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield f"--proxy=http://127.0.0.1:{proxy.server_port}"
        finally:
            proxy.shutdown()


@contextlib.contextmanager
def start_member_process(command, profile, address):
    arguments = [CIRRUS, command, "--dir", profile, "--listen", address]
    with subprocess.Popen(arguments) as process:
        try:
            wait_until(lambda: is_listening(address))
            yield
        finally:
            process.kill()


def join_alliance(alliance, profile, role, *flags):
    invitation = profile.with_suffix(".invitation")
    alliance.run_as(
        "operator",
        *("alliance", "invite", f"--name={profile.name}", f"--role={role}"),
        f"--output={invitation}",
    )
    run_cirrus("join", "--invitation", invitation, "--dir", profile, *flags)
    return profile


def pull_published_view(profile, version, table):
    command = [CIRRUS, "pool", "pull", "--view=published", f"--table={table}"]
    command += [f"--profile={profile}", f"--version={version.number}"]
    command += [f"--output={profile.with_suffix('.output')}"]
    return subprocess.run(command, check=False, capture_output=True, text=True)


def test_pull_finishes_on_a_slow_link(alliance, version, tmp_path):
    # Each download gets 10 kB/s, as with 16 downloads at 1.3 Mbit/s.
    batch_count = version.open_view("labs", view="published").batch_count
    with start_limited_proxy(10_000 * min(batch_count, 16)) as proxy_flag:
        profile = join_alliance(alliance, tmp_path / "slow", "reader", proxy_flag)
        result = pull_published_view(profile, version, "labs")
    assert result.returncode == 0, result.stderr


def test_cache_keeps_downloads_that_take_over_a_minute(alliance, version, tmp_path):
    batches = version.open_view("scans", view="published").batches
    address, transfer_seconds = choose_address(), 75
    byte_rate = sum(batch["file_size"] for batch in batches) / transfer_seconds
    with start_limited_proxy(byte_rate) as proxy_flag:
        cache = join_alliance(alliance, tmp_path / "slow-cache", "cache", proxy_flag)
        profile = join_alliance(
            alliance, tmp_path / "slow-cache-reader", "reader", "--cache", address
        )
        with start_member_process("cache", cache, address):
            pull_published_view(profile, version, "scans").check_returncode()
    assert len(list(cache.glob("data/files-v2/*"))) == len(batches)


def test_stale_node_hides_no_table_of_a_pinned_version(tmp_path):
    small = Alliance(tmp_path / "alliance")
    node, node_address = tmp_path / "node", choose_address()
    with contextlib.ExitStack() as stack:
        stack.callback(small.run_cluster_command, "down")
        small.run_cluster_command(
            "up", f"--sites={SITE_COUNT}", "--coordinators=1", "--storage-nodes=1"
        )
        small.run_as(
            "operator",
            *("alliance", "add-node", "--role=storage", "--name=storage-2"),
            *(f"--address={node_address}", f"--output={node}"),
        )
        stack.enter_context(start_member_process("storage", node, node_address))
        small.run_as("operator", "alliance", "status", "--nodes-only", "--wait=3m")
        cache, address = join_alliance(small, tmp_path / "c", "cache"), choose_address()
        stack.enter_context(start_member_process("cache", cache, address))
        profile = join_alliance(small, tmp_path / "ada", "reader", "--cache", address)
        run_cirrus("pool", "versions", "--profile", profile)

        # The removed node keeps running, and does not learn of the table.
        small.run_as("operator", "alliance", "remove-node", "--name=storage-2")
        small.train_sites("labs")
        small.run_at_site(1, "publish", "--table=labs")
        # Each command prefers a random node, so a trial fails with probability 1/4.
        for index in range(60):
            copy = shutil.copytree(profile, tmp_path / f"ada-{index}")
            flags = ["--profile", copy, "--json"]
            number = json.loads(run_cirrus("pool", "versions", *flags))["version"]
            cards = json.loads(run_cirrus("pool", "show", "--version", number, *flags))
            assert [card["table"] for card in cards or ()] == ["labs"]
