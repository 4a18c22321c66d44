package membership

import (
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/protocol"
)

var refusalLogLimit = rate.Sometimes{Interval: time.Minute}

// installCopy is installDirectory for the answer of a node that is not the leader, and may be stolen.
func (t *Tracker) installCopy(directory *protocol.Directory) error {
	if directory.Revision <= t.GetSnapshot().Revision {
		return nil
	}
	// Each key change has its own signature, and may introduce the authority that signed the directory.
	updateProfile(func() { t.client.RecordKeyHistory(directory.KeyHistory) })
	if err := t.client.Identity.VerifyDirectory(directory); err != nil {
		return err
	}
	t.installMutex.Lock()
	defer t.installMutex.Unlock()
	if directory.Revision > t.GetSnapshot().Revision {
		t.replaceSnapshot(directory)
	}
	return nil
}
