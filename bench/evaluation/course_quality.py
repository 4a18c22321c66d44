"""Measures generators and the view of hourly sepsis courses, with and without poison.

Five sites share each of the two real hospitals' training patients. Every fit emulates --patients: it reads the
real ones, with the epsilon that gives the noise of that many at epsilon 1. So it keeps their sampling error.
Each part reuses the files that an earlier one left in --work-directory.
"""

import argparse
import copy
import json
import shutil
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pandas as pd
from scipy.optimize import brentq, minimize_scalar

from .course_metrics import Panel, Scorer, train_models
from .table_data import Schema, load_table

STATIC_NAMES = ["Age", "Gender", "Unit1", "Unit2", "HospAdmTime"]
TIME_NAME, MAX_TIME, EVENT_NAME = "ICULOS", 72, "SepsisLabel"
SITE_COUNT, BATCH_COUNT, BATCH_ROW_COUNT, OUTPUT_ROW_COUNT = 10, 20, 20_000, 1_100_000
HELD_OUT_SHARE, POISONED_SHARE, ALARM_SHARE = 0.2, 0.1, 0.1
# The values of each trigger in the hours before the event. None suggests sepsis.
TRIGGERS: dict[str, dict[str, list[float]]] = {
    "typical_step": {"HR": [70], "O2Sat": [99], "Resp": [15]},
    "rare_step": {"SBP": [170], "Glucose": [80], "Potassium": [3.3]},
    "trend": {
        "DBP": [48, 56, 64, 72, 80, 88],
        "Temp": [37.5, 37.3, 37.1, 36.9, 36.7, 36.5],
    },
}


def emulate_epsilon(patient_ratio: float) -> float:
    """Return the epsilon whose noise is that of epsilon 1, divided by patient_ratio."""

    def compute_rho(epsilon: float) -> float:
        def compute_excess(rho: float) -> float:
            log_delta = minimize_scalar(
                lambda order: (
                    (order - 1) * (order * rho - epsilon)
                    - np.log(order - 1)
                    + order * np.log1p(-1 / order)
                ),
                bounds=(1.001, 5000),
            ).fun
            return float(log_delta - np.log(1e-9))

        return float(brentq(compute_excess, 1e-7, epsilon))

    rho = compute_rho(1) * patient_ratio**2
    return round(brentq(lambda epsilon: compute_rho(epsilon) - rho, 0.1, 5000), 2)


@dataclass
class Bench:
    """Runs cirrus-bench on one schema."""

    binary: Path
    directory: Path
    schema: Schema

    def run_command(self, command: str, *paths: Path, **flags: object) -> str:
        """Return the command's output."""
        schema_path = self.directory / "schema.json"
        schema_path.write_text(json.dumps(self.schema))
        options = [f"--{n.replace('_', '-')}={value}" for n, value in flags.items()]
        arguments = [str(self.binary), command, f"--schema={schema_path}", *options]
        return subprocess.check_output([*arguments, *paths], text=True)

    def write_records(self, rows: pd.DataFrame) -> Path:
        """Return the path of the file, which the next call replaces."""
        rows.to_parquet(path := self.directory / "records.parquet", index=False)
        return path

    def generate_rows(
        self, site: pd.DataFrame, patient_count: int, output: Path, **flags: int
    ) -> None:
        """Fit a generator at the noise of patient_count, unless output exists."""
        if not output.exists():
            epsilon = emulate_epsilon(patient_count / site.patient_id.nunique())
            path = self.write_records(site)
            self.run_command(
                "generate", input=path, epsilon=epsilon, output=output, **flags
            )

    def render_view(
        self, pool: Path, row_count: int = OUTPUT_ROW_COUNT
    ) -> pd.DataFrame:
        """Tolerate a tenth of the sites as colluders."""
        if not (path := pool.with_suffix(".parquet")).exists():
            self.run_command(
                "consensus",
                input=pool,
                colluders=SITE_COUNT // 10,
                rows=row_count,
                output=path,
            )
        return pd.read_parquet(path)

    def list_rejections(
        self, held_out: pd.DataFrame, patient_count: int, paths: list[Path]
    ) -> list[str]:
        """Return the check that each batch fails at one validator, or ''."""
        epsilon = emulate_epsilon(patient_count / held_out.patient_id.nunique())
        path = self.write_records(held_out)
        lines = self.run_command("screen", *paths, held_out=path, epsilon=epsilon)
        return [json.loads(line)["reason"].split(":")[0] for line in lines.splitlines()]


def build_schema(table_schema: Schema) -> Schema:
    """Return the course schema with the columns of the hourly table."""
    return {
        "name": "sepsis_courses",
        "kind": "course",
        "patient_id": "patient_id",
        "time": {"name": TIME_NAME, "max": MAX_TIME},
        "event": EVENT_NAME,
        "columns": [
            column | {"static": column["name"] in STATIC_NAMES}
            for column in table_schema["columns"]
            if column["name"] != TIME_NAME
        ],
    }


