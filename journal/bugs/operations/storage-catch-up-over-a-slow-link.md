# A storage node never catches up over a slow link

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A storage node was healthy behind a link of 2 Mbit/s. It missed 1,000 releases, and restarted with its disk. It then
saturated the link for 420 s, but stayed behind the ledger and repaired no shard. It recovered after missing 400 releases, and at
4 Mbit/s after missing 1,400. In both cases its archive did not advance while the repair ran.

**Cause.** A catalog page of up to 1,024 layouts and leaves must arrive within 3 s, and an archive frame of 1 MiB within 4 s.
A timeout discards the received part, and the retry requests as much again.

**Fix.** Each received part of a successful response restarts those timeouts (`rpc.CallLeaderWithIdleTimeout`). A silent leader is
thus detected as quickly as before, and no message changes. The archive's compaction and the catalog's copy from other storage nodes
had the same mistake. A slow peer is abandoned once another source advances the catalog. A response that exceeds the old timeout
does not make the catalog or the archive count as current.

**Result.** The node of the symptom was healthy after under 3 minutes, nearly all of them for 27 MB of shards.

**Cost.** A catalog stays with a leader that sends slowly, where it used to ask its peers after 3 s. A server still ends a response
after 2 minutes, so a frame needs 70 kbit/s. The repair still crowds out the archive: in two of three runs, that advanced only
when the repair ended.
[A large directory](large-directory-over-a-slow-link.md) had the same bug.

**Tests.** `TestStorageNodeCatchesUpOverASlowLink` (the archive), `TestCatalogCopiesASlowPageFromTheLeader`,
`TestCatalogCopiesASlowPageFromAPeer`, `TestCatalogAbandonsASlowPeerOnceAnotherSourceAdvancesIt` and
`TestIdleTimeoutEndsACallWithoutProgress`. No test covers a compaction over a slow link.
