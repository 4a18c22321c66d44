# After a change of coordinators, root's command keeps `site run` from starting

**Found by** an independent tester (a model), from the limit in [shared-profile-permissions](shared-profile-permissions.md).

**Symptom.** The operator added a coordinator while a site was stopped. Root ran `site status` or `pool versions`. `profile.json` then
belonged to root, with permissions 0600. For the site's user, `site run` and `pool versions` exited with "not a profile directory; join with an
invitation first". 0.5.0 does the same.

**Cause.** `RecordCoordinators` replaces the file with `durable.WriteFile`. `storage-nodes.json` changes its owner in the same way.

**Fix.** `durable` keeps the owner of each file that it replaces, except in a directory that anyone can write to. The permissions
stay 0600, because the file can hold a proxy's password. The test needs root.

**Test.** `TestSavedCoordinatorListKeepsTheOwnerOfTheProfile`.
