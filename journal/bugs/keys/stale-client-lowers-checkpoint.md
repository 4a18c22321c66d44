# A client that missed a rotation lowered its profile's saved version

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** A gateway was suspended during a key rotation, and then terminated. The saved version fell from 9 to 8 in three runs of three.
After a rollback of the whole exchange, `pool pull` accepted another version 9.

**Cause.** `SaveState` replaced a stored checkpoint whose key it did not know.

**Fix.** It first verifies and adopts the key history that is stored with that checkpoint. Release 0.5.0 stores none,
so `SaveState` also keeps a checkpoint that it still cannot verify.

**Test.** `TestSaveStateKeepsACheckpointOfALaterKey`.
