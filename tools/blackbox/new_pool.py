"""Losses of most ledgers of both tiers, and the restores with a new pool ID that follow."""

import random
import shutil
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from . import final_reads, publishers
from .alliance import Alliance
from .api import retry_call
from .backups import back_up_ledger
from .maintenance import kill_nodes, record_procedure, start_nodes
from .restores import wait_for_storage_nodes
from .revocation import copy_credentials
from .rotation import call_with_retired_certificate
from .settings import (
    read_settings,
    record_setting,
    run_operator_command,
    set_epsilon_cap,
)

BACKUP_AGE_S = 10
# The number of storage nodes that keep their archive, which is newer than the backup.
ARCHIVE_COUNTS = {"new_pool_from_backup": 0, "new_pool_from_archives": 2}
REQUIRED_EVIDENCE = [
    *(f"procedures_under_load.{name}" for name in ARCHIVE_COUNTS),
    "new_pool.lost_versions",
    "new_pool.versions_after_backup",
    "retired_certificate.forbidden",
]


def run_new_pools(alliance: Alliance) -> None:
    for name, archive_count in ARCHIVE_COUNTS.items():
        with record_procedure(alliance, name):
            lose_and_restore_ledger(
                alliance, name, archive_count, partial(charge_site, alliance, name)
            )
            # This site can publish only once it has sent its charges again.
            publishers.publish_until_decided(alliance, "labs", f"charged-{name}", 1)
        read_settings(alliance)


def lose_and_restore_ledger(
    alliance: Alliance,
    name: str,
    archive_count: int,
    change_ledger: Callable[[], None],
    repeat_commands: Callable[[], None] = lambda: None,
) -> None:
    """Call change_ledger after the backup, and repeat_commands before the members rejoin."""
    rng = random.Random(f"{alliance.seed}/{name}")
    set_epsilon_cap(alliance, rng.randrange(5000, 10_000) / 1000)
    backup_version = final_reads.get_latest_version(alliance)
    backup_start = time.monotonic()
    back_up_ledger(alliance, name)
    change_ledger()
    time.sleep(BACKUP_AGE_S)
    members = [alliance.operator, alliance.reader, alliance.sites[0].directory]
    old_profiles = [alliance.directory / f"{name}-{member.name}" for member in members]
    for member, old_profile in zip(members, old_profiles):
        copy_credentials(member, old_profile)
    old_version = final_reads.get_latest_version(alliance)
    start = time.monotonic()
    destroy_ledgers(alliance, rng, archive_count)
    invitation = alliance.directory / f"{name}.invitation"
    restored = alliance.node_profiles / rng.choice(sorted(alliance.coordinators))
    wait_for_storage_nodes(alliance, restored)
    report = alliance.binary.run_command(
        "alliance restore",
        dir=restored,
        backup=alliance.get_backup_path(name),
        allow_new_pool_id=True,
        output=invitation,
        json=True,
    )
    restore_end = time.monotonic()
    start_nodes(alliance, alliance.coordinators)
    join_pool(alliance, invitation, alliance.operator)
    repeat_commands()
    invitations = alliance.directory / f"{name}-invitations"
    run_operator_command(alliance, "invite", all=True, output=invitations)
    for path in sorted(invitations.iterdir()):
        join_pool(alliance, path, alliance.directory / path.stem)
    alliance.wait_until_healthy()
    alliance.recorder.record_event(
        "new_pool",
        start=start,
        backup_start=backup_start,
        restore_end=restore_end,
        pool_key=report["new_pool_key"],
        # The restore appends an entry that names the new pool.
        version=report["version"] - 1,
        backup_version=backup_version,
        old_version=old_version,
    )
    for old_profile in old_profiles:
        call_with_retired_certificate(alliance, old_profile)


def charge_site(alliance: Alliance, name: str) -> None:
    """Make a charge that the backup lacks."""
    site = alliance.sites[1]
    alliance.train_site(site, "labs")
    publishers.publish_until_decided(alliance, "labs", f"retrained-{name}", site.index)
    budget = alliance.binary.run_command("site budget", dir=site.directory, json=True)
    record_setting(
        alliance, f"spent.{site.name}", budget["spent"]["micro_epsilon"] / 1e6
    )


def destroy_ledgers(alliance: Alliance, rng: random.Random, archive_count: int) -> None:
    """Delete every coordinator's disk and most archives. Most shards remain, so that every file can be checked."""
    names = rng.sample(sorted(alliance.storage_nodes), len(alliance.storage_nodes))
    kill_nodes(alliance, [*alliance.coordinators, *names])
    for name in [*alliance.coordinators, names[-1]]:
        alliance.servers[name].delete_state()
    for name in names[archive_count:-1]:
        shutil.rmtree(alliance.servers[name].state_directory / "archive")
    start_nodes(alliance, names)


def join_pool(alliance: Alliance, invitation: Path, profile: Path) -> None:
    run_command = alliance.binary.run_command
    retry_call(partial(run_command, "join", invitation=invitation, dir=profile))
