"""Refreshes one table for 40 quarters on a live alliance, while its patients drift.

The effects rotate by 90 degrees and two columns shift, and the outcome rises from 11% to
38% for the last three quarters. The last view is compared with one that is fitted fresh
from the last quarter alone.
"""

import argparse
import json
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from scipy.optimize import brentq
from scipy.special import expit
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score

QUARTER_COUNT = 40
SITES = range(1, 11)
FEATURES = [f"test_{index}" for index in range(12)]
SCHEMA = {
    "name": "labs",
    "kind": "table",
    "one_row_per_patient": True,
    "label": "outcome",
    "columns": [
        *({"name": name, "type": "float", "min": -6, "max": 6} for name in FEATURES),
        {"name": "outcome", "type": "category", "values": ["0", "1"]},
    ],
}


def simulate_patients(
    arguments: argparse.Namespace, site: int, quarter: int, count: int
) -> pd.DataFrame:
    """Return new patients of one site in one quarter."""
    seed, drift = arguments.seed, 0 if arguments.stationary else quarter / QUARTER_COUNT
    first, last = np.random.default_rng(seed).normal(0, 0.4, (2, len(FEATURES)))
    angle = np.pi / 2 * drift
    random = np.random.default_rng([seed, site, quarter, count])
    values = random.normal(size=(count, len(FEATURES)))
    values += 0.5 * random.normal(size=(count, 1))
    values += np.random.default_rng([seed, site]).normal(0, 0.2, len(FEATURES))
    values[:, :2] += drift
    logits = values @ (np.cos(angle) * first + np.sin(angle) * last)
    rate = 0.38 if drift and quarter > QUARTER_COUNT - 3 else 0.11
    intercept = brentq(lambda value: expit(logits + value).mean() - rate, -20, 20)
    outcomes = random.random(count) < expit(logits + intercept)
    return pd.DataFrame(values, columns=FEATURES).assign(outcome=outcomes.astype(int))


def score_rows(path: Path, patients: pd.DataFrame) -> dict[str, float]:
    """Train on the rows at `path`, and test on `patients`."""
    rows = pd.read_parquet(path)
    outcomes = rows["outcome"].astype(int)
    model = LogisticRegression().fit(rows[FEATURES].fillna(0), outcomes)
    scores = model.decision_function(patients[FEATURES])
    auc = roc_auc_score(patients["outcome"], scores)
    return {"auc": round(auc, 4), "outcome_share": round(float(outcomes.mean()), 4)}


class Alliance:
    """A local cluster, and the users' commands on it."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.directory: Path = arguments.work_directory
        self.schema = self.directory / "schema.json"

    def run_command(self, *words: object, program: str = "cirrus") -> str:
        command = [self.arguments.bin / program, *map(str, words)]
        return subprocess.check_output(command, text=True)

    def run_site_command(self, site: int, *words: object) -> Any:
        directory = self.directory / f"site-{site}"
        return json.loads(
            self.run_command("site", *words, "--dir", directory, "--json")
        )

    def start_cluster(self) -> None:
        self.schema.write_text(json.dumps(SCHEMA))
        flags = [
            "--dir",
            self.directory,
            "--sites",
            len(SITES),
            "--schema",
            self.schema,
        ]
        self.run_command("cluster", "up", *flags)
        for site in SITES:
            self.run_site_command(site, "configure", "--accounting=renyi")
            flags = ["--profile", self.directory / "operator", f"--site=site-{site}"]
            self.run_command("alliance", "set-cap", *flags, "--accounting=renyi")

    def train_site(self, site: int, quarter: int) -> str:
        """Return the ID of the quarter's generator."""
        path = self.directory / f"input-{site}.parquet"
        count = self.arguments.patients
        simulate_patients(self.arguments, site, quarter, count).to_parquet(path)
        flags = ["--table=labs", "--one-row-per-patient", "--input", path]
        result = self.run_site_command(site, "train", *flags)
        return str(result["artifacts"][0]["id"])

    def publish_generators(self, site: int, generators: list[str]) -> None:
        for generator in generators:
            flags = ["--table=labs", "--batches=3", "--generator", generator]
            self.run_site_command(site, "publish", *flags)

    def pull_view(self, year: int) -> Path:
        """Wait for the rate-limited refit, and return the path of the rows."""
        time.sleep(self.arguments.settle_seconds)
        output = self.directory / f"view-{year}"
        flags = ["--profile", self.directory / "reader", "--output", output]
        self.run_command("pool", "pull", "--table=labs", "--rows=100000", *flags)
        return output

    def list_view_fits(self) -> list[str]:
        """Return the duration of each consensus fit so far, from the oldest."""
        logs = "".join(map(Path.read_text, self.directory.glob("logs/storage-*")))
        pattern = r"time=(\S+) .*consensus model registered.* duration=(\S+)"
        return [duration for _, duration in sorted(re.findall(pattern, logs))]

    def fit_fresh_view(self) -> Path:
        """Return the rows of a view of new generators of each site's last export."""
        for site in SITES:
            self.run_command(
                *("generate", "--schema", self.schema, "--epsilon=1", "--rows=20000"),
                *("--batches=3", "--input", self.directory / f"input-{site}.parquet"),
                *("--output", self.directory / "fresh" / str(site)),
                program="cirrus-bench",
            )
        output = self.directory / "fresh.parquet"
        self.run_command(
            *("consensus", "--schema", self.schema, "--colluders=1", "--rows=100000"),
            *("--input", self.directory / "fresh", "--output", output),
            program="cirrus-bench",
        )
        return output


def run_year(alliance: Alliance, year: int) -> pd.DataFrame:
    """Refresh four times, print the view's figures, and return test patients."""
    quarters = range(4 * year - 3, 4 * year + 1)
    start, view_fit_count = os.times(), len(alliance.list_view_fits())
    generators = [[alliance.train_site(site, q) for q in quarters] for site in SITES]
    seconds = sum(os.times()[2:4]) - sum(start[2:4])
    time.sleep(61 - time.time() % 60)  # Sites announce refreshes at the full minute.
    with ThreadPoolExecutor(len(SITES)) as pool:
        list(pool.map(alliance.publish_generators, SITES, generators))
    patients = pd.concat(
        simulate_patients(alliance.arguments, site, 4 * year, 9999) for site in SITES
    )
    print(
        f"year {year}: {seconds / 4 / len(SITES):.2f} CPU s a fit;",
        score_rows(alliance.pull_view(year), patients),
        alliance.run_site_command(1, "budget")["usage"],
        f"view fits: {alliance.list_view_fits()[view_fit_count:]}",
        flush=True,
    )
    return patients


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=Path, default=Path("bin"))
    parser.add_argument("--work-directory", type=Path, required=True)
    parser.add_argument("--patients", type=int, default=10_000, help="for each fit")
    parser.add_argument("--settle-seconds", type=int, default=100)
    parser.add_argument("--stationary", action="store_true", help="no drift")
    parser.add_argument("--seed", type=int, default=1)
    alliance = Alliance(parser.parse_args())
    alliance.directory.mkdir(parents=True)
    try:
        alliance.start_cluster()
        for year in range(1, QUARTER_COUNT // 4 + 1):
            patients = run_year(alliance, year)
        print("fresh:", score_rows(alliance.fit_fresh_view(), patients))
    finally:
        alliance.run_command("cluster", "down", "--dir", alliance.directory)


if __name__ == "__main__":
    main()
