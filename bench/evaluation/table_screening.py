"""Run `cirrus-bench attack screen` on a public or simulated table. Other options are passed on."""

import subprocess

from .table_alliance import create_parser, open_alliance


def main() -> None:
    """Export the table's hospitals and evaluate the screen on them."""
    arguments, options = create_parser(__doc__).parse_known_args()
    subprocess.run([*open_alliance(arguments).command, "screen", *options], check=True)


if __name__ == "__main__":
    main()
