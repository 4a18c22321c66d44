# One round trip for a commit, and a constant egress

At 80 ms between zones, an acknowledgement took 0.63 s and a verdict 1.0 s. Each commit was two round trips of the leader, and up to
three: Raft, and then the archives together with the followers' state hashes. An archive's next poll could also still be on its way.
Separately, the leader sent every entry and every catalog change to every storage node.

## Options

| Option | Outcome |
|---|---|
| Archives accept uncommitted entries | Not built. They must then truncate, which changes the model, the epoch change and the restore. **It would not have been enough:** a majority must also have computed the state, and a follower applies an entry only once it hears of the commit, one round trip later. |
| Also apply speculatively | Not built. The store would need an undo. |
| The leader names a follower and a checksum for each frame | What 0.7.0 had first. It bounded the egress, and cost another round trip. Deleted. |
| **Followers count the syncs themselves, and feed the archives near them** | Chosen |

Every voter announces its syncs to the followers (`core/commit.go`). Two followers in one zone and the leader are a majority of five, so they
know of the commit half a round trip after the proposal. They apply it, their zone's archives sync it, and the responses, hashes and
reports all reach the leader after one round trip. With five zones, it is one and a half.

Archives still hold only committed entries, and the leader counts the same reports by the same rules. The recovery model treats
an epoch's Raft group as one log, from which a node may copy, so no transition changed.

Median seconds at 80 ms between three zones and to the hospitals, one run each on a busy machine:

| | Acknowledgement | Verdict |
|---|---|---|
| 0.6.0, measured earlier | 0.63 | 1.0 |
| Commits in one round trip | 0.51 | 0.76 |
| Also without the calls before an upload | 0.37 | 0.57 |

The simulation now relays frames from random coordinators. It passed 1,500 seeds of each kind of schedule, with 220,000 relayed frames, and catches three new planted bugs.

## Details that mattered

- **A call for each frame was not enough.** On 40 machines at 100,000 a minute, two of 15 storage nodes were killed, and the others' links queued.
  Commits rose from 60 to 330 ms while the followers' egress halved. An archive copied at most 1 MiB a round trip, so at 0.2 s it fell behind. A follower now
  streams its frames, and a poll takes 4 MiB.
- **Within one region the announcements were 20 of a block's 36 messages,** and saved nothing. The leader asks for them only while no commit takes less than a tick.
- **The leader dropped a state hash that arrived before it had applied that entry.** Followers that commit first are always ahead,
  so the reports are now queued. The same happened before whenever the leader had a backlog, and acknowledgments then waited for its end.
- **A follower commits no change of the membership by itself,** nor anything after an unapplied one.
- **An archive with a relay still has a poll at the leader.** It is answered 200 ms after the next entry, with that entry's index. A node that lacks it
  by then leaves its follower until the next probe. A paused follower thus delays its own nodes, and no commit.
- **Relays are chosen by timing calls.** The handshakes' least round trip, which sites use, does not notice that a route got longer.
- **Within one region a relay costs more calls than it saves,** so it starts at 32 MiB/s of copies.
- **Catalog changes carry their signed checkpoint.** A reader's long poll asks the leader first and waits afterwards, so a new version needs no
  further call. A catalog that nobody waits for polls ten times a second, and the archives that need not sync share one poll in 25 ms.
- The nodes' calls for the latest version are not relayed. They are spaced so that all nodes together make 1,000 a second.
