"""The phases of one run: setup, load with faults, outages, and the final reads."""

import json
import logging
import multiprocessing
import random
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager

from . import final_reads, publishers
from .alliance import PATIENT_COUNTS, Alliance
from .egress import record_egress
from .faults import FaultInjector
from .readers import ReaderGroup, run_readers

READER_PROCESS_COUNT = 4
logger = logging.getLogger(__name__)


def run_scenario(
    alliance: Alliance, duration_s: float, per_minute: float, reader_count: int
) -> None:
    logger.info("training %d sites with seed %d", len(alliance.sites), alliance.seed)
    alliance.start_members()
    for table in PATIENT_COUNTS:
        publishers.publish_until_decided(alliance, table, f"first-{table}")
    if alliance.is_local:
        back_up_nodes(alliance)
    logger.info("load started, for %g s", duration_s)
    run_load(alliance, duration_s, per_minute, reader_count)
    logger.info("load ended")
    publishers.publish_until_decided(alliance, "labs", "after-load")
    # A conflicting publish that times out must not report the first one's release.
    publishers.publish_batch(
        alliance,
        alliance.sites[0],
        "labs",
        "after-load",
        publishers.ROW_COUNT + 1,
        timeout_s=0.001,
    )
    final_reads.export_audit_trail(alliance)
    run_validator_outage(alliance)
    if alliance.is_local:
        run_coordinator_outage(alliance)
    logger.info("reading the final state")
    read_final_state(alliance)


def back_up_nodes(alliance: Alliance) -> None:
    """Copy each node's data directory, for the rollback faults."""
    nodes = [
        alliance.servers[name]
        for name in alliance.coordinators | alliance.storage_nodes
    ]
    for node in nodes:
        node.kill_process()
        node.back_up_state()
    for node in nodes:
        node.start_process()
    publishers.publish_until_decided(alliance, "labs", "after-backup")


def run_load(
    alliance: Alliance, duration_s: float, per_minute: float, reader_count: int
) -> None:
    start = time.monotonic()
    deadline = start + duration_s
    alliance.recorder.record_event("load", start=start, end=deadline)
    schedule = publishers.plan_publishes(alliance, duration_s, per_minute)
    groups = [
        ReaderGroup(
            alliance.recorder,
            alliance.reader,
            list(alliance.coordinators.values()),
            list(alliance.storage_nodes.values()),
            len(range(index, reader_count, READER_PROCESS_COUNT)),
            f"{alliance.seed}/readers/{index}",
            deadline,
        )
        for index in range(READER_PROCESS_COUNT)
    ]
    # Readers get their own processes, so that they do not delay the proxies.
    context = multiprocessing.get_context("spawn")
    with (
        ProcessPoolExecutor(len(groups), context) as processes,
        ThreadPoolExecutor(16) as threads,
    ):
        futures = [processes.submit(run_readers, group) for group in groups]
        futures += [
            threads.submit(publishers.play_schedule, schedule),
            threads.submit(
                publishers.recall_release, alliance, "first-labs", duration_s / 2
            ),
            threads.submit(FaultInjector(alliance, "site").fail_sites, deadline),
        ]
        futures += [
            threads.submit(publishers.retrain_past_cap, alliance, site, duration_s)
            for site in alliance.sites
            if site.is_retraining
        ]
        if alliance.is_local:
            futures += [
                threads.submit(FaultInjector(alliance, role).fail_nodes, deadline)
                for role in ("coordinator", "storage")
            ]
        for future in futures:
            future.result()


@contextmanager
def stop_storage_minority(alliance: Alliance, phase: str) -> Iterator[list[str]]:
    """Yield the addresses of a majority, restarted so that nothing is served from memory."""
    names = sorted(alliance.storage_nodes)
    random.Random(f"{alliance.seed}/{phase}").shuffle(names)
    minority, majority = names[: len(names) // 2], names[len(names) // 2 :]
    for name in names:
        alliance.servers[name].kill_process()
    for name in majority:
        alliance.servers[name].start_process()
    yield [alliance.storage_nodes[name] for name in majority]
    for name in minority:
        alliance.servers[name].start_process()


def run_validator_outage(alliance: Alliance) -> None:
    """Read every acknowledged file, including those that are pending for lack of a quorum."""
    logger.info("pausing all validators but four")
    with FaultInjector(alliance, "site").prevent_quorum():
        final_reads.request_unpooled_files(alliance, "pending")
        digests = final_reads.list_acknowledged_digests(alliance)
        if alliance.is_local:
            with stop_storage_minority(alliance, "validators") as nodes:
                final_reads.download_files(
                    alliance, "storage minority down", nodes, digests, "auditor"
                )
        else:
            nodes = list(alliance.storage_nodes.values())
            final_reads.download_files(
                alliance, "after the load", nodes, digests, "auditor"
            )


def run_coordinator_outage(alliance: Alliance) -> None:
    """Read a pinned version from a restarted majority of storage nodes alone."""
    logger.info("killing all coordinators")
    version = final_reads.get_latest_version(alliance)
    for node in alliance.storage_nodes.values():
        final_reads.download_log(alliance, [node], version)
    for name in alliance.coordinators:
        alliance.servers[name].kill_process()
    with stop_storage_minority(alliance, "coordinators") as nodes:
        entries = map(json.loads, final_reads.download_log(alliance, nodes, version))
        digests = {
            entry["file_digest"] for entry in entries if entry["kind"] == "batch"
        }
        final_reads.download_files(
            alliance, "coordinators down", nodes, digests, "reader"
        )
    for name in alliance.coordinators:
        alliance.servers[name].start_process()


def read_final_state(alliance: Alliance) -> None:
    publishers.publish_until_decided(alliance, "labs", "last")
    final_reads.wait_for_verdicts(alliance)
    nodes = list(alliance.storage_nodes.values())
    digests = final_reads.list_acknowledged_digests(alliance)
    final_reads.download_files(alliance, "final", nodes, digests, "auditor")
    final_reads.request_unpooled_files(alliance, "rejected")
    final_reads.pull_version(
        alliance, min(150, final_reads.get_latest_version(alliance))
    )
    final_reads.export_audit_trail(alliance)
    leaves = final_reads.download_log(
        alliance, nodes, final_reads.get_latest_version(alliance)
    )
    alliance.recorder.record_event("log", leaves=leaves)
    alliance.kill_servers()
    for site in alliance.sites:
        if site.is_captured:
            record_egress(alliance, site)
