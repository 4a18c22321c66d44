"""Times shuffled tensors from the Python client, and from Hugging Face `datasets` on local files.

Each run is a new process on the same cores. It opens its source and reads one epoch, and is
timed from after its imports. The client starts with an empty cache. `datasets` starts with
its files prepared, and in the page cache.
"""

import argparse
import json
import multiprocessing
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import cirrus_pool
import datasets
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import torch
from cirrus_pool.torch import PoolDataset

MINIBATCH_SIZE = 256
RUN_COUNT = 3
# The client mixes this many rows at a time.
WINDOW_ROW_COUNT = 160_000
# A slower loader is timed on the rows that it has read by then.
MAX_RUN_SECONDS = 10

Minibatch = dict[str, torch.Tensor]
Loader = Callable[[argparse.Namespace, Path], Iterable[Minibatch]]


def load_from_pool(options: argparse.Namespace, _: Path) -> Iterator[Minibatch]:
    with tempfile.TemporaryDirectory() as cache_directory:
        version = cirrus_pool.open_version(
            options.profile, options.version, cache_directory=cache_directory
        )
        view = version.open_view(options.table, max_batch_count=options.max_batches)
        yield from PoolDataset(view, MINIBATCH_SIZE)


def convert_table(table: pa.Table) -> Minibatch:
    """Return the tensors that the client yields, without a copy where Arrow allows it."""
    tensors = {}
    for name, cells in zip(table.column_names, table.columns, strict=True):
        values = cells.chunk(0) if cells.num_chunks == 1 else cells.combine_chunks()
        if pa.types.is_fixed_size_list(values.type):
            array = values.flatten().to_numpy().reshape(len(table), -1)
        else:
            array = values.to_numpy()
        tensors[name] = torch.from_numpy(array)
    return tensors


def shuffle_windows(windows: Iterable[Minibatch]) -> Iterator[Minibatch]:
    for window in windows:
        for rows in torch.randperm(len(window["label"])).split(MINIBATCH_SIZE):
            yield {name: cells.index_select(0, rows) for name, cells in window.items()}


def encode_table(table: pa.Table, schema: dict) -> dict[str, np.ndarray]:
    """Return the client's arrays for rows of a Parquet file."""
    arrays = {}
    for column in schema["columns"]:
        cells = table[column["name"]]
        if column["type"] == "image":
            images = cells.combine_chunks().cast(pa.binary(784))
            pixels = np.frombuffer(images.buffers()[1], np.uint8).reshape(-1, 784)
            arrays[column["name"]] = pixels[images.offset :][: len(table)]
            continue
        if column["type"] == "category":
            cells = pc.index_in(cells, pa.array(column["values"]))
        arrays[column["name"]] = cells.to_numpy()
    labels = arrays.pop(schema["label"]).astype(np.int64)
    if schema["kind"] == "scan":
        (features,) = arrays.values()
    else:
        features = np.stack(list(arrays.values()), axis=1, dtype=np.float32)
    probabilities = pc.list_flatten(table["label_probabilities"]).to_numpy()
    return {
        "features": features,
        "label": labels,
        "label_probabilities": probabilities.reshape(len(table), -1),
    }


def load_parquet(_: argparse.Namespace, directory: Path) -> Iterator[Minibatch]:
    """Stream the pulled files in the `arrow` format, and convert and shuffle by hand."""
    schema = json.loads((directory / "schema.json").read_text())
    # `datasets` has no fixed-size binary type.
    fields = pa.schema(
        field.with_type(pa.binary()) if field.name == "image" else field
        for field in pq.read_schema(next((directory / "parquet").iterdir()))
    )
    stream = datasets.load_dataset(
        "parquet",
        data_dir=str(directory / "parquet"),
        split="train",
        streaming=True,
        features=datasets.Features.from_arrow_schema(fields),
    )
    tables = stream.with_format("arrow").iter(WINDOW_ROW_COUNT)
    windows = (encode_table(table, schema) for table in tables)
    return shuffle_windows(
        {name: torch.from_numpy(array) for name, array in window.items()}
        for window in windows
    )


