package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	stateFormatVersion           = 1
	stateSynchronizationInterval = time.Second
	// backgroundProofTimeout outlasts several failovers. No read waits for it.
	backgroundProofTimeout = 15 * time.Second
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
	c.profileTree = c.trusted
	c.nodes.SetAddresses(rpc.ListAddresses(c.saved.Directory.StorageNodes))
	c.rpc.RecordStorageNodes(c.saved.Directory.StorageNodes)
	return nil
}

// discardReplacedState clears state if a join has replaced its key history by another branch. It keeps a
// checkpoint that a key of the current history signs, so a rollback behind that is still detected.
func (c *Client) discardReplacedState(state *savedState) {
	history := state.KeyHistory
	if len(history) == 0 {
		// Release 0.5.0 saves no key_history.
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
func (c *Client) readStateFile() (file stateFile) {
	var err error
	if file.document, err = os.ReadFile(c.getStatePath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return stateFile{readError: err}
	}
	if json.Unmarshal(file.document, &file.state) != nil {
		return stateFile{}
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

// SaveState records the newest verified version and the nodes' addresses in the profile. If another process has
// saved an older version meanwhile, it waits up to 2 seconds for a consistency proof, and keeps that version
// without one. It tolerates failure, because jobs often mount their profile read-only.
func (c *Client) SaveState() { c.saveState(context.Background(), optionalCallTimeout) }

func (c *Client) saveState(ctx context.Context, proofTimeout time.Duration) {
	c.mutex.Lock()
	state, trusted, provenTree, lostRestoreID := c.saved, c.trusted, c.profileTree, c.lostRestoreID
	c.mutex.Unlock()
	file := c.readStateFile()
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	for file.readError == nil && file.tree != provenTree && file.tree.N <= trusted.N &&
		c.verifyProfileTree(ctx, file.tree, trusted) {
		provenTree = file.tree
		// Another process may have saved during the proof.
		file = c.readStateFile()
	}
	if file.readError != nil {
		slog.Debug("client state was not saved", "error", file.readError)
		return
	}
	replacesCheckpoint := !file.isUnverified && file.tree == provenTree && file.tree.N <= trusted.N
	if !replacesCheckpoint {
		state.Checkpoint = file.state.Checkpoint
	}
	isLost := file.state.Directory.IsRestoring && file.state.Directory.RestoreID == lostRestoreID
	if file.state.Directory.Revision > state.Directory.Revision && !isLost {
		state.Directory = file.state.Directory
	}
	state.KeyHistory = c.rpc.Identity.GetKeyHistory()
	document, err := json.Marshal(state)
	if err == nil && !bytes.Equal(file.document, document) {
		err = durable.WriteSharedFile(c.getStatePath(), document, pki.GetKeyPath(c.rpc.Identity.Directory))
	}
	if err != nil {
		slog.Debug("client state was not saved", "error", err)
	} else if replacesCheckpoint {
		c.setProfileTree(trusted, trusted)
	}
}

// maintainState calls synchronizeState until ctx ends.
func (c *Client) maintainState(ctx context.Context) {
	for rpc.Sleep(ctx, stateSynchronizationInterval) == nil {
		c.synchronizeState(ctx)
	}
}

// synchronizeState saves a version that is newer than the state file's, or else verifies the file's.
// It holds no mutex of the client while it waits for the disk or a proof.
func (c *Client) synchronizeState(ctx context.Context) {
	file := c.readStateFile()
	c.mutex.Lock()
	trusted, provenTree, isForked := c.trusted, c.profileTree, c.forkError != nil
	c.mutex.Unlock()
	if isForked || file.isUnverified || file.readError != nil {
		return
	}
	if file.tree.N < trusted.N {
		c.saveState(ctx, backgroundProofTimeout)
	} else if file.tree != provenTree {
		ctx, cancel := context.WithTimeout(ctx, backgroundProofTimeout)
		defer cancel()
		c.verifyProfileTree(ctx, file.tree, trusted)
	}
}

// verifyProfileTree reports whether stored is proven consistent with trusted. It records that result, or a fork.
func (c *Client) verifyProfileTree(ctx context.Context, stored, trusted tlog.Tree) bool {
	err := c.proveConsistency(ctx, stored, trusted)
	switch {
	case err == nil:
		c.setProfileTree(stored, trusted)
	case errors.Is(err, ErrVerification):
		err = fmt.Errorf("compare version %d with version %d in %s: %w", trusted.N, stored.N, c.getStatePath(), err)
		slog.Error("the pool has forked, so this client opens no further version", "error", err)
		c.mutex.Lock()
		c.forkError = err
		c.mutex.Unlock()
	default:
		slog.Debug("the saved checkpoint has no consistency proof", "error", err)
	}
	return err == nil
}

// setProfileTree records that stored is consistent with trusted, a current or earlier value of c.trusted.
func (c *Client) setProfileTree(stored, trusted tlog.Tree) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Two extensions of trusted need not be consistent with each other.
	if stored.N <= trusted.N || c.trusted == trusted {
		c.profileTree = stored
	}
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
	return proofError
}

func newForkError(first, second tlog.Tree) error {
	return newVerificationError(
		fmt.Errorf("version %d has two signed root hashes, %s and %s", first.N, first.Hash, second.Hash))
}
