# An idle profile of 0.5.0 does not find replaced coordinators

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Seven sites, an auditor and a second operator last ran 0.5.0. The nodes were upgraded, and every coordinator was
replaced. With 0.6.0, those members then dialed only the removed addresses, although the guide says that an idle member asks the
storage nodes. `site status` advised opening the firewall or setting a proxy. A reader connected. So did every member that had run
0.6.0 once before the replacement.

**Cause.** [Discovery](idle-member-addresses.md) needs `storage-nodes.json`, which 0.5.0 does not write. Only a reader has
the storage nodes in another file. This is a limit of that fix, and no regression.

**Fix.** None is possible: such a profile holds no address of a running node.

**Workaround.** Edit `coordinators` in the member's `profile.json`.

**Test.** `TestIdleProfileOfRelease5FindsReplacedCoordinators`, which is expected to fail.
