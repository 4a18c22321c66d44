"""Convert the COVID-19 Radiography Database (Chowdhury et al., Rahman et al.) to 28x28 scans.

The class "viral pneumonia" is omitted, because all of it comes from the source of PneumoniaMNIST.
"""

import argparse
import json
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from PIL import Image

from .scan_data import IMAGE_SIDE, Scans

DATASET_NAME = "covid_radiography"
FILE_PREFIXES = ("Normal", "Lung_Opacity", "COVID")


def read_class_images(input_directory: Path, prefix: str) -> NDArray[np.uint8]:
    """Return every PREFIX-NUMBER.png below input_directory, except lung masks, by number."""
    paths = [
        p for p in input_directory.rglob(f"{prefix}-*.png") if p.parent.name != "masks"
    ]
    if not paths:
        raise SystemExit(f"{input_directory} has no file named {prefix}-NUMBER.png")
    paths.sort(key=lambda path: int(path.stem.split("-")[-1]))
    size = IMAGE_SIDE, IMAGE_SIDE
    return np.array(
        [Image.open(p).convert("L").resize(size, Image.Resampling.BOX) for p in paths]
    )


def main() -> None:
    """Write the dataset and its schema."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_directory", type=Path)
    parser.add_argument("--data-directory", type=Path, required=True)
    arguments = parser.parse_args()

    classes = [read_class_images(arguments.input_directory, p) for p in FILE_PREFIXES]
    labels = np.repeat(np.arange(len(classes)), [len(images) for images in classes])
    columns = [
        {"name": "image", "type": "image", "height": IMAGE_SIDE, "width": IMAGE_SIDE},
        {
            "name": "label",
            "type": "category",
            "values": [p.lower() for p in FILE_PREFIXES],
        },
    ]
    schema = {
        "name": DATASET_NAME,
        "kind": "scan",
        "one_row_per_patient": True,
        "label": "label",
        "columns": columns,
    }
    schema_path = arguments.data_directory / "schemas" / f"{DATASET_NAME}.json"
    schema_path.parent.mkdir(parents=True, exist_ok=True)
    schema_path.write_text(json.dumps(schema))
    Scans(np.concatenate(classes), labels).write_npz(
        arguments.data_directory / f"{DATASET_NAME}.npz"
    )


if __name__ == "__main__":
    main()
