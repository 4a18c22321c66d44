// Package preload writes a long history of accepted releases into stopped coordinators.
//
// It runs the ledger's own commands, without replication. The releases belong to the table
// TableName and to sites that end up suspended. Their files do not exist.
package preload

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"

	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/coordinator/replication/core"
	"cirrus.example/cirrus/internal/coordinator/replication/pebblestore"
	"cirrus.example/cirrus/internal/transport/pki"
)

// TableName is the table of the preloaded releases, and the prefix of their sites' names.
const TableName = "history"

// Options describe a history.
type Options struct {
	ReleaseCount int
	// IsSigned makes the history pass audit.Verify, for about 0.2 ms of CPU per release.
	// Otherwise the signatures are random bytes.
	IsSigned bool
	// HasLayouts also stores each file's layout, as a real release does. Storage nodes would try
	// to repair those files forever, so set it only to measure coordinators alone.
	HasLayouts bool
}

// AddReleases appends the same history to the coordinators with the given profile directories.
// All coordinators of the alliance must be listed and stopped, and must have caught up.
func AddReleases(ctx context.Context, profileDirectories []string, options Options) (err error) {
	var stores []core.Store
	for _, directory := range profileDirectories {
		store, openError := pebblestore.Open(filepath.Join(directory, pki.DataDirectory), func(err error) { panic(err) })
		if openError != nil {
			return openError
		}
		defer func() { err = cmp.Or(err, store.Close()) }()
		stores = append(stores, store)
		if head := ledger.GetTrailHead(core.NewStateReader(store)); head.EventCount == 0 || head != ledger.GetTrailHead(core.NewStateReader(stores[0])) {
			return errors.New("the ledger in " + directory + " is empty or differs from the first; let the coordinators catch up before stopping them")
		}
	}
	return writeHistory(ctx, newWriteBuffer(stores, options.HasLayouts), options)
}
