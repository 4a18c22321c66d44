// Package download serves files to readers and validators, in the order of their priority.
package download

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/admission"
	"cirrus.example/cirrus/internal/storage/catalog"
	"cirrus.example/cirrus/internal/storage/filestore"
	"cirrus.example/cirrus/internal/transport/filecache"
	"cirrus.example/cirrus/internal/transport/link"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	maxReaderAssemblyCount = 16
	// maxPriorityReadCount is for each validator, so that a dishonest one cannot pin all memory.
	maxPriorityReadCount = 4
)

// readLimits keeps readers from starving screening: a validator's read skips the readers' queue
// for assembly and has its own memory.
type readLimits struct {
	readerAssemblies *semaphore.Weighted
	// priorityReads maps a validator's name to a *semaphore.Weighted.
	priorityReads *sync.Map
}

func newReadLimits() readLimits {
	return readLimits{semaphore.NewWeighted(maxReaderAssemblyCount), new(sync.Map)}
}

func (l readLimits) getPrioritySlots(validator string) *semaphore.Weighted {
	slots, _ := l.priorityReads.LoadOrStore(validator, semaphore.NewWeighted(maxPriorityReadCount))
	return slots.(*semaphore.Weighted)
}

// Config holds what a Service uses.
type Config struct {
	Catalog     *catalog.Catalog
	Admission   *admission.Controller
	Store       *filestore.Store
	Files       *filecache.Cache
	ExchangeKey pki.ExchangeKey
}

// Service is safe for concurrent use.
type Service struct {
	catalog     *catalog.Catalog
	admission   *admission.Controller
	store       *filestore.Store
	files       *filecache.Cache
	exchangeKey pki.ExchangeKey
	reads       readLimits
}

// New returns a service with no download in progress.
func New(config Config) *Service {
	return &Service{
		catalog:     config.Catalog,
		admission:   config.Admission,
		store:       config.Store,
		files:       config.Files,
		exchangeKey: config.ExchangeKey,
		reads:       newReadLimits(),
	}
}

// RegisterRoutes serves files.
func (s *Service) RegisterRoutes(router *rpc.Router) {
	router.HandleRoute(http.MethodGet, protocol.FileRoute, s.serveFile)
}

func (s *Service) serveFile(writer http.ResponseWriter, request *http.Request, caller protocol.Peer) error {
	fileDigest, err := rpc.ParsePathDigest(request, "digest")
	if err != nil {
		return err
	}
	ticket := request.Header.Get(protocol.TicketHeader)
	hasTicket := ticket != "" && s.exchangeKey.VerifyTicket(caller.Name, fileDigest.String(), ticket) == nil
	mayReadAnyFile := caller.Role == protocol.RoleAuditor || slices.Contains(protocol.NodeRoles, caller.Role)
	size, isModel, err := s.findFile(request.Context(), fileDigest, hasTicket || mayReadAnyFile)
	if err != nil {
		return err
	}
	class := admission.ClassReader
	hasPriority := false
	if hasTicket {
		slots := s.reads.getPrioritySlots(caller.Name)
		hasPriority = slots.TryAcquire(1)
		if hasPriority {
			defer slots.Release(1)
			class = admission.ClassValidator
		}
	}
	file := s.newCacheRequest(fileDigest, size, hasPriority)
	if isModel && request.Header.Get("Accept-Encoding") == protocol.ModelEncoding {
		return s.sendCompressedModel(writer, request, caller, file)
	}
	return s.SendFile(writer, request, caller, class, file)
}

// SendFile serves file as soon as its priority allows.
func (s *Service) SendFile(
	writer http.ResponseWriter, request *http.Request, caller protocol.Peer, class admission.Class,
	file filecache.Request,
) error {
	// Each class has its own queue, so that a member's batches delay neither its models nor its scores.
	file.Member = caller.Name
	finish, err := s.files.StartTransfer(writer, request, fmt.Sprint(caller.Name, "/", class), class.GetWaitStatus())
	if err != nil {
		return err
	}
	defer finish()
	response, err := s.admission.StartResponse(request.Context(), writer, link.GetSocket(request.Context()), class,
		caller.Name)
	if err != nil {
		return err
	}
	defer response.Finish()
	return s.files.ServeFile(response, request, file)
}

// findFile refuses a file outside the pool log, unless includesUnpooled is set. It then reports no model.
func (s *Service) findFile(
	ctx context.Context, fileDigest digest.Digest, includesUnpooled bool,
) (size int64, isModel bool, _ error) {
	if !includesUnpooled {
		entry, err := s.catalog.FindEntry(ctx, fileDigest)
		if err != nil {
			return 0, false, err
		}
		return entry.FileSize, entry.Kind == protocol.EntryModel, nil
	}
	if size, isCached := s.files.GetSize(fileDigest); isCached {
		return size, false, nil
	}
	layouts, err := s.catalog.FindLocations(ctx, fileDigest)
	if err != nil {
		return 0, false, err
	}
	return layouts[0].ListFiles()[layouts[0].FindFileIndex(fileDigest)].FileSize, false, nil
}

func (s *Service) newCacheRequest(fileDigest digest.Digest, size int64, hasPriority bool) filecache.Request {
	load := func(ctx context.Context) (filecache.File, error) {
		if !hasPriority {
			if err := s.reads.readerAssemblies.Acquire(ctx, 1); err != nil {
				return filecache.File{}, err
			}
			defer s.reads.readerAssemblies.Release(1)
		}
		return s.store.LoadFile(ctx, fileDigest)
	}
	return filecache.Request{Key: fileDigest, Size: size, HasPriority: hasPriority, Load: load}
}
