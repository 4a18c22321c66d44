# A test asked a storage node too soon after a coordinator's restart

**Found by** a run of the Go tests on a busy machine.

**Symptom.** `TestSealedReleaseKeepsItsOutcome` got `unavailable` for a tile, where it expects `forbidden`, in 2 of 50 runs.

**Cause.** The test had just restarted the only coordinator. A node that has not reconnected answers `unavailable`, as documented.

**Fix.** The test retries a transient error, and still requires `forbidden`. An independent tester (a model) agreed that it is as strict,
and it passed 50 of 50 runs.
