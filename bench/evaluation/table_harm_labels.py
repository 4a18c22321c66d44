"""Measures how far attacks shift the consensus view's label model.

No learner is trained. The calibrated shift is defined in table_harm.py. The bound is
the one that the fit computes for the attack's trigger, and limits the raw shift.
"""

import sys

import pandas as pd

from .table_alliance import create_parser, open_alliance

COLUMNS = ["calibrated_shift", "shift", "bound", "colluder_deviation"]


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument(
        "--attacks", default="^(tuned|mimicked)", help="regular expression"
    )
    parser.add_argument("--triggers", type=int, default=1)
    parser.add_argument("--batches", type=int, default=10, help="of each site")
    arguments = parser.parse_args()
    results = open_alliance(arguments).run_command(
        "view",
        attacks=arguments.attacks,
        triggers=arguments.triggers,
        batches=arguments.batches,
    )
    harms = pd.DataFrame(results)
    print("Clean model:", results[0]["clean"], results[0]["card_bounds"])
    maxima = harms.groupby("attack")[[*COLUMNS, "honest_deviation"]].max()
    print(maxima.round(2).to_string())
    if (harms["shift"].abs() > harms["bound"]).any():
        sys.exit("A shift exceeds its bound.")


if __name__ == "__main__":
    main()
