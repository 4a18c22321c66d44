"""Reads the exchange's whole state after the load, for comparison with the history."""

import hashlib
import itertools
import json
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from subprocess import CompletedProcess

from .alliance import Alliance
from .api import CallError, retry_call
from .egress import sample_fragments
from .history import Json, ReleaseKey, get_release_key, load_history
from .merkle import PAGE_SIZE
from .notes import parse_checkpoint
from .parquet import Pages, read_pages
from .processes import Binary
from .publishers import look_up_release
from .readers import READER, download_file, download_page, download_view, record_view

TIMEOUT_S = 90


def wait_for_verdicts(alliance: Alliance) -> None:
    """Look up every release ID that was sent, until none is pending or TIMEOUT_S passes."""
    sites = {site.name: site for site in alliance.sites}
    publishes = load_history(alliance.recorder.path).events["publish"]
    deadline = time.monotonic() + TIMEOUT_S

    def wait_for_verdict(key: ReleaseKey) -> None:
        def require_verdict() -> None:
            release = look_up_release(alliance, sites[key[0]], key[1])
            if release and release["state"] == "pending":
                raise CallError("not_ready", f"{key} is pending")

        with suppress(CallError):  # check_liveness reports it.
            retry_call(require_verdict, deadline - time.monotonic())

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(wait_for_verdict, set(map(get_release_key, publishes))))


def get_latest_version(alliance: Alliance) -> int:
    client = alliance.create_client(alliance.reader)
    response = retry_call(lambda: client.call_leader("get-latest", {}))
    return parse_checkpoint(response["note"])[0]


def download_log(alliance: Alliance, nodes: list[str], version: int) -> list[str]:
    client = alliance.create_client(alliance.reader)

    def download_any_page(index: int) -> list[str]:
        return retry_call(
            lambda: download_page(
                client, alliance.recorder, random.choice(nodes), version, index
            )
        )

    return [
        leaf
        for index in range(0, version, PAGE_SIZE)
        for leaf in download_any_page(index)
    ]


def record_final_log(alliance: Alliance) -> None:
    nodes = list(alliance.storage_nodes.values())
    leaves = download_log(alliance, nodes, get_latest_version(alliance))
    alliance.recorder.record_event("log", leaves=leaves)


def download_entries(alliance: Alliance) -> list[Json]:
    nodes = list(alliance.storage_nodes.values())
    leaves = download_log(alliance, nodes, get_latest_version(alliance))
    return [json.loads(leaf) for leaf in leaves]


