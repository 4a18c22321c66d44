package admission

import (
	"context"
	"slices"
	"time"
)

// Class is the priority of a transfer.
type Class int

// The classes, in decreasing priority.
const (
	// ClassValidator never waits: its release is admitted already, and the caller limits each member.
	ClassValidator Class = iota
	// classUpload never waits either: it has its permit.
	classUpload
	// ClassModel is the download of a consensus model, without which a job cannot start.
	ClassModel
	ClassReader
	// classBackground covers repair, re-encoding and the sources of consensus fits.
	classBackground
	classCount
)

const (
	// unitWeight is the weight of one download over a short round trip.
	unitWeight = 16
	// windowSize is the total weight up to which readers and background work start.
	windowSize = 16 * unitWeight
	// reservedWeight is available to each of those classes even if the window is full.
	reservedWeight = unitWeight
	// maxValidatorWeight is the part of the window that validators can take from the lower classes. They
	// never wait and can repeat a download, so a few dishonest ones could otherwise hold all of it.
	maxValidatorWeight = windowSize / 2
	// reservedModelWeight lets many jobs start while uploads fill the window. Each downloads one model.
	reservedModelWeight = 32 * unitWeight
	// idleWindowSize replaces windowSize from idleTimeout after the last upload or validator.
	idleWindowSize = 8 * windowSize
	idleTimeout    = 2 * time.Second
	// stallTimeout stops counting a response that has made no progress, so that stalled clients
	// cannot occupy the window.
	stallTimeout = time.Second

	pollInterval     = 2 * time.Millisecond
	progressInterval = 250 * time.Millisecond
)

// window holds the transfers of a Controller, whose mutex guards it.
type window struct {
	// active is bounded by the size of the window.
	active       []*Transfer
	waiting      [classCount]*indexedHeap[*memberQueue]
	classWeights [classCount]int
	members      map[string]*memberLoad
	// socketTransfers holds the latest transfer of each socket.
	socketTransfers          map[Socket]*Transfer
	arrivalCount, startCount uint64
	lastScreeningTime        time.Time
	lastPollTime             time.Time
	isPollScheduled          bool
}

// StartBackground waits until the node may assemble one file for its own use.
func (c *Controller) StartBackground(ctx context.Context) (*Transfer, error) {
	transfer := c.addTransfer(&Transfer{class: classBackground, weight: unitWeight})
	return transfer, transfer.waitForStart(ctx, func() {})
}

func (c *Controller) addTransfer(transfer *Transfer) *Transfer {
	transfer.controller = c
	transfer.started = make(chan struct{})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A request on a socket proves that the previous response has arrived.
	if transfer.socket != nil {
		c.detachSocket(c.socketTransfers[transfer.socket])
		c.socketTransfers[transfer.socket] = transfer
	}
	c.addWaiting(transfer)
	c.updateTransfers()
	return transfer
}

// detachSocket accepts nil.
func (w *window) detachSocket(transfer *Transfer) {
	if transfer != nil {
		delete(w.socketTransfers, transfer.socket)
		transfer.socket = nil
	}
}

func (w *window) startTransfer(transfer *Transfer) {
	w.removeWaiting(transfer)
	w.active = append(w.active, transfer)
	transfer.progressTime = time.Now()
	w.startCount++
	w.members[transfer.member].startIndex = w.startCount
	w.addWeight(transfer, transfer.weight)
	close(transfer.started)
}

func (w *window) addWeight(transfer *Transfer, weight int) {
	w.classWeights[transfer.class] += weight
	w.members[transfer.member].weight += weight
	w.reorderMember(w.members[transfer.member])
	if transfer.class <= classUpload {
		w.lastScreeningTime = time.Now()
	}
}

// updateTransfers starts the transfers that fit, and runs again while any is waiting.
func (c *Controller) updateTransfers() {
	if time.Since(c.lastPollTime) >= pollInterval/2 {
		c.removeCompleted()
	}
	for next := c.chooseNext(); next != nil; next = c.chooseNext() {
		c.startTransfer(next)
	}
	hasWaiting := slices.ContainsFunc(
		c.waiting[:],
		func(queues *indexedHeap[*memberQueue]) bool { return queues.Len() > 0 },
	)
	if hasWaiting && !c.isPollScheduled {
		c.isPollScheduled = true
		time.AfterFunc(pollInterval, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.isPollScheduled = false
			c.updateTransfers()
		})
	}
}

func (w *window) removeCompleted() {
	w.lastPollTime = time.Now()
	w.active = slices.DeleteFunc(w.active, func(transfer *Transfer) bool {
		isComplete := transfer.isComplete(w.lastPollTime)
		if isComplete {
			w.addWeight(transfer, -transfer.weight)
			w.detachSocket(transfer)
		}
		return isComplete
	})
}

// findOpenClasses returns whether a transfer of each class may start.
func (w *window) findOpenClasses() (isOpen [classCount]bool) {
	weights := &w.classWeights
	screeningWeight := min(weights[ClassValidator], maxValidatorWeight) + weights[classUpload]
	size := windowSize
	if screeningWeight == 0 && time.Since(w.lastScreeningTime) >= idleTimeout {
		size = idleWindowSize
	}
	hasRoom := screeningWeight+weights[ClassModel]+weights[ClassReader]+weights[classBackground] < size
	isOpen[ClassValidator] = true
	isOpen[classUpload] = true
	isOpen[ClassModel] = hasRoom || weights[ClassModel] < reservedModelWeight
	isOpen[ClassReader] = hasRoom || weights[ClassReader] < reservedWeight
	isOpen[classBackground] = hasRoom || weights[classBackground] < reservedWeight
	return isOpen
}

// chooseNext returns the waiting transfer to start, or nil.
func (w *window) chooseNext() *Transfer {
	for class, isOpen := range w.findOpenClasses() {
		if isOpen && w.waiting[class].Len() > 0 {
			return w.waiting[class].items[0].getFirst()
		}
	}
	return nil
}
