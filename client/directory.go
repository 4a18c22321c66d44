package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/base/idle"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
	"cirrus.example/cirrus/internal/transport/transfer"
)

const (
	directoryRefreshInterval = time.Minute
	directoryTimeout         = 2 * time.Second
	// coordinatorStagger is the time after which the next coordinator is asked too.
	coordinatorStagger = 100 * time.Millisecond
	// minLookupInterval bounds the load of readers on the coordinators while the storage nodes are down.
	minLookupInterval = time.Second
	// slowCallTime is the time after which a call suggests that the storage nodes have changed. It exceeds a long poll.
	slowCallTime = protocol.PollTimeout + time.Second
)

// callStorage makes a call at any storage node. A member runs the cache, and could forge the answer.
func callStorage[Request, Response any](
	ctx context.Context, c *Client, endpoint protocol.Endpoint[Request, Response], request Request,
) (Response, error) {
	return runTransfer(
		ctx,
		c,
		func() (Response, error) { return transfer.CallStorage(ctx, c.nodes, endpoint, request) },
	)
}

// callCacheOrStorage makes a call whose answer the caller verifies.
func callCacheOrStorage[Request, Response any](
	ctx context.Context, c *Client, endpoint protocol.Endpoint[Request, Response], request Request,
) (Response, error) {
	return runTransfer(ctx, c, func() (Response, error) { return transfer.CallAny(ctx, c.nodes, endpoint, request) })
}

// runTransfer looks for new storage nodes while call is slow.
func runTransfer[Result any](ctx context.Context, c *Client, call func() (Result, error)) (result Result, _ error) {
	if len(c.getDirectory().StorageNodes) == 0 {
		if err := c.waitForAddresses(ctx); err != nil {
			return result, err
		}
	}
	timer := time.AfterFunc(slowCallTime, c.requestLookup)
	defer timer.Stop()
	result, err := call()
	if err != nil && ctx.Err() != nil {
		return result, errors.Join(classifyFailure(err), ctx.Err())
	}
	return result, classifyFailure(err)
}

// waitForAddresses serves a profile that has not been used yet.
func (c *Client) waitForAddresses(ctx context.Context) error {
	_, err := rpc.RetryTransient(ctx, func(ctx context.Context) (any, error) {
		_, err, _ := c.addressCalls.Do("", func() (any, error) {
			if len(c.getDirectory().StorageNodes) > 0 {
				return nil, nil
			}
			err := c.askCoordinators(context.WithoutCancel(ctx))
			if protocol.IsTransient(err) && c.rpc.Identity.Cache != "" &&
				c.askCache(context.WithoutCancel(ctx)) == nil {
				return nil, nil
			}
			return nil, err
		})
		return nil, err
	})
	return classifyFailure(err)
}

// askCache takes only addresses from the cache, because a storage node proves its role in the TLS handshake.
func (c *Client) askCache(ctx context.Context) error {
	ctx, cancel := idle.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	directory, err := transfer.CallAny(ctx, c.nodes, protocol.GetReaderDirectory, protocol.ReaderDirectoryRequest{})
	if err != nil {
		return err
	}
	nodes := transfer.NewNodes(c.rpc)
	defer nodes.Close()
	nodes.SetAddresses(rpc.ListAddresses(directory.StorageNodes))
	directory, err = transfer.CallStorage(ctx, nodes, protocol.GetReaderDirectory, protocol.ReaderDirectoryRequest{})
	if err == nil {
		c.installDirectory(directory)
	}
	return err
}

// SaveAddresses records the storage nodes in a new profile, so that its first read needs no coordinator.
func SaveAddresses(ctx context.Context, profileDirectory string) error {
	c, err := Open(profileDirectory)
	if err != nil {
		return err
	}
	defer c.Close()
	return c.waitForAddresses(ctx)
}

// askCoordinators installs the directory of the first coordinator that answers. It need not be the leader.
func (c *Client) askCoordinators(ctx context.Context) (err error) {
	ctx, cancel := idle.WithTimeout(ctx, directoryTimeout)
	defer cancel()
	addresses := c.rpc.GetCoordinators()
	results := make(chan error, len(addresses))
	for order, index := range rand.Perm(len(addresses)) {
		go func() {
			if err := rpc.Sleep(ctx, time.Duration(order)*coordinatorStagger); err != nil {
				results <- err
				return
			}
			directory, err := rpc.Call(
				ctx,
				c.rpc,
				addresses[index],
				protocol.GetReaderDirectory,
				protocol.ReaderDirectoryRequest{},
			)
			if err == nil {
				c.installDirectory(directory)
			}
			results <- err
		}()
	}
	for range addresses {
		// Only the leader refuses a member.
		err = <-results
		if !protocol.IsTransient(err) {
			break
		}
	}
	return err
}

