# One node with a slow uplink delayed a migration without a bound

**Found by** an independent tester (a model).

**Symptom.** With one of six nodes at 2 Mbit/s, removing another took 170 to 230 s for 35 batches. Release 0.5.0 took 45 s.

**Cause.** The slow node's writes timed out, but it answered heartbeats and so stayed responsible for its files. It repeated
the same writes, for 90 s without progress in one run.

**Fix.** After a group has failed slowly, heartbeats carry `has_slow_reencoding` for a minute. The node's files then fall to
the next capable node without that flag, if there is one. The migration takes 55 s.

**Cost.** A new heartbeat field, which older nodes ignore. In a mixed cluster, a file can thus wait for that minute.

**Failed attempt.** A cluster test with a throttling proxy passed without the fix, and was dropped. Only the tester's script
shows the delay.

**Tests.** `TestOnlyASlowFailureReportsSlowReencoding`, `TestNodeWithSlowReencodingIsResponsibleOnlyWithoutAnAlternative`.
