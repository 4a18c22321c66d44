# With 64 members in the tile cache, each kept one tile

**Found by** an independent tester (a model), in the fix that shares the tile cache between members. No release had the bug.

**Symptom.** A list of sealed releases loaded two tiles for each row. `site status --count 100` timed out at 100 Mbit/s.

**Cause.** The cache evicted from the member with the most tiles, which was the caller once it needed a second one.

**Fix.** That rule applies only above 16 tiles, the most that a request needs. Otherwise the least recently used tile goes.

**Cost.** Four members' random reads can together evict the others' tiles. They still get at most two of the four loads each.

**Test.** `TestWorkingSetStaysCachedAfterManyMembersLoadedTiles`.
