# One validator made the audit report blame a correct storage node

**Found by** the independent check of 0.7.0 (a model).

**How it showed.** The report counted 18 failed rescorings at one node, all from one validator.

**Cause.** A validator decides by itself when it scores a whole file, and each such score counted.

**Fix.** For each node, the failures of the *c* validators with the most are listed apart.

**Rejected.** Ignoring validators with far over 1 in 256 whole scores: colluders could stay below that, and aim all of them at one node.

**Cost.** A faulty node shows in `FAILED` only once more than *c* validators have caught it. A saved checkpoint's earlier failures have no validator, and still count.

**Test.** `TestReportCountsTheFilesThatContradictASummary`, which expected a single validator's failure to count.
