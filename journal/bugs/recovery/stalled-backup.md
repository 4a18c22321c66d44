# A backup hung on a paused leader

**Found by:** an independent tester of the operator's tools (a model).

**Symptom.** `alliance backup` neither finished nor failed, although another coordinator led.

**Cause.** The stream had no deadline.

**Fix.** It fails after a stall of 10 s, and the command starts again at the current leader, with up to three attempts.

**Tests:** `TestBackupStartsAgainAfterAStall`.
