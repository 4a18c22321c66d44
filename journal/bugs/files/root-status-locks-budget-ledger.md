# Root's `site status` makes the budget ledger unreadable to the site's user

**Found by** an independent tester (a model).

**Symptom.** A site ran as its own user, as under systemd. Root ran `site status`, `budget` or `check` just after a join, or after installing
this release and before restarting `site run`. `budget.ledger` then belonged to root, with permissions 0600, and after an upgrade so did the mirror and its
lock file. The site's user got `permission denied` from `site train` and `site budget`, until a `chown`. Generators with a receipt kept
publishing, and root's `site status` exited with 0. With 0.5.0, the same commands changed no owner.

**Cause.** `GetBudget` calls `updateLedger`, which rewrites a copy that lacks `MemberID`, or a mirror that lacks `Cap`. A ledger of 0.5.0 and that of
a new site lack `MemberID`. `writeRecord` replaces the file without keeping its owner. Root's `site configure` does the same to `budget.settings`, as in 0.5.0.

**Fix.** A replaced file [keeps its owner](root-command-locks-profile.md), and a new lock file gets the owner of the mirror.

**Test.** `TestBudgetCommandOfRootKeepsTheOwnerOfTheLedger`.
