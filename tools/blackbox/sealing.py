"""Exercises sealed history: the records that the ledger has moved into tiles on the storage nodes."""

import random
import time
from contextlib import suppress
from pathlib import Path

from . import final_reads, publishers
from .alliance import Alliance
from .api import CallError, retry_call
from .faults import FaultInjector
from .history import Json

TILE_KINDS = ("events", "releases", "leaves", "hashes", "layouts")
POLL_INTERVAL_S = 3
REPEATING_SITE_COUNT = 3


def list_tiles(alliance: Alliance) -> list[Json]:
    """Return every tile, and record the index up to which each kind is sealed."""
    client = alliance.create_client(alliance.operator, timeout_s=3)
    tiles: list[Json] = []
    sealed_ends = dict.fromkeys(TILE_KINDS, 0)
    for kind in TILE_KINDS:
        while page := client.call_leader(
            "list-tiles", {"kind": kind, "start": sealed_ends[kind]}
        ):
            tiles += page
            sealed_ends[kind] = tiles[-1]["end"]
    alliance.recorder.record_event("tiles", sealed_ends=sealed_ends)
    return tiles


def wait_for_tiles(alliance: Alliance) -> None:
    def require_every_kind() -> None:
        if kinds := set(TILE_KINDS) - {tile["kind"] for tile in list_tiles(alliance)}:
            raise CallError("not_ready", f"no tile of {kinds}; lower --seal-records")

    retry_call(require_every_kind)


def poll_tiles(alliance: Alliance, deadline: float) -> None:
    while time.monotonic() < deadline:
        with suppress(CallError):
            list_tiles(alliance)
        time.sleep(POLL_INTERVAL_S)


def repeat_first_releases(alliance: Alliance, delay_s: float) -> None:
    """Publish the oldest release IDs again, with the same and with other content."""
    time.sleep(delay_s)
    for site in alliance.sites[:REPEATING_SITE_COUNT]:
        for table in site.tables:
            for row_count in (publishers.ROW_COUNT, publishers.ROW_COUNT + 1):
                publishers.publish_batch(
                    alliance, site, table, f"first-{table}", row_count
                )


def restart_coordinators(alliance: Alliance) -> None:
    """Empty the coordinators' caches of tiles."""
    injector = FaultInjector(alliance, "coordinator")
    for name in alliance.coordinators:
        injector.restart_node(name)


def find_leader_address(alliance: Alliance) -> str:
    client = alliance.create_client(alliance.reader)
    retry_call(lambda: client.call_leader("get-latest", {}))
    return client.leader


def read_without_tiles(alliance: Alliance, leader: str, condition: str) -> None:
    """Request sealed records while no tile is readable. A refusal shows that only tiles hold them."""
    reads: dict[str, tuple[Path, str, Json]] = {
        "releases": (
            alliance.sites[0].directory,
            "get-release",
            {"release_id": "first-labs"},
        ),
        "leaves": (alliance.reader, "get-page", {"version": 1, "start": 0}),
        "events": (alliance.auditor, "list-events", {"start": 0, "end": 1}),
    }
    for kind, (profile, call, request) in reads.items():
        code = "answered"
        try:
            alliance.create_client(profile, timeout_s=30).call_node(
                leader, call, request
            )
        except CallError as error:
            code = error.code
        alliance.recorder.record_event(
            "read_without_tiles", condition=condition, tile_kind=kind, code=code
        )


def run_storage_outage(alliance: Alliance) -> None:
    """Read sealed history through restarted coordinators: with no storage node, then with a majority."""
    names = sorted(alliance.storage_nodes)
    random.Random(f"{alliance.seed}/tiles").shuffle(names)
    final_reads.get_latest_version(alliance)
    # A leader needs the storage nodes' polls, so only the direction of tile reads can fail under one.
    with alliance.network.refuse_storage_calls():
        restart_coordinators(alliance)
        leader = find_leader_address(alliance)
        read_without_tiles(alliance, leader, "storage unreachable")
        # The refusals are evidence only if that node still leads.
        alliance.create_client(alliance.reader).call_node(leader, "get-latest", {})
    for name in names:
        alliance.servers[name].kill_process()
    restart_coordinators(alliance)
    for address in alliance.coordinators.values():
        read_without_tiles(alliance, address, "storage down")
    # A bare majority of the storage nodes must suffice after a restart of every node.
    for name in alliance.coordinators:
        alliance.servers[name].kill_process()
    for name in [*alliance.coordinators, *names[len(names) // 2 :]]:
        alliance.servers[name].start_process()
    retry_call(
        lambda: alliance.binary.run_command(
            "alliance declare-lost",
            profile=alliance.operator,
            name=",".join(names[: len(names) // 2]),
        )
    )
    final_reads.get_latest_version(alliance)
    final_reads.export_audit_trail(alliance)
    coordinators = list(alliance.coordinators.values())
    final_reads.download_log(
        alliance, coordinators, final_reads.get_latest_version(alliance)
    )
    repeat_first_releases(alliance, 0)
    for name in names[: len(names) // 2]:
        alliance.servers[name].start_process()
