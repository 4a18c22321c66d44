# A refused `declare-lost` takes effect later

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** After a power loss, two of five coordinators were down. `declare-lost --name coordinator-4` was refused, because
coordinator-5 did not answer either. The operator started coordinator-5, and 5 s later coordinator-4. A proxy delivered the request
to coordinator-1 in between, and coordinator-4 was removed permanently (2 of 2 runs). Without the delay, all five remained.

**Cause.** `sendDeclaration` reported one coordinator's conflict as final, although its call to another had an unknown outcome.
The request is not tied to the state in which it was sent.

**Fix.** The command first sends a dry run, with the header `Cirrus-Dry-Run`. If that is refused, it sends no declaration, so a
delayed copy changes nothing. The dry run applies the declaration's own check with three times its timeout, and passes if any
coordinator accepts it. If none answers, the declaration is sent anyway. If the state changes after the dry run, and one coordinator
refuses the declaration while another's answer is missing, the command reports an unknown outcome.

**Not chosen.** A token of the coordinator's recovery state in the request. It would be a new reason to
[refuse a recovery](declare-lost-stale-authorization.md), and 0.5.0 has none.

**Cost.** One more round trip, or 6 s if a host drops packets. Without any coordinator, the command fails after 60 s, not 30 s.

**Limit.** A coordinator of 0.5.0 takes the dry run for the declaration, and the program of 0.5.0 sends none. A command that was
interrupted, or reported an unknown outcome, can still take effect while the named coordinators are silent.

**Tests.** `TestDelayedCopyOfARefusedDeclarationHasNoEffect` delivers the request that the refused command really sent. It replaces a
simulation test whose "copy" was a second call, which no rule could distinguish from the operator's valid repeat.
`TestDeclarationThatIsRefusedAfterItsDryRunHasAnUnknownOutcome`.
`TestRefusedRepeatEndsAnInterruptedDeclaration` is expected to fail: an interrupted command takes effect even after its repeat was
refused.
