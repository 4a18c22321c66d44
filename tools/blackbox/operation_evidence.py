"""Counts the operations that concerned sealed history, a rotation or a member list. See report.py."""

import bisect
from collections import Counter

from .history import History, Json, get_release_key

REQUIRED_OPERATION_EVIDENCE = [
    "sealed.repeats",
    "sealed.conflicts",
    "sealed.lookups",
    "sealed.coordinator_pages",
    "sealed.coordinator_proofs",
    "sealed.recalls",
    "sealed.audit_exports",
    "audits.incremental",
    "backups.incremental",
    "rotations.under_load",
    "checkpoints.relayed",
    "retired_certificate.unknown_authority",
    "events.revoked_follower",
    "table_removal.refusals",
    "table_removal.repeats",
]
REQUIRED_LOCAL_OPERATION_EVIDENCE = [
    "sealed.wipes.coordinator",
    "sealed.wipes.storage",
    "sealed.procedures.replace_nodes",
    "sealed.procedures.restore_first",
    "sealed.procedures.restore_incremental",
    *(
        f"read_without_tiles.{condition}.{kind}.unavailable"
        for condition in ("storage unreachable", "storage down", "storage lost")
        for kind in ("releases", "leaves", "events")
    ),
    "events.restored_tiles",
]


def count_sealed_evidence(history: History) -> Counter[str]:
    """Count only operations that started after a listing had shown their records in tiles."""
    listings = sorted(history.events["tiles"], key=lambda listing: listing["end"])
    listing_times = [listing["end"] for listing in listings]

    def is_sealed(event: Json, kind: str, index: int = 0) -> bool:
        count = bisect.bisect_left(listing_times, event["start"])
        return count > 0 and index < listings[count - 1]["sealed_ends"][kind]

    def is_every_kind_sealed(event: Json) -> bool:
        return any(listings) and all(
            is_sealed(event, kind) for kind in listings[0]["sealed_ends"]
        )

    counts: Counter[str] = Counter()
    for event in history.events["publish"] + history.events["lookup"]:
        responses = history.acknowledgements.get(get_release_key(event))
        if not responses:
            continue
        if not is_sealed(event, "releases", responses[0]["release"]["sequence"]):
            continue
        if event["kind"] == "lookup":
            counts["sealed.lookups"] += 1
        else:
            counts["sealed.repeats"] += bool(event["release"])
            counts["sealed.conflicts"] += event["code"] == "conflict"
    coordinators = history.setup["coordinators"]
    for event in history.events["page"]:
        if event["node"] in coordinators:
            counts["sealed.coordinator_pages"] += is_sealed(
                event, "leaves", event["index"]
            )
    for event in history.events["checkpoint"]:
        if event["node"] in coordinators and event["proof"]:
            # A version of N entries has fewer than 2N stored hashes.
            hash_count = 2 * event["request"].get("version", len(history.leaves))
            counts["sealed.coordinator_proofs"] += is_sealed(
                event, "hashes", hash_count
            )
    batch_indexes = {get_release_key(b): b["index"] for b in history.batches}
    for event in history.events["recall"]:
        index = batch_indexes.get(get_release_key(event), len(history.leaves))
        counts["sealed.recalls"] += is_sealed(event, "leaves", index)
    for event in history.events["audit"]:
        counts["sealed.audit_exports"] += is_sealed(event, "events")
    for event in history.events["fault"]:
        if event["action"] in ("wipe", "rollback"):
            name = f"sealed.{event['action']}s.{event['role']}"
            counts[name] += is_every_kind_sealed(event)
    for event in history.events["procedure"]:
        counts[f"sealed.procedures.{event['name']}"] += is_every_kind_sealed(event)
    return counts


def count_operation_evidence(history: History) -> Counter[str]:
    counts = count_sealed_evidence(history)
    for event in history.events["read_without_tiles"]:
        name = f"{event['condition']}.{event['tile_kind']}.{event['code']}"
        counts[f"read_without_tiles.{name}"] += 1
    for event in history.events["audit"]:
        counts["audits.incremental"] += event["part_count"] > 1
    for event in history.events["backup"]:
        counts["backups.incremental"] += (
            0 < event["earlier_count"] < len(event["digests_by_file"])
        )
    for event in history.events["rotation"]:
        counts["rotations.under_load"] += history.is_under_load(event["end"])
    for event in history.events["checkpoint"]:
        counts["checkpoints.relayed"] += bool(event["prefix"])
    for event in history.events["retired_certificate"]:
        counts[f"retired_certificate.{event['code']}"] += 1
    for removal in history.events["table_removal"]:
        for event in history.events["publish"]:
            is_within = removal["start"] < event["start"] < removal["end"]
            subject = (event["site"], event["table"])
            if is_within and subject == (removal["site"], removal["table"]):
                counts["table_removal.refusals"] += event["code"] == "forbidden"
                counts["table_removal.repeats"] += bool(event["release"])
    return counts


def count_focused_evidence(history: History) -> Counter[str]:
    counts = Counter(
        f"late_requests.{event['fault']}.{event['command']}"
        for event in history.events["late_request"]
    )
    for event in history.events["open_request"]:
        if event["is_revoked"]:
            counts[f"open_requests.revoked_key.{event['path']}"] += 1
        elif event["code"] == "answered":
            counts[f"open_requests.valid_key_answered.{event['path']}"] += 1
    for event in history.events["new_pool"]:
        counts["new_pool.lost_versions"] += event["version"] < event["old_version"]
        counts["new_pool.versions_after_backup"] += (
            event["version"] >= event["old_version"] > event["backup_version"]
        )
    unsealed_until = max(
        (
            e["end"]
            for e in history.events["tiles"]
            if not any(e["sealed_ends"].values())
        ),
        default=0,
    )
    for event in history.events["fault"]:
        if event["end"] < unsealed_until:
            counts[f"unsealed_faults.{event['role']}.{event['action']}"] += 1
    return counts
