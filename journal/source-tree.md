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
