# A restore without archives reopened a redeemed invitation

**Found by** a tester (a model).

**Symptom.** A member that joined after the backup, and was suspended and revoked, could join again and use its revoked
certificate.

**Cause.** Storage nodes reported lost decisions only for the members of the restored directory.

**Fix.** They report lost joins too. `resume` deletes the restored invitation and names the member, whose next join
admits only its own key.

**Cost.** Such a member needs a new invitation, and that `resume` needs cluster version 4.

**Test.** `TestRestoreWithoutArchivesDoesNotReopenARedeemedInvitation`.
