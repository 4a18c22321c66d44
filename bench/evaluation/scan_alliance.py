"""An alliance of honest scan publishers on disk, and the consensus view of any pool."""

import json
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import cbor2
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import torch
from numpy.typing import NDArray
from scipy.fft import dct
from torch import nn

from .scan_data import IMAGE_SIDE, Scans, load_scans, read_scan_batch

BATCH_ROW_COUNT = PATIENT_COUNT = 20_000
VIEW_BATCH_COUNT = 3
SIMULATOR = "simulator"
SIMULATED_CLASSES = ["normal", "pneumonia", "effusion", "cardiomegaly"]
COSINES = dct(np.eye(IMAGE_SIDE), axis=0, norm="ortho").astype(np.float32)
# Each row is the image of one of the vote's features.
FEATURE_BASIS = torch.tensor(np.kron(COSINES[:14], COSINES[:14]))


class Voter(NamedTuple):
    """A publisher's network, and its distance from the vote over the median one."""

    network: nn.Module
    deviation: float


class View(NamedTuple):
    """Rows of a consensus view, the network that labeled them, and each publisher's voter."""

    images: NDArray[np.uint8]
    probabilities: NDArray[np.float32]
    vote: nn.Module
    voters: list[Voter]


def concatenate_scans(parts: list[Scans]) -> Scans:
    """Return all rows of parts, in order."""
    return Scans(
        np.concatenate([part.images for part in parts]),
        np.concatenate([part.labels for part in parts]),
    )


def dither_pixels(
    values: NDArray[np.float32], random: np.random.Generator
) -> NDArray[np.uint8]:
    """Round without bias, so that a shift of under one gray level survives."""
    dithered = np.floor(values + random.random(values.shape, np.float32))
    return dithered.clip(0, 255).astype(np.uint8)


def build_network(hidden: torch.Tensor, output: torch.Tensor) -> nn.Module:
    """Return a network for pixels from 0 to 1.

    Each layer's values are a row for each input, then the biases. hidden takes features in gray levels.
    """
    basis = FEATURE_BASIS * 255
    layers = []
    for values in hidden, output:
        parameters = values.view(len(basis) + 1, -1)
        layer = nn.Linear(basis.shape[1], parameters.shape[1])
        layer.load_state_dict(
            {"weight": parameters[:-1].T @ basis, "bias": parameters[-1]}
        )
        layers.append(layer)
        basis = torch.eye(parameters.shape[1])
    return nn.Sequential(nn.Flatten(), layers[0], nn.ReLU(), layers[1])


def load_vote(model_path: Path) -> nn.Module:
    """Return a model's stored network. No class may be withheld."""
    stored = cbor2.loads(model_path.read_bytes())[2]
    hidden, output = (
        torch.tensor(stored[name]["parameters"]) / 2 ** stored[name]["shift"]
        for name in ("hidden", "output")
    )
    # A stored feature has a unit of 8 gray levels, and a stored logit one of 1/256.
    hidden.view(len(FEATURE_BASIS) + 1, -1)[:-1] /= 8
    return build_network(hidden, output / 256)


def load_voters(path: Path) -> list[Voter]:
    """Read the file that `scan-view fit --voters` writes."""
    return [
        Voter(
            build_network(torch.tensor(voter["hidden"]), torch.tensor(voter["output"])),
            voter["deviation"],
        )
        for voter in json.loads(path.read_bytes())
    ]


