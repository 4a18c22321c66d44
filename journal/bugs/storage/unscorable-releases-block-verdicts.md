# A dozen lost pending releases stopped all verdicts

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** After a loss of disks, new and intact batches got no verdict.

**Cause.** A resumed panel has no summary, so its assignment takes a quarter of a stream's window while the validator
retries the download. Older panels go first, also after they have failed.

**Fix.** Each second, a node surveys the files of its panels without summaries. It cancels and withholds the assignments
of an unreadable file, until the file returns or is abandoned. For any other cause, failed assignments take turns in at
most half of a window.

A timeout on unanswered assignments was rejected without a trial: it cannot tell a lost file from a slow link, where it would
discard the progress of each download.

**Cost.** One presence survey a second while a node has such a panel. A newly resumed lost release can hold its part of a
window until the next survey ends.

**Test.** `TestUnreadablePendingReleasesBlockNoOtherVerdict`, `TestAssignmentIsWithheldWhileItsFileIsUnreadable`,
`TestFailedAssignmentsTakeTurnsInHalfOfTheWindow`. Two early forms of the first passed without the fix, because the new
release was decided before the leases of the lost ones had ended.
