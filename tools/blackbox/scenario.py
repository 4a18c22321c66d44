"""The phases of one run: setup, load with faults, outages, and the final reads."""

import json
import logging
import math
import multiprocessing
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from contextlib import contextmanager
from functools import partial

from . import backups, final_reads, publishers, sealing
from .alliance import PATIENT_COUNTS, Alliance
from .api import CallError, retry_call
from .egress import record_egress
from .faults import FaultInjector
from .maintenance import run_maintenance
from .overload import run_overload
from .processes import Binary
from .readers import ReaderGroup, run_readers
from .revocation import call_with_old_key, replace_key
from .rotation import run_rotations
from .table_members import change_scan_members
from .upgrade import upgrade_members

READER_PROCESS_COUNT = 4
LOAD_EXTENSION_S = 20
ROTATION_LOAD_S = 40
PULLED_VERSION = 150
logger = logging.getLogger(__name__)


def run_scenario(
    alliance: Alliance, duration_s: float, per_minute: float, reader_count: int
) -> None:
    logger.info("training %d sites with seed %d", len(alliance.sites), alliance.seed)
    alliance.start_members()
    publish_first_batches(alliance)
    backups.back_up_ledger(alliance, "first")
    if alliance.is_local:
        back_up_nodes(alliance)
    run_phase = partial(run_load, alliance, per_minute, reader_count)
    if alliance.previous_binary_path:
        logger.info("upgrading under load, for %g s", duration_s)
        run_phase(
            "upgrade", duration_s, [partial(upgrade_members, alliance, duration_s)]
        )
        alliance.list_scan_members()
    publishers.train_on_misread_input(alliance, alliance.sites[0])
    # A new generator causes a refit, by the current binary.
    alliance.train_site(alliance.sites[0], "scans")
    sealing.wait_for_tiles(alliance)
    logger.info("load started, for %g s", duration_s)
    run_phase("faults", duration_s, plan_faults(alliance, duration_s))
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
    logger.info("overloading")
    run_overload(alliance)
    call_with_old_key(alliance, "propagated")
    final_reads.export_audit_trail(alliance)
    backups.back_up_incrementally(alliance, "second")
    if alliance.previous_binary_path:
        entries = final_reads.download_entries(alliance)[:PULLED_VERSION]
        final_reads.pull_version(
            alliance, Binary(alliance.previous_binary_path), entries
        )
    logger.info("rotating keys, under load")
    run_phase("rotation", ROTATION_LOAD_S, [partial(run_rotations, alliance)])
    logger.info("keys rotated")
    if alliance.is_local:
        logger.info("cutting links, replacing nodes and restoring, under load")
        run_phase("maintenance", duration_s, [partial(run_maintenance, alliance)])
    run_validator_outage(alliance)
    if alliance.is_local:
        run_coordinator_outage(alliance)
        logger.info("killing all storage nodes")
        sealing.run_storage_outage(alliance)
    logger.info("reading the final state")
    read_final_state(alliance)


def publish_first_batches(alliance: Alliance) -> None:
    """Publish from enough sites that each table has a consensus view during the load."""
    publisher_count = 5 * math.ceil(len(alliance.sites) / 10)
    for table in PATIENT_COUNTS:
        sites = [s for s in alliance.sites if table in s.tables and not s.is_mislabeled]
        # The scan view must outlast the removal of one member.
        for site in sites[: publisher_count + 1]:
            publishers.publish_until_decided(
                alliance, table, f"first-{table}", site.index
            )

    def require_models() -> None:
        entries = final_reads.download_entries(alliance)
        tables = {entry["table"] for entry in entries if entry["kind"] == "model"}
        if missing_tables := PATIENT_COUNTS.keys() - tables:
            raise CallError("not_ready", f"no consensus model of {missing_tables}")

    retry_call(require_models, 180)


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


def recall_model_source(alliance: Alliance, delay_s: float) -> None:
    """Recall the busiest site's newest batch in the lab model, which must withdraw the view."""
    time.sleep(delay_s)
    entries = final_reads.download_entries(alliance)
    models = [e for e in entries if "source_indexes" in e and e["table"] == "labs"]
    sources = [entries[index] for index in models[-1]["source_indexes"]]
    for source in reversed(sources):
        if source["site"] == alliance.sites[0].name:
            publishers.recall_release(alliance, source["release_id"], 0)
            return