def download_latest_views(alliance: Alliance) -> None:
    """Read a source batch's view under each table's newest model, from every node."""
    client = alliance.create_client(alliance.reader)
    entries = download_entries(alliance)
    models = {entry["table"]: entry for entry in entries if "source_indexes" in entry}
    for table, model in models.items():
        batch = entries[model["source_indexes"][0]]
        for node in alliance.storage_nodes.values():
            view = retry_call(
                partial(download_view, client, alliance.recorder, node, model, batch)
            )
        if table == "scans":
            path = f"/v1/files/{batch['file_digest']}"
            published, _ = retry_call(partial(client.send_request, node, path))
            # The ends of the file hold labels and Parquet metadata.
            images = published[len(published) // 10 : -len(published) // 10]
            fragments = sample_fragments(images, 50)
            alliance.recorder.record_event(
                "scan_view",
                model_index=model["index"],
                fragment_count=len(fragments),
                copied_count=sum(fragment in view for fragment in fragments),
            )


def render_views(alliance: Alliance) -> None:
    """Record what the product's client renders, for comparison with the nodes' views."""
    entries = download_entries(alliance)
    models = {entry["table"]: entry for entry in entries if "source_indexes" in entry}
    for table, model in models.items():
        output_directory = alliance.directory / f"rendered-{table}"
        pull_view = partial(
            alliance.binary.run_command,
            "pool pull",
            profile=alliance.reader,
            table=table,
            version=model["index"] + 1,
            max_batches=4,
            output=output_directory,
        )
        retry_call(pull_view)
        for path in output_directory.rglob("*.parquet"):
            batch = entries[int(path.name[:10])]
            record_view(alliance.recorder, READER, model, batch, path.read_bytes())


def download_earlier_views(alliance: Alliance) -> None:
    """Read again every view that a reader has read, from nodes that have since restarted."""
    client = alliance.create_client(alliance.reader)
    entries = download_entries(alliance)
    views = load_history(alliance.recorder.path).events["view"]
    node_cycle = itertools.cycle(alliance.storage_nodes.values())
    for indexes in sorted({(v["model_index"], v["batch_index"]) for v in views}):
        model, batch = (entries[index] for index in indexes)
        node = next(node_cycle)
        retry_call(
            partial(download_view, client, alliance.recorder, node, model, batch)
        )


def download_files(
    alliance: Alliance, condition: str, nodes: list[str], digests: set[str], role: str
) -> None:
    """Download each of digests from any of nodes, and record those that none serves."""
    start = time.monotonic()
    failures: dict[str, str] = {}
    profile = alliance.auditor if role == "auditor" else alliance.reader

    def download_partition(partition: list[str]) -> None:
        client = alliance.create_client(profile)
        node_cycle = itertools.cycle(nodes)

        def download_any_copy(digest: str) -> None:
            retry_call(
                lambda: download_file(
                    client, alliance.recorder, next(node_cycle), digest, role
                ),
                max(1, start + TIMEOUT_S - time.monotonic()),
            )

        for digest in partition:
            try:
                download_any_copy(digest)
            except CallError as error:
                failures[digest] = str(error)

    with ThreadPoolExecutor(8) as executor:
        list(
            executor.map(download_partition, [sorted(digests)[i::8] for i in range(8)])
        )
    alliance.recorder.record_event(
        "full_read",
        start=start,
        condition=condition,
        count=len(digests),
        failures=failures,
    )


def list_acknowledged_digests(alliance: Alliance, state: str | None = None) -> set[str]:
    """Return the file digests of acknowledged releases, optionally only those last seen in state."""
    acknowledgements = load_history(alliance.recorder.path).acknowledgements
    releases = [events[-1]["release"] for events in acknowledgements.values()]
    return {
        release["file_digest"]
        for release in releases
        if state in (None, release["state"])
    }


def request_unpooled_files(alliance: Alliance, state: str) -> None:
    """As a reader, request the files of releases in state from every storage node."""
    client = alliance.create_client(alliance.reader, timeout_s=3)
    for digest in list_acknowledged_digests(alliance, state):
        for node in alliance.storage_nodes.values():
            try:
                download_file(client, alliance.recorder, node, digest, "reader")
            except CallError as error:
                alliance.recorder.record_event(
                    "refusal", digest=digest, code=error.code
                )


def export_audit_trail(alliance: Alliance) -> None:
    """Extend the incremental export, and then make a complete one."""
    export_new_events(alliance)
    start = time.monotonic()
    path = alliance.recorder.path.parent / "ledger.jsonl"
    path.unlink(missing_ok=True)
    binary, profile = alliance.binary, alliance.auditor
    retry_call(lambda: binary.run_command("audit export", profile=profile, output=path))
    result = binary.try_command("audit verify", path, profile=profile)
    record_export(alliance, start, [path], result)


def export_new_events(alliance: Alliance, delay_s: float = 0) -> None:
    time.sleep(delay_s)
    start = time.monotonic()
    directory = alliance.directory / "trail"
    binary, profile = alliance.binary, alliance.auditor
    retry_call(
        lambda: binary.run_command("audit export", profile=profile, dir=directory)
    )
    result = binary.try_command(
        "audit verify",
        directory,
        profile=profile,
        checkpoint=alliance.directory / "verified",
    )
    record_export(alliance, start, sorted(directory.glob("*.jsonl")), result)


def record_export(
    alliance: Alliance,
    start: float,
    paths: list[Path],
    verification: CompletedProcess[str],
) -> None:
    trail = []
    for path in paths:
        header, *events = map(json.loads, path.read_text().splitlines())
        trail += events
    alliance.recorder.record_event(
        "audit",
        start=start,
        note=header["note"],
        trail=trail,
        part_count=len(paths),
        status=verification.returncode,
        error=verification.stderr,
    )


def pull_version(alliance: Alliance, binary: Binary, entries: list[Json]) -> None:
    """Record what the product's own client returns for the version that consists of entries."""
    version = len(entries)
    output_directory = alliance.directory / f"pull-{version}"
    retry_call(
        lambda: binary.run_command(
            "pool pull",
            profile=alliance.reader,
            table="labs",
            view="published",
            version=version,
            output=output_directory,
        )
    )
    digests = [
        find_stored_digest(alliance, path.read_bytes(), entries[int(path.name[:10])])
        for path in output_directory.rglob("*.parquet")
    ]
    shutil.rmtree(output_directory)
    alliance.recorder.record_event(
        "pull",
        table="labs",
        version=version,
        digests=digests,
    )


def find_stored_digest(alliance: Alliance, pulled: bytes, entry: Json) -> str:
    """Return the digest of `pulled`, or of the earlier release's file that it corrects."""
    digest = hashlib.sha256(pulled).hexdigest()
    if digest == entry["file_digest"]:
        return digest
    client = alliance.create_client(alliance.reader)
    nodes = list(alliance.storage_nodes.values())
    path = f"/v1/files/{entry['file_digest']}"
    stored, _ = retry_call(lambda: client.send_request(random.choice(nodes), path))
    pages = read_pages(stored)
    if pages.is_earlier_layout and read_pages(pulled) == Pages(pages.digest, False):
        return hashlib.sha256(stored).hexdigest()
    return digest
