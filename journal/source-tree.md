# A tree that shows the architecture

## Problem

`internal/` was a flat list of 54 directories. Commands, routes and ledger commands registered themselves from over 90 `init`
functions, so no file said what a program offers. About 1,550 lines were longer than 120 columns.

## Package groups

| Option | Outcome |
|---|---|
| Merge small packages into large ones | Loses the import boundaries that a test enforces, such as "training has no network code". |
| One `base` group for plumbing and numerics | 20 unrelated packages in one directory. |
| **12 groups, with the packages kept whole** | One commit moves files, and the next rewrites imports. Four packages changed their names. |

The groups are `admin`, `base`, `coordinator`, `defense`, `format`, `numeric`, `privacy`, `protocol`, `reader`, `site`, `storage` and
`transport`. Load and attack code is in `bench`, outside `internal`. `workloads` and `tools/measure-workload` stay, because users'
commands name them. `tools/blackbox` stays too: as `test.blackbox` it would collide with Python's own package `test`.

`internal/sources.go` still embeds the source to key the benchmark's model cache. Keying by the executable's hash is simpler, but
would retrain 60 sites' models for minutes after any edit.

## Registries

`cmd/*/main.go`, `coordinator/routes.go` and `ledger/commands.go` are now the three tables. The ledger's also shows which cluster
version introduced each command. The `init` functions that remain select vector kernels, or start the fit process.

## Compressed idioms

A syntax-tree rewrite split 998 parallel assignments, moved 147 statements out of `if` headers, and parenthesized 52 conditions.
It skipped an assignment whose later values might read an earlier target, so swaps remain. `golines` now runs in the linter. It
leaves about 220 long lines, mostly strings and generated declarations, and some of its wrapped calls read worse than before.

Three planted bugs no longer matched the source text. The ordinary test run checks those patterns, so that showed at once.

## Size

| Go lines in `client`, `cmd/cirrus`, `cmd/cirrus-reader` and `internal`, without tests, test helpers and benchmarks | |
|---|---|
| Cirrus 0.3.0 | 46,286 |
| Cirrus 0.4.0 | 69,276 |
| With sealed history, key rotation, table members and the faster paths | 78,250 |
| And written out plainly | 81,010 |

## The Python suite in parallel

It took 14 of CI's 17 minutes, serially. It now runs under pytest-xdist, with one cluster in each worker.

| Option | Result |
|---|---|
| One cluster for all workers | Not built: tests kill its nodes and recall its batches. |
| Single tests, or the longest modules first | Not built: a module's tests build on each other, and later modules leave recalls that earlier ones do not expect. |
| **Whole modules, in their order** | 191 tests in 378 s with 4 workers, in one run at a load average of 75 on 32 cores |

Each worker thus runs a subsequence of the serial order. In that run a cluster's setup took 70 to 116 s, and the longest module,
the dashboard's, 289 s with its two clusters. Three things were shared, and no longer are: the list of free ports, the installation of
DuckDB's extension, and the moment at which the `version` fixture pinned the pool, which had depended on the first test to ask.

## Statement coverage against 0.6.0

`go test -coverpkg` over these four trees ran the tests of `internal/storage`, `internal/site` and `internal/coordinator`, once at
`6ed328c7` and once at `a092791a`. The end-to-end tests are not counted. The last column merges the cases that were then added.

| | 0.6.0 | Before the new cases | After |
|---|---|---|---|
| `storage/...` | 89.6% | 91.4% | 91.7% |
| `site/...` | 90.4% | 89.5% | 90.7% |
| `coordinator/ledger` | 96.6% | 92.3% | **94.5%** |
| `coordinator/replication/...` | 94.9% | 93.7% | **94.0%** |

Two storage packages are still below 0.6.0: `repair` by 1.4 points, and `ingest` by 0.1. The ledger lacks 50 statements, and
replication 22. Some of what is uncovered serves only older nodes and logs, since the tests went with the features:
`getArchiveFrame`, and the charges and recalls of `RecoverCatalog`. Also uncovered are the refusals of `AlterTable` and `checkRevision`, and
scattered error returns.