func (c *Client) requestLookup() {
	select {
	case c.lookupRequests <- struct{}{}:
	default:
	}
}

// runLookups asks the coordinators for new storage nodes, whenever the known ones fail or are slow.
func (c *Client) runLookups(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.lookupRequests:
			_ = c.askCoordinators(ctx) // A transfer that still fails requests another lookup.
			_ = rpc.Sleep(ctx, minLookupInterval+rand.N(minLookupInterval))
		}
	}
}

// maintainDirectory asks a storage node now and then.
func (c *Client) maintainDirectory(ctx context.Context) {
	for ctx.Err() == nil {
		var err error
		if len(c.getDirectory().StorageNodes) > 0 {
			callContext, cancel := idle.WithTimeout(ctx, directoryTimeout)
			err = c.refreshDirectory(callContext, protocol.ReaderDirectoryRequest{})
			cancel()
		}
		// The jitter keeps jobs that started together from asking together.
		interval := directoryRefreshInterval/2 + rand.N(directoryRefreshInterval)
		if protocol.IsTransient(err) {
			c.requestLookup()
			interval = time.Second
		}
		_ = rpc.Sleep(ctx, interval)
	}
}

func (c *Client) refreshDirectory(ctx context.Context, request protocol.ReaderDirectoryRequest) error {
	directory, err := callStorage(ctx, c, protocol.GetReaderDirectory, request)
	if err == nil {
		c.installDirectory(directory)
	}
	return err
}

// installDirectory ignores the older copy of a node that lags, or was removed.
func (c *Client) installDirectory(directory protocol.Directory) {
	c.rpc.RecordKeyHistory(directory.KeyHistory)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if directory.Revision <= c.saved.Directory.Revision {
		return
	}
	directory.KeyHistory = nil // The profile holds it.
	c.saved.Directory = directory
	c.nodes.SetAddresses(rpc.ListAddresses(directory.StorageNodes))
	c.rpc.RecordCoordinators(directory.Coordinators)
	c.rpc.RecordStorageNodes(directory.StorageNodes)
}

func (c *Client) getDirectory() *protocol.Directory {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return new(c.saved.Directory)
}

// ListTables returns the names of the registered tables. With an error, it returns those that it last knew.
func (c *Client) ListTables(ctx context.Context) ([]string, error) {
	if err := c.refreshDirectory(ctx, protocol.ReaderDirectoryRequest{IsCurrent: true}); err != nil {
		return c.listKnownTables(), fmt.Errorf("list the tables: %w", err)
	}
	return c.listKnownTables(), nil
}

// ListTables returns the names of tables that include those of the version. It needs no coordinator.
func (v *Version) ListTables(ctx context.Context) ([]string, error) {
	directory, err := runTransfer(ctx, v.client, func() (protocol.Directory, error) {
		return v.client.nodes.GetDirectoryOfVersion(ctx, v.Number)
	})
	if err != nil {
		return nil, fmt.Errorf("list the tables of version %d: %w", v.Number, err)
	}
	v.client.installDirectory(directory)
	return v.client.listKnownTables(), nil
}

func (c *Client) listKnownTables() []string {
	names := []string{}
	for _, table := range c.getDirectory().Tables {
		names = append(names, table.Name)
	}
	return names
}

// findTables returns the names that isMatch accepts. It refreshes the directory only while there is none.
func (c *Client) findTables(ctx context.Context, isMatch func(name string) bool) ([]string, error) {
	// Only the last refresh needs a leader.
	for attempt := 0; ; attempt++ {
		names := slices.DeleteFunc(c.listKnownTables(), func(name string) bool { return !isMatch(name) })
		if len(names) > 0 || attempt == 2 {
			return names, nil
		}
		if err := c.refreshDirectory(ctx, protocol.ReaderDirectoryRequest{IsCurrent: attempt == 1}); err != nil {
			return nil, err
		}
	}
}

// ResolveTableName returns the table with that name, or else the only one whose name differs from it in case.
func (c *Client) ResolveTableName(ctx context.Context, name string) (string, error) {
	names, err := c.findTables(ctx, func(candidate string) bool { return strings.EqualFold(candidate, name) })
	switch {
	case err != nil:
		return "", fmt.Errorf("find table %.80q: %w", name, err)
	case len(names) == 1:
		return names[0], nil
	}
	_, err = c.getDirectory().FindTable(name)
	return name, err
}
