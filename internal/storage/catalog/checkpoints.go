package catalog

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// Only the founding pool key is on storage nodes. Without it, a node relays the newest checkpoint that
// the coordinators signed, with a proof that the requested version is a prefix of it.
const (
	// signedCheckpointKey is in the catalog's index, so a crash cannot leave it ahead of the pool log.
	signedCheckpointKey = "k/checkpoint"
	// checkpointInterval bounds what a node costs a leader whose catalog changes have no checkpoint. If every coordinator
	// fails, the versions of the last interval are unreadable until one returns, unless a reader had already opened them.
	checkpointInterval = 20 * time.Millisecond
	// signatureInterval replaces it if they have one. The polls then only renew the signatures after a rotation.
	signatureInterval = 500 * time.Millisecond
)

// checkpointRelay keeps the newest signed checkpoint of the catalog's pool log.
type checkpointRelay struct {
	catalog *Catalog
	barrier coalesce.Barrier
	// verifiedNote is the newest note that saveCheckpoint tried to store. The index lacks it if the disk is full.
	verifiedNote atomic.Pointer[string]
	// received is the last checkpoint that came with the catalog's changes.
	received atomic.Pointer[receivedCheckpoint]
}

// receivedCheckpoint describes one acknowledged state of the ledger.
type receivedCheckpoint struct {
	note              string
	version           int64
	directoryRevision uint64
}

// followLeader runs until ctx ends. It starts at the first introduction, so that the node has a
// checkpoint when the founding key is retired.
func (r *checkpointRelay) followLeader(ctx context.Context) {
	identity := r.catalog.client.Identity
	logLimit := rate.Sometimes{Interval: time.Minute}
	for minVersion := int64(0); ctx.Err() == nil; {
		if changed := identity.Subscribe(); len(identity.GetKeyHistory()) == 0 && identity.GetExchangeKey().CanSign() {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		// A poll that times out returns the same version, with the signatures of the current generations.
		delay := checkpointInterval
		if version, err := r.copyFromLeader(ctx, minVersion, protocol.PollTimeout+syncTimeout); err == nil {
			minVersion = version + 1
			if received := r.received.Load(); received != nil && received.version >= version {
				delay = signatureInterval
			}
		} else if ctx.Err() == nil {
			logLimit.Do(func() { slog.Warn("the leader sends no checkpoint; copying from other nodes", "error", err) })
			r.copyFromPeers(ctx)
			minVersion = 0
			delay = retryInterval
		}
		_ = rpc.Sleep(ctx, delay) // The loop's condition handles cancellation.
	}
}

func (r *checkpointRelay) copyFromLeader(ctx context.Context, minVersion int64, timeout time.Duration) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request := protocol.LatestRequest{MinVersion: minVersion}
	response, err := rpc.CallLeader(ctx, r.catalog.client, protocol.GetLatest, request)
	if err != nil {
		return 0, err
	}
	return r.saveCheckpoint(ctx, response.Note)
}

// copyFromPeers also asks the coordinators, because one signs without a leader.
func (r *checkpointRelay) copyFromPeers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	position, err := r.catalog.GetPosition()
	if err != nil {
		return
	}
	signedVersion, _ := Read(r.catalog, func(store kv.Reader) (int64, error) { return r.getSignedVersion(store), nil })
	if signedVersion >= position.Version {
		return
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	askNodes := func(nodes []protocol.Node, version int64) {
		for _, node := range nodes {
			calls.Go(func() {
				request := protocol.CheckpointRequest{Version: version}
				// A failure leaves the stored checkpoint, and the next round tries again.
				if response, err := rpc.Call(
					ctx,
					r.catalog.client,
					node.Address,
					protocol.GetCheckpoint,
					request,
				); err == nil {
					_, _ = r.saveCheckpoint(ctx, response.Note)
				}
			})
		}
	}
	directory := r.catalog.members.GetSnapshot()
	askNodes(slices.Concat(directory.Coordinators, directory.StorageNodes), position.Version)
	// A storage node whose checkpoint is older than that may still have a newer one than this node.
	askNodes(directory.StorageNodes, signedVersion+1)
}

// getSignedVersion returns the version of the stored checkpoint, or -1 if readers would refuse that.
func (r *checkpointRelay) getSignedVersion(store kv.Reader) int64 {
	tree, err := poollog.OpenCheckpoint(string(store.Get([]byte(signedCheckpointKey))), r.getVerifier(store))
	if err != nil {
		return -1
	}
	return tree.N
}

