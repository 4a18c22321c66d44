package simulation

import (
	"errors"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/coordinator/recovery"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/protocol"
)

// pollTimeoutTicks is the number of calls of tickArchive after which an unanswered poll is repeated.
const pollTimeoutTicks = 6

// archiveDisk is a storage node's disk. A copy shares the chunks, which are immutable.
type archiveDisk struct {
	chunks []*core.ArchiveChunk
	// syncedCount is the number of chunks that survive any crash.
	syncedCount  int
	state        recovery.AcceptorState
	acknowledged protocol.ArchivePosition
}

func (d *archiveDisk) getEnd(chunkCount int) (end protocol.ArchivePosition) {
	if chunkCount > 0 {
		end = d.chunks[chunkCount-1].End
	}
	return end
}

// archiveHost is a simulated storage node. It does what package archive does, with the product's Acceptor.
type archiveHost struct {
	self protocol.Node
	disk archiveDisk
	// acceptor is nil while the process is down.
	acceptor *recovery.Acceptor
	// isStale holds from a rollback, or from the first start, until the node has recovered.
	isStale bool
	backups []archiveDisk
	// pollCount identifies the only poll whose response the node still awaits.
	pollCount, waitingTicks int
}

func (a *archiveHost) getEnd() protocol.ArchivePosition { return a.disk.getEnd(len(a.disk.chunks)) }

func (a *archiveHost) answerPromise(request protocol.PromiseRequest) protocol.LogReport {
	report, _ := a.acceptor.AnswerPromise(request, func() (protocol.ArchivePosition, error) { return a.getEnd(), nil })
	return report
}

func (c *cluster) addArchive() *archiveHost {
	name := fmt.Sprintf("storage-%d", len(c.archives)+1)
	added := &archiveHost{self: protocol.Node{Name: name, Address: name}, isStale: true}
	c.archives = append(c.archives, added)
	return added
}

func (c *cluster) findArchive(name string) *archiveHost {
	if index := slices.IndexFunc(c.archives, func(a *archiveHost) bool { return a.self.Name == name }); index >= 0 {
		return c.archives[index]
	}
	return nil
}

func (c *cluster) startArchive(a *archiveHost) {
	a.acceptor = recovery.NewAcceptor(a.self, c.random, func(state recovery.AcceptorState) error {
		a.disk.state = state
		return nil
	})
	a.pollCount, a.waitingTicks = a.pollCount+1, 0
	assertTrue(a.acceptor.Restart(a.disk.state, a.getEnd(), a.disk.acknowledged) == nil, "restart %s", a.self.Name)
}

func (c *cluster) crashArchive(a *archiveHost) {
	c.recordEvent("crash", a.self)
	a.acceptor = nil
	a.disk.syncedCount += c.random.IntN(len(a.disk.chunks) - a.disk.syncedCount + 1)
	a.disk.chunks = slices.Clip(a.disk.chunks[:a.disk.syncedCount])
	if c.random.IntN(2) == 0 {
		a.disk.acknowledged = protocol.ArchivePosition{}
	}
}

func (c *cluster) replaceArchiveDisk(a *archiveHost, content archiveDisk) {
	c.recordEvent("old or empty archive", a.self)
	content.chunks = slices.Clip(content.chunks)
	a.acceptor, a.disk, a.isStale = nil, content, true
}

// tickArchive polls one of candidates that believes that it leads.
func (c *cluster) tickArchive(a *archiveHost, candidates []*host) {
	leaders := slices.DeleteFunc(slices.Clone(candidates), func(h *host) bool {
		return h.node == nil || !h.node.GetStatus().IsLeader
	})
	if a.waitingTicks--; a.waitingTicks > 0 || len(leaders) == 0 {
		return
	}
	a.pollCount, a.waitingTicks = a.pollCount+1, pollTimeoutTicks
	pollID, leader := a.pollCount, chooseFrom(c.random, leaders...)
	request := a.acceptor.MakePoll(a.getEnd(), a.disk.getEnd(a.disk.syncedCount).Index)
	c.sendCall(a.self, leader.self, func() {
		status := leader.node.GetStatus()
		if !status.IsLeader {
			return
		}
		chunk, readError := core.ReadArchiveEntries(leader.disk, request.Archive, c.chunkSize)
		hasAcknowledged := core.HasCommittedEntry(leader.disk, request.Acknowledged)
		if core.AdmitPoll(status.Archives, status.Term, a.self.Name, request, readError, hasAcknowledged) != nil {
			return
		}
		response := status.Archives.MakeResponse(a.self.Name, request, readError == nil, chunk != nil)
		var chunks []*core.ArchiveChunk
		if response.NeedsSnapshot = readError != nil; response.NeedsSnapshot {
			response.HasConflict = errors.Is(readError, core.ErrArchiveConflict)
			chunks = slices.Collect(core.ReadArchiveSnapshot(leader.disk, c.chunkSize))
		} else if chunk != nil {
			chunks = append(chunks, chunk)
		}
		c.sendCall(leader.self, a.self, func() {
			if a.pollCount == pollID {
				a.pollCount, a.waitingTicks = a.pollCount+1, 0
				c.followLeader(a, request, response, chunks)
			}
		})
	})
}

