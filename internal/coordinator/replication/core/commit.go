package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// In Raft, a follower learns of a commit one round trip after it has received the entry, so its state hash and its
// storage nodes would cost a second round trip. Here every voter announces its syncs to the followers too, and each
// applies the leader's rule itself: an entry of the current term that a majority has synced in that term is committed.
// The rule does not depend on who counts, so a follower commits only what the leader would with the same responses.

// quietTicks is the time without announcements after a commit that took less than a tick. Within one region they
// save nothing, and almost double the messages.
const quietTicks = 200

// syncedEntries holds what the voters have synced of the log of the leader of term.
type syncedEntries struct {
	term    uint64
	indexes map[string]uint64
}

// needsSyncs returns the Message.NeedsSyncs of the current leader.
func (n *Node) needsSyncs() bool {
	if n.leadership == nil {
		return n.election.needsSyncs
	}
	// In epoch 0, other nodes may run a release that expects no follower ahead of its leader.
	return n.getPromise() > 0 && n.tickCount >= n.leadership.quietEndTick
}

// announceSync follows each response in which this node, leader or not, confirms synced entries.
func (n *Node) announceSync(response *raftpb.Message) {
	synced := Position{Term: response.GetTerm(), Index: response.GetIndex()}
	if response.GetType() != raftpb.MsgAppResp || response.GetReject() || !n.needsSyncs() ||
		!n.recordSync(n.config.Self.Name, synced) {
		return
	}
	for _, member := range n.log.membership.Members {
		if id := computeID(member.Name); id != n.id && id != response.GetTo() {
			n.sendMessage(member, &Message{Synced: synced})
		}
	}
}

// recordSync returns false for a repeat, or for another term than the node's.
func (n *Node) recordSync(name string, synced Position) bool {
	if n.synced.term != n.election.term {
		n.synced = syncedEntries{n.election.term, map[string]uint64{}}
	}
	if synced.Term != n.synced.term || synced.Index <= n.synced.indexes[name] {
		return false
	}
	n.synced.indexes[name] = synced.Index
	n.commitSyncedEntries()
	return true
}

func (n *Node) commitSyncedEntries() {
	if n.leadership != nil || n.election.leaderID == raft.None {
		return
	}
	// The entries after a change of the membership may need another majority.
	maxIndex := n.log.metadata.Last.Index
	for entry := range n.log.scanUnappliedEntries() {
		if isMembershipEntry(entry) {
			maxIndex = entry.GetIndex() - 1
			break
		}
	}
	committed := Position{Term: n.synced.term}
	for _, index := range n.synced.indexes {
		index = min(index, maxIndex)
		if index > committed.Index &&
			n.log.membership.hasQuorum(func(name string) bool { return n.synced.indexes[name] >= index }) {
			committed.Index = index
		}
	}
	if status := n.raft.BasicStatus(); committed.Index <= status.GetCommit() || !n.log.hasEntry(committed) {
		return
	}
	// This is the message that the leader will send.
	assertNoError(n.raft.Step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(n.election.leaderID), To: new(n.id), Term: &committed.Term,
		LogTerm: &committed.Term, Index: &committed.Index, Commit: &committed.Index,
	}))
}
