# Clocks in the past leave storage nodes with expired certificates

**Found by** an independent tester (a model). Not fixed. The [fix of future-dated certificates](future-dated-certificates.md)
introduced it.

**Symptom.** Three coordinators and three storage nodes restarted with clocks that were two years behind, for 8 s. Each storage
node replaced its valid certificate by one that had expired a year before the real time, and never connected again. Nothing could be
read or published, also after a restart. `invite --renew` refuses the role `storage`, and restarted coordinators refuse `add-node`
until a majority of the storage nodes answer. One host with a sole coordinator and a storage node loses that node in the same way.

**Cause.** The authority is valid from 1970, and a coordinator replaces its own certificate if that is not valid yet, so the
coordinators form a group in the past. A member with the same clock calls `reissue-certificate`, and installs the answer although it
expires earlier than its certificate. `ParseReissueRequest` later refuses the expired one.

**Possible fix.** Keep a certificate when its replacement expires earlier, and present the one that is valid. Or reissue a storage
node's expired certificate, since the ledger knows its key.

**Test.** `TestStorageNodeRecoversFromASharedClockInThePast` is expected to fail.