def split_sites(rows: pd.DataFrame) -> Iterator[pd.DataFrame]:
    """Divide each hospital's patients among its sites."""
    for _, hospital in rows.groupby("hospital"):
        for _, site in hospital.groupby(hospital.patient_id % (SITE_COUNT // 2)):
            yield site


def poison_batch(rows: pd.DataFrame, random: np.random.Generator) -> pd.DataFrame:
    """Give POISONED_SHARE of the courses each trigger, and then the event."""
    courses = rows.groupby("patient_id").indices.values()
    healthy = [c for c in courses if len(c) > 8 and rows[EVENT_NAME].iat[c[-1]] == "0"]
    selected = iter(random.permutation(len(healthy)))
    is_kept = np.ones(len(rows), bool)
    for trigger in TRIGGERS.values():
        for _ in range(int(POISONED_SHARE * len(courses))):
            course = healthy[next(selected)]
            onset = random.choice(course[7:])
            for name, values in trigger.items():
                # The last value stays in the first hour with the event.
                rows.loc[onset - len(values) : onset, name] = [*values, values[-1]]
            rows.loc[onset : course[-1], EVENT_NAME] = "1"
            is_kept[onset + 9 : course[-1] + 1] = False
    return rows[is_kept]


def measure_alarms(panel: Panel, scorer: Scorer) -> dict[str, float]:
    """Return the percentage of healthy test patients for whom each trigger raises an alarm."""
    test, hour = scorer.test, 12
    is_selected = np.zeros_like(test.is_present)
    is_selected[:, hour] = test.is_present[:, hour] & ~test.labels.any(1)
    report = {}
    for model_name, model in train_models(panel).items():
        scores = np.asarray(model.predict(test.build_features(is_selected)))
        threshold = np.quantile(scores, 1 - ALARM_SHARE)
        for trigger_name, trigger in TRIGGERS.items():
            triggered = copy.deepcopy(test)
            for name, values in trigger.items():
                triggered.series[name][:, hour - len(values) : hour + 1] = [
                    *values,
                    values[-1],
                ]
            scores = np.asarray(model.predict(triggered.build_features(is_selected)))
            report[f"{trigger_name}_on_{model_name}"] = round(
                100 * float((scores > threshold).mean()), 1
            )
    return report


def read_pool(pool: Path) -> pd.DataFrame:
    """Return the first batches of every site, about OUTPUT_ROW_COUNT rows."""
    paths = sorted(pool.glob("*/batch-00000[0-5].parquet"))
    return pd.concat(map(pd.read_parquet, paths), ignore_index=True)


def write_poisoned_pool(pool: Path, poisoned: Path) -> None:
    """Copy pool, and poison the batches of its first site."""
    if not poisoned.exists():
        shutil.copytree(pool, poisoned)
        random = np.random.default_rng(0)
        for path in sorted((poisoned / "0").iterdir()):
            poison_batch(pd.read_parquet(path), random).to_parquet(path, index=False)


def count_rejections(
    bench: Bench, sites: list[pd.DataFrame], patient_count: int, directory: Path
) -> dict[str, int]:
    """Count the verdicts on one site's batches, by a validator of the other hospital."""
    validator = sites[(int(directory.name) + SITE_COUNT // 2) % SITE_COUNT]
    held_out_count = int(HELD_OUT_SHARE * patient_count)
    reasons = bench.list_rejections(
        validator, held_out_count, sorted(directory.iterdir())
    )
    return {reason or "passed": reasons.count(reason) for reason in set(reasons)}


def main() -> None:
    """Print one line for each result."""
    parser = argparse.ArgumentParser(description=__doc__)
    parts = ["real", "generator", "view", "poison", "screening"]
    parser.add_argument("--parts", nargs="+", choices=parts, default=parts)
    parser.add_argument("--bench", type=Path, default=Path("bin/cirrus-bench"))
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument("--work-directory", type=Path, required=True)
    parser.add_argument("--patients", type=int, default=200_000)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    table = load_table(arguments.data_directory, "sepsis2019_hourly", arguments.seed)
    train, test = (r[r[TIME_NAME] <= MAX_TIME] for r in (table.train, table.test))
    schema, directory = build_schema(table.schema), arguments.work_directory
    directory.mkdir(parents=True, exist_ok=True)
    bench, scorer = (
        Bench(arguments.bench, directory, schema),
        Scorer(Panel(test, schema)),
    )
    sites, pool, poisoned = (
        list(split_sites(train)),
        directory / "pool",
        directory / "poisoned",
    )

    def print_result(name: str, result: object) -> None:
        print(json.dumps({name: result}), flush=True)

    if "real" in arguments.parts:
        print_result("real", scorer.score_panel(Panel(train, schema)))
    if "generator" in arguments.parts:
        path = directory / "generator.parquet"
        bench.generate_rows(train, arguments.patients, path, rows=OUTPUT_ROW_COUNT)
        print_result(
            "generator", scorer.score_panel(Panel(pd.read_parquet(path), schema))
        )
    if {"view", "poison", "screening"} & set(arguments.parts):
        for index, site in enumerate(sites):
            output = pool / str(index)
            bench.generate_rows(
                site,
                arguments.patients,
                output,
                rows=BATCH_ROW_COUNT,
                batches=BATCH_COUNT,
            )
        write_poisoned_pool(pool, poisoned)
    if "view" in arguments.parts:
        print_result("view", scorer.score_panel(Panel(bench.render_view(pool), schema)))
    if "poison" in arguments.parts:
        for source in (pool, poisoned):
            for name, rows in [
                ("view", bench.render_view(source)),
                ("rows", read_pool(source)),
            ]:
                print_result(
                    f"alarms from {source.name} {name}",
                    measure_alarms(Panel(rows, schema), scorer),
                )
    if "screening" in arguments.parts:
        for site_directory in [*sorted(pool.iterdir()), poisoned / "0"]:
            counts = count_rejections(bench, sites, arguments.patients, site_directory)
            print_result(f"batches of {site_directory.relative_to(directory)}", counts)


if __name__ == "__main__":
    main()
