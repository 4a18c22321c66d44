# Reading the code against its libraries

The tests passed, but they share their authors' assumptions. So the server code was read beside what
it relies on: etcd Raft 3.7.0, Pebble 2.1.7, reedsolomon 1.15, parquet-go 0.34, Go 1.26's `net/http`
and `crypto/tls`, and the Delta Sharing protocol. Raft's reads, Pebble's format marker, the proxy code
of `net/http` and Delta Sharing's share and error responses were checked in the source; the other
points are from reading our side, or from the runs below. Each finding has a test that failed first.

## Findings

| Assumption | Fact and consequence | Fix | Test |
|---|---|---|---|
| Raft answers every read index request while the leader leads. | It confirms reads only on a heartbeat response. Removing the last follower left an open round unanswered, and rounds finish in order, so **every later linearizable read hung** until a restart. The random simulation missed it, because it checks only the reads that finish. | A membership change requeues the open rounds. | `TestReadsFinishAfterTheOnlyFollowerIsRemoved` |
| A restore that returns an error changed nothing. | A backup of a later ledger format was installed first and refused afterwards, as a sole voter **without the read-only mark**. The later release would have started it writable and reissued versions. | The staged state is checked before it is activated. | `TestRefusedBackupOfALaterFormatIsNotInstalled` |
| Any error of `pebble.Open` without an errno is corruption. | So is "unknown format major version". After a downgrade, every coordinator would rename its intact ledger and advise deleting it. | That error stops the start. | `TestDatabaseOfALaterReleaseIsRefusedAndKept` |
| Certificates renew themselves. | Renewal needs a valid one. An operator who was idle for a year, or coordinators restored from an old profile copy, were locked out while holding the authority's key. | Holders of that key reissue their own. | `TestOnlyHoldersOfTheAuthorityKeyReplaceAnExpiredCertificate` |
| A final refusal of a retry covers the earlier attempts. | A suspension and a restore are checked before the release ID, so a registered release could be reported as refused. | After an unknown outcome, those two stay unknown. | `TestRefusalAfterALostAcknowledgementLeavesTheOutcomeUnknown` |
| Every proxy failure is a `proxyconnect` error. | A refused `CONNECT` returns the bare status text. A hospital behind a filtering proxy saw "Forbidden (outcome_unknown)". | It is `unavailable`, and names the proxy. | `TestCallThatAProxyRefusesHasAKnownOutcome` |
| Every error response has a body. | Not for `HEAD`. A suspended reader's size query was retried for 30 s. | Status 403 was made final. The size query has since been removed. | `TestRefusedViewIsNotRetried` |
| `WriteTimeout` times the writing. | It starts with the request. A Delta Sharing query rendered each consensus batch in turn for its size, and lost its connection if that took 2 minutes. | The deadline starts with the response, and 8 sizes are fetched at once. | `TestSlowQueryOutlastsTheWriteTimeout` |
| Our error body suits Delta Sharing. | It specifies `errorCode`, status 401 for a wrong token, and `GET /shares/{share}`. | All three. | `TestSharesAndErrorsFollowTheDeltaSharingProtocol` |

A wrong guess: that an overloaded node fails a view size query. Its test passed before the fix, since
every `HEAD` error was retried. That is how the missing body was found.

## Checked without a finding

- **Pooled buffers.** Under the race detector, `bufferpool.Put` now overwrites the buffer, so a use
  after it is a reported race, and a reliance on zeros is a wrong digest. The storage tests pass
  with it. So did a 25 s workload on race-built processes, with labs, scans, a killed leader and two
  paused storage nodes: 50 of 50 batches accepted, no race and no violation.
- **Other processors.** Consensus views and batches written on amd64 have the same digests with the
  `purego` tag and on arm64 under QEMU, where the compiler fuses multiplications and additions.
- **Raft.** Keepalives carry no read context, so they confirm no read. A second membership change,
  which the library would silently turn into an empty entry, is refused first.
- **Limits.** A catch-up command holds at most 1,024 layouts and leaves, far below the command limit.
- **Reed-Solomon.** Reconstructed shards are verified, and the stored archive pins the matrix.

## Left as it is

- A Delta Sharing query of a consensus view still renders every batch once, for its size. Share and
  table names are case-sensitive, and listings ignore `maxResults`.
- An upload that a paused node still holds can be registered after its retry was refused for quota,
  if the quota is raised in between. Repeating the release ID returns the truth.
- A timed-out TLS handshake is reported as an unknown outcome. That is cautious, not wrong.
- A table's check lists are stored in the ledger, and nothing migrates them. The first release that
  adds a check must add that; the compatibility test fails until it does.

## Reading as a new maintainer

`deadcode` found no unreachable function, and the exact duplicates were mostly import blocks. Reading
found what those tools cannot: three overlay harnesses (now `overlaytest`), two polling loops (now
`rpc.PollUntil`), two artifact kind types, three row size computations, extra task runners, and two
notifications without a waiter. The coordinator's keyed notifier and the storage nodes' `Signal` stay
apart: one must forget its keys, and the other has none. The audit and the history checker restate the
ledger's rules on purpose.

## Second review, of the changes after release 1

| Assumption | Fact and consequence | Fix | Test |
|---|---|---|---|
| A file system that accepts `O_DIRECT` accepts 4 KiB alignment. | The flag is checked when it is set, and the alignment at each transfer, which fails with `EINVAL`. With a larger alignment, no shard over 1 MiB could be stored, and **those of release 1 could not be read**. No test of the store wrote one that large. | The transfer is repeated through the page cache. | `TestRefusedDirectTransferIsRepeatedBuffered`, `TestDirectAndBufferedShardsShareASegment` |

No such file system was at hand, so the test provokes the same error with an unaligned transfer.

Checked without a finding, by reading our side:

- **Direct and buffered writes in one segment.** Records never share a block, and each group ends with
  `fdatasync`, which direct I/O still needs for the file's size and the disk's cache.
- **Parallel signature checks.** They accept the same commands as before, write nothing first, and report
  the lowest failing index, so replicas agree and a log of release 1 replays.
- **Dropped heartbeat responses.** A probed follower's are admitted every 5 ticks, and the quorum check
  needs one in 30. A read that needs that follower waits up to 100 ms longer.
- **Declined uploads.** A node declines before it reads a body, and the client sends to the next, so no node
  forwards bytes and the outcome is never unknown.
