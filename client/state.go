package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/profilestore"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	stateFormatVersion = 1
	// commitTimeout outlasts several failovers.
	commitTimeout     = 15 * time.Second
	stateLockTimeout  = time.Second
	stateLockInterval = 5 * time.Millisecond
)

// savedState is what a client keeps between runs: enough to read without coordinators, and to
// notice a pool that was rolled back.
type savedState struct {
	FormatVersion int                `json:"format_version"`
	Checkpoint    string             `json:"checkpoint"`
	Directory     protocol.Directory `json:"directory"`
	// KeyHistory includes the key that signed Checkpoint. The profile's own history is a separate file, whose
	// write may have failed, or may follow another process's read.
	KeyHistory protocol.KeyHistory `json:"key_history,omitempty"`
}

func (c *Client) getStatePath() string {
	return filepath.Join(c.rpc.Identity.Directory, filepath.Base(c.GetPoolID())+".state.json")
}

func (c *Client) loadState() error {
	err := c.loadProfileState()
	if err == nil {
		c.loadFallbackState()
	}
	return err
}

func (c *Client) loadProfileState() error {
	c.saved.FormatVersion = stateFormatVersion
	document, err := os.ReadFile(c.getStatePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = json.Unmarshal(document, &c.saved)
	}
	if err == nil && c.saved.FormatVersion != stateFormatVersion {
		err = fmt.Errorf("format_version is %d; expected %d", c.saved.FormatVersion, stateFormatVersion)
	}
	if err == nil {
		c.discardReplacedState(&c.saved)
	}
	if err == nil && c.saved.Checkpoint != "" {
		c.trusted, err = c.openSavedCheckpoint(c.saved.Checkpoint)
		if err != nil {
			c.rpc.RecordKeyHistory(c.saved.KeyHistory)
			c.trusted, err = c.openSavedCheckpoint(c.saved.Checkpoint)
		}
	}
	if err != nil {
		return fmt.Errorf("load %s: %w", c.getStatePath(), err)
	}
	c.provenTrees[c.getStatePath()], c.committedNumber = c.trusted, c.trusted.N
	c.nodes.SetAddresses(rpc.ListAddresses(c.saved.Directory.StorageNodes))
	c.rpc.RecordStorageNodes(c.saved.Directory.StorageNodes)
	return nil
}

// discardReplacedState clears state if a join has replaced its key history by another branch. It keeps a
// checkpoint that a key of the current history signs, so a rollback behind that is still detected.
func (c *Client) discardReplacedState(state *savedState) {
	if state.Directory.IsRestoring {
		// That restore may have been lost, and its revision may exceed those of the next one.
		state.Directory.Revision = 0
	}
	history := state.KeyHistory
	if len(history) == 0 {
		// Older state files have no key_history.
		history = c.rpc.Identity.FindReplacedHistory(state.Checkpoint)
	}
	if !c.rpc.Identity.IsReplacedHistory(history) {
		return
	}
	// The directory revisions of two branches are not comparable.
	state.KeyHistory, state.Directory = nil, protocol.Directory{}
	// The profile may have keys that this process lacks.
	verifier, err := pki.LoadPoolVerifier(c.rpc.Identity.Directory)
	if err != nil || verifier.Name() != c.GetPoolID() {
		return
	}
	if _, err := poollog.OpenCheckpoint(state.Checkpoint, verifier.WithRetiredKeys()); err != nil {
		state.Checkpoint = ""
	}
}

// openSavedCheckpoint accepts a key that was retired after this profile had verified the checkpoint.
func (c *Client) openSavedCheckpoint(signedNote string) (tlog.Tree, error) {
	return poollog.OpenCheckpoint(signedNote, c.rpc.Identity.PoolVerifier.WithRetiredKeys())
}

// stateFile is the state file as one read found it. Another process with this profile may replace it at any time.
type stateFile struct {
	path     string
	document []byte
	state    savedState
	// tree is the version of state.Checkpoint. It is zero if there is none, or if isUnverified.
	tree tlog.Tree
	// isUnverified reports a checkpoint that no known key signs.
	isUnverified bool
	// readError is set if the file may exist, but its content is unknown.
	readError error
}

