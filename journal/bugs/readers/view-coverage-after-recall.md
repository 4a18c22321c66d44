# After a recall, versions served a view below the coverage limit

**Found by** the independent check of 0.5.0 (a model), in the area of history.

**How it showed.** Two of eight sites were suspended, had one of three batches recalled, and were reinstated. Until the
next fit, versions served a model of six or seven publishers, with no withdrawal.

**Cause.** The ledger forgot a publisher at any recall that named it. The fitter had a related defect: it keeps a
generator's first 16 batches, and forgot the generator once those were recalled, although it had later ones.

**Fix.** From cluster version 4, the ledger forgets a site only if no unrecalled batch remains. It searches the log from
its end, and the summaries of sealed leaves, so it needs no tile and no new counter. The upgrade adds the sites that
earlier recalls removed. When a recall names the last batch that the fitter keeps of a generator, the fitter reads the
batches that it skipped. Both must agree, or the ledger would wait for a publisher that no fit includes.

**Cost.** A recall that leaves a site no batch reads 16 bytes for each sealed entry, back to the site's last recall of
the whole table. Each storage node rebuilds its fitter history once, because the format's version rose to 2.

**Tests.** `TestRecalledSiteIsAPublisherWhileItHasABatch`, `TestUpgradeCountsThePublishersThatARecallRemoved` and
`TestGeneratorKeepsItsVoteUntilItsLastBatchIsRecalled`.
