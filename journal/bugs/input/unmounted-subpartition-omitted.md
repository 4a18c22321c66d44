# Scans train without a partition whose subpartitions are unmounted

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An export had `year=2023/0.parquet` and the broken link `year=2024/month=1`. `site check` failed, but `site train`
spent the budget on half of the scans (2 of 2 runs). It refused before [the exemption of patients'
links](broken-patient-partition-link-refused.md). 0.5.0 omits the partition without an issue.

**Cause.** `isUnrelatedLink` compares only the link's own key, although its parent has the key of a readable partition.

**Fix.** A link also counts as related if its parent has such a key.

**Test.** `TestBrokenPartitionLinkInsideAKnownPartitionIsRefused`.
