package ledger

import (
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// These stand in for the releases that a restore lost.
var (
	// recoveredReleases holds pool log indexes. It is grouped by site and keyed by release ID.
	recoveredReleases = newCollection[int64]("recovered-release")
	// recoveredFiles is keyed by file digest, and includes the files of rejected releases.
	recoveredFiles = newCollection[bool]("recovered-file")
)

// RecoverCatalog appends to a restored ledger what a storage node's catalog holds after Start.
// It does nothing unless the ledger is at Start.
type RecoverCatalog struct {
	Start   protocol.CatalogPosition
	Changes protocol.CatalogChanges
}

func (c RecoverCatalog) apply(tx *transaction) (empty protocol.Empty, err error) {
	if !IsRestoring(tx) || layoutlog.GetPosition(tx) != c.Start {
		return empty, nil
	}
	// The leaves are appended to an overlay first, because a refused command writes nothing.
	if _, err := c.appendLeaves(overlay{kv.NewMemory(), tx}); err != nil {
		return empty, err
	}
	for _, layout := range c.Changes.Layouts {
		if replaced := layoutlog.AppendLayout(tx, &layout); replaced == nil {
			recoveredFiles.set(tx, string(layout.FileDigest[:]), true)
		}
	}
	entries, err := c.appendLeaves(tx)
	for _, entry := range entries {
		event := &protocol.Event{Restore: protocol.RestoreRecovered, Entry: entry}
		if entry.Kind == protocol.EntryBatch {
			tx.recoverCharge(entry)
			tx.addViewPublisher(entry.Table, entry.Site)
			event.Verdict = tx.recoverAcceptance(entry)
		}
		if entry.Kind == protocol.EntryRecall {
			tx.applyRecallToViews(*entry)
		}
		tx.recoverRecall(entry)
		tx.appendEvent(event)
		tx.result.HasNewVersion = true
	}
	return empty, err
}

// overlay keeps writes apart from base. Its Scan does not cover base.
type overlay struct {
	*kv.Memory
	base kv.Reader
}

func (o overlay) Get(key []byte) []byte {
	if value := o.Memory.Get(key); value != nil {
		return value
	}
	return o.base.Get(key)
}

func (c RecoverCatalog) appendLeaves(store kv.ReadWriter) (entries []*protocol.Entry, err error) {
	for _, leaf := range c.Changes.Leaves {
		entry, err := poollog.AppendLeaf(store, leaf)
		if err != nil {
			return nil, protocol.NewError(protocol.CodeInvalid, "%v", err)
		}
		entries = append(entries, entry)
	}
	tree, err := poollog.GetTree(store, poollog.GetVersion(store))
	if len(entries) > 0 && (err != nil || tree != c.Changes.Tree) {
		return nil, protocol.NewError(
			protocol.CodeConflict,
			"its pool log does not extend version %d of the ledger",
			c.Start.Version,
		)
	}
	return entries, nil
}

// recoverCharge charges the generator of an accepted batch without waiting for its site. The lost
// ledger accepted that charge, so a cap that is too low for it was raised after the backup.
func (tx *transaction) recoverCharge(entry *protocol.Entry) {
	account, hasJoined := accounts.get(tx, entry.Site)
	if _, isCharged := getArtifact(tx, entry.Site, entry.GeneratorID); isCharged || !hasJoined {
		return
	}
	charge := protocol.Charge{
		ArtifactID: entry.GeneratorID, Kind: protocol.ArtifactGenerator, Table: entry.Table, Cost: entry.GeneratorCost,
		Revision: entry.Revision,
	}
	if spent := addCharge(tx, account.Spent, charge); spent.Exceeds(account.Cap) {
		tx.setLimits(
			protocol.Limits{Site: entry.Site, QuotaBytes: account.QuotaBytes, Cap: account.Cap.RaiseToCover(spent)},
		)
	}
	asSite := *tx
	asSite.actor = protocol.Peer{Name: entry.Site, Role: protocol.RoleSite}
	// This fails if the table is not registered again yet. The site then re-sends the charge.
	_, _ = ChargeArtifact(charge).apply(&asSite)
}

// recoverAcceptance returns the verdict of a release that the ledger holds as pending, or nil.
func (tx *transaction) recoverAcceptance(entry *protocol.Entry) *protocol.Verdict {
	sequence, _ := releasesByID.selectGroup(entry.Site).get(tx, entry.ReleaseID)
	state, isPending := GetPanel(tx, sequence)
	if !isPending {
		recoveredReleases.selectGroup(entry.Site).set(tx, entry.ReleaseID, entry.Index)
		return nil
	}
	return tx.recordVerdict(
		&state,
		protocol.Verdict{Sequence: sequence, State: protocol.StateAccepted, Version: entry.Index + 1},
		false,
	)
}

// recoverRecall blocks the generator that entry recalls as a whole, if any.
func (tx *transaction) recoverRecall(entry *protocol.Entry) {
	generator, isCharged := getArtifact(tx, entry.Site, entry.GeneratorID)
	if entry.Kind == protocol.EntryRecall && isCharged && entry.ReleaseID == "" {
		generator.IsRecalled = true
		generator.BlockReason = "the operator recalled the generator: " + entry.Reason
		tx.setArtifact(entry.Site, generator)
	}
}

// findRecoveredRelease returns what the pool log says of an accepted release that a restore lost.
// Its Sequence and ContentDigest are zero.
func findRecoveredRelease(store kv.Reader, site, releaseID string) (protocol.Release, error) {
	var index int64
	isFound := false
	if wasRestored(store) {
		index, isFound = recoveredReleases.selectGroup(site).get(store, releaseID)
	}
	if !isFound {
		return protocol.Release{}, protocol.NewError(
			protocol.CodeNotFound,
			"%.80s has no release %.80q",
			site,
			releaseID,
		)
	}
	entry, err := poollog.GetEntry(store, index)
	if err != nil {
		return protocol.Release{}, err
	}
	return protocol.Release{
		Manifest: protocol.Manifest{
			Site:        site,
			ReleaseID:   releaseID,
			Table:       entry.Table,
			GeneratorID: entry.GeneratorID,
			RowCount:    entry.RowCount,
		},
		TimeMs:     entry.TimeMs,
		FileDigest: entry.FileDigest,
		FileSize:   entry.FileSize,
		State:      protocol.StateAccepted,
		Version:    index + 1,
	}, nil
}

// refuseRecoveredFile keeps a batch that the lost ledger screened from drawing a second panel.
func refuseRecoveredFile(store kv.Reader, fileDigest digest.Digest) error {
	if !wasRestored(store) {
		return nil
	}
	if _, isRecovered := recoveredFiles.get(store, string(fileDigest[:])); isRecovered {
		return protocol.NewError(
			protocol.CodeConflict,
			"this batch was already published before the exchange was restored; choose a new release ID",
		)
	}
	return nil
}

// wasRestored saves each registration the lookups in collections that only a restore fills.
func wasRestored(store kv.Reader) bool { return alliance.getShared(store).RestoreID != 0 }
