// Package membership follows the alliance's directory for a server that is not a coordinator,
// and authorizes callers against it.
package membership

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/base/coalesce"
	"cirrus.example/cirrus/internal/base/durable"
	"cirrus.example/cirrus/internal/base/idle"
	"cirrus.example/cirrus/internal/format/codec"
	"cirrus.example/cirrus/internal/format/digest"
	"cirrus.example/cirrus/internal/format/schema"
	"cirrus.example/cirrus/internal/kind"
	"cirrus.example/cirrus/internal/protocol"
	"cirrus.example/cirrus/internal/transport/rpc"
)

const refreshTimeout = time.Second

var savedFormat = codec.Format{Name: "cirrus saved directory", Version: 1}

type savedDirectory struct {
	Directory     *protocol.Directory
	Digest        digest.Digest
	LostDecisions []protocol.LostDecision `cbor:",omitempty"`
	// LostSuspensions is what releases before 0.6.0 saved instead.
	LostSuspensions []string        `cbor:",omitempty"`
	UnorderedCopies []unorderedCopy `cbor:",omitempty"`
}

// Snapshot is one immutable revision of the directory, indexed for lookups.
type Snapshot struct {
	*protocol.Directory
	// lostDecisions may be missing from the directory only because the ledger was restored.
	lostDecisions []protocol.LostDecision
	// unorderedCopies has at most one element for each restore, and none after a leader's answer.
	unorderedCopies []unorderedCopy
	members         map[string]protocol.Member
	schemas         map[string]func() (*schema.Schema, error)
}

// Tracker holds the newest known directory. It saves each revision, so that a server which
// restarts while every coordinator is down can still authorize readers.
type Tracker struct {
	client   *rpc.Client
	path     string
	snapshot atomic.Pointer[Snapshot]
	barrier  coalesce.Barrier

	// copiers has the background goroutines that copy from other nodes.
	copiers   sync.WaitGroup
	transfers transferSet

	installMutex sync.Mutex
	// liveRevision is the last revision received from another node.
	liveRevision uint64
	// leaderRestoreID is the RestoreID of the last snapshot that a leader confirmed, or else of the saved one.
	leaderRestoreID int64
	// earlierRestoreIDs has the RestoreID of each snapshot that one of another restore replaced.
	earlierRestoreIDs map[int64]bool
}

// NewTracker returns a tracker that starts from the directory saved at path, if that is intact.
func NewTracker(client *rpc.Client, path string) *Tracker {
	tracker := &Tracker{client: client, path: path, earlierRestoreIDs: map[int64]bool{}}
	saved, err := loadDirectory(path)
	if err != nil {
		saved = savedDirectory{Directory: new(protocol.Directory)}
		if !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("the saved directory is unusable", "path", path, "error", err)
		}
	}
	for _, name := range saved.LostSuspensions {
		decision := protocol.LostDecision{Name: name, Revision: saved.Directory.Revision}
		saved.LostDecisions = append(saved.LostDecisions, decision)
	}
	tracker.leaderRestoreID = saved.Directory.RestoreID
	tracker.snapshot.Store(newSnapshot(saved.Directory, saved.LostDecisions).replaceCopies(saved.UnorderedCopies))
	return tracker
}

func loadDirectory(path string) (saved savedDirectory, _ error) {
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = savedFormat.Unmarshal(encoded, &saved)
	}
	if err == nil && saved.Digest != digest.Sum(codec.Marshal(saved.Directory)) {
		err = errors.New("the content does not match its digest")
	}
	return saved, err
}

func newSnapshot(directory *protocol.Directory, lostDecisions []protocol.LostDecision) *Snapshot {
	snapshot := &Snapshot{
		directory,
		lostDecisions,
		nil,
		map[string]protocol.Member{},
		map[string]func() (*schema.Schema, error){},
	}
	for _, member := range directory.Members {
		snapshot.members[member.Name] = member
	}
	for _, table := range directory.Tables {
		snapshot.schemas[table.Name] = sync.OnceValues(
			func() (*schema.Schema, error) { return kind.ParseSchema([]byte(table.Schema)) },
		)
	}
	return snapshot
}

// installDirectory takes a leader's answer to a request that was sent while requestSnapshot was the newest. It
// reports that the request must be repeated, because a directory of another restore arrived meanwhile.
func (t *Tracker) installDirectory(directory *protocol.Directory, requestSnapshot *Snapshot) (needsRepeat bool) {
	updateProfile(func() { t.client.RecordKeyHistory(directory.KeyHistory) })
	t.installMutex.Lock()
	defer t.installMutex.Unlock()
	known := t.GetSnapshot()
	isNewer := directory.Revision > t.liveRevision
	if directory.RestoreID != known.RestoreID {
		isReplaced := t.isReplacedRestore(directory.RestoreID)
		if known != requestSnapshot && (isReplaced || !isNewer) {
			return true
		}
		// A restore can miss an unresumed one, and then only the clocks of their hosts order their revisions.
		isNewer = isNewer || (known.IsRestoring && directory.RestoreID != 0 && !isReplaced)
	}
	if isNewer {
		t.replaceSnapshot(directory)
	}
	if directory.RestoreID == t.GetSnapshot().RestoreID {
		t.leaderRestoreID = directory.RestoreID
		if snapshot := t.GetSnapshot(); len(snapshot.unorderedCopies) > 0 {
			if known != requestSnapshot {
				return true
			}
			t.snapshot.Store(snapshot.replaceCopies(nil))
		}
	}
	return false
}

