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
// Opening a view costs the same at any history. View.GetBatches reads batches in any order, and
// Selection.DrawnRowCount draws any number of consensus rows. Selection.Seed gives an independent draw, and
// Selection.Where a cohort.
//
// The client verifies checkpoint signatures, that each version extends the earlier ones, that
// each entry belongs to its version, and every file digest. It computes consensus rows from their
// verified model. It fails over between nodes, and a pinned version needs no coordinator. All types
// are safe for concurrent use. Test for ErrNotReady and the other errors with errors.Is.
package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/filepaths"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/reader/diskcache"
	"cirrus.example/cirrus/internal/transport/enrollment"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/transfer"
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
	// optionalCallTimeout bounds a call that needs a leader, and without which a pinned read can proceed.
	optionalCallTimeout = 2 * time.Second
	// latestRecallsTimeout bounds the search for a storage node with the latest version. It outlasts several failovers.
	latestRecallsTimeout = 15 * time.Second
	cachedPageCount      = 256
	// modelTimeout outlasts a scan fit in progress and the next one, on a slow node.
	modelTimeout = 5 * time.Minute
)

// Client is a connection to the pool.
type Client struct {
	rpc      *rpc.Client
	nodes    *transfer.Nodes
	pages    *lru.Cache[int64, *page]
	renderer *viewrender.Renderer
	cohorts  *lru.Cache[string, *cohort]
	// files is nil without WithDiskCache.
	files *diskcache.Cache
	// schemas maps a schemaKey to its *Schema.
	schemas sync.Map
	// fallbackStatePath is empty if the user has no state directory.
	fallbackStatePath string

	stop                     context.CancelFunc
	background               sync.WaitGroup
	lookupRequests           chan struct{}
	addressCalls, stateSaves singleflight.Group
	unknownModelWarning      sync.Once
	unknownRecallWarning     rate.Sometimes

	mutex sync.Mutex
	saved savedState
	// trusted is the newest verified version. Every other version must be consistent with it.
	trusted tlog.Tree
	// provenTrees maps the path of a state file to a version from it that trusted is known to extend.
	provenTrees map[string]tlog.Tree
	// committedNumber is the newest version that was compared with both state files, and that one of them covers.
	committedNumber int64
	// forkError is set once a comparison with the state file has proven a fork. It refuses every later version.
	forkError error
}

// Option configures a Client.
type Option func(*Client)

// WithDiskCache keeps up to capacity bytes of models and published batches in directory, which
// processes may share. If it is not writable, every read downloads.
func WithDiskCache(directory string, capacity int64) Option {
	return func(c *Client) { c.files = diskcache.OpenShared(filepaths.ResolveParents(directory), capacity) }
}

// WithStateSynchronization has no effect: every client saves each new version before it returns it.
func WithStateSynchronization() Option { return func(*Client) {} }

func newClient(rpcClient *rpc.Client) *Client {
	client := &Client{rpc: rpcClient, nodes: transfer.NewNodes(rpcClient), lookupRequests: make(chan struct{}, 1)}
	client.provenTrees = map[string]tlog.Tree{}
	client.nodes.OnFailures = client.requestLookup
	return client
}

// Open loads the profile directory of any member. The caller must call Close.
func Open(profileDirectory string, options ...Option) (*Client, error) {
	rpcClient, err := rpc.OpenClient(makePathAbsolute(profileDirectory))
	if err != nil {
		return nil, err
	}
	client := newClient(rpcClient)
	client.unknownRecallWarning.Interval = time.Hour
	for _, option := range options {
		option(client)
	}
	client.renderer = viewrender.New(func(ctx context.Context, entry *Entry) ([]byte, error) {
		return client.ReadFile(ctx, entry, nil)
	})
	if client.pages, err = lru.New[int64, *page](cachedPageCount); err != nil {
		return nil, err
	}
	if client.cohorts, err = lru.New[string, *cohort](cachedCohortCount); err != nil {
		return nil, err
	}
	if err := client.loadState(); err != nil {
		return nil, err
	}
	var ctx context.Context
	ctx, client.stop = context.WithCancel(context.Background())
	client.background.Go(func() { enrollment.MaintainCertificate(ctx, rpcClient) })
	client.background.Go(func() { client.maintainDirectory(ctx) })
	client.background.Go(func() { client.runLookups(ctx) })
	return client, nil
}

