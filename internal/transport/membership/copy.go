package membership

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/protocol"
)

var refusalLogLimit = rate.Sometimes{Interval: time.Minute}

// unorderedCopy is another node's directory that may be older or newer than the snapshot; see
// protocol.Directory.IsUnorderedWith. It can refuse a member, but admits none.
type unorderedCopy struct {
	// Header has only Revision, RestoreID and IsRestoring.
	Header  protocol.Directory
	Members map[string]protocol.Member
}

// replaceCopies returns a snapshot that differs from s only in unorderedCopies.
func (s *Snapshot) replaceCopies(copies []unorderedCopy) *Snapshot {
	next := *s
	next.unorderedCopies = copies
	return &next
}

// addCopy returns a snapshot in which directory is the unordered copy of its restore.
func (s *Snapshot) addCopy(directory *protocol.Directory) *Snapshot {
	copies := slices.DeleteFunc(slices.Clone(s.unorderedCopies), func(copied unorderedCopy) bool {
		return copied.Header.RestoreID == directory.RestoreID
	})
	header := protocol.Directory{
		Revision: directory.Revision, RestoreID: directory.RestoreID, IsRestoring: directory.IsRestoring,
	}
	return s.replaceCopies(append(copies, unorderedCopy{header, newSnapshot(directory, nil).members}))
}

// checkCopies returns protocol.CodeUnavailable if check refuses the named member in an unordered copy. A copy that
// lacks the member may predate its join. It counts only against a node, which a higher revision may have removed.
func (s *Snapshot) checkCopies(name string, check func(protocol.Member) error) error {
	for _, copied := range s.unorderedCopies {
		role := s.members[name].Role
		isNode := role == protocol.RoleCoordinator || role == protocol.RoleStorage
		if member, isListed := copied.Members[name]; isListed || (isNode && copied.Header.Revision > s.Revision) {
			if err := check(member); err != nil {
				return protocol.NewError(
					protocol.CodeUnavailable, "in the directory of restore %d: %v", copied.Header.RestoreID, err)
			}
		}
	}
	return nil
}

// needsCopy reports that directory may be newer than the snapshot and its unordered copies.
func (s *Snapshot) needsCopy(directory *protocol.Directory) bool {
	if !directory.IsUnorderedWith(s.Directory) {
		return directory.Revision > s.Revision
	}
	return !slices.ContainsFunc(s.unorderedCopies, func(copied unorderedCopy) bool {
		return copied.Header.RestoreID == directory.RestoreID && copied.Header.Revision >= directory.Revision
	})
}

// installCopy is installDirectory for the answer of a node that is not the leader, and may be stolen.
func (t *Tracker) installCopy(directory *protocol.Directory) error {
	known := t.GetSnapshot()
	if !known.needsCopy(directory) {
		return nil
	}
	// Coordinators and storage nodes of earlier releases send no signatures.
	if known.HasClusterVersion(protocol.ClusterVersion4) {
		// Each key change has its own signature, and may introduce the authority that signed the directory.
		updateProfile(func() { t.client.RecordKeyHistory(directory.KeyHistory) })
		if err := t.client.Identity.VerifyDirectory(directory); err != nil {
			return err
		}
	}
	updateProfile(func() { t.client.RecordKeyHistory(directory.KeyHistory) })
	t.installMutex.Lock()
	defer t.installMutex.Unlock()
	switch known = t.GetSnapshot(); {
	case !known.needsCopy(directory) || t.isReplacedRestore(directory.RestoreID):
	case directory.IsUnorderedWith(known.Directory):
		t.snapshot.Store(known.addCopy(directory))
	default:
		t.replaceSnapshot(directory)
	}
	return nil
}
