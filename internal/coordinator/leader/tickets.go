package leader

import (
	"context"
	"crypto/rand"
	"maps"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/protocol"
)

// ticketReturnTimeout is how long later requests wait for the attempt that uses a ticket: two round trips between
// regions.
const ticketReturnTimeout = 200 * time.Millisecond

// TicketQueue issues one term's tickets, and lets their requests proceed in order, so that none outdates another.
// Only the ledger enforces the order. It is safe for concurrent use, and the zero value is ready.
type TicketQueue struct {
	mutex      sync.Mutex
	issuer     string
	lastNumber uint64
	// expiries is keyed by the number of each unfinished ticket. The time is zero once its request has returned.
	expiries map[uint64]time.Time
	// running holds the numbers of the tickets whose turn has come.
	running  map[uint64]bool
	finished coalesce.Signal
}

// IssueTicket returns the next ticket, for a revision that was read before the call.
func (q *TicketQueue) IssueTicket(revision string) ledger.Ticket {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.issuer == "" {
		q.issuer, q.expiries, q.running = rand.Text(), map[uint64]time.Time{}, map[uint64]bool{}
	}
	q.deleteExpiredTickets()
	q.lastNumber++
	q.expiries[q.lastNumber] = time.Now().Add(ticketReturnTimeout)
	return ledger.Ticket{Revision: revision, Issuer: q.issuer, Number: q.lastNumber}
}

func (q *TicketQueue) deleteExpiredTickets() {
	now := time.Now()
	maps.DeleteFunc(q.expiries, func(_ uint64, expiry time.Time) bool { return !expiry.IsZero() && now.After(expiry) })
}

// WaitForTurn returns once each earlier ticket has finished or expired. After a success, the caller must call finish.
// A further call during the turn returns at once.
func (q *TicketQueue) WaitForTurn(ctx context.Context, ticket ledger.Ticket) (finish func(), err error) {
	if !q.recordReturn(ticket) {
		return func() {}, nil
	}
	finish = func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		delete(q.expiries, ticket.Number)
		delete(q.running, ticket.Number)
		q.finished.Broadcast()
	}
	for finished := q.finished.Subscribe(); !q.startTurn(ticket.Number); finished = q.finished.Subscribe() {
		select {
		case <-finished:
		case <-time.After(ticketReturnTimeout / 10):
		case <-ctx.Done():
			finish()
			return nil, protocol.NewError(protocol.CodeUnavailable, "wait for earlier operator commands: %v", ctx.Err())
		}
	}
	return finish, nil
}

// recordReturn reports whether this queue has issued ticket.
func (q *TicketQueue) recordReturn(ticket ledger.Ticket) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if ticket.Issuer == "" || ticket.Issuer != q.issuer {
		return false
	}
	q.expiries[ticket.Number] = time.Time{}
	return true
}

// startTurn reports whether the ticket with number may proceed.
func (q *TicketQueue) startTurn(number uint64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.deleteExpiredTickets()
	for other := range q.expiries {
		if other < number && !q.running[number] {
			return false
		}
	}
	q.running[number] = true
	return true
}
