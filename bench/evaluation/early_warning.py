"""Measures an hourly sepsis warning that is trained on the view of a table with derived columns.

Five sites share each of the two real hospitals' training patients, and resample whole stays to --patients.
Prints the AUC on every hour of the test patients, whose derived columns pandas computes independently.
"""

import argparse
import json
import tempfile
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import lightgbm
import numpy as np
import pandas as pd
from sklearn.metrics import roc_auc_score

from .table_data import Column, Schema, encode_rows, load_table
from .table_views import render_view

CARRIED_NAMES = [
    "HR",
    "O2Sat",
    "Temp",
    "SBP",
    "MAP",
    "DBP",
    "Resp",
    "FiO2",
    "pH",
    "BUN",
    "Creatinine",
    "Glucose",
    "Lactate",
    "Hct",
    "Hgb",
    "WBC",
    "Platelets",
]
PLAIN_NAMES = [
    "Age",
    "Gender",
    "Unit1",
    "HospAdmTime",
    "ICULOS",
    "EtCO2",
    "SepsisLabel",
]
MAX_CHANGES = {"HR": 60, "Temp": 3, "SBP": 80, "Resp": 25}
LAG = 6
# The source, aggregate and hours of each further column, chosen on the real rows of seed 11.
WINDOWS = [
    ("FiO2", "count", 6),
    ("Lactate", "count", 6),
    ("EtCO2", "count", 6),
    ("Creatinine", "count", 96),
    ("Temp", "max", 12),
    ("HR", "max", 12),
    ("Resp", "mean", 12),
    ("MAP", "min", 12),
]


def add_derived_columns(schema: Schema, row_bound: int) -> Schema:
    """Return a schema with last known values, their lags and changes, and aggregates."""
    columns = {column["name"]: column for column in schema["columns"]}
    derived: list[Column] = []
    for name in CARRIED_NAMES:
        last = {"from": name, "aggregate": "last"}
        derived.append(columns[name] | {"name": f"{name}_last", "derive": last})
        if bound := MAX_CHANGES.get(name):
            lag, change = last | {"lag": LAG}, last | {"change": LAG}
            derived.append(columns[name] | {"name": f"{name}_lag", "derive": lag})
            derived.append(
                {
                    "name": f"{name}_change",
                    "type": "float",
                    "min": -bound,
                    "max": bound,
                    "derive": change,
                }
            )
    for name, aggregate, hours in WINDOWS:
        grid = (
            {"type": "integer", "min": 0, "max": hours}
            if aggregate == "count"
            else columns[name]
        )
        rule = {"from": name, "aggregate": aggregate, "window": hours}
        derived.append(grid | {"name": f"{name}_{aggregate}", "derive": rule})
    return schema | {
        "time": {"name": "ICULOS"},
        "max_rows_per_patient": row_bound,
        "columns": [columns[name] for name in PLAIN_NAMES + CARRIED_NAMES] + derived,
    }


def derive_columns(rows: pd.DataFrame) -> pd.DataFrame:
    """Compute the derived columns of rows that are sorted, and one hour apart."""
    rows, patients = rows.copy(), rows.patient_id
    for name in CARRIED_NAMES:
        rows[f"{name}_last"] = last = rows[name].groupby(patients).ffill()
        if name in MAX_CHANGES:
            rows[f"{name}_lag"] = last.groupby(patients).shift(LAG)
            rows[f"{name}_change"] = last - rows[f"{name}_lag"]
    for name, aggregate, hours in WINDOWS:
        window = rows[name].groupby(patients).rolling(hours, min_periods=0)
        rows[f"{name}_{aggregate}"] = window.agg(aggregate).droplevel(0)
    return rows


def resample_sites(
    rows: pd.DataFrame, patient_count: int, random: np.random.Generator
) -> Iterator[pd.DataFrame]:
    """Yield five sites for each hospital. Each copy of a stay is a patient."""
    for _, hospital in rows.groupby("hospital"):
        stays = list(hospital.groupby("patient_id").indices.values())
        for own in np.array_split(random.permutation(len(stays)), 5):
            drawn = [stays[index] for index in random.choice(own, patient_count)]
            site = hospital[PLAIN_NAMES + CARRIED_NAMES].iloc[np.concatenate(drawn)]
            lengths = [len(stay) for stay in drawn]
            yield site.assign(patient_id=np.repeat(range(patient_count), lengths))


def measure_auc(
    rows: pd.DataFrame, targets: np.ndarray, test: pd.DataFrame, schema: Schema
) -> float:
    """Train LightGBM on probabilities or labels."""
    parameters = {
        "objective": "cross_entropy",
        "learning_rate": 0.06,
        "num_leaves": 15,
        "min_data_in_leaf": 100,
        "lambda_l2": 10,
        "feature_fraction": 0.6,
        "max_bin": 63,
        "num_threads": 2,
        "verbose": -1,
    }
    features = encode_rows(rows, schema).drop(columns=schema["label"])
    model = lightgbm.train(parameters, lightgbm.Dataset(features, targets), 150)
    scores = model.predict(encode_rows(test, schema)[features.columns])
    return round(float(roc_auc_score(test[schema["label"]], scores)), 4)


def main() -> None:
    """Print one line with the AUC of the view, and of all real training rows."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bench", type=Path, default=Path("bin/cirrus-bench"))
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument("--patients", type=int, default=200_000)
    parser.add_argument("--row-bound", type=int, default=40)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    table = load_table(arguments.data_directory, "sepsis2019_hourly", arguments.seed)
    train, test = (
        rows.sort_values(["patient_id", "ICULOS"]) for rows in (table.train, table.test)
    )
    schema = add_derived_columns(table.schema, arguments.row_bound)
    sites = resample_sites(
        train, arguments.patients, np.random.default_rng(arguments.seed)
    )
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        print(json.dumps(schema), file=file, flush=True)
        table = replace(table, schema=schema, schema_path=Path(file.name))
        view = render_view(table, sites, arguments.bench)
    train, test = derive_columns(train), derive_columns(test)
    probabilities = np.stack(view.label_probabilities.to_list())[:, 1]
    result = {
        "view_auc": measure_auc(view, probabilities, test, schema),
        "real_auc": measure_auc(train, train.SepsisLabel.to_numpy(float), test, schema),
        "view_lag_correlation": round(view.HR_last.corr(view.HR_lag), 3),
        "real_lag_correlation": round(test.HR_last.corr(test.HR_lag), 3),
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
