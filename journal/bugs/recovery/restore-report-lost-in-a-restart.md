# After a restart, `resume` did not report what a restore had discarded

**Found by** an independent tester (a model).

**Symptom.** A second restore discarded the first one's `set-cap` and its removal of a coordinator. After a restart,
`resume` printed neither that nor the archives that were not replayed.

**Cause.** The report was only in one process's memory, and only changes of storage nodes were repeated.

**Fix.** The restored state holds the report of the replay, and removals of coordinators are repeated. Such an amendment
starts a new epoch, so it first applies the whole log.

**Cost.** A restore that omits an archive needs one more election.

**Test.** `TestRepeatedRestoreKeepsItsReportAndTheRemovalOfACoordinator`,
`TestReportOfAnUnreplayedArchiveOutlastsARestart`.
