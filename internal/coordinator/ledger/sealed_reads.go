package ledger

import (
	"bytes"
	"iter"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/tile"
)

// A sealed record must never look absent, or a repeated release would be accepted again and a
// committed attempt aborted. A query therefore reads through ReadHistory. A command cannot wait for a
// storage node, so it is refused with ErrSealed unless it carries the records that it reads.
//
// kv.Reader returns no errors, so both failures travel as a panic of type readFailure.

// ErrSealed refuses a command that needs a sealed record. A repeat carries the record.
var ErrSealed = protocol.NewError(protocol.CodeUnavailable,
	"the request concerns a record that has been sealed into a tile; repeat it")

type readFailure struct{ error }

// catchReadFailure returns the error with which a read of a sealed record ended action, or nil.
func catchReadFailure(action func()) (err error) {
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case readFailure:
			err = failure.error
		default:
			panic(failure)
		}
	}()
	action()
	return nil
}

// sealGuard is the store of a command.
type sealGuard struct{ *kv.Overlay }

func (g sealGuard) Get(key []byte) []byte {
	value := g.Overlay.Get(key)
	if value == nil {
		g.refuseSealed(key)
	}
	return value
}

// Set does not copy value, because no command modifies what it has stored.
func (g sealGuard) Set(key, value []byte) { g.SetImmutable(key, value) }

func (g sealGuard) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	g.refuseSealed(start)
	return g.Overlay.Scan(start, end)
}

func (g sealGuard) refuseSealed(key []byte) {
	if s, _ := findSealedRecord(g.Overlay, key); s != nil {
		panic(readFailure{ErrSealed})
	}
}

// TileLoader returns a tile, given its committed layout.
type TileLoader func(protocol.TileDescriptor, *protocol.Layout) (*tile.Tile, error)

// historyReader is a store with its sealed records. A scan may yield a layout that has been replaced
// since it was sealed; the replacement follows later.
type historyReader struct {
	store    kv.Reader
	loadTile TileLoader
}

// ReadHistory returns the result of query on store with its sealed records, or an error of loadTile.
func ReadHistory[Value any](
	store kv.Reader, loadTile TileLoader, query func(kv.Reader) (Value, error),
) (value Value, err error) {
	if failure := catchReadFailure(func() { value, err = query(historyReader{store, loadTile}) }); failure != nil {
		return value, failure
	}
	return value, err
}

// getTile returns the tile that covers a sealed index.
func (r historyReader) getTile(s *sequence, index uint64) *tile.Tile {
	descriptor := ListTiles(r.store, protocol.TileRequest{Kind: s.kind, Start: index}, 1)[0]
	layout, err := FindTileLayout(r.store, descriptor.Digest)
	var loaded *tile.Tile
	if err == nil {
		loaded, err = r.loadTile(descriptor, layout)
	}
	if err != nil {
		panic(readFailure{protocol.NewError(protocol.CodeUnavailable,
			"read the sealed %s from %d to %d: %v", s.kind, descriptor.Start, descriptor.End, err)})
	}
	return loaded
}

func (r historyReader) Get(key []byte) []byte {
	if value := r.store.Get(key); value != nil {
		return value
	}
	if s, index := findSealedRecord(r.store, key); s != nil {
		if records := r.getTile(s, index).ListRecords(index); len(records) > 0 && records[0].Index == index {
			return records[0].Value
		}
	}
	return nil
}

func (r historyReader) Scan(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		next := start
		for s, index := findSealedRecord(r.store, next); s != nil; s, index = findSealedRecord(r.store, next) {
			if bytes.Compare(next, end) >= 0 {
				return
			}
			loaded := r.getTile(s, index)
			for _, record := range loaded.ListRecords(index) {
				if key := s.makeKey(record.Index); bytes.Compare(key, end) >= 0 || !yield(key, record.Value) {
					return
				}
			}
			next = s.makeKey(loaded.End)
		}
		r.store.Scan(next, end)(yield)
	}
}

// withSealedRecords has the effect and the outcome of Command. A deleted record never changes in its
// tile, so the records are valid whenever the command is applied.
type withSealedRecords struct {
	Command []byte
	Records []sealedRecord
}

type sealedRecord struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
}

// fallbackReader asks findRecord for each key that its Reader lacks.
type fallbackReader struct {
	kv.Reader
	findRecord func(key []byte) []byte
}

func (r fallbackReader) Get(key []byte) []byte {
	if value := r.Reader.Get(key); value != nil {
		return value
	}
	return r.findRecord(key)
}

func (c withSealedRecords) apply(tx *transaction) (any, error) {
	records := kv.NewMemory()
	for _, record := range c.Records {
		records.Set(record.Key, record.Value)
	}
	store := fallbackReader{tx.ReadWriter.(sealGuard).Overlay, records.Get}
	result, changes := runCommand(store, parseCommand(c.Command), tx.skipsSignatures)
	for _, change := range changes {
		if change.NewValue == nil {
			tx.Delete([]byte(change.Key))
		} else {
			tx.Set([]byte(change.Key), change.NewValue)
		}
	}
	*tx.result = *result
	return result.Value, result.Err
}

// AttachSealedRecords returns a log entry that leader can propose in place of a command which
// TryCommand refused with ErrSealed.
func AttachSealedRecords(store kv.Reader, loadTile TileLoader, leader protocol.Peer, command []byte) ([]byte, error) {
	history := historyReader{store, loadTile}
	wrapper := withSealedRecords{Command: command}
	result, _ := runCommand(fallbackReader{store, func(key []byte) []byte {
		value := history.Get(key)
		if value != nil {
			wrapper.Records = append(wrapper.Records, sealedRecord{Key: bytes.Clone(key), Value: value})
		}
		return value
	}}, parseCommand(command), true)
	if protocol.IsTransient(result.Err) {
		return nil, result.Err
	}
	// The wrapped command has its own time.
	return PrepareCommand(store, leader, 0, wrapper)
}
