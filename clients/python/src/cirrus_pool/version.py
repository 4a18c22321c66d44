"""Pins a version of the pool and reads its verified log."""

import json
import os
import warnings
from base64 import b64encode
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from typing import Literal

from .batches import Selection, collect_batches, find_recall
from .errors import CirrusError, RecallWarning
from .files import FileCache
from .log import Log
from .merkle import Tree
from .models import wait_for_models
from .profile import PoolState
from .transport import RETRY_TIMEOUT_SECONDS, TRANSIENT_CODES, Message, Transport
from .view import View

DEFAULT_CACHE_BYTES = 20 << 30
OPTIONAL_CALL_SECONDS = 2.0


class Version:
    """An immutable state of the pool: the first `number` entries of its log."""

    def __init__(self, state: PoolState, tree: Tree, cache: FileCache) -> None:
        self.number = tree.size
        self.citation = f"{state.pool_id}/{tree.size}/{b64encode(tree.root).decode()}"
        self.schemas: dict[str, Message] = {
            table["name"]: json.loads(table["schema"])
            for table in state.directory["tables"]
        }
        self._state, self._log, self._cache = state, Log(state.transport, tree), cache

    def list_entries(self) -> Iterator[Message]:
        """Yield the verified log entries, in order."""
        return self._log.list_entries()

    def open_view(
        self,
        table: str,
        *,
        view: Literal["consensus", "published"] = "consensus",
        sites: Collection[str] | None = None,
        columns: Sequence[str] | None = None,
        max_batch_count: int | None = None,
        include_recalled: bool = False,
    ) -> View:
        """Select rows of `table`. Nothing is downloaded until they are read.

        The consensus view resists poison, and is the one to train on. The published
        view is the accepted batches, without the recalled ones unless `include_recalled`.
        """
        if table not in self.schemas:
            raise ValueError(
                f"table is {table!r}; expected one of {list(self.schemas)}"
            )
        if view not in ("consensus", "published"):
            raise ValueError(f"view is {view!r}; expected 'consensus' or 'published'")
        if max_batch_count is not None and max_batch_count < 1:
            raise ValueError(
                f"max_batch_count is {max_batch_count}; expected 1 or more"
            )
        if include_recalled and view != "published":
            raise ValueError("include_recalled requires view='published'")
        log_index = self._state.transport.call_storage(
            "get-log-index", {"table": table, "version": self.number}
        )
        recalls = self._fetch_recalls(log_index["recall_indexes"])
        effective_recalls = [
            recall for recall in recalls if recall["index"] < self.number
        ]
        model_digest = None
        if view == "published":
            if include_recalled or not self._withdraws_published_batches():
                effective_recalls = []
        else:
            model_digest = _find_model(self._log, table, log_index, recalls)
            if sites is not None:
                self._require_site_rows(model_digest)
        site_names = None if sites is None else set(sites)
        batches, recall_counts = collect_batches(
            Selection(self._log, table, site_names, recalls, effective_recalls),
            max_batch_count,
        )
        if recall_counts:
            warnings.warn(
                f"{recall_counts.total()} batches of this view are recalled: {sorted(recall_counts)}",
                RecallWarning,
                stacklevel=2,
            )
        return View(
            self.number,
            self.schemas[table],
            batches,
            model_digest,
            columns,
            self._state.transport,
            self._cache,
        )

    def _withdraws_published_batches(self) -> bool:
        last_entries = self._log.fetch_entries(list(range(self.number)[-1:]))
        return any(entry.get("format", 0) >= 2 for entry in last_entries)

    def _require_site_rows(self, model_digest: str) -> None:
        model = self._state.transport.call_storage(
            "describe-model", {"file_digest": model_digest}
        )
        if not model["has_site_rows"]:
            raise ValueError(
                "consensus rows belong to no site; sites requires view='published'"
            )

    def _fetch_recalls(self, indexes: list[int]) -> list[Message]:
        """Return the recalls at `indexes`, which may lie after this version."""
        if not indexes:
            return []
        tree = self._state.fetch_tree(max(indexes) + 1)
        return list(Log(self._state.transport, tree).fetch_entries(indexes))


def _find_model(
    log: Log, table: str, log_index: Message, recalls: list[Message]
) -> str:
    problem = log_index.get("refusal", "none had been fitted")
    model_index = log_index["model_index"]
    if model_index >= 0:
        (model,) = log.fetch_entries([model_index])
        later_recalls = [recall for recall in recalls if recall["index"] > model_index]
        sources = log.fetch_entries(model["source_indexes"] if later_recalls else [])
        found = list(filter(None, (find_recall(s, later_recalls) for s in sources)))
        if all(recall["index"] >= log.tree.size for recall in found):
            if reasons := sorted({recall["reason"] for recall in found}):
                warnings.warn(
                    f"this consensus model was fitted to batches that are now recalled: {reasons}",
                    RecallWarning,
                    stacklevel=3,
                )
            return str(model["file_digest"])
        problem = "its model was not yet refitted after a recall"
    raise CirrusError(
        f"version {log.tree.size} has no consensus view of table {table!r}, because "
        f"{problem}; use a later version, or view='published'",
        "not_ready",
    )


def open_version(
    profile_directory: str | os.PathLike[str],
    number: int | None = None,
    *,
    tables: Collection[str] | None = None,
    cache_directory: str | os.PathLike[str] | None = None,
    cache_bytes: int = DEFAULT_CACHE_BYTES,
) -> Version:
    """Pin version `number`, or else the latest, as the member in `profile_directory`.

    The exchange refits a consensus model after a site's first batch, a suspension or
    a recall. The latest version then waits for the models of `tables`, or of all.
    """
    state = PoolState(Transport(Path(profile_directory).expanduser().resolve()))
    needs_coordinators = number is None or not state.transport.storage_addresses
    timeout = RETRY_TIMEOUT_SECONDS if needs_coordinators else OPTIONAL_CALL_SECONDS
    try:
        state.refresh_directory(timeout)
        names = [table["name"] for table in state.directory["tables"]]
        if not set(tables or ()).issubset(names):
            raise ValueError(f"tables is {tables!r}; expected a subset of {names}")
        if number is None:
            wait_for_models(state.transport, tables)
        state.fetch_latest_tree(timeout)
        if number is not None and number > state.trusted.size:
            raise ValueError(
                f"version {number} does not exist; the latest is {state.trusted.size}"
            )
        state.renew_certificate_if_due()
    except CirrusError as error:
        if needs_coordinators or error.code not in TRANSIENT_CODES:
            raise
    tree = state.fetch_tree(state.trusted.size if number is None else number)
    state.save_state()
    if cache_directory is None:
        cache_directory = Path(os.getenv("XDG_CACHE_HOME") or "~/.cache", "cirrus-pool")
    cache = FileCache(Path(cache_directory).expanduser().resolve(), cache_bytes)
    return Version(state, tree, cache)
