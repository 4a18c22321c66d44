"""Overlapping additions and removals of nodes."""

import random
import time
from concurrent.futures import ThreadPoolExecutor, wait

from . import publishers
from .alliance import Alliance
from .maintenance import record_procedure
from .settings import read_settings, record_setting

# How long a removal may take before the next fault, and how long a migration stays open before it.
OVERLAP_S = 10
REQUIRED_EVIDENCE = [
    "procedures_under_load.concurrent_node_changes",
    "procedures_under_load.remove_unfinished_addition",
]


def add_node(alliance: Alliance, name: str) -> None:
    alliance.add_node(name)
    record_setting(alliance, f"node.{name}", True)


def remove_node(alliance: Alliance, name: str) -> None:
    """Destroy the node's disk as soon as remove-node returns."""
    alliance.remove_node(name)
    record_setting(alliance, f"node.{name}", False)
    read_settings(alliance)


def run_node_changes(alliance: Alliance) -> None:
    rng = random.Random(f"{alliance.seed}/node-changes")
    with record_procedure(alliance, "concurrent_node_changes"):
        change_nodes_concurrently(alliance, rng)
    with record_procedure(alliance, "remove_unfinished_addition"):
        remove_unfinished_addition(alliance, rng)


def change_nodes_concurrently(alliance: Alliance, rng: random.Random) -> None:
    """Replace two nodes of each role, with eight commands that do not wait for each other."""
    added = ["storage-6", "storage-7", "coordinator-6", "coordinator-7"]
    removed = rng.sample(sorted(alliance.storage_nodes), 2)
    removed += rng.sample(sorted(alliance.coordinators), 2)
    changes = [(add_node, name) for name in added]
    changes += [(remove_node, name) for name in removed]
    rng.shuffle(changes)
    with ThreadPoolExecutor(len(changes)) as executor:
        futures = []
        for change_node, name in changes:
            futures.append(executor.submit(change_node, alliance, name))
            time.sleep(rng.uniform(0, 0.2))
        for future in futures:
            future.result()


def remove_unfinished_addition(alliance: Alliance, rng: random.Random) -> None:
    """Remove a new node that write quorums have counted, and then wipe two of their other nodes."""
    names = rng.sample(sorted(alliance.storage_nodes), 4)
    servers = [alliance.servers[name] for name in names]
    # The two stopped nodes keep the migration open.
    for server in servers[:2]:
        server.kill_process()
    add_node(alliance, "storage-8")
    publishers.publish_until_decided(alliance, "labs", "during-addition")
    time.sleep(OVERLAP_S)
    with ThreadPoolExecutor(1) as executor:
        removal = executor.submit(remove_node, alliance, "storage-8")
        wait([removal], OVERLAP_S)
        for server in servers[2:]:
            server.kill_process()
            server.delete_state()
        for server in servers:
            server.start_process()
        removal.result()
