// Package poollog is the pool's append-only Merkle log (RFC 6962) on a key-value store.
// The ledger appends to it, storage nodes mirror it, and clients verify it.
package poollog

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

// The log owns every key that starts with "p/".
const (
	versionKey   = "p/v"
	recallPrefix = "p/r"
	modelPrefix  = "p/m"
	poolIDKey    = "p/i"
)

// The key of a leaf or a stored hash is its prefix and its index, in 8 bytes.
const (
	LeafPrefix = "p/l"
	HashPrefix = "p/h"
)

func makeKey(prefix string, index int64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), uint64(index))
}

// makeModelKey sorts a table's models newest first, so that a forward scan finds the last one.
func makeModelKey(table string, index int64) []byte {
	return makeKey(modelPrefix+table+"/", math.MaxInt64-1-index)
}

func decodeIndex(encoded []byte) int64 { return int64(binary.BigEndian.Uint64(encoded)) }

// GetVersion returns the number of entries.
func GetVersion(store kv.Reader) int64 {
	encoded := store.Get([]byte(versionKey))
	if encoded == nil {
		return 0
	}
	return decodeIndex(encoded)
}

// AppendEntry sets entry.Index, appends the entry, and returns the first version that has it.
func AppendEntry(store kv.ReadWriter, entry *protocol.Entry) int64 {
	entry.Index = GetVersion(store)
	leaf, err := json.Marshal(entry)
	if err != nil {
		panic(err)
	}
	storeLeaf(store, entry, leaf)
	return entry.Index + 1
}

// AppendLeaf appends the next leaf of another copy of the log, byte for byte.
func AppendLeaf(store kv.ReadWriter, leaf string) (*protocol.Entry, error) {
	entry, err := ParseLeaf(leaf, GetVersion(store))
	if err == nil {
		storeLeaf(store, entry, []byte(leaf))
	}
	return entry, err
}

// These hold, by index, the last leaves that were decoded. A storage node reads each new leaf for its catalog, its pool
// index and its fits, and the leaf of a model, which lists thousands of sources, for each reader.
var (
	recentBatches     [4096]atomic.Pointer[parsedLeaf]
	recentLargeLeaves [16]atomic.Pointer[parsedLeaf]
)

// minLargeLeafSize is in bytes.
const minLargeLeafSize = 2 << 10

type parsedLeaf struct {
	leaf  string
	entry protocol.Entry
}

// copyEntry leaves the caller nothing that is shared.
func (p *parsedLeaf) copyEntry() *protocol.Entry {
	entry := p.entry
	entry.ClassCounts, entry.SourceIndexes = slices.Clone(entry.ClassCounts), slices.Clone(entry.SourceIndexes)
	entry.ShiftBounds, entry.Classes = slices.Clone(entry.ShiftBounds), slices.Clone(entry.Classes)
	entry.ColumnShifts = slices.Clone(entry.ColumnShifts)
	for index, column := range entry.ColumnShifts {
		entry.ColumnShifts[index].Shifts = slices.Clone(column.Shifts)
	}
	return &entry
}

// ParseLeaf decodes the leaf at the given index.
func ParseLeaf(leaf string, index int64) (*protocol.Entry, error) {
	slot := &recentBatches[uint64(index)%uint64(len(recentBatches))]
	if len(leaf) >= minLargeLeafSize {
		slot = &recentLargeLeaves[uint64(index)%uint64(len(recentLargeLeaves))]
	}
	if recent := slot.Load(); recent != nil && recent.entry.Index == index && recent.leaf == leaf {
		return recent.copyEntry(), nil
	}
	parsed := &parsedLeaf{leaf: leaf}
	entry := &parsed.entry
	if err := json.Unmarshal([]byte(leaf), entry); err != nil {
		return nil, fmt.Errorf("decode pool log entry %d: %w", index, err)
	}
	if entry.Index != index {
		return nil, fmt.Errorf("pool log entry has index %d; expected %d", entry.Index, index)
	}
	slot.Store(parsed)
	return parsed.copyEntry(), nil
}

func storeLeaf(store kv.ReadWriter, entry *protocol.Entry, leaf []byte) {
	hashes, err := tlog.StoredHashes(entry.Index, leaf, newHashReader(store))
	if err != nil {
		panic(err)
	}
	firstHashIndex := tlog.StoredHashIndex(0, entry.Index)
	for offset, hash := range hashes {
		store.Set(makeKey(HashPrefix, firstHashIndex+int64(offset)), hash[:])
	}
	store.Set(makeKey(LeafPrefix, entry.Index), leaf)
	store.Set([]byte(versionKey), makeKey("", entry.Index+1))
	switch entry.Kind {
	case protocol.EntryRecall:
		store.Set(makeKey(recallPrefix, entry.Index), makeKey("", entry.Index))
	case protocol.EntryPool:
		store.Set([]byte(poolIDKey), []byte(entry.PoolID))
	case protocol.EntryModel:
		store.Set(makeModelKey(entry.Table, entry.Index), makeKey("", entry.Index))
	}
}

func newHashReader(store kv.Reader) tlog.HashReaderFunc {
	return func(indexes []int64) ([]tlog.Hash, error) {
		hashes := make([]tlog.Hash, len(indexes))
		for position, index := range indexes {
			if copy(hashes[position][:], store.Get(makeKey(HashPrefix, index))) != tlog.HashSize {
				return nil, fmt.Errorf("pool log hash %d is missing", index)
			}
		}
		return hashes, nil
	}
}