// isReplacedRestore reports that the tracker has left that restore. A copy alone does not replace the leader's.
// The caller holds installMutex.
func (t *Tracker) isReplacedRestore(restoreID int64) bool {
	return t.earlierRestoreIDs[restoreID] && restoreID != t.leaderRestoreID
}

// replaceSnapshot requires installMutex.
func (t *Tracker) replaceSnapshot(directory *protocol.Directory) {
	known := t.GetSnapshot()
	// The first answer after a restart replaces any saved directory, even that of a later, resumed restore.
	if directory.RestoreID != known.RestoreID && (known.IsRestoring || directory.Revision > known.Revision) {
		t.earlierRestoreIDs[known.RestoreID] = true
	}
	t.liveRevision = directory.Revision
	copies := slices.DeleteFunc(slices.Clone(known.unorderedCopies), func(copied unorderedCopy) bool {
		return !directory.IsUnorderedWith(&copied.Header)
	})
	t.snapshot.Store(newSnapshot(directory, known.findLostDecisions(directory)).replaceCopies(copies))
}

func (t *Tracker) saveSnapshot(snapshot *Snapshot) error {
	saved := savedDirectory{
		Directory: snapshot.Directory, Digest: digest.Sum(codec.Marshal(snapshot.Directory)),
		LostDecisions: snapshot.lostDecisions, UnorderedCopies: snapshot.unorderedCopies,
	}
	if err := durable.WriteFile(t.path, savedFormat.Marshal(saved)); err != nil {
		// An outdated copy could admit a suspended member after a restart.
		return errors.Join(err, os.RemoveAll(t.path))
	}
	return nil
}

// GetSnapshot returns the newest known directory, which is empty before the first one arrives.
func (t *Tracker) GetSnapshot() *Snapshot { return t.snapshot.Load() }

// Refresh fetches the current directory from the leading coordinator.
func (t *Tracker) Refresh(ctx context.Context) error {
	err := t.barrier.Run(ctx, func() error {
		ctx, cancel := idle.WithTimeout(context.WithoutCancel(ctx), refreshTimeout)
		defer cancel()
		for {
			requestSnapshot := t.GetSnapshot()
			directory, err := t.fetchDirectory(ctx, 0)
			if err != nil {
				return err
			}
			if needsRepeat := t.installDirectory(directory, requestSnapshot); !needsRepeat {
				return nil
			}
		}
	})
	if err != nil {
		return protocol.NewError(
			protocol.CodeUnavailable,
			"%s cannot refresh its directory: %v",
			t.client.Identity.Name,
			err,
		)
	}
	return nil
}

// FindMember returns the active member that peer names.
func (t *Tracker) FindMember(ctx context.Context, peer protocol.Peer) (protocol.Member, error) {
	return t.checkMember(ctx, peer.Name, func(member protocol.Member) error { return member.CheckPeer(peer) })
}

// FindSigner is FindMember, and also requires that verify accepts the member's signing key. A mismatch is
// final only after a refresh, because the member may have joined again with a new key.
func (t *Tracker) FindSigner(
	ctx context.Context, peer protocol.Peer, verify func(ed25519.PublicKey) error,
) (protocol.Member, error) {
	return t.checkMember(ctx, peer.Name, func(member protocol.Member) error {
		if err := member.CheckPeer(peer); err != nil {
			return err
		}
		return verify(member.SigningKey)
	})
}

// Authorize is the authorization function of an rpc.Router.
func (t *Tracker) Authorize(ctx context.Context, caller protocol.Caller) error {
	_, err := t.checkMember(ctx, caller.Name, func(member protocol.Member) error { return member.CheckCaller(caller) })
	return err
}

// checkMember refuses finally only on the evidence of a refreshed directory. Without one it answers
// protocol.CodeUnavailable, because even a suspension may have been lifted.
func (t *Tracker) checkMember(
	ctx context.Context,
	name string,
	check func(protocol.Member) error,
) (protocol.Member, error) {
	snapshot := t.GetSnapshot()
	member := snapshot.members[name]
	if check(member) == nil && snapshot.checkCopies(name, check) == nil {
		return member, nil
	}
	if err := t.Refresh(ctx); err != nil {
		return member, err
	}
	snapshot = t.GetSnapshot()
	member = snapshot.members[name]
	if err := check(member); err != nil {
		return member, err
	}
	return member, snapshot.checkCopies(name, check)
}

// FindSchema returns the schema of a table, and refreshes the directory for an unknown name.
func (t *Tracker) FindSchema(ctx context.Context, table string) (*schema.Schema, error) {
	if t.GetSnapshot().schemas[table] == nil {
		if err := t.Refresh(ctx); err != nil {
			return nil, err
		}
	}
	return t.GetSnapshot().ParseSchema(table)
}

// ParseSchema returns the schema of a table. It parses each one once.
func (s *Snapshot) ParseSchema(table string) (*schema.Schema, error) {
	if _, err := s.FindTable(table); err != nil {
		return nil, err
	}
	return s.schemas[table]()
}
