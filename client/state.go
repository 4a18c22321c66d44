package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"cirrus.example/cirrus/internal/durable"
	"cirrus.example/cirrus/internal/poollog"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/rpc"
	"cirrus.example/cirrus/internal/schema"
)

const (
	stateFormatVersion       = 1
	directoryRefreshInterval = time.Minute
	openTimeout              = 500 * time.Millisecond
)

// savedState is what a client keeps between runs: enough to read without coordinators, and to
// notice a pool that was rolled back.
type savedState struct {
	FormatVersion int                `json:"format_version"`
	Checkpoint    string             `json:"checkpoint"`
	Directory     protocol.Directory `json:"directory"`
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
		c.trusted, err = poollog.OpenCheckpoint(c.saved.Checkpoint, c.rpc.Identity.PoolVerifier)
	}
	if err != nil {
		return fmt.Errorf("load %s: %w", c.getStatePath(), err)
	}
	c.nodes.SetAddresses(rpc.ListAddresses(c.saved.Directory.StorageNodes))
	return nil
}

// saveState tolerates failure, because jobs often mount their profile read-only.
func (c *Client) saveState() {
	c.mutex.Lock()
	state, trusted := c.saved, c.trusted
	c.mutex.Unlock()
	// Another process with this profile may have saved a newer checkpoint.
	stored, _ := os.ReadFile(c.getStatePath())
	var storedState savedState
	if json.Unmarshal(stored, &storedState) == nil {
		if tree, err := poollog.OpenCheckpoint(storedState.Checkpoint, c.rpc.Identity.PoolVerifier); err == nil && tree.N > trusted.N {
			state.Checkpoint = storedState.Checkpoint
		}
	}
	document, err := json.Marshal(state)
	if err == nil && !bytes.Equal(stored, document) {
		err = durable.WriteFile(c.getStatePath(), document)
	}
	if err != nil {
		slog.Debug("client state was not saved", "error", err)
	}
}

// waitUntilOpened lets a call reuse the connection on which the first one found the leader.
// Concurrent calls would each pay for two TLS handshakes, and hundreds of jobs may start at once.
func (c *Client) waitUntilOpened(ctx context.Context) {
	select {
	case <-c.opened.Done():
	case <-ctx.Done():
	}
}

func (c *Client) maintainDirectory(ctx context.Context, finishOpening func()) {
	for {
		// The jitter keeps jobs that started together from asking together.
		interval := directoryRefreshInterval/2 + rand.N(directoryRefreshInterval)
		if _, err := c.refreshDirectory(ctx); err != nil {
			interval = time.Second
		}
		finishOpening()
		if rpc.Sleep(ctx, interval) != nil {
			return
		}
	}
}

// refreshDirectory returns the last known tables and storage nodes even with an error.
func (c *Client) refreshDirectory(ctx context.Context) (protocol.Directory, error) {
	directory, err := c.rpc.GetDirectory(ctx, 0)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		c.saved.Directory = protocol.Directory{StorageNodes: directory.StorageNodes, Tables: directory.Tables}
		c.nodes.SetAddresses(rpc.ListAddresses(directory.StorageNodes))
	}
	return c.saved.Directory, err
}

// ListTables returns the names of the registered tables.
func (c *Client) ListTables(ctx context.Context) ([]string, error) {
	directory, err := c.refreshDirectory(ctx)
	names := make([]string, len(directory.Tables))
	for index, table := range directory.Tables {
		names[index] = table.Name
	}
	return names, err
}

// GetSchema returns the schema of table that the alliance registered. A schema never changes.
func (c *Client) GetSchema(ctx context.Context, table string) (*Schema, error) {
	c.waitUntilOpened(ctx)
	c.mutex.Lock()
	directory := c.saved.Directory
	c.mutex.Unlock()
	found, err := directory.FindTable(table)
	if err != nil {
		if directory, err = c.refreshDirectory(ctx); err == nil {
			found, err = directory.FindTable(table)
		}
	}
	if err != nil {
		return nil, err
	}
	return schema.Parse([]byte(found.Schema))
}
