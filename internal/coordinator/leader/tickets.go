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
	finished coalesce.Signal
}

// IssueTicket returns the next ticket, for a revision that was read before the call.
func (q *TicketQueue) IssueTicket(revision string) ledger.Ticket {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.issuer == "" {
		q.issuer, q.expiries = rand.Text(), map[uint64]time.Time{}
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
func (q *TicketQueue) WaitForTurn(ctx context.Context, ticket ledger.Ticket) (finish func(), err error) {
	if !q.recordReturn(ticket) {
		return func() {}, nil
	}
	finish = func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		delete(q.expiries, ticket.Number)
		q.finished.Broadcast()
	}
	for finished := q.finished.Subscribe(); q.hasEarlierTicket(ticket.Number); finished = q.finished.Subscribe() {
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

func (q *TicketQueue) hasEarlierTicket(number uint64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.deleteExpiredTickets()
	for other := range q.expiries {
		if other < number {
			return true
		}
	}
	return false
}
