package pki

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/protocol"
)

// TicketKey is the secret that authenticates expiring grants of read access.
type TicketKey []byte

// IssueTicket lets the member named holder read resource until expiry. For a pending file,
// resource is the text form of its digest.
func (k TicketKey) IssueTicket(holder, resource string, expiry time.Time) string {
	mac := hmac.New(sha256.New, k)
	mac.Write(codec.Marshal([]any{"cirrus ticket", holder, resource, expiry.Unix()}))
	return fmt.Sprintf("%d.%x", expiry.Unix(), mac.Sum(nil))
}

// VerifyTicket checks the output of IssueTicket.
func (k TicketKey) VerifyTicket(holder, resource, ticket string) error {
	expiryText, _, _ := strings.Cut(ticket, ".")
	expirySeconds, err := strconv.ParseInt(expiryText, 10, 64)
	expiry := time.Unix(expirySeconds, 0)
	if err != nil || !hmac.Equal([]byte(ticket), []byte(k.IssueTicket(holder, resource, expiry))) {
		return protocol.NewError(protocol.CodeForbidden, "the caller holds no valid ticket for %.160q", resource)
	}
	if time.Now().After(expiry) {
		return protocol.NewError(protocol.CodeForbidden, "the ticket expired at %s", expiry.UTC().Format(time.RFC3339))
	}
	return nil
}
