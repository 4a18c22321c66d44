package recovery

import (
	"math/rand/v2"
	"sync"

	"cirrus.example/cirrus/internal/protocol"
)

// AcceptorState is what a storage node syncs beside its archive.
type AcceptorState struct {
	Promise uint64
	// HasRecovered is false from an empty disk until the node next recovers.
	HasRecovered bool
}

// Acceptor is a storage node's part in the protocol. It is safe for concurrent use.
//
// MakePoll and AnswerPromise exclude each other. So a poll either shows the promise, and an old leader does not count
// it, or reports no more than the candidate learns.
type Acceptor struct {
	self      protocol.Node
	random    *rand.Rand
	saveState func(AcceptorState) error

	mutex       sync.Mutex
	stored      AcceptorState
	incarnation uint64
	grant       Grant
	isRecovered bool
	// hasFailedSave holds until the next successful saveState.
	hasFailedSave bool
	acknowledged  protocol.ArchivePosition
}

// NewAcceptor returns an acceptor that needs a call of Restart. saveState must sync.
func NewAcceptor(self protocol.Node, random *rand.Rand, saveState func(AcceptorState) error) *Acceptor {
	return &Acceptor{self: self, random: random, saveState: saveState}
}

// Restart begins an incarnation, at the node's start or after its archive has lost synced entries. The arguments
// are what the disk holds.
func (a *Acceptor) Restart(stored AcceptorState, end, acknowledged protocol.ArchivePosition) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.incarnation, a.grant, a.isRecovered = a.random.Uint64()|1, Grant{}, false
	a.recordAcknowledged(acknowledged)
	next := AcceptorState{
		Promise:      max(stored.Promise, a.stored.Promise),
		HasRecovered: stored.HasRecovered && !end.IsZero(),
	}
	a.stored = stored
	return a.updateState(next)
}

func (a *Acceptor) updateState(next AcceptorState) error {
	if next == a.stored && !a.hasFailedSave {
		return nil
	}
	err := a.saveState(next)
	if a.hasFailedSave = err != nil; err == nil {
		a.stored = next
	}
	return err
}

func (a *Acceptor) recordAcknowledged(position protocol.ArchivePosition) {
	if a.acknowledged.IsBefore(position) {
		a.acknowledged = position
	}
}

// GetAcknowledged returns the last entry that the node knows to be acknowledged.
func (a *Acceptor) GetAcknowledged() protocol.ArchivePosition {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.acknowledged
}

// getPromise needs no write to follow a new leader, because the archive's end records its epoch.
func (a *Acceptor) getPromise(end protocol.ArchivePosition) uint64 {
	return max(a.stored.Promise, GetEpoch(end.Term))
}

// AnswerPromise serves protocol.Promise. getEnd returns the end of the archive.
func (a *Acceptor) AnswerPromise(
	request protocol.PromiseRequest, getEnd func() (protocol.ArchivePosition, error),
) (protocol.LogReport, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	end, err := getEnd()
	isGranted := err == nil && a.grant.Record(request, a.getPromise(end))
	if isGranted {
		err = a.updateState(AcceptorState{request.Epoch, a.stored.HasRecovered})
	} else if err == nil {
		// A node that cannot promise must look silent to probes too, so that a declaration or the timeout applies.
		err = a.updateState(a.stored)
	}
	if err != nil {
		return protocol.LogReport{}, err
	}
	return protocol.LogReport{
		Node: a.self, Role: protocol.RoleStorage, Incarnation: a.incarnation, Promise: a.getPromise(end),
		IsGranted: isGranted, End: end, Acknowledged: a.acknowledged,
		IsRecovered: a.isRecovered, IsBlank: !a.stored.HasRecovered,
	}, nil
}

// MakePoll returns the poll of an archive that ends at end, as the getEnd of AnswerPromise must already show.
func (a *Acceptor) MakePoll(end protocol.ArchivePosition, syncedIndex uint64) protocol.ArchiveRequest {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return protocol.ArchiveRequest{
		Archive: end, SyncedIndex: syncedIndex, Address: a.self.Address, Incarnation: a.incarnation,
		Promise: a.getPromise(end), Acknowledged: a.acknowledged, IsRecovered: a.isRecovered,
	}
}

// AcceptResponse reports whether the node may follow the leader that has answered request.
func (a *Acceptor) AcceptResponse(request protocol.ArchiveRequest, response protocol.ArchiveResponse) (bool, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if response.Epoch < a.getPromise(request.Archive) || request.Incarnation != a.incarnation {
		return false, nil
	}
	a.recordAcknowledged(response.Acknowledged)
	if response.IsRecovered && !a.isRecovered {
		if err := a.updateState(AcceptorState{a.stored.Promise, true}); err != nil {
			return false, err
		}
		a.isRecovered = true
	}
	return true, nil
}

// CanReplace reports whether a snapshot that ends at next may replace an archive that ends at end.
func CanReplace(end, next protocol.ArchivePosition) bool {
	return !next.IsZero() && (!next.IsBefore(end) || GetEpoch(end.Term) == 0 && GetEpoch(next.Term) > 0)
}
