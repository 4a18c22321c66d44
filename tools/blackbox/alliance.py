"""Sets up the alliance under test with the documented commands."""

import json
import math
import random
import socket
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from .accounting import describe_noise
from .api import Client, get_client_context, read_profile, retry_call
from .history import Json, Recorder
from .processes import Binary, Server
from .proxy import Capture, Network, Proxy

REPLICA_COUNT = 5
# Added during the run.
SPARE_NODES = ("storage-6", "storage-7", "storage-8", "coordinator-6", "coordinator-7")
PATIENT_COUNTS = {"labs": 30_000, "scans": 20_000}
# Planted in every patient ID, and in an input column that the schema does not name.
CANARY = "Zq7CanaryXv"
DEFAULT_CAP, LOW_CAP = 10.0, 4.5
# Four scan files fill this node's memory, so that a burst of reads overloads it.
SMALL_NODE, SMALL_NODE_MEMORY_MIB = "storage-1", 64
# Far below the default, so that the first batches fill a tile of every kind.
SEAL_RECORD_COUNT = 16


@dataclass
class Site:
    name: str
    index: int
    directory: Path
    tables: tuple[str, ...] = ("labs",)
    local_cap: float = DEFAULT_CAP
    exchange_cap: float = DEFAULT_CAP
    is_mislabeled: bool = False
    is_proxied: bool = False
    is_captured: bool = False

    @property
    def is_retraining(self) -> bool:
        return LOW_CAP in (self.local_cap, self.exchange_cap)


def plan_sites(directory: Path, site_count: int, is_local: bool) -> list[Site]:
    """Return the sites in descending order of traffic."""
    sites = [Site(f"site-{i}", i, directory / f"site-{i}") for i in range(site_count)]
    # A view needs five publishers for each tolerated colluder.
    for site in sites[:3] + sites[8 : 8 + 5 * math.ceil(site_count / 10)]:
        site.tables = ("labs", "scans")
    for site in sites[1:16]:
        site.is_proxied = True
    sites[3].exchange_cap = sites[4].exchange_cap = LOW_CAP
    sites[5].local_cap = sites[6].local_cap = LOW_CAP
    sites[7].is_mislabeled = True
    sites[2].is_captured = sites[3].is_captured = is_local
    return sites


def allocate_addresses(count: int) -> list[str]:
    """Return free loopback addresses with ports below the usual ephemeral ranges."""
    addresses: set[str] = set()
    while len(addresses) < count:
        port = random.randrange(10_000, 16_384)
        try:
            socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        addresses.add(f"127.0.0.1:{port}")
    return list(addresses)


def set_proxy(profile: Path, url: str) -> None:
    settings = read_profile(profile) | {"proxy": url}
    # The replacement is atomic, because the load reads the file.
    (profile / "profile.new").write_text(json.dumps(settings))
    (profile / "profile.new").replace(profile / "profile.json")


def rewrite_records(path: Path, is_mislabeled: bool) -> None:
    """Plant CANARY in each CSV row, and invert the label (the last column) if requested."""
    header, *rows = path.read_text().splitlines()
    if is_mislabeled:
        rows = [row[:-1] + str(1 - int(row[-1])) for row in rows]
    lines = [f"{header},surname", *(f"{CANARY}{row},{CANARY}" for row in rows)]
    path.write_text("\n".join(lines) + "\n")


