package fitter

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/storage/catalog"
	"cirrus.example/cirrus/internal/storage/fitter/checkedfile"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// updateInterval lets one update cover many batches under load.
	updateInterval = 20 * time.Millisecond
	// directoryCheckInterval bounds the delay after a change that appends no entry, such as a reinstatement.
	directoryCheckInterval = 200 * time.Millisecond
	// stepEntryCount bounds the time for which an update holds a snapshot of the catalog.
	stepEntryCount = 16_384
	// saveEntryCount bounds the entries that a restarted node reads again.
	saveEntryCount = 50_000
)

var historyFormat = codec.Format{Name: "cirrus fitter history", Version: 3}

// plans is the plan of each table at one version. It is immutable.
type plans struct {
	version int64
	tables  map[string]*plan
}

// planner follows the catalog, so that neither a fit nor a waiting reader searches the pool log.
type planner struct {
	catalog     *catalog.Catalog
	members     *membership.Tracker
	historyPath string

	// current is nil while the history is far behind the catalog.
	current atomic.Pointer[plans]
	// changed is broadcast after a change of any plan.
	changed coalesce.Signal

	mutex        sync.Mutex
	history      *history
	savedVersion int64
	// sources maps a table to the sources of its last model, as of the recorded entries.
	sources map[string]cachedSources
}

type cachedSources struct {
	modelSources
	modelIndex  int64
	recallCount int
}

func newPlanner(config Config, historyPath string) *planner {
	p := &planner{
		catalog: config.Catalog, members: config.Members, historyPath: historyPath,
		history: newHistory(), sources: map[string]cachedSources{},
	}
	saved := newHistory()
	encoded, err := checkedfile.Read(historyPath)
	if err == nil {
		err = historyFormat.Unmarshal(encoded, saved)
	}
	if err == nil {
		p.history = saved
		p.savedVersion = saved.Tree.N
	} else if !os.IsNotExist(err) {
		slog.Warn("the fitter's history is unusable and will be rebuilt", "error", err)
	}
	return p
}

// run updates the plans until ctx ends.
func (p *planner) run(ctx context.Context) {
	logLimit := rate.Sometimes{Interval: 10 * time.Second}
	for ctx.Err() == nil {
		changed := p.catalog.Subscribe()
		current, err := p.updatePlans()
		if err != nil {
			logLimit.Do(func() { slog.Warn("planning the consensus models failed and will be retried", "error", err) })
		} else if current == nil {
			continue
		}
		select {
		case <-changed:
			_ = rpc.Sleep(ctx, updateInterval)
		case <-tick.After(directoryCheckInterval):
		}
	}
}

// updatePlans returns the plans of the catalog's version, or nil if the history has not reached it.
func (p *planner) updatePlans() (*plans, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	next, err := catalog.Read(p.catalog, func(store kv.Reader) (*plans, error) {
		if err := p.advanceHistory(store); err != nil || p.history.Tree.N < poollog.GetVersion(store) {
			return nil, err
		}
		return p.computePlans(store)
	})
	if err != nil {
		return nil, err
	}
	previous := p.current.Swap(next)
	if previous == nil || next == nil || !maps.Equal(previous.tables, next.tables) {
		p.changed.Broadcast()
	}
	if next != nil && next.version >= p.savedVersion+saveEntryCount {
		p.savedVersion = next.version
		if err := checkedfile.Write(p.historyPath, historyFormat.Marshal(p.history)); err != nil {
			slog.Warn("the fitter's history was not saved", "error", err)
		}
	}
	return next, nil
}

func (p *planner) advanceHistory(store kv.Reader) error {
	if tree, err := poollog.GetTree(store, p.history.Tree.N); err != nil || tree != p.history.Tree {
		// The catalog was rebuilt, and may hold another log.
		p.history = newHistory()
		p.savedVersion = 0
		p.current.Store(nil)
		clear(p.sources)
	}
	start := p.history.Tree.N
	tree, err := poollog.GetTree(store, min(poollog.GetVersion(store), start+stepEntryCount))
	if err != nil {
		return err
	}
	leaves := poollog.ListLeaves(store, start, tree.N)
	entries := make([]*protocol.Entry, len(leaves))
	for offset, leaf := range leaves {
		if entries[offset], err = poollog.ParseLeaf(leaf, start+int64(offset)); err != nil {
			return err
		}
	}
	for _, entry := range entries {
		if entry.Kind == protocol.EntryRecall {
			if err := p.history.refillGenerators(store, entry); err != nil {
				// The history is between two trees, so the next update starts again.
				p.history = newHistory()
				return err
			}
		}
		p.history.addEntry(entry)
	}
	p.history.Tree = tree
	return nil
}

// computePlans reuses the plan of each table that has not changed.
func (p *planner) computePlans(store kv.Reader) (*plans, error) {
	snapshot := p.members.GetSnapshot()
	previous := p.current.Load()
	next := &plans{version: p.history.Tree.N, tables: map[string]*plan{}}
	for index := range snapshot.Tables {
		registered := &snapshot.Tables[index]
		h := p.history.getTable(registered.Name)
		known := previous.findPlan(registered.Name)
		if known != nil && known.directory == snapshot.Directory && known.changeVersion == h.ChangeVersion {
			next.tables[registered.Name] = known
			continue
		}
		tableSchema, err := snapshot.ParseSchema(registered.Name, protocol.FirstRevision)
		if err != nil {
			return nil, err
		}
		sources, err := p.loadSources(store, registered.Name, h.LastFitted)
		if err != nil {
			return nil, err
		}
		next.tables[registered.Name] = newPlan(snapshot.Directory, registered, kind.Get(tableSchema), h, sources, known)
	}
	return next, nil
}

func (p *planner) loadSources(store kv.Reader, table string, model *protocol.Entry) (modelSources, error) {
	if model == nil {
		return modelSources{}, nil
	}
	recallIndexes := poollog.ListRecallIndexes(store)
	if cached := p.sources[table]; cached.modelIndex == model.Index && cached.recallCount == len(recallIndexes) {
		return cached.modelSources, nil
	}
	sources, err := poollog.GetEntries(store, model.SourceIndexes)
	if err != nil {
		return modelSources{}, err
	}
	// The ledger checked the model against every earlier recall.
	laterPosition, _ := slices.BinarySearch(recallIndexes, model.Index)
	recalls, err := poollog.GetEntries(store, recallIndexes[laterPosition:])
	if err != nil {
		return modelSources{}, err
	}
	p.sources[table] = cachedSources{newModelSources(sources, recalls), model.Index, len(recallIndexes)}
	return p.sources[table].modelSources, nil
}

// findPlan returns nil if p is nil or lacks table.
func (p *plans) findPlan(table string) *plan {
	if p == nil {
		return nil
	}
	return p.tables[table]
}
