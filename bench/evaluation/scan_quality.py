"""Train classifiers on synthetic scans and print their accuracy on real test scans."""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

import numpy as np

from .scan_classifiers import compute_accuracy, train_classifier
from .scan_data import DATASET_NAMES, Scans, load_scans, read_scan_batch

SAMPLE_COUNT = 60_000
ARCHITECTURES = ("small", "deep")


def generate_scans(
    binary: Path, schema_path: Path, training: Scans, epsilon: float
) -> Scans:
    """Fit one generator with `cirrus-bench generate` and return its samples."""
    schema = json.loads(schema_path.read_text())
    label_values = next(
        column["values"] for column in schema["columns"] if "values" in column
    )
    with tempfile.TemporaryDirectory() as directory:
        input_path, output_path = (
            Path(directory, "input.npz"),
            Path(directory, "output.parquet"),
        )
        training.write_npz(input_path)
        options = [
            f"--schema={schema_path}",
            f"--input={input_path}",
            f"--output={output_path}",
        ]
        options += [f"--epsilon={epsilon}", f"--rows={SAMPLE_COUNT}"]
        subprocess.run(
            [binary, "generate", *options], check=True, stdout=subprocess.DEVNULL
        )
        return read_scan_batch(output_path, label_values)


def main() -> None:
    """Print one JSON line for each architecture."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", choices=DATASET_NAMES)
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--binary", type=Path, default=Path("bin/cirrus-bench"))
    parser.add_argument("--epsilon", type=float, default=1)
    parser.add_argument("--fits", type=int, default=3)
    parser.add_argument(
        "--real", action="store_true", help="train on the real scans instead"
    )
    arguments = parser.parse_args()

    training, test = load_scans(arguments.dataset, arguments.data_directory)
    schema_path = arguments.data_directory / "schemas" / f"{arguments.dataset}.json"
    class_count = int(training.labels.max()) + 1
    accuracies: dict[str, list[float]] = {
        architecture: [] for architecture in ARCHITECTURES
    }
    for seed in range(arguments.fits):
        scans = training
        if not arguments.real:
            scans = generate_scans(
                arguments.binary, schema_path, training, arguments.epsilon
            )
        for architecture, values in accuracies.items():
            network = train_classifier(
                architecture, scans.images, scans.labels, class_count, seed
            )
            values.append(round(compute_accuracy(network, test), 2))
    for architecture, values in accuracies.items():
        result = {
            "dataset": arguments.dataset,
            "epsilon": None if arguments.real else arguments.epsilon,
            "architecture": architecture,
            "mean_accuracy": round(float(np.mean(values)), 2),
            "accuracies": values,
        }
        print(json.dumps(result))


if __name__ == "__main__":
    main()
