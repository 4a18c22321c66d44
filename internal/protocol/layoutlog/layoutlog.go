// Package layoutlog keeps the committed layout of every file on a key-value store, in the order
// of their commits. The ledger appends to it and storage nodes mirror it. A replaced layout
// leaves the log, so the log holds one record for each file.
package layoutlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"math"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/erasure"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// The log owns every key that starts with "l/".
const (
	totalsKey       = "l/t"
	filePrefix      = "l/f" // File digest to the key of its layout.
	degradedPrefix  = "l/d" // Revision to the key of its layout.
	abandonedPrefix = "l/a" // Revision to the key of its layout.
	packedPrefix    = "l/p" // File digest and stripe digest, with an empty value. Only mirrors have these keys.

	maxChangeCount = 8 * protocol.PageSize
)

// LayoutPrefix and a revision, in 8 bytes, are the key of a layout.
const LayoutPrefix = "l/r"

// Totals summarizes the log.
type Totals struct {
	_         struct{} `cbor:",toarray"`
	Revision  uint64
	FileCount int64
	FileBytes int64
	// Epoch is that of the last layout. Epochs never decrease along the log.
	Epoch uint64
	// EpochFileCount counts the layouts of Epoch, and EpochDegradedCount the degraded ones of them.
	EpochFileCount, EpochDegradedCount int64
}

// CountFilesBeforeEpoch returns the number of files that were written before epoch.
func (t Totals) CountFilesBeforeEpoch(epoch uint64) int64 {
	if t.Epoch < epoch {
		return t.FileCount
	}
	return t.FileCount - t.EpochFileCount
}

// CountOutdated returns the number of layouts that ScanOutdated yields.
func (t Totals) CountOutdated(epoch uint64) int64 {
	return min(t.FileCount, t.CountFilesBeforeEpoch(epoch)+t.EpochDegradedCount)
}

// addLayout counts layout if sign is 1, and discounts it if sign is -1.
func (t *Totals) addLayout(layout *protocol.Layout, sign int64) {
	t.FileCount += sign
	t.FileBytes += sign * layout.FileSize
	if layout.Epoch > t.Epoch {
		t.Epoch = layout.Epoch
		t.EpochFileCount = 0
		t.EpochDegradedCount = 0
	}
	if layout.Epoch == t.Epoch {
		t.EpochFileCount += sign
		if erasure.IsDegraded(layout) {
			t.EpochDegradedCount += sign
		}
	}
}

func makeKey(prefix string, revision uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), revision)
}

func makeFileKey(fileDigest digest.Digest) []byte {
	return append([]byte(filePrefix), fileDigest[:]...)
}

func decodeRecord[Record any](encoded []byte) *Record {
	record := new(Record)
	if err := codec.Unmarshal(encoded, record); err != nil {
		panic(fmt.Errorf("decode a %T of the layout log: %w", record, err))
	}
	return record
}

// GetTotals returns the summary of the log.
func GetTotals(store kv.Reader) Totals {
	if encoded := store.Get([]byte(totalsKey)); encoded != nil {
		return *decodeRecord[Totals](encoded)
	}
	return Totals{}
}

// GetPosition returns the ends of the layout log and of the pool log in store.
func GetPosition(store kv.Reader) protocol.CatalogPosition {
	return protocol.CatalogPosition{LayoutRevision: GetTotals(store).Revision, Version: poollog.GetVersion(store)}
}

// HasLayout reports whether a file has a committed layout.
func HasLayout(store kv.Reader, fileDigest digest.Digest) bool {
	return store.Get(makeFileKey(fileDigest)) != nil
}

// FindLayout returns the committed layout of a file or a stripe, or nil. It does not find a packed file. For one of
// Options.ReplacedStripes, it returns the layout that has that option.
func FindLayout(store kv.Reader, fileDigest digest.Digest) *protocol.Layout {
	if key := store.Get(makeFileKey(fileDigest)); key != nil {
		return decodeRecord[protocol.Layout](store.Get(key))
	}
	return nil
}

// AppendLayout commits a layout whose Revision exceeds that of the log. It returns the layout
// that it replaces, or nil.
func AppendLayout(store kv.ReadWriter, layout *protocol.Layout) *protocol.Layout {
	totals := GetTotals(store)
	replaced := FindLayout(store, layout.FileDigest)
	if replaced != nil && len(layout.Options.ReplacedStripes) == 0 {
		// A mirror that missed the replaced layout must still remove them.
		layout.Options.ReplacedStripes = replaced.Options.ReplacedStripes
	}
	for _, stripe := range listReplacedStripes(store, layout) {
		removeLayout(store, &totals, stripe)
	}
	if replaced != nil {
		removeLayout(store, &totals, replaced)
	}
	totals.addLayout(layout, 1)
	totals.Revision = layout.Revision
	key := makeKey(LayoutPrefix, layout.Revision)
	store.Set(key, codec.Marshal(layout))
	store.Set(makeFileKey(layout.FileDigest), key)
	for _, stripeDigest := range layout.Options.ReplacedStripes {
		store.Set(makeFileKey(stripeDigest), key)
	}
	if erasure.IsDegraded(layout) {
		store.Set(makeKey(degradedPrefix, layout.Revision), key)
	}
	if layout.Options.IsAbandoned {
		store.Set(makeKey(abandonedPrefix, layout.Revision), key)
	}
	store.Set([]byte(totalsKey), codec.Marshal(totals))
	return replaced
}

