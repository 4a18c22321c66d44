// Package client reads the Cirrus pool.
//
// Pin a version once, open a view of a table, and read its batches:
//
//	pool, err := client.Open("reader")
//	version, err := pool.GetLatestWithModel(ctx, "labs")
//	view, err := version.OpenView(ctx, "labs", client.ViewConsensus)
//	for batch, err := range view.ListBatches(ctx) {
//		file, err := view.ReadBatch(ctx, batch, nil) // A Parquet file.
//	}
//
// The client verifies checkpoint signatures, that each version extends the earlier ones, that
// each entry belongs to its version, and every file digest. It fails over between nodes, and a
// pinned version needs no coordinator. All types are safe for concurrent use.
package client

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
	"cirrus.example/cirrus/internal/schema"
	"cirrus.example/cirrus/internal/transfer"
	"cirrus.example/cirrus/internal/viewrender"
)

// Entry is one record of the pool log: a batch, a recall or a consensus model.
type Entry = protocol.Entry

// Schema is the public description of a table.
type Schema = schema.Schema

// The kinds of Entry. A reader skips any other kind.
const (
	EntryBatch  = protocol.EntryBatch
	EntryRecall = protocol.EntryRecall
	EntryModel  = protocol.EntryModel
)

const (
	// optionalCallTimeout bounds a coordinator call without which a pinned read can proceed.
	optionalCallTimeout = 2 * time.Second
	cachedPageCount     = 256
	// modelTimeout outlasts a scan fit in progress and the next one, on a slow node.
	modelTimeout      = 5 * time.Minute
	modelPollInterval = 200 * time.Millisecond
)

// Client is a connection to the pool.
type Client struct {
	rpc        *rpc.Client
	nodes      *transfer.Nodes
	pages      *lru.Cache[int64, *page]
	renderer   *viewrender.Renderer
	stop       context.CancelFunc
	background sync.WaitGroup
	// opened ends once the first directory has arrived, or after openTimeout.
	opened context.Context

	unknownModelWarning sync.Once

	mutex sync.Mutex
	saved savedState
	// trusted is the newest verified version. Every other version must be consistent with it.
	trusted tlog.Tree
}

// Open loads the profile directory of any member. The caller must call Close.
func Open(profileDirectory string) (*Client, error) {
	rpcClient, err := rpc.OpenClient(profileDirectory)
	if err != nil {
		return nil, err
	}
	client := &Client{rpc: rpcClient, nodes: transfer.NewNodes(rpcClient)}
	client.renderer = viewrender.New(func(ctx context.Context, entry *Entry) ([]byte, error) {
		return client.ReadFile(ctx, entry, nil)
	})
	if client.pages, err = lru.New[int64, *page](cachedPageCount); err != nil {
		return nil, err
	}
	if err := client.loadState(); err != nil {
		return nil, err
	}
	var ctx context.Context
	ctx, client.stop = context.WithCancel(context.Background())
	client.background.Go(func() { rpcClient.MaintainCertificate(ctx) })
	opened, finishOpening := context.WithTimeout(ctx, openTimeout)
	client.opened = opened
	client.background.Go(func() { client.maintainDirectory(ctx, finishOpening) })
	return client, nil
}

// Close records the newest verified version in the profile and releases the connections.
func (c *Client) Close() {
	c.stop()
	c.background.Wait()
	c.saveState()
	c.nodes.Close()
	c.rpc.Close()
}

// GetPoolID returns the name under which versions of this pool are cited.
func (c *Client) GetPoolID() string { return c.rpc.Identity.PoolVerifier.Name() }

// GetLatest pins the newest version. It includes every batch accepted before the call.
func (c *Client) GetLatest(ctx context.Context) (*Version, error) { return c.WaitForVersion(ctx, 0) }

// GetLatestWithModel is GetLatest after WaitForModel, for a reader of the consensus view of table.
// It logs a warning if the wait times out.
func (c *Client) GetLatestWithModel(ctx context.Context, table string) (*Version, error) {
	if isUpToDate, err := c.WaitForModel(ctx, table); err != nil {
		return nil, err
	} else if !isUpToDate {
		slog.Warn("the consensus model is still being refitted; a later version will have the new one", "table", table)
	}
	return c.GetLatest(ctx)
}

