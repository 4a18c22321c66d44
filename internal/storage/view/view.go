package storage

import (
	"context"
	"net/http"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/batchfile"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/reader/viewrender"
	"cirrus.example/cirrus/internal/storage/admission"
	"cirrus.example/cirrus/internal/storage/filecache"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// The limits on what one member may have this node render, in bytes. The rate costs up to two thirds of a core.
const (
	renderBytesPerSecond = 32 << 20
	renderBurstBytes     = 256 << 20
	// maxRenderDelay queues a client's concurrent requests in order, so that none of them starves.
	maxRenderDelay = 5 * time.Second
)

// viewRenderer serves the clients that do not render for themselves: those of release 0.3.0, those in
// other languages, and those that do not know a model's format.
type viewRenderer struct {
	*viewrender.Renderer
	// slots leaves most processors to uploads.
	slots *semaphore.Weighted
	// limiters maps a member's name to a *rate.Limiter.
	limiters sync.Map
}

func (n *Node) newViewRenderer() *viewRenderer {
	readFile := func(ctx context.Context, entry *protocol.Entry) ([]byte, error) {
		file, err := n.loadFile(ctx, entry.FileDigest)
		return file.Content, err
	}
	return &viewRenderer{
		Renderer: viewrender.New(readFile),
		slots:    semaphore.NewWeighted(int64(1 + runtime.GOMAXPROCS(0)/4)),
	}
}

// reserveRendering returns the time for which member's request of size bytes must wait.
func (v *viewRenderer) reserveRendering(member string, size int64, now time.Time) (time.Duration, error) {
	limiter, _ := v.limiters.LoadOrStore(member, rate.NewLimiter(renderBytesPerSecond, renderBurstBytes))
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

func (n *Node) serveView(writer http.ResponseWriter, request *http.Request, caller protocol.Peer) error {
	model, err := n.findPathEntry(request, "model")
	if err != nil {
		return err
	}
	source, err := n.findPathEntry(request, "digest")
	if err != nil {
		return err
	}
	if err := viewrender.CheckEntries(model, source); err != nil {
		return err
	}
	tableSchema, err := n.members.FindSchema(request.Context(), source.Table)
	if err != nil {
		return err
	}
	file := filecache.Request{
		Key:  viewrender.ComputeSeed(model.FileDigest, source.FileDigest),
		Size: int64(batchfile.ComputeMaxViewSize(tableSchema, source.RowCount)),
	}
	var delay time.Duration
	if _, isCached := n.files.GetSize(file.Key); !isCached {
		if delay, err = n.views.reserveRendering(caller.Name, file.Size, time.Now()); err != nil {
			return err
		}
	}
	file.Load = func(ctx context.Context) (filecache.File, error) {
		if err := rpc.Sleep(ctx, delay); err != nil {
			return filecache.File{}, err
		}
		if err := n.views.slots.Acquire(ctx, 1); err != nil {
			return filecache.File{}, err
		}
		defer n.views.slots.Release(1)
		rows, probabilities, err := n.views.RenderRows(ctx, tableSchema, model, source)
		if err != nil {
			return filecache.File{}, err
		}
		return filecache.NewFile(batchfile.EncodeView(rows, probabilities)), nil
	}
	return n.sendFile(writer, request, caller, admission.ClassReader, file)
}

func (n *Node) findPathEntry(request *http.Request, name string) (*protocol.Entry, error) {
	fileDigest, err := rpc.ParsePathDigest(request, name)
	if err != nil {
		return nil, err
	}
	return n.catalog.FindEntry(request.Context(), fileDigest)
}

func (n *Node) describeModel(
	ctx context.Context,
	_ protocol.Peer,
	request protocol.ModelRequest,
) (description protocol.ModelDescription, _ error) {
	entry, err := n.catalog.FindEntry(ctx, request.FileDigest)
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
	tableSchema, err := n.members.FindSchema(ctx, entry.Table)
	if err != nil {
		return description, err
	}
	model, err := n.views.LoadModel(ctx, tableSchema, entry)
	return protocol.ModelDescription{HasSiteRows: err == nil && aggregate.NeedsSource(model)}, err
}
