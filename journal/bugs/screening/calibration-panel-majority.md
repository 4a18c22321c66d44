# Colluders and one faulty validator inflated every calibration

**Found by** the independent check of 0.5.0 (a model), in the ledger area.

**How it showed.** In a table of 2c + 2 validators, one of which had swapped labels, the colluders reported a huge
`label_signal` for every correct site's calibration. The threshold became 3, and swapped labels entered the pool.

**Cause.** A calibration keeps the median of 2c + 1 scores, which withstands c wrong ones. No threshold had an upper limit.

**Fix.** From cluster version 4, every calibrated check has a ceiling, except the [unbounded ratios](ceiling-rejects-honest-table.md). A check that an upgrade added uses its ceiling
until it is calibrated, where it passed everything.

We considered keeping the score below the median. With 2c + 1 scores, c colluders alone could then set every calibration
to zero, which trades an attack that needs a faulty site for one that does not. It would also not reach the calibrations
that existing tables have stored.

**The values.** We ran `cirrus-bench attack screen` with every threshold at its ceiling, the ratios' former ones included, on simulated labs (20 sites) and
scans (12 sites). Swapped, permuted and half-flipped labels and copied rows were all rejected, as were 13 of 14 lab triggers
in 0.3% of the rows and 10 of 10 scan triggers in 0.1%. Weaker poison passes more often than at the floors.

**Cost.** A table whose honest statistics exceed a ceiling would now have its batches rejected. None of ten did, with 20
sites each: Adult, general health, diabetes with two labels, sepsis, simulated labs and scans, MNIST, Medical MNIST and
PneumoniaMNIST. The closest threshold was `label_noise` at its floor, and the most raised one 8.1 for `label_subgroup`,
against a ceiling of 20. No threshold there changes.

**Test.** `TestCalibrationCannotDisableLabelSignal`.