// fetchRelayedFrame copies from any coordinator, beside the polls, which then report the sync.
func (c *cluster) fetchRelayedFrame(a *archiveHost, relay *host) {
	request := a.acceptor.MakePoll(a.getEnd(), a.disk.getEnd(a.disk.syncedCount).Index)
	if !request.IsRecovered {
		return
	}
	c.sendCall(a.self, relay.self, func() {
		chunk, _ := core.ReadArchiveEntries(relay.disk, request.Archive, c.chunkSize)
		if chunk == nil {
			return
		}
		c.sendCall(relay.self, a.self, func() {
			response := protocol.ArchiveResponse{Epoch: recovery.GetEpoch(chunk.End.Term)}
			if isAccepted, _ := a.acceptor.AcceptResponse(
				request,
				response,
			); isAccepted &&
				a.getEnd() == request.Archive {
				c.eventCounts["frame relayed"]++
				a.disk.chunks = append(a.disk.chunks, chunk)
				a.disk.syncedCount = len(a.disk.chunks)
				a.pollCount, a.waitingTicks = a.pollCount+1, 0
			}
		})
	})
}

func (c *cluster) followLeader(
	a *archiveHost, request protocol.ArchiveRequest, response protocol.ArchiveResponse, chunks []*core.ArchiveChunk,
) {
	if isAccepted, _ := a.acceptor.AcceptResponse(request, response); !isAccepted {
		return
	}
	a.isStale = a.isStale && !response.IsRecovered
	if a.disk.acknowledged.IsBefore(response.Acknowledged) {
		a.disk.acknowledged = response.Acknowledged
	}
	if !response.NeedsSnapshot {
		a.disk.chunks = append(a.disk.chunks, chunks...)
	} else if recovery.CanReplace(a.getEnd(), chunks[len(chunks)-1].End) {
		if response.HasConflict {
			c.recordEvent("archive moved aside", a.self)
		}
		a.disk.chunks = chunks
	}
	if response.NeedsSync || response.NeedsSnapshot || c.random.IntN(20) == 0 {
		a.disk.syncedCount = len(a.disk.chunks)
	}
}

// sendPromise is the core.Config.SendPromise of sender.
func (c *cluster) sendPromise(sender *host, receiver protocol.Node, request protocol.PromiseRequest) {
	node := sender.node
	c.sendCall(sender.self, receiver, func() {
		var report protocol.LogReport
		if a := c.findArchive(receiver.Address); a != nil {
			report = a.answerPromise(request)
		} else {
			report = c.byName[receiver.Address].node.AnswerPromise(request)
		}
		c.sendCall(report.Node, sender.self, func() {
			if sender.node == node {
				node.ReceiveReport(request, report)
			}
		})
		c.outbox[len(c.outbox)-1].promise = request
	})
	c.outbox[len(c.outbox)-1].promise = request
}

// fetchArchive is the core.Config.FetchArchive of receiver. A lost message fails the call, as its timeout would.
func (c *cluster) fetchArchive(receiver *host, source protocol.Node, installID uint64) {
	node := receiver.node
	receiver.fetchTicks = 0
	receiver.failFetch = func() { _ = node.FinishInstall(installID, errors.New("timeout")) }
	c.sendCall(receiver.self, source, func() {
		chunks := c.findArchive(source.Name).disk.chunks
		c.sendCall(source, receiver.self, func() {
			if receiver.node != node {
				return
			}
			for _, chunk := range chunks {
				if node.StageChunk(installID, chunk) != nil {
					return
				}
			}
			if node.FinishInstall(installID, nil) == nil {
				c.recordEvent("archive adopted", receiver.self)
			}
		})
	})
}
