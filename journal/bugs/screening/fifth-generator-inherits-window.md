# A site's fifth generator in a day was blocked for the fourth one's rows

**Found by** the independent check of 0.5.0 (a model), as a lead from the code. A unit test reproduced it.

**Cause.** Beyond four empty windows, a site's generators share the newest one, with its failed result. A site that
followed the advice to train again lost the new generator at its first batch.

**Fix.** The generators beyond the limit share a window of their own, whose failure blocks nobody. The node refuses them with
`over_quota`, and each gets an empty window as soon as the site has earned one. A generator is thus blocked only for its own rows.

**Other options.** Refusing only the generators that came after the failure left those that already shared the window. Refusing
every fifth generator would stop an honest site that retrains five times in a day. A new window for each would give a dishonest site ten
batches for every generator, which costs it nothing.

**Cost.** A dishonest site has five windows in place of four. A failure of the fifth is in the node's log, not in the audit trail.

**Tests.** `TestNoGeneratorIsBlockedForTheRowsOfAnother`, `TestGeneratorForEachBatchGainsOnlyTheEmptyWindows`.
