# Stalled downloads blocked other readers

- **Found by** the independent check of 0.7.0 (a model).
- **Symptom.** One reader requested 512 MiB of distinct files and read none. Other readers' pulls failed with `overloaded`.
- **Cause.** The file cache had one limit on pinned bytes for all members. Caches and validators' downloads had the same flaw.
- **Fix.** Each member is charged for each distinct file that it pins, and for a load that it has abandoned. Validators have a
  budget of their own. Members also take turns to render views. See [the design](../../member-quotas.md).
- **Failed attempts.** With a member's only file allowed up to 1.5 times the memory, six members with large files still left nothing.
  Giving a lone member half of the memory refused a hospital's downloads that its cache had room for.
- **Cost.** Several members can pin 1.5 times `--memory-mib`, or 2.5 times with one large file each, and validators as much again.
- **Tests.** `TestSixStalledMembersLeaveFileMemoryToAnother`, `TestMemberIsChargedOnceForAFileWhoeverPinnedItFirst`,
  `TestAbandonedLoadsStayChargedToTheirMember`.
