package filecache

// maxPinnedFileCount gives each file a least charge, and so bounds the queue of loads too.
const maxPinnedFileCount = 2048

// pinBudget divides a capacity between members by the rule of quota.Pool, except that a lone member may use all of it,
// and that the total has a ceiling. A file counts once in the total, and once for each member that pins it, because
// any of them may be the last. The mutex of the Cache guards it.
type pinBudget struct {
	capacity int64
	total    pinSet
	members  map[string]*pinSet
}

// pinSet counts each entry once, with the size of its first pin.
type pinSet struct {
	size int64
	pins map[*entry]pinRecord
}

type pinRecord struct {
	count int
	size  int64
}

func newPinBudget(capacity int64) pinBudget {
	return pinBudget{capacity: capacity, total: pinSet{pins: map[*entry]pinRecord{}}, members: map[string]*pinSet{}}
}

func (b *pinBudget) getCharge(pinned *entry) int64 {
	return max(pinned.size, b.capacity/maxPinnedFileCount)
}

func (b *pinBudget) hasRoom(member string, pinned *entry) bool {
	size, held := b.getCharge(pinned), b.members[member]
	if held == nil {
		// A few members could fill the capacity with one large file each. A file above this limit is served alone.
		return b.total.size == 0 || b.total.pins[pinned].count > 0 || b.total.size+size <= b.capacity*5/2
	}
	limit := b.capacity - b.total.size
	if len(b.members) == 1 {
		limit = b.capacity
	} else if b.total.size+size <= b.capacity*3/2 {
		limit = max(limit, b.capacity/2/int64(len(b.members)))
	}
	return held.pins[pinned].count > 0 || held.size+size <= limit
}

func (b *pinBudget) addPin(member string, pinned *entry) {
	if b.members[member] == nil {
		b.members[member] = &pinSet{pins: map[*entry]pinRecord{}}
	}
	b.members[member].addPin(pinned, b.getCharge(pinned))
	b.total.addPin(pinned, b.getCharge(pinned))
}

func (b *pinBudget) removePin(member string, pinned *entry) (hasFreedBytes bool) {
	b.total.removePin(pinned)
	held := b.members[member]
	if hasFreedBytes = held.removePin(pinned); len(held.pins) == 0 {
		delete(b.members, member)
	}
	return hasFreedBytes
}

func (s *pinSet) addPin(pinned *entry, size int64) {
	record := s.pins[pinned]
	if record.count++; record.count == 1 {
		record.size = size
		s.size += size
	}
	s.pins[pinned] = record
}

func (s *pinSet) removePin(pinned *entry) (wasLast bool) {
	record := s.pins[pinned]
	if record.count--; record.count > 0 {
		s.pins[pinned] = record
		return false
	}
	s.size -= record.size
	delete(s.pins, pinned)
	return true
}