// GetEntry returns the entry at index.
func GetEntry(store kv.Reader, index int64) (*protocol.Entry, error) {
	leaf := store.Get(makeKey(LeafPrefix, index))
	if leaf == nil {
		return nil, protocol.NewError(protocol.CodeNotFound, "the pool log has no entry %d", index)
	}
	return ParseLeaf(string(leaf), index)
}

func requireVersion(store kv.Reader, version int64) error {
	if version < 0 {
		return protocol.NewError(protocol.CodeInvalid, "version %d is negative", version)
	}
	if stored := GetVersion(store); version > stored {
		return protocol.NewError(protocol.CodeUnavailable, "this node has version %d, not yet %d", stored, version)
	}
	return nil
}

// GetTree returns the root hash of version.
func GetTree(store kv.Reader, version int64) (tlog.Tree, error) {
	if err := requireVersion(store, version); err != nil {
		return tlog.Tree{}, err
	}
	root, err := tlog.TreeHash(version, newHashReader(store))
	return tlog.Tree{N: version, Hash: root}, err
}

// ListLeaves returns the leaves with start <= index < end.
func ListLeaves(store kv.Reader, start, end int64) (leaves []string) {
	for _, leaf := range store.Scan(makeKey(LeafPrefix, start), makeKey(LeafPrefix, end)) {
		leaves = append(leaves, string(leaf))
	}
	return leaves
}

// GetPage answers protocol.GetPage.
func GetPage(store kv.Reader, request protocol.PageRequest) (protocol.Page, error) {
	var page protocol.Page
	if err := requireVersion(store, request.Version); err != nil {
		return page, err
	}
	if request.Start < 0 || request.Start >= request.Version {
		return page, protocol.NewError(
			protocol.CodeInvalid,
			"start %d is outside version %d",
			request.Start,
			request.Version,
		)
	}
	pageStart := request.Start - request.Start%protocol.PageSize
	pageEnd := min(pageStart+protocol.PageSize, request.Version)
	page.Leaves = ListLeaves(store, request.Start, pageEnd)
	proof, err := tlog.ProveRecord(request.Version, pageStart, newHashReader(store))
	if err != nil {
		return page, err
	}
	// The proof of the page's first leaf starts with the hashes inside the page.
	page.Proof = proof[bits.Len64(uint64(pageEnd-pageStart-1)):]
	return page, nil
}

// GetLogIndex answers protocol.GetLogIndex.
func GetLogIndex(store kv.Reader, request protocol.LogIndexRequest) (protocol.LogIndex, error) {
	if err := requireVersion(store, request.Version); err != nil {
		return protocol.LogIndex{}, err
	}
	model, err := FindModel(store, request.Table, request.Version)
	if err != nil {
		return protocol.LogIndex{}, err
	}
	logIndex := protocol.LogIndex{ModelIndex: model.Index, RecallIndexes: ListRecallIndexes(store)}
	if !model.HasModel() {
		logIndex.ModelIndex = -1
		logIndex.Refusal = describeRefusal(model)
		logIndex.WithdrawalIndex = max(0, model.Index)
	}
	return logIndex, nil
}

// describeRefusal explains a result of FindModel that holds no model.
func describeRefusal(model *protocol.Entry) string {
	if !model.IsWithdrawal() {
		return fmt.Sprintf("too few sites had published (%d are needed for each tolerated colluder) "+
			"or the first fit had not finished", protocol.GetMinPublisherCount(1))
	}
	if model.IsRefusal() {
		return model.Reason
	}
	return fmt.Sprintf("%s; a new model needs unrecalled batches of %d active sites",
		model.Reason, protocol.GetMinPublisherCount(model.ColluderCount))
}

// ListRecallIndexes returns the indexes of all recall entries, in order.
func ListRecallIndexes(store kv.Reader) []int64 {
	indexes := []int64{}
	for _, value := range store.Scan(makeKey(recallPrefix, 0), makeKey(recallPrefix, math.MaxInt64)) {
		indexes = append(indexes, decodeIndex(value))
	}
	return indexes
}

// GetEntries returns the entry at each index.
func GetEntries(store kv.Reader, indexes []int64) (entries []*protocol.Entry, err error) {
	entries = make([]*protocol.Entry, len(indexes))
	for position, index := range indexes {
		if entries[position], err = GetEntry(store, index); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// FindModel returns the last model or withdrawal of table in version, or an entry whose Index is -1.
func FindModel(store kv.Reader, table string, version int64) (*protocol.Entry, error) {
	if index := findModelIndex(store, table, version); index >= 0 {
		return GetEntry(store, index)
	}
	return &protocol.Entry{Index: -1}, nil
}

func findModelIndex(store kv.Reader, table string, version int64) int64 {
	for _, value := range store.Scan(makeModelKey(table, version-1), makeModelKey(table, -1)) {
		return decodeIndex(value)
	}
	return -1
}

// FindLastModel is FindModel for the newest version.
func FindLastModel(store kv.Reader, table string) (*protocol.Entry, error) {
	return FindModel(store, table, GetVersion(store))
}
