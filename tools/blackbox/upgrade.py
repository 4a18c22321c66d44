"""The rolling upgrade of docs/guide/operations.md."""

import time

from .alliance import Alliance
from .final_reads import download_latest_views, get_latest_version


def sleep_until(deadline: float) -> None:
    time.sleep(max(0, deadline - time.monotonic()))


def upgrade_members(alliance: Alliance, duration_s: float) -> None:
    """Restart each node and all but a tenth of the sites, within about duration_s."""
    time.sleep(duration_s / 4)
    download_latest_views(alliance)
    start = time.monotonic()
    alliance.binary.path = alliance.current_binary_path
    tiers = sorted(alliance.storage_nodes), sorted(alliance.coordinators)
    groups = zip(*tiers) if alliance.upgrade_order == "hosts" else tiers
    nodes = [name for group in groups for name in group]
    # The time that a restart takes counts toward its interval, or the load would end first.
    for count, name in enumerate(nodes, 1):
        alliance.servers[name].restart_process()
        alliance.wait_until_healthy()
        sleep_until(start + count * duration_s / 4 / len(nodes))
    nodes_end = time.monotonic()
    for count, site in enumerate(alliance.sites[: -(len(alliance.sites) // 10)], 1):
        alliance.servers[site.name].restart_process()
        sleep_until(nodes_end + count * duration_s / 8 / len(alliance.sites))
    alliance.recorder.record_event(
        "upgrade",
        start=start,
        nodes_end=nodes_end,
        version=get_latest_version(alliance),
    )
