"""Runs one real cluster, with labs and scans, in each pytest-xdist worker.

The tests of a module run in order on one worker. A module must pass on a new
cluster, and after any modules that precede it.
"""

import contextlib
import json
import os
import random
import re
import signal
import socket
import subprocess
import time
from pathlib import Path

import cirrus_pool
import duckdb_extensions
import pytest

REPOSITORY_ROOT = Path(__file__).parents[3]
# Its privacy noise is seeded, so that no test depends on the luck of a generator.
CIRRUS = REPOSITORY_ROOT / "out" / "seeded" / "cirrus"
SITE_COUNT = 7
INPUT_SUFFIXES = {"labs": "parquet", "scans": "npz"}
WORKER_INDEX = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
WORKER_COUNT = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
# These are below the ephemeral ports and those of `cluster up`. No two workers share one.
WORKER_PORTS = range(2000 + WORKER_INDEX, 10_000, WORKER_COUNT)
UNUSED_PORTS = iter(random.sample(WORKER_PORTS, len(WORKER_PORTS)))


def pytest_configure(config):
    # These write shared files, so they run once, before the workers start.
    if not hasattr(config, "workerinput"):
        duckdb_extensions.import_extension("httpfs")
        command = ["go", "run", "./test/seededbuild", CIRRUS.parent]
        subprocess.run(command, cwd=REPOSITORY_ROOT, check=True)


def run_cirrus(*arguments):
    return subprocess.run(
        [CIRRUS, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def choose_address():
    for port in UNUSED_PORTS:
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return f"127.0.0.1:{port}"
    raise RuntimeError("no port is free")


def wait_until(condition):
    deadline = time.monotonic() + 300
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)


class Alliance:
    def __init__(self, directory):
        self.directory = directory

    def run_as(self, member, *arguments):
        return run_cirrus(*arguments, "--profile", self.directory / member)

    def run_cluster_command(self, *arguments):
        return json.loads(
            run_cirrus("cluster", *arguments, "--dir", self.directory, "--json")
        )

    def run_at_site(self, number, *arguments):
        return run_cirrus(
            "site", *arguments, "--dir", self.directory / f"site-{number}"
        )

    def open_version(self, number=None, **options):
        options.setdefault("cache_directory", self.directory / "python-cache")
        return cirrus_pool.open_version(self.directory / "reader", number, **options)

    def wait_for_calibration(self, site_count=SITE_COUNT):
        """A table opens after three sites' calibrations, with thresholds that may be lower."""
        profile = self.directory / "operator"

        def is_calibrated():
            # The exit status is 1 until every table is open.
            command = [CIRRUS, "alliance", "status", "--json", "--profile", profile]
            output = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
            tables = json.loads(output)["tables"] if output else []
            return {table["calibrated_site_count"] for table in tables} == {site_count}

        wait_until(is_calibrated)

    def wait_for_consensus(self):
        def list_cards():
            return json.loads(self.run_as("reader", "pool", "show", "--json"))

        wait_until(lambda: all(card["has_consensus_view"] for card in list_cards()))

    def kill_process(self, name_prefix):
        for process in self.run_cluster_command("status")["processes"]:
            if process["name"].startswith(name_prefix):
                os.kill(process["pid"], signal.SIGKILL)

    @contextlib.contextmanager
    def kill_processes(self, *name_prefixes):
        """Kill the matching processes, and restart them on exit."""
        try:
            self.kill_process(name_prefixes)
            yield
        finally:
            self.run_cluster_command("up")

    @contextlib.contextmanager
    def start_server(self, member, *arguments):
        """Yield the URL of a web server command."""
        command = [
            CIRRUS,
            *arguments,
            "--profile",
            self.directory / member,
            "--listen",
            "127.0.0.1:0",
        ]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                yield re.search(r"https?://\S+", process.stdout.readline()).group()
            finally:
                process.terminate()

    def train_sites(self, table, *cluster_flags):
        input_path = self.directory / f"input.{INPUT_SUFFIXES[table]}"
        for number in range(1, SITE_COUNT + 1):
            run_cirrus(
                "simulate",
                "--table",
                table,
                "--site",
                number,
                "--patients",
                30_000,
                "--output",
                input_path,
            )
            if number == 1:
                self.run_cluster_command(
                    "up",
                    "--sites",
                    SITE_COUNT,
                    "--schema",
                    self.directory / f"{table}.schema.yaml",
                    *cluster_flags,
                )
            flags = ["--table", table, "--input", input_path]
            if table == "scans":
                flags.append("--one-row-per-patient")
            self.run_at_site(number, "train", *flags)
        self.wait_for_calibration()


@pytest.fixture(scope="session")
def alliance(tmp_path_factory):
    alliance = Alliance(tmp_path_factory.mktemp("alliance"))
    try:
        for table in INPUT_SUFFIXES:
            alliance.train_sites(table)
        for table in INPUT_SUFFIXES:
            for number in range(1, SITE_COUNT + 1):
                alliance.run_at_site(
                    number, "publish", "--table", table, "--rows", 20_000 - number**2
                )
        alliance.wait_for_consensus()
        alliance.initial_version = alliance.open_version()
        yield alliance
    finally:
        alliance.run_cluster_command("down")


@pytest.fixture(scope="session")
def version(alliance):
    """Return the version before any test published or recalled a batch."""
    return alliance.initial_version