// Close calls SaveState, and releases the connections.
func (c *Client) Close() {
	c.stop()
	c.background.Wait()
	// A short job may end before its background renewal. The next job repeats one that fails.
	ctx, cancel := context.WithTimeout(context.Background(), optionalCallTimeout)
	defer cancel()
	if err := enrollment.RenewCertificateIfDue(ctx, c.rpc); err != nil && c.rpc.Identity.IsRenewalDue() {
		slog.Warn("certificate renewal failed", "expiry", c.rpc.Identity.GetExpiry(), "error", err)
	}
	c.SaveState()
	c.nodes.Close()
	c.rpc.Close()
}

// GetPoolID returns the name under which versions of this pool are cited.
func (c *Client) GetPoolID() string { return c.rpc.Identity.PoolVerifier.Name() }

// GetLatest pins the newest version. It includes every batch accepted before the call.
func (c *Client) GetLatest(ctx context.Context) (*Version, error) { return c.WaitForVersion(ctx, 0) }

// withOptionalTimeout leaves at least half of the time to ctx's deadline for the calls that are required.
func withOptionalTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	return context.WithTimeout(ctx, timeout)
}

func (c *Client) getLatestIfAvailable(ctx context.Context) (*Version, error) {
	ctx, cancel := withOptionalTimeout(ctx, optionalCallTimeout)
	defer cancel()
	return c.fetchLatest(ctx, 0)
}

// FindNewestNumber returns the number of the latest version or, if no leader answers within 2 seconds, of the
// newest one that the profile has verified.
func (c *Client) FindNewestNumber(ctx context.Context) (int64, error) {
	_, err := c.getLatestIfAvailable(ctx)
	// A restored exchange answers ErrNotReady until it is resumed.
	if err != nil && !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrNotReady) {
		return 0, err
	}
	return c.getTrustedTree().N, nil
}

// GetLatestWithModel is WaitForLatest for one table. It logs a warning if the model is not up to date.
func (c *Client) GetLatestWithModel(ctx context.Context, table string) (*Version, error) {
	version, pendingTables, err := c.WaitForLatest(ctx, []string{table})
	if len(pendingTables) > 0 {
		slog.Warn("the consensus model is still being refitted; a later version will have the new one", "table", table)
	}
	return version, err
}

// WaitForLatest is GetLatest for a reader of the consensus views of tables. It first waits as WaitForModel does,
// and returns the tables whose wait timed out or whose refit fails.
func (c *Client) WaitForLatest(
	ctx context.Context,
	tables []string,
) (version *Version, pendingTables []string, err error) {
	deadline := time.Now().Add(modelTimeout)
	for {
		// A model can be withdrawn after its wait. A version up to checkedNumber lacks one only if no refit helps.
		checkedNumbers := make([]int64, len(tables))
		var blockedTables []string
		for position, table := range tables {
			pending, err := c.waitForModel(ctx, table, deadline)
			if err != nil {
				return nil, nil, err
			}
			checkedNumbers[position] = pending.Version
			if slices.Contains(pending.Tables, table) {
				pendingTables = append(pendingTables, table)
			} else if slices.Contains(pending.BlockedTables, table) {
				blockedTables = append(blockedTables, table)
			}
		}
		if version, err = c.GetLatest(ctx); err != nil || len(pendingTables) > 0 {
			return version, append(pendingTables, blockedTables...), err
		}
		if isWithdrawn, err := version.withdrawsModelAfter(ctx, tables, checkedNumbers); err != nil {
			return nil, nil, err
		} else if !isWithdrawn || time.Now().After(deadline) {
			return version, blockedTables, nil
		}
	}
}

