// Package repair keeps a storage node's shards equal to what the ledger assigns to it. It rebuilds absent
// and corrupt shards, scrubs, re-encodes files after a membership change, and deletes garbage.
package repair

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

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
	// HasOtherLineage is archive.Archive.HasOtherLineage.
	HasOtherLineage func(lineage uint64) bool
	// QueueSize and OrphanCheckRate, unless zero, replace maxQueuedRepairCount and orphanCheckRate.
	QueueSize       int
	OrphanCheckRate float64
}

// Service is safe for concurrent use.
type Service struct {
	name            string
	client          *rpc.Client
	members         *membership.Tracker
	catalog         *catalog.Catalog
	admission       *admission.Controller
	store           *filestore.Store
	disk            *filestore.Disk
	garbage         *GarbageQueue
	isResponsible   func(layout *protocol.Layout, minWritableCount int) bool
	hasOtherLineage func(lineage uint64) bool

	repairs   *repairQueue
	presence  presenceCursor
	lostFiles *lostFileSet
	counters  counters
	// readLimiter paces the checks of lost files.
	readLimiter *rate.Limiter
	// orphanLimiter paces listOrphans.
	orphanLimiter *rate.Limiter
	// refusalLogLimit spaces out the log lines about refused layouts.
	refusalLogLimit rate.Sometimes
	// spaceShortage is nil unless full disks block a migration.
	spaceShortage atomic.Pointer[string]
	// importTime is when a restore last sent a file.
	importTime atomic.Pointer[time.Time]
	// slowFailureTime is when the re-encoding of a file last failed after more than maxGroupDuration.
	slowFailureTime atomic.Pointer[time.Time]

	window  transferWindow
	helpers helperSet
	// groupMutex lets one group of re-encodings at a time enter the window, so that each is committed soon.
	groupMutex sync.Mutex
	// helperMemory holds the files from which this node computes the shards of others.
	helperMemory *semaphore.Weighted
	// diskQueue holds the repaired shards that are being written.
	diskQueue *semaphore.Weighted
}

type counters struct {
	scrubPasses, corruptShards, repairedShards, collectedShards atomic.Int64
	reencodingPasses, lostFileChecks, collectionPasses          atomic.Int64
	narrowingPasses                                             atomic.Int64
	// returnedFiles counts the abandoned files that have enough shards again.
	returnedFiles atomic.Int64
}

// New returns a service. The caller must then call Run.
func New(config Config) (*Service, error) {
	checkRate := cmp.Or(config.OrphanCheckRate, orphanCheckRate)
	s := &Service{
		name:            config.Client.Identity.Name,
		client:          config.Client,
		members:         config.Members,
		catalog:         config.Catalog,
		admission:       config.Admission,
		store:           config.Store,
		disk:            config.Disk,
		garbage:         config.Garbage,
		isResponsible:   config.IsResponsible,
		hasOtherLineage: config.HasOtherLineage,
		repairs:         newRepairQueue(cmp.Or(config.QueueSize, maxQueuedRepairCount)),
		orphanLimiter:   rate.NewLimiter(rate.Limit(checkRate), int(math.Ceil(checkRate))),
		lostFiles:       &lostFileSet{files: map[protocol.Attempt]lostFile{}},
		readLimiter:     rate.NewLimiter(lostFileReadRate, lostFileReadRate),
		refusalLogLimit: rate.Sometimes{Interval: 10 * time.Second},
		helperMemory:    semaphore.NewWeighted(maxHelperBytes),
		diskQueue:       semaphore.NewWeighted(maxDiskQueueBytes),
	}
	return s, errors.Join(s.loadPresenceCursor(), s.loadCorruptShards())
}

// RegisterRoutes serves the repairs and moves of other nodes, and backups.
func (s *Service) RegisterRoutes(router *rpc.Router) {
	router.HandleRoute(http.MethodGet, protocol.RebuiltShardRoute, s.serveRebuiltShard)
	rpc.Handle(router, protocol.ListPresentShards, s.listPresentShards)
	rpc.Handle(router, protocol.ListLostFiles, s.listLostFiles)
	rpc.HandleLongCall(router, protocol.ListVerifiedLostFiles, s.listVerifiedLostFiles)
	router.HandleRoute(http.MethodPost, protocol.ExportFilesRoute, s.exportFiles)
	router.HandleRoute(http.MethodPost, protocol.ImportFilesRoute, s.importFiles)
	rpc.HandleLongCall(router, protocol.ListUnreadableFiles, s.listUnreadableFiles)
}

// Run does the background work until ctx ends.
func (s *Service) Run(ctx context.Context) {
	periodic.RunAll(ctx, s.monitorLostFiles, s.recoverAbandonedFiles, s.narrowWideFiles,
		func(ctx context.Context) { s.window.run(ctx, s.measureCongestion) },
		s.savePresenceCursor, s.repairShards, s.scrubShards, s.scanOrphans, s.reencodeFiles, s.collectGarbage)
}

// FindMissingShards adds every shard that the catalog assigns to this node, and that it lacks, to the backlog.
func (s *Service) FindMissingShards(ctx context.Context) error {
	if err := s.disk.VerifySegments(); err != nil {
		return err
	}
	return s.checkPresence(ctx)
}

// FillStatus sets the backlog, the lost files and the counters of status.
func (s *Service) FillStatus(ctx context.Context, status *protocol.StorageStatus) {
	// Read first, so that the backlog includes what the counted passes found.
	status.ScrubPassCount = s.counters.scrubPasses.Load()
	status.MissingShardCount = int64(s.repairs.countBacklog()) + s.counters.returnedFiles.Load()
	s.fillLostFiles(ctx, status)
	status.CorruptShardCount = s.counters.corruptShards.Load()
	status.RepairedShardCount = s.counters.repairedShards.Load()
	status.CollectedShardCount = s.counters.collectedShards.Load()
}

// GetPassCounts returns how often re-encoding, the check of lost files, garbage collection and narrowing have run.
func (s *Service) GetPassCounts() []int64 {
	return []int64{
		s.counters.reencodingPasses.Load(), s.counters.lostFileChecks.Load(), s.counters.collectionPasses.Load(),
		s.counters.narrowingPasses.Load(),
	}
}