def plan_faults(alliance: Alliance, duration_s: float) -> list[Callable[[], None]]:
    """Return the faults and administrative changes of the next duration_s."""
    deadline = time.monotonic() + duration_s
    operations: list[Callable[[], None]] = [
        partial(replace_key, alliance, duration_s / 4, deadline),
        partial(publishers.recall_release, alliance, "first-labs", duration_s / 2),
        partial(recall_model_source, alliance, duration_s * 3 / 4),
        partial(change_scan_members, alliance, duration_s / 3),
        partial(final_reads.export_new_events, alliance, duration_s / 2),
        partial(sealing.repeat_first_releases, alliance, duration_s * 2 / 3),
        partial(FaultInjector(alliance, "site").fail_sites, deadline),
    ]
    operations += [
        partial(publishers.retrain_past_cap, alliance, site, duration_s)
        for site in alliance.sites
        if site.is_retraining
    ]
    if alliance.is_local:
        operations += [
            partial(FaultInjector(alliance, role).fail_nodes, deadline)
            for role in ("coordinator", "storage")
        ]
    return operations


def run_load(
    alliance: Alliance,
    per_minute: float,
    reader_count: int,
    phase: str,
    duration_s: float,
    operations: list[Callable[[], None]],
) -> None:
    """Publish and read for duration_s, and for longer while any of operations runs."""
    generate = partial(generate_load, alliance, per_minute, reader_count)
    with ThreadPoolExecutor(32) as threads:
        loads = [threads.submit(generate, phase, duration_s)]
        futures = [threads.submit(operation) for operation in operations]
        timeout_s = duration_s
        while wait(futures, timeout_s).not_done:
            timeout_s = LOAD_EXTENSION_S
            loads.append(threads.submit(generate, f"{phase}-{len(loads)}", timeout_s))
        for future in futures + loads:
            future.result()


def generate_load(
    alliance: Alliance,
    per_minute: float,
    reader_count: int,
    phase: str,
    duration_s: float,
) -> None:
    start = time.monotonic()
    deadline = start + duration_s
    alliance.recorder.record_event("load", start=start, end=deadline, phase=phase)
    schedule = publishers.plan_publishes(alliance, phase, duration_s, per_minute)
    schedule.insert(0, (0, partial(sealing.poll_tiles, alliance, deadline)))
    groups = [
        ReaderGroup(
            alliance.recorder,
            alliance.reader,
            list(alliance.coordinators.values()),
            list(alliance.storage_nodes.values()),
            []
            if phase.startswith("upgrade")
            else list(alliance.storage_nodes.values()),
            len(range(index, reader_count, READER_PROCESS_COUNT)),
            f"{alliance.seed}/readers/{index}",
            deadline,
        )
        for index in range(READER_PROCESS_COUNT)
    ]
    # Readers get their own processes, so that they do not delay the proxies.
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(len(groups), context) as processes:
        futures = [processes.submit(run_readers, group) for group in groups]
        publishers.play_schedule(schedule)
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
        entries = list(
            map(json.loads, final_reads.download_log(alliance, nodes, version))
        )
        digests = {
            entry["file_digest"] for entry in entries if entry["kind"] == "batch"
        }
        final_reads.download_files(
            alliance, "coordinators down", nodes, digests, "reader"
        )
        final_reads.pull_version(alliance, alliance.binary, entries[:PULLED_VERSION])
        call_with_old_key(alliance, "propagated")
    for name in alliance.coordinators:
        alliance.servers[name].start_process()


def read_final_state(alliance: Alliance) -> None:
    publishers.publish_until_decided(alliance, "labs", "last")
    final_reads.wait_for_verdicts(alliance)
    nodes = list(alliance.storage_nodes.values())
    digests = final_reads.list_acknowledged_digests(alliance)
    final_reads.download_files(alliance, "final", nodes, digests, "auditor")
    final_reads.request_unpooled_files(alliance, "rejected")
    entries = final_reads.download_entries(alliance)[:PULLED_VERSION]
    final_reads.pull_version(alliance, alliance.binary, entries)
    final_reads.render_views(alliance)
    final_reads.download_earlier_views(alliance)
    final_reads.download_latest_views(alliance)
    backups.back_up_incrementally(alliance, "third")
    if alliance.is_local:
        logger.info("deleting the storage nodes' disks, and restoring the tiles")
        backups.restore_lost_tiles(alliance)
    final_reads.export_audit_trail(alliance)
    final_reads.record_final_log(alliance)
    alliance.kill_servers()
    for site in alliance.sites:
        if site.is_captured:
            record_egress(alliance, site)