def load_columns(_: argparse.Namespace, directory: Path) -> Iterator[Minibatch]:
    """Map the same columns from the library's Arrow files, and convert and shuffle by hand."""
    schema = json.loads((directory / "schema.json").read_text())
    stored = datasets.load_from_disk(directory / "columns").with_format("arrow")
    windows = (encode_table(table, schema) for table in stored.iter(WINDOW_ROW_COUNT))
    return shuffle_windows(
        {name: torch.from_numpy(array) for name, array in window.items()}
        for window in windows
    )


def load_tensors(_: argparse.Namespace, directory: Path) -> Iterable[Minibatch]:
    """Map Arrow files that already hold the tensors, with the library's own shuffle and format."""
    stored = datasets.load_from_disk(directory / "tensors")
    shuffled = stored.shuffle(seed=0, keep_in_memory=True).with_format("torch")
    minibatches: Iterable[Minibatch] = shuffled.iter(MINIBATCH_SIZE)
    return minibatches


def load_tensors_by_hand(_: argparse.Namespace, directory: Path) -> Iterator[Minibatch]:
    """Map those files, and shuffle by hand. This leaves the library almost nothing to do."""
    stored = datasets.load_from_disk(directory / "tensors").with_format("arrow")
    return shuffle_windows(map(convert_table, stored.iter(WINDOW_ROW_COUNT)))


LOADERS: dict[str, Loader] = {
    "cirrus": load_from_pool,
    "datasets, Parquet, by hand": load_parquet,
    "datasets, Arrow columns, by hand": load_columns,
    "datasets, Arrow tensors, shuffle() and torch format": load_tensors,
    "datasets, Arrow tensors, by hand": load_tensors_by_hand,
}


def prepare_files(options: argparse.Namespace, directory: Path) -> None:
    """Store the view's rows in each form that a loader reads."""
    version = cirrus_pool.open_version(options.profile, options.version, cache_bytes=0)
    schema = version.schemas[options.table]
    (directory / "schema.json").write_text(json.dumps(schema))
    flags = [
        f"--profile={options.profile}",
        f"--table={options.table}",
        f"--max-batches={options.max_batches}",
        f"--version={options.version}",
        f"--output={directory / 'parquet'}",
    ]
    subprocess.run(["bin/cirrus", "pool", "pull", *flags], check=True)
    table = pq.read_table(directory / "parquet")
    tensors = {
        name: pa.FixedSizeListArray.from_arrays(array.ravel(), array.shape[1])
        if array.ndim == 2
        else array
        for name, array in encode_table(table, schema).items()
    }
    fields = [
        field.with_type(pa.binary()) if field.name == "image" else field
        for field in table.schema
    ]
    datasets.disable_progress_bars()
    datasets.config.DEFAULT_MAX_BATCH_SIZE = WINDOW_ROW_COUNT
    for name, content in {
        "columns": table.cast(pa.schema(fields)),
        "tensors": pa.table(tensors),
    }.items():
        stored = datasets.Dataset(content, fingerprint=name)
        stored.save_to_disk(directory / name, num_shards=1)


def measure_rate(name: str, options: argparse.Namespace, directory: Path) -> int:
    """Return the rows per second of one epoch."""
    pa.set_cpu_count(options.cores)
    torch.set_num_threads(1)
    start = time.perf_counter()
    row_count = 0
    for minibatch in LOADERS[name](options, directory):
        row_count += len(minibatch["label"])
        if time.perf_counter() - start > MAX_RUN_SECONDS:
            break
    return round(row_count / (time.perf_counter() - start))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", required=True)
    parser.add_argument("--table", required=True)
    parser.add_argument("--version", type=int)
    parser.add_argument("--max-batches", type=int, default=64)
    parser.add_argument("--cores", type=int, default=4)
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-options.cores :])
    options.version = cirrus_pool.open_version(options.profile, options.version).number

    rates: dict[str, list[int]] = {name: [] for name in LOADERS}
    context = multiprocessing.get_context("spawn")
    with (
        tempfile.TemporaryDirectory() as directory,
        ProcessPoolExecutor(1, context, max_tasks_per_child=1) as executor,
    ):
        executor.submit(prepare_files, options, Path(directory)).result()
        for name in list(LOADERS) * RUN_COUNT:
            run = executor.submit(measure_rate, name, options, Path(directory))
            rates[name].append(run.result())
    print(json.dumps(rates))


if __name__ == "__main__":
    main()
