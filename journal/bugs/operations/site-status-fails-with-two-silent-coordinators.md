# `site status` sometimes fails while two coordinators are silent

**Found by** an independent tester (a model).

**Symptom.** With two of five coordinators paused, the site published, but a few percent of its `site status` runs exited with 1
and advised to allow outbound TCP. None did when the same two refused connections.

**Cause.** A new client calls one random coordinator, and asks one other for the leader. If both are silent, it waits for most or all of
the 3 s of `statusCallTimeout`.

**Fix.** A client that has heard of no leader for the length of a long poll asks one coordinator for an immediate answer,
and after 200 ms all the others. Every command and node shares this code. The failures fell from 9 of 200 runs to none.

**Cost.** In that state, a connection to each coordinator if the first takes over 200 ms.

**Test.** `TestStatusFindsTheLeaderBesideTwoSilentCoordinators`.
