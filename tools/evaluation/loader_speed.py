"""Times the Python client against Hugging Face `datasets` on the same Parquet files."""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import cirrus_pool
import datasets
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import torch
from cirrus_pool.shuffle import WINDOW_BATCH_COUNT
from cirrus_pool.torch import PoolDataset

MINIBATCH_SIZE = 256
RUN_COUNT = 3
RUN_SECONDS = 3


def measure_rate(load: Callable[[], Iterable[int]]) -> int:
    """Return the rows per second over RUN_SECONDS of successive epochs."""
    start, total = time.perf_counter(), 0
    while True:
        for row_count in load():
            total += row_count
            if (elapsed := time.perf_counter() - start) > RUN_SECONDS:
                return round(total / elapsed)


def convert_features(table: pa.Table) -> torch.Tensor:
    """Return a minibatch's numeric columns or pixels as a tensor.

    This favors `datasets`: it skips categories and labels, and copies no pixel.
    """
    if "image" in table.column_names:
        chunks = table["image"].chunks
        images = chunks[0] if len(chunks) == 1 else pa.concat_arrays(chunks)
        pixels = np.frombuffer(images.buffers()[2], np.uint8)
        offsets = np.frombuffer(images.buffers()[1], np.int32)[images.offset :]
        return torch.from_numpy(
            pixels[offsets[0] : offsets[len(images)]].reshape(len(images), -1)
        )
    columns = [
        column.to_numpy()
        for column in table.columns
        if pa.types.is_primitive(column.type)
    ]
    return torch.from_numpy(np.stack(columns, axis=1, dtype=np.float32))


def shuffle_windows(windows: Iterable[pa.Table]) -> Iterable[torch.Tensor]:
    """Shuffle by hand, which is the fastest way found to get shuffled tensors from `datasets`."""
    for window in windows:
        features = convert_features(window)
        for rows in torch.randperm(len(features)).split(MINIBATCH_SIZE):
            yield features.index_select(0, rows)


def list_loaders(
    view: cirrus_pool.View, directory: Path
) -> dict[str, Callable[[], Iterable[int]]]:
    """Return each loader as a function that yields the row count of every minibatch."""
    # `datasets` has no fixed-size binary type.
    schema = pa.schema(
        field.with_type(pa.binary()) if field.name == "image" else field
        for field in pq.read_schema(next(directory.iterdir()))
    )
    stream = datasets.load_dataset(
        "parquet",
        data_dir=str(directory),
        split="train",
        streaming=True,
        features=datasets.Features.from_arrow_schema(schema),
    )
    shuffled, label = stream.shuffle(seed=0), view.schema["label"]
    return {
        "cirrus, shuffled tensors": lambda: (
            len(rows["label"]) for rows in PoolDataset(view, MINIBATCH_SIZE)
        ),
        "datasets, shuffled tensors": lambda: (
            len(rows[label])
            for rows in shuffled.with_format("torch").iter(MINIBATCH_SIZE)
        ),
        "datasets, Arrow to tensors, shuffled by hand": lambda: map(
            len,
            shuffle_windows(
                stream.with_format("arrow").iter(
                    WINDOW_BATCH_COUNT * view.batches[0]["row_count"]
                )
            ),
        ),
        "datasets, unshuffled Arrow to tensors": lambda: (
            len(convert_features(rows))
            for rows in stream.with_format("arrow").iter(MINIBATCH_SIZE)
        ),
        "cirrus, Arrow": lambda: (len(view.to_arrow()) for _ in range(1)),
        "datasets, Arrow": lambda: map(
            len, stream.with_format("arrow").iter(view.batches[0]["row_count"])
        ),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", required=True)
    parser.add_argument("--table", required=True)
    parser.add_argument("--max-batches", type=int, default=64)
    parser.add_argument("--cores", type=int, default=4)
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-options.cores :])
    pa.set_cpu_count(options.cores)
    torch.set_num_threads(1)

    with tempfile.TemporaryDirectory() as directory:
        version = cirrus_pool.open_version(
            options.profile, cache_directory=Path(directory, "cache")
        )
        view, files = (
            version.open_view(options.table, max_batch_count=options.max_batches),
            Path(directory, "files"),
        )
        view.to_arrow()
        flags = {
            "profile": options.profile,
            "table": options.table,
            "max-batches": options.max_batches,
            "version": version.number,
            "view": "consensus",
            "output": files,
        }
        subprocess.run(
            [
                "bin/cirrus",
                "pool",
                "pull",
                *(f"--{name}={value}" for name, value in flags.items()),
            ],
            check=True,
        )
        loaders = list_loaders(view, files)
        runs = [
            {name: measure_rate(load) for name, load in loaders.items()}
            for _ in range(RUN_COUNT)
        ]
    print(json.dumps({name: [run[name] for run in runs] for name in loaders}))


if __name__ == "__main__":
    main()
