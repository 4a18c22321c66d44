# Root's restore locks out a coordinator whose user owns neither its profile nor its volume

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** An administrator's account owned the profile directory. `data` was an empty volume of root, which the coordinator's
user could write through its group. After root's `alliance restore`, the coordinator could not open its ledger.

**Cause.** [Root gives the new files to the profile's owner](root-restore-locks-a-group-volume.md), and only their owner can read them.

**Fix.** Open, and not attempted. Nothing on the disk names the coordinator's user. Granting the group access would also open the
ledger to the group's other members.

**Workaround.** Run the restore as the coordinator's user, or change the owner of `data` afterwards.

**Test.** `TestLedgerRestoredOntoAGroupVolumeIsWritableByTheGroup` is expected to fail.
