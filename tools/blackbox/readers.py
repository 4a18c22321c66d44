"""The read workload. Readers record responses; the checks judge them afterwards."""

import hashlib
import json
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from .alliance import CANARY
from .api import CallError, Client
from .history import Json, Recorder
from .merkle import PAGE_SIZE, Tree
from .notes import parse_checkpoint
from .parquet import read_pages

# Stands for the node of a view that `pool pull` rendered.
READER = "reader"


@dataclass
class ReaderGroup:
    """The parameters of one process of readers."""

    recorder: Recorder
    profile: Path
    coordinators: list[str]
    storage_nodes: list[str]
    # Those of earlier releases do not answer get-latest.
    probed_storage_nodes: list[str]
    reader_count: int
    seed: str
    deadline: float


def download_file(
    client: Client, recorder: Recorder, node: str, digest: str, role: str
) -> None:
    start = time.monotonic()
    body, _ = client.send_request(node, f"/v1/files/{digest}")
    recorder.record_event(
        "file",
        start=start,
        node=node,
        role=role,
        digest=digest,
        actual_digest=hashlib.sha256(body).hexdigest(),
        has_canary=CANARY.encode() in body,
    )


def get_view_path(model: Json, batch: Json) -> str:
    return f"/v1/views/{model['file_digest']}/{batch['file_digest']}"


def download_view(
    client: Client, recorder: Recorder, node: str, model: Json, batch: Json
) -> bytes:
    body, headers = client.send_request(node, get_view_path(model, batch))
    record_view(recorder, node, model, batch, body, str(headers["Cirrus-Digest"]))
    return body


def record_view(
    recorder: Recorder,
    node: str,
    model: Json,
    batch: Json,
    body: bytes,
    declared_digest: str = "",
) -> None:
    actual_digest = hashlib.sha256(body).hexdigest()
    pages = read_pages(body)
    recorder.record_event(
        "view",
        node=node,
        path=get_view_path(model, batch),
        table=batch["table"],
        model_index=model["index"],
        batch_index=batch["index"],
        digest=declared_digest or actual_digest,
        actual_digest=actual_digest,
        pages_digest=pages.digest,
        is_earlier_layout=pages.is_earlier_layout,
    )


def record_read_error(
    recorder: Recorder, error: CallError, is_fault_free: bool = False
) -> None:
    recorder.record_event(
        "read_error",
        code=error.code,
        error=str(error),
        retry_after_ms=error.retry_after_ms,
        is_fault_free=is_fault_free,
    )


def download_page(
    client: Client, recorder: Recorder, node: str, version: int, index: int
) -> list[str]:
    start = time.monotonic()
    page = client.call_node(node, "get-page", {"version": version, "start": index})
    leaves = page["leaves"]
    recorder.record_event(
        "page",
        start=start,
        node=node,
        version=version,
        index=index,
        root=Tree(leaves).compute_root(0, len(leaves)).hex(),
        proof=page["proof"],
    )
    return leaves


class Reader:
    def __init__(self, group: ReaderGroup, name: str) -> None:
        self._group = group
        self._recorder = group.recorder
        self._rng = random.Random(f"{group.seed}/{name}")
        self._client = Client(group.profile, group.coordinators)
        self._version = 0

    def repeat_operation(
        self, operation: Callable[[], None], interval_s: float
    ) -> None:
        while True:
            delay_s = self._rng.uniform(0, 2 * interval_s)
            if time.monotonic() + delay_s > self._group.deadline:
                return
            time.sleep(delay_s)
            try:
                operation()
            except CallError as error:
                if error.code != "not_leader":
                    record_read_error(self._recorder, error)

    def probe_node(self, node: str) -> None:
        """Ask node for the latest version, to detect a deposed leader or a stale copy."""
        self._read_checkpoint("get-latest", node, {"known_version": 0})

    def read_pool(self) -> None:
        """Pin a version, skewed toward the newest, and read from random nodes."""
        latest = self._read_checkpoint(
            "get-latest", None, {"known_version": self._version}
        )
        self._version = max(self._version, latest)
        if latest == 0:
            return
        version = latest + 1 - int((latest + 1) ** self._rng.random())
        request = {"version": version, "known_version": self._version}
        self._read_checkpoint("get-checkpoint", self._choose_node(), request)
        entry = self._read_entry(
            version, version - int((version + 1) ** self._rng.random())
        )
        if entry["kind"] != "batch":
            return
        node = self._rng.choice(self._group.storage_nodes)
        draw = self._rng.random()
        if draw < 0.4:
            download_file(
                self._client, self._recorder, node, entry["file_digest"], "reader"
            )
        elif draw < 0.43:
            self._read_views(version, entry)

    def _choose_node(self) -> str:
        return self._rng.choice(self._group.coordinators + self._group.storage_nodes)

    def _read_checkpoint(self, call: str, node: str | None, request: Json) -> int:
        start = time.monotonic()
        if node:
            response = self._client.call_node(node, call, request)
        else:
            response = self._client.call_leader(call, request)
        self._recorder.record_event(
            "checkpoint",
            start=start,
            call=call,
            node=node or self._client.leader,
            request=request,
            note=response["note"],
            proof=response["proof"],
            prefix=response.get("prefix"),
        )
        return parse_checkpoint(response["note"])[0]

    def _read_entry(self, version: int, index: int) -> Json:
        offset = index % PAGE_SIZE
        leaves = download_page(
            self._client, self._recorder, self._choose_node(), version, index - offset
        )
        if offset >= len(leaves):
            raise CallError("malformed", f"version {version} lacks entry {index}")
        return json.loads(leaves[offset])

    def _read_views(self, version: int, batch: Json) -> None:
        request = {"table": batch["table"], "version": version}
        response = self._client.call_node(self._choose_node(), "get-log-index", request)
        self._recorder.record_event("log_index", **(response | request))
        if response["model_index"] < 0:
            return
        model = self._read_entry(version, response["model_index"])
        for node in self._rng.sample(self._group.storage_nodes, 2):
            download_view(self._client, self._recorder, node, model, batch)


def run_readers(group: ReaderGroup) -> None:
    loops = []
    for index in range(group.reader_count):
        reader = Reader(group, str(index))
        loops.append(partial(reader.repeat_operation, reader.read_pool, 4))
    for node in group.coordinators + group.probed_storage_nodes:
        reader = Reader(group, node)
        loops.append(
            partial(reader.repeat_operation, partial(reader.probe_node, node), 0.15)
        )
    with ThreadPoolExecutor(len(loops)) as executor:
        for future in [executor.submit(loop) for loop in loops]:
            future.result()
