package aggregate

import (
	"fmt"
	"strconv"

	"cirrus.example/cirrus/internal/format/batch"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
)

// NewMemoryPool returns the pool in which each of publishers has one generator, and nothing is cached.
// It omits publishers without rows, and names the others by their index.
func NewMemoryPool(tableSchema *schema.Schema, publishers [][]*batch.Batch, colluderCount int) *Pool {
	store := memoryStore{}
	pool := &Pool{Schema: tableSchema, ColluderCount: colluderCount, Store: store}
	for index, batches := range publishers {
		site := strconv.Itoa(index)
		generator := Generator{ID: digest.Sum([]byte(site)), Epsilon: 1}
		for _, b := range batches {
			if b.RowCount > 0 {
				fileDigest := digest.Sum(fmt.Append(nil, len(store)))
				store[fileDigest] = b
				generator.FileDigests = append(generator.FileDigests, fileDigest)
				generator.RowCount += b.RowCount
			}
		}
		if generator.RowCount > 0 {
			pool.Publishers = append(pool.Publishers, Publisher{Site: site, Generators: []Generator{generator}})
		}
	}
	return pool
}

type memoryStore map[digest.Digest]*batch.Batch

func (s memoryStore) ReadBatch(_ *schema.Schema, fileDigest digest.Digest) (*batch.Batch, error) {
	return s[fileDigest], nil
}
func (memoryStore) ReadCache(Generator) []byte   { return nil }
func (memoryStore) WriteCache(Generator, []byte) {}
