# `declare-lost` never succeeds over a slow link between coordinators

**Found by** an independent tester of 0.6.0 (a model), in the fix of [declare-lost-stale-authorization](declare-lost-stale-authorization.md).

**Symptom.** Three coordinators had connections of 2 Mbit/s, and eight wide tables made a directory of 365 kB. `alliance status` was
healthy. All three were killed, and two restarted. `declare-lost` failed after 30 s with "context deadline exceeded", and the exchange
had no leader. It also failed without tables at a round trip of 350 ms, but not at 250 ms. Before that fix, it succeeded in both cases.

**Cause.** `fetchNewestDirectory` allows 1 s to connect to each survivor and download its whole directory, whose schemas may have 48 MiB.
The timeout closes the connection, so each retry starts again.

**Fix.** [That authorization](declare-lost-stale-authorization.md) was undone.

**Test.** `TestDeclarationIsAcceptedOverALinkWithHighLatency`. No test covers a large directory.
