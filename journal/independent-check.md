# The independent check

## Problem

`cirrus-bench run` shares the product's client, Merkle code and assumptions, so both can be wrong in
the same way. `tools/blackbox` was written from the promises, the docs and `--help`, without reading
the implementation or this journal. [The last section](#figures-that-the-manual-gave-for-040) lists what it checked in 0.4.0, and
[Release 0.5.0](#release-050) what was added.

## Decisions

| Question | Choice | Why |
|---|---|---|
| Verify while reading, or afterwards? | Record raw responses, and compare them with the final log. | Mutated histories then test the whole checker. Proofs are unique, so comparison replaces a second algorithm. |
| `cirrus cluster up`, or own processes? | `alliance init` and child processes | A node needs its proxy before it starts, and only a parent sees an unrequested exit. `cluster up --sites 0` served to test the mode for separate machines. |
| Trust the audit trail for P3 and P7? | No | The exchange writes it. Budgets are summed from the `--epsilon` flags, and a phase with four running validators must accept nothing. |
| Read files from running nodes? | Restart them first | Their memory caches would hide lost shards. |
| Wait for repair between storage faults? | Only after disk faults | With a wait after every fault, seven faults took 87 s; without, 60 s at a higher load. It is also stricter: a wipe can follow writes that two nodes missed. |

## Findings

1. **A repeat of an accepted release was refused as `over_budget`.** After a site trained a generator
   that a cap did not cover, `site publish` chose it by default and failed before it looked up the
   release ID. New publishes failed too, although the earlier generator was free: 87 refusals in one
   run. The first checks missed this, since they allowed any refusal under faults. The tally of error
   messages showed it, and a repeat must now get its first outcome. Fixed in 1cc08cb. New default
   publishes are still refused, on purpose, and the error now names `--generator`.
2. **`site publish` ignored `--timeout` while `site run` was stalled.** Five of five commands with a
   6 s timeout were killed after 240 s. The docs also did not say that publishing needs `site run`.
   Fixed in 602c9f9.
3. **A conflicting publish printed the other request's release as accepted**, with exit status 1.
   After an unknown outcome, the command looked up the release ID without comparing the request. It
   took a site crash during a concurrent conflict, once in five runs. Every run now provokes it with
   a 1 ms timeout.
4. **Gaps in the docs.** Two pages disagreed on whether every generator is calibrated. None said that
   release IDs are per site, or which bytes the signatures of scores and manifests cover, so this
   checker does not verify those signatures. The pages now say all three.

## Failures of the checker itself

- **One threaded proxy for all members** (162879c) passed with 16 sites. With 60, at a load average
  of 95, the pool reached only version 226 in 100 s and storage did not recover within 90 s. That
  looked like a product fault, but proxied members timed out while direct readers got answers. With
  one asyncio process for each member, the same seed and binary accepted 755 batches.
- **Releases stayed pending for three minutes** in one run. All 56 paused sites had died of SIGHUP:
  the launching shell exited during the validator outage, which orphaned the process group.

## Runs

On a 32-core AMD EPYC virtual machine shared with other work. A full run takes 3.5 to 4.2 minutes.

| Product | Seed | Sites | Publishes | Accepted | Faults | Violations |
|---|---|---|---|---|---|---|
| Before 162879c | 1 | 16 | 209 | 132 | 21 | 0; neither finding had a check yet |
| 3df02fa | 2 | 60 | 1,030 | 771 | 45 | 1 of finding 2; finding 1 had no check yet |
| 09884fa | 5 | 60 | 1,043 | 761 | 44 | 7 of finding 1, and 1 of finding 2 |
| 5e63325 | 606 | 20, for 180 s | 1,852 | 1,353 | 65 | 3 of finding 1 |
| 1cc08cb | 7007 | 60 | 1,033 | 756 | 45 | 1 of finding 3 |
| 8b87ea6 with the fix of finding 3 | 7007 | 60 | 1,033 | 758 | 43 | 0 |
| d0218d5 | 90210 | 60 | 1,055 | 760 | 44 | 0 |

In these seven runs no honest batch was rejected, and all 69 registered mislabeled ones were.

## Review of a changed fault test

After the checker was written, its author read the code of the change that made the runner's
conflicting batch [one row shorter](history-checker.md). The old test was wrong, but its replacement
was weaker: no conflict differed in its digest alone. A ledger mutated to ignore `ContentDigest`
shows it, in two runs each of `TestEveryFaultActionKeepsThePromises`:

| Conflicting batch | Mutated ledger | Correct ledger |
|---|---|---|
| Same row count (old) | Fails | Not run; known false reports |
| Always one row shorter | **Passes**; only a unit test fails | Not run |
| Shorter only until the ID is registered (adopted) | Fails | Passes |

## On separate machines

Commit c7a98f8, seed 911, 60 sites for 180 s, against five hosts with a coordinator and a storage node
each. Faults from outside: a clock 7 minutes ahead, power loss on one host, a one-way partition of two, a
paused host, a host rolled back by a minute, a wiped host, and power loss on all five. With 26 site faults,
1,864 publishes, 23,885 checkpoints and 5,753 file reads, there was no violation and no missing evidence.

After the last code change, seed 4242 on one machine (f2123b9) had no violation in 1,026 publishes and
47 faults.

## Release 0.2.0

The new promises were again listed from the docs and the changelog alone.

| Promise | Check chosen | Why not the alternative |
|---|---|---|
| A fit pays for the input check. | Recompute zCDP from each fit's noise file. At epsilon 1, the first fit of a command uses rho 0.014786 and the second 0.014973, the whole budget. | The ledgers show the same epsilon whether or not the check is paid for. |
| The scan view is drawn from the model. | Search the view for 50 pixel fragments of its batch. A model of release 0.1.0 gives 50, and a new one 0. | Different digests prove nothing, since the old view changed the labels. |
| A key is revoked. | Replace the busiest site's key under faults, and keep calling every node with the old one. | An idle reader has no pending release, budget or score to carry over. |
| Overload gives a retry time. | Record the refusals on the two decrypted connections, and those of readers. | `site publish` retries by itself, and hides them. |
| Uploads are passed on; large shards use direct I/O. | None added: P2 reads every such file. The decrypted sites had 19 to 22 requests declined in each final run on one machine. | |

### Findings

No run had a violation. These three were fixed in the docs; the behavior remains.

1. **"Revoked at once" held only at the leader.** With seed 1802, a storage node answered the old key 5 s after
   the revocation, 1.9 s after two nodes that had missed it restarted, while two coordinators were partitioned.
   Seed 1803 had one answer after 37 s, whose cause was not traced. In a separate test, a node with an old
   disk refused the key from its first response with the leader running or paused, and answered for the
   whole 8 s with every coordinator paused. Refusing there would break pinned reads without a coordinator.
2. **A client of release 0.1.0 accepts `--site` on the new scan view**, and exits with status 0 and rows of
   no site. The changelog now tells such readers to upgrade first.
3. **The changelog asked to upgrade all storage nodes together**, and the manual one at a time. One at a time
   works: both clients pulled a new scan view while two of three nodes ran release 0.1.0.

### Checks that exercised nothing at first

- The first scan model came at version 734 of 741, after the load, so no scan view was read under faults.
  The setup now publishes from enough sites and waits for both models.
- All 14 `overloaded` refusals of seed 1801 came from the hourly limit on calibration. The validator outage
  now fills one site's backlog, and only such refusals count as evidence.
- 300 readers never exhausted the default 512 MiB of file memory. With 64 MiB on one node, 9 to 27 reads
  in a run are refused. Uploads in the burst are still only passed on, never refused.

### Runs

| Product | Seed | Sites | Publishes | Accepted | Faults | Note |
|---|---|---|---|---|---|---|
| c2c35fe | 31337 | 60 | 1,047 | 734 | 35 | The earlier checker |
| 25fab53 to c2c35fe | 1801 | 30 | 1,244 | 994 | 37 | Failed for missing evidence: no scan view before the upgrade |
| 25fab53 to c2c35fe | 1802 | 30 | 1,280 | 1,001 | 37 | |
| aa7b40b | 1803 | 60 | 1,267 | 957 | 37 | |
| aa7b40b | 1804 | 20, for 50 s | 747 | 587 | 25 | The first with the 64 MiB node |

[Verification](../docs/results/verification.md#results) has the final runs.

## The round after 0.3.0

Panels moved to the storage nodes, the ledger gained an archive, and membership changes move single shards. The
checker had none of a restore, a membership change or a single broken link, which is where those mechanisms act.

### What was added

| Promise | Check | Rejected |
|---|---|---|
| A restore undoes nothing. | Delete every coordinator's disk under load, and restore a backup that predates the load, a key change, two recalls and three replaced nodes. All other checks span it. | Restoring while commits are in flight: the docs allow losing 0.1 s, so each check would need an exemption. The sites pause for 2 s instead, and no check has one. |
| Replacing nodes and `declare-lost` lose nothing. | Both run just before that restore, so the backup lists a dead storage node and two removed coordinators. | A run of its own, which would not combine them |
| One broken link stops nothing. | Five kinds of link, 6 s each. A release must start and be accepted within each cut. | Only the safety checks, which a stalled exchange passes |
| Readers render the nodes' rows. | Files of `pool pull` enter the history as views, and nodes are then asked for the same ones. | |
| A recall withdraws the view. | Recall a source of the current model, and walk the log. | The existing recall, whose batch is a source only by chance |

Two upgrade runs lacked evidence, because restarts took 4 to 7 s on a machine with a load average of 130 to 200, and
the last ones came after the load. Pacing them by the clock was not enough. The load now lasts until its operations end.

### Findings

Random faults found nothing. Reading the new code against the promises found three faults. Each test failed before its fix.

| Fault | Why the runs missed it | Fix and test |
|---|---|---|
| `resume` was refused for good, with "storage node  holds shards", if the newest layout had a vacant slot. A read-only ledger never gets a newer one. | Under load, a new upload follows every migration. It takes an idle exchange. | Skip vacant slots. `TestResumeAfterARemovalLeftAVacantSlot` |
| An added node could be listed for one slot while it held another slot's shard: `add-node`, then `remove-node` before the move committed. It refused the second shard, but reported full redundancy and counted as durable in later moves, since both only test presence. | The write quorum still held without it. | Rewrite the file unless every added node confirms its shard. Repairs use the newest layout of an attempt. `TestAddedNodeThatHoldsAnotherShardStillGetsItsOwn` |
| A validator that gave two nodes different scores left one node with a decided panel that the ledger held pending. That node renewed the lease forever. | Honest validators repeat their score, and the simulated colluders never equivocate. | The committed score replaces the node's. `TestCommittedScoreReplacesTheOneThatThisNodeReceived` |

`make check-mutations` could not run, because one planted bug no longer matched its source. `go test` now checks that all match.
Two mutants of the recovery protocol ran for minutes and grew past 7 GB, after other tests or schedules had already caught them.
`-failfast` ends one in 4 s. The other, "polled log not copied", still runs on; its cause was not traced, and the unmodified code passes the same schedules.

### Replaced fault tests

| Test | Judgment |
|---|---|
| `TestPausedNodesDegradeLayoutsUntilTheyResume` now pauses both directions. | Its assertions were wrong for a node that can call out, but that fault was then untested. `TestFileSurvivesAMinorityAfterNodesReceivedNothing` covers it. |
| Two restore tests delete the archive. | As strict: the assertions are unchanged, and the archive has stricter tests of its own. |
| `TestLostVersionsRequireANewPoolID` reads its checkpoint before the loss. | Stricter on the root. It no longer shows that a restored coordinator serves pinned reads at once, which is now refused on purpose. |
| Failover, spare and forged-score tests moved to `storage/panels`. | As strict; the 12 planted panel bugs are caught. |
| The admission overload test | Stricter for quiet sites (60 ms, not 200) and for fairness (5%, not 15%). Busy sites now wait, bounded by memory, and their delay has no limit. |
| The two site queue tests | They tested refusal rules that were removed. The bound on memory and the retry time are still tested. Nothing tests a site's backlog after a long pause. |
| `TestOverloadOfSharedProcessorsKeepsQueuesShort` was deleted. | **Strictness was lost.** A quiet site's median is 3.5 s against a limit of 1 s, and throughput is 7,174 against a limit of 7,200. Its controller was removed, and was not rebuilt: the scenario has 60 sites score whole files on one machine. The verification page lists it. |
| The checker no longer requires a refusal for a full backlog. | It forbids one during the validator outage instead. Only `TestBusySiteIsRefusedOnlyAtHalfTheBacklogLimit` fills a backlog. |
| The checker did not probe storage nodes for `get-latest` in a run with an upgrade. | It now does once they are upgraded. |

### Sensitivities, derived again

- **Label gradient.** A row adds the outer product of its residuals r and features x, of norm |r|·|x|. The code zeroes r unless
  that is at most `normPerWeight` times the row's weight, also for a NaN, and a patient's weights sum to at most the row bound.
- **Correlations.** The weighted triangle of a row q has squared norm 25·Σq⁴ + 49·Σ(i<j) qᵢ²qⱼ² ≤ (5·|q|²)².
- **Input check.** Each score of counts of patients moves by at most 1, and so does their maximum. The score that counts records
  without an ID can move by more; [privacy](../docs/design/privacy.md#what-is-not-covered) says when.

## Release 0.5.0

### What was added

| Question | Choice | Why |
|---|---|---|
| How does a run show that it read tiles? | It polls `list-tiles`, and counts an operation only if an earlier listing covered its record. It also reads from restarted coordinators without storage nodes. | The default threshold would seal little in a short run, and an answer could come from the ledger. `unavailable` proves that only a tile holds the record. |
| When do the keys rotate? | In a phase of their own, before the maintenance | Sites of an earlier release stay in the fault phase, and every later procedure runs on rotated keys, with a backup from before them. |
| How does the checker's client follow? | It runs `pool show`, and reloads the profile's files. | The protocol page tells other clients to do that. |
| How are tiles lost? | Every storage disk is deleted, after the last read of a batch. | With three of five deleted, files with two data shards stayed readable. |

The phases after the burst are now: two rotations under load; the broken links and replacements; restores from the first
backup and from an incremental one; the validator, coordinator and storage outages; the final reads; and `restore-tiles`.
During the faults, a site leaves the scan table for 15 s, the oldest release IDs are repeated, and the auditor adds a part.

### Findings

No run showed a lost batch or a wrong answer. Reading the code found none either; these were the suspects:

| Suspect | Result |
|---|---|
| The faster apply path forks from 0.4.0, since its state hash assumes that some keys are new. | 60 more command logs, written by `9f7524e` with other seeds, replay to equal states. |
| The compressor acknowledges a file that it has never decompressed. | 24,437 compressed files of random schemas, sizes and changing distributions round-trip, half of them without assembly. |
| A catalog that is rebuilt from tiles sees replaced layouts, and deletes a current shard. | Only the ledger makes a shard garbage. |
| A backup's tiles do not suffice when every disk is lost, or its sealed layouts are outdated. | Both work. Neither had a test; they are now `TestBackupAloneRestoresSealedHistory` and `TestRestoreWithoutArchivesFollowsReplacedLayouts`. |
| The vectorized verifier refuses a signature that another replica accepts. | The standard library decides every refusal. |
| A data race in the prefetcher, compressors or worker pool | Two runs with nodes built with `-race` reported none. |

`TestUploadsAndReadsWaitForAFullWindow` hung after `a59c179`, because one site could no longer fill the window. Its setup
now uses 48 sites. No fit changed, so the sensitivities above still hold.

### Failures of the checker itself

- The capturing proxy presented the site's certificate on anonymous calls, so two sites could not follow a rotation, and no
  check noticed. It now mirrors the client, and every site must make a call after the rotations.
- One run aborted on `address already in use`: that host's ephemeral ports began at 16384.
- The first `-race` run, at a load average over 80, accepted nothing during three of the five cuts. Local reads on followers,
  which cross no link, slowed from 0.04 s to over 1 s at the same time. The same seed
  passed later, with `bf8d379` at a load average near 40.

### Planted in the product

One binary had six bugs. The run reported four: a sealed read that gives `not_found`, a backup that rewrites tiles, a node
that trusts retired authorities, and a table that admits any publisher. A certificate that is reissued for any key was
stopped by the separate check of revoked keys. A wrong prefix proof for one version was never requested. The recorded
history in `tools/blackbox/tests` has a mutation for each check.

### Changed fault tests

| Test | Judgment |
|---|---|
| `TestOverloadOfSharedProcessorsKeepsQueuesShort` is back. | Its scenario, seed and both limits are those of 0.3.0, and it also bounds the busy sites' median. |
| `TestAVerifiedScoreVouchesForNoOtherStatementOrKey` went with its cache. | As strict: three prefetch tests cover statements, keys and order, and planted bugs show it. |
| `TestOnlyScoresThatALaterSetRepeatsAreDropped` | Its function was removed. |
| The site queue, restore, certificate and window tests | Their constants follow the product's, and their assertions are unchanged. |
| The simulation's workload also seals. | Stricter, but a quarter of its commands are now seals. |
| `cirrus-bench run` reads the final states in publish order. | It checks the same releases. But the random order took over 90 s for 100,000 releases, because each read missed the leader's 64 cached tiles, and nothing tests that any more. |

### Runs

| Product | Run | Seed | Publishes | Violations |
|---|---|---|---|---|
| `ae6e7ef` | 60 sites | 5101 | 2,990 | 0 |
| `ae6e7ef` | From 0.3.0 | 5103 | 2,239 | 0 |
| `ae6e7ef` | From 0.4.0 | 5102 | 4,440 | Aborted on the port, as above |
| `ae6e7ef` | Five hosts | 5104 | 2,271 | 0 |
| `4b21db0` | The same four | 5201, 5203, 5102, 5204 | 11,474 | 0 |

[Verification](../docs/results/verification.md) has the last four. "Polled log not copied" now fails within a minute.

## Figures that the manual gave for 0.4.0

### Promises and evidence

The tests are part of `make test`. Guarantees has the assumptions behind P1 to P7.

| Promise | What `make verify` checks | Tests |
|---|---|---|
| **P1.** No record or model leaves a hospital. | Two sites' connections are decrypted. Their requests and logs contain no planted patient ID, unnamed column, sampled row, scan fragment or model fragment. Each upload hashes to a manifest, except for at most one for each failed publish. No other request or score frame exceeds 4 KiB. No site's file contains a planted ID. | `TestImportBoundaries`, `TestNothingThatASiteSendsOrLogsHoldsARecordOrModel` |
| **P2.** An acknowledged batch survives any minority of storage nodes. | Every acknowledged file is read with the right digest from three restarted nodes. That includes pending and rejected files, compressed ones, and those whose shards moved to a new node. No acknowledged release is later `not_found` or missing from the trail. | `TestAcknowledgedFilesSurviveEveryMinority`, `TestOnlyTheLedgerMakesAShardGarbage`, `TestAddedNodeThatHoldsAnotherShardStillGetsItsOwn` |
| **P3.** A site's epsilon never exceeds its cap. | The epsilon passed to `site train`, summed over every charged or pooled artifact, is within both the local cap and the exchange's. Each artifact is charged once, at that cost, before its first batch. | `TestBudgetIsExactAndChargedOnce`, `TestHospitalCommands` |
| **P4.** A release ID is accepted at most once. | No ID is in the log twice. All responses for an ID agree on content, outcome and version. A repeat gets the first outcome, and other content is never acknowledged. | `TestReleaseIDKeepsItsFirstOutcome`, `TestHedgedRegistrationsAcrossFailoversAcceptOnce` |
| **P5.** Versions only grow, and never change. | `get-latest`, at any coordinator or storage node, returns at least every version that any client saw earlier. Every checkpoint, proof, page and model index matches the final log, as does `pool pull`. A consensus view has the same bytes on each node, at the reader that renders it, and again at the end. | `TestCheckpointsExposeForksAndForgeries`, `TestViewsOfVersions2And3ArePinned`, `TestDivergedLeaderStopsAndTheOthersContinue` |
| **P6.** Only a final acceptance enters a version. | The log's batches are exactly the trail's acceptances, at the versions that publishers were told. Every storage node refuses a reader the pending and rejected files. | `TestOnlyAcceptedReleasesEnterThePool`, `TestFilesOutsideThePoolNeedATicket` |
| **P7.** Nothing is accepted without five scores. | Each acceptance has five distinct eligible validators, more passes than failures, and at least *c* passes. Independently of the trail, nothing new is accepted during the validator outage. | `TestLedgerChecksEveryScore`, `TestFailingScoreAndSeedSurviveTheNodeAndTheLeader` |
| A view has five publishers for each colluder, and no recalled source. | Every model in the log has that many. A source is recalled under faults, and no version from the recall on serves its model. | `TestUnsafeModelIsWithdrawnFromLaterVersionsOnly`, `TestFitThatRacesAnUnsafeChangeDoesNotRegister` |
| One broken link does not stop the exchange. | A new release is accepted during each of five cuts. | `TestACapableNodeIsResponsibleUnderEverySetOfBrokenLinks`, `TestUploadDoesNotWaitForNodesThatAreCutOff` |
| Replacing nodes, `declare-lost` and a restore lose nothing. | Each runs under load, and every other check spans them. The backup predates all the load, the key change, the recalls and the replacements. | `TestMaintenanceLosesNoRelease`, `TestRestoreUndoesNothingNewerThanTheBackup`, `TestLostVoterIsNamedAndDeclaredLost` |
| Misread input is refused at no cost, and a fit pays for that check. | A file with an unreadable column is refused, and the budget is unchanged. Each fit's recorded noise implies at most its epsilon, with 0.6% left for the check. | `TestGatedFitPaysForEveryAttempt`, `TestOnePatientDoesNotDecideWhetherTrainingIsRefused` |
| A revoked key is refused, and its member continues. | The busiest site gets a new key under load. The leader never answers the old key again, and after the faults no node does. P3 and P4 hold across the change. | `TestNewKeyRevokesAStolenCopy`, `TestRestoreThatLosesARevocationSuspendsTheMember` |
| The scan view has no published image. | None of 50 pixel fragments of a batch is in its view. | `TestViewHasNoImageWithTheTriggerOfColluders` |
| Reads wait but do not fail, and overload gives a retry time. | No download fails in the burst. Every `overloaded` response to a reader or a decrypted site has a retry time. No publish is refused because validators are away. | `TestWaitingReadersGetInterimResponsesAndStalledOnesExpire`, `TestOverloadRefusesOnlyBusySites`, `TestOverloadDelaysAndRefusesOnlyTheBusySites` |
| An upgrade keeps the data, the pinned views and the service. | With `--upgrade-from`, every honest publish is acknowledged while the nodes restart. Earlier views keep their rows, and only their null counts change. The earlier binary still pulls, and publishes for a tenth of the sites. | `TestStoredAllianceServesItsPoolAndAcceptsReleases`, `TestCommandLogOfEachReleaseReplaysToTheSameState` |
| Pinned versions need no coordinator. | The log and all its batches are read during the coordinator outage. | `TestPinnedVersionSurvivesGrowthRecallAndOutage` |
| Nodes recover without an operator. | Within 90 s of a disk fault, coordinators rejoin and storage is fully redundant. No process exits by itself, no release stays pending, and `site publish` obeys `--timeout`. | `TestEveryFaultActionKeepsThePromises` |
| Swapped labels are rejected. | No batch of the mislabeled site is in the log. | `TestDemoRejectsPoisonAndTrainsAUsefulModel` |
| The audit trail is append-only and verifies. | An earlier export is a prefix of the last. Their signed roots match the log, and `cirrus audit verify` passes. | `TestEditedExportIsCaught` |

These promises have no independent check:

| Promise | Tests | Figures |
|---|---|---|
| Batches and scores are differentially private. | `TestPrivacy` | Privacy |
| Colluders can neither force a batch in nor veto one. | `TestColludersNeverCaptureAPanel` | Panels |
| Scores and manifests are signed, and panels follow the seed. | `TestSignedViolationIsCaught` | |
| The consensus view is useful and resists backdoors. | `test_model_learns_from_the_consensus_view` | Tables, scans, usefulness |
| A suspension ends a site's influence. | `TestSuspendedSiteHasNoWeightInLaterModels`, `TestSuspendedSiteRaisesNoThreshold` | |
| Full disks, deleted segments and certificate renewal lose nothing. | `TestFullDiskRefusesWritesAndLosesNothing`, `TestSegmentsThatDisappearUnderARunningNodeAreRepaired`, `TestCredentialsChangeWhileTheExchangeRuns` | |
| Coordinators that lack history sign nothing. | `TestCoordinatorsFromUnusedProfilesSignNothing`, `TestMajorityOfOldDisksIsDetectedAndRestored` | |
| One site cannot exhaust the ledger, and a failing fit stops no node. | `TestOneSiteCannotExhaustTheLedgerOrStarveTheOperator`, `TestFailingFitStopsNoNodeAndIsReported` | |
| Filters on nulls give right answers in DuckDB and Polars. | `test_pulled_and_served_files_answer_like_a_full_scan` | |
| Caches, the gateway and the Python client return the same data. | `test_both_clients_use_a_cache_and_survive_its_failure`, `test_delta_sharing_reads_a_pinned_version`, `TestReaderDetectsWhatItsCacheForges` | |
| Throughput, latency and scale | | Performance, scaling |

### What a run does

| Phase | Content |
|---|---|
| Setup | 5 coordinators, 5 storage nodes and 60 sites. All train on labs, and 33 on scans. One has inverted labels. |
| Upgrade, if requested | Under the same load, the nodes and then the sites restart one at a time with the new binary. Later rollbacks restore what the earlier binary stored. |
| Load, 100 s | 500 batches a minute of 20,000 rows, from Zipf-distributed sites, and 300 readers. A fifth of the release IDs are sent twice: identically, with other content, after a timeout, or after the command is killed. Four sites retrain up to and past their cap, two of them across a restore from backup. Two batches are recalled, and one key is revoked. |
| Faults during the load | Two coordinators, usually with the leader, and two storage nodes at a time are killed, paused, partitioned, wiped or rolled back. Single nodes get flipped bits, and all nodes of a role are killed at once. Six sites at a time are killed, paused, partitioned or replaced by a backup. |
| Burst | 188 publishes at once, while 300 readers download without a pause, most from a node with 64 MiB for files. |
| Maintenance, under 100 s of the same load | One link at a time is cut for 6 s: from the leader to a follower, a storage node and a site, and from a storage node to another and to a site. A coordinator and a storage node are replaced; the latter dies during its migration. All coordinators are killed, and one is declared lost and replaced. Then all their disks are deleted, and the backup is restored. |
| Validator outage | All sites but four are paused while batches are published, and none may be refused. Two storage nodes are killed and the others restarted. |
| Coordinator outage | All coordinators and two storage nodes are killed, and the others restarted. |
| Final reads | Every release, every acknowledged file, every view read earlier, the pool log and the audit trail |

A partition delays bytes in a loopback proxy. Readers bypass it, so they still reach a deposed leader.
The sites pause for 2 s before the disks are deleted, because a restore may lose the last 0.1 s.

#### On separate machines

Start coordinators and storage nodes with no tables or sites, and copy the operator's profile to a
machine with 8 cores. The sites and readers run there.

```sh
python3 -m tools.blackbox --binary bin/cirrus --operator operator --output run --duration 180
```

Inject node faults from `load started`, and end them within `--duration`. This mode has site faults,
the burst and the validator outage, but no maintenance phase. It stops no node and decrypts no traffic.

### Results

No run below had a violation. The one machine is a 32-core AMD EPYC virtual machine that other work kept saturated.

#### Independent runs

None lacked evidence.

| Run | Seed | Publishes | Accepted labs, scans | Faults | Checkpoints | File reads |
|---|---|---|---|---|---|---|
| One machine, `20b8902` | 3105 | 2,531 | 1,704, 174 | 46 | 51,933 | 10,185 |
| Upgrade from 0.3.0 to `8fa2048`, with `--sites 30 --batches-per-minute 250` | 3104 | 1,935 | 1,357, 106 | 38 | 61,854 | 9,896 |
| Separate machines, `3026db9`, with `--sites 24 --duration 130` | 3106 | 1,773 | 1,264, 106 | 26 | 33,760 | 6,023 |

The first two also had the five broken links, the replacements, `declare-lost` and the restore. From deleting the disks,
with the 2 s pause, to the next verdict took 5.6 and 9.7 s.

The last run had five 4-core hosts, each with a coordinator and a storage node. Seven of its faults hit hosts: a one-way
partition, and six power losses. Those hit one host twice, two hosts once, and all five three times. Before one of those
three restarts, two hosts' disks were wiped. Before another, one host's were, and its coordinator was declared lost.

#### Fault workloads

`make check-faults` with seeds 11 and 12, at `b663c0a`. No honest publish was refused or left unfinished.

| Workload | Honest batches rejected | Poisoned batches accepted | Longest outage, s | Full redundancy after a wipe, s |
|---|---|---|---|---|
| `budget_race` | 0 of 742 | | 0.6, 0.7 | |
| `peak_failover` | 1 of 1,508 | 0 of 219 | 0.8, 0.7 | |
| `disk_faults`, which stops all coordinators for 5 s | 6 of 2,637 | | 5.0, 6.3 | 3.3, 2.5 |

#### Simulation and planted bugs

| Command | Result |
|---|---|
| `make simulate`, at `3026db9` | Seeds 0 to 99,999 pass in each of the three families, one of which mixes releases: 300,000 schedules. |
| `make simulate-planted-bugs` | 22 of 22 bugs are caught. "Polled log not copied" was shown with 100 schedules; with the target's 1,000, that mutant had not finished after 4 minutes. |
| `make check-panel-bugs` | 12 of 12 bugs are caught. |
| `make check-mutations` | 11 of 11 bugs are reported. |

## Each check, and the test beside it

| Promise | What `make verify` checks | Also in `make test` |
|---|---|---|
| P1 | Two sites' decrypted traffic and logs hold no planted ID, record or model fragment. | `TestNothingThatASiteSendsOrLogsHoldsARecordOrModel` |
| P2 | Three restarted storage nodes return every acknowledged file. | `TestAcknowledgedFilesSurviveEveryMinority` |
| P3 | The epsilon passed to `site train` stays within both caps. | `TestBudgetIsExactAndChargedOnce` |
| P4 | All responses for a release ID agree, also once it is sealed. | `TestReleaseIDKeepsItsFirstOutcome` |
| P5 | Every checkpoint, proof and view matches the final log. | `TestCheckpointsExposeForksAndForgeries` |
| P6 | The log holds exactly the acceptances. | `TestOnlyAcceptedReleasesEnterThePool` |
| P7 | Nothing is accepted while only four validators run. | `TestLedgerChecksEveryScore` |
| Sealing changes no answer. | Repeats, pages, proofs, recalls and exports run on records that tiles hold, also after wipes and a node's replacement. | `TestSealingChangesNoOutcomeAndNoAnswer` |
| Tiles survive a minority, and never look absent. | Restarted coordinators answer `unavailable` without storage nodes, and export the whole trail with three. | `TestSealedHistorySurvivesEachMinorityInTurn` |
| Backups are incremental and complete. | Each holds every listed tile and rewrites none. `restore-tiles` recovers the trail after all storage disks are deleted. | `TestBackupAloneRestoresSealedHistory` |
| Restores, replacements and `declare-lost` keep every acknowledged release and verdict. | Every other check spans them. One backup precedes the load and the rotations, and in an upgrade every seal; the other is incremental. | `TestEachDisasterHasItsRecovery` |
| Members follow a key rotation, and retired keys are refused. | Two rotations, with an offline site and node. No node accepts an old certificate, and later notes have the new key. | `TestRetiredPoolKeyIsRefused` |
| A revoked key stays refused. | The leader never answers it again, and it cannot follow a rotation. | `TestNewKeyRevokesAStolenCopy` |
| Only a table's members take part. | No other site publishes, scores or votes. A removed site is refused, but its repeats keep their outcome. | `TestOnlyMembersChargePublishAndScore` |
| The audit trail is append-only. | Complete and incremental exports verify, and are prefixes of the last. | `TestEditedExportIsCaught` |
| An upgrade keeps data, pinned views and service. | Every honest publish is acknowledged while nodes restart, and earlier views keep their rows. | `TestStoredAllianceServesItsPoolAndAcceptsReleases` |
| Pinned versions need no coordinator. | The log, its files and `pool pull` work without any, after the rotations. | `TestPinnedVersionSurvivesGrowthRecallAndOutage` |
| One broken link does not stop the exchange. | A release is accepted during each of five cuts. | `TestACapableNodeIsResponsibleUnderEverySetOfBrokenLinks` |
| Nodes recover without an operator. | Within 90 s of a disk fault. No release stays pending. | `TestEveryFaultActionKeepsThePromises` |
| Reads wait but do not fail, and overload gives a retry time. | A burst of 188 publishes and 300 readers. | `TestOverloadRefusesBusySitesQuicklyAndKeepsTheGoodput` |
| A view has enough publishers, and no recalled source or published image. | Every model entry, and 50 fragments of a scan batch. | `TestUnsafeModelIsWithdrawnFromLaterVersionsOnly` |
| Misread input is refused at no cost. | The budget is unchanged, and each fit's noise pays for the check. | `TestDrawCostBoundsTheDivergenceAtEveryOrder` |
| Swapped labels are rejected. | No batch of the mislabeled site is in the log. | `TestDemoRejectsPoisonAndTrainsAUsefulModel` |

## Runs before the epoch change

The runs below are of `4b21db0`, on AMD EPYC virtual machines. None had a violation or lacked evidence.

| Run | Sites | Publishes | Accepted | Faults | Answers about sealed records |
|---|---|---|---|---|---|
| `make verify-main`, on 8 cores | 60 | 3,030 | 2,156 | 42 | 8,466 |
| The same, upgrading from 0.4.0 | 30 | 4,027 | 2,941 | 44 | 11,789 |
| The same, upgrading from 0.3.0, at half the rate | 30 | 2,181 | 1,576 | 42 | 11,056 |
| Five hosts of 2 cores, with `--operator` | 24 | 2,236 | 1,619 | 33 | 6,370 |

The hosts had two partitions and ten power losses. Seven of those hit all five at once: two with two wiped hosts, and
four in the phase of key rotations.

| Command | Result |
|---|---|
| The [workloads](../docs/reference/workloads.md) `budget_race`, `peak_failover` and `node_faults`, with seed 11 | No violation; 2 of 1,959 honest batches rejected, and none refused |
| `make simulate`: the ledger, seals, Raft, recovery and panels under seeded faults | 100,000 schedules pass at `77786b9` |
| `make simulate-planted-bugs` | 27 of 27 replication bugs and 15 of 15 sealing bugs are caught at `77786b9` |
| `make check-panel-bugs` | 14 of 14 at `f679010` |
| `make check-mutations` | 11 of 11 at `f679010` |
| `make test-blackbox` | Each check of `make verify` fails on a mutated history |

## Sizes of the focused scenarios

Each ran once during the development of 0.7.0, without a violation.

| Name | Publishes | Accepted |
|---|---|---|
| `delayed-commands` | 245 | 190 |
| `node-changes` | 462 | 360 |
| `restores` | 1,782 | 1,373 |
| `new-pool` | 947 | 603 |
| `open-requests` | 237 | 166 |
| `full-disks` | 1,787 | 1,244 |
| `early-faults` | 1,787 | 1,360 |

## Stripes, permits and the commit in one round trip

A tester who wrote none of these read their code and ran the real programs, on a shared machine with a load average of 28 to 258.
Stripes form only above 10,000 batches a minute. So a *forced* build, made with `go build -overlay`, held every batch 300 ms
for a stripe. Except in the first run with power cuts, it also always used relays, sync announcements, early bodies and compression.

| Run | Build | Result |
|---|---|---|
| `node_faults`, changed to 50 s, 11 faults, and 16,000 batches of 2,000 rows a minute | Normal | 12,845 batches in 7,955 files; no violation |
| Three runs with [power cuts](recovery-record.md#method) of ext4 images and an added node | Forced | 189 cuts of a node under load; 12,972 accepted; no violation |
| After two of those: a site's recall, a backup, the loss of every disk, and a restore | Forced | The versions before and after the recall had the same files, with two of six nodes stopped |
| Upgrade from 0.6.0 host by host, then the main scenario; 16 sites | Normal | 2,182 publishes, 41 faults; no violation |
| The same, tier by tier | Forced | 3,252 publishes, 39 faults; only the first finding below |
| `restores` and `new-pool` | Forced | No violation |

- The check of egress did not know compressed uploads, and reported them as bodies without a manifest, also in an earlier
  host-by-host run. It now decodes and searches them. All 283 that were examined had the digest of their manifest.
- A backup recorded a batch as abandoned if its first layout was, although a stripe still held it. It now tries every location.
- Two runs ended early and show nothing about safety. `node_faults` at 13,000 a minute on three threads a process found no leader to slow down, at a
  load average above 100. The first host-by-host run missed its 90 s limit for full redundancy, at 258.
- Not run: `disk_faults` and `storage_faults` as they are, scans at a rate that forms stripes, resting heartbeats, divided votes and the router.

## Release 0.7.0

A tester who wrote none of the product or of the checker compared the brief and the manual with what the checker did.

| Promise | Before | Now |
|---|---|---|
| P1 to P6, and the count of scores in P7 | [Checked](#each-check-and-the-test-beside-it) | Unchanged |
| Manifests and scores are signed (P7). | Left to the product's `audit verify` | Verified for 250 releases of each run, with the checker's own CBOR and Ed25519. All of them would take minutes in Python. |
| A pinned version keeps its schema and rows; later ones widen earlier batches with nulls. | No scenario altered a table. | `revisions` |
| Only sites with a revision's reference score it, and its view needs 5*c* holders. | No | `revisions` |
| A recall removes a batch from both views of later versions only. | Only that the log has the recall; the one pulled version is 150. | `stripes` pulls versions on both sides of it, also with `--include-recalled`. |
| A stripe keeps its other batches. | No run of an unmodified build formed a stripe on purpose. | `stripes` |
| The cap holds by `renyi`, and a site reports an excess. | Only sums, and only of the charges in the final trail | `accounting` also counts the batches that a new pool lost. |
| The seed chose each validator. | Only that each is on the roster | Unchanged: the manual does not give the order's derivation. |
| The delta cap; courses, textures, zones, the router, caches, the gateway and Python; suspensions; recalls of a generator or table | No | Unchanged; the product's own tests cover them. |

| Question | Choice | Why |
|---|---|---|
| How does an unmodified node pack batches on a slow machine? | A table of four columns, 264 batches at once, and a pause of the storage nodes for 1 s | A forced build tests other code than is released. The first run's two stripes had 8 and 11 batches. |
| What proves that a batch was packed? | The leader's layout, which lists it between two accepted batches | `file_count` shows that stripes exist, but not which batches they hold. |
| What does collection have to delete? | The second stripe is written with two nodes down, and re-encoded after the recall. | A recall alone deletes nothing. |
| How are rows compared across schemas? | pyarrow decodes each column, and the checker compares its digest with the stored file's. | A widened file has other bytes. Hashing Python lists took 100 s for one pull; pyarrow's CSV writer takes 7 ms a file. |
| Where does the total by `renyi` come from? | The noise that each fit recorded | The charges are what is under test. |
| Which restore can hide a charge? | A new pool from a backup that has neither the rules nor the charges | The other restores take them from the archives. They run too. |

### Findings

1. **A new pool that lost a revision stopped the sites that had accepted it.** They could not send their charges again, so they neither
   published nor scored, and `site status` advised `set-cap`. Repeating `alter-table` ends it. With another schema under the same number,
   the exchange refused their batches, and accepted no wrong row. The status and the recovery guide now name the command.
2. **A wrong check.** It expected `alter-table` to refuse revision 1's file after revision 3. That is a repeat, which succeeds and changes
   nothing. The check now drops a column from the newest schema, and needs the refusal to name it.
3. **Refits starve on an overloaded machine,** since they run at niceness 10. At a load average of 250, one took 5 min 20 s, and two
   development runs ended at a timeout of 180 s. The new scenarios wait 600 s for a model; the older timeouts are unchanged.

The catalog's comparison (`e428c806`), the repair window, the zones' status, resting heartbeats and divided votes were read for ways to
break a promise, without a finding. One run at `e8b095bf` had 11 storage nodes in three zones, which is enough for heartbeats to rest.
Each zone was killed and wiped in turn, and then 14 node faults followed. A release was decided within 0.7 s of each loss, every file stayed
readable, `status` denied that a second loss would be survived, and 217 accepted batches gave no violation. A foreign catalog was not tried.

With 36 sites and three generators each, every cache of votes was deleted twice, and a recall forced a refit, which divided its votes.
The 103 and 102 votes had the same bytes as those of undivided fits. The fit took 9 s, and 30 s with two of the four peers
paused, at a load average near 190.

### The final runs

At first the machine's load average was 300 to 640, and a run got one to three cores. At 500 batches a minute, no run completed.

| Commit | Size | Runs | Outcome |
|---|---|---|---|
| `4d01ef27` | Full | `accounting`, `revisions`, `stripes` | Aborted by the harness's timeouts: a fit of over 240 s, and twice a site that reached no node in time. The decrypting proxy of two sites built two TLS contexts for each connection, and fell behind. It now caches them. |
| `2b5c8415` | Full | `revisions` | Aborted: no verdict within 180 s of a restart of all nodes. Verdicts resumed when the load ended. |
| Both | Full | `main` and `restores` twice, `accounting`, `stripes` | Stopped by the tester |
| `2b5c8415` | 16 sites; 100 batches a minute and 20 readers, or 120 and 30 in `main` | Eight scenarios | No violation, and no missing evidence |
| `2b5c8415` | The same | `early-faults` | Aborted after its 28 faults: at this rate, fewer than 1,024 records exist, so nothing is sealed. |
| `2b5c8415` | The same | `delayed-commands`, `open-requests` | Aborted by a bug in the checker: the proxy's cache missed a caller. Fixed in `e52cf314`; `open-requests` then passed, and `delayed-commands` was stopped during its faults, for lack of time. |
| `4d01ef27` | 16 sites, 250 batches a minute | `verify-upgrade`, six times | Five timeouts, three of them in the setup on 0.6.0. One passed the upgrade by tiers and 32 faults, and was stopped in the rotation. |
| `e99dfbb8` | Full, with about four cores for each | All eleven; `verify-upgrade` in both orders at 250 batches a minute | [No violation](../docs/results/verification.md#results). `open-requests` lacked evidence twice, because the checker took status 103 for an upload's final response. It passed after `21c92731`. |

An aborted run has no final log, so most checks do not apply to it. It is no evidence of safety.
