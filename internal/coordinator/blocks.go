package coordinator

import (
	"context"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/base/batcher"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

const (
	blockInterval = 20 * time.Millisecond
	// blockBurstCount lets a release's scores follow its registration at once, unless the leader is busy.
	blockBurstCount = 4
	// maxBlockSize is an estimate. It is about 90 releases of a large alliance, which a replica applies within a
	// heartbeat interval, so blocks leave at blockInterval up to 270,000 releases a minute.
	maxBlockSize = 768 << 10
	// maxPendingBlockCount covers a commit of 0.3 s at that interval. A replica must apply them all well within a second.
	maxPendingBlockCount = 16
)

// blockPart is one node's share of a block.
type blockPart struct {
	entries ledger.Block
	// leadership holds a reservation for each registration among entries.
	leadership *leadership
	queueTime  time.Time
	// results and err are set before done is closed.
	results []ledger.BlockResult
	err     error
	done    chan struct{}
}

func (s *Server) newBlockBatcher() *batcher.Batcher[*blockPart] {
	return batcher.New(batcher.Config[*blockPart]{
		Interval: blockInterval, MaxSize: maxBlockSize, MaxFlushCount: maxPendingBlockCount, Flush: s.commitBlock,
		BurstCount: blockBurstCount,
	})
}

func (s *Server) submitBlock(
	ctx context.Context,
	node protocol.Peer,
	items []protocol.BlockItem,
) ([]protocol.BlockOutcome, error) {
	current, err := s.getLeadership()
	if err != nil {
		return nil, err
	}
	for _, item := range items {
		if (item.Registration == nil) == (item.Scores == nil) {
			return nil, protocol.NewError(protocol.CodeInvalid, "each item needs either a registration or scores")
		}
	}
	part := &blockPart{leadership: current, done: make(chan struct{})}
	outcomes := make([]protocol.BlockOutcome, len(items))
	var itemIndexes []int
	size := 0
	for index, item := range items {
		entry := ledger.BlockEntry{Node: node.Name, Scores: (*ledger.RecordScores)(item.Scores)}
		if item.Registration != nil {
			if err := current.AddReservation(&item.Registration.Manifest.Statement); err != nil {
				outcomes[index].Refusal = protocol.ConvertError(err)
				continue
			}
			entry.Registration = new(drawSeed(*item.Registration))
			// A node's directory may be stale, so it always sends effects. The field would void the whole block.
			if item.Registration.Effects != nil && readLocal(s, ledger.GetClusterVersion) < protocol.ClusterVersion5 {
				entry.Registration.Effects = nil
			}
		}
		part.entries = append(part.entries, entry)
		itemIndexes = append(itemIndexes, index)
		size += item.EstimateSize()
	}
	if len(part.entries) == 0 {
		return outcomes, nil
	}
	current.PrepareScores(part.entries)
	part.queueTime = time.Now()
	// Every replica verifies the signatures of an earlier cluster version.
	if s.loadDirectory().HasClusterVersion(protocol.ClusterVersion5) {
		s.verifications <- struct{}{}
		part.entries.MarkVerifiedEntries(s.loadSigningKeys())
		<-s.verifications
		part.queueTime = replication.RecordStage("verification", part.queueTime)
	}
	s.blocks.Add(part, size)
	select {
	case <-part.done:
	case <-ctx.Done():
		return nil, protocol.NewError(protocol.CodeOutcomeUnknown, "wait for the block's commit: %v", ctx.Err())
	}
	for entryIndex, result := range part.results {
		index := itemIndexes[entryIndex]
		outcomes[index].Release, outcomes[index].IsRepeat = result.Release, result.IsRepeat
		if result.Err != nil {
			outcomes[index].Refusal = protocol.ConvertError(result.Err)
		} else if result.Panel != nil {
			outcomes[index].Panel = new(s.convertPanel(result.Panel))
		}
	}
	return outcomes, part.err
}

// commitBlock makes no trial run: the nodes are trusted, and have called check-upload.
func (s *Server) commitBlock(ctx context.Context, parts []*blockPart) {
	var block ledger.Block
	for _, part := range parts {
		// After an epoch change, the same revision may have other keys.
		if part.leadership.ctx.Err() != nil {
			for index := range part.entries {
				part.entries[index].VerifiedRevision = 0
			}
		}
		block = append(block, part.entries...)
		replication.RecordStage("queue", part.queueTime)
	}
	block.OmitRepeatedLayouts()
	var encoded []byte
	var result *ledger.Result
	var err error
	s.replica.View(func(store kv.Reader) {
		encoded, err = ledger.PrepareCommand(store, s.client.Identity.Peer, time.Now().UnixMilli(), block)
	})
	if err == nil {
		result, err = s.commitCommand(ctx, encoded)
	}
	if err == nil {
		err = result.Err
	}
	start := 0
	for _, part := range parts {
		if err == nil {
			part.results = slices.Clip(result.Value.([]ledger.BlockResult)[start : start+len(part.entries)])
		}
		start += len(part.entries)
		part.err = err
		part.leadership.RemoveReservations(part.entries)
		close(part.done)
	}
}

func (s *Server) convertPanel(state *panel.State) protocol.Panel {
	return protocol.Panel{
		Submission:   state.Submission,
		RestoreID:    s.loadDirectory().RestoreID,
		InvitedCount: state.InvitedCount,
		Scores:       state.Scores,
	}
}

func (s *Server) loadSigningKeys() ledger.SigningKeys { return s.loadDirectory().GetSigningKeys() }
