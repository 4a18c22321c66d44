package audit

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/format/digest"
)

const (
	// stateKey is shorter than a uniqueKey, so it cannot be one.
	stateKey = "state"
	// Memtables and large batches reserve part of cacheSize. The rest must hold the Bloom filters in use.
	cacheSize       = 128 << 20
	memTableSize    = 16 << 20
	bloomBitsPerKey = 10
	attemptIDSize   = 8
)

// maxBufferedKeyCount bounds the memory for keys. They are looked up in sorted order, so a larger
// buffer reads each block of the database for more keys.
var maxBufferedKeyCount = 1 << 19

var errRepeatedKey = errors.New("its ID or its content is registered twice")

// uniqueKey is the truncated digest of a release ID or of a content, which only one release may have.
type uniqueKey struct {
	value    [16]byte
	sequence uint64
	// batch is zero unless the key is from computeBatchKey. The database stores it after the attempt ID.
	batch acceptedBatch
}

// acceptedBatch identifies a batch within its site. A recall by release ID does not name the generator.
type acceptedBatch struct {
	// ArtifactIndex is the generator's index in SiteReport.Artifacts.
	ArtifactIndex int64
	// Ordinal numbers the generator's accepted batches, from 1.
	Ordinal int64
}

// computeBatchKey differs from the key of every release ID, because no site name is empty.
func computeBatchKey(site, releaseID string) digest.Digest {
	return digest.Sum([]byte("/" + site + "/" + releaseID))
}

// checkpoint is a database with the verifier's state after the last verified part, and every uniqueKey.
//
// Keys are written before their part is known to be authentic. So each holds the random ID of the attempt
// that wrote it, and counts only in that attempt, or once a saved state lists that attempt.
type checkpoint struct {
	// directory is empty for a temporary checkpoint, which has no database until its buffer is full.
	directory     string
	isTemporary   bool
	database      *pebble.DB
	attemptID     uint64
	validAttempts map[uint64]bool
	buffer        []uniqueKey
	// savedParts must stay unchanged in the export. Those of an outdated state are also verified again.
	savedParts []verifiedPart
}

// openCheckpoint returns the saved state, or the initial one. An empty directory selects a temporary checkpoint.
func openCheckpoint(directory string) (*checkpoint, verifierState, error) {
	c := &checkpoint{directory: directory, isTemporary: directory == "", validAttempts: map[uint64]bool{}}
	if c.isTemporary {
		return c, newVerifierState(), nil
	}
	state, err := c.loadState()
	if err != nil {
		return nil, state, errors.Join(c.explainError(err), c.close())
	}
	for _, part := range state.Parts {
		c.validAttempts[part.AttemptID] = true
	}
	return c, state, nil
}

// explainError keeps a failure of the database from being read as a fault of the export.
func (c *checkpoint) explainError(err error) error {
	if err == nil || errors.Is(err, errRepeatedKey) {
		return err
	}
	return fmt.Errorf("the checkpoint %s is unusable: %w; unless another verification is using it or its disk is "+
		"full, delete it and verify again", c.directory, err)
}

