"""Downloads and verifies the pages of the pool log."""

import itertools
import json
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from .merkle import PAGE_SIZE, Tree, verify_page
from .transport import Message, Transport

THREAD_COUNT = 8


@dataclass
class Log:
    """The entries of `tree`."""

    transport: Transport
    tree: Tree

    def list_entries(self) -> Iterator[Message]:
        """Yield all entries, in order."""
        return read_pages(self.fetch_page, range(-(-self.tree.size // PAGE_SIZE)))

    def fetch_entries(self, indexes: list[int]) -> Iterator[Message]:
        """Yield the entries at the sorted `indexes`."""
        for page_index, group in itertools.groupby(
            indexes, lambda index: index // PAGE_SIZE
        ):
            page = self.fetch_page(page_index)
            yield from (page[index % PAGE_SIZE] for index in group)

    def fetch_page(self, page_index: int) -> list[Message]:
        """Return the entries of one page."""
        request = {"version": self.tree.size, "start": page_index * PAGE_SIZE}
        page = self.transport.call_storage("get-page", request)
        verify_page(self.tree, page_index, page["leaves"], page["proof"] or [])
        # The entries of one document share their keys, which are half of their memory.
        entries: list[Message] = json.loads(f"[{','.join(page['leaves'])}]")
        return entries


def read_pages(
    fetch_page: Callable[[int], list[Message]], page_indexes: Sequence[int]
) -> Iterator[Message]:
    """Yield the entries of each page, in order."""
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        start = 0
        while start < len(page_indexes):
            # The read-ahead grows, so that a caller who stops early wastes little.
            stop = start + min(start + 1, THREAD_COUNT)
            for entries in executor.map(fetch_page, page_indexes[start:stop]):
                yield from entries
            start = stop
