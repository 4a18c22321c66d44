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

	"github.com/gofrs/flock"
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	stateFormatVersion = 1
	stateLockFile      = "reader-state.lock"
	// stateLockTimeout bounds the delay that a suspended holder of stateLockFile causes.
	stateLockTimeout  = time.Second
	stateLockInterval = 2 * time.Millisecond
	// stateAccessTimeout bounds the delay that a stalled disk causes.
	stateAccessTimeout = 10 * time.Second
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
	c.storedPrefix = c.trusted
	c.nodes.SetAddresses(rpc.ListAddresses(c.saved.Directory.StorageNodes))
	c.rpc.RecordStorageNodes(c.saved.Directory.StorageNodes)
	return nil
}

// openSavedCheckpoint accepts a key that was retired after this profile had verified the checkpoint.
func (c *Client) openSavedCheckpoint(signedNote string) (tlog.Tree, error) {
	return poollog.OpenCheckpoint(signedNote, c.rpc.Identity.PoolVerifier.WithRetiredKeys())
}

// SaveState records the newest verified version and the nodes' addresses in the profile. It tolerates
// failure, because jobs often mount their profile read-only.
func (c *Client) SaveState() {
	c.mutex.Lock()
	storedPrefix, trusted, signedNote := c.storedPrefix, c.trusted, c.saved.Checkpoint
	c.mutex.Unlock()
	c.writeState(storedPrefix, trusted, signedNote, time.Now().Add(stateLockTimeout))
}

// stateFile is the content of the state file. A missing or malformed file has the zero state and tree.
type stateFile struct {
	document []byte
	state    savedState
	tree     tlog.Tree
}

// readStateFile does not verify the signature, because the process that did may know a newer key.
func (c *Client) readStateFile() (stateFile, error) {
	document, err := os.ReadFile(c.getStatePath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return stateFile{}, err
	}
	var state savedState
	if json.Unmarshal(document, &state) == nil {
		if tree, err := poollog.ParseCheckpoint(state.Checkpoint); err == nil {
			return stateFile{document, state, tree}, nil
		}
	}
	return stateFile{document: document}, nil
}

// advanceStoredTree passes the state file's version to verifyTree, and replaces it if tree is newer.
// It returns the version that the file then holds. It holds no lock during verifyTree, which may call a node.
func (c *Client) advanceStoredTree(
	tree tlog.Tree, signedNote string, verifyTree func(tlog.Tree) error,
) (tlog.Tree, error) {
	lockDeadline := time.Now().Add(stateLockTimeout)
	stored := c.accessStateFile(tlog.Tree{}, func() tlog.Tree {
		file, _ := c.readStateFile() // writeState repeats a failed read, and logs the error.
		return file.tree
	})
	for {
		if err := verifyTree(stored); err != nil || stored.N >= tree.N {
			return stored, err
		}
		previous := stored
		stored = c.accessStateFile(previous, func() tlog.Tree {
			return c.writeState(previous, tree, signedNote, lockDeadline)
		})
		if stored == previous {
			return stored, nil // The profile is stalled or not writable.
		}
	}
}

// accessStateFile returns the result of access. It returns fallback after stateAccessTimeout,
// and at once while such an access continues, because each would block a thread.
func (c *Client) accessStateFile(fallback tlog.Tree, access func() tlog.Tree) tlog.Tree {
	if c.stalledAccessCount.Load() > 0 {
		return fallback
	}
	results := make(chan tlog.Tree, 1)
	go func() { results <- access() }()
	select {
	case stored := <-results:
		return stored
	case <-time.After(stateAccessTimeout):
	}
	c.stalledAccessCount.Add(1)
	go func() {
		<-results
		c.stalledAccessCount.Add(-1)
	}()
	return fallback
}

// writeState saves the nodes' addresses. It also saves signedNote, which proves tree, if the file holds
// no version or still holds prefix, which tree extends. It returns the version that the file then holds.
func (c *Client) writeState(prefix, tree tlog.Tree, signedNote string, lockDeadline time.Time) tlog.Tree {
	defer c.lockStateFile(lockDeadline)()
	file, err := c.readStateFile()
	state, stored := file.state, file.tree
	state.FormatVersion, state.Directory = stateFormatVersion, *c.getDirectory()
	if tree.N > stored.N && (stored == prefix || stored.N == 0) {
		state.Checkpoint, state.KeyHistory, stored = signedNote, c.rpc.Identity.GetKeyHistory(), tree
	}
	var document []byte
	if err == nil {
		document, err = json.Marshal(state)
	}
	if err == nil && !bytes.Equal(file.document, document) {
		err = durable.WriteSharedFile(c.getStatePath(), document, pki.GetKeyPath(c.rpc.Identity.Directory))
	}
	if err != nil {
		slog.Debug("client state was not saved", "error", err)
		return file.tree
	}
	return stored
}

// lockStateFile excludes other writers of the state file. It proceeds without the file lock in a read-only
// profile, on a file system without locks, and after deadline.
func (c *Client) lockStateFile(deadline time.Time) (unlock func()) {
	path := filepath.Join(c.rpc.Identity.Directory, stateLockFile)
	_ = durable.CreateSharedFile(path, pki.GetKeyPath(c.rpc.Identity.Directory)) // It usually exists.
	lock := flock.New(path, flock.SetFlag(os.O_RDONLY))
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	// TryLockContext makes no attempt after deadline.
	if isLocked, _ := lock.TryLock(); !isLocked {
		if _, err := lock.TryLockContext(ctx, stateLockInterval); err != nil {
			slog.Debug("client state was not locked", "error", err)
		}
	}
	c.stateFileMutex.Lock()
	return func() {
		c.stateFileMutex.Unlock()
		_ = lock.Close() // The lock file holds no data.
	}
}
