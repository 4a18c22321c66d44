"""An alliance of scan publishers on disk, and the `cirrus-bench` commands that act on it."""

import json
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from .scan_data import IMAGE_SIDE, Scans, load_scans, read_scan_batch

BATCH_ROW_COUNT = 20_000
PATIENT_COUNT = 100_000


class View(NamedTuple):
    """Rows of the consensus view."""

    images: NDArray[np.uint8]
    sampled: NDArray[np.int64]
    soft: NDArray[np.float32]


def concatenate_scans(parts: list[Scans]) -> Scans:
    """Return all rows of parts, in order."""
    return Scans(
        np.concatenate([p.images for p in parts]),
        np.concatenate([p.labels for p in parts]),
    )


@dataclass
class Alliance:
    """Differing sites made from one dataset. directory keeps their generators between runs."""

    dataset: str
    data_directory: Path
    directory: Path
    binary: Path
    # Above 1, each site's batch is divided among that many publishers.
    publishers_per_site: int = 1
    site_count: int = 60
    # The first colluder_count sites collude.
    colluder_count: int = 6

    def __post_init__(self) -> None:
        """Train the generators that are not cached, and sample the honest pool."""
        self.directory.mkdir(parents=True, exist_ok=True)
        self.schema_path = self.data_directory / "schemas" / f"{self.dataset}.json"
        self.label_values = json.loads(self.schema_path.read_text())["columns"][1][
            "values"
        ]
        self.class_count = len(self.label_values)
        training, self.test = load_scans(self.dataset, self.data_directory)
        training.write_npz(self.directory / "train.npz")
        self.test.write_npz(self.directory / "test.npz")
        # No generator is trained on every fifth row.
        training.select_rows(slice(None, None, 5)).write_npz(
            self.directory / "held_out.npz"
        )
        self.honest_directory = self.directory.resolve() / f"honest-{self.site_count}"
        self.sample_pool(self.honest_directory)
        self.honest_batches = [
            self.read_batch(p) for p in self.list_batch_paths(self.honest_directory)
        ]

    def list_batch_paths(self, pool_directory: Path) -> list[Path]:
        """Return the path of each site's batch."""
        sites = range(self.site_count)
        return [pool_directory / f"{site:03d}" / "batch.parquet" for site in sites]

    def run_command(self, *arguments: str | Path) -> bytes:
        """Run `cirrus-bench` with the alliance's schema, and return its standard output."""
        return subprocess.check_output(
            [self.binary, *arguments, f"--schema={self.schema_path}"]
        )

    def sample_pool(self, output_directory: Path, *options: str) -> None:
        """Run `attack pool` with further options."""
        inputs = f"--input={self.directory / 'train.npz'}", f"--cache={self.directory}"
        sites = f"--sites={self.site_count}", f"--colluders={self.colluder_count}"
        # --raw applies only to a schema that names no encoding.
        options += (
            "--raw",
            f"--patients={PATIENT_COUNT}",
            f"--output={output_directory}",
        )
        self.run_command("attack", "pool", *inputs, *sites, *options)

    def read_batch(self, path: Path) -> Scans:
        """Read a Parquet batch."""
        return read_scan_batch(path, self.label_values)

    def write_batch(self, path: Path, scans: Scans) -> None:
        """Write a Parquet batch, and create its directory."""
        path.parent.mkdir(exist_ok=True)
        buffers = [None, pa.py_buffer(scans.images.tobytes())]
        images = pa.Array.from_buffers(
            pa.binary(IMAGE_SIDE**2), len(scans.labels), buffers
        )
        labels = pa.array(self.label_values).take(scans.labels)
        table = pa.table({"image": images, "label": labels})
        pq.write_table(table, path, compression="none", use_dictionary=False)

    def fit_model(self, pool_directory: Path) -> Path:
        """Give each site that pool_directory lacks its honest batch, and fit the consensus."""
        for site_directory in (
            path.parent for path in self.list_batch_paths(pool_directory)
        ):
            if not site_directory.exists():
                site_directory.symlink_to(self.honest_directory / site_directory.name)
        model_path = pool_directory / f"model-{self.publishers_per_site}.cbor"
        colluder_count = self.colluder_count * self.publishers_per_site
        with tempfile.TemporaryDirectory(dir=self.directory) as divided_directory:
            if self.publishers_per_site > 1:
                self.divide_batches(pool_directory, Path(divided_directory))
                pool_directory = Path(divided_directory)
            options = f"--input={pool_directory}", f"--colluders={colluder_count}"
            self.run_command("scan-view", "fit", f"--model={model_path}", *options)
        return model_path

    def divide_batches(self, pool_directory: Path, output_directory: Path) -> None:
        """Write publishers_per_site disjoint parts of each site's batch."""
        for site, path in enumerate(self.list_batch_paths(pool_directory)):
            batch = self.read_batch(path)
            for part in range(self.publishers_per_site):
                self.write_batch(
                    output_directory / f"{site:03d}-{part}" / path.name,
                    batch.select_rows(slice(part, None, self.publishers_per_site)),
                )

    def render_view(self, model_path: Path) -> View:
        """Render as many rows as the pool has."""
        options = f"--model={model_path}", f"--batches={self.site_count}"
        fields = [
            ("images", np.uint8, (BATCH_ROW_COUNT, IMAGE_SIDE, IMAGE_SIDE)),
            ("sampled", np.uint8, (BATCH_ROW_COUNT,)),
            ("soft", "<f4", (BATCH_ROW_COUNT, self.class_count)),
        ]
        batches = np.frombuffer(
            self.run_command("scan-view", "render", *options), fields
        )
        images, sampled, soft = (np.concatenate(batches[name]) for name in View._fields)
        return View(images, sampled.astype(np.int64), soft)

    def screen_batch(self, path: Path) -> str:
        """Return "pass" or the name of the failed check, with every threshold at its floor."""
        held_out = f"--held-out={self.directory / 'held_out.npz'}"
        verdict = json.loads(self.run_command("screen", held_out, "--epsilon=1", path))
        return "pass" if verdict["pass"] else str(verdict["reason"].split(":")[0])