class Alliance:
    """Owns the sites, and also the nodes unless operator names a running exchange."""

    def __init__(
        self,
        binary_path: Path,
        previous_binary_path: Path | None,
        recorder: Recorder,
        seed: int,
        site_count: int,
        operator: Path | None,
    ) -> None:
        self.current_binary_path = binary_path
        self.previous_binary_path = previous_binary_path
        self.binary = Binary(previous_binary_path or binary_path)
        self.recorder, self.seed = recorder, seed
        self.directory = recorder.path.parent / "state"
        self.directory.mkdir()
        self.is_local = operator is None
        self.node_profiles = self.directory / "nodes"
        self.operator = operator or self.node_profiles / "operator"
        self.reader = self.directory / "blackbox-reader"
        self.auditor = self.directory / "blackbox-auditor"
        self.revoked = self.directory / "revoked-key"
        self.sites = plan_sites(self.directory, site_count, self.is_local)
        self.servers: dict[str, Server] = {}
        # Node addresses by name.
        self.coordinators: dict[str, str] = {}
        self.storage_nodes: dict[str, str] = {}
        self._spare_nodes: dict[str, str] = {}
        self.seal_record_count = SEAL_RECORD_COUNT
        self.upgrade_order = "tiers"
        self.network: Network
        self.founding_pool_key: str

    def create_client(self, profile: Path, timeout_s: float = 10) -> Client:
        return Client(profile, read_profile(self.operator)["coordinators"], timeout_s)

    def start_members(self) -> None:
        if self.is_local:
            self._create_nodes()
        else:
            self._discover_nodes()
        nodes = self.coordinators | self.storage_nodes
        node_names = {
            address: name for name, address in (nodes | self._spare_nodes).items()
        }
        self.network = Network(node_names, [site.name for site in self.sites])
        if self.is_local:
            for name in nodes:
                self._start_node(name)
        self._record_setup()
        self._add_tables()
        self._join_member(self.reader, "reader")
        self._join_member(self.auditor, "auditor")
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(self._join_site, self.sites))
            if not self.previous_binary_path:
                self.list_scan_members()
            list(executor.map(self._start_site, self.sites))

    def wait_until_healthy(self) -> None:
        self.binary.run_command(
            "alliance status", profile=self.operator, wait="90s", nodes_only=True
        )

    def add_node(self, name: str) -> None:
        role = name.partition("-")[0]
        address = self._spare_nodes.pop(name)
        retry_call(
            lambda: self.binary.run_command(
                "alliance add-node",
                profile=self.operator,
                role=role,
                name=name,
                address=address,
                output=self.node_profiles / name,
            )
        )
        nodes = self.storage_nodes if role == "storage" else self.coordinators
        nodes[name] = address
        self._start_node(name)

    def remove_node(self, name: str) -> None:
        retry_call(
            lambda: self.binary.run_command(
                "alliance remove-node", profile=self.operator, name=name
            )
        )
        self.discard_node(name)

    def discard_node(self, name: str) -> None:
        """Destroy the node's process and disk, without telling the exchange."""
        server = self.servers.pop(name)
        server.kill_process(may_have_exited=True)
        server.delete_state()
        self.coordinators.pop(name, None)
        self.storage_nodes.pop(name, None)

    def kill_servers(self) -> None:
        for server in self.servers.values():
            server.kill_process()

    def train_site(
        self, site: Site, table: str, epsilon: float = 1, **flags: Any
    ) -> list[Json]:
        """Return the new artifacts, or none if training was refused."""
        result = self.binary.try_command(
            "site train",
            dir=site.directory,
            table=table,
            input=self.get_records_path(site, table),
            one_row_per_patient=table == "scans",
            epsilon=epsilon,
            json=True,
            **flags,
        )
        artifacts = [] if result.returncode else json.loads(result.stdout)["artifacts"]
        self.recorder.record_event(
            "train",
            site=site.name,
            table=table,
            revision=flags.get("accept_revision", 1),
            epsilon=epsilon,
            artifacts=artifacts,
            **describe_noise(site.directory, artifacts),
            error=result.stderr[-400:] if result.returncode else "",
        )
        return artifacts

    def get_records_path(self, site: Site, table: str) -> Path:
        file_name = "scans.npz" if table == "scans" else "labs.csv"
        return self.directory / "records" / site.name / file_name

    def get_backup_path(self, name: str) -> Path:
        return self.directory / f"{name}.backup"

    def get_capture_directory(self, site: Site) -> Path:
        return self.directory / "captures" / site.name

    def _record_setup(self) -> None:
        self.founding_pool_key = read_profile(self.operator)["pool_key"]
        self.recorder.record_event(
            "setup",
            seed=self.seed,
            is_local=self.is_local,
            is_upgrade=self.previous_binary_path is not None,
            pool_key=self.founding_pool_key,
            coordinators=list(self.coordinators.values()),
            caps={s.name: min(s.local_cap, s.exchange_cap) for s in self.sites},
            mislabeled_sites=[s.name for s in self.sites if s.is_mislabeled],
        )

    def _discover_nodes(self) -> None:
        client = self.create_client(self.operator)
        listing = retry_call(lambda: client.call_leader("get-directory", {}))
        self.coordinators = {n["name"]: n["address"] for n in listing["coordinators"]}
        self.storage_nodes = {n["name"]: n["address"] for n in listing["storage_nodes"]}

    def _create_nodes(self) -> None:
        addresses = allocate_addresses(2 * REPLICA_COUNT + len(SPARE_NODES))
        self._spare_nodes = {name: addresses.pop() for name in SPARE_NODES}
        self.binary.run_command(
            "alliance init",
            dir=self.node_profiles,
            coordinator=",".join(addresses[:REPLICA_COUNT]),
            storage=",".join(addresses[REPLICA_COUNT:]),
        )
        self.coordinators = self._read_addresses("coordinator")
        self.storage_nodes = self._read_addresses("storage")

    def _read_addresses(self, role: str) -> dict[str, str]:
        profiles = self.node_profiles.glob(f"{role}-*")
        return {profile.name: read_profile(profile)["address"] for profile in profiles}

    def _start_node(self, name: str) -> None:
        profile = self.node_profiles / name
        set_proxy(profile, Proxy(self.network, name).start_process())
        command = partial(self._build_node_command, profile)
        self.servers[name] = Server(name, command, profile / "data", self.recorder)
        self.servers[name].start_process()

    def _build_node_command(self, profile: Path) -> list[str]:
        role = read_profile(profile)["role"]
        flags: dict[str, object] = {"dir": profile}
        if profile.name == SMALL_NODE:
            flags["memory_mib"] = SMALL_NODE_MEMORY_MIB
        if role == "coordinator" and self.binary.path == self.current_binary_path:
            flags["seal_records"] = self.seal_record_count
        return self.binary.build_command(role, **flags)

    def _add_tables(self) -> None:
        for table in PATIENT_COUNTS:
            output = self.directory / f"{table}.parquet"
            self.binary.run_command("simulate", table=table, patients=10, output=output)
            schema = self.directory / f"{table}.schema.yaml"
            self.binary.run_command(
                "alliance add-table", profile=self.operator, schema=schema
            )

    def get_scan_colluder_count(self) -> int:
        """With 60 sites, scans tolerate four colluders, and labs six."""
        return math.ceil(sum("scans" in site.tables for site in self.sites) / 10)

    def list_scan_members(self) -> None:
        names = [site.name for site in self.sites if "scans" in site.tables]
        self.binary.run_command(
            "alliance set-table",
            profile=self.operator,
            table="scans",
            members=",".join(names),
            colluders=self.get_scan_colluder_count(),
        )

    def join_operator(self, name: str) -> Path:
        """Return the profile of a new operator."""
        self._join_member(self.directory / name, "operator")
        return self.directory / name

    def _join_member(self, profile: Path, role: str, **limits: float) -> None:
        invitation = profile.with_suffix(".invitation")
        self.binary.run_command(
            "alliance invite",
            profile=self.operator,
            name=profile.name,
            role=role,
            output=invitation,
            **limits,
        )
        command = "site join" if role == "site" else "join"
        self.binary.run_command(command, invitation=invitation, dir=profile)
        get_client_context(profile)  # Cached now, since a rollback removes the files.

    def _join_site(self, site: Site) -> None:
        self._join_member(site.directory, "site", epsilon_cap=site.exchange_cap)
        self.binary.run_command(
            "site configure", dir=site.directory, epsilon_cap=site.local_cap
        )
        capture = None
        if site.is_captured:
            output_directory = self.get_capture_directory(site)
            output_directory.mkdir(parents=True)
            capture = Capture(
                site.directory, self.node_profiles, output_directory, self.recorder
            )
        if site.is_proxied:
            set_proxy(
                site.directory, Proxy(self.network, site.name, capture).start_process()
            )

    def _start_site(self, site: Site) -> None:
        for table in site.tables:
            path = self.get_records_path(site, table)
            path.parent.mkdir(parents=True, exist_ok=True)
            self.binary.run_command(
                "simulate",
                table=table,
                site=site.index,
                seed=self.seed,
                patients=PATIENT_COUNTS[table],
                output=path,
            )
            if table == "labs":
                rewrite_records(path, site.is_mislabeled)
            if not self.train_site(site, table):
                raise RuntimeError(
                    f"{site.name} failed to train {table}; see {self.recorder.path}"
                )
        command = partial(
            self.binary.build_command, "site run", dir=site.directory, validator_cores=2
        )
        server = Server(site.name, command, site.directory, self.recorder)
        self.servers[site.name] = server
        server.back_up_state()
        server.start_process()
