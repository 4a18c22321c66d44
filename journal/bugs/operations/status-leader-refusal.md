# The status hid the leader's advice to restore

**Found by:** an independent tester of the operator's tools (a model).

**Symptom.** With every coordinator on an old disk, `alliance status` printed a follower's `not_leader`, and called the
leader unavailable.

**Cause.** The probe kept only `not_leader` answers.

**Fix.** A leader that refuses has the state `refusing all requests`, and its message takes precedence.

**Tests:** `TestRefusalOfTheLeaderIsReported`.
