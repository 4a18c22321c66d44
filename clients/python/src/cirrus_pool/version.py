"""Pins a version of the pool and reads its verified log."""

import functools
import itertools
import json
import os
import warnings
from base64 import b64encode
from collections.abc import Collection, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

from .errors import CirrusError, RecallWarning
from .files import FileCache
from .merkle import PAGE_SIZE, Tree, verify_page
from .pin import VersionPin, list_pending_tables
from .profile import PoolState
from .transport import RETRY_TIMEOUT_SECONDS, TRANSIENT_CODES, Message, Transport
from .view import THREAD_COUNT, View

DEFAULT_CACHE_BYTES = 20 << 30
OPTIONAL_CALL_SECONDS = 2.0
RECALL_SELECTORS = ("site", "table", "generator_id", "release_id")


class Version:
    """An immutable state of the pool: the first `number` entries of its log."""

    def __init__(
        self,
        state: PoolState,
        tree: Tree,
        cache: FileCache,
        pending_tables: Collection[str] = (),
    ) -> None:
        self.schemas: dict[str, Message] = {
            table["name"]: json.loads(table["schema"])
            for table in state.directory["tables"]
        }
        self._state, self._cache = state, cache
        self._pin = VersionPin(state, tree, pending_tables)

    @property
    def number(self) -> int:
        """The number of log entries."""
        return self._pin.get_tree().size

    @property
    def citation(self) -> str:
        """The pool ID, number and root hash, which identify the content."""
        root_hash = b64encode(self._pin.get_tree().root).decode()
        return f"{self._state.pool_id}/{self.number}/{root_hash}"

    def list_entries(self) -> Iterator[Message]:
        """Yield the verified log entries, in order."""
        pages = range(-(-self.number // PAGE_SIZE))
        fetch_page = functools.partial(self._fetch_page, self._pin.get_tree())
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            while pages:
                # The read-ahead grows, so that a caller who stops early wastes little.
                page_count = min(pages.start + 1, THREAD_COUNT)
                for entries in executor.map(fetch_page, pages[:page_count]):
                    yield from entries
                pages = pages[page_count:]

    def open_view(
        self,
        table: str,
        *,
        view: Literal["consensus", "published"] = "consensus",
        sites: Collection[str] | None = None,
        columns: Sequence[str] | None = None,
        max_batch_count: int | None = None,
    ) -> View:
        """Select rows of `table`. Nothing is downloaded until they are read.

        The consensus view resists poison, and is the one to train on. The published
        view is the accepted batches, byte for byte.
        """
        self._require_table(table)
        if view not in ("consensus", "published"):
            raise ValueError(f"view is {view!r}; expected 'consensus' or 'published'")
        tree = self._pin.get_tree([table] if view == "consensus" else [])
        if view == "consensus" and (later := self._pin.get_model_tree(table)) != tree:
            warnings.warn(
                f"this view is of version {later.size}, because the consensus model of "
                f"{table!r} was being refitted in version {tree.size}; to read several "
                "tables from one version, pass tables= to open_version",
                stacklevel=2,
            )
            return Version(self._state, later, self._cache).open_view(
                table, sites=sites, columns=columns, max_batch_count=max_batch_count
            )
        log_index = self._state.transport.call_storage(
            "get-log-index", {"table": table, "version": self.number}
        )
        recalls = self._fetch_recalls(log_index["recall_indexes"])
        effective_recalls, model_digest = [], None
        if view == "consensus":
            effective_recalls = [
                recall for recall in recalls if recall["index"] < self.number
            ]
            model_digest = self._find_model(
                table, log_index["model_index"], effective_recalls
            )
            if sites is not None:
                self._require_site_rows(model_digest)
        candidates: Iterable[Message] = (
            {**entry, "recall": _find_recall(entry, recalls)}
            for entry in self.list_entries()
            if entry["kind"] == "batch"
            and entry["table"] == table
            and not _find_recall(entry, effective_recalls)
        )
        if sites is not None:
            candidates = _filter_sites(candidates, sites, max_batch_count)
        batches = list(itertools.islice(candidates, max_batch_count))
        if reasons := [
            batch["recall"]["reason"] for batch in batches if batch["recall"]
        ]:
            warnings.warn(
                f"{len(reasons)} batches of this view are recalled: {sorted(set(reasons))}",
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

    def _require_table(self, table: str) -> None:
        if table not in self.schemas:
            raise ValueError(
                f"table is {table!r}; expected one of {list(self.schemas)}"
            )

    def _require_site_rows(self, model_digest: str) -> None:
        model = self._state.transport.call_storage(
            "describe-model", {"file_digest": model_digest}
        )
        if not model["has_site_rows"]:
            raise ValueError(
                "consensus rows belong to no site; sites requires view='published'"
            )

    def _fetch_page(self, tree: Tree, page_index: int) -> list[Message]:
        request = {"version": tree.size, "start": page_index * PAGE_SIZE}
        page = self._state.transport.call_storage("get-page", request)
        verify_page(tree, page_index, page["leaves"], page["proof"] or [])
        # The entries of one document share their keys, which are half of their memory.
        entries: list[Message] = json.loads(f"[{','.join(page['leaves'])}]")
        return entries

    def _fetch_recalls(self, indexes: list[int]) -> list[Message]:
        """Return the recalls at `indexes`, which may lie after this version."""
        if not indexes:
            return []
        tree = self._state.fetch_tree(max(indexes) + 1)
        return list(self._fetch_entries(tree, indexes))

    def _fetch_entries(self, tree: Tree, indexes: list[int]) -> Iterator[Message]:
        for page_index, group in itertools.groupby(
            indexes, lambda index: index // PAGE_SIZE
        ):
            page = self._fetch_page(tree, page_index)
            yield from (page[index % PAGE_SIZE] for index in group)

    def _find_model(self, table: str, model_index: int, recalls: list[Message]) -> str:
        problem = "too few sites had published or the first fit had not finished"
        if model_index >= 0:
            tree = self._pin.get_tree()
            (model,) = self._fetch_entries(tree, [model_index])
            later_recalls = [
                recall for recall in recalls if recall["index"] > model_index
            ]
            sources = self._fetch_entries(tree, model["source_indexes"])
            if not later_recalls or not any(
                _find_recall(source, later_recalls) for source in sources
            ):
                return str(model["file_digest"])
            problem = "its model was not yet refitted after a recall"
        raise CirrusError(
            f"version {self.number} has no consensus view of table {table!r}, because "
            f"{problem}; use a later version, or view='published'",
            "not_ready",
        )


def _find_recall(batch: Message, recalls: list[Message]) -> Message | None:
    for recall in recalls:
        # Every recall names a site, and this comparison rejects most of them quickly.
        if recall["site"] == batch["site"] and _is_recalled(batch, recall):
            return recall
    return None


def _is_recalled(batch: Message, recall: Message) -> bool:
    is_selected = all(
        batch[name] == recall[name] for name in RECALL_SELECTORS if name in recall
    )
    return is_selected and batch["index"] < recall["index"]


def _filter_sites(
    batches: Iterable[Message], sites: Collection[str], max_count: int | None
) -> list[Message]:
    """Return the first `max_count` batches of `sites`, each of which must have published."""
    selected: list[Message] = []
    publishers: set[str] = set()
    for batch in batches:
        publishers.add(batch["site"])
        if batch["site"] in sites and len(selected) != max_count:
            selected.append(batch)
        if len(selected) == max_count and publishers.issuperset(sites):
            break
    if not publishers.issuperset(sites):
        raise ValueError(
            f"sites is {sites!r}; expected a subset of {sorted(publishers)}"
        )
    return selected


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
    a recall. The latest version then waits for the models of `tables`. By default it
    waits at its first use: for that view's model, or for all if the use is no view.
    """
    state = PoolState(Transport(Path(profile_directory).expanduser().resolve()))
    needs_coordinators = number is None or not state.transport.storage_addresses
    timeout = RETRY_TIMEOUT_SECONDS if needs_coordinators else OPTIONAL_CALL_SECONDS
    pending_tables = []
    try:
        state.refresh_directory(timeout)
        if number is None:
            pending_tables = list_pending_tables(state, {})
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
    version = Version(state, tree, cache, pending_tables)
    if tables is not None:
        for table in tables:
            version._require_table(table)
        version._pin.get_tree(tables)
    return version
