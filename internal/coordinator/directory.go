package coordinator

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// directoryBatchDelay merges revisions for watchers that do not authorize callers. While n sites
// join, each would otherwise download n revisions of n members. Their polls also share a read index.
const directoryBatchDelay = 500 * time.Millisecond

// directoryView is an immutable, indexed directory.
type directoryView struct {
	*protocol.Directory
	generation       uint64
	members          map[string]protocol.Member
	storageAddresses map[string]string
	getDigest        func() digest.Digest
}

// directoryCache keeps authorization off the disk.
type directoryCache struct {
	generation atomic.Uint64
	mutex      sync.Mutex
	view       *directoryView
	// acknowledged is the last view for which waitForDirectory has succeeded.
	acknowledged atomic.Pointer[directoryView]
}

func (s *Server) invalidateDirectory() {
	s.directory.generation.Add(1)
	s.changes.notify(topicDirectory)
}

// loadDirectory returns this replica's directory.
func (s *Server) loadDirectory() *directoryView {
	cache := &s.directory
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if generation := cache.generation.Load(); cache.view == nil || cache.view.generation != generation {
		directory := readLocal(s, ledger.GetDirectory)
		view := &directoryView{
			Directory: directory, generation: generation, getDigest: sync.OnceValue(directory.ComputeDigest),
			members: map[string]protocol.Member{}, storageAddresses: map[string]string{},
		}
		for _, member := range view.Members {
			view.members[member.Name] = member
		}
		for _, node := range slices.Concat(view.StorageNodes, view.NextStorageNodes) {
			view.storageAddresses[node.Name] = node.Address
		}
		cache.view = view
	}
	return cache.view
}

func (s *Server) getDirectory(
	ctx context.Context,
	peer protocol.Peer,
	request protocol.DirectoryRequest,
) (protocol.Directory, error) {
	directory := protocol.Directory{Revision: request.KnownRevision}
	if request.KnownRevision != 0 && (peer.Role == protocol.RoleSite || peer.Role == protocol.RoleReader) {
		if err := tick.Wait(ctx, directoryBatchDelay); err != nil {
			return directory, err
		}
	}
	current, err := s.confirmLeadership(ctx)
	if err != nil {
		return directory, err
	}
	// A command is visible in the store shortly before its result invalidates the cache.
	if readLocal(s, ledger.GetRevision) > s.loadDirectory().Revision {
		s.invalidateDirectory()
	}
	var view *directoryView
	err = s.waitUntilTimeout(ctx, current, topicDirectory, getPollTimeout(), func() bool {
		view = s.loadDirectory()
		return view.Revision != request.KnownRevision
	})
	if err := s.finishPoll(ctx, peer, err); err != nil || view.Revision == request.KnownRevision {
		return directory, err
	}
	return s.signDirectory(ctx, view)
}

// getPollTimeout ends the polls that every idle member repeats together with its pings.
func getPollTimeout() time.Duration {
	return tick.Truncate(protocol.PollTimeout, protocol.PingInterval)
}

// waitForDirectory returns nil once view is acknowledged, and so may leave this process.
func (s *Server) waitForDirectory(ctx context.Context, view *directoryView) error {
	if s.directory.acknowledged.Load() != view {
		if err := s.waitForAgreement(ctx); err != nil {
			return err
		}
		s.directory.acknowledged.Store(view)
	}
	return nil
}

// signDirectory caches no signature, because the profile adopts a key change after the ledger does.
func (s *Server) signDirectory(ctx context.Context, view *directoryView) (directory protocol.Directory, err error) {
	if err := s.waitForDirectory(ctx, view); err != nil {
		return directory, err
	}
	directory = *view.Directory
	directory.Signatures, err = s.client.Identity.SignDirectory(view.getDigest())
	return directory, err
}

func (s *Server) copyDirectory(
	ctx context.Context,
	_ protocol.Peer,
	request protocol.DirectoryRequest,
) (protocol.Directory, error) {
	if view := s.loadDirectory(); view.Revision > request.KnownRevision {
		return s.signDirectory(ctx, view)
	}
	return protocol.Directory{}, nil
}

// finishPoll returns waitError, or else refuses a peer that was suspended during its long poll.
func (s *Server) finishPoll(ctx context.Context, peer protocol.Peer, waitError error) error {
	if waitError != nil {
		return waitError
	}
	return s.checkMember(ctx, peer, func(member protocol.Member) error { return member.CheckPeer(peer) })
}

func (s *Server) watchLeader(ctx context.Context, _ protocol.Peer, known protocol.Leader) (protocol.Leader, error) {
	// A readiness check names no leader. Other callers must still learn the result of a handover.
	if s.isStopping.Load() && known == (protocol.Leader{}) {
		return known, protocol.NewError(protocol.CodeUnavailable, "%s is shutting down", s.client.Identity.Name)
	}
	ctx, cancel := context.WithTimeout(ctx, getPollTimeout())
	defer cancel()
	for {
		status, changed := s.replica.GetStatus()
		leader := protocol.Leader{Address: status.Leader.Address}
		if leader.Address != "" && leader != known {
			return leader, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return leader, nil
		}
	}
}
