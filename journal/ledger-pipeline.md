# The ledger as a pipeline

On 40 machines, the [time table](time-table.md) showed the ledger as the limit: 0.65 ms of serial apply a release, where
200,000 a minute allow 0.3. Registration, verdict commit and visibility were nine tenths of the latency.

## The serial apply

`BenchmarkApplyBlocks` with 1,000 sites, 100 of which veto, in µs a release. Each group is three alternating runs on a quiet machine
of 32 AMD EPYC processors without AVX-512, of which the benchmark had 8. The machine was slower in some minutes, so compare columns.

| Step | Before | After |
|---|---|---|
| 1. Decoded panels, a count of inactive validators, prefetched keys, one cache | 441, 379, 409 | 220, 191, 220 |
| 2. Commits on another goroutine, joined encodings, a presized overlay | 225, 224, 176 | 163, 164, 138 |
| **All, against 0.6.0:** also no sorting of changes, one write of the trail's head, and no repeated scores | 396, 372, 321 | **146, 96, 110** |
| The same with 2,000 sites (`-apply-sites 2000`) | Not run | 121, 130, 150 |

The bar of 150 is met, and the goal of 100 is not. The process's CPU time fell from 1,790 to 2,140 µs a release to 920 to 1,160. In the last two
rows the benchmark deletes committed scores, as the leader now does.

The shares below come from profiles on a busy machine, so they are rough.

| Change | µs before; after | Note |
|---|---|---|
| Pending panels stay decoded | 49; 10 | An entry is used only if the store has the same three records. Comparing the scores alone would mistake a release of a replaced state for one with the same sequence. |
| Inactive validators are counted once for each policy | 58; 2 | Wrong guess: that an early exit and a map for each block would do (31). A panel that invites the whole roster needs 104 scores, so each check read 104 members. |
| The prefetch looks up the absent keys | 39; 2 | Five for a registration, and one for each failing score |
| Scores are encoded once, in the prefetch, and then joined | 59; 30 | `cbor.RawMessage` gained less, because the library validates it again. The rest is the registration's event and SHA-256. |
| Pebble's commit runs on another goroutine | 35; 0 | It is moved, not saved |

**One cache** now serves updates, snapshots and prefetches. Every write leaves an entry before it is committed, so a key without one has
not changed since the last eviction, and any goroutine may add what it has read. The earlier cache of snapshots refused a value if any
commit had started since, which under load is always. The update also reads its own writes there, so its batch needs no index.

No format changed. `TestPrefetcherEqualsApply` compares results and states with the plain apply, across lost and refused commands,
restarts, seals and replaced states. Seals take another 15 to 24 µs a release, which the benchmark now reports.

## The commit path

| Change | Gain |
|---|---|
| The log is synced in the background (Raft's `AsyncStorageWrites`) | A slow sync no longer delays the apply, the state reports or a read's heartbeats. After 0.5 s the node still blocks, so a leader with a stalled disk is replaced as before. |
| A read waits for no unapplied block | A leader acknowledges only what it has applied, so the commit index was more than linearizability needs. |
| Checkpoints and catalog polls use a snapshot of the acknowledged state | A checkpoint used to wait twice for the newest state, which a busy leader has never acknowledged yet. It also answers while the archives are down. |
| A proposal waits for its own index | It waited for whatever was applied when its goroutine woke. |
| The leader deletes committed scores from a set | 5,450 to 3,600 bytes a release, for every log, archive and link, and as many fewer signatures |
| Affine tables, and one inversion for 16 signatures | Without AVX-512 IFMA, 47 to 58 µs a signature became 22 to 26. With it, 16 to 18 became 10 to 11. Two runs each on a busy machine. |
| Beyond 32 MiB/s, the leader names a follower and a checksum in place of an archive's frame | The leader's egress to archives is bounded. A node appends the same bytes after the same poll, so the recovery model is unchanged. It costs a round trip, hence the threshold. |

The first four were not timed apart. `BenchmarkReleases` on a machine with a load of 60 to 100 varied more between runs than between builds.

The simulation did not catch a planted bug that counts later writes as synced, because the archives and the barrier hide such a
loss. It now checks at each acknowledgment that the entry is on the disk.

Two checks of the simulation failed without a fault of the product:

- **Seed 335 of the rolling upgrade:** unsigned scores of a discarded release decided the next release with its sequence. That failure also made
  any planted bug look caught. The product discloses no panel before its registration is acknowledged, and a score's signature covers the content
  (`TestScoreOfADiscardedReleaseIsRefusedForTheNextOne`). P7 now exempts only a release that counts an unsigned score of other content, and fails on a signed one.
- **Seeds 100863 and 101062 did not converge.** The replacement of a storage node had left two voters. One of them and two of three coordinators then lost
  their disks, so the exchange asked for a restore, as step 4 of the epoch change requires. The check counted against the three founding archives. It now
  counts the voters, and also requires that a coordinator advises the restore.

## Operator commands

Every decision ended the one order revision, so of 20 concurrent operators one succeeded in each round, and the losers' backoff grew until
their revisions were always old.

| Option | Outcome |
|---|---|
| A revision for each member or table | Not built. It gives up "never after a later command", and 20 equal `add-table` calls still collide. |
| **Numbered tickets, which the leader proposes in order** | A ticket outlasts lower numbers only, so the promise is unchanged. 500 invitations from 20 clients took 1.3 s instead of 4.5, and the slowest 0.28 s instead of 4.4 (one machine, two runs each). |

## What stands in the way

- **The two tiers still sync in sequence.** An archive holds only committed entries. To overlap them, it must accept uncommitted ones and
  truncate, which changes the model, the epoch change and the restore. That would save one sync and one round trip in each commit: 1.5 ms on
  an idle disk, but 80 ms between regions.
- **The batching intervals** of 10 and 20 ms are about 15 ms of each commit. A block has a fixed cost: at 150 releases a second, each follower used 3 ms for each
  of its 50 blocks. Shorter intervals would spend that more often.
- **A preallocated archive** was not built. On a shared disk, an overwrite with `fdatasync` took 1.0 ms against 1.5 for an append with `fsync` (p99 4.5 and
  6.2), and 0.6.0 reads a zeroed tail as damage.
- **Catalogs** still poll the leader, for about 1.2 kB a release and node.
- **The apply's profile is flat:** cache misses in two maps, and the reflection that encodes accounts and registrations.
