# Who gets which part of the directory

## Problem

The directory lists every member, about 130 bytes each, so 2,000 sites and 5,000 readers make it nearly 1 MB. Each join and each new
threshold is a new revision. For each, a coordinator read all members again, under a lock that every authorization needs, and the leader
encoded them for each site and storage node. Each storage node then indexed them, encoded them twice, and synced them to its disk.

## Choices

| Caller | Now gets | Why |
|---|---|---|
| A site | No members and no thresholds, and nothing while the digest of the rest is unchanged | It uses neither. `site preview` asks for everything, once. |
| A storage node or cache | The members only if their digest differs from its own | It puts its own back, so the signature still covers the whole. It saves no revision that changes only thresholds. |
| Others | Members that are encoded once for each change | |

Encoding once was the first plan, but 2,000 copies of 1 MB for each revision would have remained. Comparing revisions instead of digests was dropped:
a new leader may have skipped the revision that a site holds, and so cannot know that it had the same content. An earlier release ignores the new fields of the request.

A coordinator reads only the members that [the ledger's log](bounded-commands.md) names. Finding a caller by binary search in that list took 2% of the
leader's CPU time, so it keeps a map.

These gains are counted in bytes and reads (`TestDirectoryOmitsWhatTheCallerDoesNotNeed`, `TestLoadDirectoryReadsOnlyChangedMembers`), and were not timed by themselves.

## Left

A join still sends all members to each storage node. Joins are rare, and a node's poll merges those that it has missed.

A storage node's poll has one timeout of 3 s across its retries, and a new leader holds it for 2 s again. So after a failover, a node may copy the directory from the others once, and warn.
