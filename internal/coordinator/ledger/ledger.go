// Package ledger is the replicated state of the exchange: members, tables, budgets, releases,
// verdicts, the pool log and the audit trail.
//
// It is a deterministic state machine over a key-value store, with no clock, disk or network,
// and what a Prefetcher keeps in memory between commands changes no outcome. Times and random seeds
// arrive inside commands. A repeat of a command changes nothing, and a refused command writes nothing. An operator's
// commands can undo each other, so guard.go also keeps them in order.
//
// To add a command, declare a type with an apply method and list it in commands.go.
// cluster_version.go has the rules for every change.
package ledger

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

// commandFormatName names the record of a command. Its version is the cluster version at which the
// command was proposed, so an older release stops at it.
const commandFormatName = "cirrus command"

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
	// actorKeyDigest is the KeyDigest of the command's Guard, and otherwise zero.
	actorKeyDigest digest.Digest
	// memory is nil unless a Prefetcher applies the command, which is then a Block.
	memory *blockMemory
	// preparedEntries is nil unless a Prefetcher has prepared that Block.
	preparedEntries []preparedEntry
	// block is nil outside a Block.
	block *blockRecords
	// prepared belongs to the entry of a Block that is being applied.
	prepared preparedEntry
}

type envelope struct {
	_      struct{} `cbor:",toarray"`
	Name   string
	Actor  protocol.Peer
	TimeMs int64
	Body   cbor.RawMessage
}

type decodedCommand struct {
	value any
	apply func(tx *transaction) (any, error)
}

func getCommandName(command any) string {
	name, isDeclared := commandNames[reflect.TypeOf(command)]
	if !isDeclared {
		panic(fmt.Sprintf("command type %T is not declared", command))
	}
	return name
}

// findRequiredVersion returns the lowest cluster version that has command and its fields.
func findRequiredVersion(command any) protocol.ClusterVersion {
	return max(commandTypes[getCommandName(command)].since, findFieldVersion(reflect.ValueOf(command)))
}

// checkRequiredVersion refuses a command that a replica of cluster version version may not know.
func checkRequiredVersion(version protocol.ClusterVersion, command any) error {
	if version == protocol.LatestClusterVersion {
		return nil
	}
	if required := findRequiredVersion(command); required > version {
		return protocol.NewUpgradeError("this "+getCommandName(command)+" request", required)
	}
	return nil
}

func encodeCommand(version protocol.ClusterVersion, actor protocol.Peer, timeMs int64, command any) []byte {
	format := codec.Format{Name: commandFormatName, Version: int(version)}
	return format.Marshal(
		envelope{Name: getCommandName(command), Actor: actor, TimeMs: timeMs, Body: codec.Marshal(command)},
	)
}

// PrepareCommand returns the log entry that the leader proposes for a command that actor requested
// at timeMs. It refuses a command that the cluster version of store does not have.
func PrepareCommand[Value any](
	store kv.Reader,
	actor protocol.Peer,
	timeMs int64,
	command Command[Value],
) ([]byte, error) {
	version := GetClusterVersion(store)
	if err := checkRequiredVersion(version, command); err != nil {
		return nil, err
	}
	return encodeCommand(version, actor, timeMs, command), nil
}

// EncodeCommand is PrepareCommand without a store, for simulations and generated histories. The
// entry has the lowest cluster version that can hold it.
func EncodeCommand[Value any](actor protocol.Peer, timeMs int64, command Command[Value]) []byte {
	return encodeCommand(findRequiredVersion(command), actor, timeMs, command)
}

// Apply executes a log entry. It panics on a cluster version, command or field that this release does
// not know, because a replica that refused or ignored one would diverge.
func Apply(store kv.ReadWriter, command []byte) *Result {
	return applyParsedCommand(store, parseCommand(command), false)
}

// ApplyUnsigned is Apply without signature checks, which take most of its time. It serves
// simulations and generated histories.
func ApplyUnsigned(store kv.ReadWriter, command []byte) *Result {
	return applyParsedCommand(store, parseCommand(command), true)
}

