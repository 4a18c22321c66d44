# The archive of a release could not be written

**Found by** a reviewer (a model), who ran `go test ./test/compatibility -write-release 6`. CI skips that test.

**Symptom.** The audit export failed, because it belonged to another pool than the auditor's profile named. The stored
archive of 0.6.0 lacked `data/alliance` and `storage-memberships.json`.

**Cause.** Only the test was wrong. Since data directories are bound to their alliance, `issueCredentials` keeps the
keys of a newly founded one. It still wrote the pool key of its fixed seed into every profile.

**Fix.** It replaces the pool key only together with the other keys. The archive is written again, and is now of an
alliance that was founded with `pool.key`. The command logs of 0.6.0 also cover the four commands of cluster version 4
and a restore, of which they had none. No cost, and no failed attempt.

**Tests.** `TestWriteRelease` and `TestWriteCommandLog`, with `-write-release`.
