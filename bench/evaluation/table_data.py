"""Loads public tables and splits them identically for every evaluation."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

Schema = dict[str, Any]
Column = dict[str, Any]

TEST_FRACTION = 0.2


@dataclass(frozen=True)
class Table:
    """A public table whose training and test rows belong to disjoint patients."""

    schema: Schema
    schema_path: Path
    train: pd.DataFrame
    test: pd.DataFrame


def load_table(data_directory: Path, name: str, split_seed: int = 0) -> Table:
    """Read NAME.parquet and schemas/NAME.json, and split the patients 80/20."""
    schema_path = data_directory / "schemas" / f"{name}.json"
    schema = json.loads(schema_path.read_text())
    rows = pd.read_parquet(data_directory / f"{name}.parquet")
    patient_ids = rows[schema["patient_id"]] if "patient_id" in schema else rows.index
    patients, distinct_ids = pd.factorize(patient_ids)
    ranks = np.random.default_rng(split_seed).permutation(len(distinct_ids))
    is_test = ranks[patients] < TEST_FRACTION * len(distinct_ids)
    return Table(schema, schema_path, rows[~is_test], rows[is_test])


def encode_column(rows: pd.DataFrame, column: Column) -> np.ndarray:
    """Return numbers or category indexes as floats, with NaN for missing cells."""
    cells = rows[column["name"]]
    if column["type"] != "category":
        return cells.to_numpy(dtype=float, na_value=np.nan)
    if pd.api.types.is_numeric_dtype(cells):
        cells = cells.astype("Int64")
    indexes = pd.Index(column["values"]).get_indexer(cells.astype("string"))
    return np.where(indexes < 0, np.nan, indexes)


def count_bins(column: Column) -> int:
    """Return the size of the column's anchor grid, excluding the missing bin."""
    if column["type"] == "category":
        return len(column["values"])
    if column["type"] == "integer":
        return min(32, int(column["max"] - column["min"]) + 1)
    return 32


def bin_column(rows: pd.DataFrame, column: Column) -> np.ndarray:
    """Map cells to categories or equal-width bins. The last bin is for missing."""
    values, bin_count = encode_column(rows, column), count_bins(column)
    if column["type"] != "category":
        low, high = column["min"], column["max"] + (column["type"] == "integer")
        values = np.clip(values, low, high)
        if column.get("scale") == "log":
            values, low, high = np.log(values), np.log(low), np.log(high)
        positions = (values - low) * bin_count / (high - low)
        values = np.minimum(np.floor(positions + 1e-9), bin_count - 1)
    return np.nan_to_num(values, nan=bin_count).astype(np.int64)


def bin_rows(rows: pd.DataFrame, schema: Schema) -> pd.DataFrame:
    """Return the rows on the anchor grid, which is independent of any generator."""
    return pd.DataFrame(
        {column["name"]: bin_column(rows, column) for column in schema["columns"]}
    )


def encode_rows(rows: pd.DataFrame, schema: Schema) -> pd.DataFrame:
    """Return the schema's columns as floats, for training a classifier."""
    return pd.DataFrame(
        {column["name"]: encode_column(rows, column) for column in schema["columns"]}
    )
