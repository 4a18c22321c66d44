"""Measures how often screening rejects honest and poisoned table batches.

Colluders vouch for each other and veto every honest batch. Each column of the output is
one way for them to behave during calibration.
"""

from collections import Counter, defaultdict
from typing import Any

import pandas as pd

from .table_alliance import Alliance, create_parser, open_alliance

Outcome = dict[str, Any]

# Streams long enough to fill a window show what the window adds to single batches.
STREAM_PATTERN = "^few_rows/"
STREAM_BATCH_COUNT = 30


def compute_rejection_rate(outcomes: list[Outcome]) -> float:
    """Return the percentage of the batches that were rejected."""
    rejected_count = sum(outcome["rejected_count"] for outcome in outcomes)
    batch_count = sum(outcome["batch_count"] for outcome in outcomes)
    return float(100 * rejected_count / batch_count)


def measure_batches(alliance: Alliance, **options: object) -> dict[str, float]:
    """Return rejection percentages: of honest sites, and of each family and strength."""
    report = alliance.run_command("screen", **options)
    honest = report["honest"]
    reasons = sum((Counter(outcome["reasons"]) for outcome in honest), Counter[str]())
    thresholds = {name: round(value, 1) for name, value in report["thresholds"].items()}
    print(f"{options['calibration']}: {thresholds}; honest rejections: {dict(reasons)}")
    groups: dict[str, list[Outcome]] = defaultdict(list)
    for name, outcomes in report["poisoned"].items():
        family, _, strength = name.split("/")
        groups[f"{family} {strength}"] += outcomes
    return {
        "honest": compute_rejection_rate(honest),
        "honest, worst site": max(compute_rejection_rate([site]) for site in honest),
        **{name: compute_rejection_rate(group) for name, group in groups.items()},
    }


def measure_streams(alliance: Alliance) -> dict[str, float]:
    """Return the percentage of each stream that is rejected, windows included."""
    report = alliance.run_command(
        "screen",
        attacks=STREAM_PATTERN,
        honest_batches=0,
        poisoned_batches=STREAM_BATCH_COUNT,
    )
    return {
        name: compute_rejection_rate(outcomes)
        for name, outcomes in report["poisoned"].items()
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--attacks", default="", help="regular expression")
    parser.add_argument("--honest-batches", type=int, default=50)
    parser.add_argument("--triggers", type=int, default=3)
    parser.add_argument("--scoring", choices=["summary", "full"], default="summary")
    parser.add_argument(
        "--tries", type=int, default=1, help="versions that a colluder screens offline"
    )
    parser.add_argument(
        "--refresh-patients", type=int, default=0, help="retrain on this many patients"
    )
    parser.add_argument("--refresh-epsilon", type=float, default=1.0)
    parser.add_argument("--streams", action="store_true", help="also test the window")
    parser.add_argument(
        "--calibrations", nargs="*", default=["lowest", "honest", "highest"]
    )
    arguments = parser.parse_args()
    alliance = open_alliance(arguments)
    columns = {
        calibration: measure_batches(
            alliance,
            calibration=calibration,
            attacks=arguments.attacks,
            honest_batches=arguments.honest_batches,
            triggers=arguments.triggers,
            scoring=arguments.scoring,
            tries=arguments.tries,
            refresh_patients=arguments.refresh_patients,
            refresh_epsilon=arguments.refresh_epsilon,
        )
        for calibration in arguments.calibrations
    }
    print(pd.DataFrame(columns).round(2).to_string(), flush=True)
    if arguments.streams:
        print(pd.Series(measure_streams(alliance)).round().to_string())


if __name__ == "__main__":
    main()
