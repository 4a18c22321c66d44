"""Reads the rows of one table of one version."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import TYPE_CHECKING

import pyarrow as pa
import pyarrow.parquet as pq
from tqdm.auto import tqdm

from .batches import PagedBatches
from .compact import expand_file
from .files import FileCache
from .log import THREAD_COUNT
from .transport import Message, Transport

if TYPE_CHECKING:
    import pandas as pd

PROBABILITIES_COLUMN = "label_probabilities"


@dataclass(repr=False)
class View:
    """A fixed list of batches, from `Version.open_view`. It can be pickled."""

    version_number: int
    schema: Message
    # Each is a log entry: site, generator_id, row_count, recall and more.
    batches: Sequence[Message]
    # None for the published view.
    model_digest: str | None
    # None selects all columns.
    columns: Sequence[str] | None
    _transport: Transport
    _cache: FileCache

    def __post_init__(self) -> None:
        names = [column["name"] for column in self.schema["columns"]]
        if self.model_digest:
            names.append(PROBABILITIES_COLUMN)
        if self.columns is not None and not set(names).issuperset(self.columns):
            raise ValueError(
                f"columns is {self.columns!r}; expected a subset of {names}"
            )
        if not self.batches:
            raise ValueError(
                f"version {self.version_number} has no selected batch of table {self.schema['name']!r}"
            )

    @property
    def row_count(self) -> int:
        """The number of rows in all batches."""
        if isinstance(self.batches, PagedBatches):
            return self.batches.row_count
        return sum(batch["row_count"] for batch in self.batches)

    def read_batch(self, batch: Message) -> pa.Table:
        """Return one of `batches`, verified, from the cache or the exchange."""
        return self.open_file(batch).read(self.columns, use_threads=False)

    def open_file(self, batch: Message) -> pq.ParquetFile:
        """Return the Parquet file of one of `batches`, with categories as dictionaries."""
        content = self._cache.read_file(
            f"{batch['file_digest']}-{self.model_digest or 'published'}",
            lambda: self._download_file(batch),
        )
        categories = [
            column["name"]
            for column in self.schema["columns"]
            if column["type"] == "category"
        ]
        return pq.ParquetFile(content, read_dictionary=categories)

    def _download_file(self, batch: Message) -> bytes:
        content = self._transport.download_file(batch["file_digest"], self.model_digest)
        return content if self.model_digest else expand_file(self.schema, content)

    def to_arrow(self) -> pa.Table:
        """Return all rows, in log order. Progress is shown on a terminal."""
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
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
