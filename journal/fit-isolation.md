# Keeping fits from stopping, or stalling, the storage nodes

## A failing fit

A planted panic in the fit stopped three of three storage nodes in about 2 s: when one died, the next took the same input.
Running out of memory would do the same, and the widest fit needs 6 GB.

| Option | Outcome |
|---|---|
| `recover` around the fit | Misses its worker goroutines, and running out of memory |
| A separate `cirrus fitter` service | Another role, key and unit for operators, which must also read shards and register models |
| One long-lived child for each table, with its votes in memory | A kill loses the votes, and it holds 0.6 GB for an idle scan table |
| **One child for each fit, with a cache on disk** | Reads the cache each time. Killing it is also how a fit is canceled. |

The child polls the Go runtime's own memory figure every 10 ms. An address-space limit was not tried, because the runtime reserves far more
than it uses, and a cgroup needs privileges. The child also gets a lower priority, which a goroutine cannot.

It starts from an `init` function, by its process name. With a hook in `main`, a test binary that forgot the hook would run its
tests again in each child.

## One broken link

Each node took a key modulo the number of peers that it reached. With one link broken, two nodes computed other
lists than the rest, and each could select another node. Then nobody fitted or re-encoded, and the status was healthy.

Now all nodes walk the same ring from the same position, and take the first node that reports a link to the ledger and
enough writable peers. That node always selects itself. A test covers all 65,536 sets of broken one-way links among four nodes and the ledger.
A second node may also select itself, which wastes work and nothing else. A lease in the ledger would prevent that, but a holder that
reaches the ledger and not its peers would need the same report. Rendezvous hashing would spread a dead node's keys better, but
the ring agrees with release 0.3.0 while all nodes are up, which matters during an upgrade.

## One answer for status and dashboard

The dashboard showed each node's own claim of full redundancy with four of five nodes dead, and the last leader's list of
nodes with all coordinators dead. Package `health` now derives three answers from one probe, in a pure function with a table of cases.
The status commands, the dashboard and its metrics only format them.

`alliance status` was also the gate between two restarts. A table with four publishers would now block an upgrade, so
`--nodes-only` keeps that meaning. Giving `--wait` the old meaning would have broken no script, but its exit status would again hide a closed view.
