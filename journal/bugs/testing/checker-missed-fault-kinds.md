# `make verify` passed while the known bugs of 0.5.0 existed

**Found by** the independent check of 0.5.0 (a model).

**Cause.** The checker sent each operator command once, changed one node at a time, paused the sites before each restore,
used a revoked key only for new requests, filled no disk, and injected no fault before the first seal. It also never compared
the ledger's settings with the operator's acknowledged commands.

**Fix.** Six [focused scenarios](../../../docs/results/verification.md#focused-scenarios), and checks of settings and open requests.
Each scenario has its own alliance, so the main scenario keeps its workload and no failure hides another. Five fail on 0.5.0.
`early-faults` closes a gap in the evidence, and found no bug there.

**Failed attempt.** A repeat of a registered upload cannot stay open, because a node answers it without reading the body. A
proxy now withholds a site's new upload, which the checker sends itself.

**Two fixes of 0.6.0 had broken the main scenario,** which no target of `make test` runs:

- It restarted all coordinators at once without storage nodes, to empty their caches of tiles. They now
  [serve nothing](../recovery/old-disks-signed-a-fork.md) in that state, so it restarts them in turn. Each process still starts after the
  last storage node stopped, and the reads and their required evidence are unchanged. The storage outage also kills all
  coordinators at once, and recovers with a bare majority of storage nodes. No phase reads between those two steps, or combines
  that kill with the loss of every storage disk.
- It took the last two lines of an audit head for the version and the root, but the head
  [has more lines](../keys/audit-head-pool-id.md) now.

**Cost.** `make verify` takes about twice as long.

**Tests.** `make verify`. `make test-blackbox` has a mutation for each new check, and
`test_checkpoint_is_parsed_from_each_kind_of_note`.