@dataclass
class Alliance:
    """Sites whose generators are fitted at epsilon 1, and cached in directory.

    Sites of a public dataset resample overlapping images, with their own class mix, gain and offset.
    """

    dataset: str
    data_directory: Path
    directory: Path
    binary_directory: Path
    seed: int

    def __post_init__(self) -> None:
        """Load the test set, and write the schema."""
        self.directory.mkdir(parents=True, exist_ok=True)
        if self.dataset == SIMULATOR:
            self.label_values = SIMULATED_CLASSES
            self.test = concatenate_scans(
                [self.simulate_site(site, 500, self.seed + 1000) for site in range(10)]
            )
        else:
            self.training, self.test = load_scans(self.dataset, self.data_directory)
            self.label_values = [f"class{i}" for i in range(self.test.labels.max() + 1)]
        image = {"type": "image", "height": IMAGE_SIDE, "width": IMAGE_SIDE}
        label = {"type": "category", "values": self.label_values}
        schema = {
            "name": "scans",
            "kind": "scan",
            "one_row_per_patient": True,
            "label": "label",
            "columns": [{"name": "image", **image}, {"name": "label", **label}],
        }
        self.schema_path = self.directory / "schema.json"
        self.schema_path.write_text(json.dumps(schema))

    def run_bench(self, *arguments: str) -> bytes:
        """Run `cirrus-bench` with the alliance's schema, and return its standard output."""
        binary = self.binary_directory / "cirrus-bench"
        return subprocess.check_output(
            [binary, *arguments, f"--schema={self.schema_path}"]
        )

    def simulate_site(self, site: int, patient_count: int, seed: int) -> Scans:
        """Return simulated patients. Site 7 of every 20 is a children's hospital."""
        with tempfile.TemporaryDirectory(dir=self.directory) as directory:
            path = Path(directory, "site.npz")
            flags = f"--site={site}", f"--seed={seed}", f"--patients={patient_count}"
            command = self.binary_directory / "cirrus", "simulate", "--table=scans"
            subprocess.check_output([*command, *flags, f"--output={path}"])
            with np.load(path) as archive:
                return Scans(archive["images"], archive["labels"].astype(np.int64))

    def draw_patients(self, site: int) -> Scans:
        """Return the records of a site."""
        if self.dataset == SIMULATOR:
            return self.simulate_site(site, PATIENT_COUNT, self.seed)
        random = np.random.default_rng([self.seed, site])
        class_weights = np.exp(0.3 * random.normal(size=len(self.label_values)))
        weights = class_weights[self.training.labels]
        rows = random.choice(len(weights), PATIENT_COUNT, p=weights / weights.sum())
        gain, offset = random.uniform(0.9, 1.1), random.uniform(-8, 8)
        pixels = (self.training.images[rows] * gain + offset).astype(np.float32)
        return Scans(dither_pixels(pixels, random), self.training.labels[rows])

    def load_batch(self, site: int, row_count: int) -> Scans:
        """Return the first rows of a site's batch."""
        path = self.directory / f"site{site}.parquet"
        if not path.exists():
            records_path = self.directory / f"records{site}.npz"
            self.draw_patients(site).write_npz(records_path)
            paths = f"--input={records_path}", f"--output={path}"
            self.run_bench(
                "generate", "--epsilon=1", f"--rows={BATCH_ROW_COUNT}", *paths
            )
            records_path.unlink()
        return read_scan_batch(path, self.label_values).select_rows(slice(row_count))

    def write_batch(self, path: Path, scans: Scans) -> None:
        """Write a Parquet batch, and create its directory."""
        path.parent.mkdir()
        buffers = [None, pa.py_buffer(scans.images.tobytes())]
        images = pa.Array.from_buffers(
            pa.binary(IMAGE_SIDE**2), len(scans.labels), buffers
        )
        labels = pa.array(self.label_values).take(scans.labels)
        table = pa.table({"image": images, "label": labels})
        pq.write_table(table, path, compression="none", use_dictionary=False)

    def render_view(self, pool: list[Scans], colluder_count: int) -> View:
        """Fit the consensus of one batch for each publisher."""
        with tempfile.TemporaryDirectory(dir=self.directory) as directory:
            for site, batch in enumerate(pool):
                self.write_batch(Path(directory, f"{site:04}", "batch.parquet"), batch)
            model_path, voters_path = (
                Path(directory, "model"),
                Path(directory, "voters"),
            )
            outputs = f"--model={model_path}", f"--voters={voters_path}"
            flags = f"--input={directory}", f"--colluders={colluder_count}"
            self.run_bench("scan-view", "fit", *outputs, *flags)
            flags = f"--model={model_path}", f"--batches={VIEW_BATCH_COUNT}"
            content = self.run_bench("scan-view", "render", *flags)
            vote, voters = load_vote(model_path), load_voters(voters_path)
        fields = [
            ("images", np.uint8, (BATCH_ROW_COUNT, IMAGE_SIDE, IMAGE_SIDE)),
            ("labels", np.uint8, (BATCH_ROW_COUNT,)),
            ("probabilities", "<f4", (BATCH_ROW_COUNT, len(self.label_values))),
        ]
        batches = np.frombuffer(content, fields)
        return View(
            np.concatenate(batches["images"]),
            np.concatenate(batches["probabilities"]),
            vote,
            voters,
        )
