"""Checks of sealing, backups, recalls, keys, member lists and settings. See checks.py."""

from collections.abc import Iterator

from .history import History, get_release_key
from .notes import parse_checkpoint, verify_note


def check_sealed_reads(history: History) -> Iterator[str]:
    """A record in an unreadable tile must not look absent."""
    for event in history.events["read_without_tiles"]:
        if event["code"] not in ("answered", "unavailable", "not_leader", "transport"):
            yield f"sealed {event['tile_kind']} gave {event['code']} ({event['condition']})"


def check_backups(history: History) -> Iterator[str]:
    for event in history.events["backup"]:
        name, digests_by_file = event["name"], event["digests_by_file"]
        for digest in set(event["expected_digests"]) - digests_by_file.keys():
            yield f"backup {name} lacks tile {digest}"
        for file_name, digest in digests_by_file.items():
            if file_name != digest:
                yield f"backup {name} has wrong bytes for tile {file_name}"
        for file_name in event["rewritten_files"]:
            yield f"backup {name} rewrote or deleted tile {file_name}"


def check_recalls(history: History) -> Iterator[str]:
    recalled = {get_release_key(e) for e in history.entries if e["kind"] == "recall"}
    for event in history.events["recall"]:
        if get_release_key(event) not in recalled:
            yield f"the acknowledged recall of {get_release_key(event)} is not in the log"


def check_rotation(history: History) -> Iterator[str]:
    for retirement in history.events["retirement"]:
        for event in history.events["checkpoint"] + history.events["audit"]:
            is_later = event["start"] > retirement["end"]
            if is_later and not verify_note(event["note"], history.pool_keys[-1]):
                version = parse_checkpoint(event["note"])[0]
                yield f"the note of version {version} has only a retired signature"
    for event in history.events["retired_certificate"]:
        if event["code"] == "answered":
            yield f"{event['node']} accepted a certificate of a retired authority"
    for event in history.events["revoked_follower"]:
        if event["status"] == 0:
            yield "a revoked key followed the rotation"


def check_new_pools(history: History) -> Iterator[str]:
    """No signed note belongs to both pools. The other checks cover what the new one keeps."""
    for restore in history.events["new_pool"]:
        pool_id = restore["pool_key"].partition("+")[0]
        index = history.pool_keys.index(restore["pool_key"])
        old_keys = history.pool_keys[:index]
        if index == 0 or any(key.startswith(f"{pool_id}+") for key in old_keys):
            yield f"the restore kept the pool ID {pool_id}"
        if restore["version"] < restore["backup_version"]:
            yield f"the restore lost version {restore['backup_version']} of its backup"
        for event in history.events["checkpoint"]:
            is_old = any(verify_note(event["note"], key) for key in old_keys)
            if is_old and event["start"] > restore["end"]:
                yield f"{event['node']} served a note of the old pool"


def check_table_removals(history: History) -> Iterator[str]:
    """This check of a member list does not depend on the audit trail."""
    for removal in history.events["table_removal"]:
        publishes = [
            event
            for event in history.events["publish"]
            if (event["site"], event["table"]) == (removal["site"], removal["table"])
        ]
        earlier = {e["release_id"] for e in publishes if e["start"] < removal["start"]}
        for event in publishes:
            is_new = event["release_id"] not in earlier
            if is_new and event["release"] and event["end"] < removal["end"]:
                yield f"{get_release_key(event)} was acknowledged although its site was removed"


def check_settings(history: History) -> Iterator[str]:
    """A read returns the last acknowledged value. No scenario reads a setting while it changes again."""
    for read in history.events["settings_read"]:
        expected_values = {
            event["name"]: event["value"]
            for event in history.events["setting"]
            if event["end"] < read["start"]
        }
        for name, expected in expected_values.items():
            actual = read["values"].get(name, False)
            if actual != expected:
                yield f"{name} is {actual}, but the last acknowledged command set {expected}"


def check_open_requests(history: History) -> Iterator[str]:
    for event in history.events["open_request"]:
        if event["is_revoked"] and event["code"] == "answered":
            yield f"{event['node']} answered {event['path']}, which ended after its key's revocation"
