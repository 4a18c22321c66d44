"""Recomputes a fit's privacy loss from the noise parameters in private-reports/."""

import json
import math
from pathlib import Path

from .history import Json


def compute_rho(record: Json) -> float:
    """Return the zCDP parameter of one record. A partition's parts are disjoint."""
    if record["mechanism"] == "partition":
        return max(map(sum_rho, record["parts"]), default=0)
    if record["mechanism"] == "gate":
        return float(record["count"] / record["scale"] ** 2 / 8)
    return float((record["sensitivity"] / record["scale"]) ** 2 / 2)


def sum_rho(records: list[Json]) -> float:
    return sum(map(compute_rho, records or []))


def read_records(site_directory: Path, artifact_id: str) -> list[Json]:
    (path,) = site_directory.glob(f"private-reports/*-{artifact_id[:8]}.noise.json")
    records: list[Json] = json.loads(path.read_text())["records"]
    return records


def describe_noise(site_directory: Path, artifacts: list[Json]) -> Json:
    """Return each artifact's rho, and whether the first includes the input check."""
    records = [read_records(site_directory, artifact["id"]) for artifact in artifacts]
    mechanisms = {record["mechanism"] for first in records[:1] for record in first}
    return {"rhos": list(map(sum_rho, records)), "has_gate": "gate" in mechanisms}


def convert_rho(rho: float, delta: float) -> float:
    """Return an epsilon that rho implies at delta, minimized over Renyi orders."""
    orders = (1 + 1.005**exponent for exponent in range(2000))
    return min(
        order * rho + math.log1p(-1 / order) - math.log(delta * order) / (order - 1)
        for order in orders
    )
