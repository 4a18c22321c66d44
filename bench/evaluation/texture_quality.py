"""Compare the consensus view of texture descriptors with a site's own images.

DATA_DIRECTORY/DATASET.npz holds color images and their labels. Each is cut into four tiles, which stay on one
side of the split into training and test images, and at one site. Prints one JSON line for each training set,
with the percentage of real test tiles that an MLP classifies correctly.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import torch
from cirrus_pool import describe_textures
from numpy.typing import NDArray
from torch import nn

from .scan_data import Scans

OWN_ROW_COUNTS = 100, 300, 1000, 3000
TEST_SHARE = 0.2
STEP_COUNT, MINIBATCH_SIZE = 2000, 128

Matrix = NDArray[np.float32]


def cut_tiles(scans: Scans, random: np.random.Generator) -> Scans:
    """Return the quadrants of each image, in random order."""
    halves = np.concatenate(np.split(scans.images, 2, axis=1))
    tiles = Scans(np.concatenate(np.split(halves, 2, axis=2)), np.tile(scans.labels, 4))
    return tiles.select_rows(random.permutation(len(tiles.labels)))


def stack_columns(table: pa.Table, names: list[str]) -> Matrix:
    """Return a row of the named columns for each row of table."""
    return np.stack([table[name].to_numpy() for name in names], 1).astype(np.float32)


def measure_accuracy(
    features: Matrix, targets: Matrix, test_features: Matrix, test: Scans
) -> float:
    """Train on whitened features and rows of class probabilities."""
    mean, (variances, axes) = features.mean(0), np.linalg.eigh(np.cov(features.T))
    whitening = (axes / np.sqrt(variances + 1e-3) @ axes.T).astype(np.float32)
    inputs = torch.tensor((features - mean) @ whitening)
    hidden_layer = nn.Linear(len(mean), 128), nn.ReLU(), nn.Dropout(0.3)
    network = nn.Sequential(*hidden_layer, nn.Linear(128, targets.shape[1]))
    optimizer = torch.optim.Adam(network.parameters(), 0.005, fused=True)
    schedule = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0, STEP_COUNT)
    for rows in torch.randint(len(inputs), (STEP_COUNT, MINIBATCH_SIZE)):
        expected = torch.tensor(targets[rows])
        optimizer.zero_grad()
        torch.autograd.backward(
            nn.functional.cross_entropy(network(inputs[rows]), expected)
        )
        optimizer.step()
        schedule.step()
    logits = network.eval()(torch.tensor((test_features - mean) @ whitening))
    return round(100 * float(np.mean(logits.argmax(1).numpy() == test.labels)), 1)


def render_view(sites: list[Scans], arguments: argparse.Namespace) -> pa.Table:
    """Return the consensus view of one generator for each site."""
    classes = [f"class{label}" for label in range(sites[0].labels.max() + 1)]
    columns = [
        {"name": "image", "type": "texture", "channels": arguments.channels},
        {"name": "label", "type": "category", "values": classes},
    ]
    header = {"name": "textures", "kind": "table", "one_row_per_patient": True}
    bench = arguments.binary_directory / "cirrus-bench"
    with tempfile.TemporaryDirectory() as name:
        schema, records = Path(name, "schema.json"), Path(name, "records.npz")
        pool, view = Path(name, "pool"), Path(name, "view.parquet")
        schema.write_text(json.dumps(header | {"label": "label", "columns": columns}))
        for index, site in enumerate(sites):
            site.write_npz(records)
            paths = f"--input={records}", f"--output={pool}/{index}/batch.parquet"
            sizes = f"--epsilon={arguments.epsilon}", "--rows=20000"
            subprocess.check_output(
                [bench, "generate", f"--schema={schema}", *paths, *sizes]
            )
        paths = f"--input={pool}", f"--output={view}"
        sizes = f"--colluders={max(1, len(sites) // 10)}", "--rows=60000"
        subprocess.check_output(
            [bench, "consensus", f"--schema={schema}", *paths, *sizes]
        )
        return pq.read_table(view).drop_null()


def parse_arguments() -> argparse.Namespace:
    """Read the command line."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset")
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument("--binary-directory", type=Path, default=Path("bin"))
    parser.add_argument("--channels", type=int, choices=(1, 3), required=True)
    parser.add_argument("--sites", type=int, default=10)
    parser.add_argument("--epsilon", type=float, default=1)
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def main() -> None:
    """Score the view, all real tiles, and the first site's own with and without the view."""
    arguments = parse_arguments()
    torch.manual_seed(arguments.seed)
    random = np.random.default_rng(arguments.seed)
    with np.load(arguments.data_directory / f"{arguments.dataset}.npz") as archive:
        scans = Scans(archive["images"], archive["labels"].ravel().astype(np.int64))
    order = random.permutation(len(scans.labels))
    test_rows, training_rows = np.split(order, [int(TEST_SHARE * len(order))])
    test, *sites = (
        cut_tiles(scans.select_rows(rows), random)
        for rows in [test_rows, *np.array_split(training_rows, arguments.sites)]
    )
    tables = [
        describe_textures(part.images, channels=arguments.channels)
        for part in [test, *sites]
    ]
    names, classes = tables[0].column_names, np.eye(scans.labels.max() + 1, dtype="f")
    test_features, *site_features = (stack_columns(table, names) for table in tables)

    def print_accuracy(
        name: str, features: list[Matrix], targets: list[Matrix]
    ) -> None:
        training = np.concatenate(features), np.concatenate(targets)
        accuracy = measure_accuracy(*training, test_features, test)
        print(json.dumps({"training": name, "accuracy": accuracy}), flush=True)

    view = render_view(sites, arguments)
    view_features = stack_columns(view, names)
    view_targets = np.array(view["label_probabilities"].to_pylist(), np.float32)
    print_accuracy("view", [view_features], [view_targets])
    print_accuracy("all real", site_features, [classes[s.labels] for s in sites])
    for count in (*OWN_ROW_COUNTS, len(sites[0].labels)):
        # The own rows are half of the mixture.
        rows = np.arange(len(view_features)) % min(count, len(sites[0].labels))
        features, targets = site_features[0][rows], classes[sites[0].labels[rows]]
        print_accuracy(f"{count} own", [features], [targets])
        print_accuracy(
            f"{count} own and view", [features, view_features], [targets, view_targets]
        )


if __name__ == "__main__":
    main()
