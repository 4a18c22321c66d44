package ledger

import (
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/protocol/layoutlog"
	"cirrus.example/cirrus/internal/protocol/poollog"
)

// CatalogRecovery appends what a storage node's catalog holds beyond a ledger. It runs offline, before a Restore with
// a NewPool, and is in no log. See journal/catalog-recovery.md.
type CatalogRecovery struct {
	// Pages follow each other from the end of the ledger.
	Pages []protocol.CatalogChanges
	// Directory is that of the same node. It supplies the tables and storage nodes that Pages need, and may be empty.
	Directory *protocol.Directory
	// LoadTile supplies the sealed layouts that Pages replace.
	LoadTile TileLoader
	NodeName string
}

// Apply changes nothing if it fails. It returns protocol.CodeConflict if the catalog holds another history.
func (c CatalogRecovery) Apply(store kv.ReadWriter, actor protocol.Peer, timeMs int64) (err error) {
	overlay := kv.NewOverlay(fallbackReader{store, historyReader{store, c.LoadTile}.Get})
	tx := &transaction{ReadWriter: sealGuard{overlay}, actor: actor, timeMs: timeMs, result: new(Result)}
	if failure := catchReadFailure(func() { err = c.appendPages(tx) }); failure != nil {
		return failure
	} else if err != nil {
		return err
	}
	logMemberChanges(overlay, overlay.ListChanges(isAppendOnly))
	commitChanges(store, overlay.ListChanges(isAppendOnly))
	return nil
}

func (c CatalogRecovery) appendPages(tx *transaction) error {
	tx.recordAction(protocol.Event{Restore: protocol.RestoreStarted},
		"recovered the versions after %d from the catalog of %s", poollog.GetVersion(tx), c.NodeName)
	if origin := c.Directory.PoolOrigin; origin.GetLineage() > GetLineage(tx) {
		poolOrigin.set(tx, origin) // The next pool continues this one, so its catalogs stay valid.
	}
	tx.adoptTables(c.Directory.Tables)
	tx.adoptStorageNodes(c.Directory)
	// The open phase suspends the withdrawal of views, which would insert entries. Restore reviews them.
	wasRestoring := IsRestoring(tx)
	isRestoring.set(tx, true)
	for _, page := range c.Pages {
		start := layoutlog.GetPosition(tx)
		if _, err := (RecoverCatalog{Start: start, Changes: page}).apply(tx); err != nil {
			return err
		}
		for index, leaf := range page.Leaves {
			entry, _ := poollog.ParseLeaf(leaf, start.Version+int64(index)) // RecoverCatalog has parsed it.
			if err := tx.adoptEntry(entry); err != nil {
				return err
			}
		}
	}
	isRestoring.set(tx, wasRestoring)
	if epoch := layoutlog.GetTotals(tx).Epoch; epoch > alliance.get(tx).StorageEpoch {
		return fmt.Errorf("it has files of storage epoch %d, but the node supplies no directory of that epoch", epoch)
	}
	tx.finishMigrationIfDone()
	return nil
}

// adoptEntry requires the table of a recovered entry, and blocks a recalled generator whose charge is still lost.
func (tx *transaction) adoptEntry(entry *protocol.Entry) error {
	if entry.Kind == protocol.EntryBatch {
		tx.recordRecoveredSite(entry)
	}
	if entry.Kind == protocol.EntryRecall {
		if _, isCharged := getArtifact(tx, entry.Site, entry.GeneratorID); !isCharged &&
			!entry.GeneratorID.IsZero() && entry.ReleaseID == "" {
			unchargedRecalls.selectGroup(entry.Site).set(tx, string(entry.GeneratorID[:]),
				"the operator recalled the generator: "+entry.Reason)
		}
	} else if entry.Table != "" {
		table, exists := tables.getShared(tx, entry.Table)
		if _, err := table.SelectRevision(entry.Revision); err != nil || !exists {
			return fmt.Errorf("version %d needs revision %d of table %s, but the node supplies no directory with it",
				entry.Index+1, entry.Revision.GetNumber(), entry.Table)
		}
	}
	return nil
}

// adoptTables adds the tables and revisions that the ledger lacks. Their calibrations are lost, so sites repeat them.
func (tx *transaction) adoptTables(newer []protocol.Table) {
	for _, source := range newer {
		table, exists := tables.get(tx, source.Name)
		if !exists {
			table = protocol.Table{
				Name: source.Name, Schema: source.Schema, MinRowCount: source.MinRowCount, MemberSet: source.MemberSet,
				ReferenceChecks: source.ReferenceChecks, InspectionChecks: source.InspectionChecks,
			}
			table.CalibrateThresholds(nil, 0)
			tables.set(tx, table.Name, table)
			tableStates.set(tx, table.Name, tableState{})
			tx.incrementRevision()
			tx.recordAction(protocol.Event{Table: &table}, "recovered table %s", table.Name)
		}
		for index := len(table.LaterRevisions); index < len(source.LaterRevisions); index++ {
			schema := source.LaterRevisions[index].Schema
			alteration := AlterTable{Table: table.Name, Revision: index + 2, Schema: schema}
			_, _ = alteration.apply(tx) // After a refusal, adoptEntry reports any entry that needs the revision.
		}
	}
}

// adoptStorageNodes takes the membership of a later storage epoch, whose layouts name those nodes.
func (tx *transaction) adoptStorageNodes(directory *protocol.Directory) {
	record := alliance.get(tx)
	if directory.StorageEpoch <= record.StorageEpoch {
		return
	}
	names := protocol.ListNames(protocol.MergeNodes(directory.StorageNodes, directory.NextStorageNodes))
	for _, node := range protocol.MergeNodes(record.StorageNodes, record.NextStorageNodes) {
		if !slices.Contains(names, node.Name) {
			members.delete(tx, node.Name)
			removedStorageNodes.set(tx, node.Name, true)
		}
	}
	for _, member := range directory.Members {
		if _, isKnown := members.get(tx, member.Name); !isKnown && slices.Contains(names, member.Name) {
			members.set(tx, member.Name, protocol.Member{Peer: member.Peer, KeyDigest: member.KeyDigest})
		}
	}
	tx.updateAlliance(func(record *allianceRecord) {
		record.StorageNodes, record.NextStorageNodes = directory.StorageNodes, directory.NextStorageNodes
		record.StorageEpoch, record.EarlierStorageSets = directory.StorageEpoch, directory.EarlierStorageSets
	})
	tx.recordAction(protocol.Event{}, "recovered the storage nodes %v", directory.GetTargetNodes())
}