// withdrawsModelAfter reports whether the version lacks a table's model because of an entry that
// follows that table's version in numbers.
func (v *Version) withdrawsModelAfter(ctx context.Context, tables []string, numbers []int64) (bool, error) {
	for position, table := range tables {
		if numbers[position] >= v.Number {
			continue
		}
		current, err := callStorage(
			ctx,
			v.client,
			protocol.GetLogIndex,
			protocol.LogIndexRequest{Table: table, Version: v.Number},
		)
		if err != nil {
			return false, err
		}
		if current.WithdrawalIndex >= max(1, numbers[position]) {
			return true, nil
		}
	}
	return false, nil
}

// WaitForModel waits up to 5 minutes while the exchange refits the consensus model of table, as it does
// after a site's first batch, a suspension or a recall. It reports whether the model is then up to date.
func (c *Client) WaitForModel(ctx context.Context, table string) (bool, error) {
	pending, err := c.waitForModel(ctx, table, time.Now().Add(modelTimeout))
	return err == nil && !slices.Contains(slices.Concat(pending.Tables, pending.BlockedTables), table), err
}

func (c *Client) waitForModel(ctx context.Context, table string, deadline time.Time) (protocol.PendingModels, error) {
	if _, err := c.GetRevisionSchema(ctx, table, 1); err != nil {
		return protocol.PendingModels{}, err
	}
	request := protocol.PendingModelsRequest{Table: table, Wait: true}
	for {
		pending, err := callStorage(ctx, c, protocol.ListPendingModels, request)
		if err != nil {
			return pending, fmt.Errorf("find the latest model of table %q: %w", table, err)
		}
		if !slices.Contains(pending.Tables, table) || time.Now().After(deadline) {
			return pending, nil
		}
		request.Version = pending.Version
	}
}

// WaitForVersion pins the newest version, once its number is at least minNumber.
func (c *Client) WaitForVersion(ctx context.Context, minNumber int64) (*Version, error) {
	version, err := c.fetchLatest(ctx, minNumber)
	if err != nil {
		return nil, err
	}
	return c.commitVersion(ctx, version)
}

func (c *Client) fetchLatest(ctx context.Context, minNumber int64) (*Version, error) {
	for {
		fetch := func(knownVersion int64) (protocol.CheckpointResponse, error) {
			request := protocol.LatestRequest{KnownVersion: knownVersion, MinVersion: minNumber}
			response, err := callStorage(ctx, c, protocol.GetLatest, request)
			if err != nil {
				return response, fmt.Errorf("get the latest version: %w", err)
			}
			return response, nil
		}
		version, err := c.fetchVersion(ctx, fetch)
		if err != nil || version.Number >= minNumber {
			return version, err
		}
	}
}

// OpenVersion pins the version with the given number.
func (c *Client) OpenVersion(ctx context.Context, number int64) (*Version, error) {
	if number > c.getTrustedTree().N {
		// Only the leader can tell a version that does not exist from a lagging storage node.
		latest, err := c.getLatestIfAvailable(ctx)
		if err == nil && latest.Number < number {
			return nil, protocol.NewError(
				protocol.CodeNotFound,
				"version %d does not exist; the latest is %d",
				number,
				latest.Number,
			)
		}
	}
	version, err := c.openKnownVersion(ctx, number)
	if err != nil {
		return nil, err
	}
	return c.commitVersion(ctx, version)
}

