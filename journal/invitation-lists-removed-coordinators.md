# An invitation lists only removed coordinators

**Found by** an independent tester (a model).

**Symptom.** After every coordinator was replaced, `join` timed out with an invitation from before. So did one that a second
operator wrote afterwards, although `invite` had succeeded. Another `invite` works.

**Cause.** An invitation has no storage node's address, so [discovery](idle-member-addresses.md) has nobody to ask. `invite`
copies the profile's coordinators before its call finds the new ones. A storage node that is rebuilt from its founding
profile has no such address either, and stays disconnected.

**Still open.** `invite` could fetch the directory first. Invitations and new profiles could list the storage nodes.

**Test.** `TestInvitationOutlivesItsCoordinators` is expected to fail.
