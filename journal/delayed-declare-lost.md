# A refused `declare-lost` takes effect later

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** After a power loss, two of five coordinators were down. `declare-lost --name coordinator-4` was refused, because
coordinator-5 did not answer either. The operator started coordinator-5, and 5 s later coordinator-4. A proxy delivered the request
to coordinator-1 in between, and coordinator-4 was removed permanently (2 of 2 runs). Without the delay, all five remained.

**Cause.** `sendDeclaration` reports one coordinator's conflict as final, although its call to another has an unknown outcome.
The request is not tied to the state in which it was sent.

**Fix.** None yet.

**Test.** `TestDelayedCopyOfARefusedDeclarationIsRefused` is expected to fail.
