"""The rolling upgrade of docs/guide/operations.md."""

import copy
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from .alliance import PATIENT_COUNTS, Alliance, Site
from .api import CallError, retry_call
from .final_reads import (
    download_entries,
    download_latest_views,
    get_latest_version,
    pull_version,
)
from .history import Json
from .processes import Binary
from .publishers import publish_batch
from .readers import READER, record_view

READ_INTERVAL_S = 2
PULLED_ENTRY_COUNT = 20
REFIT_TIMEOUT_S = 300


def sleep_until(deadline: float) -> None:
    time.sleep(max(0, deadline - time.monotonic()))


def upgrade_members(alliance: Alliance, duration_s: float) -> None:
    """Restart each node and all but a tenth of the sites. Those and a reader keep the earlier binary."""
    earlier = copy.copy(alliance)
    earlier.binary = Binary(alliance.binary.path)
    upgraded_count = len(alliance.sites) - len(alliance.sites) // 10
    is_finished = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        reads = executor.submit(read_until, earlier, is_finished)
        try:
            time.sleep(duration_s / 4)
            download_latest_views(alliance)
            first_index = restart_members(
                alliance, alliance.sites[:upgraded_count], duration_s
            )
            retry_call(lambda: require_refits(alliance, first_index), REFIT_TIMEOUT_S)
        finally:
            is_finished.set()
        reads.result()
    pull_views(earlier)
    for site in alliance.sites[upgraded_count:]:
        publish_from_earlier_site(earlier, site)
    entries = download_entries(alliance)
    pull_version(earlier, earlier.binary, entries[:PULLED_ENTRY_COUNT])


def restart_members(alliance: Alliance, sites: list[Site], duration_s: float) -> int:
    """Return the log index from which the current binary has fitted every model."""
    start = time.monotonic()
    alliance.binary.path = alliance.current_binary_path
    tiers = sorted(alliance.storage_nodes), sorted(alliance.coordinators)
    groups = zip(*tiers) if alliance.upgrade_order == "hosts" else tiers
    nodes = [name for group in groups for name in group]
    # The time that a restart takes counts toward its interval, or the load would end first.
    for count, name in enumerate(nodes, 1):
        if name == nodes[-1]:  # It is a coordinator in both orders.
            first_index = get_latest_version(alliance)
        alliance.servers[name].restart_process()
        alliance.wait_until_healthy()
        sleep_until(start + count * duration_s / 4 / len(nodes))
    nodes_end = time.monotonic()
    for count, site in enumerate(sites, 1):
        alliance.servers[site.name].restart_process()
        sleep_until(nodes_end + count * duration_s / 8 / len(alliance.sites))
    alliance.recorder.record_event(
        "upgrade",
        start=start,
        nodes_end=nodes_end,
        version=get_latest_version(alliance),
    )
    return first_index


def find_last_models(entries: list[Json]) -> dict[str, Json]:
    return {entry["table"]: entry for entry in entries if "source_indexes" in entry}


def require_refits(alliance: Alliance, first_index: int) -> None:
    """The refits also show that the cluster version has risen."""
    models = find_last_models(download_entries(alliance))
    if tables := [t for t in PATIENT_COUNTS if models[t]["index"] < first_index]:
        raise CallError("not_ready", f"no model of {tables} from index {first_index}")


def read_until(earlier: Alliance, is_finished: threading.Event) -> None:
    while not is_finished.wait(READ_INTERVAL_S):
        pull_views(earlier)


def pull_views(earlier: Alliance) -> None:
    """Pull each table's newest view without a retry, so that any failure aborts the run."""
    entries = download_entries(earlier)
    output_directory = earlier.directory / "earlier-view"
    for table, model in find_last_models(entries).items():
        earlier.binary.run_command(
            "pool pull",
            profile=earlier.reader,
            table=table,
            version=model["index"] + 1,
            max_batches=1,
            output=output_directory,
        )
        (path,) = output_directory.rglob("*.parquet")
        batch = entries[int(path.name[:10])]
        record_view(earlier.recorder, READER, model, batch, path.read_bytes())
        shutil.rmtree(output_directory)
        earlier.recorder.record_event(
            "earlier_read", table=table, model_index=model["index"]
        )


def publish_from_earlier_site(earlier: Alliance, site: Site) -> None:
    for table in site.tables:
        event = publish_batch(earlier, site, table, f"earlier-binary-{table}")
        if not event["release"] or event["release"]["state"] != "accepted":
            raise RuntimeError(
                f"{site.name} could not publish {table} with the earlier binary: {event}"
            )
        earlier.recorder.record_event("earlier_publish", site=site.name, table=table)