// getUnsavedNote returns verifiedNote if it is valid, matches the pool log, and has minVersion or later.
func (r *checkpointRelay) getUnsavedNote(store kv.Reader, minVersion int64) (signedNote string, isUsable bool) {
	note := r.verifiedNote.Load()
	if note == nil {
		return "", false
	}
	tree, err := poollog.OpenCheckpoint(*note, r.getVerifier(store))
	if err != nil || tree.N < minVersion {
		return "", false
	}
	local, err := poollog.GetTree(store, tree.N)
	return *note, err == nil && local == tree
}

// getVerifier follows a change of the pool ID, which a node's profile does not record.
func (r *checkpointRelay) getVerifier(store kv.Reader) poollog.Verifier {
	return r.catalog.client.Identity.PoolVerifier.WithPoolID(poollog.GetNewPoolID(store))
}

// saveCheckpoint stores signedNote if it matches the pool log and is not older than the stored one.
func (r *checkpointRelay) saveCheckpoint(ctx context.Context, signedNote string) (version int64, _ error) {
	tree, err := poollog.ParseCheckpoint(signedNote)
	if err != nil {
		return 0, err
	}
	if _, err := r.catalog.readTree(ctx, tree.N); err != nil {
		return 0, err
	}
	return tree.N, r.catalog.index.Update(func(store kv.ReadWriter) error {
		if string(store.Get([]byte(signedCheckpointKey))) == signedNote {
			return nil
		}
		if _, err := poollog.OpenCheckpoint(signedNote, r.getVerifier(store)); err != nil {
			return protocol.NewError(protocol.CodeUnavailable, "%v", err)
		}
		if local, err := poollog.GetTree(store, tree.N); err != nil || local != tree {
			return protocol.NewError(
				protocol.CodeUnavailable,
				"this node's copy of version %d differs from the ledger's",
				tree.N,
			)
		}
		if tree.N >= r.getSignedVersion(store) {
			if _, hasNewerNote := r.getUnsavedNote(store, tree.N+1); !hasNewerNote {
				r.verifiedNote.Store(&signedNote)
			}
			store.Set([]byte(signedCheckpointKey), []byte(signedNote))
		}
		return nil
	})
}

// getLatest answers protocol.GetLatest, for which the leader has just sent leaderNote.
func (r *checkpointRelay) getLatest(
	ctx context.Context, leaderNote string, request protocol.CheckpointRequest,
) (protocol.CheckpointResponse, error) {
	if r.catalog.client.Identity.GetExchangeKey().CanSign() {
		return r.getCheckpoint(ctx, protocol.Peer{}, request)
	}
	// The reader must be able to open this version again, after every coordinator has failed.
	if _, err := r.saveCheckpoint(ctx, leaderNote); err != nil {
		return protocol.CheckpointResponse{}, err
	}
	return readCurrent(ctx, r.catalog, func(store kv.Reader) (protocol.CheckpointResponse, error) {
		return poollog.RelayCheckpoint(store, leaderNote, request)
	})
}

// getCheckpoint answers protocol.GetCheckpoint.
func (r *checkpointRelay) getCheckpoint(
	ctx context.Context, _ protocol.Peer, request protocol.CheckpointRequest,
) (response protocol.CheckpointResponse, _ error) {
	if key := r.catalog.client.Identity.GetExchangeKey(); key.CanSign() {
		response, err := readCurrent(ctx, r.catalog, func(store kv.Reader) (protocol.CheckpointResponse, error) {
			return poollog.GetCheckpoint(store, key, request)
		})
		if err == nil || key.CanSign() {
			return response, err
		}
	}
	signedNote, err := r.findCheckpoint(ctx, request.Version)
	if err != nil {
		return response, err
	}
	return readCurrent(ctx, r.catalog, func(store kv.Reader) (protocol.CheckpointResponse, error) {
		return poollog.RelayCheckpoint(store, signedNote, request)
	})
}

// findCheckpoint returns a signed checkpoint of minVersion or later.
func (r *checkpointRelay) findCheckpoint(ctx context.Context, minVersion int64) (string, error) {
	readStored := func(store kv.Reader) (string, error) {
		if r.getSignedVersion(store) < max(0, minVersion) {
			if signedNote, isUsable := r.getUnsavedNote(store, minVersion); isUsable {
				return signedNote, nil
			}
			return "", protocol.NewError(
				protocol.CodeUnavailable,
				"%s has no signed checkpoint of version %d or later yet",
				r.catalog.client.Identity.Name,
				minVersion,
			)
		}
		return string(store.Get([]byte(signedCheckpointKey))), nil
	}
	if signedNote, err := Read(r.catalog, readStored); err == nil || r.catalog.IsLagging() {
		return signedNote, err
	}
	// After a failure, readStored reports what is missing.
	_ = r.barrier.Run(ctx, func() error {
		_, err := r.copyFromLeader(context.WithoutCancel(ctx), 0, syncTimeout)
		return err
	})
	return Read(r.catalog, readStored)
}
