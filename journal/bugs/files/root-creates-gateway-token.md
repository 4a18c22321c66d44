# After root's `pool urls`, the profile's owner cannot start the gateway

**Found by** an independent tester of 0.6.0 (a model), in the fix of [root-creates-budget-files](root-creates-budget-files.md).

**Symptom.** Root ran `pool urls` with another user's profile, which had no `gateway.token` yet. The new token belonged to root,
and the owner's `pool serve` exited with "permission denied". After root's `pool show`, it started. The changelog says that a
profile's new file gets the owner of its directory.

**Cause.** `createToken` uses `durable.WriteFile`, which keeps only the owner of a replaced file. So does `writeSharingProfile`,
for `gateway.share`.

**Fix.** Both get the owner of their directory.

**Test.** `TestGatewayTokenThatRootCreatesBelongsToTheOwnerOfTheProfile`. It needs root.
