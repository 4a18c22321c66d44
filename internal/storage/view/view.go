// Package view renders the consensus view for the clients that do not render it themselves: those in
// other languages, and those that do not know a model's format.
package view

import (
	"context"
	"net/http"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/quota"
	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/admission"
	"cirrus.example/cirrus/internal/storage/catalog"
	"cirrus.example/cirrus/internal/storage/download"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/transport/filecache"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/viewrender"
)

// The limits on what one member may have this node render, in bytes. The rate costs up to two thirds of a core.
const (
	renderBytesPerSecond = 32 << 20
	renderBurstBytes     = 256 << 20
	// maxRenderDelay queues a client's concurrent requests in order, so that none of them starves.
	maxRenderDelay = 5 * time.Second
)

// Config holds what a Service uses.
type Config struct {
	Members   *membership.Tracker
	Catalog   *catalog.Catalog
	Store     *filestore.Store
	Files     *filecache.Cache
	Downloads *download.Service
}

// Service is safe for concurrent use.
type Service struct {
	members   *membership.Tracker
	catalog   *catalog.Catalog
	files     *filecache.Cache
	downloads *download.Service

	renderer *viewrender.Renderer
	// slots leaves most processors to uploads.
	slots *semaphore.Weighted
	// memberSlots precedes slots, so that members take turns.
	memberSlots *quota.Pool
	// limiters maps a member's name to a *rate.Limiter.
	limiters sync.Map
}

// New returns a service that has loaded no model.
func New(config Config) *Service {
	readFile := func(ctx context.Context, entry *protocol.Entry) ([]byte, error) {
		file, err := config.Store.LoadFile(ctx, entry.FileDigest)
		return file.Content, err
	}
	slotCount := int64(1 + runtime.GOMAXPROCS(0)/4)
	return &Service{
		members:     config.Members,
		catalog:     config.Catalog,
		files:       config.Files,
		downloads:   config.Downloads,
		renderer:    viewrender.New(readFile),
		slots:       semaphore.NewWeighted(slotCount),
		memberSlots: quota.NewFixedPool(slotCount),
	}
}

// RegisterRoutes serves the files of the view, and the descriptions of models.
func (s *Service) RegisterRoutes(router *rpc.Router) {
	router.HandleRoute(http.MethodGet, protocol.ViewRoute, s.serveView)
	rpc.Handle(router, protocol.DescribeModel, s.describeModel)
}

// reserveRendering returns the time for which member's request of size bytes must wait.
func (s *Service) reserveRendering(member string, size int64, now time.Time) (time.Duration, error) {
	limiter, _ := s.limiters.LoadOrStore(member, rate.NewLimiter(renderBytesPerSecond, renderBurstBytes))
	reservation := limiter.(*rate.Limiter).ReserveN(now, int(min(size, renderBurstBytes)))
	delay := reservation.DelayFrom(now)
	if delay > maxRenderDelay {
		reservation.CancelAt(now)
		return 0, protocol.NewOverloadError(
			delay-maxRenderDelay,
			"a storage node renders up to %d MiB/s for one member; the current clients render views themselves",
			renderBytesPerSecond>>20,
		)
	}
	return delay, nil
}

func (s *Service) serveView(writer http.ResponseWriter, request *http.Request, caller protocol.Peer) error {
	model, err := s.findPathEntry(request, "model")
	if err != nil {
		return err
	}
	source, err := s.findPathEntry(request, "digest")
	if err != nil {
		return err
	}
	if err := viewrender.CheckEntries(model, source); err != nil {
		return err
	}
	tableSchema, err := s.members.FindSchema(request.Context(), model.Table, model.Revision)
	if err != nil {
		return err
	}
	file := filecache.Request{
		Key:  viewrender.ComputeSeed(model.FileDigest, source.FileDigest),
		Size: int64(batchfile.ComputeMaxViewSize(tableSchema, source.RowCount)),
	}
	var delay time.Duration
	if _, isCached := s.files.GetSize(file.Key); !isCached {
		if delay, err = s.reserveRendering(caller.Name, file.Size, time.Now()); err != nil {
			return err
		}
	}
	file.Load = func(ctx context.Context) (filecache.File, error) {
		if err := rpc.Sleep(ctx, delay); err != nil {
			return filecache.File{}, err
		}
		memberSlots := s.memberSlots.GetAccount(caller.Name)
		if err := memberSlots.Acquire(ctx, 1); err != nil {
			return filecache.File{}, err
		}
		defer memberSlots.Release(1)
		if err := s.slots.Acquire(ctx, 1); err != nil {
			return filecache.File{}, err
		}
		defer s.slots.Release(1)
		rows, probabilities, err := s.renderer.RenderRows(ctx, tableSchema, model, source, viewrender.Draw{})
		if err != nil {
			return filecache.File{}, err
		}
		return filecache.NewFile(batchfile.EncodeView(rows, probabilities)), nil
	}
	return s.downloads.SendFile(writer, request, caller, admission.ClassReader, file)
}

func (s *Service) findPathEntry(request *http.Request, name string) (*protocol.Entry, error) {
	fileDigest, err := rpc.ParsePathDigest(request, name)
	if err != nil {
		return nil, err
	}
	return s.catalog.FindEntry(request.Context(), fileDigest)
}

func (s *Service) describeModel(
	ctx context.Context,
	_ protocol.Peer,
	request protocol.ModelRequest,
) (description protocol.ModelDescription, _ error) {
	entry, err := s.catalog.FindEntry(ctx, request.FileDigest)
	if err != nil {
		return description, err
	}
	if entry.Kind != protocol.EntryModel {
		return description, protocol.NewError(
			protocol.CodeInvalid,
			"file_digest names a %s; expected a model",
			entry.Kind,
		)
	}
	tableSchema, err := s.members.FindSchema(ctx, entry.Table, entry.Revision)
	if err != nil {
		return description, err
	}
	model, err := s.renderer.LoadModel(ctx, tableSchema, entry)
	return protocol.ModelDescription{HasSiteRows: err == nil && aggregate.NeedsSource(model)}, err
}