// readStateFile returns an empty state if the file is missing or malformed.
func (c *Client) readStateFile(path string) stateFile {
	file := stateFile{path: path}
	var err error
	if file.document, err = os.ReadFile(path); err != nil && !c.isAbsentState(path, err) {
		return stateFile{path: path, readError: err}
	}
	if json.Unmarshal(file.document, &file.state) != nil {
		return stateFile{path: path}
	}
	c.discardReplacedState(&file.state)
	c.rpc.RecordKeyHistory(file.state.KeyHistory)
	if tree, err := c.openSavedCheckpoint(file.state.Checkpoint); err == nil {
		file.tree = tree
	} else {
		file.isUnverified = file.state.Checkpoint != ""
	}
	return file
}

// commitVersion returns version once it is consistent with the profile's saved one, and is saved or older. Without
// that, a client that is killed, or another one, could accept a fork of it. See journal/saved-version.md.
func (c *Client) commitVersion(ctx context.Context, version *Version) (*Version, error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	for {
		c.mutex.Lock()
		isCommitted := version.Number <= c.committedNumber
		c.mutex.Unlock()
		if isCommitted {
			return version, nil
		}
		// Concurrent callers share one write, which a stalled disk can hold beyond any deadline.
		results := c.stateSaves.DoChan("", func() (any, error) {
			return nil, c.saveState(context.WithoutCancel(ctx), commitTimeout)
		})
		select {
		case result := <-results:
			if result.Err != nil {
				return nil, result.Err
			}
		case <-ctx.Done():
			return nil, errors.Join(protocol.NewError(protocol.CodeUnavailable,
				"version %d was not compared with %s and saved in time; its disk may be stalled, "+
					"or no storage node has the saved version", version.Number, c.getStatePath()), ctx.Err())
		}
	}
}

// SaveState records the newest verified version and the nodes' addresses in the profile. If another process has
// saved a version meanwhile, it waits up to 2 seconds for a consistency proof, and keeps that version
// without one. It tolerates failure.
func (c *Client) SaveState() {
	if err := c.saveState(context.Background(), optionalCallTimeout); err != nil {
		slog.Debug("client state was not saved", "error", err)
	}
}

// stateUpdate is the client's state at the start of a save.
type stateUpdate struct {
	state savedState
	// tree is the version of state.Checkpoint.
	tree        tlog.Tree
	provenTrees map[string]tlog.Tree
	isCommitted bool
}

// saveState compares the trusted version with those of both state files, and saves it if it is newer. It fails if
// that version is not committed, and neither file can hold it.
func (c *Client) saveState(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	c.mutex.Lock()
	update := stateUpdate{c.saved, c.trusted, maps.Clone(c.provenTrees), c.trusted.N <= c.committedNumber}
	c.mutex.Unlock()
	// All attempts share one wait for the lock.
	lockContext, cancelLock := context.WithTimeout(ctx, stateLockTimeout)
	defer cancelLock()
	// This precedes the write, which must not put a fork in the profile.
	if err := c.compareStateFile(ctx, c.readStateFile(c.fallbackStatePath), update); err != nil {
		return err
	}
	writeError, err := c.updateStateFile(ctx, lockContext, c.getStatePath(), update)
	if err == nil && writeError != nil && !update.isCommitted {
		err = c.saveFallbackState(ctx, lockContext, update, writeError)
	}
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.committedNumber = max(c.committedNumber, update.tree.N)
	return nil
}

// compareStateFile proves that file and update are consistent, unless update is committed and cannot replace file.
func (c *Client) compareStateFile(ctx context.Context, file stateFile, update stateUpdate) error {
	if file.readError != nil {
		return fmt.Errorf("compare version %d with the saved one: %w", update.tree.N, file.readError)
	}
	isNewer := file.tree.N > update.tree.N
	if file.tree == update.provenTrees[file.path] || (isNewer && update.isCommitted) {
		return nil
	}
	err := c.verifySavedTree(ctx, file, update.tree)
	if err == nil && !isNewer {
		c.recordProvenTree(update, file.path, file.tree)
	}
	return err
}

func (c *Client) recordProvenTree(update stateUpdate, path string, tree tlog.Tree) {
	update.provenTrees[path] = tree
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.provenTrees[path] = tree
}

