package worker

import (
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"cirrus.example/cirrus/internal/defense/aggregate"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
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

// listKeys returns no key for a missing directory.
func (c *cache) listKeys() (keys []digest.Digest) {
	files, _ := os.ReadDir(c.directory)
	for _, file := range files {
		if key, err := digest.Parse(file.Name()); err == nil {
			keys = append(keys, key)
		}
	}
	return keys
}

// readEntries skips the keys without an intact entry, and stops once it has maxSize bytes.
func (c *cache) readEntries(keys []digest.Digest, maxSize int) (votes protocol.CachedVotes) {
	for _, key := range keys {
		if content, err := checkedfile.Read(c.getPath(key)); err == nil {
			votes = append(votes, protocol.CachedVote{Key: key, Content: content})
			if maxSize -= len(content); maxSize <= 0 {
				break
			}
		}
	}
	return votes
}

// ListUncached returns the publishers whose votes are not among keys, each with only the generators to compute.
func (j *Job) ListUncached(keys []digest.Digest) (publishers []aggregate.Publisher) {
	tableSchema, err := kind.ParseSchema([]byte(j.Schemas[j.RevisionIndex]))
	if err != nil {
		return j.Publishers // The fit reports the error.
	}
	votes, isListed := j.newCache(tableSchema), newKeySet(keys)
	isCached := func(generator aggregate.Generator) bool { return isListed[votes.computeKey(generator)] }
	for _, publisher := range j.Publishers {
		// All generators of a publisher of scans share one vote.
		if !tableSchema.HasImages() {
			publisher.Generators = slices.DeleteFunc(slices.Clone(publisher.Generators), isCached)
		} else if isCached(aggregate.JoinGenerators(publisher)) {
			continue
		}
		if len(publisher.Generators) > 0 {
			publishers = append(publishers, publisher)
		}
	}
	return publishers
}

func newKeySet(keys []digest.Digest) map[digest.Digest]bool {
	set := make(map[digest.Digest]bool, len(keys))
	for _, key := range keys {
		set[key] = true
	}
	return set
}

// ReadCache returns nil unless it has an intact entry.
func (c *cache) ReadCache(generator aggregate.Generator) []byte {
	content, _ := checkedfile.Read(c.getPath(c.computeKey(generator)))
	return content
}

func (c *cache) WriteCache(generator aggregate.Generator, content []byte) {
	c.writeEntry(c.computeKey(generator), content)
}

// writeEntry reports whether it stored content.
func (c *cache) writeEntry(key digest.Digest, content []byte) bool {
	path := c.getPath(key)
	c.storeMutex.Lock()
	defer c.storeMutex.Unlock()
	_ = os.MkdirAll(c.directory, 0o700) // A failure also fails the measurement.
	usage, err := vfs.Default.GetDiskUsage(c.directory)
	return err == nil && usage.AvailBytes >= c.reservedSpace+uint64(len(content)) &&
		checkedfile.Write(path, content) == nil
}

func (c *cache) removeUnused() {
	entries, _ := os.ReadDir(c.directory)
	for _, entry := range entries {
		if _, isUsed := c.usedNames.Load(entry.Name()); !isUsed {
			_ = os.Remove(filepath.Join(c.directory, entry.Name()))
		}
	}
}
