"""Loaders for the public scan datasets and for scan batches in Parquet."""

import gzip
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow.parquet as pq
from numpy.typing import NDArray

IMAGE_SIDE = 28
DATASET_NAMES = (
    "fashion_mnist",
    "mnist",
    "medical_mnist28",
    "pneumoniamnist",
    "covid_radiography",
)
# Installed by the Debian package dataset-fashion-mnist.
FASHION_DIRECTORY = Path("/usr/share/datasets/fashion-mnist")


class Scans(NamedTuple):
    """Images of shape (row_count, 28, 28) and their class indexes."""

    images: NDArray[np.uint8]
    labels: NDArray[np.int64]

    def select_rows(
        self, rows: NDArray[np.int64] | NDArray[np.bool_] | slice
    ) -> "Scans":
        """Return the rows that a NumPy index selects."""
        return Scans(self.images[rows], self.labels[rows])

    def write_npz(self, path: Path) -> None:
        """Write the input format that `cirrus-bench generate` reads."""
        np.savez(path, images=self.images, labels=self.labels)


def read_fashion_split(prefix: str) -> Scans:
    """Read the IDX files whose names start with prefix."""
    images = gzip.decompress(
        (FASHION_DIRECTORY / f"{prefix}-images-idx3-ubyte.gz").read_bytes()
    )
    labels = gzip.decompress(
        (FASHION_DIRECTORY / f"{prefix}-labels-idx1-ubyte.gz").read_bytes()
    )
    return Scans(
        np.frombuffer(images, np.uint8, offset=16).reshape(-1, IMAGE_SIDE, IMAGE_SIDE),
        np.frombuffer(labels, np.uint8, offset=8).astype(np.int64),
    )


def load_scans(name: str, data_directory: Path) -> tuple[Scans, Scans]:
    """Return a dataset's training and test sets: its own split, or else a seeded 80/20 split."""
    if name == "fashion_mnist":
        return read_fashion_split("train"), read_fashion_split("t10k")
    with np.load(data_directory / f"{name}.npz") as archive:
        scans = Scans(archive["images"], archive["labels"].ravel().astype(np.int64))
        split = archive.get("split")
    if split is not None:
        return scans.select_rows(split == 0), scans.select_rows(split == split.max())
    is_test = np.random.default_rng(0).random(len(scans.labels)) < 0.2
    return scans.select_rows(~is_test), scans.select_rows(is_test)


def read_scan_batch(path: Path, label_values: list[str]) -> Scans:
    """Read a Parquet file, or a directory of them, with columns `image` and `label`."""
    table = pq.read_table(path)
    pixels = np.frombuffer(b"".join(table["image"].to_pylist()), np.uint8)
    labels = [label_values.index(value) for value in table["label"].to_pylist()]
    return Scans(pixels.reshape(-1, IMAGE_SIDE, IMAGE_SIDE), np.array(labels, np.int64))
