# A delayed command takes effect after the exchange has refused `recall --generator`

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** A proxy delayed an attempt of `suspend`, and the operator interrupted the command. The exchange then answered
`recall --site unknown --generator abcdef012345` with `not_found`. The attempt arrived, and the member was suspended. With `--all`
in place of `--generator`, the refusal ended the attempt. The exchange reference says that the next command ends the earlier
attempt once the exchange answers it.

**Cause.** `recall` resolves the generator's prefix with an unordered read of the site's account, and returns that refusal.
As in [local-refusal-keeps-order-revision](local-refusal-keeps-order-revision.md), the order revision stays.

**Fix.** That refusal advances the order revision in the same way.

**Test.** `TestRefusedRecallOfAGeneratorEndsADelayedAttempt`.
