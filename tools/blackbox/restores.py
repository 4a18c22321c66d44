"""Repeated losses of every coordinator's disk, and restores, while the sites keep publishing."""

import random
import time
from collections.abc import Iterable

from .alliance import Alliance
from .backups import back_up_ledger
from .maintenance import kill_coordinators, record_procedure
from .settings import read_settings, run_operator_command, set_epsilon_cap

ROUND_COUNT = 2
# The age of the disk images, and the time for which the coordinators run on them.
IMAGE_AGE_S = 5
OLD_DISK_RUN_S = 8
PROCEDURES = ("restore_old_disks", "restore_old_disks_before_storage", "restore_twice")
REQUIRED_EVIDENCE = [
    f"procedures_under_load.{name}_{index}"
    for name in PROCEDURES
    for index in range(ROUND_COUNT)
]


def run_restores(alliance: Alliance) -> None:
    rng = random.Random(f"{alliance.seed}/restores")
    back_up_ledger(alliance, "first")
    for index in range(ROUND_COUNT):
        for name in rng.sample(PROCEDURES, len(PROCEDURES)):
            with record_procedure(alliance, f"{name}_{index}"):
                if name == "restore_twice":
                    restore_backup_twice(alliance, rng)
                else:
                    restore_old_disks(
                        alliance, rng, name == "restore_old_disks_before_storage"
                    )


def start_nodes(alliance: Alliance, names: Iterable[str]) -> None:
    for name in names:
        alliance.servers[name].start_process()


def kill_after_command(alliance: Alliance, rng: random.Random) -> None:
    """Kill the coordinators as soon as they have acknowledged a command."""
    set_epsilon_cap(alliance, rng.randrange(5000, 10_000) / 1000)
    kill_coordinators(alliance)


def restore_old_disks(
    alliance: Alliance, rng: random.Random, is_storage_late: bool
) -> None:
    """Start every coordinator from an old disk image, and then restore from one of those disks."""
    servers = [alliance.servers[name] for name in alliance.coordinators]
    kill_coordinators(alliance)
    for server in servers:
        server.back_up_state()
    start_nodes(alliance, alliance.coordinators)
    alliance.wait_until_healthy()
    time.sleep(IMAGE_AGE_S)
    kill_after_command(alliance, rng)
    late_nodes = list(alliance.storage_nodes) if is_storage_late else []
    for name in late_nodes:
        alliance.servers[name].kill_process()
    for server in servers:
        server.restore_state()
    start_nodes(alliance, alliance.coordinators)
    time.sleep(OLD_DISK_RUN_S)
    start_nodes(alliance, late_nodes)
    time.sleep(rng.uniform(0, 3))
    kill_coordinators(alliance)
    restore_and_resume(alliance, rng, force_quorum=True)


def restore_backup_twice(alliance: Alliance, rng: random.Random) -> None:
    """The second loss follows the first `resume` at once."""
    for _ in range(2):
        kill_after_command(alliance, rng)
        restore_and_resume(alliance, rng, backup=alliance.get_backup_path("first"))


def restore_and_resume(alliance: Alliance, rng: random.Random, **flags: object) -> None:
    """Follow "Losing a majority" in docs/guide/recovery.md, on a random coordinator."""
    restored = rng.choice(sorted(alliance.coordinators))
    for name in alliance.coordinators:
        if name != restored or "backup" in flags:
            alliance.servers[name].delete_state()
    alliance.binary.run_command(
        "alliance restore", dir=alliance.node_profiles / restored, **flags
    )
    start_nodes(alliance, alliance.coordinators)
    run_operator_command(alliance, "resume")
    read_settings(alliance)
