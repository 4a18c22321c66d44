"""Runs `cirrus-bench attack` on a public or simulated table."""

import argparse
import json
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pandas as pd

from .table_data import Schema

SIMULATED_TABLE = "simulated"


@dataclass(frozen=True)
class Alliance:
    """The command line that selects 60 sites and their cached generators."""

    command: list[str]

    def run_command(self, name: str, **options: object) -> Any:
        """Run a subcommand with `options` as flags, and return its JSON output."""
        flags = [f"--{key.replace('_', '-')}={value}" for key, value in options.items()]
        return json.loads(subprocess.check_output([*self.command, name, *flags]))


def create_parser(description: str | None) -> argparse.ArgumentParser:
    """Return a parser with the arguments that `open_alliance` reads."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--bench", type=Path, default=Path("bin/cirrus-bench"))
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--work-directory", type=Path, required=True)
    parser.add_argument("--table", default=SIMULATED_TABLE)
    parser.add_argument("--label", help="category to use as the table's label")
    parser.add_argument("--epsilon", type=float, default=1.0)
    parser.add_argument("--seed", type=int, default=1000, help="seed of the triggers")
    return parser


def load_schema(arguments: argparse.Namespace) -> Schema:
    """Return the table's schema, with the label that `arguments` selects."""
    path = arguments.data_directory / "schemas" / f"{arguments.table}.json"
    schema: Schema = json.loads(path.read_text())
    return schema | {"label": arguments.label or schema["label"]}


def open_alliance(arguments: argparse.Namespace) -> Alliance:
    """Write one file for each real hospital of the table to the work directory."""
    directory = arguments.work_directory / arguments.table / (arguments.label or "")
    directory.mkdir(parents=True, exist_ok=True)
    command = [str(arguments.bench), "attack", f"--cache={directory}"]
    command += [f"--epsilon={arguments.epsilon}", f"--seed={arguments.seed}"]
    if arguments.table == SIMULATED_TABLE:
        return Alliance(command)
    schema_path = directory / "schema.json"
    if not schema_path.exists():
        schema_path.write_text(json.dumps(load_schema(arguments)))
    rows = pd.read_parquet(arguments.data_directory / f"{arguments.table}.parquet")
    if "hospital" not in rows:
        rows["hospital"] = "all"
    for hospital, hospital_rows in rows.groupby("hospital"):
        path = directory / f"hospital_{hospital!s}.parquet"
        if not path.exists():
            hospital_rows.to_parquet(path)
        command.append(f"--input={path}")
    return Alliance([*command, f"--schema={schema_path}"])
