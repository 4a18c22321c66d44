// Package traffic gives screening priority over readers, and readers over background work, on a
// storage node's link and processors.
//
// All transfers share one window, and count until the receiver has acknowledged their bytes.
// Screening never waits, so the others get only the part of the window that it leaves. No link
// speed is configured or estimated. See journal/transfer-priority.md.
package traffic

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
)

// Class is the priority of a transfer.
type Class int

// The classes, in decreasing priority.
const (
	// ClassScreening covers uploads and validators' downloads.
	ClassScreening Class = iota
	ClassReader
	// ClassBackground covers repair, re-encoding and the sources of consensus fits.
	ClassBackground
	classCount
)

const (
	// unitWeight is the weight of one download over a short round trip.
	unitWeight = 16
	windowSize = 16 * unitWeight
	// reservedWeight is available to each class even if the window is full.
	reservedWeight = unitWeight
	// idleWindowSize replaces windowSize from screeningTimeout after the last screening transfer.
	idleWindowSize   = 8 * windowSize
	screeningTimeout = 2 * time.Second
	// stallTimeout stops counting a response that has made no progress, so that stalled clients
	// cannot occupy the window.
	stallTimeout = time.Second
	// saturatedHoldTime is how long a delivered read still counts while the processors are saturated.
	saturatedHoldTime = 50 * time.Millisecond

	pollInterval     = 2 * time.Millisecond
	progressInterval = 250 * time.Millisecond
)

// Scheduler is safe for concurrent use.
type Scheduler struct {
	isSaturated func() bool

	mutex           sync.Mutex
	active, waiting []*Transfer
	classWeights    [classCount]int
	memberWeights   map[string]int
	// startIndexes holds the startCount at each member's latest transfer.
	startIndexes      map[string]uint64
	startCount        uint64
	lastScreeningTime time.Time
	lastPollTime      time.Time
	isPollScheduled   bool
}

// NewScheduler returns an idle scheduler. isSaturated reports whether threads are waiting for processors.
func NewScheduler(isSaturated func() bool) *Scheduler {
	return &Scheduler{isSaturated: isSaturated, memberWeights: map[string]int{}, startIndexes: map[string]uint64{}}
}

// GetLoad returns the current load.
func (s *Scheduler) GetLoad() protocol.StorageLoad {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateTransfers()
	return protocol.StorageLoad{ScreeningCount: s.classWeights[ClassScreening] / unitWeight, WaitingCount: len(s.waiting)}
}

func (s *Scheduler) startScreening(downloadCount int) *Transfer {
	return s.addTransfer(&Transfer{class: ClassScreening, weight: downloadCount * unitWeight})
}

// StartBackground waits until the node may assemble one file for its own use.
func (s *Scheduler) StartBackground(ctx context.Context) (*Transfer, error) {
	transfer := s.addTransfer(&Transfer{class: ClassBackground, weight: unitWeight})
	return transfer, transfer.waitForStart(ctx, func() {})
}

func (s *Scheduler) addTransfer(transfer *Transfer) *Transfer {
	transfer.scheduler, transfer.started = s, make(chan struct{})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A request on a socket proves that the previous response has arrived.
	for _, previous := range s.active {
		if previous.socket == transfer.socket {
			previous.socket = nil
		}
	}
	if transfer.class == ClassScreening {
		s.startTransfer(transfer)
	} else {
		s.waiting = append(s.waiting, transfer)
	}
	s.updateTransfers()
	return transfer
}

func (s *Scheduler) startTransfer(transfer *Transfer) {
	s.active, transfer.progressTime = append(s.active, transfer), time.Now()
	s.addWeight(transfer, transfer.weight)
	s.startCount++
	s.startIndexes[transfer.member] = s.startCount
	close(transfer.started)
}

func (s *Scheduler) addWeight(transfer *Transfer, weight int) {
	s.classWeights[transfer.class] += weight
	s.memberWeights[transfer.member] += weight
	if transfer.class == ClassScreening {
		s.lastScreeningTime = time.Now()
	}
}

// updateTransfers starts the transfers that fit, and runs again while any is waiting.
func (s *Scheduler) updateTransfers() {
	if time.Since(s.lastPollTime) >= pollInterval/2 {
		s.removeCompleted()
	}
	for index := s.chooseNext(); index >= 0; index = s.chooseNext() {
		s.startTransfer(s.waiting[index])
		s.waiting = slices.Delete(s.waiting, index, index+1)
	}
	if len(s.waiting) > 0 && !s.isPollScheduled {
		s.isPollScheduled = true
		time.AfterFunc(pollInterval, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.isPollScheduled = false
			s.updateTransfers()
		})
	}
}

func (s *Scheduler) isScreening() bool {
	return s.classWeights[ClassScreening] > 0 || time.Since(s.lastScreeningTime) < screeningTimeout
}

func (s *Scheduler) removeCompleted() {
	s.lastPollTime = time.Now()
	isSaturated := len(s.waiting) > 0 && s.isScreening() && s.isSaturated()
	s.active = slices.DeleteFunc(s.active, func(transfer *Transfer) bool {
		isComplete := transfer.isComplete(s.lastPollTime, isSaturated)
		if isComplete {
			s.addWeight(transfer, -transfer.weight)
		}
		return isComplete
	})
}

// chooseNext returns the index of the waiting transfer to start, or -1.
func (s *Scheduler) chooseNext() int {
	weights := &s.classWeights
	totalWeight := weights[ClassScreening] + weights[ClassReader] + weights[ClassBackground]
	isFull := totalWeight >= idleWindowSize || totalWeight >= windowSize && s.isScreening()
	var best *Transfer
	bestIndex := -1
	for index, transfer := range s.waiting {
		if isFull && weights[transfer.class] >= reservedWeight {
			continue
		}
		if best == nil || s.compareTransfers(transfer, best) < 0 {
			best, bestIndex = transfer, index
		}
	}
	return bestIndex
}

// compareTransfers prefers, within a class, the member with the least in progress, and then the one
// that was served least recently.
func (s *Scheduler) compareTransfers(a, b *Transfer) int {
	if a.class != b.class || a.member == b.member {
		return cmp.Compare(a.class, b.class)
	}
	return cmp.Or(s.memberWeights[a.member]-s.memberWeights[b.member], cmp.Compare(s.startIndexes[a.member], s.startIndexes[b.member]))
}
