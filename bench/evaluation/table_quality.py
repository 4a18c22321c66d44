"""Measures the table generator: one fit on each of several splits of each table."""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

import pandas as pd

from .table_data import Table, bin_rows, encode_rows, load_table
from .table_metrics import compute_auc, compute_marginal_error

TABLES = [
    "adult",
    "sepsis2019_patient",
    "diabetes130",
    "sepsis2019_hourly",
    "brfss2020_heart",
    "brfss2020_heart:GenHealth",
]
LARGE_SAMPLE_ROW_COUNT = 500_000


def measure_fit(table: Table, binary: Path, epsilon: float) -> dict[str, float]:
    """Score a sample as large as the training set, and a large sample."""
    with tempfile.TemporaryDirectory() as directory:
        table.train.to_parquet(f"{directory}/train.parquet", index=False)
        Path(directory, "schema.json").write_text(json.dumps(table.schema))
        command = [
            str(binary),
            "generate",
            "--json",
            f"--schema={directory}/schema.json",
            f"--input={directory}/train.parquet",
            f"--epsilon={epsilon}",
            f"--rows={LARGE_SAMPLE_ROW_COUNT}",
            f"--output={directory}/synthetic.parquet",
        ]
        report = json.loads(subprocess.check_output(command))
        synthetic = pd.read_parquet(f"{directory}/synthetic.parquet")
    schema, row_count = table.schema, min(len(table.train), LARGE_SAMPLE_ROW_COUNT)
    real_bins, bins = bin_rows(table.train, schema), bin_rows(synthetic, schema)
    test, rows = encode_rows(table.test, schema), encode_rows(synthetic, schema)
    real_rows = encode_rows(table.train.sample(row_count, random_state=0), schema)
    return {
        "two_way": compute_marginal_error(real_bins, bins[:row_count], 2),
        "three_way": compute_marginal_error(real_bins, bins[:row_count], 3),
        "auc": compute_auc(rows[:row_count], test, schema),
        "large_two_way": compute_marginal_error(real_bins, bins, 2),
        "large_auc": compute_auc(rows, test, schema),
        "real_auc": compute_auc(real_rows, test, schema),
        "fit_seconds": report["fit_seconds"],
        "megabytes": report["generator_bytes"] / 1e6,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--binary", type=Path, default=Path("bin/cirrus-bench"))
    parser.add_argument("--tables", nargs="+", default=TABLES, metavar="NAME[:LABEL]")
    parser.add_argument("--epsilon", type=float, default=1)
    parser.add_argument("--splits", type=int, default=3)
    arguments = parser.parse_args()
    for specification in arguments.tables:
        name, _, label = specification.partition(":")
        fits = []
        for split_seed in range(arguments.splits):
            table = load_table(arguments.data_directory, name, split_seed)
            table.schema["label"] = label or table.schema["label"]
            fits.append(measure_fit(table, arguments.binary, arguments.epsilon))
        results = pd.DataFrame(fits).rename_axis(columns=specification)
        results.loc["mean"] = results.mean()
        print(results.round(4).to_string(), flush=True)


if __name__ == "__main__":
    main()
