# Clocks in the past leave storage nodes with expired certificates

**Found by** an independent tester (a model). The [fix of future-dated certificates](future-dated-certificates.md)
introduced it.

**Symptom.** Three coordinators and three storage nodes restarted with clocks that were two years behind, for 8 s. Each storage
node replaced its valid certificate by one that had expired a year before the real time, and never connected again. Nothing could be
read or published, also after a restart. `invite --renew` refuses the role `storage`, and restarted coordinators refuse `add-node`
until a majority of the storage nodes answer. One host with a sole coordinator and a storage node loses that node in the same way.
Sites, caches and readers with the same clock lost their certificates too.

**Cause.** The authority is valid from 1970, and a coordinator replaces its own certificate if that is not valid yet, so the
coordinators formed a group in the past. A member with the same clock called `reissue-certificate`, and installed the answer although
it expired earlier than its certificate. `ParseReissueRequest` later refused the expired one.

**Fix.** A process cannot tell a future-dated certificate from a clock that is behind, so the replacement is valid in both cases:
it never expires before the certificate that it replaces. That holds for a coordinator's own certificate, `reissue-certificate` and
`renew-certificate`. A leader of an earlier release lacks this rule, so a member whose certificate is not valid yet refuses an
earlier expiry.

**Rejected.** Only refusing the earlier expiry, which would keep a future-dated certificate for good. Reissuing expired
certificates, which would end the meaning of the expiry.

**Cost.** A certificate that was issued by a clock that was years ahead keeps its late expiry, also across a rotation. Revocation
does not depend on the expiry. A member with a future-dated certificate waits for a leader of 0.6.0.

**Tests.** `TestStorageNodeRecoversFromASharedClockInThePast`, `TestReplacementKeepsALaterExpiry`.

**Still open.** A first join has no earlier expiry to keep, so the member refuses the expired certificate of a leader that is over a
year behind. `TestFirstJoinSucceedsAtALeaderWithAClockInThePast` is expected to fail.
