package coordinator

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/replication"
	"cirrus.example/cirrus/internal/protocol"
)

var errForeignTrail = errors.New("its audit trail differs from the first command on, so either it or the restored " +
	"ledger holds another alliance's data; move that data directory elsewhere")

type archiveOrigin struct {
	ledger.TrailOrigin
	// position is where TrailOrigin is known to hold. Later entries of the archive may seal an unsealed trail.
	position protocol.ArchivePosition
}

type cachedOrigin struct {
	archiveOrigin
	end protocol.ArchivePosition
}

// conflictsWith reports that two trails belong to different alliances. isOtherNewer states whether other would
// replace o, or o other. A trail that continues a sealed one is sealed too.
func (o archiveOrigin) conflictsWith(other archiveOrigin, isOtherNewer bool) bool {
	switch {
	case o.IsSealed:
		return other.TimeMs != 0 && isOtherNewer || o.startsBefore(other)
	case other.IsSealed:
		return o.TimeMs != 0 && !isOtherNewer
	}
	return o.TimeMs != 0 && other.TimeMs != 0 && o.TimeMs != other.TimeMs
}

// startsBefore reports that the sealed trail o has an event from before event 1 of other.
func (o archiveOrigin) startsBefore(other archiveOrigin) bool {
	return o.RetainedTimeMs != 0 && o.RetainedTimeMs < other.TimeMs
}

// isOutvoted reports that at least as many of origins conflict with o as equal it. A clock that was set back
// can make an honest sealed trail seem to start earlier, so only a vote rejects a newer one for that.
func (o archiveOrigin) isOutvoted(origins []archiveOrigin) bool {
	equalCount, conflictCount := 0, 0
	for _, other := range origins {
		order := cmp.Or(
			cmp.Compare(other.position.Epoch, o.position.Epoch),
			cmp.Compare(other.position.Index, o.position.Index),
		)
		if other.TimeMs == o.TimeMs && other.IsSealed == o.IsSealed {
			equalCount++
		} else if o.conflictsWith(other, order > 0) || other.startsBefore(o) {
			conflictCount++
		}
	}
	return conflictCount >= equalCount
}

// rejectForeignTrails sets failures for each node whose archive's audit trail conflicts with the ledger's or, if that
// is no evidence, is outvoted. Unlike rejectForeignArchives, it needs no pool log entry.
func (s *Server) rejectForeignTrails(
	ctx context.Context,
	nodes []protocol.Node,
	base *replication.Base,
	ends []protocol.ArchivePosition,
	failures []error,
) {
	origins := make([]archiveOrigin, len(nodes))
	var reads sync.WaitGroup
	for index, node := range nodes {
		if failures[index] == nil && !ends[index].IsZero() {
			reads.Go(func() { origins[index] = s.fetchArchiveOrigin(ctx, node.Address, ends[index]) })
		}
	}
	reads.Wait()
	expected := archiveOrigin{TrailOrigin: readLocal(s, ledger.GetTrailOrigin)}
	isUnknown := expected.TrailOrigin == ledger.TrailOrigin{}
	for index, origin := range origins {
		needsVote := isUnknown || origin.startsBefore(expected)
		if expected.conflictsWith(origin, base.Lacks(origin.position)) || needsVote && origin.isOutvoted(origins) {
			failures[index] = errForeignTrail
		}
	}
}

// fetchArchiveOrigin reads the start of the archive at address, once for each end. A failed read is no evidence,
// because a corrupt archive that the ledger contains must not block a restore.
func (s *Server) fetchArchiveOrigin(ctx context.Context, address string, end protocol.ArchivePosition) archiveOrigin {
	cached, _ := s.history.archiveOrigins.Load(address)
	if origin, isCached := cached.(cachedOrigin); isCached && origin.end == end {
		return origin.archiveOrigin
	}
	machine := replication.StateMachine{
		Apply:      func(store kv.ReadWriter, command []byte) any { return ledger.Apply(store, command) },
		SetMembers: ledger.SetCoordinators,
	}
	origin := archiveOrigin{position: end}
	err := s.client.ReadStream(ctx, address, protocol.ArchiveRoute, func(archive io.Reader) error {
		for state, err := range replication.ScanArchive(archive, machine) {
			if err != nil {
				return err
			}
			if origin.TrailOrigin = ledger.GetTrailOrigin(state); origin.TrailOrigin != (ledger.TrailOrigin{}) {
				if !origin.IsSealed {
					origin.position = state.End
				}
				break
			}
		}
		return nil
	})
	if err == nil {
		s.history.archiveOrigins.Store(address, cachedOrigin{origin, end})
	}
	return origin
}
