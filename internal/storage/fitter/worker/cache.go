package worker

import (
	"errors"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/storage/fitter/checkedfile"
)

// cacheReservedSpace is well above the free space below which a node takes no new file.
const cacheReservedSpace = 512 << 20

// cache keeps what a fit derives from each generator's files, for the next fit. It is safe for
// concurrent use. Its failures cost only time.
type cache struct {
	directory string
	// schemaDigest is that of the model, to which every batch is converted.
	schemaDigest digest.Digest
	// reservedSpace is the free space that an entry must leave for the shards and the indexes.
	reservedSpace uint64
	storeMutex    sync.Mutex
	// usedNames is the set of the files that this fit has looked up.
	usedNames sync.Map
}

func (j *Job) newCache(tableSchema *schema.Schema) *cache {
	return &cache{directory: j.CacheDirectory, reservedSpace: cacheReservedSpace, schemaDigest: tableSchema.Digest()}
}

func (c *cache) computeKey(generator aggregate.Generator) digest.Digest {
	return digest.Sum(codec.Marshal([]any{aggregate.FitVersion, c.schemaDigest, generator.FileDigests}))
}

func (c *cache) getPath(key digest.Digest) string {
	c.usedNames.Store(key.String(), true)
	return filepath.Join(c.directory, key.String())
}

// countUncachedGenerators covers the kinds with a vote for each generator, and those with one for the publisher.
func (c *cache) countUncachedGenerators(publisher aggregate.Publisher) (count int) {
	isCached := func(generator aggregate.Generator) bool {
		_, err := os.Stat(c.getPath(c.computeKey(generator)))
		return err == nil
	}
	for _, generator := range publisher.Generators {
		if !isCached(generator) && !isCached(aggregate.JoinGenerators(publisher)) {
			count++
		}
	}
	return count
}

func (c *cache) readEntries() (votes protocol.CachedVotes, _ error) {
	files, err := os.ReadDir(c.directory)
	for _, file := range files {
		key, parseError := digest.Parse(file.Name())
		content, readError := checkedfile.Read(filepath.Join(c.directory, file.Name()))
		votes = append(votes, protocol.CachedVote{Key: key, Content: content})
		err = errors.Join(err, parseError, readError)
	}
	return votes, err
}

// ReadCache returns nil unless it has an intact entry.
func (c *cache) ReadCache(generator aggregate.Generator) []byte {
	content, _ := checkedfile.Read(c.getPath(c.computeKey(generator)))
	return content
}

func (c *cache) WriteCache(generator aggregate.Generator, content []byte) {
	c.writeEntry(c.computeKey(generator), content)
}

func (c *cache) writeEntry(key digest.Digest, content []byte) {
	path := c.getPath(key)
	c.storeMutex.Lock()
	defer c.storeMutex.Unlock()
	_ = os.MkdirAll(c.directory, 0o700) // A failure also fails the measurement.
	usage, err := vfs.Default.GetDiskUsage(c.directory)
	if err == nil && usage.AvailBytes >= c.reservedSpace+uint64(len(content)) {
		_ = checkedfile.Write(path, content)
	}
}

func (c *cache) removeUnused() {
	entries, _ := os.ReadDir(c.directory)
	for _, entry := range entries {
		if _, isUsed := c.usedNames.Load(entry.Name()); !isUsed {
			_ = os.Remove(filepath.Join(c.directory, entry.Name()))
		}
	}
}
