"""Alters the lab table twice, across node faults, an epoch change and two restores."""

import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from . import final_reads, publishers
from .alliance import Alliance, Site
from .api import CallError, retry_call
from .backups import back_up_ledger
from .early_faults import inject_each_fault
from .history import Json
from .maintenance import kill_nodes, record_procedure, start_nodes
from .restores import OLD_DISK_RUN_S, restore_and_resume, save_disks
from .scenario import back_up_nodes, stop_storage_minority
from .settings import read_settings, record_setting, run_operator_command
from .table_pulls import MODEL_TIMEOUT_S, TablePuller

WARDS = ("medical", "surgical", "intensive")
# Each replacement adds to the schema of the revision before it.
SCHEMA_EDITS = {
    2: (
        "values: [F, M]}\n",
        f"values: [F, M, X]}}\n    - {{name: ward, type: category, values: [{', '.join(WARDS)}]}}\n",
    ),
    3: ("columns:\n", "columns:\n    - {name: bed, type: integer, max: 40}\n"),
}
# The last sites, and the mislabeled one, keep revision 1.
UNCHANGED_SITE_COUNT = 3
# Two quiet sites, of which the second keeps revision 1.
PULLED_SITE_INDEXES = (10, -1)
CONSENSUS_BATCH_COUNT = 3
PROCEDURES = ("alter_and_cut_power", "restore_before_alter", "alter_and_roll_back")
REQUIRED_EVIDENCE = [
    *(f"procedures_under_load.{name}" for name in PROCEDURES),
    *(
        f"repeated_pulls.{stage}.{view}.revision_{revision}"
        for stage in (*PROCEDURES[1:], "no_coordinator")
        for view in ("published", "consensus")
        for revision in (1, 2)
    ),
    "revisions.widened_files",
    "revisions.accepted_earlier_revision",
    "revisions.scores",
    "revisions.refused_removals",
    "faults.storage.wipe",
    "faults.coordinator.rollback",
]


def run_revisions(alliance: Alliance) -> None:
    rng = random.Random(f"{alliance.seed}/revisions")
    write_schemas(alliance)
    back_up_ledger(alliance, "first")
    back_up_nodes(alliance)
    puller = TablePuller(alliance, "labs")
    for index in PULLED_SITE_INDEXES:
        publishers.publish_until_decided(alliance, "labs", "before-alter", index)
    versions = [wait_for_model(alliance, 1)]
    pull = partial(pull_versions, alliance, puller, versions)
    pull("before_alter")

    with record_procedure(alliance, "alter_and_cut_power"):
        alter_table(alliance, 2)
        nodes = [*alliance.coordinators, *alliance.storage_nodes]
        kill_nodes(alliance, nodes)
        start_nodes(alliance, nodes)
        read_settings(alliance)
    with ThreadPoolExecutor(1) as executor:
        faults = executor.submit(inject_each_fault, alliance)
        accept_revision(alliance)
        faults.result()
    entries = final_reads.download_entries(alliance)
    first_index = next(e["index"] for e in entries if e.get("revision") == 2)
    # The published view changes its schema between the first two of these.
    versions += [first_index, first_index + 1, wait_for_model(alliance, 2)]
    pull("after_alter")

    with record_procedure(alliance, "restore_before_alter"):
        kill_nodes(alliance, alliance.coordinators)
        restore_and_resume(alliance, rng, backup=alliance.get_backup_path("first"))
    pull("restore_before_alter")

    with record_procedure(alliance, "alter_and_roll_back"):
        save_disks(alliance, list(alliance.coordinators))
        alter_table(alliance, 3)
        kill_nodes(alliance, alliance.coordinators)
        for name in alliance.coordinators:
            alliance.servers[name].restore_state()
        start_nodes(alliance, alliance.coordinators)
        time.sleep(OLD_DISK_RUN_S)
        kill_nodes(alliance, alliance.coordinators)
        restore_and_resume(alliance, rng, force_quorum=True)
    try_dropping_column(alliance)
    read_settings(alliance)
    versions.append(wait_for_model(alliance, 2))
    pull("alter_and_roll_back")

    entries = final_reads.download_entries(alliance)
    kill_nodes(alliance, alliance.coordinators)
    with stop_storage_minority(alliance, "revisions"):
        for version in versions:
            pull_version(alliance, puller, "no_coordinator", entries[:version])
    start_nodes(alliance, alliance.coordinators)