// WaitForModel waits up to 5 minutes while the exchange refits the consensus model of table, as it does
// after a site's first batch, a suspension or a recall. It reports whether the model is then up to date.
func (c *Client) WaitForModel(ctx context.Context, table string) (bool, error) {
	if _, err := c.GetSchema(ctx, table); err != nil {
		return false, err
	}
	request := protocol.PendingModelsRequest{Table: table, Wait: true}
	for deadline := time.Now().Add(modelTimeout); time.Now().Before(deadline); {
		start := time.Now()
		pending, err := transfer.CallAny(ctx, c.nodes, protocol.ListPendingModels, request)
		if err != nil || !slices.Contains(pending.Tables, table) {
			return err == nil, err
		}
		request.Version = pending.Version
		// A node of release 0.3.0 answers at once.
		if err := rpc.Sleep(ctx, modelPollInterval-time.Since(start)); err != nil {
			return false, err
		}
	}
	return false, nil
}

// WaitForVersion pins the newest version, once its number is at least minNumber.
func (c *Client) WaitForVersion(ctx context.Context, minNumber int64) (*Version, error) {
	c.waitUntilOpened(ctx)
	for {
		trusted := c.getTrustedTree()
		request := protocol.LatestRequest{KnownVersion: trusted.N, MinVersion: minNumber}
		response, err := rpc.CallLeader(ctx, c.rpc, protocol.GetLatest, request)
		if err != nil {
			return nil, err
		}
		if version, err := c.verifyCheckpoint(response, trusted); err != nil || version.Number >= minNumber {
			return version, err
		}
	}
}

// OpenVersion pins the version with the given number.
func (c *Client) OpenVersion(ctx context.Context, number int64) (*Version, error) {
	version, err := c.openVersion(ctx, number)
	if err != nil {
		return nil, fmt.Errorf("open version %d: %w", number, err)
	}
	return version, nil
}

func (c *Client) openVersion(ctx context.Context, number int64) (*Version, error) {
	if number > c.getTrustedTree().N {
		// Only a coordinator can tell a version that does not exist from a lagging storage node.
		latestContext, cancel := context.WithTimeout(ctx, optionalCallTimeout)
		latest, err := c.GetLatest(latestContext)
		cancel()
		if err == nil && latest.Number < number {
			return nil, protocol.NewError(protocol.CodeNotFound, "version %d does not exist; the latest is %d", number, latest.Number)
		} else if protocol.GetCode(err) == protocol.CodeForbidden {
			return nil, err
		}
	}
	trusted := c.getTrustedTree()
	request := protocol.CheckpointRequest{Version: number, KnownVersion: trusted.N}
	response, err := transfer.CallAny(ctx, c.nodes, protocol.GetCheckpoint, request)
	if err != nil {
		return nil, err
	}
	version, err := c.verifyCheckpoint(response, trusted)
	if err == nil && version.Number != number {
		return nil, protocol.NewError(protocol.CodeInvalid, "received version %d; expected %d", version.Number, number)
	}
	return version, err
}

func (c *Client) getTrustedTree() tlog.Tree {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.trusted
}

func (c *Client) verifyCheckpoint(response protocol.CheckpointResponse, trusted tlog.Tree) (*Version, error) {
	tree, err := poollog.OpenCheckpoint(response.Note, c.rpc.Identity.PoolVerifier)
	if err != nil {
		return nil, err
	}
	if err := poollog.VerifyConsistency(trusted, tree, response.Proof); err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if tree.N > c.trusted.N {
		c.trusted, c.saved.Checkpoint = tree, response.Note
	}
	return &Version{Number: tree.N, RootHash: tree.Hash.String(), Checkpoint: response.Note, client: c, tree: tree}, nil
}

// ReadFile returns the file of a batch or model entry, byte for byte as it was stored. To query
// a batch, use View.ReadBatch: the files of releases 0.1.0 to 0.3.0 declare that they have no nulls.
// It reuses buffer, which may be nil, if that is large enough.
func (c *Client) ReadFile(ctx context.Context, entry *Entry, buffer []byte) ([]byte, error) {
	if entry.FileDigest.IsZero() {
		return nil, protocol.NewError(protocol.CodeInvalid, "entry %d is a %s, which has no file", entry.Index, entry.Kind)
	}
	return c.nodes.DownloadEntry(ctx, entry, buffer)
}
