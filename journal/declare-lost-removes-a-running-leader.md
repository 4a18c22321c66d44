# With one broken link, declare-lost removes the running leader

**Found by** an independent tester (a model). Not fixed. Release 0.5.0 has it too.

**Symptom.** One of five coordinators restarted while its link to the leader was down. Its refusals advised `declare-lost` with the
leader's name. That command exited with 0 and removed the leader for good, although the leader answered the operator. The guide
says that it refuses a coordinator that answers.

**Cause.** `sendDeclaration` calls every coordinator at once, and succeeds if any accepts. Each checks only its own poll, and the
declaration then spreads.

**Possible fix.** Probe the named coordinators, and look for a leader, before sending the declaration.

**Test.** `TestDeclareLostRefusesALeaderThatAnswersTheOperator` is expected to fail.
