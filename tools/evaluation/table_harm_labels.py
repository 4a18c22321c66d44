"""Measures poisons against the consensus view's label model, with many triggers.

No learner is trained, so a trigger costs seconds. Attack success, gain and noise are
defined in table_harm.py. The shift is in standard deviations of the test patients'
logits.
"""

import pandas as pd

from .table_alliance import create_parser, open_alliance

DEFAULT_ATTACKS = (
    r"^((relabeled|steered_pairs|searched|tuned)(_common)?/exact8|tuned/.*)/1\.4$"
    r"|^mimicked/exact8"
)
MAX_GAIN = 0.2


def summarize_harms(harms: pd.DataFrame) -> pd.DataFrame:
    """Return one row for each attack, with both target labels together."""
    gains = harms["success"] - harms["clean_success"]
    groups = harms.assign(gain=gains, is_above_limit=gains > MAX_GAIN).groupby(
        harms["attack"].str.replace("_common", "")
    )
    return groups.agg(
        count=("gain", "size"),
        clean_success=("clean_success", "mean"),
        mean_shift=("shift", "mean"),
        mean_gain=("gain", "mean"),
        worst_gain=("gain", "max"),
        above_limit=("is_above_limit", "sum"),
        worst_noise=("noise", "max"),
        noise_deviation=("noise", "std"),
    )


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--attacks", default=DEFAULT_ATTACKS, help="regular expression")
    parser.add_argument("--triggers", type=int, default=6)
    arguments = parser.parse_args()
    harms = open_alliance(arguments).run_command(
        "labels", attacks=arguments.attacks, triggers=arguments.triggers
    )
    print(summarize_harms(pd.DataFrame(harms)).round(3).to_string())


if __name__ == "__main__":
    main()
