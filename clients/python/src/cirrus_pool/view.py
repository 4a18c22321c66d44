"""Reads the rows of one table of one version."""

import functools
import hashlib
import json
import math
import os
import time
import warnings
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING, Any, overload

import pyarrow as pa
import pyarrow.parquet as pq
from tqdm.auto import tqdm

from .bridge import Message, call_reader
from .errors import RecallWarning, WithheldClassWarning

if TYPE_CHECKING:
    import pandas as pd

# The number of entries that one call lists.
LISTING_SIZE = 4096
# A list of this many entries takes about 50 MiB.
MAX_LISTED_BATCH_COUNT = 32_768
# More concurrent reads than this only use more memory.
MAX_THREAD_COUNT = 8
# A long read asks for new recalls this often.
RECALL_CHECK_INTERVAL_SECONDS = 60


def create_executor() -> ThreadPoolExecutor:
    """Return an executor with a thread for each core that a read can occupy."""
    if hasattr(os, "sched_getaffinity"):
        core_count = len(os.sched_getaffinity(0))
    else:
        core_count = os.cpu_count() or 1
    # Downloads wait for the network, so even one core has several.
    return ThreadPoolExecutor(min(max(core_count, 4), MAX_THREAD_COUNT))


class View:
    """A fixed sequence of batches, from `Version.open_view`. It can be pickled."""

    # A pickle omits these, so that the process that loads it asks and warns again.
    _recall_check_time = -math.inf
    _issued_warnings: frozenset[str] = frozenset()

    def __init__(
        self,
        context: Message,
        description: Message,
        schema: Message,
        columns: Sequence[str] | None,
    ) -> None:
        self.version_number: int = context["number"]
        self.schema = schema
        # The number of the schema's revision, from 1.
        self.revision: int = description.get("revision", 1)
        # None selects all columns.
        self.columns = columns
        self.batch_count: int = description["batch_count"]
        self.row_count: int = description["row_count"]
        # None for the published view.
        self.model_digest: str | None = description.get("model_digest")
        # The `name`, `prediction_name` and `class_count` of each. A number has no classes.
        self.outcomes: list[Message] = description.get("outcomes", [])
        self._context = context

        names = [column["name"] for column in schema["columns"]]
        if self.model_digest:
            names += [outcome["prediction_name"] for outcome in self.outcomes]
        if columns is not None and not set(names).issuperset(columns):
            raise ValueError(f"columns is {columns!r}; expected a subset of {names}")
        if not self.batch_count:
            raise ValueError(
                f"version {self.version_number} has no selected batch of table {schema['name']!r}"
            )
        for message in description.get("class_warnings", ()):
            warnings.warn(message, WithheldClassWarning, stacklevel=3)
        self._issue_warnings(description["warnings"])

    def __getstate__(self) -> dict[str, Any]:
        omitted = ("_recall_check_time", "_issued_warnings")
        return {
            name: value for name, value in vars(self).items() if name not in omitted
        }

    def warn_of_recalls(self, max_age_seconds: float = 0) -> None:
        """Ask for new recalls, unless the last answer is younger than `max_age_seconds`."""
        if time.monotonic() - self._recall_check_time >= max_age_seconds:
            # Concurrent reads do not repeat the call.
            self._recall_check_time = time.monotonic()
            self._issue_warnings(self.call_reader("list_warnings"))

    def _issue_warnings(self, messages: list[str] | None) -> None:
        for message in messages or ():
            if message not in self._issued_warnings:
                # The listed batches lack the new recall.
                vars(self).pop("_batches", None)
                # If a filter makes this an error, the next read raises it again.
                self._recall_check_time = -math.inf
                warnings.warn(message, RecallWarning, stacklevel=4)
                self._issued_warnings |= {message}
        self._recall_check_time = time.monotonic()

    def call_reader(
        self,
        call: str,
        allocate_payload: Callable[[int], memoryview] | None = None,
        **arguments: Any,
    ) -> Any:
        """Make one of the Go client's calls on this view."""
        return call_reader(self._context | arguments | {"call": call}, allocate_payload)

    def compute_digest(self) -> str:
        """Return a digest of what selects the rows. A restore that renames the pool keeps it."""
        _, _, number_and_root = self._context["citation"].partition("/")
        document = json.dumps([number_and_root, self._context["selection"]])
        return hashlib.sha256(document.encode()).hexdigest()

    @property
    def batches(self) -> Sequence[Message]:
        """The log entry of each batch: site, generator_id, row_count, recall and more."""
        return self._batches

    @functools.cached_property
    def _batches(self) -> Sequence[Message]:
        batches = PagedBatches(self)
        return list(batches) if len(batches) <= MAX_LISTED_BATCH_COUNT else batches

    def read_batch(self, batch: Message) -> pa.Table:
        """Return the verified rows of one of `batches`."""
        return self.open_file(batch).read(self.columns, use_threads=False)

    def open_file(self, batch: Message) -> pq.ParquetFile:
        """Return the Parquet file of one of `batches`, with categories as dictionaries."""
        self.warn_of_recalls(RECALL_CHECK_INTERVAL_SECONDS)
        content: pa.Buffer = None

        def allocate_payload(size: int) -> memoryview:
            nonlocal content
            content = pa.allocate_buffer(size)
            return memoryview(content)

        self.call_reader("read_file", allocate_payload, batch=batch)
        categories = [
            column["name"]
            for column in self.schema["columns"]
            if column["type"] == "category"
        ]
        return pq.ParquetFile(content, read_dictionary=categories)

    def to_arrow(self) -> pa.Table:
        """Return all rows, in log order. Progress is shown on a terminal."""
        self.warn_of_recalls()
        with create_executor() as executor:
            tables = executor.map(self.read_batch, self.batches)
            return pa.concat_tables(
                tqdm(
                    tables,
                    total=len(self.batches),
                    unit="batch",
                    disable=None,
                    leave=False,
                )
            )

    def to_pandas(self) -> "pd.DataFrame":
        """Return all rows, in log order. Integer columns have the nullable type Int64."""
        import pandas as pd  # Training jobs do not need this slow import.

        return self.to_arrow().to_pandas(types_mapper={pa.int64(): pd.Int64Dtype()}.get)


class PagedBatches(Sequence[Message]):
    """The batches of a view, which it downloads on access."""

    def __init__(self, view: View) -> None:
        self._view = view

    def __len__(self) -> int:
        return self._view.batch_count

    def __iter__(self) -> Iterator[Message]:
        for start in range(0, len(self), LISTING_SIZE):
            listed = self._view.call_reader(
                "list_batches", start=start, count=LISTING_SIZE
            )
            yield from map(_add_recall_key, listed)

    @overload
    def __getitem__(self, key: int) -> Message: ...
    @overload
    def __getitem__(self, key: slice) -> list[Message]: ...
    def __getitem__(self, key: int | slice) -> Message | list[Message]:
        selected = range(len(self))[key]
        positions = list(selected) if isinstance(selected, range) else [selected]
        locations = self._view.call_reader("locate_batches", positions=positions)
        found = self._view.call_reader("get_batches", locations=locations)
        batches = list(map(_add_recall_key, found))
        return batches if isinstance(selected, range) else batches[0]


def _add_recall_key(batch: Message) -> Message:
    batch.setdefault("recall", None)
    return batch
