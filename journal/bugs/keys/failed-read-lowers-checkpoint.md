# A gateway that cannot read the state file lowers its profile's saved version

**Found by** an independent tester of 0.6.0 (a model), in the fix of [gateway-forgets-versions](../readers/gateway-forgets-versions.md).

**Symptom.** An idle gateway had version 8, and another command saved version 15 in its profile. The state file was then unreadable
for 2 s. The gateway replaced it by version 8, without a warning, and did not restore 15. The profile then has no record by which
to refuse a fork of versions 9 to 15. With a readable file, it kept version 15.

**Cause.** `readStateFile` takes every read error for a missing file. `synchronizeState` calls it every second, and saves the
gateway's version over an empty state. Before that fix, a gateway wrote the file only at exit.

**Fix.** A client replaces no state file that it cannot read.

**Test.** `TestFailedReadOfTheStateFileKeepsTheSavedCheckpoint`.
