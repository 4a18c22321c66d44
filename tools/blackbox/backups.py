"""Incremental backups, and the recovery of tiles from them."""

import hashlib
from pathlib import Path

from .alliance import Alliance
from .api import CallError, retry_call
from .sealing import (
    find_leader_address,
    list_tiles,
    read_without_tiles,
    restart_coordinators,
)


def get_tile_directory(alliance: Alliance) -> Path:
    return alliance.directory / "ledger-tiles"


def list_modification_times(directory: Path) -> dict[str, int]:
    return {path.name: path.stat().st_mtime_ns for path in directory.glob("*")}


def back_up_ledger(alliance: Alliance, name: str) -> None:
    """Write the backup `name`. All backups share one directory of tiles."""
    retry_call(
        lambda: alliance.binary.run_command(
            "alliance backup",
            profile=alliance.operator,
            output=alliance.get_backup_path(name),
        )
    )


def back_up_incrementally(alliance: Alliance, name: str) -> None:
    directory = get_tile_directory(alliance)
    tiles = retry_call(lambda: list_tiles(alliance))
    times_before = list_modification_times(directory)
    back_up_ledger(alliance, name)
    times_after = list_modification_times(directory)
    alliance.recorder.record_event(
        "backup",
        name=name,
        expected_digests=[tile["digest"] for tile in tiles],
        digests_by_file={
            file_name: hashlib.sha256((directory / file_name).read_bytes()).hexdigest()
            for file_name in times_after
        },
        earlier_count=len(times_before),
        rewritten_files=sorted(dict(times_before.items() - times_after.items())),
    )


def restore_lost_tiles(alliance: Alliance) -> None:
    """Delete every storage node's disk, which loses every batch and tile."""
    servers = [alliance.servers[name] for name in sorted(alliance.storage_nodes)]
    directory = get_tile_directory(alliance)

    def complete_backup() -> None:
        back_up_incrementally(alliance, "last")
        restart_coordinators(alliance)
        tiles = retry_call(lambda: list_tiles(alliance))
        if not all((directory / tile["digest"]).exists() for tile in tiles):
            raise CallError("not_ready", "a tile was sealed after the backup")

    retry_call(complete_backup)
    for server in servers:
        server.kill_process()
    for server in servers:
        server.delete_state()
        server.start_process()
    # This returns once the empty nodes have archived the ledger again.
    retry_call(
        lambda: alliance.binary.run_command(
            "alliance resume", profile=alliance.operator
        )
    )
    read_without_tiles(alliance, find_leader_address(alliance), "storage lost")
    retry_call(
        lambda: alliance.binary.run_command(
            "alliance restore-tiles", profile=alliance.operator, tiles=directory
        )
    )
    alliance.recorder.record_event("restored_tiles")
