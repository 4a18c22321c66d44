# A recall of a whole site lets a running holder leave with the only shards

**Found by** an independent tester of 0.6.0 (a model).

**Symptom.** All 14 batches of a sole storage node were recalled. Three nodes were added, and a firewall blocked their links to the old
node. `remove-node` exited 1 and said "repair that link, and recall nothing". One site then published a new batch, and the operator
withdrew it with `recall --site site-1 --all`. The running node left, and a repeat of `remove-node` said "can be shut down". With the node
erased, a pinned version was unreadable (2 of 2 runs). It stayed readable if the recall named only the new release.

**Cause.** `findLossConsent` takes any recall during the silence that covers an affected batch as consent to the loss of all of them.
This is the remaining cost of [the earlier fix](earlier-recalls-release-a-partitioned-holder.md).

**Fix.** None yet. A recall could count as new only if it names the release, or is the first to cover the batch.

**Tests.** `TestRecallOfAWholeSiteDoesNotReleaseAPartitionedHolder` is expected to fail.
