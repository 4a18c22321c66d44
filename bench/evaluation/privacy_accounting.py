"""Recomputes with OpenDP the privacy loss of fits, from their noise parameters.

Standard input has one JSON object per line, as test/privacyaudit/noiselog prints.
The exit status is 1 if any fit loses more than the epsilon that it was charged.
"""

import json
import math
import sys
from collections import defaultdict
from functools import cache
from typing import Any

import opendp.prelude as dp

dp.enable_features("contrib", "honest-but-curious")
INTEGER_VECTORS = dp.vector_domain(dp.atom_domain(T="i64"))


@cache
def compute_release_rho(mechanism: str, sensitivity: int, scale: int) -> float:
    """Evaluate the privacy map of OpenDP's own implementation of the mechanism."""
    if mechanism == "discrete_gaussian":
        measurement = dp.m.make_gaussian(
            INTEGER_VECTORS, dp.l2_distance(T="i64"), float(scale)
        )
    elif mechanism == "gate":
        # Log odds of s / scale are a selection between -s and s at twice the scale.
        sensitivity = 1
        measurement = dp.m.make_noisy_max(
            INTEGER_VECTORS,
            dp.linf_distance(T="i64"),
            dp.zero_concentrated_divergence(),
            2.0 * scale,
        )
    else:
        raise ValueError(f"mechanism {mechanism!r} is unknown")
    return float(measurement.map(sensitivity))


def compute_rho(records: list[dict[str, Any]]) -> float:
    """Compose releases sequentially, and the parts of a partition in parallel."""
    return math.fsum(
        max(map(compute_rho, record["parts"]))
        if record["mechanism"] == "partition"
        else record.get("count", 1)
        * compute_release_rho(
            record["mechanism"], record.get("sensitivity", 0), record["scale"]
        )
        for record in records
    )


def compute_epsilon(rho: float, delta: float) -> float:
    """Convert a zCDP loss with OpenDP."""
    measurement = dp.m.make_user_measurement(
        INTEGER_VECTORS,
        dp.symmetric_distance(),
        dp.zero_concentrated_divergence(),
        function=lambda _: None,
        privacy_map=lambda _: rho,
    )
    return float(dp.c.make_zCDP_to_approxDP(measurement).map(1).epsilon(delta))


def main() -> None:
    ratios = defaultdict(list)
    for fit in map(json.loads, sys.stdin):
        epsilon = compute_epsilon(compute_rho(fit["records"]), fit["delta"])
        ratios[fit["target"]].append(epsilon / fit["epsilon"])
    for target, values in ratios.items():
        print(
            f"{target}: {len(values)} totals; recomputed over charged epsilon is "
            f"{min(values):.6f} to {max(values):.9f}"
        )
    if not ratios:
        sys.exit("standard input has no fits")
    if max(map(max, ratios.values())) > 1:
        sys.exit("a fit loses more than the epsilon that it was charged")


if __name__ == "__main__":
    main()
