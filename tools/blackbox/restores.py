"""Repeated losses of most disks or hosts, and their recoveries, while the sites keep publishing."""

import random
import shutil
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from . import publishers
from .alliance import Alliance
from .api import Client, retry_call
from .backups import back_up_ledger
from .maintenance import declare_nodes_lost, kill_nodes, record_procedure, start_nodes
from .settings import read_settings, run_operator_command, set_epsilon_cap

ROUND_COUNT = 2
# The age of the disk images, and the time for which the coordinators run on them.
IMAGE_AGE_S = 5
OLD_DISK_RUN_S = 8


def run_restores(alliance: Alliance) -> None:
    rng = random.Random(f"{alliance.seed}/restores")
    back_up_ledger(alliance, "first")
    for index in range(ROUND_COUNT):
        for name in rng.sample(sorted(PROCEDURES), len(PROCEDURES)):
            with record_procedure(alliance, f"{name}_{index}"):
                PROCEDURES[name](alliance, rng)


def kill_after_command(
    alliance: Alliance, rng: random.Random, names: list[str]
) -> None:
    """Kill the nodes as soon as a command is acknowledged."""
    set_epsilon_cap(alliance, rng.randrange(5000, 10_000) / 1000)
    kill_nodes(alliance, names)


def save_disks(alliance: Alliance, names: list[str]) -> None:
    kill_nodes(alliance, names)
    for name in names:
        alliance.servers[name].back_up_state()
    start_nodes(alliance, names)
    alliance.wait_until_healthy()
    time.sleep(IMAGE_AGE_S)


def cut_power_with_old_disks(alliance: Alliance, rng: random.Random) -> None:
    """Roll back every coordinator and a minority of the storage nodes. The other storage nodes start late."""
    storage_nodes = rng.sample(
        sorted(alliance.storage_nodes), len(alliance.storage_nodes)
    )
    minority_count = len(storage_nodes) // 2
    old_nodes = [*alliance.coordinators, *storage_nodes[:minority_count]]
    save_disks(alliance, old_nodes)
    kill_after_command(alliance, rng, [*alliance.coordinators, *storage_nodes])
    for name in old_nodes:
        alliance.servers[name].restore_state()
    start_nodes(alliance, [*old_nodes, storage_nodes[minority_count]])
    time.sleep(OLD_DISK_RUN_S)
    start_nodes(alliance, storage_nodes[minority_count + 1 :])
    read_settings(alliance)


def cut_power_and_lose_zone(alliance: Alliance, rng: random.Random) -> None:
    """Continue without two nodes of each role, which then return with empty disks."""
    nodes = [*alliance.coordinators, *alliance.storage_nodes]
    lost = rng.sample(sorted(alliance.coordinators), 2)
    lost += rng.sample(sorted(alliance.storage_nodes), 2)
    kill_after_command(alliance, rng, nodes)
    start_nodes(alliance, set(nodes) - set(lost))
    declare_nodes_lost(alliance, lost)
    read_settings(alliance)
    release_id = f"without-zone-{rng.randrange(10**6)}"
    publishers.publish_until_decided(alliance, "labs", release_id)
    for name in lost:
        alliance.servers[name].delete_state()
    start_nodes(alliance, lost)


def delete_archives(alliance: Alliance, rng: random.Random) -> None:
    """Leave the ledger to the coordinators alone, in a power cut."""
    nodes = [*alliance.coordinators, *alliance.storage_nodes]
    kill_after_command(alliance, rng, nodes)
    for name in alliance.storage_nodes:
        shutil.rmtree(alliance.servers[name].state_directory / "archive")
    start_nodes(alliance, nodes)
    read_settings(alliance)


def restore_old_disks(
    alliance: Alliance, rng: random.Random, is_storage_late: bool
) -> None:
    """Start every coordinator from an old disk image, and then restore from one of those disks."""
    coordinators = list(alliance.coordinators)
    save_disks(alliance, coordinators)
    late_nodes = list(alliance.storage_nodes) if is_storage_late else []
    kill_after_command(alliance, rng, coordinators + late_nodes)
    for name in coordinators:
        alliance.servers[name].restore_state()
    start_nodes(alliance, coordinators)
    time.sleep(OLD_DISK_RUN_S)
    start_nodes(alliance, late_nodes)
    time.sleep(rng.uniform(0, 3))
    kill_nodes(alliance, coordinators)
    restore_and_resume(alliance, rng, force_quorum=True)


def restore_backup_twice(alliance: Alliance, rng: random.Random) -> None:
    """The second loss follows the first `resume` at once."""
    for _ in range(2):
        kill_after_command(alliance, rng, list(alliance.coordinators))
        restore_and_resume(alliance, rng, backup=alliance.get_backup_path("first"))


def wait_for_storage_nodes(alliance: Alliance, coordinator_profile: Path) -> None:
    """A storage node that has just started may not answer yet. An empty request promises nothing."""
    client = Client(coordinator_profile, list(alliance.coordinators.values()))
    for address in alliance.storage_nodes.values():
        retry_call(partial(client.call_node, address, "promise", {}))


def restore_and_resume(alliance: Alliance, rng: random.Random, **flags: object) -> None:
    """Restore on a random coordinator, as docs/guide/recovery.md says."""
    restored = rng.choice(sorted(alliance.coordinators))
    for name in alliance.coordinators:
        if name != restored or "backup" in flags:
            alliance.servers[name].delete_state()
    profile = alliance.node_profiles / restored
    wait_for_storage_nodes(alliance, profile)
    alliance.binary.run_command("alliance restore", dir=profile, **flags)
    start_nodes(alliance, alliance.coordinators)
    run_operator_command(alliance, "resume")
    read_settings(alliance)


PROCEDURES: dict[str, Callable[[Alliance, random.Random], None]] = {
    "restore_old_disks": partial(restore_old_disks, is_storage_late=False),
    "restore_old_disks_before_storage": partial(
        restore_old_disks, is_storage_late=True
    ),
    "restore_twice": restore_backup_twice,
    "power_cut_with_old_disks": cut_power_with_old_disks,
    "power_cut_and_lost_zone": cut_power_and_lose_zone,
    "deleted_archives": delete_archives,
}
REQUIRED_EVIDENCE = [
    f"procedures_under_load.{name}_{index}"
    for name in PROCEDURES
    for index in range(ROUND_COUNT)
]
