# A large directory never arrives over a slow link

**Found by** a developer (a model), who searched the code for the mistake of
[storage-catch-up-over-a-slow-link](storage-catch-up-over-a-slow-link.md).

**Symptom.** A server whose link cannot carry the directory in 3 s keeps its old one, and so misses new members and suspensions.
With a directory of 1.1 MB and a link of 2 Mbit/s, a storage node still served a reader 50 s after its suspension.

**Cause.** `membership.Tracker` allows 3 s for a poll, and 1 s for a refresh or a copy from another node. Each retry starts again.

**Fix.** Each received part restarts the timeout of a poll or a copy. That alone would let a leader that sends slowly delay a
suspension that the other nodes have. So the tracker also asks them, about every second, once a poll has lasted 3 s. A slow copy
continues in the background, at most one for each node, so the tracker keeps asking the leader and the other nodes.

**Result.** Time until that storage node refused the reader, on real processes, one run each:

| Link | Before | After |
|---|---|---|
| 2 Mbit/s from all nodes | over 50 s | 17 s |
| The same, with no coordinator reachable | over 50 s | 10 s |
| 200 kbit/s from the coordinators only | 4 s | 4 s |

**Cost.** Several nodes sent the same directory over the slow link at once, which
[delayed suspensions](parallel-directory-copies-delay-a-suspension.md). A server fetches the directory once more after a restore.

**Limits.** These callers keep a fixed timeout, according to the code; none was tried over a slow link. A request that needs a
refresh is `unavailable` unless the directory arrives in 1 s. `rpc.Client.GetDirectory`, which sites and operators use, allows 5 s
for an attempt. A reader's background refresh allows 2 s.

**Tests.** `TestTrackerFollowsTheDirectoryOverASlowLink`, `TestTrackerCopiesTheDirectoryOverASlowLink` and
`TestSlowLeaderAndSlowPeerDoNotDelayASuspension`.
`TestTrackerRefreshesTheDirectoryOverASlowLink` and `TestMemberGetsTheDirectoryOverASlowLink` show the first two limits, and are
expected to fail.
