package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"sync"
	"sync/atomic"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/codec"
)

// collection is the set of records of one type, under one key prefix.
type collection[Record any] struct{ prefix string }

// usedPrefixes starts with the prefixes of packages poollog and layoutlog.
var usedPrefixes = map[string]bool{"p": true, "l": true}

// newCollection reserves the keys that start with prefix and a slash.
func newCollection[Record any](prefix string) collection[Record] {
	if usedPrefixes[prefix] {
		panic("key prefix " + prefix + " is used twice")
	}
	usedPrefixes[prefix] = true
	return collection[Record]{prefix + "/"}
}

// selectGroup returns the part of the collection that belongs to a site or table name.
func (c collection[Record]) selectGroup(name string) collection[Record] {
	return collection[Record]{c.prefix + name + "/"}
}

// get returns the record at key, or the zero record and false.
func (c collection[Record]) get(store kv.Reader, key string) (record Record, isFound bool) {
	encoded := c.getEncoded(store, key)
	if encoded == nil {
		return record, false
	}
	return c.decodeRecord(encoded), true
}

// getEncoded returns the encoding of the record at key, or nil.
func (c collection[Record]) getEncoded(store kv.Reader, key string) []byte {
	return store.Get([]byte(c.prefix + key))
}

// sharedRecords holds, by key, a record with the bytes from which it was decoded. It is used only for
// equal bytes, so it cannot make replicas differ. The bytes are not copied, because a slice is
// compared with itself in constant time. A lock would let any request delay the goroutine that applies commands.
var (
	sharedRecords    sync.Map
	sharedRecordSize atomic.Int64
)

const (
	// maxSharedRecordSize empties sharedRecords. An alliance of 2,000 sites has about 6 MiB in use, and each change of
	// its thresholds adds a policy of 20 kB, which decodes to four times that.
	maxSharedRecordSize  = 24 << 20
	sharedRecordOverhead = 256
)

type sharedRecord struct {
	encoded []byte
	record  any
}

// getShared is get for a record that is read far more often than it is written. The caller must not
// modify what the record refers to.
func (c collection[Record]) getShared(store kv.Reader, key string) (record Record, isFound bool) {
	key = c.prefix + key
	encoded := store.Get([]byte(key))
	if encoded == nil {
		return record, false
	}
	stored, _ := sharedRecords.Load(key)
	if shared, isCached := stored.(*sharedRecord); isCached && bytes.Equal(shared.encoded, encoded) {
		if &shared.encoded[0] != &encoded[0] {
			sharedRecords.Store(key, &sharedRecord{encoded, shared.record})
		}
		return shared.record.(Record), true
	}
	record = c.decodeRecord(encoded)
	if stored == nil && sharedRecordSize.Add(int64(sharedRecordOverhead+len(encoded))) > maxSharedRecordSize {
		sharedRecordSize.Store(0)
		sharedRecords.Clear()
	}
	sharedRecords.Store(key, &sharedRecord{encoded, record})
	return record, true
}

// set stores record and returns its encoding.
func (c collection[Record]) set(store kv.ReadWriter, key string, record Record) []byte {
	encoded := codec.Marshal(&record)
	c.setEncoded(store, key, encoded)
	return encoded
}

func (c collection[Record]) setEncoded(store kv.ReadWriter, key string, encoded []byte) {
	store.Set([]byte(c.prefix+key), encoded)
}

// update stores the result of applying change to the record at key, or to the zero record.
func (c collection[Record]) update(store kv.ReadWriter, key string, change func(*Record)) {
	record, _ := c.get(store, key)
	change(&record)
	c.set(store, key, record)
}

func (c collection[Record]) delete(store kv.ReadWriter, key string) {
	store.Delete([]byte(c.prefix + key))
}

// scan yields the keys and records from startKey on. The store must not be written meanwhile.
func (c collection[Record]) scan(store kv.Reader, startKey string) iter.Seq2[string, Record] {
	return func(yield func(string, Record) bool) {
		end := []byte(c.prefix)
		end[len(end)-1]++
		for key, encoded := range store.Scan([]byte(c.prefix+startKey), end) {
			if !yield(string(key[len(c.prefix):]), c.decodeRecord(encoded)) {
				return
			}
		}
	}
}

func (c collection[Record]) listKeys(store kv.Reader) (keys []string) {
	for key := range c.scan(store, "") {
		keys = append(keys, key)
	}
	return keys
}

func (c collection[Record]) decodeRecord(encoded []byte) (record Record) {
	if err := codec.Unmarshal(encoded, &record); err != nil {
		panic(fmt.Sprintf("decode a ledger record under %q: %v", c.prefix, err))
	}
	return record
}

// singleton is a record of which there is only one.
type singleton[Record any] struct{ records collection[Record] }

func newSingleton[Record any](name string) singleton[Record] {
	return singleton[Record]{newCollection[Record](name)}
}

func (s singleton[Record]) get(store kv.Reader) Record {
	record, _ := s.records.get(store, "")
	return record
}

// getShared has the condition of collection.getShared.
func (s singleton[Record]) getShared(store kv.Reader) Record {
	record, _ := s.records.getShared(store, "")
	return record
}

func (s singleton[Record]) set(store kv.ReadWriter, record Record) { s.records.set(store, "", record) }

// encodeAscending returns a key that sorts like number.
func encodeAscending(number uint64) string { return string(binary.BigEndian.AppendUint64(nil, number)) }

// encodeDescending returns a key that sorts the largest number first.
func encodeDescending(number uint64) string { return encodeAscending(math.MaxUint64 - number) }
