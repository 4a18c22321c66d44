// Package repair keeps a storage node's shards equal to what the ledger assigns to it. It rebuilds absent
// and corrupt shards, scrubs, re-encodes files after a membership change, and deletes garbage.
package repair

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/admission"
	"cirrus.example/cirrus/internal/storage/catalog"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/storage/periodic"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// Config holds what a Service uses.
type Config struct {
	Client    *rpc.Client
	Members   *membership.Tracker
	Catalog   *catalog.Catalog
	Admission *admission.Controller
	Store     *filestore.Store
	Disk      *filestore.Disk
	Garbage   *GarbageQueue
	// IsResponsible reports whether this node re-encodes a file, which needs minWritableCount writable nodes.
	IsResponsible func(layout *protocol.Layout, minWritableCount int) bool
}

// Service is safe for concurrent use.
type Service struct {
	name          string
	client        *rpc.Client
	members       *membership.Tracker
	catalog       *catalog.Catalog
	admission     *admission.Controller
	store         *filestore.Store
	disk          *filestore.Disk
	garbage       *GarbageQueue
	isResponsible func(layout *protocol.Layout, minWritableCount int) bool

	repairs      *repairQueue
	presence     presenceCursor
	lostFiles    *lostFileSet
	skippedFiles *skippedFileSet
	counters     counters
	// leavingShardTime is when a leaving node last served a shard of a skipped file that may be recoverable.
	leavingShardTime atomic.Pointer[time.Time]
	// silence is nil while no leaving node is known to be silent.
	silence atomic.Pointer[silenceRecord]
	// groupSizer is changed only by the goroutine of reencodeFiles.
	groupSizer groupSizer
}

type counters struct {
	scrubPasses, corruptShards, repairedShards, collectedShards atomic.Int64
}

// New returns a service. The caller must then call Run.
func New(config Config) (*Service, error) {
	s := &Service{
		name:          config.Client.Identity.Name,
		client:        config.Client,
		members:       config.Members,
		catalog:       config.Catalog,
		admission:     config.Admission,
		store:         config.Store,
		disk:          config.Disk,
		garbage:       config.Garbage,
		isResponsible: config.IsResponsible,
		repairs:       newRepairQueue(),
		lostFiles:     &lostFileSet{files: map[protocol.Attempt]lostFile{}},
		skippedFiles:  &skippedFileSet{layouts: map[digest.Digest]*protocol.Layout{}},
	}
	return s, errors.Join(s.loadPresenceCursor(), s.loadCorruptShards())
}

// RegisterRoutes serves the repairs and moves of other nodes.
func (s *Service) RegisterRoutes(router *rpc.Router) {
	router.HandleRoute(http.MethodGet, protocol.RebuiltShardRoute, s.serveRebuiltShard)
	rpc.Handle(router, protocol.ListPresentShards, s.listPresentShards)
}

// Run does the background work until ctx ends.
func (s *Service) Run(ctx context.Context) {
	periodic.RunAll(ctx,
		s.monitorLostFiles, s.savePresenceCursor, s.repairShards, s.scrubShards, s.reencodeFiles, s.collectGarbage)
}

// FindMissingShards adds every shard that the catalog assigns to this node, and that it lacks, to the backlog.
func (s *Service) FindMissingShards(ctx context.Context) error {
	if err := s.disk.VerifySegments(); err != nil {
		return err
	}
	// A recall that follows the advice of this status must count as new.
	return errors.Join(s.recordSilence(ctx), s.checkPresence(ctx), s.findSkippedFiles(ctx))
}

// FillStatus sets the backlog and the counters of status, and takes lost files out of its OutdatedLayoutCount.
func (s *Service) FillStatus(ctx context.Context, status *protocol.StorageStatus) {
	// Read first, so that the backlog includes what the counted passes found.
	status.ScrubPassCount = s.counters.scrubPasses.Load()
	isSkipped := map[protocol.Attempt]bool{}
	for _, layout := range s.skippedFiles.listLayouts() {
		isSkipped[layout.Attempt] = true
	}
	status.MissingShardCount = s.repairs.countTasksExcept(func(attempt protocol.Attempt) bool {
		return isSkipped[attempt] || s.lostFiles.isDispensable(attempt)
	})
	// No node has the shard that the current membership should hold of a skipped file, whose k may be larger.
	for attempt := range isSkipped {
		if !s.lostFiles.isDispensable(attempt) {
			status.MissingShardCount++
		}
	}
	degradedLossCount := s.lostFiles.countDegradedLosses(s.members.GetSnapshot().StorageEpoch)
	status.OutdatedLayoutCount = max(0, status.OutdatedLayoutCount-degradedLossCount)
	s.lostFiles.resetOutdatedBatches(s.isSilentAndLeaving)
	status.LostBatches = s.lostFiles.describeLostBatches()
	status.LostTileCount = s.countLostTiles(ctx)
	status.CorruptShardCount = s.counters.corruptShards.Load()
	status.RepairedShardCount = s.counters.repairedShards.Load()
	status.CollectedShardCount = s.counters.collectedShards.Load()
}
