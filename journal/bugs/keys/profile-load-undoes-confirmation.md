# Loading a profile could undo another process's saved confirmation

**Found by** the test suite: `TestNewKeyAtAStorageAddressIsAuditedAndFollowsARotation` failed under load.

**Symptom.** After a key rotation, a storage node confirmed the new generation, but its `key-history.json` said that it had not.
The test loads that profile every 10 ms. With its sibling, it failed in 30 of 160 runs on a busy machine. The next process
to use such a profile repeats the confirmation. 0.5.0 has the same code.

**Cause.** `LoadIdentity` reads the profile, and then saves it to finish the writes of a crashed process. It wrote back what it had read
whenever the file differed and was no longer, so it replaced a confirmation that was saved in between.

**Wrong guess.** A lost wakeup in `MaintainCertificate`. Stack dumps showed that it was idle, and its state in memory needed no work.

**Fix.** A process writes the history only if it has a longer one or a later confirmation. The two tests then passed in 480 of 480 runs.
Two processes that both have news still write without a lock. The profile can then lag until its next contact with a node.

**Test.** `TestConcurrentLoadKeepsTheSavedConfirmation`. `TestConcurrentWriterKeepsALongerKeyHistory` shows the remaining race, and is
expected to fail. A lock would let [a suspended process delay the others](state-lock-timeout-repeats.md).

**Designs for the remaining race, none implemented.** A lock with a timeout, or a second comparison before the rename, still lets a
writer that is suspended just before its rename replace a longer history. Deleting other writers' temporary files before the comparison
makes that rename fail, but writers can then abort each other without bound, and `ca.pem`, `certificate.pem` and `join` need it too.
