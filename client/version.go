package client

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

const maxPrefetchedPageCount = 16

// Version is an immutable state of the pool: the first Number entries of its log.
type Version struct {
	Number int64 `json:"version"`
	// RootHash is the base64 Merkle root. With the pool ID and Number, it cites the version.
	RootHash string `json:"root_hash"`
	// Checkpoint is the exchange's signed statement of the above or, if CheckpointProof is set, of a later version.
	Checkpoint string `json:"checkpoint"`
	// CheckpointProof is the RFC 6962 proof that the version of Checkpoint extends this one.
	CheckpointProof tlog.TreeProof `json:"checkpoint_proof,omitempty"`

	client *Client
	tree   tlog.Tree
}

// page is a verified prefix of one page of the log. Versions are prefixes of each other, so all
// of them share it. It is immutable.
type page struct {
	// entries decodes each leaf on first use, because a sampling job reads few of a page's entries.
	entries    []func() (*Entry, error)
	leafHashes []tlog.Hash
}

// GetEntry returns the entry at index, which is below Number. The caller must not modify it.
func (v *Version) GetEntry(ctx context.Context, index int64) (*Entry, error) {
	if index < 0 || index >= v.Number {
		return nil, protocol.NewError(protocol.CodeNotFound, "version %d has no entry %d", v.Number, index)
	}
	pageIndex := index / protocol.PageSize
	offset := int(index % protocol.PageSize)
	cached, isCached := v.client.pages.Get(pageIndex)
	if !isCached {
		cached = new(page)
	}
	if offset >= len(cached.entries) {
		var err error
		if cached, err = v.extendPage(ctx, pageIndex, cached); err != nil {
			return nil, err
		}
		v.client.pages.Add(pageIndex, cached)
	}
	return cached.entries[offset]()
}

// extendPage downloads only the entries that follow prefix.
func (v *Version) extendPage(ctx context.Context, pageIndex int64, prefix *page) (*page, error) {
	request := protocol.PageRequest{Version: v.Number, Start: pageIndex*protocol.PageSize + int64(len(prefix.entries))}
	response, err := callCacheOrStorage(ctx, v.client, protocol.GetPage, request)
	if err != nil {
		return nil, fmt.Errorf("read the log of version %d: %w", v.Number, err)
	}
	extended := &page{slices.Clip(prefix.entries), slices.Clip(prefix.leafHashes)}
	for offset, leaf := range response.Leaves {
		parseEntry := func() (*Entry, error) { return poollog.ParseLeaf(leaf, request.Start+int64(offset)) }
		extended.entries = append(extended.entries, sync.OnceValues(parseEntry))
		extended.leafHashes = append(extended.leafHashes, tlog.RecordHash([]byte(leaf)))
	}
	if err := poollog.VerifyPage(v.tree, pageIndex, extended.leafHashes, response.Proof); err != nil {
		return nil, newVerificationError(err)
	}
	return extended, nil
}

// GetEntries is GetEntry for scattered indexes. It downloads no whole page.
func (v *Version) GetEntries(ctx context.Context, indexes []int64) ([]*Entry, error) {
	return lookUpAll(indexes, func(chunk []int64) ([]*Entry, error) {
		proven, err := callCacheOrStorage(
			ctx,
			v.client,
			protocol.GetEntries,
			protocol.EntriesRequest{Version: v.Number, Indexes: chunk},
		)
		if err != nil {
			return nil, fmt.Errorf("read the log of version %d: %w", v.Number, err)
		}
		entries := make([]*Entry, min(len(proven), len(chunk)))
		for offset := range entries {
			if entries[offset], err = poollog.VerifyEntry(v.tree, chunk[offset], proven[offset]); err != nil {
				return nil, newVerificationError(err)
			}
		}
		return entries, nil
	})
}

// lookUpAll repeats lookUp, which may answer only a prefix of its keys, until each key has its result.
func lookUpAll[Result any](keys []int64, lookUp func([]int64) ([]Result, error)) ([]Result, error) {
	results := make([]Result, 0, len(keys))
	for len(results) < len(keys) {
		chunk := keys[len(results):min(len(keys), len(results)+protocol.MaxLookupCount)]
		found, err := lookUp(chunk)
		if err != nil {
			return nil, err
		}
		if len(found) == 0 || len(found) > len(chunk) {
			return nil, newVerificationError(fmt.Errorf("received %d results for %d keys", len(found), len(chunk)))
		}
		results = append(results, found...)
	}
	return results, nil
}

// ListEntries yields the entries from index start on. It ends after the first error.
func (v *Version) ListEntries(ctx context.Context, start int64) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		prefetchedEnd := start
		for index := start; index < v.Number; index++ {
			if index >= prefetchedEnd && index > start && index%protocol.PageSize == 0 {
				// The read-ahead grows, so that a caller who stops early wastes little.
				prefetchedEnd = min(v.Number, index+min(index-start, maxPrefetchedPageCount*protocol.PageSize))
				if err := v.prefetchPages(ctx, index, prefetchedEnd); err != nil {
					yield(nil, err)
					return
				}
			}
			if entry, err := v.GetEntry(ctx, index); !yield(entry, err) || err != nil {
				return
			}
		}
	}
}

// prefetchPages concurrently downloads and decodes the entries from start to end.
func (v *Version) prefetchPages(ctx context.Context, start, end int64) error {
	var fetches errgroup.Group
	for index := start; index < end; index += protocol.PageSize {
		fetches.Go(func() (err error) {
			for next := index; next < min(index+protocol.PageSize, end) && err == nil; next++ {
				_, err = v.GetEntry(ctx, next)
			}
			return err
		})
	}
	return fetches.Wait()
}
