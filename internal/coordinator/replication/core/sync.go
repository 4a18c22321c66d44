package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// New entries are synced in the background, so that the node applies earlier ones and answers its peers meanwhile.
// Only Raft's votes and acknowledgments wait for the sync, those of the leader to itself included. An entry may thus
// be applied before this node has synced it, but not before a majority has.

// maxSyncTicks is the time after which the node blocks on its disk. A leader whose disk has stalled then loses its
// followers.
const maxSyncTicks = 25

// logSync numbers the writes of entries.
type logSync struct {
	writtenNumber, syncedNumber uint64
	// startedNumber is the last write that the sync in progress covers, or zero without one.
	startedNumber uint64
	startTick     uint64
	// responses is in the order of the writes.
	responses []queuedResponse
}

// queuedResponse may be delivered once a write is synced.
type queuedResponse struct {
	writeNumber uint64
	message     *raftpb.Message
}

// persistReady blocks for the sync of a new term or vote only.
func (n *Node) persistReady(ready raft.Ready) {
	stored := &n.log.metadata
	if !ready.MustSync && ready.GetCommit() <= stored.Commit {
		return
	}
	hasHardState := !raft.IsEmptyHardState(ready.HardState)
	isNewVote := hasHardState && (ready.GetTerm() != stored.Term || ready.GetVote() != stored.Vote)
	n.log.update(isNewVote, func(transaction Transaction) {
		n.log.appendEntries(transaction, ready.Entries)
		if hasHardState {
			stored.Term, stored.Vote, stored.Commit = ready.GetTerm(), ready.GetVote(), ready.GetCommit()
		}
	})
	if isNewVote {
		n.logSync.syncedNumber = n.logSync.writtenNumber
	} else if len(ready.Entries) > 0 {
		n.logSync.writtenNumber++
	}
}

// queueResponses handles the responses to the last write.
func (n *Node) queueResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetType() == raftpb.MsgStorageAppendResp {
			_ = n.raft.Step(response) // The library now reads the entries from the log.
		} else {
			n.logSync.responses = append(n.logSync.responses, queuedResponse{n.logSync.writtenNumber, response})
		}
	}
	// sendRaft addresses a vote to the incarnation that has asked last, so a vote must not be delayed.
	if n.logSync.writtenNumber > n.logSync.syncedNumber && slices.ContainsFunc(responses, isVoteResponse) {
		n.syncLog()
	}
	n.advanceSync()
}

func isVoteResponse(message *raftpb.Message) bool { return message.GetType() == raftpb.MsgVoteResp }

// syncLog blocks.
func (n *Node) syncLog() {
	n.log.update(true, func(Transaction) {})
	n.logSync.syncedNumber = n.logSync.writtenNumber
}

// FinishSync reports the end of the sync that Config.StartSync has started.
func (n *Node) FinishSync() {
	n.logSync.syncedNumber = max(n.logSync.syncedNumber, n.logSync.startedNumber)
	n.logSync.startedNumber = 0
	n.advanceSync()
}

func (n *Node) tickSync() {
	state := &n.logSync
	if state.startedNumber > state.syncedNumber && n.tickCount-state.startTick >= maxSyncTicks {
		n.syncLog()
		n.advanceSync()
	}
}

// advanceSync delivers the responses whose writes are synced, and starts one sync for all later writes.
func (n *Node) advanceSync() {
	state := &n.logSync
	if state.startedNumber == 0 && state.writtenNumber > state.syncedNumber {
		state.startedNumber, state.startTick = state.writtenNumber, n.tickCount
		n.log.syncDueTick = 0
		n.config.StartSync()
	}
	var due []*raftpb.Message
	state.responses = slices.DeleteFunc(state.responses, func(response queuedResponse) bool {
		if response.writeNumber <= state.syncedNumber {
			due = append(due, response.message)
		}
		return response.writeNumber <= state.syncedNumber
	})
	n.deliverResponses(due)
}

func (n *Node) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == n.id {
			_ = n.raft.Step(response) // Step refuses only a response from a node that is no longer a member.
			n.observeRole()
		} else {
			n.sendRaft(response)
		}
		n.announceSync(response)
	}
}
