package ledger

import (
	"errors"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// restoreBaseline is written outside the log, before any other replica copies the restored state. It
// therefore needs no cluster version.
var restoreBaseline = newSingleton[baselineRecord]("restore-baseline")

// baselineRecord describes the state from which the last restore began.
type baselineRecord struct {
	TargetNodes []protocol.Node
	// TokenDigests identify the unredeemed invitations.
	TokenDigests   []digest.Digest
	NeedsNewPoolID bool
}

func (tx *transaction) saveBaseline() {
	record := alliance.get(tx)
	baseline := baselineRecord{TargetNodes: record.getTargetNodes()}
	for _, invitation := range invitations.scan(tx, "") {
		if invitation.KeyDigest.IsZero() {
			baseline.TokenDigests = append(baseline.TokenDigests, invitation.TokenDigest)
		}
	}
	restoreBaseline.set(tx, baseline)
}

// GetRestoredTargetNodes returns the target storage nodes, without the changes during the restore.
func GetRestoredTargetNodes(store kv.Reader) []protocol.Node {
	if nodes := restoreBaseline.get(store).TargetNodes; len(nodes) > 0 {
		return nodes
	}
	return GetDirectory(store).GetTargetNodes()
}

// hasRestoredInvitation reports an invitation for name that predates the restore.
func hasRestoredInvitation(store kv.Reader, name string) bool {
	invitation, isFound := invitations.get(store, name)
	return isFound && slices.Contains(restoreBaseline.get(store).TokenDigests, invitation.TokenDigest)
}

// NeedsNewPoolID reports that RequireNewPoolID was called during the last restore.
func NeedsNewPoolID(store kv.Reader) bool { return restoreBaseline.get(store).NeedsNewPoolID }

// RequireNewPoolID records that the restored state may lack signed versions. Like BeginRestore, it
// returns the coordinators.
func RequireNewPoolID(store kv.ReadWriter) []protocol.Node {
	baseline := restoreBaseline.get(store)
	baseline.NeedsNewPoolID = true
	restoreBaseline.set(store, baseline)
	return alliance.get(store).Coordinators
}

// ListStorageChanges returns the additions and then the removals of storage nodes since BeginRestore.
func ListStorageChanges(store kv.Reader) (changes []ChangeStorageNodes) {
	restored, current := GetRestoredTargetNodes(store), GetDirectory(store).GetTargetNodes()
	for _, node := range current {
		if !slices.Contains(restored, node) {
			changes = append(changes, ChangeStorageNodes{Add: []protocol.Node{node}})
		}
	}
	for _, node := range restored {
		if !slices.Contains(protocol.ListNames(current), node.Name) {
			changes = append(changes, ChangeStorageNodes{Remove: []string{node.Name}})
		}
	}
	return changes
}

// RepeatStorageChanges follows BeginRestore on a state that replaces the one in which changes were made.
// It skips the changes that this state refuses, and returns their errors.
func RepeatStorageChanges(store kv.ReadWriter, timeMs int64, changes []ChangeStorageNodes) (refusals error) {
	tx := &transaction{ReadWriter: store, timeMs: timeMs, result: new(Result)}
	for _, change := range changes {
		_, err := change.apply(tx)
		refusals = errors.Join(refusals, err)
	}
	return refusals
}
