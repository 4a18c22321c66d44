"""Runs the README's commands on a public table and measures the pool's utility."""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd

from .table_data import Table, bin_column, encode_rows, load_table
from .table_metrics import compute_auc

# Dirichlet concentration of each stratum over the sites; lower is more skewed.
CONCENTRATION = 1.0


def run_cirrus(*arguments: object) -> None:
    """Run the built binary and raise an exception if it fails."""
    command = ["bin/cirrus", *map(str, arguments)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def assign_sites(
    table: Table, strata: list[str], site_count: int, seed: int
) -> np.ndarray:
    """Return each training row's site. Every site gets its own mix of the strata."""
    random = np.random.default_rng(seed)
    columns = [column for column in table.schema["columns"] if column["name"] in strata]
    bins = np.stack([bin_column(table.train, column) for column in columns], axis=1)
    _, stratum_indexes = np.unique(bins, axis=0, return_inverse=True)
    sites = np.empty(len(bins), dtype=int)
    for stratum_index in np.unique(stratum_indexes):
        rows = np.flatnonzero(stratum_indexes == stratum_index)
        shares = random.dirichlet(np.full(site_count, CONCENTRATION))
        sites[rows] = random.choice(site_count, len(rows), p=shares)
    return sites


def publish_table(table: Table, sites: np.ndarray, cluster: Path) -> dict[str, int]:
    """Train at every site, publish two batches from each, and count the verdicts."""
    site_flags = []
    for site in np.unique(sites):
        input_path = cluster / f"site-{site + 1}.csv"
        table.train[sites == site].to_csv(input_path, index=False)
        site_flags.append(
            ["--dir", cluster / input_path.stem, "--table", table.schema["name"]]
        )
        input_flags = [f"--input={input_path}", "--one-row-per-patient"]
        run_cirrus("site", "train", *site_flags[-1], *input_flags)
    counts = {"accepted": 0, "not_accepted": 0}
    for flags in 2 * site_flags:
        try:
            run_cirrus("site", "publish", *flags)
            counts["accepted"] += 1
        except subprocess.CalledProcessError:
            counts["not_accepted"] += 1
    return counts


def measure_utility(table: Table, sites: np.ndarray, cluster: Path) -> dict[str, float]:
    """Return the test AUC of LightGBM trained on each view and on real rows."""
    training_sets = {
        "real_pooled": table.train,
        "real_one_site": table.train[sites == 0],
    }
    flags = ["--profile", cluster / "reader", "--table", table.schema["name"]]
    for view in ("published", "consensus"):
        run_cirrus("pool", "pull", *flags, "--view", view, "--output", cluster / view)
        training_sets[view] = pd.read_parquet(cluster / view)
    test = encode_rows(table.test, table.schema)
    return {
        name: round(compute_auc(encode_rows(rows, table.schema), test, table.schema), 4)
        for name, rows in training_sets.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--table", default="brfss2020_heart")
    parser.add_argument("--strata", nargs="+", default=["AgeCategory", "Sex"])
    parser.add_argument("--sites", type=int, default=16)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()

    table = load_table(options.data_directory, options.table)
    sites = assign_sites(table, options.strata, options.sites, options.seed)
    with tempfile.TemporaryDirectory() as directory:
        cluster_flags = ["--sites", options.sites, "--schema", table.schema_path]
        run_cirrus("cluster", "up", "--dir", directory, *cluster_flags)
        try:
            verdicts = publish_table(table, sites, Path(directory))
            aucs = measure_utility(table, sites, Path(directory))
        finally:
            run_cirrus("cluster", "down", "--dir", directory)
    print(json.dumps({"batches": verdicts, "auc": aucs}))


if __name__ == "__main__":
    main()
