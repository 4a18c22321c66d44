# One user's files locked other users out of a site's profile

**Found by** an independent tester (a model), as leads.

**Symptom.** A second user with group read access got `unavailable` after 30 s from `pool versions`, once the site's user had run
`site pause` and `resume`, or had created a lock file. After root had created the lock file with a `pool` command, the site's user
could not open it, and `site stop-egress` exited with 1. Those are regressions of guarding every connection. Before that too, root's
`*.state.json` failed the site's user's `pool` commands.

**Cause.** Each of these files was readable only by its creator.

**Fix.** They get the owner of `key.pem`, if the process may assign it. If others than its owner can read the key, they get permissions
0644, because they hold no secret and the creator may be unable to assign the group. A mode or lock file that is still unreadable
fails the call at once with `forbidden`, and is named. Certificates and the key history, which any client may rewrite, follow the same rule.

**Rejected.** Connecting without the mode would ignore `stop-egress`. Using 0644 always would let any user who can search the
directory hold its locks.

**Cost.** A `mode` of 0.5.0 needs `chmod`, or `site resume`, before a second user can connect. In a shared profile, only the directory's
permissions keep other users from these files.

**Limit.** By the code, `profile.json`, which can hold a proxy's password, is readable only by its owner after a client has
saved the coordinators' addresses in it. Root's commands [keep that owner](root-command-locks-profile.md).

**Test.** `TestNewProfileFilesAreReadableByTheUsersOfTheKey`, `TestOnlyPublicFilesOfASharedProfileAreReadableByOthers`.
`TestSavedProfileStaysReadableByItsGroup` shows the limit, and is expected to fail.

**Later.** `profile.json` now keeps its group and permissions, and that test passes.
