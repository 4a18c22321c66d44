// Package ingest takes a site's upload: it validates and inspects the batch, stores its file, and
// registers the release.
package ingest

import (
	"context"
	"net/http"

	lru "github.com/hashicorp/golang-lru/v2"

	"cirrus.example/cirrus/internal/defense/screen"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/admission"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/storage/panels"
	"cirrus.example/cirrus/internal/transport/filecache"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// Config holds what a Service uses.
type Config struct {
	Client    *rpc.Client
	Members   *membership.Tracker
	Admission *admission.Controller
	Store     *filestore.Store
	Disk      *filestore.Disk
	Files     *filecache.Cache
	Panels    *panels.Runner
}

// Service is safe for concurrent use.
type Service struct {
	name      string
	client    *rpc.Client
	members   *membership.Tracker
	admission *admission.Controller
	store     *filestore.Store
	disk      *filestore.Disk
	files     *filecache.Cache
	panels    *panels.Runner

	checker     *uploadChecker
	progress    uploadProgress
	inspections *inspectionCache
	compressors *lru.Cache[compressorKey, *batchfile.Compressor]
}

// New returns a service that has seen no upload.
func New(config Config) *Service {
	s := &Service{
		name:        config.Client.Identity.Name,
		client:      config.Client,
		members:     config.Members,
		admission:   config.Admission,
		store:       config.Store,
		disk:        config.Disk,
		files:       config.Files,
		panels:      config.Panels,
		checker:     newUploadChecker(config.Client),
		compressors: newLRU[compressorKey, *batchfile.Compressor](maxCompressorCount),
	}
	s.inspections = newInspectionCache(s.fetchSite)
	s.inspections.hasVersion5Rules = func() bool {
		return !s.members.GetSnapshot().HasClusterVersion(protocol.ClusterVersion6)
	}
	s.disk.OnCommit = s.admission.DiskMeter.RecordCommit
	s.progress.havePeersSpareCapacity = s.havePeersSpareCapacity
	return s
}

// RegisterRoutes serves uploads.
func (s *Service) RegisterRoutes(router *rpc.Router) {
	router.HandleRoute(http.MethodPost, protocol.UploadRoute, s.handleUpload)
}

// Run sends the checks of uploads to the leader until ctx ends.
func (s *Service) Run(ctx context.Context) { s.checker.queue.Run(ctx) }

// ReplaceInspector replaces the inspector of a generator that has uploaded to this node. Tests use it to
// inject a failure.
func (s *Service) ReplaceInspector(manifest protocol.Manifest, inspector screen.Inspector) {
	s.inspections.mutex.Lock()
	defer s.inspections.mutex.Unlock()
	s.inspections.sites[[2]string{manifest.Site, manifest.Table}].inspectors.Add(manifest.GeneratorID, inspector)
}
