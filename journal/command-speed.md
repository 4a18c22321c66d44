# Command speed

Partly superseded: its listings, by [constant-time-views](constant-time-views.md).

## Problem

The workloads time the exchange, but nothing timed what a person types. `make benchmark-commands` runs
the commands and client calls on a small and a large input ([method](#figures-that-the-manual-gave-for-040)).

A pool of 3,000 batches showed nothing: each listing took about 0.2 s of CPU. The gaps appeared only
with 100,000 preloaded releases, so the tool has that third size.

Below, old and new alternated three times on 32 cores at a load average of 60 to 170, mostly at the lowest
priority. Wall times are therefore noisy; CPU time is the better guide. The pool had 3,000 lab batches and
100,000 preloaded ones, in three tables.

| Change | Input | Wall s, old | Wall s, new | CPU s, old | CPU s, new | MiB |
|---|---|---|---|---|---|---|
| Stream worksheets (removed; see below) | `site check`, 1,048,575 rows | 239, 153, 164 | 17, 33, 17 | 80, 76, 73 | 11, 12, 13 | 2,156 to 251 |
| The same: excelize is not linked (removed) | `cirrus -v`, mean of 40 | .047, .043, .050 | .024, .026, .024 | .039, .037, .039 | .018, .019, .019 | |
| Honor `limitHint` | Delta query for 10 consensus rows | 8.3, 5.6, 3.1 | .06, .10, .08 | 2.7, 2.2, 2.5 | .03, .06, .03 | 104 to 46 |
| A struct for each file, not three maps | Delta query, 100,000 files | 5.7, 4.7, 5.4 | 3.1, 3.0, 3.2 | 4.5, 3.7, 4.3 | 2.7, 2.7, 3.0 | 272 to 147 |
| Decode log pages in parallel | `pool show --table` | 4.5, 5.6, 2.2 | 3.9, 1.4, 1.3 | 2.1, 2.0, 2.0 | 2.2, 2.3, 1.9 | 97 to 109 |
| That, and one pass for all tables | `pool show` | 5.6, 5.3, 5.4 | 1.2, 1.3, 1.5 | 6.1, 5.9, 6.0 | 2.2, 2.4, 2.3 | 99 to 96 |
| Four pages in flight | `audit export`, 256 MB | 7.5, 6.6, 6.2 | 3.3, 3.2, 3.2 | 4.7, 4.5, 4.1 | 4.4, 3.6, 4.3 | 56 to 80 |
| Parse in parallel, group signatures (not timed apart) | `audit verify` | 113, 47, 38 | 39, 19, 20 | 72, 71, 70 | 60, 63, 62 | 68 to 120 |
| One JSON document for each page | `open_view` | 21, 5.3, 5.0 | 12, 4.7, 4.0 | 4.0, 3.7, 3.3 | 3.0, 2.9, 2.7 | 313 to 228 |
| Stop when the selection is full | `open_view(sites=, max_batch_count=2)` | 32, 5.4, 6.2 | .05, .10, .09 | 3.8, 3.3, 3.6 | .03, .03, .03 | 89 to 79 |
| One checkpoint for all recalls | `open_view`, 100 consecutive recalls | 3.4, 4.6, .47 | .30, .11, .47 | .33, .38, .19 | .03, .03, .03 | |

The old and new `audit export` and `pool show --json` wrote identical bytes.

## Excel: the worst gap, and a wrong answer

A full worksheet cost ten times the CPU of a CSV file with more rows. excelize inflates the whole
worksheet (893 MB) into memory, since its only other mode writes patient records to a temporary file, and
decodes each cell with `encoding/xml`.

Its row iterator also ends without an error at damaged XML. A worksheet of 20,000 rows, cut in half,
passed `site check` with 10,188 rows and status 0. Training would have spent epsilon on half the records.

| Option | Outcome |
|---|---|
| Keep excelize, and check each part concurrently with `archive/zip` and `encoding/xml` | Chosen. It fixes the wrong answer in 30 lines, but not the time or the memory: 79 s, 141 CPU s and 2.1 GiB on an idle machine. |
| Split the XML at `</row>` and parse the parts in parallel | Not built. It keeps the CPU cost, and a split can fall inside CDATA or a comment. |
| A tag scanner over the ZIP stream, with `encoding/xml` for escaped text and the small parts | Built in `7441a3f`, and removed. It took a sixth of the CPU and an eighth of the memory. |

The scanner agreed with excelize on every workbook tried. But it was 450 lines of our own XML, encoding and
package parsing, on the path of patient records, to save a minute in a job that a site runs about ten times in
all. An export of that size is better saved as CSV.

## `site publish` gave up under overload

The benchmark's first run failed in its own setup. Eight sites each published 371 batches, and three exited
with status 1, one after about 120 batches. The agent refuses its queue in a sustained overload, with a retry
time of 1 s, and the command took that as final. It now waits out retry times of up to 2 s until `--timeout`. A longer one is a
rate limit, and is still shown at once. Eight sites then published 621 batches each, at once, under more load.

## Wrong guesses, and what is left

- Fixed sleeps were the first suspect. None shows: a command on a small input takes little more than the
  process's start, of which half was excelize's package initialization.
- `audit verify` already verified signatures in parallel, but parsed and re-encoded each line on the
  goroutine that fed them. Seven Ed25519 checks for each release remain. Batch verification was not tried,
  because it accepts a slightly different set of signatures than the ledger does.
- Delta Sharing requires each file's size, and a consensus file has none until it is rendered. A query without
  a limit therefore renders the whole view. With a predicate the limit is ignored, since any file may hold the rows.
- A repeated consensus `pool pull` downloads everything again: the log has no digest to check a kept file against.
- `pool evaluate` takes 3 s at any size. Its profile is 39% feature encoding and 27% backward pass. It is
  bounded, so it was left.
- A listing reads the entries of all tables. Avoiding that needs an authenticated index for each table, which is a
  new stored format.

## Listings in bounded memory

Every listing kept all batches, which extrapolated to 11 to 20 GiB at 11 million. With 500,000 batches, in three
alternating runs on 4 cores of a busy machine:

| | Before: seconds | MiB | Streamed: seconds | MiB |
|---|---|---|---|---|
| `pool urls` | 5.9 to 7.9 | 803 to 871 | 5.8 to 6.1 | 80 to 83 |
| Delta Sharing query | 8.7 to 9.5 | 351 to 374 | 7.2 to 9.6 | 79 to 80 |
| Python `open_view` | 20.1 to 21.6 | 824 | 17.5 to 18.1 | 128 to 129 |

- `pool pull` needed the set of names to refuse foreign files. It now compares two counts, the directory's Parquet files
  and the expected ones that exist. That costs a second listing, and the error no longer names a file.
- A streamed response can fail after its status line. The gateway then aborts the connection, because a clean end
  would look like a shorter table.
- Python's `View.batches` needs a length, indexing and pickling, so a generator does not do. A temporary file would take
  gigabytes and not survive pickling to another host. The view keeps each log page's first position, and downloads the page
  again. A shuffled epoch thus pays one page for each batch, so views of up to 32,768 batches stay lists.
- `PoolDataset` still holds its permutation. A keyed bijection would need no memory, but would change the order under saved checkpoints.

## Release 0.7.0

`command_speed --batches 1000 --patients 250000 --history 50000` ran for 0.6.0 and for 0.7.0 at the same time, with `GOMAXPROCS=3` and AVX2, at a load average
of about 50 on 32 cores. Cells are wall seconds / CPU seconds / MiB, from the run of two with more CPU time. The readers of 0.6.0 ran once, and so did the
tabular `site` commands of 0.7.0 on the small input. That has 32 batches, 30,000 patients or 5,000 scans; the large one has 100,000 scans.

| Command | Small, 0.6.0 | Now | Large, 0.6.0 | Now |
|---|---|---|---|---|
| `pool pull`, consensus | .50/.48/152 | .28/.29/83 | 8.6/11/219 | 4.0/5.4/107 |
| With `--where` | | .34/.40/80 | | 5.2/8.1/102 |
| `pool pull`, published | .28/.20/62 | .21/.19/74 | 2.4/2.6/71 | 2.2/2.3/85 |
| With `--where` | | .30/.30/81 | | 4.1/4.5/107 |
| `pool evaluate` | 5.9/7.7/354 | 2.6/5.2/197 | 8.7/8.0/374 | 3.2/5.5/273 |
| With `--target age` | | 6.5/16/290 | | 8.6/17/308 |
| `to_pandas`, up to 500 batches | .89/.54/373 | .56/.53/372 | 11/9.9/3803 | 8.2/8.6/3801 |
| `alliance backup --to` | | .36/.20/83 | | 1.3/1.8/290 |
| `site check`, CSV | .43/.43/81 | .31/.45/92 | 2.0/3.0/148 | 1.6/3.4/147 |
| `site check`, Excel | 3.9/5.4/132 | 3.4/5.4/145 | 29/43/658 | 26/42/693 |
| `site train`, CSV | 6.6/7.3/94 | 8.6/10/104 | 21/30/202 | 15/26/205 |
| `site train`, 24 rows a patient; now with three derived columns | 5.6/6.3/99 | 9.4/11/117 | 8.2/13/186 | 8.9/14/199 |
| `site train`, scans | 2.3/2.4/78 | 2.2/3.0/90 | 8.9/19/250 | 8.8/20/253 |
| `pool urls`, 50,000 releases | | | 1.6/1.3/102 | 1.3/1.4/114 |
| `audit verify`, the same | | | 15/22/84 | 7.3/14/96 |

`pool classifier` takes 0.1 s once the model exists, and waited 10 to 12 s for the first fit. `restore-files` takes 0.15 s if nothing is lost, and took 2.1 s
for all 221 MB, in one separate run. `alter-table` and the other administrative commands take under 0.2 s. Every process starts with 12 MiB more than in 0.6.0.

**The worst gap** was `pool evaluate --target` for a number: 35 to 37 CPU seconds, against 7.6 for the label. It fits eleven models of eight classes, each to
0.01 nats of the whole posterior. CPU seconds of those fits, by tolerance:

| Target | 0.01 | 0.3 | **1** | 3 |
|---|---|---|---|---|
| Labs: age | 31.6 | 17.8 | 15.9 | 13.5 |
| Labs: sepsis | 4.8 | 3.5 | 3.1 | 3.2 |
| Adult: income | 1.4 | 1.0 | 1.1 | 1.1 |

With 1, no R² or AUC moved by more than 0.0002; with 3, by 0.0003. Votes keep 0.01.

**Left as they are:** Excel, as above; `--where`, which reads the view once more to count its rows; and training on a small table, which takes 1.4 times
0.6.0's CPU time.

The tool itself had stopped working in three places. Its preload drew wholly random attempt IDs, some of which the ledger takes for expired once
a node has aborted a write. `alliance status` fails for the history's table, and `site train` refuses a refresh with a third fewer patients.

## Figures that the manual gave for 0.4.0

`make benchmark-commands` starts a local alliance of 8 sites, 3 coordinators and 3 storage nodes, and times
the commands and Python calls on simulated data. It needs Linux, and several GB in `$TMPDIR`.

Each cell is **wall seconds / CPU seconds / peak MiB** of the command's own process, or for a request, of the dashboard.
The exchange's CPU time is not included. The figures are from one run of release 0.2.0 on an idle 32-core AMD EPYC
virtual machine. Commands that were redesigned since are left out.

### Pool and ledger

Lab batches have 10,000 rows. The last column adds 100,000 releases from `cirrus-bench preload`, which have
no files.

| Command | 32 batches | 5,000 batches | 105,000 batches |
|---|---|---|---|
| `alliance backup` | 0.05 / 0.07 / 30 | 0.21 / 0.20 / 43 | 2.4 / 2.2 / 49 |
| `pool versions` | 0.04 / 0.06 / 29 | 0.06 / 0.08 / 30 | 0.05 / 0.07 / 29 |
| `audit export` | 0.05 / 0.06 / 29 | 0.16 / 0.34 / 53 | 2.0 / 5.6 / 57 |
| `audit verify` | 0.05 / 0.07 / 27 | 0.26 / 3.9 / 55 | 4.1 / 84 / 73 |
| Dashboard page or `/metrics` | 0.00 / 0.00 / 35 | 0.00 / 0.01 / 39 | 0.00 / 0.00 / 41 |

With 105,000 batches, `cluster down` takes 1.5 s. These take at most 0.06 s: `join`, `cluster status`;
`alliance init`, `add-table`, `invite`, `set-cap`, `set-colluders`, `suspend` and `recall`; `site budget`, `configure`,
`score`, `pause`, `stop-egress` and `resume`.

`audit report` does the work of `audit verify`. `alliance add-node`, `remove-node`, `restore` and `resume` are not timed.
Reading has the figures of readers.

### Records

A million patients have 1.25 million rows of 35 columns. The large workbook has the first 1,048,575 rows, which fill a
worksheet. `site train` fits a generator and a reference; generators has its time for tables.
Excel is by far the slowest input, so save a large export as CSV.

| Command | 20,000 patients, or 5,000 scans | 1 million patients, or 100,000 scans |
|---|---|---|
| `simulate`, CSV | 0.17 / 0.30 / 32 | 6.5 / 12 / 192 |
| `simulate`, Parquet | 0.30 / 0.44 / 48 | 9.6 / 15 / 237 |
| `site check`, CSV | 0.12 / 0.47 / 64 | 1.7 / 9.3 / 311 |
| `site check`, Parquet | 0.27 / 5.2 / 66 | 1.8 / 11 / 414 |
| `site check`, Excel | 2.1 / 4.0 / 85 | 79 / 141 / 2106 |
| `simulate`, scans | 0.07 / 0.20 / 30 | 0.48 / 2.3 / 103 |
| `site check`, scans | 0.07 / 0.13 / 42 | 0.48 / 0.94 / 205 |
| `site train`, scans | 0.46 / 1.2 / 54 | 2.1 / 19 / 280 |

### At 11 million batches

These read the whole log or ledger. The figures are linear extrapolations, not measurements.

| Command | CPU time | Memory | To avoid it |
|---|---|---|---|
| `pool urls` and a Delta Sharing query, which list every file | 4 min | Bounded | `--max-batches`, `--rows`, `limit` |
| `alliance backup` | 3 min | Bounded | |
| `audit export`, which writes 27 GB | 7 min | Bounded | |
| `audit verify` | 100 min, spread over the cores | Under 1 GiB, for its two keys per release | |

### Input of two million rows

Measured with `/usr/bin/time cirrus site check` and `GOMAXPROCS=16`, on a 32-core AMD EPYC virtual machine that other jobs kept busy, with files in the page cache:

| Input | Time | Peak memory |
|---|---|---|
| CSV, 2 million rows × 40 columns and an ID, 359 MB (three runs) | 2.1–3.8 s | 0.54 GiB |
| The same as Parquet, 126 MB (three runs) | 2.0–3.7 s | 0.49 GiB |
| 2 million scans as uncompressed `.npz`, 1.6 GB (one run) | 4.0 s | 3.0 GiB |

`/usr/bin/time cirrus site train --fit both`, from file to quality report, with `GOMAXPROCS=16` on a 32-core AMD EPYC virtual machine that other jobs kept overloaded; one run each:

| Input | Time | Peak memory |
|---|---|---|
| CSV, 2 million rows × 35 columns | 46 s | 0.57 GiB |
| 2 million scans | 40 s | 3.4 GiB |
