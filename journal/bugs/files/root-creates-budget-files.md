# A file that root creates for a site is unreadable to the site's user

**Found by** an independent tester (a model).

**Symptom.** A site's directory belongs to its own user. Root runs `site configure --mirror` with a new path. The mirror then
belongs to root, with permissions 0600, so the site's user cannot read it until a `chown`.

**Cause.** Only [a replaced file](root-status-locks-budget-ledger.md) keeps its owner. A new one belongs to the process that writes it,
as in 0.5.0.

**Fix.** A new file, lock or subdirectory of a site or a profile gets the owner of its directory, unless everyone may write that directory.
The same cause had left root's `site join`, `train` and `run` with unreadable keys, generators and locks. Doing so for every new file
would hand root's invitations and backups to that user.

**Tests.** `TestMirrorThatRootCreatesBelongsToTheUserOfTheSite`, `TestEveryFileThatRootCreatesInASiteBelongsToItsUser` and
`TestJoinOfRootGivesTheProfileToTheOwnerOfItsDirectory`. They need root.
