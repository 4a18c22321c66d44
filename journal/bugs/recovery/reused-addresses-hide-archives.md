# Empty coordinators found no storage node at a reused address

**Found by** the independent check of 0.7.0 (a model).

**Symptom.** After each storage node was replaced at its address, and the coordinators lost their disks, no leader was elected.

**Cause.** The genesis names the founders, so each address was probed only under a name that its certificate no longer had.

**Fix.** A probe that fails before its timeout is repeated without a name. Its answer counts for the name that it carries.

**Cost.** During an epoch change, a node that refuses connections is dialed twice as often.

**Test.** `TestEmptyCoordinatorFindsAnArchiveAtAReusedAddress`.
