package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/pki"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const stateFormatVersion = 1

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
	state := c.saved
	trusted := c.trusted
	c.mutex.Unlock()
	// Another process with this profile may have saved a newer checkpoint.
	stored, _ := os.ReadFile(c.getStatePath())
	var storedState savedState
	if json.Unmarshal(stored, &storedState) == nil {
		c.rpc.RecordKeyHistory(storedState.KeyHistory)
		tree, err := c.openSavedCheckpoint(storedState.Checkpoint)
		if err == nil && tree.N > trusted.N {
			state.Checkpoint = storedState.Checkpoint
		}
	}
	state.KeyHistory = c.rpc.Identity.GetKeyHistory()
	document, err := json.Marshal(state)
	if err == nil && !bytes.Equal(stored, document) {
		err = durable.WriteSharedFile(c.getStatePath(), document, pki.GetKeyPath(c.rpc.Identity.Directory))
	}
	if err != nil {
		slog.Debug("client state was not saved", "error", err)
	}
}
