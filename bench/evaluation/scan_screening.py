"""Run `cirrus-bench attack screen` on a public dataset. Other options are passed on."""

import argparse
import subprocess
import tempfile
from pathlib import Path

from .scan_data import DATASET_NAMES, load_scans


def main() -> None:
    """Export the dataset's training set and evaluate the screen on it."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", choices=DATASET_NAMES)
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--binary", type=Path, default=Path("bin/cirrus-bench"))
    arguments, options = parser.parse_known_args()

    training, _ = load_scans(arguments.dataset, arguments.data_directory)
    schema_path = arguments.data_directory / "schemas" / f"{arguments.dataset}.json"
    with tempfile.TemporaryDirectory() as directory:
        input_path = Path(directory, "input.npz")
        training.write_npz(input_path)
        options += [f"--schema={schema_path}", f"--input={input_path}"]
        subprocess.run([arguments.binary, "attack", "screen", *options], check=True)


if __name__ == "__main__":
    main()
