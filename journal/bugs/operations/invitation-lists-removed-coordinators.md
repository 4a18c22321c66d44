# An invitation lists only removed coordinators

**Found by** an independent tester (a model).

**Symptom.** After every coordinator was replaced, `join` timed out with an invitation from before. So did one that a second
operator wrote afterwards, although `invite` had succeeded. Another `invite` works.

**Cause.** An invitation has no storage node's address, so [discovery](idle-member-addresses.md) has nobody to ask. `invite`
copies the profile's coordinators before its call finds the new ones. A storage node that is rebuilt from its founding
profile has no such address either, and stays disconnected.

**Fix.** `invite` fetches the leader's directory first. Invitations, and the profiles from `init` and `add-node`, list the
storage nodes. `join` saves the leader's coordinators if they differ from the invitation's. `get-reader-directory` does
not suffice for either, because any coordinator answers it from its own copy.

**Cost.** One more call in `invite`, and the optional field `storage_addresses`, which earlier releases ignore.

**Tests.** `TestInvitationOutlivesItsCoordinators`, `TestIdleOperatorInvitesToTheCurrentCoordinators` and
`TestUnusedProfilesFindReplacedCoordinators`.
