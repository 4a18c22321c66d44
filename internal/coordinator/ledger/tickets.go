package ledger

import (
	"fmt"
	"strconv"
	"strings"

	"cirrus.example/cirrus/internal/base/kv"
)

// Ticket is an order revision with a number, since cluster version 5. A revision alone ends at the next decision, so
// concurrent operators would refuse each other. A ticket outlasts the decisions of its issuer's lower numbers, whose
// requests did not start after it was issued.
type Ticket struct {
	Revision string
	// Issuer identifies one term of a leader.
	Issuer string
	Number uint64
}

// String returns the ticket as the Revision of a protocol.RequestOrder.
func (t Ticket) String() string { return fmt.Sprintf("%s/%s/%d", t.Revision, t.Issuer, t.Number) }

// ParseTicket reverses String. Any other text is a revision without an issuer.
func ParseTicket(text string) Ticket {
	if parts := strings.Split(text, "/"); len(parts) == 3 {
		if number, err := strconv.ParseUint(parts[2], 10, 64); err == nil {
			return Ticket{parts[0], parts[1], number}
		}
	}
	return Ticket{Revision: text}
}

// ticketRun describes the last ordered requests, if they all had tickets of one issuer.
type ticketRun struct {
	Issuer string
	// FirstCount is orderedRequestCount before the first of them.
	FirstCount uint64
	MaxNumber  uint64
}

var lastTicketRun = newSingleton[ticketRun]("ticket-run")

// isCurrentTicket reports that no request which may have started later has been decided.
func isCurrentTicket(store kv.Reader, ticket Ticket) bool {
	if ticket.Revision == getOrderRevision(store) {
		return true
	}
	run := lastTicketRun.get(store)
	countText, hasRestoreID := strings.CutPrefix(ticket.Revision, getRevisionPrefix(store))
	count, err := strconv.ParseUint(countText, 10, 64)
	return hasRestoreID && err == nil && count >= run.FirstCount &&
		ticket.Issuer != "" && ticket.Issuer == run.Issuer && ticket.Number > run.MaxNumber
}

// recordTicket precedes the increment of orderedRequestCount.
func (tx *transaction) recordTicket(ticket Ticket) {
	run := lastTicketRun.get(tx)
	if run.Issuer == "" && ticket.Issuer == "" {
		return
	}
	if run.Issuer != ticket.Issuer {
		run = ticketRun{Issuer: ticket.Issuer, FirstCount: orderedRequestCount.get(tx)}
	}
	run.MaxNumber = max(run.MaxNumber, ticket.Number)
	lastTicketRun.set(tx, run)
}
