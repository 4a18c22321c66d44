"""A burst of uploads and downloads, without faults."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from .alliance import Alliance
from .api import CallError
from .final_reads import download_entries
from .publishers import publish_batch
from .readers import download_file, record_read_error

DURATION_S = 8
READER_COUNT = 300
BUSY_PUBLISH_COUNT = 60


def run_overload(alliance: Alliance) -> None:
    """Three sites publish many batches at once, while readers download without a pause."""
    alliance.wait_until_healthy()
    # Most readers use the first node, which has the least memory.
    nodes = [address for _, address in sorted(alliance.storage_nodes.items())]
    entries = download_entries(alliance)
    digests = [entry["file_digest"] for entry in entries if entry["kind"] == "batch"]
    deadline = time.monotonic() + DURATION_S

    def download_until_deadline(index: int) -> None:
        rng = random.Random(f"{alliance.seed}/overload/{index}")
        client = alliance.create_client(alliance.reader)
        node = nodes[0] if index % 4 else rng.choice(nodes)
        while time.monotonic() < deadline:
            try:
                download_file(
                    client, alliance.recorder, node, rng.choice(digests), "reader"
                )
            except CallError as error:
                record_read_error(alliance.recorder, error, is_fault_free=True)
                time.sleep(max(100, error.retry_after_ms) / 1000)

    start = time.monotonic()
    sites = alliance.sites[:3] * BUSY_PUBLISH_COUNT + alliance.sites[-8:]
    with ThreadPoolExecutor(READER_COUNT + len(sites)) as executor:
        publishes = [
            executor.submit(publish_batch, alliance, site, "labs", f"overload-{index}")
            for index, site in enumerate(sites)
        ]
        list(executor.map(download_until_deadline, range(READER_COUNT)))
        for future in publishes:
            future.result()
    alliance.recorder.record_event("overload", start=start)