func removeLayout(store kv.ReadWriter, totals *Totals, layout *protocol.Layout) {
	totals.addLayout(layout, -1)
	store.Delete(makeKey(LayoutPrefix, layout.Revision))
	store.Delete(makeKey(degradedPrefix, layout.Revision))
	if layout.Options.IsAbandoned {
		store.Delete(makeKey(abandonedPrefix, layout.Revision))
	}
}

// ScanLayouts yields the layouts after afterRevision, in order.
func ScanLayouts(store kv.Reader, afterRevision uint64) iter.Seq[*protocol.Layout] {
	return func(yield func(*protocol.Layout) bool) {
		for _, encoded := range store.Scan(makeKey(LayoutPrefix, afterRevision+1), makeKey(LayoutPrefix, math.MaxUint64)) {
			if !yield(decodeRecord[protocol.Layout](encoded)) {
				return
			}
		}
	}
}

// ScanOutdated yields the layouts after afterRevision that precede epoch or are degraded, in order.
func ScanOutdated(store kv.Reader, afterRevision, epoch uint64) iter.Seq[*protocol.Layout] {
	return func(yield func(*protocol.Layout) bool) {
		lastRevision := afterRevision
		for layout := range ScanLayouts(store, afterRevision) {
			if layout.Epoch >= epoch {
				break
			}
			lastRevision = layout.Revision
			if !yield(layout) {
				return
			}
		}
		scanIndex(store, degradedPrefix, lastRevision)(yield)
	}
}

// HasAbandoned reports whether ScanAbandoned would yield a layout. It reads none, so it needs no tile.
func HasAbandoned(store kv.Reader, afterRevision uint64) bool {
	for range store.Scan(makeKey(abandonedPrefix, afterRevision+1), makeKey(abandonedPrefix, math.MaxUint64)) {
		return true
	}
	return false
}

// ScanAbandoned yields the abandoned layouts after afterRevision, in order.
func ScanAbandoned(store kv.Reader, afterRevision uint64) iter.Seq[*protocol.Layout] {
	return scanIndex(store, abandonedPrefix, afterRevision)
}

func scanIndex(store kv.Reader, prefix string, afterRevision uint64) iter.Seq[*protocol.Layout] {
	return func(yield func(*protocol.Layout) bool) {
		for _, key := range store.Scan(makeKey(prefix, afterRevision+1), makeKey(prefix, math.MaxUint64)) {
			if !yield(decodeRecord[protocol.Layout](store.Get(key))) {
				return
			}
		}
	}
}

// Changes has the encoding of protocol.CatalogChanges. A leader sends each layout to every storage node, so
// it does not decode them.
type Changes struct {
	Layouts []cbor.RawMessage `json:"layouts"`
	Leaves  []string          `json:"leaves"`
	Tree    tlog.Tree         `json:"tree"`
	HasMore bool              `json:"has_more,omitempty"`

	Note              string `json:"note,omitempty"`
	DirectoryRevision uint64 `json:"directory_revision,omitempty"`
}

// GetChanges answers protocol.GetCatalogChanges.
func GetChanges(store kv.Reader, position protocol.CatalogPosition) (Changes, error) {
	return GetLimitedChanges(store, position, maxChangeCount, maxChangeCount)
}

// GetLimitedChanges is GetChanges with positive limits of its own on the layouts and the leaves.
func GetLimitedChanges(
	store kv.Reader, position protocol.CatalogPosition, maxLayoutCount, maxLeafCount int,
) (changes Changes, err error) {
	start := makeKey(LayoutPrefix, position.LayoutRevision+1)
	for _, encoded := range store.Scan(start, makeKey(LayoutPrefix, math.MaxUint64)) {
		changes.HasMore = len(changes.Layouts) == min(maxLayoutCount, maxChangeCount)
		if changes.HasMore {
			return changes, nil
		}
		changes.Layouts = append(changes.Layouts, bytes.Clone(encoded))
	}
	version := poollog.GetVersion(store)
	if position.Version < 0 || position.Version >= version {
		return changes, nil
	}
	end := min(version, position.Version+int64(min(maxLeafCount, maxChangeCount)))
	changes.Leaves = poollog.ListLeaves(store, position.Version, end)
	changes.HasMore = end < version
	changes.Tree, err = poollog.GetTree(store, end)
	return changes, err
}
