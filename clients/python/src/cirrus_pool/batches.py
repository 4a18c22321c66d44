"""Selects the batches of a view, and lists them in bounded memory."""

import bisect
import itertools
from array import array
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import overload

from .log import Log, read_pages
from .merkle import PAGE_SIZE
from .transport import Message

RECALL_SELECTORS = ("site", "table", "generator_id", "release_id")
# A list of this many entries takes about 50 MiB.
MAX_LISTED_BATCH_COUNT = 32_768


@dataclass
class Selection:
    """The batches of one table of `log`."""

    log: Log
    table: str
    sites: Collection[str] | None
    recalls: list[Message]
    # The batches that these recalls cover are omitted.
    effective_recalls: list[Message]

    def list_batches(self, max_count: int | None) -> Iterator[Message]:
        """Yield the first `max_count` batches. Each of `sites` must have published."""
        batch_count, publishers = 0, set()
        for batch in self._select_table(self.log.list_entries()):
            publishers.add(batch["site"])
            if self._includes_site(batch) and batch_count != max_count:
                batch_count += 1
                yield batch
            if batch_count == max_count and publishers.issuperset(self.sites or ()):
                return
        if not publishers.issuperset(self.sites or ()):
            raise ValueError(
                f"sites is {self.sites!r}; expected a subset of {sorted(publishers)}"
            )

    def fetch_page(self, page_index: int) -> list[Message]:
        """Return the selected batches of one page of the log."""
        batches = self._select_table(self.log.fetch_page(page_index))
        return list(filter(self._includes_site, batches))

    def _includes_site(self, batch: Message) -> bool:
        return self.sites is None or batch["site"] in self.sites

    def _select_table(self, entries: Iterable[Message]) -> Iterator[Message]:
        return (
            {**entry, "recall": find_recall(entry, self.recalls)}
            for entry in entries
            if entry["kind"] == "batch"
            and entry["table"] == self.table
            and not find_recall(entry, self.effective_recalls)
        )


class PagedBatches(Sequence[Message]):
    """Keeps 16 bytes for each page of the log, and downloads a page when it is read."""

    def __init__(self, fetch_page: Callable[[int], list[Message]]) -> None:
        self.row_count = 0
        self._fetch_page, self._batch_count = fetch_page, 0
        # `_page_starts` holds the position of each page's first batch.
        self._page_indexes, self._page_starts = array("q"), array("q")
        self._cached_page: tuple[int, list[Message]] = (-1, [])

    def add_batch(self, batch: Message) -> None:
        """Extend the sequence by the next batch that `fetch_page` selects."""
        page_index = batch["index"] // PAGE_SIZE
        if not self._page_indexes or self._page_indexes[-1] != page_index:
            self._page_indexes.append(page_index)
            self._page_starts.append(self._batch_count)
        self._batch_count += 1
        self.row_count += batch["row_count"]

    def __len__(self) -> int:
        return self._batch_count

    def __iter__(self) -> Iterator[Message]:
        batches = read_pages(self._fetch_page, self._page_indexes)
        return itertools.islice(batches, len(self))

    @overload
    def __getitem__(self, key: int) -> Message: ...
    @overload
    def __getitem__(self, key: slice) -> list[Message]: ...
    def __getitem__(self, key: int | slice) -> Message | list[Message]:
        position = range(len(self))[key]
        if isinstance(position, range):
            return [self[index] for index in position]
        slot = bisect.bisect_right(self._page_starts, position) - 1
        cached_slot, page = self._cached_page
        if cached_slot != slot:
            page = self._fetch_page(self._page_indexes[slot])
            self._cached_page = slot, page
        return page[position - self._page_starts[slot]]


def collect_batches(
    selection: Selection, max_count: int | None
) -> tuple[Sequence[Message], Counter[str]]:
    """Return the selected batches, and the number of recalled ones for each reason."""
    listed, paged = [], PagedBatches(selection.fetch_page)
    recall_counts: Counter[str] = Counter()
    for batch in selection.list_batches(max_count):
        paged.add_batch(batch)
        if len(paged) <= MAX_LISTED_BATCH_COUNT:
            listed.append(batch)
        if batch["recall"]:
            recall_counts[batch["recall"]["reason"]] += 1
    return listed if len(listed) == len(paged) else paged, recall_counts


def find_recall(batch: Message, recalls: list[Message]) -> Message | None:
    """Return the first of `recalls` that covers `batch`."""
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
