package coordinator

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/base/kv"
	"cirrus.example/cirrus/internal/base/tick"
	"cirrus.example/cirrus/internal/coordinator/ledger"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/protocol"
)

// directoryBatchDelay merges revisions for watchers that do not authorize callers. Their polls also share a read index.
const directoryBatchDelay = 500 * time.Millisecond

// directoryView is an immutable directory, with what all of its callers share.
type directoryView struct {
	*ledger.IndexedDirectory
	generation        uint64
	storageAddresses  map[string]string
	getEncodedMembers func() *protocol.EncodedMembers
	getDigest         func() digest.Digest
	getSiteDigest     func() digest.Digest
}

// directoryCache keeps authorization off the disk.
type directoryCache struct {
	generation atomic.Uint64
	// mutex is held while view is replaced.
	mutex sync.Mutex
	view  atomic.Pointer[directoryView]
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
	if view := cache.view.Load(); view != nil && view.generation == cache.generation.Load() {
		return view
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	view := cache.view.Load()
	if generation := cache.generation.Load(); view == nil || view.generation != generation {
		s.replica.View(func(store kv.Reader) { view = loadDirectoryView(store, view, generation) })
		cache.view.Store(view)
	}
	return view
}

// loadDirectoryView reuses the unchanged parts of previous, which may be nil.
func loadDirectoryView(store kv.Reader, previous *directoryView, generation uint64) *directoryView {
	previous = cmp.Or(previous, new(directoryView))
	directory := ledger.LoadDirectory(store, previous.IndexedDirectory)
	view := &directoryView{
		IndexedDirectory: directory, generation: generation, storageAddresses: map[string]string{},
		getEncodedMembers: previous.getEncodedMembers, getSiteDigest: sync.OnceValue(directory.ComputeSiteDigest),
	}
	if !directory.SharesMembers {
		view.getEncodedMembers = sync.OnceValue(func() *protocol.EncodedMembers {
			return protocol.EncodeMembers(directory.Members)
		})
	}
	view.getDigest = sync.OnceValue(func() digest.Digest { return view.getEncoded().ComputeDigest() })
	for _, node := range slices.Concat(view.StorageNodes, view.NextStorageNodes) {
		view.storageAddresses[node.Name] = node.Address
	}
	return view
}

func (v *directoryView) getEncoded() protocol.EncodedDirectory {
	return protocol.EncodedDirectory{Directory: *v.Directory, Members: v.getEncodedMembers()}
}

// isKnown reports whether the caller of request already holds what it would receive.
func (v *directoryView) isKnown(request protocol.DirectoryRequest) bool {
	return v.Revision == request.KnownRevision ||
		(request.SelectsSiteFields && request.KnownSiteDigest == v.getSiteDigest())
}

func (s *Server) getDirectory(
	ctx context.Context,
	peer protocol.Peer,
	request protocol.DirectoryRequest,
) (protocol.EncodedDirectory, error) {
	directory := protocol.EncodedDirectory{Directory: protocol.Directory{Revision: request.KnownRevision}}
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
	changeTopic := topicDirectory
	if request.SelectsSiteFields {
		changeTopic = topicSiteFields
	}
	err = s.waitUntilTimeout(ctx, current, changeTopic, getPollTimeout(), func() bool {
		view = s.loadDirectory()
		return !view.isKnown(request)
	})
	if err := s.finishPoll(ctx, peer, err); err != nil || view.isKnown(request) {
		return directory, err
	}
	if request.SelectsSiteFields {
		return protocol.EncodedDirectory{Directory: view.SelectSiteFields()}, s.waitForDirectory(ctx, view)
	}
	directory, err = s.signDirectory(ctx, view)
	if request.KnownMembersDigest == view.getEncodedMembers().Digest {
		directory.Members = nil
	}
	return directory, err
}

// notifySiteWatchers wakes the polls of sites only when their fields change. While n sites calibrate, each would
// otherwise wake n times.
func (s *Server) notifySiteWatchers(ctx context.Context) {
	changes := s.changes.addWaiter(topicDirectory)
	defer s.changes.removeWaiter(topicDirectory, changes)
	var notifiedDigest digest.Digest
	for {
		select {
		case <-changes:
		case <-ctx.Done():
			return
		}
		if siteDigest := s.loadDirectory().getSiteDigest(); siteDigest != notifiedDigest {
			notifiedDigest = siteDigest
			s.changes.notify(topicSiteFields)
		}
	}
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
func (s *Server) signDirectory(
	ctx context.Context, view *directoryView,
) (directory protocol.EncodedDirectory, err error) {
	if err := s.waitForDirectory(ctx, view); err != nil {
		return directory, err
	}
	directory = view.getEncoded()
	directory.Signatures, err = s.client.Identity.SignDirectory(view.getDigest())
	return directory, err
}

func (s *Server) copyDirectory(
	ctx context.Context,
	_ protocol.Peer,
	request protocol.DirectoryRequest,
) (protocol.EncodedDirectory, error) {
	if view := s.loadDirectory(); view.Revision > request.KnownRevision {
		return s.signDirectory(ctx, view)
	}
	return protocol.EncodedDirectory{}, nil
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
