# `site status` sometimes fails while two coordinators are silent

**Found by** an independent tester (a model). Not fixed.

**Symptom.** With two of five coordinators paused, the site published, but a few percent of its `site status` runs exited with 1
and advised to allow outbound TCP. None did when the same two refused connections.

**Cause.** A new client calls one random coordinator, and asks one other for the leader. If both are silent, it waits for most or all of
the 3 s of `statusCallTimeout`.

**Possible fix.** Ask every coordinator for the leader at once, after a short delay.

**Test.** `TestStatusFindsTheLeaderBesideTwoSilentCoordinators`.
