package ledger

import (
	"crypto/ed25519"
	"slices"
	"strings"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// Most revisions of the directory change a threshold or one member. From cluster version 6, the ledger logs which
// members changed, so that a replica neither reads all of them again nor repeats verified signatures.

// maxMemberLogLength bounds the names in memberLogRecord.Changes.
const maxMemberLogLength = 64

var memberLog = newSingleton[memberLogRecord]("member-log")

type memberLogRecord struct {
	// Hash identifies the history of the members. A revision would not: an epoch change can reuse it.
	Hash digest.Digest
	// KeyRevision is the first revision of the directory with the current signing keys.
	KeyRevision uint64
	// Changes holds the newest changes, oldest first.
	Changes []memberChange
}

type memberChange struct {
	_ struct{} `cbor:",toarray"`
	// PreviousHash is memberLogRecord.Hash before the change.
	PreviousHash digest.Digest
	Name         string
}

// logMemberChanges takes the changes that a command has written to store, and reports whether it wrote more.
func logMemberChanges(store kv.ReadWriter, changes []kv.Change) bool {
	var relevant []kv.Change
	for _, change := range changes {
		if hasKeyPrefix(change, members.prefix, invitations.prefix, earlierKeys.prefix, clusterVersion.records.prefix) {
			relevant = append(relevant, change)
		}
	}
	if len(relevant) == 0 || !HasClusterVersion(store, protocol.ClusterVersion6) {
		return false
	}
	slices.SortFunc(relevant, func(a, b kv.Change) int { return strings.Compare(a.Key, b.Key) })
	record, trailHash := memberLog.get(store), GetTrailHead(store).Hash
	for _, change := range relevant {
		_, name, _ := strings.Cut(change.Key, "/")
		record.Changes = append(record.Changes, memberChange{PreviousHash: record.Hash, Name: name})
		record.Hash = digest.Sum(codec.Marshal([]any{record.Hash, trailHash, change.Key, change.NewValue}))
		if hasKeyPrefix(change, members.prefix, clusterVersion.records.prefix) {
			record.KeyRevision = GetRevision(store)
		}
	}
	record.Changes = record.Changes[max(0, len(record.Changes)-maxMemberLogLength):]
	memberLog.set(store, record)
	return true
}

func hasKeyPrefix(change kv.Change, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(change.Key, prefix) })
}

// getKeyRevision returns a revision of the directory since which no signing key has changed.
func getKeyRevision(store kv.Reader) uint64 {
	if !HasClusterVersion(store, protocol.ClusterVersion6) {
		return GetRevision(store)
	}
	return max(1, memberLog.getShared(store).KeyRevision)
}

// IndexedDirectory is an immutable result of LoadDirectory.
type IndexedDirectory struct {
	*protocol.Directory
	// SharesMembers reports that Members is the slice of the previous directory.
	SharesMembers bool
	// memberIndexes holds the index in Members of each name.
	memberIndexes map[string]int
	memberHash    digest.Digest
	keyRevision   uint64
}

// LoadDirectory is GetDirectory, but reads only the members that differ from those of previous, which may be nil or
// belong to any other state of the alliance.
func LoadDirectory(store kv.Reader, previous *IndexedDirectory) *IndexedDirectory {
	log := memberLog.getShared(store)
	loaded := &IndexedDirectory{
		Directory: getDirectoryWithoutMembers(store), memberHash: log.Hash, keyRevision: getKeyRevision(store),
	}
	// SetCoordinators is no command, and so is not in the log.
	isComparable := previous != nil && previous.ClusterVersion == loaded.ClusterVersion &&
		loaded.HasClusterVersion(protocol.ClusterVersion6) && slices.Equal(previous.Coordinators, loaded.Coordinators)
	firstIndex := slices.IndexFunc(log.Changes, func(change memberChange) bool {
		return isComparable && change.PreviousHash == previous.memberHash
	})
	switch {
	case isComparable && previous.memberHash == log.Hash:
		loaded.Members, loaded.memberIndexes, loaded.SharesMembers = previous.Members, previous.memberIndexes, true
		return loaded
	case firstIndex >= 0:
		loaded.Members = slices.Clone(previous.Members)
		for _, change := range log.Changes[firstIndex:] {
			loaded.reloadMember(store, change.Name)
		}
	default:
		loaded.Members = listDirectoryMembers(store)
	}
	loaded.memberIndexes = make(map[string]int, len(loaded.Members))
	for index := range loaded.Members {
		loaded.memberIndexes[loaded.Members[index].Name] = index
	}
	return loaded
}

// GetMember returns the named member, or the zero value.
func (d *IndexedDirectory) GetMember(name string) protocol.Member {
	if index, isListed := d.memberIndexes[name]; isListed {
		return d.Members[index]
	}
	return protocol.Member{}
}

func (d *IndexedDirectory) reloadMember(store kv.Reader, name string) {
	index, isListed := slices.BinarySearchFunc(d.Members, name, func(member protocol.Member, name string) int {
		return strings.Compare(member.Name, name)
	})
	if isListed {
		d.Members = slices.Delete(d.Members, index, index+1)
	}
	if member, exists := members.get(store, name); exists {
		d.Members = slices.Insert(d.Members, index, addJoinedKeyDigests(store, member))
	}
}

// GetSigningKeys returns the keys of the members of d.
func (d *IndexedDirectory) GetSigningKeys() SigningKeys {
	return SigningKeys{
		Revision: d.Revision, FirstRevision: d.keyRevision,
		GetKey: func(site string) ed25519.PublicKey { return d.GetMember(site).SigningKey },
	}
}
