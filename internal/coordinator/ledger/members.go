package ledger

import (
	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/protocol"
)

var (
	members = newCollection[protocol.Member]("member")
	// activeSiteCount is absent until the first updateMember at cluster version 6.
	activeSiteCount = newSingleton[*int]("active-site-count")
)

// Authorize refuses a peer that is suspended or not a member. Coordinators hold the keys of the
// alliance, and anonymous callers can only join, so neither is looked up.
func Authorize(store kv.Reader, peer protocol.Peer) error {
	if peer.Role == protocol.RoleCoordinator || peer.Role == protocol.RoleAnonymous {
		return nil
	}
	member, _ := members.getShared(store, peer.Name)
	return member.CheckPeer(peer)
}

// GetMember returns the named member, or the zero value.
func GetMember(store kv.Reader, name string) protocol.Member {
	member, _ := members.get(store, name)
	return member
}

func (tx *transaction) updateMember(member protocol.Member) {
	if HasClusterVersion(tx, protocol.ClusterVersion6) {
		count := countActiveSites(tx)
		if isActiveSite(GetMember(tx, member.Name)) {
			count--
		}
		if isActiveSite(member) {
			count++
		}
		activeSiteCount.set(tx, &count)
	}
	members.set(tx, member.Name, member)
	tx.incrementRevision()
}

func isActiveSite(member protocol.Member) bool {
	return member.Role == protocol.RoleSite && !member.IsSuspended
}

func countActiveSites(store kv.Reader) (count int) {
	if stored := activeSiteCount.get(store); stored != nil {
		return *stored
	}
	for _, member := range members.scan(store, "") {
		if isActiveSite(member) {
			count++
		}
	}
	return count
}