func applyParsedCommand(store kv.ReadWriter, command parsedCommand, skipsSignatures bool) *Result {
	result, changes := runCommand(store, command, skipsSignatures)
	commitChanges(store, changes)
	return result
}

// TryCommand returns what Apply would, and whether Apply would change store. The leader proposes
// only commands that do, so a refusal or a repeat takes no space in the log.
func TryCommand(store kv.Reader, command []byte) (result *Result, hasChanges bool) {
	parsed := parseCommand(command)
	if err := parsed.err; err != nil {
		return &Result{Err: protocol.NewError(protocol.CodeInvalid, "the request cannot be replicated: %v", err)}, false
	}
	result, changes := runCommand(store, parsed, false)
	return result, len(changes) > 0
}

func runCommand(store kv.Reader, command parsedCommand, skipsSignatures bool) (*Result, []kv.Change) {
	overlay := kv.NewOverlay(store)
	if block, isBlock := command.value.(Block); isBlock {
		overlay.Reserve(keysPerEntry * len(block))
	}
	tx := &transaction{ReadWriter: sealGuard{overlay}, skipsSignatures: skipsSignatures}
	var result *Result
	if err := catchReadFailure(func() { result = applyCommand(tx, command) }); err != nil {
		return &Result{Err: err}, nil
	}
	changes := overlay.ListChanges(isAppendOnly)
	if tx.block == nil && logMemberChanges(overlay, changes) {
		changes = overlay.ListChanges(isAppendOnly)
	}
	return result, changes
}

// parsedCommand is a log entry, or the reason for which this release cannot apply it.
type parsedCommand struct {
	envelope
	decodedCommand
	err      error
	prepared []preparedEntry
	memory   *blockMemory
}

func parseCommand(encoded []byte) parsedCommand {
	var record codec.Record[envelope]
	err := codec.UnmarshalStrict(encoded, &record)
	parsed := parsedCommand{envelope: record.Body, err: err}
	if err != nil {
		return parsed
	}
	declared, isDeclared := commandTypes[parsed.Name]
	if record.Name != commandFormatName || record.Version > int(protocol.LatestClusterVersion) || !isDeclared {
		parsed.err = fmt.Errorf("this release has no such %q of version %d", record.Name, record.Version)
		return parsed
	}
	parsed.decodedCommand, parsed.err = declared.decode(parsed.Body)
	return parsed
}

func applyCommand(tx *transaction, command parsedCommand) *Result {
	if err := command.err; err != nil {
		panic(fmt.Sprintf("the log holds the unknown command %q (%v); upgrade this coordinator", command.Name, err))
	}
	if err := checkRequiredVersion(GetClusterVersion(tx), command.value); err != nil {
		return &Result{Err: err}
	}
	declared := commandTypes[command.Name]
	tx.actor = command.Actor
	tx.timeMs = command.TimeMs
	tx.result = new(Result)
	if !slices.Contains(declared.roles, tx.actor.Role) {
		return &Result{
			Err: protocol.NewError(
				protocol.CodeForbidden,
				"command %s requires one of the roles %v",
				command.Name,
				declared.roles,
			),
		}
	}
	if err := Authorize(tx, tx.actor); err != nil {
		return &Result{Err: err}
	}
	if IsRestoring(tx) && !isAllowedDuringRestore(tx, command.Name) {
		return &Result{Err: ErrRestoring}
	}
	tx.preparedEntries, tx.memory = command.prepared, command.memory
	tx.result.Value, tx.result.Err = command.apply(tx)
	return tx.result
}

func isAllowedDuringRestore(store kv.Reader, name string) bool {
	if slices.Contains(revocationsDuringRestore, name) {
		return HasClusterVersion(store, protocol.ClusterVersion4)
	}
	if name == getCommandName(withGuard{}) || name == getCommandName(Fence{}) {
		return true // The command inside a guard has its own check.
	}
	// A restored backup may have an earlier cluster version than the commands that complete it.
	return name == getCommandName(RaiseClusterVersion{}) || slices.Contains(commandsDuringRestore, name)
}
