package membership

import (
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/protocol"
)

var refusalLogLimit = rate.Sometimes{Interval: time.Minute}

// installCopy is installDirectory for the answer of a node that is not the leader, and may be stolen.
func (t *Tracker) installCopy(directory *protocol.Directory) error {
	known := t.GetSnapshot()
	if directory.Revision <= known.Revision {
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
	if directory.Revision > t.liveRevision && !t.isReplacedRestore(directory.RestoreID) {
		t.replaceSnapshot(directory)
	}
	return nil
}
