package ledger

import (
	"fmt"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

var (
	// orderedRequestCount counts the ordered requests that were decided, refused ones included.
	orderedRequestCount = newSingleton[uint64]("ordered-request-count")
	// orderedOutcomes holds the successes by request ID. A refusal is not stored, because its text would
	// become replicated state; a retry of it is decided again, at a later revision.
	orderedOutcomes = newCollection[orderedOutcome]("ordered-outcome")
)

type orderedOutcome struct {
	CommandName string
	Value       []byte
}

// Guard holds the conditions on a member's request that must still be true when its command is applied.
type Guard struct {
	// KeyDigest identifies the key of the caller's certificate.
	KeyDigest digest.Digest
	// Order is set for a call to an ordered route.
	Order *protocol.RequestOrder `cbor:",omitempty"`
	// IsInitialKey is set by AttachGuard. An entry without it never changes initialKeys.
	IsInitialKey bool `cbor:",omitempty"`
}

// withGuard has the effect and the outcome of Command, unless Guard refuses it.
type withGuard struct {
	Guard   Guard
	Command []byte
}

// AttachGuard returns the log entry that applies command, a result of PrepareCommand, only while guard holds.
// Below cluster version 4 it returns command.
func AttachGuard(store kv.Reader, guard Guard, command []byte) ([]byte, error) {
	parsed := parseCommand(command)
	if parsed.err != nil || !HasClusterVersion(store, protocol.ClusterVersion4) {
		return command, nil // TryCommand reports parsed.err.
	}
	guard.IsInitialKey = hasUnknownOperatorKey(store, parsed.Actor)
	return PrepareCommand(store, parsed.Actor, parsed.TimeMs, withGuard{guard, command})
}

func (c withGuard) apply(tx *transaction) (value any, err error) {
	if err := GetMember(tx, tx.actor.Name).CheckKey(c.Guard.KeyDigest); err != nil {
		return nil, err
	}
	tx.actorKeyDigest = c.Guard.KeyDigest
	command := parseCommand(c.Command)
	if c.Guard.Order != nil {
		value, err = tx.applyInOrder(*c.Guard.Order, command)
	} else {
		value, err = tx.applyNested(command)
	}
	if err == nil && c.Guard.IsInitialKey && hasUnknownOperatorKey(tx, tx.actor) {
		initialKeys.set(tx, tx.actor.Name, c.Guard.KeyDigest)
	}
	return value, err
}

func (tx *transaction) applyNested(command parsedCommand) (any, error) {
	*tx.result = *applyCommand(new(*tx), command)
	return tx.result.Value, tx.result.Err
}

func (tx *transaction) applyInOrder(order protocol.RequestOrder, command parsedCommand) (any, error) {
	if first, isRepeat := orderedOutcomes.get(tx, order.RequestID); isRepeat && first.CommandName == command.Name {
		return commandTypes[command.Name].decodeValue(first.Value)
	} else if isRepeat {
		return nil, protocol.NewError(protocol.CodeConflict,
			"request_id %s belongs to a %s request", order.RequestID, first.CommandName)
	}
	ticket := Ticket{Revision: order.Revision}
	if HasClusterVersion(tx, protocol.ClusterVersion5) {
		ticket = ParseTicket(order.Revision)
	}
	if order.RequestID != "" && !isCurrentTicket(tx, ticket) {
		revision := getOrderRevision(tx)
		refusal := protocol.NewError(protocol.CodeOutdatedRequest,
			"other operator commands are in progress: the request has revision %.80q; expected %q",
			order.Revision, revision)
		refusal.OrderRevision = revision
		return nil, refusal
	}
	value, err := tx.applyNested(command)
	if protocol.IsTransient(err) {
		return nil, err
	}
	tx.recordTicket(ticket)
	orderedRequestCount.set(tx, orderedRequestCount.get(tx)+1)
	if _, isFence := command.value.(Fence); err == nil && order.RequestID != "" && !isFence {
		orderedOutcomes.set(tx, order.RequestID, orderedOutcome{command.Name, codec.Marshal(value)})
	}
	return value, err
}

// getOrderRevision includes the restore ID, because a restore can lower the count.
func getOrderRevision(store kv.Reader) string {
	return fmt.Sprint(getRevisionPrefix(store), orderedRequestCount.get(store))
}

func getRevisionPrefix(store kv.Reader) string {
	return fmt.Sprintf("%d.", alliance.getShared(store).RestoreID)
}

// Fence stands for an ordered request whose change is idempotent and is no command. Under a Guard it
// succeeds once for each revision, so only the attempt that the caller still awaits goes on to the change.
type Fence struct{}

func (Fence) apply(*transaction) (protocol.Empty, error) { return protocol.Empty{}, nil }
