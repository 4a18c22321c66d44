package exchangeclient

import (
	"context"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/transport/rpc"
)

// maxSearchedEntryCount bounds the search of the pool log for a table without a consensus model.
const maxSearchedEntryCount = 256 * protocol.PageSize

// DownloadOtherBatches returns one accepted file of a revision of table from each of up to maxCount other sites.
// They are sources of the newest consensus model, or without one the newest unrecalled batches.
func (c *Client) DownloadOtherBatches(
	ctx context.Context, table string, revision protocol.SchemaRevision, maxCount int,
) (files [][]byte, _ error) {
	if _, err := c.GetDirectory(ctx); err != nil {
		return nil, err
	}
	sourceIndexes, err := c.listModelSources(ctx, table, maxCount)
	if err != nil {
		return nil, err
	}
	seenSites := []string{c.RPC.Identity.Name}
	for _, index := range slices.Backward(sourceIndexes) {
		entry, err := c.getEntry(ctx, index)
		if err != nil {
			return nil, err
		}
		if slices.Contains(seenSites, entry.Site) || entry.Revision != revision {
			continue
		}
		file, err := c.nodes.DownloadEntry(ctx, entry, nil)
		if err != nil {
			return nil, err
		}
		seenSites = append(seenSites, entry.Site)
		files = append(files, file)
		if len(files) == maxCount {
			break
		}
	}
	return files, nil
}

func (c *Client) listModelSources(ctx context.Context, table string, siteCount int) ([]int64, error) {
	latest, err := rpc.CallLeader(ctx, c.RPC, protocol.GetLatest, protocol.LatestRequest{})
	if err != nil {
		return nil, err
	}
	tree, err := poollog.OpenCheckpoint(latest.Note, c.RPC.Identity.PoolVerifier)
	if err != nil {
		return nil, err
	}
	logIndex, err := rpc.CallLeader(
		ctx,
		c.RPC,
		protocol.GetLogIndex,
		protocol.LogIndexRequest{Table: table, Version: tree.N},
	)
	if err != nil {
		return nil, err
	}
	if logIndex.ModelIndex < 0 {
		return c.listNewestBatches(ctx, table, tree.N, siteCount)
	}
	model, err := c.getEntry(ctx, logIndex.ModelIndex)
	if err != nil {
		return nil, err
	}
	return model.SourceIndexes, nil
}

// listNewestBatches returns the index of the newest unrecalled batch of each of up to siteCount other sites.
func (c *Client) listNewestBatches(
	ctx context.Context, table string, version int64, siteCount int,
) (indexes []int64, _ error) {
	seenSites := []string{c.RPC.Identity.Name}
	var recalls []*protocol.Entry
	for end := version; end > max(version-maxSearchedEntryCount, 0) && len(indexes) < siteCount; {
		start := (end - 1) / protocol.PageSize * protocol.PageSize
		page, err := rpc.CallLeader(ctx, c.RPC, protocol.GetPage, protocol.PageRequest{Version: version, Start: start})
		if err != nil {
			return nil, err
		}
		for offset, leaf := range slices.Backward(page.Leaves) {
			entry, err := poollog.ParseLeaf(leaf, start+int64(offset))
			if err != nil {
				return nil, err
			}
			if entry.Kind == protocol.EntryRecall {
				recalls = append(recalls, entry)
			} else if entry.Kind == protocol.EntryBatch && entry.Table == table && len(indexes) < siteCount &&
				!slices.Contains(seenSites, entry.Site) && !slices.ContainsFunc(recalls, entry.IsRecalledBy) {
				seenSites = append(seenSites, entry.Site)
				indexes = append(indexes, entry.Index)
			}
		}
		end = start
	}
	return indexes, nil
}

func (c *Client) getEntry(ctx context.Context, index int64) (*protocol.Entry, error) {
	page, err := rpc.CallLeader(ctx, c.RPC, protocol.GetPage, protocol.PageRequest{Version: index + 1, Start: index})
	if err != nil {
		return nil, err
	}
	if len(page.Leaves) != 1 {
		return nil, fmt.Errorf("received %d leaves for entry %d; expected 1", len(page.Leaves), index)
	}
	return poollog.ParseLeaf(page.Leaves[0], index)
}
