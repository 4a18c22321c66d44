"""Scenarios of one kind of fault. Each has its own alliance, so that no failure hides another."""

import logging
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from . import (
    accounting_rules,
    delayed_commands,
    early_faults,
    final_reads,
    full_disks,
    new_pool,
    node_changes,
    open_requests,
    publishers,
    restores,
    revisions,
    stripes,
)
from .alliance import SEAL_RECORD_COUNT, Alliance
from .scenario import (
    LOAD_EXTENSION_S,
    publish_first_batches,
    run_load,
    stop_storage_minority,
)
from .settings import read_settings

COMMON_EVIDENCE = [
    *(
        f"events.{kind}"
        for kind in ("log", "audit", "checkpoint", "page", "file", "settings_read")
    ),
    "releases.labs.accepted",
    "releases.scans.accepted",
    "signatures",
    "full_read.storage minority down",
]
logger = logging.getLogger(__name__)


@dataclass
class FocusedScenario:
    inject_faults: Callable[[Alliance], None]
    required_evidence: list[str]
    seal_record_count: int = SEAL_RECORD_COUNT


FOCUSED_SCENARIOS = {
    "delayed-commands": FocusedScenario(
        delayed_commands.run_delayed_commands, delayed_commands.REQUIRED_EVIDENCE
    ),
    "node-changes": FocusedScenario(
        node_changes.run_node_changes, node_changes.REQUIRED_EVIDENCE
    ),
    "restores": FocusedScenario(restores.run_restores, restores.REQUIRED_EVIDENCE),
    "new-pool": FocusedScenario(new_pool.run_new_pools, new_pool.REQUIRED_EVIDENCE),
    "open-requests": FocusedScenario(
        open_requests.run_open_requests, open_requests.REQUIRED_EVIDENCE
    ),
    "full-disks": FocusedScenario(
        full_disks.run_full_disks, full_disks.REQUIRED_EVIDENCE
    ),
    "early-faults": FocusedScenario(
        early_faults.run_early_faults,
        early_faults.REQUIRED_EVIDENCE,
        early_faults.UNREACHED_SEAL_RECORD_COUNT,
    ),
    "revisions": FocusedScenario(revisions.run_revisions, revisions.REQUIRED_EVIDENCE),
    "stripes": FocusedScenario(stripes.run_stripes, stripes.REQUIRED_EVIDENCE),
    "accounting": FocusedScenario(
        accounting_rules.run_accounting_rules, accounting_rules.REQUIRED_EVIDENCE
    ),
}


def run_focused_scenario(
    alliance: Alliance, name: str, per_minute: float, reader_count: int
) -> None:
    scenario = FOCUSED_SCENARIOS[name]
    alliance.recorder.record_event("focused_scenario", name=name)
    alliance.seal_record_count = scenario.seal_record_count
    logger.info("training %d sites with seed %d", len(alliance.sites), alliance.seed)
    alliance.start_members()
    publish_first_batches(alliance)
    logger.info("running %s, under load", name)
    operations: list[Callable[[], None]] = [partial(scenario.inject_faults, alliance)]
    run_load(alliance, per_minute, reader_count, name, LOAD_EXTENSION_S, operations)
    logger.info("reading the final state")
    publishers.publish_until_decided(alliance, "labs", "last")
    final_reads.wait_for_verdicts(alliance)
    read_settings(alliance)
    digests = final_reads.list_acknowledged_digests(alliance)
    with stop_storage_minority(alliance, name) as nodes:
        final_reads.download_files(
            alliance, "storage minority down", nodes, digests, "auditor"
        )
    final_reads.download_earlier_views(alliance)
    final_reads.export_audit_trail(alliance)
    final_reads.record_final_log(alliance)
