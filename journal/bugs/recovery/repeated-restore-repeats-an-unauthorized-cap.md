# A repeated restore raises a cap for a suspended operator

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** Only the newest archive suspended an operator, and lowered a site's epsilon cap to 3. During the first restore, that
operator set the cap to 50. After the repeated restore the cap was 50, and `resume` did not mention it (2 of 2 runs). Without that
command, it was 3. The site's local cap still applies.

**Cause.** `RepeatLimitsRequests` did not check that the archive [authorizes the issuer](unrelated-suspension-undoes-a-key-replacement.md).

**Fix.** Each request records its issuer's name and key. If the archive does not authorize that key, the request raises no limit,
and `resume` names the issuer and the site. It may still lower one, because a site cannot take back what it spends.

**Cost.** Two stored fields for each `set-cap` during a restore. An operator must repeat a raise that it sent with a key from an
unauthorized invitation, even if that key stays valid.

**Tests.** `TestRepeatedRestoreRaisesNoCapForASuspendedOperator` and `TestRepeatedRestoreRaisesLimitsOnlyForAuthorizedIssuers`.
