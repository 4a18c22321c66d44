# With the mirror unreachable, an unused generator stopped scheduled publishing

Found by a tester (a model).

**Symptom.** A site was paused, retrained, and resumed with its mirror unmounted. It published nothing, although an
earlier generator was in use. References took the same path.

**Cause.** `maintainArtifacts` fell back to an earlier artifact only if the newest was over the budget.

**Fix.** If a local file prevents the first use of the newest artifact, the newest one with a receipt serves.

**Rejected.** Falling back to any earlier artifact can charge, and reveal, a superseded one that was never used.

**Test.** `TestSessionActivatesTheUsedArtifactWithoutTheMirror`.
