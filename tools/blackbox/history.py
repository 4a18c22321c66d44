"""The history: one JSON line for each operation, appended by several processes."""

import json
import time
from collections import defaultdict
from collections.abc import Iterable
from functools import cached_property
from pathlib import Path
from typing import Any

from .merkle import Tree
from .notes import parse_checkpoint

Json = dict[str, Any]
ReleaseKey = tuple[str, str]


def get_release_key(release: Json) -> ReleaseKey:
    return release["site"], release["release_id"]


class Recorder:
    """Appends events. Their start and end are on this machine's monotonic clock."""

    def __init__(self, path: Path) -> None:
        self.path = path

    def record_event(self, kind: str, **fields: Any) -> Json:
        now = time.monotonic()
        event = {"kind": kind, "start": now, "end": now} | fields
        # One unbuffered write in append mode does not interleave with others.
        with self.path.open("ab", buffering=0) as file:
            file.write(json.dumps(event).encode() + b"\n")
        return event


def is_binding(event: Json, restore: Json) -> bool:
    """Return whether the new pool of `restore` must agree with event.

    It must keep the restored versions and what preceded its backup. Members are refused until they rejoin.
    """
    if event["kind"] == "read_error" or event.get("code") == "forbidden":
        return not (restore["start"] < event["end"] and event["start"] < restore["end"])
    if (
        event["start"] > restore["restore_end"]
        or event["end"] < restore["backup_start"]
    ):
        return True
    if event["kind"] == "checkpoint":
        version = parse_checkpoint(event["note"])[0]
        known_version = event["request"].get("known_version", 0)
        return max(version, known_version) <= restore["version"]
    if event["kind"] in ("page", "log_index"):
        return event["version"] <= restore["version"]
    if event["kind"] == "view":
        return max(event["model_index"], event["batch_index"]) < restore["version"]
    if release := event.get("release"):
        return 0 < release.get("version", 0) <= restore["version"]
    # The read of a file does not say to which version it belongs.
    return event["kind"] != "file"


class History:
    """Recorded events, indexed for the checks."""

    def __init__(self, events: Iterable[Json]) -> None:
        self.events: defaultdict[str, list[Json]] = defaultdict(list)
        events = list(events)
        # It includes those whose answer a new pool may have lost.
        self.publishes = [event for event in events if event["kind"] == "publish"]
        for restore in [event for event in events if event["kind"] == "new_pool"]:
            events = [event for event in events if is_binding(event, restore)]
        for event in events:
            self.events[event["kind"]].append(event)

    @cached_property
    def setup(self) -> Json:
        return self.events["setup"][0]

    @cached_property
    def pool_keys(self) -> list[str]:
        """The pool key of each generation."""
        changes = self.events["rotation"] + self.events["new_pool"]
        return [event["pool_key"] for event in [self.setup, *changes]]

    @cached_property
    def leaves(self) -> list[str]:
        """The pool log as read after the last fault."""
        return [leaf for log in self.events["log"][-1:] for leaf in log["leaves"]]

    @cached_property
    def tree(self) -> Tree:
        return Tree(self.leaves)

    @cached_property
    def entries(self) -> list[Json]:
        return [json.loads(leaf) for leaf in self.leaves]

    @cached_property
    def batches(self) -> list[Json]:
        return [entry for entry in self.entries if entry["kind"] == "batch"]

    @cached_property
    def trail(self) -> list[Json]:
        """The events of the last audit export."""
        return [item for audit in self.events["audit"][-1:] for item in audit["trail"]]

    @cached_property
    def acknowledgements(self) -> dict[ReleaseKey, list[Json]]:
        """Every response that described a release, in order of arrival."""
        grouped = defaultdict(list)
        responses = self.events["publish"] + self.events["lookup"]
        for event in sorted(responses, key=lambda event: event["end"]):
            if event.get("release"):
                grouped[get_release_key(event)].append(event)
        return dict(grouped)

    def is_under_load(self, time_s: float) -> bool:
        return any(e["start"] <= time_s <= e["end"] for e in self.events["load"])

    def list_trail_items(self, field: str) -> list[Json]:
        return [event[field] for event in self.trail if field in event]


def load_history(path: Path) -> History:
    with path.open() as file:
        return History(json.loads(line) for line in file)
