package admission

import "time"

// Stage is what an upload is waiting for.
type Stage int

const (
	stageReceiving Stage = iota
	// StageProcessing uses the storage nodes' processors and disks.
	StageProcessing
	// StageRegistering waits for the ledger, perhaps through an election, and is not load.
	StageRegistering
)

// Upload is an admitted upload.
type Upload struct {
	controller    *Controller
	site          string
	cost          int
	admissionTime time.Time
	stage         Stage
}

// EnterStage records the upload's progress.
func (u *Upload) EnterStage(stage Stage) {
	u.controller.mutex.Lock()
	defer u.controller.mutex.Unlock()
	if u.stage = stage; stage == StageRegistering {
		u.controller.released.Broadcast()
	}
}

// Release returns the upload's capacity. It must be called exactly once.
func (u *Upload) Release() {
	c := u.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.totalUsage -= u.cost
	c.usages[u.site] -= u.cost
	delete(c.uploads, u)
	c.released.Broadcast()
}
