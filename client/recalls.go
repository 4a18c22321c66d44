package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// describeSelection asks a storage node that has the latest version, because one that no longer follows the
// ledger would omit the newest recalls. Without a leader, it asks any node and logs a warning.
func (v *View) describeSelection(ctx context.Context) (protocol.BatchDescription, error) {
	c := v.Version.client
	request := protocol.DescriptionRequest{
		BatchSelection: v.batches, MaxBatchCount: v.MaxBatchCount, AcceptsRevisions: true,
	}
	latest, err := c.getLatestIfAvailable(ctx)
	if err == nil {
		request.MinLogSize = latest.Number
		var description protocol.BatchDescription
		optionalContext, cancel := withOptionalTimeout(ctx, latestRecallsTimeout)
		description, err = callStorage(optionalContext, c, protocol.DescribeBatches, request)
		cancel()
		if !errors.Is(err, ErrUnavailable) {
			v.minLogSize = latest.Number
			return description, err
		}
	}
	request.MinLogSize = 0
	description, descriptionError := callStorage(ctx, c, protocol.DescribeBatches, request)
	if descriptionError == nil {
		c.unknownRecallWarning.Do(func() {
			slog.Warn("the latest version is unknown, so a recent recall may not be reported", "cause", err)
		})
	}
	return description, descriptionError
}

// getRecalls returns the entries at the sorted indexes, which may lie after the version.
func (v *Version) getRecalls(ctx context.Context, indexes []int64) ([]*Entry, error) {
	containedCount, _ := slices.BinarySearch(indexes, v.Number)
	contained, err := v.GetEntries(ctx, indexes[:containedCount])
	if err != nil || containedCount == len(indexes) {
		return contained, err
	}
	later, err := v.client.getLaterRecalls(ctx, indexes[containedCount:])
	return append(contained, later...), err
}

// getLaterRecalls returns recalls that change no row of the caller's version. After a key rotation, only a
// coordinator can sign the newest of them. If none has, it takes a storage node's entries without a proof.
func (c *Client) getLaterRecalls(ctx context.Context, indexes []int64) ([]*Entry, error) {
	number := slices.Max(indexes) + 1
	optionalContext, cancel := withOptionalTimeout(ctx, optionalCallTimeout)
	containing, err := c.openKnownVersion(optionalContext, number)
	cancel()
	if err == nil {
		return containing.GetEntries(ctx, indexes)
	}
	if !errors.Is(err, ErrUnavailable) {
		return nil, err
	}
	return lookUpAll(indexes, func(chunk []int64) ([]*Entry, error) {
		found, err := callStorage(ctx, c, protocol.GetEntries, protocol.EntriesRequest{Version: number, Indexes: chunk})
		if err != nil {
			return nil, fmt.Errorf("read the recalls of version %d: %w", number, err)
		}
		entries := make([]*Entry, min(len(found), len(chunk)))
		for offset := range entries {
			if entries[offset], err = poollog.ParseLeaf(found[offset].Leaf, chunk[offset]); err != nil {
				return nil, err
			}
		}
		return entries, nil
	})
}
