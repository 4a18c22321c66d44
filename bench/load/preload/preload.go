// Package preload writes a long history of accepted releases into the stopped nodes of an alliance.
//
// It runs the ledger's own commands, without replication, for many chunks of releases in parallel.
// The releases belong to the table TableName and to sites that end up suspended. Their files do not
// exist, and the counts in the status of those sites and of the table omit most of them.
//
// The history has each release's events with 6 scores, its record, leaf and layout, real tiles on every storage node,
// the ledger's indexes with random release IDs, and each node's catalog, pool index and archive. It has no entry in a
// shard index, no rejection, model or recall, and one publisher. Its signatures and statistics are zero, unless it is
// built with 'cirrus-bench preload --signed'.
package preload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"runtime/debug"

	"cirrus.example/cirrus/internal/admin/localcluster"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/coordinator/replication/pebblestore"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/profilestore"
)

// TableName is the table of the preloaded releases, and the prefix of their sites' names.
const TableName = "history"

const (
	// minReleaseCount covers the first and the last release, which belong to no chunk.
	minReleaseCount = 2
	gcPercent       = 300
)

// Options describe a history.
type Options struct {
	ReleaseCount int
	// IsSigned makes the history pass audit.Verify, for about 0.2 ms of CPU per release.
	// Otherwise signatures and statistics are zero, which gives the tiles a quarter of their real size.
	IsSigned bool
	// HasLayouts also stores each file's layout, as a real release does. The layouts name no existing
	// node, so that none repairs them. The storage membership can then no longer change.
	HasLayouts bool
}

// AddReleases appends the same history to the nodes with the given profile directories, which must
// be stopped. All coordinators must be listed, and must have caught up.
//
// If all storage nodes are listed too, the history has layouts, is sealed into tiles on those nodes, and
// is in their catalogs. If none is, the coordinators hold all of it, as after an upgrade.
func AddReleases(ctx context.Context, profileDirectories []string, options Options) (err error) {
	if options.ReleaseCount < minReleaseCount {
		return fmt.Errorf("the release count is %d; expected at least %d", options.ReleaseCount, minReleaseCount)
	}
	var stores []core.Store
	storageDirectories := map[string]string{}
	for _, directory := range profileDirectories {
		profile, loadError := profilestore.Load(directory)
		if loadError != nil {
			return loadError
		}
		dataDirectory := filepath.Join(directory, profilestore.DataDirectory)
		if profile.Role == protocol.RoleStorage {
			storageDirectories[profile.Name] = dataDirectory
			continue
		}
		store, openError := pebblestore.Open(dataDirectory, func(err error) { panic(err) })
		if openError != nil {
			return openError
		}
		defer func() { err = cmp.Or(err, store.Close()) }()
		stores = append(stores, store)
		head := ledger.GetTrailHead(core.NewStateReader(store))
		if head.EventCount == 0 || head != ledger.GetTrailHead(core.NewStateReader(stores[0])) {
			return fmt.Errorf("the ledger in %s is empty or differs from the first; "+
				"let the coordinators catch up before stopping them", directory)
		}
	}
	if len(stores) == 0 {
		return errors.New("no directory holds the profile of a coordinator")
	}
	options.HasLayouts = options.HasLayouts || len(storageDirectories) > 0
	// The chunks allocate far more than they keep.
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	err = writeHistory(ctx, stores, storageDirectories, options)
	for _, store := range stores {
		err = errors.Join(err, core.DiscardAppliedEntries(store))
	}
	return err
}

// FillCluster gives a new, stopped cluster a sealed history. It starts the nodes once, so that each coordinator holds
// the founding state to extend.
func FillCluster(ctx context.Context, cluster *localcluster.Cluster, releaseCount int) error {
	slog.Info("preloading the ledger", "batches", releaseCount)
	processes := cluster.ListProcesses(protocol.NodeRoles...)
	if err := errors.Join(cluster.StartProcesses(ctx, processes), cluster.Stop()); err != nil {
		return err
	}
	var directories []string
	for _, process := range processes {
		directories = append(directories, process.Directory)
	}
	return AddReleases(ctx, directories, Options{ReleaseCount: releaseCount})
}
