"""Measures the consensus view of BRFSS sites on columns other than the label."""

import argparse
import json
import subprocess
import tempfile
from collections.abc import Iterable
from pathlib import Path

import lightgbm
import numpy as np
import pandas as pd
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score

from .table_data import Column, Table, encode_rows, load_table

# Each pool's site count, and the patients of a site. The largest are resampled.
POOLS = {"small": (60, 4263), "medium": (10, 25_583), "large": (10, 200_000)}
BATCH_ROW_COUNT, VIEW_ROW_COUNT, TRAINING_ROW_COUNT = 100_000, 1_000_000, 100_000
FLAGS = [
    "HeartDisease",
    "Smoking",
    "AlcoholDrinking",
    "Stroke",
    "DiffWalking",
    "Diabetic",
    "PhysicalActivity",
    "Asthma",
    "KidneyDisease",
    "SkinCancer",
]


def render_view(
    table: Table, sites: Iterable[pd.DataFrame], binary: Path
) -> pd.DataFrame:
    """Fit each site at epsilon 1, and tolerate a tenth of them as colluders."""

    def run_command(command: str, **flags: object) -> None:
        arguments = [f"--{name}={value}" for name, value in flags.items()]
        subprocess.run(
            [binary, command, f"--schema={table.schema_path}", *arguments],
            check=True,
            stdout=subprocess.DEVNULL,
        )

    with tempfile.TemporaryDirectory() as directory:
        records, pool = Path(directory, "site.parquet"), Path(directory, "pool")
        for index, site in enumerate(sites):
            site.to_parquet(records, index=False)
            run_command(
                "generate",
                input=records,
                epsilon=1,
                rows=BATCH_ROW_COUNT,
                batches=2,
                output=pool / str(index),
            )
        view = Path(directory, "view.parquet")
        run_command(
            "consensus",
            input=pool,
            colluders=(index + 1) // 10,
            rows=VIEW_ROW_COUNT,
            output=view,
        )
        return pd.read_parquet(view)


def fit_log_odds(rows: pd.DataFrame, table: Table) -> np.ndarray:
    """Return the adjusted log odds of stroke and of kidney disease, 16 of each."""
    design = rows[FLAGS].eq("Yes")
    design["male"] = rows.Sex == "Male"
    design["decade"] = encode_rows(rows, table.schema).AgeCategory.to_numpy() / 2
    design["bmi"] = rows.BMI / 5
    design["poor_health"] = rows.GenHealth.isin(["Poor", "Fair"])
    for race in ["Asian", "Black", "Hispanic"]:
        design[race] = rows.Race == race
    design = design.astype(float).dropna()
    model = LogisticRegression(C=1e6, solver="newton-cholesky")
    return np.concatenate(
        [
            model.fit(design.drop(columns=name), design[name]).coef_[0]
            for name in ["Stroke", "KidneyDisease"]
        ]
    )


def predict_targets(
    inputs: pd.DataFrame, targets: pd.Series, test_inputs: pd.DataFrame
) -> np.ndarray:
    """Stop early on the first eighth. Few rows or events get small trees."""
    is_binary, split = targets.dtype == bool, len(targets) // 8
    sample_size = 4 * targets.value_counts().min() if is_binary else len(targets)
    is_large = sample_size > 30_000
    parameters = {
        "objective": "binary" if is_binary else "l2",
        "num_leaves": 31 if is_large else 6,
        "learning_rate": 0.2 if is_large else 0.1,
        "lambda_l2": 20,
        "min_data_in_leaf": 50,
        "feature_fraction": 0.6,
        "max_bin": 63,
        "num_threads": 1,
        "verbose": -1,
    }
    training = lightgbm.Dataset(inputs[split:], targets[split:])
    model = lightgbm.train(
        parameters,
        training,
        120,
        valid_sets=[training.create_valid(inputs[:split], targets[:split])],
        callbacks=[lightgbm.early_stopping(8, verbose=False)],
    )
    return np.asarray(model.predict(test_inputs, num_threads=1))


def compute_mean_auc(rows: pd.DataFrame, table: Table) -> float:
    """Average over all columns: a number above its median, or up to three classes."""
    train = encode_rows(rows[:TRAINING_ROW_COUNT], table.schema)
    test = encode_rows(table.test, table.schema)
    types = {
        column["name"]: pd.CategoricalDtype(
            np.arange(len(column["values"]), dtype=float)
        )
        for column in table.schema["columns"]
        if len(column.get("values", [])) > 2
    }

    def compute_column_auc(column: Column) -> float:
        name = column["name"]
        observed = train.dropna(subset=name)
        values, test_values = observed[name], test[name]
        tasks = [(values.rank(pct=True), test_values > test_values.median())]
        if "values" in column:
            classes = list(test_values.value_counts().index[:3])
            classes = classes if len(classes) > 2 else [1]
            tasks = [(values == value, test_values == value) for value in classes]
        inputs = observed.astype(types).drop(columns=name)
        test_inputs = test.astype(types).drop(columns=name)
        aucs = [
            roc_auc_score(truth, predict_targets(inputs, targets, test_inputs))
            for targets, truth in tasks
        ]
        return float(np.mean(aucs))

    return float(np.mean([compute_column_auc(c) for c in table.schema["columns"]]))


def measure_pool(table: Table, pool: str, seed: int, binary: Path) -> dict[str, float]:
    site_count, patient_count = POOLS[pool]
    row_count = site_count * patient_count
    rows = table.train[[column["name"] for column in table.schema["columns"]]].sample(
        row_count, replace=row_count > len(table.train), random_state=seed
    )
    sites = [rows[index::site_count] for index in range(site_count)]
    view = render_view(table, sites, binary)
    truth, estimates = fit_log_odds(table.train, table), fit_log_odds(view, table)
    return {
        "mean_auc": compute_mean_auc(view, table),
        "own_mean_auc": compute_mean_auc(sites[0], table),
        "mean_error": np.abs(estimates - truth).mean(),
        "largest_error": np.abs(estimates - truth).max(),
        "kept_size": estimates @ truth / (truth @ truth),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("--binary", type=Path, default=Path("bin/cirrus-bench"))
    parser.add_argument("--pools", nargs="+", default=list(POOLS), choices=POOLS)
    parser.add_argument("--seeds", nargs="+", type=int, default=[31, 32, 33])
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        table = load_table(arguments.data_directory, "brfss2020_heart", seed)
        for pool in arguments.pools:
            results = measure_pool(table, pool, seed, arguments.binary)
            rounded = {name: round(value, 4) for name, value in results.items()}
            print(json.dumps({"pool": pool, "seed": seed} | rounded), flush=True)


if __name__ == "__main__":
    main()
