# A full disk during a key rotation locks a reader out of its profile

**Found by** an independent tester (a model).

**Symptom.** A profile's disk was full while `pool serve` followed `rotate-keys` and `retire-keys --force`. Space was freed, and the
gateway served a new version and was stopped. From then on, `pool serve` and `pool versions` exited with "checkpoint is not signed by
pool ... with a key that is still trusted", which suggests a new pool ID. It showed in 3 of 3 runs, and in 0.5.0, but not with free space.

**Cause.** After a failed write, `updateCredentials` follows the rotation in memory, and does not retry before the next change of the
credentials. `SaveState` later saves a checkpoint that only the new key signs. `loadState` cannot verify it with the saved history, and
fails before the contact with a node that would supply the key.

**Fix.** The state file holds the key history with its checkpoint, in the optional field `key_history`, so one atomic write saves both.
If the profile's history does not verify the checkpoint, `loadState` verifies and appends those changes, as it would a node's.

**Cost.** The file grows with each rotation. Release 0.5.0 ignores the field and drops it when it saves. If 0.5.0 has locked a profile,
delete `*.state.json`. The profile then forgets the newest version that it has verified.

**Test.** `TestProfileOpensAfterAFailedWriteOfTheKeyHistory`.
