package membership

import (
	"context"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const (
	// announcementDelay is the time without a directory poll's answer after which announcements begin.
	announcementDelay = protocol.PollTimeout + 500*time.Millisecond
	// Together, announcementInterval and announcementTimeout are below the time for which a starting coordinator waits.
	announcementInterval = 250 * time.Millisecond
	announcementTimeout  = time.Second
	// refusalInterval follows a final refusal, such as that of a removed node.
	refusalInterval = 5 * time.Second
)

// announceNode calls protocol.AnnounceStorageNode at every coordinator while no leader serves this node, until ctx ends.
func (t *Tracker) announceNode(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var busyAddresses sync.Map
	for delay := time.Duration(0); rpc.Sleep(ctx, delay) == nil; {
		if pollTime := t.lastPollTime.Load(); pollTime != nil && time.Since(*pollTime) < announcementDelay {
			delay = announcementDelay - time.Since(*pollTime)
			continue
		}
		delay = announcementInterval
		directory := t.GetSnapshot().Directory
		for _, address := range slices.Concat(rpc.ListAddresses(directory.Coordinators), t.client.GetCoordinators()) {
			if _, isBusy := busyAddresses.LoadOrStore(address, true); isBusy {
				continue
			}
			calls.Go(func() {
				defer busyAddresses.Delete(address)
				if err := t.sendAnnouncement(ctx, address, directory); err != nil && !protocol.IsTransient(err) {
					_ = rpc.Sleep(ctx, refusalInterval) // The loop notices the end of ctx.
				}
			})
		}
	}
}

// ReportRefusal records that another storage node does not count this one as a member.
func (t *Tracker) ReportRefusal() {
	select {
	case t.refusals <- struct{}{}:
	default:
	}
}

// announceAfterRefusals also calls the coordinators that only other storage nodes name, until ctx ends. A node with an
// old profile may follow removed ones.
func (t *Tracker) announceAfterRefusals(ctx context.Context) {
	for delay := time.Duration(0); rpc.Sleep(ctx, delay) == nil; delay = announcementTimeout {
		select {
		case <-t.refusals:
		case <-ctx.Done():
			return
		}
		var calls sync.WaitGroup
		for _, address := range slices.Compact(slices.Sorted(slices.Values(t.client.FindCoordinators(ctx)))) {
			// The next refusal repeats a failed call.
			calls.Go(func() { _ = t.sendAnnouncement(ctx, address, t.GetSnapshot().Directory) })
		}
		calls.Wait()
	}
}

func (t *Tracker) sendAnnouncement(ctx context.Context, address string, directory *protocol.Directory) error {
	call := func(announcement protocol.Announcement, timeout time.Duration) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return rpc.Call(ctx, t.client, address, protocol.AnnounceStorageNode, announcement)
	}
	needsDirectory, err := call(protocol.Announcement{Revision: directory.Revision}, announcementTimeout)
	if needsDirectory {
		_, err = call(protocol.Announcement{Revision: directory.Revision, Directory: directory}, rpc.RetryTimeout)
	}
	return err
}