func (c *checkpoint) loadState() (verifierState, error) {
	if err := c.openDatabase(); err != nil {
		return verifierState{}, err
	}
	encoded, closer, err := c.database.Get([]byte(stateKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return newVerifierState(), nil
	} else if err != nil {
		return verifierState{}, err
	}
	if parts, isOutdated := decodeOutdatedParts(encoded); isOutdated {
		c.savedParts = parts
		return newVerifierState(), closer.Close()
	}
	state, err := decodeState(encoded)
	c.savedParts = state.Parts
	return state, errors.Join(err, closer.Close())
}

func (c *checkpoint) openDatabase() (err error) {
	if c.isTemporary {
		c.directory, err = os.MkdirTemp("", "cirrus-audit-")
	} else {
		err = durable.MakeDirectory(c.directory)
	}
	if err != nil {
		return err
	}
	logLimit := rate.Sometimes{Interval: time.Minute}
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatTableFormatV6, CacheSize: cacheSize, MemTableSize: memTableSize,
		Logger: quietLogger{pebble.DefaultLogger},
		EventListener: &pebble.EventListener{
			// The default ends the process. The read that found the corruption fails anyway.
			DataCorruption: func(pebble.DataCorruptionInfo) {},
			BackgroundError: func(err error) {
				logLimit.Do(func() { slog.Warn("maintenance of the checkpoint failed", "error", err) })
			},
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	c.database, err = pebble.Open(c.directory, options)
	return err
}

// startAttempt precedes the keys of a part.
func (c *checkpoint) startAttempt() {
	c.attemptID = rand.Uint64()
	c.validAttempts[c.attemptID] = true
}

// addKey may find a repeated key only at a later call, or at checkKeys.
func (c *checkpoint) addKey(key digest.Digest, sequence uint64) error {
	return c.bufferKey(uniqueKey{value: [16]byte(key[:]), sequence: sequence})
}

func (c *checkpoint) addBatch(release *Release, batch acceptedBatch) error {
	key := computeBatchKey(release.Manifest.Site, release.Manifest.ReleaseID)
	return c.bufferKey(uniqueKey{[16]byte(key[:]), release.Sequence, batch})
}

// findBatch returns the zero value unless a verified part, or the current one, has accepted the release.
func (c *checkpoint) findBatch(site, releaseID string) (batch acceptedBatch, _ error) {
	fullKey := computeBatchKey(site, releaseID)
	key := [16]byte(fullKey[:])
	for index := len(c.buffer) - 1; index >= 0; index-- {
		if c.buffer[index].value == key {
			return c.buffer[index].batch, nil
		}
	}
	if c.database == nil {
		return batch, nil
	}
	value, closer, err := c.database.Get(key[:])
	if errors.Is(err, pebble.ErrNotFound) {
		return batch, nil
	} else if err != nil {
		return batch, c.explainError(err)
	}
	if len(value) > attemptIDSize && c.validAttempts[binary.BigEndian.Uint64(value)] {
		_, err = binary.Decode(value[attemptIDSize:], binary.BigEndian, &batch)
	}
	return batch, c.explainError(errors.Join(err, closer.Close()))
}

func (c *checkpoint) bufferKey(key uniqueKey) error {
	c.buffer = append(c.buffer, key)
	if len(c.buffer) < maxBufferedKeyCount {
		return nil
	}
	if c.database == nil {
		if err := c.openDatabase(); err != nil {
			return c.explainError(err)
		}
	}
	return c.checkKeys()
}

// checkKeys fails if a buffered key is repeated. It moves the keys to the database, if there is one.
func (c *checkpoint) checkKeys() error {
	slices.SortFunc(c.buffer, func(a, b uniqueKey) int {
		return cmp.Or(bytes.Compare(a.value[:], b.value[:]), cmp.Compare(a.sequence, b.sequence))
	})
	for index := 1; index < len(c.buffer); index++ {
		if c.buffer[index].value == c.buffer[index-1].value {
			return newRepeatError(c.buffer[index])
		}
	}
	if c.database == nil {
		return nil
	}
	batch := c.database.NewBatch()
	err := c.writeKeys(batch)
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	c.buffer = c.buffer[:0]
	return c.explainError(errors.Join(err, batch.Close()))
}

func (c *checkpoint) writeKeys(batch *pebble.Batch) (err error) {
	iterator, err := c.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}

	defer func() { err = cmp.Or(err, iterator.Close()) }()
	value := binary.BigEndian.AppendUint64(nil, c.attemptID)
	for index := range c.buffer {
		key := &c.buffer[index]
		if iterator.SeekPrefixGE(key.value[:]) && c.validAttempts[binary.BigEndian.Uint64(iterator.Value())] {
			return newRepeatError(*key)
		}
		value = value[:attemptIDSize]
		if key.batch.Ordinal > 0 {
			value, err = binary.Append(value, binary.BigEndian, &key.batch)
		}
		if err := cmp.Or(err, iterator.Error(), batch.Set(key.value[:], value, nil)); err != nil {
			return err
		}
	}
	return nil
}

func newRepeatError(key uniqueKey) error {
	return fmt.Errorf("release %d: %w", key.sequence, errRepeatedKey)
}

// saveState follows checkKeys. The database applies writes in order, so a saved state has all of its keys.
func (c *checkpoint) saveState(state *verifierState) error {
	// An outdated state stays until the new one covers its parts, so that an interruption forgets none.
	if c.isTemporary || len(state.Parts) < len(c.savedParts) {
		return nil
	}
	return c.explainError(c.database.Set([]byte(stateKey), encodeState(state), pebble.Sync))
}

func (c *checkpoint) close() (err error) {
	if c.database != nil {
		err = c.database.Close()
	}
	if c.isTemporary && c.directory != "" {
		err = errors.Join(err, os.RemoveAll(c.directory))
	}
	return err
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}
