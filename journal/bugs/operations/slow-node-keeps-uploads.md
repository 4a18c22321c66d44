# A slow storage node kept its uploads

**Found by** the [runs with 1,000 sites](../../thousand-sites-latency.md), and listed by the independent check of 0.5.0 (a model).

**Cause.** A node sent `102 Processing` for as long as it registered any upload, which suspends the site's hedge. That
protects a cluster in a general overload, but also pinned uploads to one slow node.

**Fix.** Heartbeats carry `has_spare_capacity`: no upload has waited 250 ms in the last 5 s. A node stops reporting on an
upload that has waited 1.5 s if most reachable peers have spare capacity. In a general overload they have none.

**Cost.** Such an upload is sent twice. The runs with 1,000 sites were not repeated, so the effect on their refusals is unmeasured.

**Tests.** `TestSlowNodeStopsReportingProgressWhileItsPeersAreIdle`, `TestReportsEndOnlyIfThePeersHaveSpareCapacity`.
