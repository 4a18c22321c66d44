# A repeated restore admits only a suspended operator's key for the founder

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A restore lacked the only archive with an operator's suspension. That operator ran `invite --new-key` for the
founding operator, and redeemed the invitation itself. The archive then returned. The repeated restore kept the suspension,
but revoked the founder's own key, so only the suspended operator could run `resume`, under the founder's name. `resume` did
not mention the key (2 of 2 runs). If the invitation was not redeemed, the founder's key stayed valid.

Before [the last operator's key replacement was repeated](repeated-restore-admits-only-a-revoked-operator-key.md), both keys
were valid, and `resume` named the founder.

**Cause.** `repeatKeyReplacement` does not check that the newer archive still admits the operator who replaced the key.

**Fix.** The replacement is repeated only if [the archive authorizes its issuer](unrelated-suspension-undoes-a-key-replacement.md).
Otherwise the last operator keeps its earlier key, and `resume` names it.

**Test.** `TestRepeatedRestoreRepeatsNoKeyReplacementOfASuspendedOperator`.
