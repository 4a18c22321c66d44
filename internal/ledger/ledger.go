// Package ledger is the replicated state of the exchange: members, tables, budgets, releases,
// verdicts, the pool log and the audit trail.
//
// It is a deterministic state machine over a key-value store, with no clock, disk or network,
// and it keeps nothing in memory between commands. Times and random seeds arrive inside
// commands. Every command is idempotent, and a refused command writes nothing.
//
// To add a command, declare a type with an apply method and pass it to declareCommand.
package ledger

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"cirrus.example/cirrus/internal/codec"
	"cirrus.example/cirrus/internal/kv"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

var commandFormat = codec.Format{Name: "cirrus command", Version: 1}

// Command is a state change whose outcome is a Value.
type Command[Value any] interface {
	// apply must finish its checks before its first write.
	apply(tx *transaction) (Value, error)
}

// Result is the outcome of a command.
type Result struct {
	// Value has the command's Value type if Err is nil.
	Value any
	Err   error
	// Panels holds the pending releases that the command registered or added scores to.
	Panels []panel.State
	// Decided holds the releases that reached their final state.
	Decided []protocol.Release
	// HasNewDirectory and HasNewVersion report a change of the directory or of the pool log.
	HasNewDirectory, HasNewVersion bool
}

// transaction is the context of one command.
type transaction struct {
	kv.ReadWriter
	actor           protocol.Peer
	timeMs          int64
	skipsSignatures bool
	result          *Result
}

type envelope struct {
	_      struct{} `cbor:",toarray"`
	Name   string
	Actor  protocol.Peer
	TimeMs int64
	Body   cbor.RawMessage
}

type commandType struct {
	roles []protocol.Role
	apply func(tx *transaction, body []byte) (any, error)
}

var (
	commandTypes = map[string]commandType{}
	commandNames = map[reflect.Type]string{}
)

// declareCommand registers the stored name of a command and the roles that may cause it.
func declareCommand[C Command[Value], Value any](name string, roles ...protocol.Role) {
	if _, exists := commandTypes[name]; exists {
		panic("command " + name + " is declared twice")
	}
	commandNames[reflect.TypeFor[C]()] = name
	commandTypes[name] = commandType{roles, func(tx *transaction, body []byte) (any, error) {
		var command C
		if err := codec.Unmarshal(body, &command); err != nil {
			return nil, protocol.NewError(protocol.CodeInvalid, "decode command %s: %v", name, err)
		}
		return command.apply(tx)
	}}
}

// EncodeCommand returns the log entry for a command that actor requested at timeMs.
func EncodeCommand[Value any](actor protocol.Peer, timeMs int64, command Command[Value]) []byte {
	name, isDeclared := commandNames[reflect.TypeOf(command)]
	if !isDeclared {
		panic(fmt.Sprintf("command type %T is not declared", command))
	}
	return commandFormat.Marshal(envelope{Name: name, Actor: actor, TimeMs: timeMs, Body: codec.Marshal(command)})
}

// Apply executes the output of EncodeCommand. It panics on a command from a newer release,
// because a replica that skipped one would diverge.
func Apply(store kv.ReadWriter, command []byte) *Result {
	return applyCommand(&transaction{ReadWriter: store}, command)
}

// ApplyUnsigned is Apply without signature checks, which take most of its time. It serves
// simulations and generated histories.
func ApplyUnsigned(store kv.ReadWriter, command []byte) *Result {
	return applyCommand(&transaction{ReadWriter: store, skipsSignatures: true}, command)
}

func applyCommand(tx *transaction, encoded []byte) *Result {
	var command envelope
	err := commandFormat.Unmarshal(encoded, &command)
	declared, isDeclared := commandTypes[command.Name]
	if err != nil || !isDeclared {
		panic(fmt.Sprintf("the log holds the unknown command %q (decode error: %v); upgrade this coordinator", command.Name, err))
	}
	tx.actor, tx.timeMs, tx.result = command.Actor, command.TimeMs, new(Result)
	if !slices.Contains(declared.roles, tx.actor.Role) {
		return &Result{Err: protocol.NewError(protocol.CodeForbidden, "command %s requires one of the roles %v", command.Name, declared.roles)}
	}
	if err := Authorize(tx, tx.actor); err != nil {
		return &Result{Err: err}
	}
	if IsRestoring(tx) && !slices.Contains(commandsDuringRestore, command.Name) {
		return &Result{Err: ErrRestoring}
	}
	tx.result.Value, tx.result.Err = declared.apply(tx, command.Body)
	return tx.result
}

// verifySignature checks a statement against the registered key of site.
func verifySignature[T protocol.Statement](tx *transaction, site string, statement protocol.Signed[T]) error {
	if tx.skipsSignatures {
		return nil
	}
	member, _ := members.get(tx, site)
	err := statement.VerifySignature(member.SigningKey)
	if err == nil {
		return nil
	}
	// Servers admit only the current key, but the leader may hold a score from before its replacement.
	keys, _ := retiredKeys.get(tx, site)
	for _, key := range keys {
		if statement.VerifySignature(key) == nil {
			return nil
		}
	}
	return err
}
