package catalog

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// lineageKey holds the Lineage of the protocol.PoolOrigin that the catalog follows, unless that is zero.
	lineageKey = "k/lineage"
	// comparedKey exists once a leader has continued the catalog. Data from before cluster version 4 names no alliance.
	comparedKey = "k/compared"
)

var errDiverged = errors.New("the ledger does not extend this node's pool log")

func getLineage(store kv.Reader) uint64 {
	if encoded := store.Get([]byte(lineageKey)); encoded != nil {
		return binary.BigEndian.Uint64(encoded)
	}
	return 0
}

// followPool returns the request for the next changes. If the directory names a later pool, it first discards a
// catalog that holds anything which that pool lacks.
func (c *Catalog) followPool() (protocol.CatalogRequest, error) {
	readRequest := func(store kv.Reader) (protocol.CatalogRequest, error) {
		return protocol.CatalogRequest{CatalogPosition: layoutlog.GetPosition(store), Lineage: getLineage(store)}, nil
	}
	origin := c.members.GetSnapshot().PoolOrigin
	c.poolMutex.Lock()
	defer c.poolMutex.Unlock()
	request, err := Read(c, readRequest)
	if err != nil || request.Lineage >= origin.GetLineage() {
		return request, err
	}
	errLostHistory := errors.New("the catalog holds lost history")
	bindCatalog := func(store kv.ReadWriter) error {
		request, _ = readRequest(store)
		isShared := request.Lineage == origin.PreviousLineage && request.Version <= origin.Start.Version &&
			request.LayoutRevision <= origin.Start.LayoutRevision
		if !isShared && request.CatalogPosition != (protocol.CatalogPosition{}) {
			return errLostHistory
		}
		request.Lineage = origin.Lineage
		store.Set([]byte(lineageKey), binary.BigEndian.AppendUint64(nil, origin.Lineage))
		return nil
	}
	if err = c.index.Update(bindCatalog); errors.Is(err, errLostHistory) {
		c.discardContent()
		err = c.index.Update(bindCatalog)
	}
	return request, err
}

// recordComparison copies the last leaf again, because a leader sends no tree to a catalog of its own length. It
// ignores errors, because the next copy repeats it.
func (c *Catalog) recordComparison(ctx context.Context) {
	isCompared, _ := Read(c, func(store kv.Reader) (bool, error) { return store.Get([]byte(comparedKey)) != nil, nil })
	if isCompared {
		return
	}
	request, err := c.followPool()
	if err != nil {
		return
	}
	if request.Version > 0 {
		request.Version--
		changes, err := rpc.CallLeaderWithIdleTimeout(ctx, c.client, protocol.GetCatalogChanges, request, syncTimeout)
		if err != nil || len(changes.Leaves) == 0 || c.applyChanges(request, &changes) != nil {
			return
		}
	}
	_ = c.index.Update(func(store kv.ReadWriter) error {
		store.Set([]byte(comparedKey), []byte{1})
		return nil
	})
}

func (c *Catalog) discardContent() {
	slog.Warn("the catalog belongs to an earlier pool ID, and will be copied again")
	c.index.Discard()
	c.queries.Purge()
}

// GetLineage identifies the pool that the catalog follows. The layout revisions of two pools are not comparable.
func (c *Catalog) GetLineage() (uint64, error) {
	return Read(c, func(store kv.Reader) (uint64, error) { return getLineage(store), nil })
}
