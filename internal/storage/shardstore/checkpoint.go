package shardstore

import "cirrus.example/cirrus/internal/base/kv"

// checkedRevisionKey shares the index with the locations, so whatever loses a location, be it an
// old disk or corruption, also loses every later value of this key.
const checkedRevisionKey = "r"

// checkedLineageKey holds the pool lineage of the checked revision. Its default is zero.
const checkedLineageKey = "p"

// GetCheckedRevision returns the last value of SetCheckedRevision for lineage, or zero if shards were lost since.
func (s *Store) GetCheckedRevision(lineage uint64) (uint64, error) {
	return readIndex(s, func(store kv.Reader) (uint64, error) {
		if stored, _ := decodeFixed[uint64](store.Get([]byte(checkedLineageKey))); stored != lineage {
			return 0, nil
		}
		revision, _ := decodeFixed[uint64](store.Get([]byte(checkedRevisionKey)))
		return revision, nil
	})
}

// SetCheckedRevision records that the store held the shard of every layout up to revision, as
// checked while GetLossCount returned lossCount.
func (s *Store) SetCheckedRevision(lineage, revision uint64, lossCount int64) error {
	s.verifyMutex.Lock()
	defer s.verifyMutex.Unlock()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.index.Update(func(store kv.ReadWriter) error {
		if lossCount == s.lossCount.Load() && getSummary(store).End == *s.indexedEnd.Load() {
			store.Set([]byte(checkedRevisionKey), encodeFixed(&revision))
			store.Set([]byte(checkedLineageKey), encodeFixed(&lineage))
		}
		return nil
	})
}

func (s *Store) clearCheckedRevision() error {
	return s.index.Update(func(store kv.ReadWriter) error {
		store.Delete([]byte(checkedRevisionKey))
		return nil
	})
}
