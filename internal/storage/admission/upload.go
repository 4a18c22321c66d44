package admission

import (
	"context"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

// An upload weighs as much as minUploadLoad downloads and one more for each further MiB, up to
// maxUploadLoad. That covers its shards.
const minUploadLoad, maxUploadLoad = 2, 12

func computeUploadLoad(size int64) int {
	return int(min(minUploadLoad+(size-1)/(1<<20), maxUploadLoad))
}

// Stage is what an upload is waiting for, once its body has arrived. Until then it has no
// credits, which a slow or dishonest site could otherwise occupy.
type Stage int

const (
	// StageProcessing uses the storage nodes' processors, links and disks.
	StageProcessing Stage = iota
	// StageRegistering waits for the ledger, and leaves the window to readers.
	StageRegistering
	// StageRegistered and StageFailed return the credits.
	StageRegistered
	StageFailed
)

// Upload is an admitted upload. It is not safe for concurrent use.
type Upload struct {
	controller *Controller
	ctx        context.Context
	site       string
	size       int64
	transfer   *Transfer
	credit     *credit
	admitTime  time.Time
	creditWait time.Duration

	isSpooled, hasSpoolMemory, isProcessing bool
}

// IsSpooled reports that the upload has no memory. Its body must go to the disk, and WaitForMemory follows.
func (u *Upload) IsSpooled() bool { return u.isSpooled }

// WaitForMemory reserves the memory of a spooled upload. It fails only if the context of Admit ends first.
func (u *Upload) WaitForMemory() error {
	err := u.controller.spoolSlots.Acquire(u.ctx, min(u.size, spoolMemory))
	u.hasSpoolMemory = err == nil
	return err
}

// EnterStage records the upload's progress. StageProcessing waits for
// credits, and fails only if the context of Admit ends first.
func (u *Upload) EnterStage(stage Stage) (err error) {
	u.leaveWindow()
	if stage != StageRegistering && u.credit != nil {
		u.controller.returnCredit(u.credit, stage == StageRegistered)
		u.credit = nil
	}
	if stage == StageRegistered {
		u.controller.recordRegistration(u)
	}
	if stage != StageProcessing {
		return nil
	}
	if !u.isProcessing {
		u.isProcessing = true
		u.controller.mutex.Lock()
		u.controller.processingUsage += u.size
		u.controller.mutex.Unlock()
	}
	startTime := time.Now()
	if u.credit, err = u.controller.acquireCredit(u.ctx, u.site, u.size); err != nil {
		return protocol.NewError(protocol.CodeUnavailable, "the upload ended before it was processed: %v", err)
	}
	u.creditWait = time.Since(startTime)
	u.transfer = u.controller.addTransfer(
		&Transfer{class: classUpload, member: u.site, weight: u.credit.load * unitWeight})
	return nil
}

// ExcludeDelay keeps a deliberate wait out of the queue delay, by which credits are granted.
func (u *Upload) ExcludeDelay(delay time.Duration) { u.credit.excludedDelay += delay }

// GetCreditWait returns the time for which the upload waited for its credits.
func (u *Upload) GetCreditWait() time.Duration { return u.creditWait }

func (u *Upload) leaveWindow() {
	if u.transfer != nil {
		u.transfer.Finish()
		u.transfer = nil
	}
}

// Release returns the upload's memory. It must be called exactly once.
func (u *Upload) Release() {
	_ = u.EnterStage(StageFailed) // This stage does not wait.
	c := u.controller
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !u.isSpooled {
		c.totalUsage -= u.size
	}
	if u.hasSpoolMemory {
		c.spoolSlots.Release(min(u.size, spoolMemory))
	}
	if u.isProcessing {
		c.processingUsage -= u.size
	}
	c.usages[u.site] -= u.size
	if c.usages[u.site] == 0 {
		delete(c.usages, u.site)
	}
}
