"""Removes a busy publisher from the scan table under load, and adds it again."""

import time

from . import publishers
from .alliance import Alliance
from .api import retry_call

REMOVED_SITE_INDEX = 1
REMOVAL_S = 15


def change_scan_members(alliance: Alliance, delay_s: float) -> None:
    site = alliance.sites[REMOVED_SITE_INDEX]

    def set_table(**flags: object) -> None:
        retry_call(
            lambda: alliance.binary.run_command(
                "alliance set-table", profile=alliance.operator, table="scans", **flags
            )
        )

    time.sleep(delay_s)
    set_table(remove=site.name)
    start = time.monotonic()
    for attempt in range(REMOVAL_S // 3):
        publishers.publish_batch(alliance, site, "scans", f"removed-{attempt}")
        # A repeat still gets its first outcome.
        publishers.publish_batch(alliance, site, "scans", "first-scans")
        time.sleep(max(0, start + 3 * (attempt + 1) - time.monotonic()))
    alliance.recorder.record_event(
        "table_removal", start=start, site=site.name, table="scans"
    )
    set_table(add=site.name, colluders=alliance.get_scan_colluder_count())
    publishers.publish_until_decided(alliance, "scans", "added-again", site.index)
