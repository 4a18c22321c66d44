# During growth, status tolerated more failures than the files did

**Found by** the independent check of 0.5.0 (a model), in the storage area.

**How it showed.** While five nodes grew to nine, status promised four further failures. Four stopped nodes made most
batches unreadable, and `reading` stayed ok.

**Cause.** Each change merged the unfinished targets into `StorageNodes`, so the five nodes over which the files were coded
were in neither list that status examined.

**Fix.** From cluster version 4, the directory keeps each membership of an interrupted migration until the last one
finishes, and status takes the worst. It may understate the tolerance once all files have left such a membership.

**Test.** `TestToleranceCoversTheFilesThatGrowthHasNotReached`.
