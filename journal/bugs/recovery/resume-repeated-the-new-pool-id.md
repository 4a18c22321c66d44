# Every later resume announced a new pool ID

**Found by** an independent tester (a model), as a lead from the code.

**Symptom.** After one change of the pool ID, each `resume` printed "The pool has a new ID".

**Cause.** The message depended on the ID differing from the founding one.

**Fix.** Only the call that changes the ID prints it. A later one prints the current key, in case the first answer was
lost.

**Cost.** None.

**Test.** `TestResumeAnnouncesANewPoolIDOnlyWhenItChangesTheID`.
