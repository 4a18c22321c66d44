// Package fitter keeps each table's consensus model current. It runs in every storage node: all
// of them plan the next model and report on it, and the responsible one fits it in a child process.
package fitter

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/catalog"
	"cirrus.example/cirrus/internal/transport/membership"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// DefaultMemoryLimit admits the largest schema.
	DefaultMemoryLimit = 8 << 30

	maxConcurrentFitCount = 2
	// delegatedDirectory holds the votes that the node is computing for others.
	delegatedDirectory = "delegated"
)

// Node is what a fitter needs from its storage node.
type Node interface {
	// ReadFile is a worker.FileReader.
	ReadFile(ctx context.Context, fileDigest digest.Digest, consume func(content []byte) error) error
	// StoreFile makes content durable and passes its layout to register.
	StoreFile(ctx context.Context, content []byte, register func(context.Context, protocol.Layout) error) error
	// CanStore reports whether enough nodes are writable for StoreFile.
	CanStore() bool
	// IsCongested reports whether uploads have lately queued.
	IsCongested() bool
	// IsResponsible reports whether the fits of table fall to this node.
	IsResponsible(table string) bool
	// IsNextResponsible reports whether they would fall to this node without the responsible one.
	IsNextResponsible(table string) bool
	// FindResponsibleNode returns the name of the node to which the fits of table fall, or "".
	FindResponsibleNode(table string) string
	// IsVoteHolder reports whether this node keeps a copy of the votes of table, as one of the first to take it over.
	IsVoteHolder(table string) bool
	// IsCapablePeer reports whether name is another node that could fit a model.
	IsCapablePeer(name string) bool
	// FindFitFailure returns the failure that the responsible node reports for table, or "".
	FindFitFailure(table string) string
}

// Config holds the dependencies of a Fitter.
type Config struct {
	Node    Node
	Client  *rpc.Client
	Members *membership.Tracker
	Catalog *catalog.Catalog
	// MemoryLimit is that of each fit, in bytes.
	MemoryLimit int64
	// HedgeDelay, if not zero, is the readers' wait after which the next node fits too.
	HedgeDelay time.Duration
}

// Fitter is safe for concurrent use.
type Fitter struct {
	Config
	// directory holds only what can be recomputed.
	directory string
	planner   *planner
	// planBarrier lets many readers share one update of the plans.
	planBarrier coalesce.Barrier
	fitSlots    *semaphore.Weighted
	// revoteSlot admits one background vote, which never takes the slot of a fit.
	revoteSlot *semaphore.Weighted

	mutex sync.Mutex
	// failures maps a table to the error of its last fit, if that has failed repeatedly.
	failures map[string]string
}

// New returns a fitter. The caller must then call Run.
func New(config Config) *Fitter {
	directory := filepath.Join(config.Client.Identity.Directory, profilestore.DataDirectory, "fitter")
	_ = os.RemoveAll(filepath.Join(directory, delegatedDirectory)) // Only a crash leaves files there.
	return &Fitter{
		Config: config, directory: directory, planner: newPlanner(config, filepath.Join(directory, "history")),
		fitSlots: semaphore.NewWeighted(maxConcurrentFitCount), revoteSlot: semaphore.NewWeighted(1),
		failures: map[string]string{},
	}
}

// Run gives each table its own goroutines, so that a slow fit delays no other table, until ctx ends.
func (f *Fitter) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { f.planner.run(ctx) })
	isMaintained := map[string]bool{}
	for ctx.Err() == nil {
		for _, table := range f.Members.GetSnapshot().Tables {
			if !isMaintained[table.Name] {
				isMaintained[table.Name] = true
				m := newMaintainer(f, table.Name)
				tasks.Go(func() { m.run(ctx) })
				tasks.Go(func() { m.replica.run(ctx) })
				tasks.Go(func() { m.revoter.run(ctx) })
			}
		}
		_ = tick.Wait(ctx, checkInterval)
	}
}

func (f *Fitter) setFailure(table, failure string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if failure == "" {
		delete(f.failures, table)
	} else {
		f.failures[table] = failure
	}
}

// GetFailures returns protocol.StorageHealth.FitFailures.
func (f *Fitter) GetFailures() map[string]string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return maps.Clone(f.failures)
}

// HasPlans is false while the node reads a long pool log, as at its first start. It then neither
// fits nor answers waiting readers, so an upgrade must not go on to the next node.
func (f *Fitter) HasPlans() bool { return f.planner.current.Load() != nil }

// SuspendFits waits for the running fits, and starts no other. Tests use it to inject a slow node.
func (f *Fitter) SuspendFits(ctx context.Context) error {
	return f.fitSlots.Acquire(ctx, maxConcurrentFitCount)
}
