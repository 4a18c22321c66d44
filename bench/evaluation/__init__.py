"""Slow evaluations of Cirrus on public data. Run each module with `python -m`."""
