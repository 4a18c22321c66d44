# `abandon-lost-files` recalled restored batches

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** Run just after `restore-files`, or after disks had returned, the command permanently recalled hundreds of
readable batches.

**Cause.** It acted on the results of a background check, which corrects about 200 files a second. Only a new layout
revision outdated a result, and neither a restore nor a returning disk makes one. The status also advised `recall` from
that list.

**Fix.** The list only names candidates. Just before each group of 16, the reporting node reads the shards again, and
the operator checks that each silent holder is still offline. The ledger skips a file that was rewritten or unpacked
since. The node refuses to verify while a restore sends it files. The status now advises `restore-files` first, and
never `recall`.

A second presence survey, the obvious fix, would not do: a node denies a shard that it knows to be corrupt until its
repair runs, even if a restore has replaced it, and repair pauses during a restore. So the verification also reads the
shards that a node denies.

**Cost.** One more call for each group, and one read request for each slot of a lost file. A disk that returns between
that read and the commit is still missed. The command needs storage nodes of 0.8.0.

**Other irreversible commands,** by reading. `recall`, `suspend` and `set-table` take their subject from the operator,
and reject the affected pending releases in the same ledger command. `retire-keys` and the end of a removal check
their conditions in the ledger. `declare-lost` is valid for one wait only. `backup` deletes older backups only after the
new manifest is stored. `remove-node --abandon-lost-files` shares the code above. The advice to delete a pack had the
same fault; see [failed reads](backup-read-error-called-damage.md). `restore` was not reviewed here.

**Test.** `TestAbandonmentOmitsFilesThatWereRestoredAfterItsListing`, `TestAbandonmentSettlesAReleaseByItsCurrentState`.
