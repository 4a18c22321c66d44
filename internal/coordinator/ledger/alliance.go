package ledger

import (
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/panel"
	"cirrus.example/cirrus/internal/protocol"
)

var alliance = newSingleton[allianceRecord]("alliance")

type allianceRecord struct {
	// FormatVersion is the cluster version. A release refuses to open a ledger with a higher one.
	FormatVersion    protocol.ClusterVersion
	Revision         uint64
	Coordinators     []protocol.Node
	StorageNodes     []protocol.Node
	NextStorageNodes []protocol.Node
	StorageEpoch     uint64
	ColluderCount    int
	RestoreID        int64
	// EarlierStorageSets is that of protocol.Directory.
	EarlierStorageSets [][]protocol.Node `cbor:",omitempty"`
	Zones              protocol.Zones    `cbor:",omitempty"`
}

// Initialize writes the state of a new alliance to an empty store.
func Initialize(store kv.ReadWriter, genesis *protocol.Genesis) {
	operator := protocol.Peer{Name: genesis.Operator, Role: protocol.RoleOperator}
	tx := &transaction{ReadWriter: store, actor: operator, result: new(Result)}
	alliance.set(tx, allianceRecord{
		Coordinators: genesis.Coordinators, StorageNodes: genesis.StorageNodes, StorageEpoch: 1, Zones: genesis.Zones,
	})
	tx.setClusterVersion(max(genesis.ClusterVersion, protocol.ClusterVersion1))
	members.set(tx, operator.Name, protocol.Member{Peer: operator})
	tx.replaceNodeMembers(protocol.RoleCoordinator, nil, genesis.Coordinators)
	tx.replaceNodeMembers(protocol.RoleStorage, nil, genesis.StorageNodes)
	tx.recordAction(protocol.Event{ClusterVersion: genesis.ClusterVersion},
		"founded the alliance with coordinators %v and storage nodes %v", genesis.Coordinators, genesis.StorageNodes)
}

// SetCoordinators records a change of the replication group.
func SetCoordinators(store kv.ReadWriter, nodes []protocol.Node, attribution protocol.Attribution) {
	tx := &transaction{ReadWriter: store, result: new(Result)}
	if attribution.TimeMs != 0 && HasClusterVersion(tx, protocol.ClusterVersion4) {
		tx.actor = protocol.Peer{Name: attribution.Operator, Role: protocol.RoleOperator}
		tx.timeMs = attribution.TimeMs
	} else {
		// Releases before 0.6.0 ignore attribution, and repeat the time of the preceding event.
		tx.timeMs = getEvent(tx, trailHead.get(tx).EventCount-1).TimeMs
	}
	tx.replaceNodeMembers(protocol.RoleCoordinator, alliance.get(tx).Coordinators, nodes)
	tx.updateAlliance(func(record *allianceRecord) { record.Coordinators = nodes })
	tx.recordAction(protocol.Event{}, "changed the coordinators to %v", nodes)
}

func (tx *transaction) replaceNodeMembers(role protocol.Role, oldNodes, newNodes []protocol.Node) {
	for _, node := range oldNodes {
		members.delete(tx, node.Name)
	}
	for _, node := range newNodes {
		members.set(tx, node.Name, protocol.Member{Peer: protocol.Peer{Name: node.Name, Role: role}})
	}
}

// updateAlliance applies change and publishes a new revision of the directory.
func (tx *transaction) updateAlliance(change func(*allianceRecord)) {
	record := alliance.get(tx)
	change(&record)
	record.Revision++
	alliance.set(tx, record)
	tx.result.HasNewDirectory = true
}

// incrementRevision publishes a change of a member or a table.
func (tx *transaction) incrementRevision() { tx.updateAlliance(func(*allianceRecord) {}) }

// GetRevision returns the revision of the directory.
func GetRevision(store kv.Reader) uint64 { return alliance.getShared(store).Revision }

// GetDirectory returns the public state of the alliance, with members and tables sorted by name.
func GetDirectory(store kv.Reader) *protocol.Directory {
	directory := getDirectoryWithoutMembers(store)
	directory.Members = listDirectoryMembers(store)
	return directory
}

func listDirectoryMembers(store kv.Reader) (listed []protocol.Member) {
	for _, member := range members.scan(store, "") {
		listed = append(listed, addJoinedKeyDigests(store, member))
	}
	return listed
}

func addJoinedKeyDigests(store kv.Reader, member protocol.Member) protocol.Member {
	if member.KeyDigest.IsZero() && HasClusterVersion(store, protocol.ClusterVersion4) {
		member.JoinedKeyDigests = listJoinedKeyDigests(store, member.Name)
	}
	return member
}

func getDirectoryWithoutMembers(store kv.Reader) *protocol.Directory {
	record := alliance.get(store)
	directory := &protocol.Directory{
		Revision:           record.Revision,
		Coordinators:       record.Coordinators,
		ColluderCount:      record.ColluderCount,
		RestoreID:          record.RestoreID,
		IsRestoring:        IsRestoring(store),
		PoolOrigin:         poolOrigin.get(store),
		StorageNodes:       record.StorageNodes,
		NextStorageNodes:   record.NextStorageNodes,
		EarlierStorageSets: record.EarlierStorageSets,
		StorageEpoch:       record.StorageEpoch,
		Zones:              record.Zones,
		ClusterVersion:     record.FormatVersion,
		KeyHistory:         GetKeyHistory(store),
	}
	for _, table := range tables.scan(store, "") {
		directory.Tables = append(directory.Tables, table)
	}
	return directory
}

// SetColluderCount changes the tolerated number of dishonest sites, to no less than the default.
type SetColluderCount protocol.Tolerance

func (c SetColluderCount) apply(tx *transaction) (protocol.Empty, error) {
	activeCount := countActiveSites(tx)
	minCount, maxCount := getColluderCountRange(activeCount)
	if c.ColluderCount < minCount || c.ColluderCount > maxCount {
		return protocol.Empty{}, protocol.NewError(
			protocol.CodeInvalid,
			"colluder_count is %d; expected %d to %d for %d active sites",
			c.ColluderCount,
			minCount,
			maxCount,
			activeCount,
		)
	}
	tx.setColluderCount(c.ColluderCount)
	return protocol.Empty{}, nil
}

// raiseColluderCount follows a growing alliance. Only the operator lowers the count.
func (tx *transaction) raiseColluderCount() {
	tx.setColluderCount(max(alliance.get(tx).ColluderCount, panel.GetDefaultColluderCount(countActiveSites(tx))))
}

func (tx *transaction) setColluderCount(count int) {
	if alliance.get(tx).ColluderCount == count {
		return
	}
	tx.updateAlliance(func(record *allianceRecord) { record.ColluderCount = count })
	tx.recordAction(
		protocol.Event{Tolerance: &protocol.Tolerance{ColluderCount: count}},
		"changed the tolerated colluder count to %d",
		count,
	)
	for _, name := range tables.listKeys(tx) {
		tx.recomputeThresholds(name)
		tx.invalidatePolicy(name)
	}
	tx.reviewViews()
}
