# Tests that were loosened, or failed now and then

**Found by** a review by a model that had written none of these tests, and by full runs at a load of 100 to 250 on 32 processors.

## Loosened tests

| Test | Cause | Verdict |
|---|---|---|
| A packed batch is read from its own shards | A read hedges after 100 ms, and then takes the node's own shard. With six copies on one busy processor, the old assertion failed in 35 of 72 runs. A trace showed a hedge in all 35 (33 in the read, 2 in another read of that node), and in none of the 37 other reads. | Restored in `TestPackedFileIsReadFromItsOwnShardsUnlessOneIsLateOrFails`, which lists every request on a simulated clock. It fails if the selection is removed. |
| Textures at epsilon 4 | See below. The higher epsilon made rejections more frequent. | A known issue. The test is back at epsilon 1, on other tiles, and tolerates one rejection. **Still looser.** |
| The recurrent example, AUC 0.65 to 0.6 | Noise in the view moves the best possible AUC from 0.635 to 0.716. In nine alliances the example was 0.002 to 0.010 below it. Three of eight *untrained* networks passed 0.58, and two passed 0.6. | The bound is 0.025 below the best possible AUC. The view's AUC on real rows (0.86) must now exceed 0.8, not 0.7. |
| The ledger's queue, 300 to 540 ms | [Permits](../../permits.md) replaced a target of 100 ms above the least latency by 450 ms with the round trip. | Accepted as the design's. The bound is now a literal 500 ms; the simulation gives 480. |
| An overload's p99, 0.8 to 1 s | Credits needed it. Permits give 0.61 s. | Restored. |
| A scan upload, exact to 2% of the bits | The upload's transform is in fixed point. 2% would pass 19 random rows of 500. | Exact again: against the fixed-point encoding of the sampled rows, and against the float one for a generator of format 1. |
| Three tests of a silent node | They had kept only a node that is cut off. | Each also runs with a node that receives bodies and stores none. |
| `TestFailedPeerAllowsALongerQueue` | Its mechanism left with credits. | `TestBacklogIsQueuedWithoutThrottlingOnlyWhileAPeerHasFailed` checks its purpose. |

## Checkers and workloads, against 0.6.0

The diffs were read; the planted bugs were not run again for this review.

- **The load checker** is as strict. It also accepts a balance without a Renyi part, which is all that cluster version 4 keeps.
- **The black-box checks** are as strict or stricter. A restore no longer gets 2 s without commands, old clients must omit recalled batches, and egress is searched after
  decompression. Events are exempt only across a new pool ID.
- **Three black-box procedures have an extra step.** Two only wait: for the storage nodes to answer before a restore, and for empty ones to archive the ledger. The third is a weaker promise than 0.6.0's, which the
  [recovery guide](../../../docs/guide/recovery.md) states: after a restart of every node, a bare majority of the storage nodes needs `declare-lost`.
- **The simulation** checks acknowledged states in place of applied ones, as the design requires. A schedule may end in a restore only if both tiers have lost most disks, which 0.6.0 never drew. Single crashes of
  coordinators are half as frequent, beside new faults of archives.
- **Its deleted scripts** have successors in `epoch_test.go` and package `restore`, or tested removed code: amending a restore, syncing selected commands, and a declaration that removes a member.
  `TestRemovedMemberCannotWinWithAForgottenVote` had none, and is ported.

## Honest batches that are rejected

Six sites had the same 4,500 tiles, whose three classes do not overlap. The figures are of the screen without a cluster, by the median of five validators.

| Tiles | Epsilon | Over a floor | Rejected after six calibrations |
|---|---|---|---|
| Separable | 1 | 107 of 600 | 14 of 600: `value_pair` 8, `label_deficit` 4, `label_pair` 1, `label_subgroup` 1 |
| Separable | 4 | | 6 of 60 |
| Varied tint and roughness | 1 | | 1 of 60 |
| Those, with a tenth of the labels random | 1 | | 1 of 300 |

Wrong guess: that this is only noise, so that a higher epsilon helps.

- The subgroups of `label_deficit` were true: none of the records in them had the class. A reference of 900 images cannot show that, so an honest batch looks like one
  with erased labels.
- `value_pair` found the tails of nearly constant descriptors tied together, and more so at epsilon 4.

Both statistics vary tenfold between generators, which a factor of 2.5 over a calibration does not cover. No fix was built: four checks would need wider margins, and each costs detection.

A table opens after three calibrations, whose thresholds can be lower than those of six. The tests published at once, and now wait for all.

## Failures of full runs

| Test | Cause | Fix |
|---|---|---|
| `make test-portable` | Seven fits of a scan view, of a minute each without vector kernels, against the default timeout of 10 minutes | It refits only the newest stored release. The ordinary run still refits all. |
| `TestLeaderThatNoSiteReachesStepsDown` | A failover takes 10 s by design, and had 12. | The 10 s are checked on a simulated clock. The cluster has a minute for each of its ten failovers. |
| `TestAddingAndRemovingANodeRewritesNoFile` | Its baseline of stored bytes had one shard too many. One injected write without a registration, as a hedge leaves, gave the same two figures. | This baseline and three others wait until a node stores only the shards of the ledger's layouts. |
| The README's commands | `label_subgroup` rejected an honest batch of 30,000 simulated patients. | It tolerates one such site. **Looser.** |

Three statistical tests in Go had unseeded noise, and now have a seed. Tests that run the programs cannot have one, since the programs take no seed.

**Left.** About 100 unseeded generators publish in each full run, and most tests require their acceptance. Of 378 generators like the README's, the screen rejected 0 outside a cluster, so the rate is
below about 0.8%, which does not rule out a failure in every second run. [Seeded programs](seeded-programs.md) have since removed both tolerances above.
