package worker

import (
	"errors"
	"slices"

	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// maxCopySize ends a response with votes.
const maxCopySize = 4 << 20

var errCacheFull = errors.New("the cache of votes cannot be written, or its disk is nearly full")

// VoteDirectory is the storage node's access to a Job.CacheDirectory, which a fit may be using.
type VoteDirectory string

func (d VoteDirectory) openCache() *cache {
	return &cache{directory: string(d), reservedSpace: cacheReservedSpace}
}

// ListKeys serves protocol.ListVotes.
func (d VoteDirectory) ListKeys() []digest.Digest { return d.openCache().listKeys() }

// ReadVotes serves protocol.GetVotes.
func (d VoteDirectory) ReadVotes(keys []digest.Digest) protocol.CachedVotes {
	return d.openCache().readEntries(keys, maxCopySize)
}

// WriteVotes stops at the first vote that it cannot store.
func (d VoteDirectory) WriteVotes(votes protocol.CachedVotes) error {
	entries := d.openCache()
	for _, vote := range votes {
		if !entries.writeEntry(vote.Key, vote.Content) {
			return errCacheFull
		}
	}
	return nil
}

// CopyVotes adds those of keys that d lacks. readVotes is another node's ReadVotes.
func (d VoteDirectory) CopyVotes(
	keys []digest.Digest, readVotes func([]digest.Digest) (protocol.CachedVotes, error),
) error {
	isHeld := newKeySet(d.ListKeys())
	keys = slices.DeleteFunc(slices.Clone(keys), func(key digest.Digest) bool { return isHeld[key] })
	for len(keys) > 0 {
		votes, err := readVotes(keys)
		if err != nil || len(votes) == 0 {
			return err
		}
		if err := d.WriteVotes(votes); err != nil {
			return err
		}
		keys = keys[max(slices.Index(keys, votes[len(votes)-1].Key), 0)+1:]
	}
	return nil
}

// KeepVotes removes every vote but those of keys.
func (d VoteDirectory) KeepVotes(keys []digest.Digest) {
	entries := d.openCache()
	for _, key := range keys {
		entries.usedNames.Store(key.String(), true)
	}
	entries.removeUnused()
}
