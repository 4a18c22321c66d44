package ledger

import (
	"errors"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// restoreBaseline is written outside the log, before any other replica copies the restored state. It
// therefore needs no cluster version, except in amendBaseline.
var restoreBaseline = newSingleton[baselineRecord]("restore-baseline")

// restoreBase is written outside the log too. The ledger does not interpret it.
var restoreBase = newSingleton[[]byte]("restore-base")

// baselineRecord describes the state from which the last restore began.
type baselineRecord struct {
	TargetNodes []protocol.Node
	// StorageNodes differs from TargetNodes during a migration.
	StorageNodes []protocol.Node `cbor:",omitempty"`
	// TokenDigests identify the unredeemed invitations.
	TokenDigests   []digest.Digest
	NeedsNewPoolID bool
	// StartRevision is at most the revision of each directory of the restore.
	StartRevision    uint64   `cbor:",omitempty"`
	CoordinatorNames []string `cbor:",omitempty"`
	// RestrictedMembers were suspended, or had a revoked key. SetSuspension clears their IsSuspended,
	// and ReplaceKey their KeyDigest. recordFirstKey adds members that have joined since.
	RestrictedMembers []protocol.Member  `cbor:",omitempty"`
	Superseded        *SupersededRestore `cbor:",omitempty"`
	// RequestedNodeNames were named by a ChangeStorageNodes since, even one that changed nothing.
	RequestedNodeNames []string `cbor:",omitempty"`
	// RecordsRequests is false if the restore began below cluster version 4.
	RecordsRequests bool `cbor:",omitempty"`
	// CancelledNames were named by a CancelInvitation or a ReplaceKey since. Both end any earlier invitation.
	CancelledNames []string `cbor:",omitempty"`
	// RedeemedInvitations were redeemed before the restore began.
	RedeemedInvitations []redeemedInvitation `cbor:",omitempty"`
	// AccessChanges were applied since, in this order.
	AccessChanges []accessChange `cbor:",omitempty"`
	// RedeemingKeys have since joined as new members, with invitations of TokenDigests.
	RedeemingKeys []operatorKey `cbor:",omitempty"`
	// EarlierComparisons has the compared storage nodes of the unresumed restores that the last one repeats.
	EarlierComparisons [][]string `cbor:",omitempty"`
	// ContinuedRestores are the unresumed restores whose state the last one continues.
	ContinuedRestores []continuedRestore `cbor:",omitempty"`
}

// continuedRestore has the last directory revision of a restore that the ledger contains.
type continuedRestore struct {
	RestoreID int64
	Revision  uint64
}

type redeemedInvitation struct {
	Name        string
	TokenDigest digest.Digest
}

// restoreOutcome is written outside the log too. BeginRestore clears it.
var restoreOutcome = newSingleton[RestoreOutcome]("restore-outcome")

// RestoreOutcome is what every later leader must know of the replay of the archives.
type RestoreOutcome struct {
	// HasWaivedArchives reports that the ledger may replace an archive that it lacks.
	HasWaivedArchives bool
	// ReportLines describe what the replay changed or could not recover.
	ReportLines []string
	// ComparedNodeNames are the storage nodes whose archives the restored state contains. It is empty if those are
	// exactly the nodes of ListRestoredMemberships.
	ComparedNodeNames []string `cbor:",omitempty"`
}

// GetRestoreOutcome returns what SetRestoreOutcome stored since BeginRestore.
func GetRestoreOutcome(store kv.Reader) RestoreOutcome { return restoreOutcome.get(store) }

// SetRestoreOutcome stores outcome. Like BeginRestore, it returns the coordinators.
func SetRestoreOutcome(store kv.ReadWriter, outcome RestoreOutcome) []protocol.Node {
	restoreOutcome.set(store, outcome)
	return alliance.get(store).Coordinators
}

// ListEarlierComparisons returns the names of the storage nodes that each earlier, unresumed restore of this state
// compared. Any other node may hold only a copy of that restore's ledger.
func ListEarlierComparisons(store kv.Reader) [][]string {
	return restoreBaseline.get(store).EarlierComparisons
}

// saveEarlierComparison keeps the ComparedNodeNames of the unresumed restore that BeginRestore repeats.
func (tx *transaction) saveEarlierComparison() {
	names := restoreOutcome.get(tx).ComparedNodeNames
	isAddition := func(change ChangeStorageNodes) bool { return len(change.Add) > 0 }
	if len(names) == 0 && slices.ContainsFunc(ListStorageChanges(tx), isAddition) {
		names = protocol.ListNames(slices.Concat(ListRestoredMemberships(tx)...))
	}
	if len(names) > 0 {
		baseline := restoreBaseline.get(tx)
		baseline.EarlierComparisons = append(baseline.EarlierComparisons, names)
		restoreBaseline.set(tx, baseline)
	}
}

// saveContinuedRestore records the unresumed restore that BeginRestore repeats.
func (tx *transaction) saveContinuedRestore() {
	record, baseline := alliance.get(tx), restoreBaseline.get(tx)
	baseline.ContinuedRestores = append(baseline.ContinuedRestores, continuedRestore{record.RestoreID, record.Revision})
	restoreBaseline.set(tx, baseline)
}

// isContainedDecision reports that the ledger contains the directory of decision, and so has not lost it. Revisions
// alone cannot show that, because those of different histories overlap if a restore's clock was behind.
func isContainedDecision(store kv.Reader, decision protocol.LostDecision) bool {
	return slices.ContainsFunc(restoreBaseline.get(store).ContinuedRestores, func(restore continuedRestore) bool {
		return decision.RestoreID != 0 && restore.RestoreID == decision.RestoreID &&
			decision.Revision <= restore.Revision
	})
}

func (tx *transaction) saveBaseline() {
	record := alliance.get(tx)
	baseline := baselineRecord{
		TargetNodes:      record.getTargetNodes(),
		StorageNodes:     record.StorageNodes,
		StartRevision:    max(record.Revision, uint64(tx.timeMs)),
		CoordinatorNames: protocol.ListNames(record.Coordinators),
		RecordsRequests:  HasClusterVersion(tx, protocol.ClusterVersion4),
	}
	if IsRestoring(tx) {
		baseline.StartRevision = uint64(record.RestoreID)
	}
	for _, member := range members.scan(tx, "") {
		if member.IsSuspended || !member.KeyDigest.IsZero() {
			baseline.RestrictedMembers = append(baseline.RestrictedMembers, member)
		}
	}
	for name, invitation := range invitations.scan(tx, "") {
		if invitation.KeyDigest.IsZero() && (!IsRestoring(tx) || predatesRestore(tx, invitation)) {
			baseline.TokenDigests = append(baseline.TokenDigests, invitation.TokenDigest)
		}
		if !invitation.KeyDigest.IsZero() && !IsRestoring(tx) {
			redeemed := redeemedInvitation{Name: name, TokenDigest: invitation.TokenDigest}
			baseline.RedeemedInvitations = append(baseline.RedeemedInvitations, redeemed)
		}
	}
	restoreBaseline.set(tx, baseline)
}

// isRecordingRequests reports that a command must leave a record even if it changes nothing, because it may
// change the state of an archive that replaces this one.
func isRecordingRequests(store kv.Reader) bool {
	return IsRestoring(store) && HasClusterVersion(store, protocol.ClusterVersion4)
}

func (tx *transaction) amendBaseline(amend func(*baselineRecord)) {
	if isRecordingRequests(tx) {
		baseline := restoreBaseline.get(tx)
		amend(&baseline)
		restoreBaseline.set(tx, baseline)
	}
}

// recordSuspensionRequest makes any suspension of the named member a decision of the current restore.
func (tx *transaction) recordSuspensionRequest(name string) {
	tx.amendBaseline(func(baseline *baselineRecord) {
		for index, member := range baseline.RestrictedMembers {
			if member.Name == name {
				baseline.RestrictedMembers[index].IsSuspended = false
			}
		}
	})
}

// recordRevocationRequest makes the named member's revocation a decision of the current restore, even if
// its key was already unassigned.
func (tx *transaction) recordRevocationRequest(name string) {
	tx.amendBaseline(func(baseline *baselineRecord) {
		for index, member := range baseline.RestrictedMembers {
			if member.Name == name {
				baseline.RestrictedMembers[index].KeyDigest = digest.Digest{}
			}
		}
	})
	tx.recordCancellationRequest(name)
}

// recordFirstKey keeps a repeated restore from treating the KeyDigest of a new member as a revocation.
func (tx *transaction) recordFirstKey(member protocol.Member) {
	tx.amendBaseline(func(baseline *baselineRecord) {
		baseline.RestrictedMembers = append(baseline.RestrictedMembers, member)
	})
}

func (tx *transaction) recordRedeemingKey(key operatorKey) {
	tx.amendBaseline(func(baseline *baselineRecord) { baseline.RedeemingKeys = append(baseline.RedeemingKeys, key) })
}

func (tx *transaction) recordCancellationRequest(name string) {
	tx.amendBaseline(func(baseline *baselineRecord) {
		if !slices.Contains(baseline.CancelledNames, name) {
			baseline.CancelledNames = append(baseline.CancelledNames, name)
		}
	})
}

func (tx *transaction) recordStorageRequest(change ChangeStorageNodes) {
	tx.amendBaseline(func(baseline *baselineRecord) {
		names := slices.Concat(baseline.RequestedNodeNames, protocol.ListNames(change.Add), change.Remove)
		slices.Sort(names)
		baseline.RequestedNodeNames = slices.Compact(names)
	})
}

// HasBaseline is false before the first restore, and during one that release 0.5.0 or an earlier one began.
func HasBaseline(store kv.Reader) bool { return len(restoreBaseline.get(store).TargetNodes) > 0 }

// IsRestoringBelowVersion4 reports an unresumed restore that began below cluster version 4. That includes a repeat of
// a restore by release 0.5.0 or an earlier one, which stored no restored revision.
func IsRestoringBelowVersion4(store kv.Reader) bool {
	return IsRestoring(store) && (!restoreBaseline.get(store).RecordsRequests || GetRestoredRevision(store) == 0)
}

// AddBaseline completes a restored state for which HasBaseline is false. Like BeginRestore, it returns
// the coordinators.
func AddBaseline(store kv.ReadWriter) []protocol.Node {
	(&transaction{ReadWriter: store}).saveBaseline()
	return alliance.get(store).Coordinators
}

// SaveRestoreBase stores the description of the history that a restore continues, so that the archives and
// backups of the restored state carry it.
func SaveRestoreBase(store kv.ReadWriter, encoded []byte) { restoreBase.set(store, encoded) }

// LoadRestoreBase returns what SaveRestoreBase stored. It returns nil once the ledger has left that history,
// by Resume or RequireNewPoolID.
func LoadRestoreBase(store kv.Reader) []byte {
	if !IsRestoring(store) || NeedsNewPoolID(store) {
		return nil
	}
	return restoreBase.get(store)
}

// ListRestoredMemberships returns the sets of storage nodes whose archives an acknowledgment needed when
// the restore began.
func ListRestoredMemberships(store kv.Reader) [][]protocol.Node {
	nodes := restoreBaseline.get(store).StorageNodes
	if len(nodes) == 0 {
		nodes = alliance.get(store).StorageNodes
	}
	return [][]protocol.Node{nodes, GetRestoredTargetNodes(store)}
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
	if !HasBaseline(store) {
		return isFound && predatesRestore(store, invitation)
	}
	return isFound && slices.Contains(restoreBaseline.get(store).TokenDigests, invitation.TokenDigest)
}

// predatesRestore relies on the clocks, and serves only a restore that began without a baseline.
func predatesRestore(store kv.Reader, invitation invitationRecord) bool {
	return invitation.ExpiryMs-InvitationLifetime.Milliseconds() < alliance.get(store).RestoreID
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
	requestedNames := restoreBaseline.get(store).RequestedNodeNames
	for _, node := range current {
		if !slices.Contains(restored, node) || slices.Contains(requestedNames, node.Name) {
			changes = append(changes, ChangeStorageNodes{Add: []protocol.Node{node}})
		}
	}
	names := append(protocol.ListNames(restored), requestedNames...)
	for index, name := range names {
		if !slices.Contains(protocol.ListNames(current), name) && slices.Index(names, name) == index {
			changes = append(changes, ChangeStorageNodes{Remove: []string{name}})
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
