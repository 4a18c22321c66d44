package mux

import "sync"

// maxBulkConnectionCount is divided among the servers in use, of which each gets at least one connection.
const maxBulkConnectionCount = 40

// connectionBudget counts each connection of a Transport's bulk lane, from the start of its dial until it is closed.
type connectionBudget struct {
	mutex      sync.Mutex
	totalCount int
	// counts has an entry for each address in use.
	counts map[string]int
}

// reserveConnection fails if the budget is full, unless isRequired.
func (b *connectionBudget) reserveConnection(address string, isRequired bool) (isReserved bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !isRequired && b.totalCount >= maxBulkConnectionCount {
		return false
	}
	if b.counts == nil {
		b.counts = map[string]int{}
	}
	b.totalCount++
	b.counts[address]++
	return true
}

func (b *connectionBudget) releaseConnection(address string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.totalCount--
	if b.counts[address]--; b.counts[address] == 0 {
		delete(b.counts, address)
	}
}

func (b *connectionBudget) getServerShare() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return max(1, maxBulkConnectionCount/max(1, len(b.counts)))
}

func (b *connectionBudget) isExceeded() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.totalCount > maxBulkConnectionCount
}

// isBudgeted is false between nodes. They keep each server's share, but always replace a suspect connection, because
// their steady calls would never let it close.
func (p *pool) isBudgeted() bool { return p.lane == bulkLane && !p.transport.IsTrusted }

// reserveConnection requires the mutex. It succeeds if the server has neither a dial nor a session that takes calls.
func (p *pool) reserveConnection() (isReserved bool) {
	if p.lane != bulkLane {
		return true
	}
	isRequired := !p.isBudgeted() || (len(p.dials) == 0 && p.findLeastUsed() == nil)
	return p.transport.bulkBudget.reserveConnection(p.address, isRequired)
}

func (p *pool) releaseConnection() {
	if p.lane == bulkLane {
		p.transport.bulkBudget.releaseConnection(p.address)
	}
}

// retireSurplus makes room for a server's first connection: each other server keeps only its share. The caller must not
// hold the mutex of a pool.
func (p *pool) retireSurplus() {
	if !p.isBudgeted() || !p.transport.bulkBudget.isExceeded() {
		return
	}
	for _, target := range p.transport.servers.Range {
		other := &target.(*server).bulk
		other.mutex.Lock()
		freeCount := other.getMaxConnectionCount()
		for _, s := range other.sessions {
			if s.countCalls(true) < 0 {
				continue
			}
			if freeCount--; freeCount < 0 {
				s.retire()
			}
		}
		other.mutex.Unlock()
	}
}