def write_schemas(alliance: Alliance) -> None:
    schema = (alliance.directory / "labs.schema.yaml").read_text()
    for revision in (1, *SCHEMA_EDITS):
        if revision in SCHEMA_EDITS:
            schema = schema.replace(*SCHEMA_EDITS[revision])
        (alliance.directory / f"labs-{revision}.yaml").write_text(schema)
        alliance.recorder.record_event(
            "schema",
            table="labs",
            revision=revision,
            columns=re.findall(r"\{name: (\w+)", schema),
        )


def alter_table(alliance: Alliance, revision: int) -> None:
    path = alliance.directory / f"labs-{revision}.yaml"
    run_operator_command(alliance, "alter-table", schema=path)
    record_setting(alliance, "revision.labs", revision)


def try_dropping_column(alliance: Alliance) -> None:
    """The schema equals no earlier revision, whose repeat would succeed without an effect."""
    path = alliance.directory / "without-hba1c.yaml"
    schema = (alliance.directory / "labs-3.yaml").read_text()
    path.write_text(re.sub(r".*name: hba1c.*\n", "", schema))
    result = alliance.binary.try_command(
        "alliance alter-table", profile=alliance.operator, schema=path
    )
    alliance.recorder.record_event(
        "destructive_alter", status=result.returncode, error=result.stderr
    )


def accept_revision(alliance: Alliance) -> None:
    sites = [s for s in alliance.sites[:-UNCHANGED_SITE_COUNT] if not s.is_mislabeled]

    def train_site(site: Site) -> str:
        path = alliance.get_records_path(site, "labs")
        rng = random.Random(f"{alliance.seed}/wards/{site.name}")
        header, *rows = path.read_text().splitlines()
        lines = [f"{header},ward", *(f"{row},{rng.choice(WARDS)}" for row in rows)]
        path.write_text("\n".join(lines) + "\n")

        def fit_generator() -> str:
            # A site refuses the revision, at no cost, until it has seen it.
            for artifact in alliance.train_site(site, "labs", accept_revision=2):
                if artifact["kind"] == "generator":
                    return str(artifact["id"])
            raise CallError("not_ready", f"{site.name} did not train on revision 2")

        return retry_call(fit_generator)

    def publish_revision(site: Site, generator: str) -> None:
        publishers.publish_until_decided(
            alliance, "labs", "revision-2", site.index, generator=generator
        )

    with ThreadPoolExecutor(4) as executor:
        generators = list(executor.map(train_site, sites))
        list(executor.map(publish_revision, sites, generators))
    last_index = alliance.sites[-1].index
    publishers.publish_until_decided(alliance, "labs", "revision-1", last_index)


def find_model(entries: list[Json]) -> Json:
    return [e for e in entries if e["kind"] == "model" and e["table"] == "labs"][-1]


def wait_for_model(alliance: Alliance, revision: int) -> int:
    """Return the latest version, once its lab model has this revision."""

    def require_model() -> int:
        entries = final_reads.download_entries(alliance)
        model = find_model(entries)
        if "reason" in model or model.get("revision", 1) != revision:
            raise CallError("not_ready", f"the model of labs is {model}")
        return len(entries)

    return retry_call(require_model, MODEL_TIMEOUT_S)


def pull_versions(
    alliance: Alliance, puller: TablePuller, versions: list[int], stage: str
) -> None:
    entries = final_reads.download_entries(alliance)
    for version in versions:
        indexes = pull_version(alliance, puller, stage, entries[:version])
        puller.record_stored_files([entries[index] for index in indexes])


def pull_version(
    alliance: Alliance, puller: TablePuller, stage: str, entries: list[Json]
) -> list[int]:
    """Pull a part of each view, and return the log indexes of the published one."""
    version = len(entries)
    if "reason" not in find_model(entries):
        puller.pull_view(stage, "consensus", version, max_batches=CONSENSUS_BATCH_COUNT)
    sites = [alliance.sites[index].name for index in PULLED_SITE_INDEXES]
    return puller.pull_view(stage, "published", version, site=",".join(sites))
