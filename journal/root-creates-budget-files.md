# A file that root creates for a site is unreadable to the site's user

**Found by** an independent tester (a model). Not fixed.

**Symptom.** A site's directory belongs to its own user. Root runs `site configure --mirror` with a new path. The mirror then
belongs to root, with permissions 0600, so the site's user cannot read it until a `chown`.

**Cause.** Only [a replaced file](root-status-locks-budget-ledger.md) keeps its owner. A new one belongs to the process that writes it,
as in 0.5.0.

**Untried.** Giving every new file the owner of its directory would also hand root's invitations and backups to that user.
A fix must apply to the site's state alone, including its lock files and subdirectories.

**Test.** `TestMirrorThatRootCreatesBelongsToTheUserOfTheSite`, which is expected to fail. It needs root.
