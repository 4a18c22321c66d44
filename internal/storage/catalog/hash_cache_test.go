package catalog

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

func appendEntries(store kv.ReadWriter, site string, entryCount int) {
	for range entryCount {
		poollog.AppendEntry(store, &protocol.Entry{Kind: protocol.EntryBatch, Site: site})
	}
}

type countingReader struct {
	kv.Reader
	getCount int
}

func (r *countingReader) Get(key []byte) []byte {
	r.getCount++
	return r.Reader.Get(key)
}

func TestCachedProofsAreEqualAndARepeatReadsNoHash(t *testing.T) {
	const version = cachedHashCount/2 + 1000 // Some hashes share a slot.
	memory := kv.NewMemory()
	appendEntries(memory, "a", version)
	counter := &countingReader{Reader: memory}
	reader := cachingReader{counter, new(hashCache), 1}
	for index := int64(0); index < version; index += 7 {
		request := protocol.EntriesRequest{Version: version, Indexes: []int64{index}}
		expected, err := poollog.ProveEntries(memory, request)
		require.NoError(t, err)
		actual, err := poollog.ProveEntries(reader, request)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for range 2 {
		counter.getCount = 0
		_, err := poollog.ProveEntries(reader, protocol.EntriesRequest{Version: version, Indexes: []int64{12_345}})
		require.NoError(t, err)
	}
	require.Equal(t, 2, counter.getCount, "the version and the leaf")
}

func TestCatalogServesNoHashOfAFailedUpdateOrADiscardedLog(t *testing.T) {
	const version = 21
	catalog, err := Open(t.TempDir(), nil, nil, nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, catalog.Close()) }()
	getTree := func(store kv.Reader) (tlog.Tree, error) { return poollog.GetTree(store, version) }
	for _, site := range []string{"a", "b"} {
		require.Error(t, catalog.index.Update(func(store kv.ReadWriter) error {
			appendEntries(store, "failed", version)
			return errors.New("failure")
		}))
		var expected tlog.Tree
		require.NoError(t, catalog.index.Update(func(store kv.ReadWriter) (err error) {
			appendEntries(store, site, version)
			expected, err = getTree(store)
			return err
		}))
		for range 2 {
			actual, err := Read(catalog, getTree)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		catalog.discardContent()
	}
}