// updateStateFile merges update into the file at path. err reports a failed comparison. Otherwise, writeError
// reports that the file holds neither the version of update nor a later one.
func (c *Client) updateStateFile(
	ctx, lockContext context.Context, path string, update stateUpdate,
) (writeError, err error) {
	for {
		file := c.readStateFile(path)
		if err = c.compareStateFile(ctx, file, update); file.readError != nil {
			return nil, err
		}
		isExtended := err == nil && file.tree.N <= update.tree.N
		writeError = c.writeState(lockContext, update.state, file, isExtended && !file.isUnverified)
		if errors.Is(writeError, errStateChanged) && isExtended {
			continue
		}
		if writeError != nil {
			slog.Debug("client state was not saved", "error", writeError)
		}
		switch {
		case err != nil || file.tree.N >= update.tree.N:
			return nil, err
		case file.isUnverified:
			return fmt.Errorf("no known key signs the version in %s", path), nil
		case writeError == nil:
			c.recordProvenTree(update, path, update.tree)
		}
		return writeError, nil
	}
}

var errStateChanged = errors.New("another process has saved the state meanwhile")

// writeState merges state into file, unless another process has replaced that.
func (c *Client) writeState(
	lockContext context.Context,
	state savedState,
	file stateFile,
	replacesCheckpoint bool,
) error {
	if !replacesCheckpoint {
		state.Checkpoint = file.state.Checkpoint
	}
	if file.state.Directory.Revision > state.Directory.Revision {
		state.Directory = file.state.Directory
	}
	state.KeyHistory = c.rpc.Identity.GetKeyHistory()
	document, err := json.Marshal(state)
	if err != nil || bytes.Equal(file.document, document) {
		return err
	}
	// The lock only narrows a race, so a suspended holder or a file system without locks stops no reader.
	lock := flock.New(filepath.Dir(file.path), flock.SetFlag(os.O_RDONLY))
	defer func() { _ = lock.Close() }()
	if isLocked, _ := lock.TryLock(); !isLocked {
		_, _ = lock.TryLockContext(lockContext, stateLockInterval)
	}
	if current := c.readStateFile(
		file.path,
	); current.readError != nil ||
		!bytes.Equal(current.document, file.document) {
		return errStateChanged
	}
	return durable.WriteSharedFile(file.path, document, profilestore.GetKeyPath(c.rpc.Identity.Directory))
}

// verifySavedTree proves that the version of file is consistent with trusted, and records a fork.
func (c *Client) verifySavedTree(ctx context.Context, file stateFile, trusted tlog.Tree) error {
	err := c.proveConsistency(ctx, file.tree, trusted)
	if err == nil {
		return nil
	}
	err = fmt.Errorf("compare version %d with version %d in %s: %w", trusted.N, file.tree.N, file.path, err)
	if errors.Is(err, ErrVerification) {
		slog.Error("the pool has forked, so this client opens no further version", "error", err)
		c.mutex.Lock()
		c.forkError = err
		c.mutex.Unlock()
	}
	return err
}

// proveConsistency takes two signed trees in either order. It returns ErrVerification only if one version has two
// signed root hashes, because a cache can forge an invalid proof.
func (c *Client) proveConsistency(ctx context.Context, older, newer tlog.Tree) error {
	if older.N > newer.N {
		older, newer = newer, older
	}
	if older.N == 0 || older == newer {
		return nil
	}
	if older.N == newer.N {
		return newForkError(older, newer)
	}
	var proofError error
	// The node may be on the branch of either tree.
	for _, pair := range [][2]tlog.Tree{{older, newer}, {newer, older}} {
		expected, known := pair[0], pair[1]
		request := protocol.CheckpointRequest{Version: expected.N, KnownVersion: known.N}
		response, err := callCacheOrStorage(ctx, c, protocol.GetCheckpoint, request)
		if err != nil {
			return err
		}
		if proofError = poollog.VerifyConsistency(older, newer, response.Proof); proofError == nil {
			return nil
		}
		actual, err := poollog.OpenVersion(response.Note, response.Prefix, c.rpc.Identity.PoolVerifier)
		if err == nil && actual.N == expected.N && actual.Hash != expected.Hash {
			return newForkError(expected, actual)
		}
	}
	return protocol.NewError(protocol.CodeUnavailable, "a node sent an invalid consistency proof: %v", proofError)
}

func newForkError(first, second tlog.Tree) error {
	return newVerificationError(
		fmt.Errorf("version %d has two signed root hashes, %s and %s", first.N, first.Hash, second.Hash))
}
