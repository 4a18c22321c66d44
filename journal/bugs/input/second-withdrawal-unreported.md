# An unreadable withdrawal after a blank one is not reported

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** One test had four records of one minute: a result, a blank `D`, another result, and a `W` with an unreadable value. The second
result was used without `ambiguous_withdrawal`, which it gets if the first two records are absent. This is a regression from
[exempting unreadable withdrawals](unreadable-withdrawal-removes-result.md).

**Cause.** Both withdrawals had one match key, and `indexWithdrawals` kept the blank one. `matchWithdrawal` reports no withdrawal that it has applied.

**Fix.** `withdrawalKey` indexes ambiguous and unambiguous withdrawals separately, and `matchWithdrawal` looks up both. No value changes.

**Test.** `TestUnreadableWithdrawalAfterABlankOneIsReported`.