// openKnownVersion pins a version of which the caller knows that it exists.
func (c *Client) openKnownVersion(ctx context.Context, number int64) (*Version, error) {
	version, err := c.fetchVersion(ctx, func(knownVersion int64) (protocol.CheckpointResponse, error) {
		request := protocol.CheckpointRequest{Version: number, KnownVersion: knownVersion}
		response, err := callCacheOrStorage(ctx, c, protocol.GetCheckpoint, request)
		if err != nil {
			return response, fmt.Errorf("open version %d: %w", number, err)
		}
		return response, nil
	})
	if err == nil && version.Number != number {
		return nil, newVerificationError(fmt.Errorf("received version %d; expected %d", version.Number, number))
	}
	return version, err
}

// fetchVersion verifies the answer of fetch. It asks once more if the signature's key is unknown, because
// a rotation can pass between a node's answer and its verification.
func (c *Client) fetchVersion(
	ctx context.Context, fetch func(knownVersion int64) (protocol.CheckpointResponse, error),
) (*Version, error) {
	for isRepeat := false; ; isRepeat = true {
		trusted := c.getTrustedTree()
		response, err := fetch(trusted.N)
		if err != nil {
			return nil, err
		}
		version, err := c.verifyCheckpoint(ctx, response, trusted)
		if isRepeat || !errors.As(err, new(*note.UnverifiedNoteError)) {
			return version, err
		}
		if c.refreshDirectory(ctx, protocol.ReaderDirectoryRequest{}) != nil {
			return nil, err
		}
	}
}

func (c *Client) getTrustedTree() tlog.Tree {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.trusted
}

func (c *Client) verifyCheckpoint(
	ctx context.Context,
	response protocol.CheckpointResponse,
	trusted tlog.Tree,
) (*Version, error) {
	tree, err := poollog.OpenVersion(response.Note, response.Prefix, c.rpc.Identity.PoolVerifier)
	if err == nil {
		err = poollog.VerifyConsistency(trusted, tree, response.Proof)
	}
	if err != nil {
		return nil, newVerificationError(err)
	}
	if err := c.trustTree(ctx, tree, response.Note, trusted); err != nil {
		return nil, err
	}
	version := &Version{Number: tree.N, RootHash: tree.Hash.String(), Checkpoint: response.Note, client: c, tree: tree}
	if response.Prefix != nil {
		version.CheckpointProof = response.Prefix.Proof
	}
	return version, nil
}

// trustTree raises c.trusted to tree, which is consistent with known. If a concurrent call has replaced known, its
// tree may be on another branch, so that needs a proof too.
func (c *Client) trustTree(ctx context.Context, tree tlog.Tree, signedNote string, known tlog.Tree) error {
	for {
		c.mutex.Lock()
		current, forkError := c.trusted, c.forkError
		isProven := current == known || tree.N <= known.N
		if forkError == nil && isProven && tree.N > current.N {
			c.trusted, c.saved.Checkpoint = tree, signedNote
		}
		c.mutex.Unlock()
		if forkError != nil || isProven {
			return forkError
		}
		if err := c.proveConsistency(ctx, tree, current); err != nil {
			return err
		}
		known = current
	}
}

// ReadFile returns the file of a batch or model entry, byte for byte as it was stored. To query
// a batch, use View.ReadBatch: a stored file may hold compact scans, or falsely declare that it has no nulls.
// It reuses buffer, which may be nil, if that is large enough.
func (c *Client) ReadFile(ctx context.Context, entry *Entry, buffer []byte) ([]byte, error) {
	if entry.FileDigest.IsZero() {
		return nil, protocol.NewError(protocol.CodeInvalid, "entry %d is a %s without a file", entry.Index, entry.Kind)
	}
	if c.files != nil {
		if file, isCached := c.files.LoadFile(entry.FileDigest, buffer); isCached {
			return file, nil
		}
	}
	file, err := runTransfer(ctx, c, func() ([]byte, error) { return c.nodes.DownloadEntry(ctx, entry, buffer) })
	if err == nil && c.files != nil {
		if err := c.files.SaveFile(entry.FileDigest, file); err != nil {
			slog.Debug("a file was not cached", "error", err)
		}
	}
	return file, err
}
