package preload

import (
	"errors"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/poolindex"
	"cirrus.example/cirrus/internal/protocol/poollog"
	"cirrus.example/cirrus/internal/storage/catalog"
	"cirrus.example/cirrus/internal/storage/index"
)

// poolIndexHeadPrefixes select the records that poolindex.Extend reads again.
var poolIndexHeadPrefixes = []string{"x1/v", "x1/t", "x1/g"}

// catalogWriter writes the catalog of one storage node up to the last chunk, and copies it to the others.
type catalogWriter struct {
	directories []string
	index       *index.Index
	output      *pairWriter
	// heads holds the pairs of poolIndexHeadPrefixes.
	heads  map[string][]byte
	chunks chan *chunk
	result chan error
}

func openCatalogWriter(state *recorder, dataDirectories map[string]string) (_ *catalogWriter, err error) {
	const maxQueuedChunkCount = 16
	w := &catalogWriter{
		heads: map[string][]byte{}, chunks: make(chan *chunk, maxQueuedChunkCount), result: make(chan error),
	}
	for _, directory := range slices.Sorted(maps.Values(dataDirectories)) {
		w.directories = append(w.directories, filepath.Join(directory, "catalog"))
		// An archive that ends with the log would never receive the history.
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, "catalog")),
			os.RemoveAll(filepath.Join(directory, "archive")))
	}
	first := &chunk{state: state.Clone(), ends: getRecordEnds(state)}
	for key, value := range state.Scan(nil, []byte{0xff}) {
		first.records = append(first.records, pair{string(key), value})
	}
	if err == nil {
		first.catalogPairs, err = indexFiles(state, 0, first.ends[protocol.TileLeaves])
	}
	if err == nil {
		w.index, err = catalog.OpenIndex(w.directories[0])
	}
	if err != nil {
		return nil, err
	}
	w.output = newPairWriter(func(pairs []pair) error {
		return w.index.Update(func(store kv.ReadWriter) error { return setPairs(store, pairs) })
	})
	go func() {
		var err error
		for c := range w.chunks {
			err = errors.Join(err, w.writeChunk(c))
		}
		w.result <- err
	}()
	w.addChunk(first)
	return w, nil
}

// addChunk takes over c.
func (w *catalogWriter) addChunk(c *chunk) { w.chunks <- c }

func (w *catalogWriter) writeChunk(c *chunk) error {
	mirrored := slices.DeleteFunc(slices.Concat(c.records, c.others), func(written pair) bool {
		return !hasAnyPrefix(written.key, poolLogPrefix, layoutLogPrefix)
	})
	store := &indexStore{log: c.state, heads: w.heads}
	_, err := poolindex.Extend(store, int64(c.ends[protocol.TileLeaves]-c.starts[protocol.TileLeaves]))
	w.output.addPairs(slices.Concat(mirrored, c.catalogPairs, store.writes))
	return err
}

func (w *catalogWriter) close() error {
	close(w.chunks)
	err := errors.Join(<-w.result, w.output.close(), w.index.WaitForCompactions(), w.index.Close())
	for _, directory := range w.directories[1:] {
		if err == nil {
			err = CloneDirectory(w.directories[0], directory)
		}
	}
	return err
}

// indexFiles returns the pairs with which a catalog finds the entries with start <= index < end.
func indexFiles(log kv.Reader, start, end uint64) ([]pair, error) {
	store := new(indexStore)
	for offset, leaf := range poollog.ListLeaves(log, int64(start), int64(end)) {
		entry, err := poollog.ParseLeaf(leaf, int64(start)+int64(offset))
		if err != nil {
			return nil, err
		}
		catalog.IndexEntry(store, entry)
	}
	return store.writes, nil
}

// indexStore collects the pairs that are derived from a pool log.
type indexStore struct {
	log    kv.Reader
	heads  map[string][]byte
	writes []pair
}

func (s *indexStore) Get(key []byte) []byte {
	if value := s.heads[string(key)]; value != nil {
		return value
	}
	return s.log.Get(key)
}

func (s *indexStore) Scan(start, end []byte) iter.Seq2[[]byte, []byte] { return s.log.Scan(start, end) }

func (s *indexStore) Set(key, value []byte) {
	written := pair{string(key), value}
	if hasAnyPrefix(written.key, poolIndexHeadPrefixes...) {
		s.heads[written.key] = value
	}
	s.writes = append(s.writes, written)
}

func (s *indexStore) Delete([]byte) { panic("indexing the pool log deleted a key") }
