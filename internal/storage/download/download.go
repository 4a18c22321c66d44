package storage

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/admission"
	"cirrus.example/cirrus/internal/storage/filecache"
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

func (n *Node) serveFile(writer http.ResponseWriter, request *http.Request, caller protocol.Peer) error {
	fileDigest, err := rpc.ParsePathDigest(request, "digest")
	if err != nil {
		return err
	}
	ticket := request.Header.Get(protocol.TicketHeader)
	hasTicket := ticket != "" && n.exchangeKey.VerifyTicket(caller.Name, fileDigest.String(), ticket) == nil
	mayReadAnyFile := caller.Role == protocol.RoleAuditor || slices.Contains(protocol.NodeRoles, caller.Role)
	size, isModel, err := n.findFile(request.Context(), fileDigest, hasTicket || mayReadAnyFile)
	if err != nil {
		return err
	}
	class := admission.ClassReader
	hasPriority := false
	if hasTicket {
		slots := n.reads.getPrioritySlots(caller.Name)
		if hasPriority = slots.TryAcquire(1); hasPriority {
			defer slots.Release(1)
			class = admission.ClassValidator
		}
	}
	file := n.describeFile(fileDigest, size, hasPriority)
	if isModel && request.Header.Get("Accept-Encoding") == protocol.ModelEncoding {
		return n.sendCompressedModel(writer, request, caller, file)
	}
	return n.sendFile(writer, request, caller, class, file)
}

// sendFile serves file as soon as its priority allows.
func (n *Node) sendFile(
	writer http.ResponseWriter, request *http.Request, caller protocol.Peer, class admission.Class, file filecache.Request,
) error {
	response, err := n.admission.StartResponse(request.Context(), writer, rpc.GetSocket(request.Context()), class,
		caller.Name)
	if err != nil {
		return err
	}
	defer response.Finish()
	return n.files.ServeFile(response, request, file)
}

// findFile refuses a file outside the pool log, unless includesUnpooled is set. It then reports no model.
func (n *Node) findFile(
	ctx context.Context, fileDigest digest.Digest, includesUnpooled bool,
) (size int64, isModel bool, _ error) {
	if !includesUnpooled {
		entry, err := n.catalog.FindEntry(ctx, fileDigest)
		if err != nil {
			return 0, false, err
		}
		return entry.FileSize, entry.Kind == protocol.EntryModel, nil
	}
	if size, isCached := n.files.GetSize(fileDigest); isCached {
		return size, false, nil
	}
	layout, err := n.catalog.FindLayout(ctx, fileDigest)
	if err != nil {
		return 0, false, err
	}
	return layout.FileSize, false, nil
}

func (n *Node) describeFile(fileDigest digest.Digest, size int64, hasPriority bool) filecache.Request {
	return filecache.Request{Key: fileDigest, Size: size, HasPriority: hasPriority, Load: func(ctx context.Context) (filecache.File, error) {
		if !hasPriority {
			if err := n.reads.readerAssemblies.Acquire(ctx, 1); err != nil {
				return filecache.File{}, err
			}
			defer n.reads.readerAssemblies.Release(1)
		}
		return n.loadFile(ctx, fileDigest)
	}}
}
