"""Records the columns and values that `pool pull` writes, as pyarrow decodes them."""

import hashlib
import random
import shutil
import tempfile
import time
from pathlib import Path
from typing import Any

from .alliance import Alliance
from .api import retry_call
from .history import Json

# Stands for the digest of a column without a value.
NULL_COLUMN = "null"
# A refit runs at low priority, so it takes minutes on an overloaded machine.
MODEL_TIMEOUT_S = 600


def describe_file(content: bytes) -> Json:
    """Return the row count, and the digest of each column's values in the file's order."""
    # The other scenarios need only the standard library.
    import pyarrow.compute
    import pyarrow.csv
    import pyarrow.parquet

    def compute_digest(column: Any) -> str:
        if column.null_count == len(column):
            return NULL_COLUMN
        if pyarrow.types.is_nested(column.type):
            column = pyarrow.compute.list_flatten(column)
        text = pyarrow.BufferOutputStream()
        pyarrow.csv.write_csv(pyarrow.table({"values": column}), text)
        return hashlib.sha256(text.getvalue()).hexdigest()[:16]

    table = pyarrow.parquet.ParquetFile(pyarrow.BufferReader(content)).read(
        use_threads=False
    )
    columns = dict(zip(table.column_names, map(compute_digest, table.columns)))
    return {"row_count": table.num_rows, "columns": columns}


class TablePuller:
    """Pulls one table, and records the stored file of each batch that a published view returns."""

    def __init__(self, alliance: Alliance, table: str) -> None:
        self._alliance, self._table = alliance, table
        self._descriptions: dict[bytes, Json] = {}
        self._recorded_indexes: set[int] = set()

    def pull_view(self, stage: str, view: str, version: int, **flags: Any) -> list[int]:
        """Return the log indexes of the files. flags are those of `pool pull`."""
        alliance, start = self._alliance, time.monotonic()
        output_directory = Path(tempfile.mkdtemp(dir=alliance.directory))
        retry_call(
            lambda: alliance.binary.run_command(
                "pool pull",
                profile=alliance.reader,
                table=self._table,
                view=view,
                version=version,
                output=output_directory,
                **flags,
            )
        )
        files = [
            {"index": int(path.name[:10])} | self._describe_file(path.read_bytes())
            for path in sorted(output_directory.rglob("*.parquet"))
        ]
        shutil.rmtree(output_directory)
        alliance.recorder.record_event(
            "table_pull",
            start=start,
            stage=stage,
            table=self._table,
            view=view,
            version=version,
            flags=flags,
            files=files,
        )
        return [file["index"] for file in files]

    def record_stored_files(self, entries: list[Json]) -> None:
        client = self._alliance.create_client(self._alliance.reader)
        nodes = list(self._alliance.storage_nodes.values())

        def download_content(digest: str) -> bytes:
            path = f"/v1/files/{digest}"
            return retry_call(lambda: client.send_request(random.choice(nodes), path))[
                0
            ]

        for entry in entries:
            if entry["index"] not in self._recorded_indexes:
                self._recorded_indexes.add(entry["index"])
                content = download_content(entry["file_digest"])
                self._alliance.recorder.record_event(
                    "stored_file",
                    digest=hashlib.sha256(content).hexdigest(),
                    **self._describe_file(content),
                )

    def _describe_file(self, content: bytes) -> Json:
        digest = hashlib.sha256(content).digest()
        if digest not in self._descriptions:
            self._descriptions[digest] = describe_file(content)
        return self._descriptions[digest]
