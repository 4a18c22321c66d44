# Reading the product as a new maintainer

## Method

The commands, input readers, site, ledger, audit, privacy mechanisms and both clients were read beside the
docs. Of each default, the question was what happens on an ordinary mistake. Six sites then ran a schema
with spaces, dots and umlauts in its names, each from another kind of file, through to PyTorch. Eight
extreme schemas (one row, 128 columns, 255 classes, a range of 1e-15) went through `generate`, `screen`
and `consensus` without a crash. Of 119 re-saved copies of a CSV file, a schema and a mapping, `site check`
misread none without a report.

## Findings

Three have their own entries: [misread input and the time of training](input-gate.md), and
[stolen keys](key-revocation.md).

| Fault | Fix | Test |
|---|---|---|
| The first Ctrl-C did not stop `site train`. Signaled after 3 s, it ran for 14 s and stored both artifacts, of which a running site uploads a batch. | Offline commands keep the default signal action. | `TestFirstSignalEndsTraining` |
| The quality report held 16 real scans of each class and raw cells, in the directory of the networked process. | Mean scans; examples only in `site check` | `TestReportHoldsNoSingleRealScan` |
| `--input a --input b` trained on `b` alone. | Several files and patterns | `TestRepeatedInputFlagReadsEveryFile` |
| A 12-bit radiograph in a 16-bit PNG became gray levels 0 to 15. | Its own range, as for DICOM | `TestSixteenBitPNGUsesAllGrayLevels` |
| A category spelled `Null` vanished from a schema, and a second YAML document was ignored. | One strict decoder | `TestNullIsTextInListsAndKeys` |
| `pool pull --site` on a table's consensus view returned the whole alliance's rows. Python refused it. | Refused, as is a mistyped site | `TestPinnedVersionSurvivesGrowthRecallAndOutage` |
| Delta Sharing did not wait for a refit, although the docs said that clients do. | It waits. | The same |
| A plain loop over `PoolDataset` saved step 0. After a resume, every pass skipped the same rows. | It tracks the loop. | `test_plain_loop_resumes_once_and_then_reads_whole_epochs` |
| `simulate` overwrote a user's `labs.schema.yaml`. | Another name | `TestSimulateKeepsAnEditedSchema` |
| `site join` connected despite `stop-egress`. | Refused | `TestNewKeyRevokesAStolenCopy` |
| `generate --batches` left an earlier generator's files beside its own. | They are removed. | `TestGenerateLeavesTheBatchesOfOneGenerator` |
| Python dropped a proxy's credentials, and failed on a read-only home directory. | Both work. | `test_every_file_passes_through_the_proxy`, `test_unwritable_cache_directory_does_not_stop_a_read` |

Wrong guess: that the faults would be in the parsers or the ledger. Most were between a library's default
and the user: the last flag wins, a caught signal no longer terminates, YAML skips a null, and a 16-bit
pixel keeps its high byte. Two more were places where the Go and Python clients disagreed.

## Left as it is

- `cirrus-bench screen` scores files below the exchange's minimum of 10,000 rows. That minimum is a setting
  of a registered table, and the command has only a schema.
- A site can train beyond its cap at the exchange, if its local cap is higher. The generator stays unused,
  and default publishes are refused until the operator raises the cap.
- Accounting negatives, such as `(1.5)` and `1.5-`, stay unreadable and reported. In laboratory data,
  brackets and dashes have other meanings.
- Noise gives a column that a site does not record a few values: 0.2% to 0.3% of the rows, from 20,000 patients.
- DICOM files with lossless JPEG or JPEG 2000 compression must be converted first.

## Second reading

This covered the changes after release 1, and the packages that the first reading left out: replication,
panels, the coordinator, transfers, the shard store, the screens, the consensus fits, and the benchmark except
its attack generators. The [privacy](privacy-review.md) and [library](library-review.md) entries have the other findings.

| Fault | Fix | Test |
|---|---|---|
| The site filter was refused for every scan consensus view. A job of release 1 that pinned a version and selected sites could not reproduce its rows. | Both clients allow it if the model has format version 1. | `TestStoredAllianceServesItsPoolAndAcceptsReleases`, `test_scan_model_of_release_1_still_selects_sites` |
| Two more bounded parallel loops, and a second winsorized mean | `parallel.RunLimitedTasks`, package `robust` | Unchanged |

`deadcode` found no function that neither a command nor a test reaches, and the exact duplicates were import
blocks and generated assembly.

Wrong guess: that the rewritten screens or fits would panic on a valid but extreme batch, which would stop a
storage node or a whole panel. About 600 random schemas with 1,800 batches, and 600 pools, gave no panic and no
invalid result, under AVX-512 or AVX2. Both are now fuzz targets. The scan view of version 2 has the same digest
with `purego` and on arm64 under QEMU.

Left as it is: the table screen's time grows with classes times columns squared. The slowest of 300 extreme lab
batches took 29 ms to score, but a reference and three batches at 128 columns and 255 classes took 35 s.
