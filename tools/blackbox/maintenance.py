"""Single broken links, and the procedures of docs/guide/recovery.md, one at a time under load."""

import random
import signal
import time
from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager

from . import final_reads, publishers
from .alliance import SMALL_NODE, Alliance
from .api import retry_call
from .backups import back_up_incrementally
from .faults import FaultInjector

LINK_OUTAGE_S = 6
# The only coordinator whose profile is certain to list a current peer after the replacements.
RESTORED_COORDINATOR = "coordinator-1"
LINK_KINDS = (
    ("leader", "follower"),
    ("leader", "storage"),
    ("storage", "other_storage"),
    ("site", "storage"),
    ("site", "leader"),
)
PROCEDURES = ("replace_nodes", "declare_lost", "restore_first", "restore_incremental")


def run_maintenance(alliance: Alliance) -> None:
    cut_links(alliance)
    with record_procedure(alliance, "replace_nodes"):
        replace_nodes(alliance)
    with record_procedure(alliance, "declare_lost"):
        declare_coordinator_lost(alliance)
    back_up_incrementally(alliance, "incremental")
    for backup_name in ("first", "incremental"):
        with record_procedure(alliance, f"restore_{backup_name}"):
            restore_ledger(alliance, backup_name)


@contextmanager
def record_procedure(alliance: Alliance, name: str) -> Iterator[None]:
    """Record the time until every node is healthy and a new release is decided."""
    start = time.monotonic()
    yield
    alliance.wait_until_healthy()
    publishers.publish_until_decided(alliance, "labs", f"after-{name}")
    alliance.recorder.record_event("procedure", start=start, name=name)


def cut_links(alliance: Alliance) -> None:
    rng = random.Random(f"{alliance.seed}/links")
    injector = FaultInjector(alliance, "coordinator")
    for kinds in LINK_KINDS:
        leader = injector.find_leader()
        storage, other_storage = rng.sample(sorted(alliance.storage_nodes), 2)
        names = {
            "leader": leader,
            "follower": rng.choice(sorted(alliance.coordinators.keys() - {leader})),
            "storage": storage,
            "other_storage": other_storage,
            "site": alliance.sites[1].name,
        }
        ends = [names[kind] for kind in kinds]
        start = time.monotonic()
        alliance.network.cut_link(ends)
        time.sleep(LINK_OUTAGE_S)
        blocked_count = alliance.network.heal_link(ends)
        alliance.recorder.record_event(
            "cut_link",
            start=start,
            link="-".join(kinds),
            ends=ends,
            blocked_count=blocked_count,
        )


def replace_nodes(alliance: Alliance) -> None:
    """Replace a running coordinator, and a storage node that dies during the migration."""
    rng = random.Random(f"{alliance.seed}/replacements")
    storage = rng.choice(sorted(alliance.storage_nodes.keys() - {SMALL_NODE}))
    alliance.add_node("storage-6")
    alliance.add_node("coordinator-6")
    alliance.servers[storage].kill_process()
    alliance.remove_node(storage)
    alliance.remove_node("coordinator-2")


def kill_nodes(alliance: Alliance, names: Collection[str]) -> None:
    """Kill the nodes at once."""
    for name in names:
        alliance.servers[name].send_signal(signal.SIGSTOP)
    for name in names:
        alliance.servers[name].kill_process()


def start_nodes(alliance: Alliance, names: Iterable[str]) -> None:
    for name in names:
        alliance.servers[name].start_process()


def declare_nodes_lost(alliance: Alliance, names: Iterable[str]) -> None:
    retry_call(
        lambda: alliance.binary.run_command(
            "alliance declare-lost", profile=alliance.operator, name=",".join(names)
        )
    )


def declare_coordinator_lost(alliance: Alliance) -> None:
    """Kill all nodes at once, and never restart one coordinator, the leader if possible."""
    lost = FaultInjector(alliance, "coordinator").find_leader()
    if lost == RESTORED_COORDINATOR:
        lost = "coordinator-3"
    nodes = alliance.coordinators | alliance.storage_nodes
    kill_nodes(alliance, nodes)
    start_nodes(alliance, nodes.keys() - {lost})
    declare_nodes_lost(alliance, [lost])
    alliance.remove_node(lost)
    alliance.add_node("coordinator-7")


def restore_ledger(alliance: Alliance, backup_name: str) -> None:
    """Destroy every coordinator's disk, and restore. The first backup precedes the load and any upgrade."""
    final_reads.export_audit_trail(alliance)
    kill_nodes(alliance, alliance.coordinators)
    for name in alliance.coordinators:
        alliance.servers[name].delete_state()
    alliance.binary.run_command(
        "alliance restore",
        dir=alliance.node_profiles / RESTORED_COORDINATOR,
        backup=alliance.get_backup_path(backup_name),
    )
    start_nodes(alliance, alliance.coordinators)
    retry_call(
        lambda: alliance.binary.run_command(
            "alliance resume", profile=alliance.operator
        )
    )
