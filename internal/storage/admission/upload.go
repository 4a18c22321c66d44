package admission

import "context"

// An upload weighs as much as minUploadLoad downloads and one more for each further MiB, up to
// maxUploadLoad. That covers its shards.
const minUploadLoad, maxUploadLoad = 2, 12

func computeUploadLoad(size int64) int {
	return int(min(minUploadLoad+(size-1)/(1<<20), maxUploadLoad))
}

// Upload is an admitted upload. It is not safe for concurrent use.
type Upload struct {
	controller *Controller
	ctx        context.Context
	site       string
	size       int64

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

// RecordReceipt notes that the whole body has arrived. It must be called at most once.
func (u *Upload) RecordReceipt() {
	u.isProcessing = true
	u.controller.mutex.Lock()
	defer u.controller.mutex.Unlock()
	u.controller.processingUsage += u.size
}

// Release returns the upload's memory. It must be called exactly once.
func (u *Upload) Release() {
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
