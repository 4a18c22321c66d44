"""Measures a survival table of NHANES mortality (CDC): one generator, and the view of ten sites.

Reads nhanes.parquet, which is NHANES4 of the BioAge R package. Each site resamples its tenth of the
participants to --patients, so the truth is that of all sites' rows.
"""

import argparse
import json
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd

from .course_quality import SITE_COUNT, Bench

RANGES = {
    "age": (20, 85),
    "height": (120, 210),
    "weight": (25, 250),
    "bmi": (12, 80),
    "sbp": (60, 240),
    "dbp": (10, 140),
    "albumin": (2, 6),
    "hba1c": (3, 15),
    "rdw": (10, 22),
    "wbc": (1, 25),
    "totchol": (50, 450),
    "poverty_ratio": (0, 5),
}
ADJUSTED_NAMES = ["albumin", "hba1c", "rdw", "sbp", "wbc", "poverty_ratio"]
SCHEMA = {
    "name": "mortality",
    "kind": "course",
    "patient_id": "patient_id",
    "time": {"name": "months", "max": 250},
    "event": "died",
    "columns": [
        *(
            {"name": name, "type": "float", "min": low, "max": high, "static": True}
            for name, (low, high) in RANGES.items()
        ),
        {"name": "sex", "type": "category", "values": ["F", "M"], "static": True},
        {"name": "died", "type": "category", "values": ["0", "1"]},
    ],
}


def fit_age_effect(rows: pd.DataFrame, adjusted_names: list[str]) -> float:
    """Return the log hazard ratio of ten years in a Cox model, with Breslow's ties."""
    rows = rows.dropna(subset=["age", *adjusted_names]).sort_values(
        "months", ascending=False
    )
    matrix = np.column_stack(
        [rows.age / 10, rows.sex == "M", rows[adjusted_names]]
    ).astype(float)
    matrix -= matrix.mean(0)
    events, times = (rows.died == "1").to_numpy(float), rows.months.to_numpy()
    starts = np.flatnonzero(np.r_[True, times[1:] != times[:-1]])
    event_counts = np.add.reduceat(events, starts)
    coefficients = np.zeros(matrix.shape[1])
    for _ in range(15):
        weights = np.exp(matrix @ coefficients)
        totals = np.add.reduceat(weights, starts).cumsum()
        weighted = matrix * weights[:, None]
        means = np.add.reduceat(weighted, starts).cumsum(0) / totals[:, None]
        hazards = (event_counts / totals)[::-1].cumsum()[::-1]
        hazards = np.repeat(hazards, np.diff(np.r_[starts, len(times)]))
        hessian = (weighted * hazards[:, None]).T @ matrix - (
            means * event_counts[:, None]
        ).T @ means
        coefficients += 0.7 * np.linalg.solve(
            hessian, events @ matrix - event_counts @ means
        )
    return float(coefficients[0])


def summarize_rows(rows: pd.DataFrame) -> dict[str, float]:
    """Return Kaplan-Meier mortalities in percent, and the effect of age."""
    times = rows.months.to_numpy(int)
    at_risk = np.bincount(times)[::-1].cumsum()[::-1]
    survival = np.cumprod(1 - np.bincount(times, rows.died == "1") / at_risk)
    report = {
        f"mortality_at_{month}": 100 * (1 - survival[month]) for month in (12, 60, 120)
    }
    report["age_log_hazard_ratio"] = fit_age_effect(rows, [])
    report["adjusted_age_log_hazard_ratio"] = fit_age_effect(rows, ADJUSTED_NAMES)
    return {name: round(float(value), 3) for name, value in report.items()}


def main() -> None:
    """Print one line for each source of rows."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bench", type=Path, default=Path("bin/cirrus-bench"))
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument("--patients", type=int, default=200_000)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    rows = pd.read_parquet(arguments.data_directory / "nhanes.parquet")
    rows = rows.dropna(subset=["status", "permth_int"]).sample(
        frac=1, random_state=arguments.seed
    )
    rows = pd.DataFrame(
        {name: rows[name].clip(*bounds) for name, bounds in RANGES.items()}
    ).assign(
        months=rows.permth_int.astype(int),
        died=rows.status.map({0: "0", 1: "1"}),
        sex=rows.gender.map({1: "M", 2: "F"}),
    )
    sites = [
        rows[index::SITE_COUNT]
        .sample(arguments.patients, replace=True, random_state=index)
        .assign(patient_id=range(arguments.patients))
        for index in range(SITE_COUNT)
    ]
    with tempfile.TemporaryDirectory() as directory:
        bench, pool = (
            Bench(arguments.bench, Path(directory), SCHEMA),
            Path(directory, "pool"),
        )
        for index, site in enumerate(sites):
            bench.generate_rows(
                site, len(site), pool / str(index), rows=100_000, batches=2
            )
        for name, source in {
            "first site": sites[0],
            "its generator": pd.read_parquet(pool / "0"),
            "all sites": pd.concat(sites),
            "published": pd.read_parquet(pool),
            "view": bench.render_view(pool, 1_000_000),
        }.items():
            print(json.dumps({name: summarize_rows(source)}), flush=True)
        paths = sorted(pool.glob("1/*"))
        print(
            json.dumps(
                {
                    "rejections": bench.list_rejections(
                        sites[0][: arguments.patients // 5],
                        arguments.patients // 5,
                        paths,
                    )
                }
            )
        )


if __name__ == "__main__":
    main()
